//! What `submit_transaction` reports around `expires_at`, and for a repetition.

use std::time::Duration;

use hinterland_client::*;
use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;

use crate::harness::Cluster;

fn create_reader(cluster: &Cluster, read_timeout: Duration) -> ChainReader {
    let options = ClientOptions { read_timeout, ..cluster.options.clone() };
    ChainReader::new(cluster.fixture.chain.clone(), Credentials::Anonymous, &options).unwrap()
}

async fn submit_transaction(
    cluster: &Cluster,
    signed: &SignedTransaction,
) -> Result<TransactionReceipt, TransactionFailure> {
    create_reader(cluster, cluster.options.read_timeout).submit_transaction(signed).await
}

/// Returns a transaction that expires one hour after genesis.
fn sign_zone_addition(cluster: &Cluster) -> SignedTransaction {
    cluster.fixture.sign_transaction(AdminAction::AddZone { zone: parse_name("north") }, Slot(0))
}

async fn skip_hours(cluster: &Cluster, hour_count: u64) {
    cluster.resume_chain(Duration::from_hours(hour_count));
    let height = cluster.get_height();
    cluster.wait_until(|cluster| cluster.get_height() > height).await;
}

#[tokio::test]
async fn a_transaction_has_not_expired_while_the_final_block_is_before_expires_at() {
    let genesis_time = Timestamp(Timestamp::now().0 - 2 * 3_600_000);
    let cluster = Cluster::start_with(genesis_time, |_| Default::default());
    cluster.wait_until(|cluster| cluster.get_height() >= Height(1)).await;
    cluster.stall_chain();
    let signed = sign_zone_addition(&cluster);
    let result = create_reader(&cluster, Duration::from_secs(2)).submit_transaction(&signed).await;
    assert!(matches!(result, Err(TransactionFailure::Unknown(_))), "{result:?}");

    cluster.resume_chain_with(Batch::from_transaction(signed.clone(), Slot(1_200)).unwrap());
    let receipt = submit_transaction(&cluster, &signed).await.unwrap();
    assert_eq!(receipt.result.outcome, TransactionOutcome::Applied);
}

#[tokio::test]
async fn a_final_block_after_expires_at_proves_the_expiry_whatever_the_local_clock() {
    let cluster = Cluster::start();
    skip_hours(&cluster, 1).await;
    let result = submit_transaction(&cluster, &sign_zone_addition(&cluster)).await;
    assert!(matches!(result, Err(TransactionFailure::Invalid(_))), "{result:?}");
}

#[tokio::test]
async fn an_applied_transaction_whose_record_is_dropped_is_unknown() {
    let cluster = Cluster::start();
    let action = AdminAction::RevokeAgent {
        participant: get_utility_name(0),
        agent: parse_name("exchange"),
    };
    let signed = cluster.fixture.sign_transaction(action, Slot(0));
    submit_transaction(&cluster, &signed).await.unwrap();
    skip_hours(&cluster, 3).await;
    let result = submit_transaction(&cluster, &signed).await;
    let Err(TransactionFailure::Unknown(error)) = result else { panic!("{result:?}") };
    assert!(error.reason.contains("no longer records"), "{error}");
    let reader = create_reader(&cluster, cluster.options.read_timeout);
    assert_eq!(
        reader.find_transaction(&signed.transaction).await.unwrap_err().reason,
        error.reason
    );
}

#[tokio::test]
async fn a_repetition_gets_the_original_receipt_without_any_producer() {
    let cluster = Cluster::start();
    let signed = sign_zone_addition(&cluster);
    let expected = submit_transaction(&cluster, &signed).await.unwrap();
    cluster.fixture.chain.iter_node_ids(Role::Producer).for_each(|node| cluster.kill_node(node));
    assert_eq!(submit_transaction(&cluster, &signed).await.unwrap(), expected);
}
