//! Submissions and reads on a healthy cluster.

use std::time::Duration;

use hinterland_api::{ApiConfig, TlsFiles};
use hinterland_client::*;
use hinterland_types::testing::{FixtureConfig, get_utility_name, parse_name};
use hinterland_types::*;
use tokio::sync::mpsc;

use crate::harness::{Cluster, get_producer, resolve_trade, wait_for};

#[tokio::test]
async fn both_parties_get_a_receipt_that_verifies() {
    let cluster = Cluster::start();
    let buyer = cluster.create_client("utility-000");
    let seller = cluster.create_client("utility-001");
    let trade = cluster.create_trade("../a b?ü%");
    let reader = buyer.reader();
    let identity = trade.to_identity();
    assert_eq!(reader.find_trade(&identity).await.unwrap(), TradeLookup::Unknown);
    let mut submission = buyer.submit(trade.clone()).unwrap();
    assert!(wait_for(submission.wait_until_pending()).await);
    assert_eq!(reader.find_trade(&identity).await.unwrap(), TradeLookup::Pending);

    let receipt = resolve_trade(&seller, trade.clone()).await.result().unwrap().create_receipt();
    receipt.verify(&cluster.fixture.chain).unwrap();
    assert_eq!((receipt.result, &receipt.trade), (Outcome::Settled, &trade));
    assert_eq!(wait_for(submission).await.unwrap().result().unwrap().block_id(), receipt.block_id);
    assert_eq!(reader.get_block(receipt.height).await.unwrap().compute_id(), receipt.block_id);
    assert_eq!(reader.get_positions(trade.buyer).await.unwrap().value.len(), 1);
    assert!(reader.get_status().await.unwrap().finalized_height >= receipt.height);
    assert_eq!(reader.find_trade(&identity).await.unwrap(), TradeLookup::Final(Box::new(receipt)));
}

#[tokio::test]
async fn resubmissions_from_a_new_client_get_the_original_results() {
    let cluster = Cluster::start();
    let mut runs = Vec::new();
    for sign_each_confirmation in [true, false] {
        let options = ClientOptions { sign_each_confirmation, ..cluster.options.clone() };
        let (sender, mut updates) = mpsc::unbounded_channel();
        let submitter =
            cluster.create_client_with("exchange", options).create_bulk_submitter(sender);
        for tag in 0..300 {
            submitter.submit(cluster.create_trade(&tag.to_string()), tag).unwrap();
        }
        let mut results = Vec::new();
        while results.len() < 300 {
            for (tag, resolution) in wait_for(updates.recv()).await.unwrap().resolutions {
                let receipt = resolution.result().unwrap().create_receipt();
                assert_eq!(
                    (receipt.result, receipt.trade.trade_id.as_str()),
                    (Outcome::Settled, &*tag.to_string())
                );
                results.push((tag, receipt.height, receipt.leaf_index));
            }
        }
        results.sort();
        runs.push(results);
    }
    assert_eq!(runs[0], runs[1]);
}

#[tokio::test]
async fn refuses_an_invalid_trade_and_a_full_queue_locally() {
    let cluster = Cluster::start();
    let options = ClientOptions { max_queued_bytes: 500, ..cluster.options.clone() };
    let client = cluster.create_client_with("exchange", options);
    let invalid = Trade { duration_min: 7, ..cluster.create_trade("a") };
    let expected = SubmitError::InvalidTrade(TradeError::InvalidDuration { duration_min: 7 });
    assert_eq!(client.submit(invalid).unwrap_err(), expected);

    let submission = client.submit(cluster.create_trade("a")).unwrap();
    let expected = SubmitError::QueueFull { max_queued_bytes: 500 };
    assert_eq!(client.submit(cluster.create_trade("b")).unwrap_err(), expected);
    wait_for(submission).await.unwrap();
    let submission = client.submit(cluster.create_trade("b")).unwrap();
    drop(client);
    assert_eq!(wait_for(submission).await.unwrap_err(), ClientClosed);
}

#[tokio::test]
async fn rejects_a_wrong_key_and_a_wrong_endpoint() {
    let cluster = Cluster::start();
    let chain = &cluster.fixture.chain;
    let name = get_utility_name(0);
    let created = Client::new(chain.clone(), name, SigningKey::generate(), cluster.options.clone());
    assert!(matches!(created, Err(ConfigError::WrongKey { .. })));
    let mut options = cluster.options.clone();
    options.endpoints.insert(get_producer(1), "127.0.0.1".to_owned());
    let created = ChainReader::new(chain.clone(), Credentials::Anonymous, &options);
    assert!(matches!(created, Err(ConfigError::InvalidEndpoint { .. })));
}

#[tokio::test]
async fn an_auditor_reads_any_account_and_another_participant_does_not() {
    let cluster = Cluster::start();
    let client = cluster.create_client("exchange");
    let trade = cluster.create_trade("a");
    let height = resolve_trade(&client, trade.clone()).await.result().unwrap().height();
    let chain = &cluster.fixture.chain;
    let name = parse_name("auditor");
    let key = cluster.fixture.member_keys[&name].clone();
    let token = Token::sign(chain, &key, name, Timestamp::now() + MAX_TOKEN_LIFETIME);
    for credentials in [Credentials::Key { name, key }, Credentials::Token(token)] {
        let reader = ChainReader::new(chain.clone(), credentials, &cluster.options).unwrap();
        reader.raise_verified_height(height);
        let account = reader.get_account(trade.seller).await.unwrap();
        assert_eq!(account.value.cash_balance, trade.compute_amount());
    }
    let error = cluster.create_client("utility-002").reader().get_account(trade.seller).await;
    assert!(error.unwrap_err().reason.contains("403"));
}

#[tokio::test]
async fn connects_over_tls_only_to_the_configured_roots() {
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let certificate_file = directory.path().join("cert");
    let private_key_file = directory.path().join("key");
    std::fs::write(&certificate_file, certified.cert.pem()).unwrap();
    std::fs::write(&private_key_file, certified.signing_key.serialize_pem()).unwrap();
    let config = ApiConfig {
        tls: Some(TlsFiles { certificate_file, private_key_file }),
        ..Default::default()
    };
    let cluster = Cluster::start_with(Timestamp::now(), |_| config.clone());

    let tls_roots_pem = Some(certified.cert.pem().into_bytes());
    let client = cluster
        .create_client_with("exchange", ClientOptions { tls_roots_pem, ..cluster.options.clone() });
    assert_eq!(resolve_trade(&client, cluster.create_trade("a")).await.outcome(), Outcome::Settled);

    let options = ClientOptions { read_timeout: Duration::from_secs(2), ..cluster.options.clone() };
    let error = cluster.create_client_with("exchange", options).reader().get_status().await;
    assert!(error.unwrap_err().reason.contains("certificate"));
}

#[tokio::test]
async fn trades_in_opposite_order_settle_although_they_exceed_the_quota() {
    let parameters = Parameters { block_interval_ms: 50, pending_quota: 2, ..Default::default() };
    let config = FixtureConfig { genesis_time: Timestamp::now(), parameters, ..Default::default() };
    let cluster = Cluster::start_chain(&config, |_| ApiConfig::default());
    let clients = ["utility-000", "utility-001"].map(|name| cluster.create_client(name));
    let mut submissions = Vec::new();
    for index in 0..12 {
        for (client, trade_id) in clients.iter().zip([index, 11 - index]) {
            submissions.push(client.submit(cluster.create_trade(&trade_id.to_string())).unwrap());
        }
    }
    for submission in submissions {
        assert_eq!(wait_for(submission).await.unwrap().outcome(), Outcome::Settled);
    }
}
