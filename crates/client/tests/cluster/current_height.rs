//! A new reader's first read includes every block that is already final.

use futures_util::FutureExt;
use hinterland_client::{ChainReader, Credentials, TradeLookup};
use hinterland_types::testing::parse_name;
use hinterland_types::{Height, NodeId, Role};

use crate::harness::{Cluster, resolve_trade, wait_for};

fn get_validator(index: u16) -> NodeId {
    NodeId::new(Role::Validator, index)
}

/// Settles a trade that the first `stale_count` validators miss, and stalls the chain.
async fn settle_without_validators(cluster: &Cluster, stale_count: u16) {
    cluster.wait_until(|cluster| cluster.get_height() > Height(0)).await;
    (0..stale_count).for_each(|index| cluster.lock_behaviour(get_validator(index)).is_stale = true);
    resolve_trade(&cluster.create_client("exchange"), cluster.create_trade("a")).await;
    cluster.stall_chain();
}

fn create_credentials(cluster: &Cluster) -> Credentials {
    let name = parse_name("utility-000");
    Credentials::Key { name, key: cluster.fixture.member_keys[&name].clone() }
}

fn create_reader(cluster: &Cluster) -> ChainReader {
    ChainReader::new(cluster.fixture.chain.clone(), create_credentials(cluster), &cluster.options)
        .unwrap()
}

/// Each reader asks a random validator first.
async fn assert_new_readers_are_current(cluster: &Cluster) {
    let name = parse_name("utility-000");
    let chain = &cluster.fixture.chain;
    let check_reads = |_| async {
        let account = create_reader(cluster).get_account(name).await.unwrap();
        assert_eq!(account.height, cluster.get_height());

        let lookup =
            create_reader(cluster).find_trade(&cluster.create_trade("a").to_identity()).await;
        assert!(matches!(lookup, Ok(TradeLookup::Final(_))), "{lookup:?}");

        let reader = create_reader(cluster);
        reader.refresh_directory().await.unwrap();
        assert_eq!(reader.get_verified_height(), cluster.get_height());

        let reader =
            ChainReader::connect(chain.clone(), create_credentials(cluster), &cluster.options);
        assert_eq!(reader.await.unwrap().get_verified_height(), cluster.get_height());
    };
    wait_for(futures_util::future::join_all((0..12).map(check_reads))).await;
}

#[tokio::test]
async fn one_validator_can_neither_lower_the_height_nor_block_reads() {
    for certified_height in [Height(1), Height(u64::MAX)] {
        let cluster = Cluster::start();
        cluster.lock_behaviour(get_validator(0)).reported_certified_height = Some(certified_height);
        settle_without_validators(&cluster, 1).await;
        assert_new_readers_are_current(&cluster).await;
    }
}

#[tokio::test]
async fn includes_a_block_that_no_validator_has_published() {
    let cluster = Cluster::start();
    settle_without_validators(&cluster, 4).await;
    // Of the quorum that voted, 0 is honest, 1 is silent and 2 lies. 3 has not voted.
    for index in [2, 3] {
        cluster.lock_behaviour(get_validator(index)).reported_certified_height = Some(Height(1));
    }
    cluster.silence_node(get_validator(1));
    assert_new_readers_are_current(&cluster).await;
}

#[tokio::test]
async fn reads_the_greatest_proven_height_without_a_quorum() {
    let cluster = Cluster::start();
    settle_without_validators(&cluster, 1).await;
    [2, 3].into_iter().for_each(|index| cluster.kill_node(get_validator(index)));
    assert_new_readers_are_current(&cluster).await;
}

#[tokio::test]
async fn inherited_height_is_current_and_replaces_the_first_synchronization() {
    let cluster = Cluster::start();
    settle_without_validators(&cluster, 1).await;
    let [first, second] = [(); 2].map(|()| create_reader(&cluster));
    wait_for(second.inherit_height(&first)).await.unwrap();
    assert_eq!(second.get_verified_height(), cluster.get_height());

    let third = create_reader(&cluster);
    // A synchronization of `second` would have to wait for the nodes.
    third.inherit_height(&second).now_or_never().unwrap().unwrap();
    assert_eq!(third.get_verified_height(), cluster.get_height());
}
