use futures_util::future::join_all;
use hinterland_client::*;
use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;

use crate::harness::{Cluster, resolve_trade, wait_for};

pub async fn apply_action(cluster: &Cluster, reader: &ChainReader, action: AdminAction) {
    let slot = cluster.fixture.chain.get_slot_at(Timestamp::now());
    let signed = cluster.fixture.sign_transaction(action, slot);
    let receipt = reader.submit_transaction(&signed).await.unwrap();
    assert_eq!(receipt.result.outcome, TransactionOutcome::Applied);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rotation_closes_the_client_and_the_new_key_connects() {
    let cluster = Cluster::start();
    let participant = get_utility_name(0);
    let key = SigningKey::generate();
    let client = cluster.create_client("utility-000");
    let mut submission = client.submit(cluster.create_trade("t")).unwrap();
    assert!(wait_for(submission.wait_until_pending()).await);
    let rotation = AdminAction::RotateKey { participant, public_key: key.public_key() };
    apply_action(&cluster, client.reader(), rotation).await;
    assert_eq!(wait_for(submission).await.unwrap_err(), ClientClosed);
    let refusal = client.submit(cluster.create_trade("u")).unwrap_err();
    assert_eq!(refusal, SubmitError::KeyRotated { name: participant });

    let connect = |key| {
        Client::connect(cluster.fixture.chain.clone(), participant, key, cluster.options.clone())
    };
    let old_key = cluster.fixture.member_keys[&participant].clone();
    assert!(matches!(connect(old_key).await, Err(ConfigError::WrongKey { .. })));
    let reconnected = connect(key).await.unwrap();
    let counterparty = cluster.create_client("utility-001");
    let _confirmation = counterparty.submit(cluster.create_trade("t")).unwrap();
    assert_eq!(
        resolve_trade(&reconnected, cluster.create_trade("t")).await.outcome(),
        Outcome::Settled
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_learns_a_changed_network_delay_from_its_probes() {
    let cluster = Cluster::start();
    let action = AdminAction::SetNetworkDelay { network_delay_ms: 200 };
    apply_action(&cluster, cluster.create_client("utility-001").reader(), action).await;
    let client = cluster.create_client("utility-000");
    let get_delay_ms = || client.reader().get_directory().settings().network_delay_ms;
    cluster.wait_until(|_| get_delay_ms() == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_client_trades_with_an_admitted_participant_after_a_refresh() {
    let cluster = Cluster::start();
    let participant = get_utility_name(9);
    let key = SigningKey::generate();
    let client = cluster.create_client("utility-000");
    let trade = Trade { seller: participant, ..cluster.create_trade("t") };
    let admission = AdminAction::AdmitParticipant {
        participant,
        public_key: key.public_key(),
        credit_limit: Amount(0),
    };
    apply_action(&cluster, client.reader(), admission).await;
    assert!(matches!(client.submit(trade.clone()), Err(SubmitError::InvalidTrade(_))));
    client.reader().refresh_directory().await.unwrap();
    let _confirmation = client.submit(trade.clone()).unwrap();

    let newcomer =
        Client::connect(cluster.fixture.chain.clone(), participant, key, cluster.options.clone());
    assert_eq!(resolve_trade(&newcomer.await.unwrap(), trade).await.outcome(), Outcome::Settled);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_participant_signs_and_connects_before_the_validators_publish_its_admission() {
    let cluster = Cluster::start();
    let chain = &cluster.fixture.chain;
    let options = &cluster.options;
    let create_reader =
        || ChainReader::new(chain.clone(), Credentials::Anonymous, options).unwrap();
    cluster.wait_until(|cluster| cluster.get_height() >= Height(1)).await;
    for validator in chain.iter_node_ids(Role::Validator) {
        cluster.lock_behaviour(validator).is_stale = true;
    }
    let participant = get_utility_name(9);
    let key = SigningKey::generate();
    let public_key = key.public_key();
    let credit_limit = Amount(0);
    let admission = AdminAction::AdmitParticipant { participant, public_key, credit_limit };
    apply_action(&cluster, &create_reader(), admission).await;

    let mut signed = SignedTransaction::new(Transaction {
        chain_id: chain.id(),
        nonce: Nonce::ZERO,
        expires_at: DateTime(Timestamp::now() + std::time::Duration::from_secs(600)),
        action: AdminAction::AuthoriseAgent { participant, agent: get_utility_name(0) },
    });
    signed.add_signature(chain, participant, &key);
    let reader = create_reader();
    let (receipt, client) = tokio::join!(
        reader.submit_transaction(&signed),
        Client::connect(chain.clone(), participant, key, options.clone())
    );
    assert_eq!(receipt.unwrap().result.outcome, TransactionOutcome::Applied);
    assert_eq!(client.err().map(|error| error.to_string()), None);
}

#[tokio::test]
async fn an_agent_that_is_revoked_after_a_duplicate_resolves_every_resubmission() {
    let cluster = Cluster::start();
    let fixture = &cluster.fixture;
    let client = cluster.create_client("exchange");
    let trades = [fixture.create_trade("a", 0, 1), fixture.create_trade("b", 1, 2)];
    let submit_trades = || join_all(trades.clone().map(|trade| client.submit(trade).unwrap()));
    let originals = wait_for(submit_trades()).await;
    let originals = Vec::from_iter(originals.into_iter().map(Result::unwrap));
    assert!(originals.iter().all(|original| original.outcome() == Outcome::Settled));

    cluster.stall_chain();
    let accepted_count = cluster.count_accepted_batches();
    let resubmissions = submit_trades();
    cluster.wait_until(|cluster| cluster.count_accepted_batches() > accepted_count).await;
    let participant = get_utility_name(0);
    let agent = parse_name("exchange");
    let slot = fixture.chain.get_slot_at(Timestamp::now());
    let signed = fixture.sign_transaction(AdminAction::RevokeAgent { participant, agent }, slot);
    cluster.resume_chain_with(Batch::from_transaction(signed, Slot(slot.0 + 600)).unwrap());

    let [revoked, authorised] = &wait_for(resubmissions).await[..] else { unreachable!() };
    assert!(matches!(revoked, Ok(resolution) if resolution.outcome() == Outcome::Unauthorised));
    let expected = originals[1].result().unwrap().create_receipt();
    assert!(matches!(authorised, Ok(Resolution::Final(r)) if r.create_receipt() == expected));
}

#[tokio::test]
async fn connects_when_the_system_clock_is_an_hour_behind_the_chain() {
    let genesis_time = Timestamp::now() + std::time::Duration::from_hours(1);
    let cluster = Cluster::start_with(genesis_time, |_| hinterland_api::ApiConfig::default());
    cluster.wait_until(|cluster| cluster.get_height() >= Height(1)).await;
    let chain = cluster.fixture.chain.clone();
    let name = get_utility_name(0);
    let key = cluster.fixture.member_keys[&name].clone();
    let client = Client::connect(chain, name, key, cluster.options.clone()).await;
    assert_eq!(client.err().map(|error| error.to_string()), None);
}

#[tokio::test]
async fn a_full_client_reports_the_rotation_of_its_key() {
    let cluster = Cluster::start();
    let participant = get_utility_name(0);
    let options = ClientOptions { max_queued_bytes: 2_000, ..cluster.options.clone() };
    let client = cluster.create_client_with("utility-000", options);
    let submit_trade = || client.submit(cluster.create_trade("t"));
    let submissions = join_all(std::iter::from_fn(|| submit_trade().ok()));
    let public_key = SigningKey::generate().public_key();
    apply_action(&cluster, client.reader(), AdminAction::RotateKey { participant, public_key })
        .await;
    wait_for(submissions).await;
    assert_eq!(submit_trade().unwrap_err(), SubmitError::KeyRotated { name: participant });
}

#[tokio::test(flavor = "multi_thread")]
async fn the_check_of_ids_learns_of_a_revocation_from_the_refusal_of_its_lookup() {
    let cluster = Cluster::start();
    let (participant, agent) = (get_utility_name(2), parse_name("exchange"));
    let key = cluster.fixture.member_keys[&agent].clone();
    let (chain, credentials) =
        (cluster.fixture.chain.clone(), Credentials::Key { name: agent, key });
    let reader = ChainReader::new(chain, credentials, &cluster.options).unwrap();
    let revocation = AdminAction::RevokeAgent { participant, agent };
    apply_action(&cluster, cluster.create_client("utility-000").reader(), revocation).await;
    let trades =
        [Trade { seller: participant, ..cluster.create_trade("a") }, cluster.create_trade("b")];
    let mut screener = Screener::new(reader, agent);
    trades.into_iter().enumerate().for_each(|(index, trade)| screener.push_trade(index, trade));
    let mut objections = [None, None];
    while screener.get_backlog().trade_count > 0 {
        for (index, objection) in wait_for(screener.wait_for_verdicts()).await {
            objections[index] = objection;
        }
    }
    assert!(matches!(objections[..], [Some(Objection::Unauthorised), None]), "{objections:?}");
}
