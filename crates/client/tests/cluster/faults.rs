//! Dead, silent, stale, censoring, overloaded and lying nodes. The client `exchange` follows
//! `producer-4` first.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use hinterland_api::ApiConfig;
use hinterland_client::Client;
use hinterland_types::testing::{FixtureConfig, parse_name};
use hinterland_types::*;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, get_producer, resolve_trade, wait_for};

async fn assert_settles(cluster: &Cluster, client: &Client, trade_id: &str) {
    let receipt = resolve_trade(client, cluster.create_trade(trade_id))
        .await
        .result()
        .unwrap()
        .create_receipt();
    receipt.verify(&cluster.fixture.chain).unwrap();
    assert_eq!((receipt.result, receipt.trade), (Outcome::Settled, cluster.create_trade(trade_id)));
}

/// Applies `inject_fault` to six of the seven producers between two trades.
async fn assert_settles_with_one_producer(inject_fault: impl Fn(&Cluster, NodeId)) {
    let cluster = Cluster::start();
    let client = cluster.create_client("exchange");
    assert_settles(&cluster, &client, "before").await;
    (1..7).for_each(|index| inject_fault(&cluster, get_producer(index)));
    assert_settles(&cluster, &client, "after").await;
}

#[tokio::test]
async fn settles_when_six_producers_die() {
    assert_settles_with_one_producer(Cluster::kill_node).await;
}

#[tokio::test]
async fn settles_when_six_producers_are_silent() {
    assert_settles_with_one_producer(Cluster::silence_node).await;
}

#[tokio::test]
async fn settles_when_six_producers_censor() {
    assert_settles_with_one_producer(|cluster, node| {
        cluster.lock_behaviour(node).is_censoring = true
    })
    .await;
}

#[tokio::test]
async fn settles_when_six_producers_send_only_keep_alives() {
    assert_settles_with_one_producer(|cluster, node| cluster.lock_behaviour(node).is_stale = true)
        .await;
}

#[tokio::test]
async fn settles_when_six_producers_call_the_batch_invalid() {
    let refusal = SubmissionError::Invalid(BatchError::InvalidTradeCount { count: 0 });
    assert_settles_with_one_producer(|cluster, node| {
        cluster.lock_behaviour(node).refusal = Some(refusal.clone())
    })
    .await;
}

/// In index order, each silent validator would cost at least 450 ms.
#[tokio::test(flavor = "multi_thread")]
async fn settles_past_33_consecutive_silent_validators_after_the_last_producer_pauses() {
    let parameters = Parameters { block_interval_ms: 200, ..Default::default() };
    let config = FixtureConfig {
        validator_count: 100,
        producer_count: 7,
        genesis_time: Timestamp::now(),
        parameters,
        ..Default::default()
    };
    let cluster = Cluster::start_chain(&config, |_| ApiConfig::default());
    let client = cluster.create_client("exchange");
    assert_settles(&cluster, &client, "before").await;
    (4..37).for_each(|index| cluster.silence_node(NodeId::new(Role::Validator, index)));
    (0..6).for_each(|index| cluster.kill_node(get_producer(index)));
    assert_settles(&cluster, &client, "with one producer").await;

    cluster.silence_node(get_producer(6));
    sleep(Duration::from_secs(2)).await;
    cluster.start_node(get_producer(6));
    let settlement = assert_settles(&cluster, &client, "after");
    timeout(Duration::from_secs(10), settlement).await.expect("no receipt within 10 s");
}

#[tokio::test]
async fn a_pending_confirmation_resolves_after_the_feed_changes_node() {
    let cluster = Cluster::start();
    let [buyer, seller] = ["utility-000", "utility-001"].map(|name| cluster.create_client(name));
    let mut submission = buyer.submit(cluster.create_trade("a")).unwrap();
    assert!(wait_for(submission.wait_until_pending()).await);
    (0..6).for_each(|index| cluster.kill_node(get_producer(index)));
    assert_settles(&cluster, &seller, "a").await;
    assert_eq!(wait_for(submission).await.unwrap().outcome(), Outcome::Settled);
}

#[tokio::test]
async fn settles_after_overload_ends() {
    let cluster = Cluster::start();
    let refusal = SubmissionError::Overloaded { signer: parse_name("exchange"), queued_count: 1 };
    for node in cluster.iter_nodes() {
        cluster.lock_behaviour(node).refusal = Some(refusal.clone());
    }
    let client = cluster.create_client("exchange");
    let submission = client.submit(cluster.create_trade("a")).unwrap();
    cluster.wait_until(|cluster| cluster.lock_behaviour(get_producer(0)).refused_count > 1).await;
    cluster.iter_nodes().for_each(|node| cluster.lock_behaviour(node).refusal = None);
    assert_eq!(wait_for(submission).await.unwrap().outcome(), Outcome::Settled);
}

#[tokio::test]
async fn ignores_forged_feeds_and_reads() {
    let honest_node = NodeId::new(Role::Validator, 2);
    let configure = |node| ApiConfig { falsify_reads: node != honest_node, ..Default::default() };
    let cluster = Cluster::start_with(Timestamp::now(), configure);
    let client = cluster.create_client("exchange");
    let trade = cluster.create_trade("a");
    assert_settles(&cluster, &client, "a").await;
    assert_settles(&cluster, &client, "a").await;

    let seller = cluster.create_client("utility-001");
    seller.reader().raise_verified_height(client.reader().get_verified_height());
    let account = seller.reader().get_account(trade.seller).await.unwrap();
    assert_eq!(account.value.cash_balance, trade.compute_amount());
}

#[tokio::test]
async fn starts_from_a_recent_block_when_the_first_node_is_stale() {
    let cluster = Cluster::start();
    cluster.wait_until(|cluster| cluster.get_height() >= Height(1)).await;
    cluster.lock_behaviour(get_producer(4)).is_stale = true;
    cluster.wait_until(|cluster| cluster.get_height() >= Height(50)).await;
    let client = cluster.create_client("exchange");
    wait_for(client.wait_until_ready()).await;
    assert!(client.reader().get_verified_height() >= Height(50));
    assert_settles(&cluster, &client, "a").await;
}

#[tokio::test]
async fn signs_again_after_a_restart_that_outlasts_the_batch() {
    let cluster = Cluster::start();
    let client = cluster.create_client("exchange");
    wait_for(client.wait_until_ready()).await;
    cluster.stall_chain();
    let submission = client.submit(cluster.create_trade("a")).unwrap();
    cluster.wait_until(|cluster| cluster.count_queued_batches() > 0).await;
    cluster.iter_nodes().for_each(|node| cluster.kill_node(node));
    let height = cluster.get_height();
    cluster.resume_chain(Duration::from_secs(3_600));
    cluster.wait_until(|cluster| cluster.get_height().0 > height.0 + 10).await;
    cluster.iter_nodes().for_each(|node| cluster.start_node(node));
    assert_eq!(wait_for(submission).await.unwrap().outcome(), Outcome::Settled);
}

#[tokio::test]
async fn settles_when_the_system_clock_is_an_hour_off() {
    for offset_ms in [-3_600_000, 3_600_000] {
        let genesis_time = Timestamp(Timestamp::now().0.strict_add_signed(offset_ms));
        let cluster = Cluster::start_with(genesis_time, |_| ApiConfig::default());
        assert_settles(&cluster, &cluster.create_client("exchange"), "a").await;
    }
}

/// Returns the URL of a proxy to `url` that passes its responses at about 50 kB/s.
pub async fn start_slow_proxy(
    url: &str,
    observe_request: impl Fn(&[u8]) + Clone + Send + 'static,
) -> String {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let address = url.trim_start_matches("http://").to_owned();
    let forward = move |client: tokio::net::TcpStream| async move {
        let (mut node_reader, mut node_writer) =
            tokio::net::TcpStream::connect(address).await?.into_split();
        let (mut client_reader, mut client_writer) = client.into_split();
        tokio::spawn(async move {
            let mut buffer = vec![0; 65_536];
            while let length @ 1.. = client_reader.read(&mut buffer).await? {
                observe_request(&buffer[..length]);
                node_writer.write_all(&buffer[..length]).await?;
            }
            std::io::Result::Ok(())
        });
        let mut buffer = [0; 1_000];
        while let length @ 1.. = node_reader.read(&mut buffer).await? {
            client_writer.write_all(&buffer[..length]).await?;
            tokio::time::sleep(Duration::from_micros(20) * length as u32).await;
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward.clone()(client));
        }
    });
    proxy_url
}

#[tokio::test]
async fn a_deadline_waits_for_the_earlier_results_that_a_slow_link_is_delivering() {
    let cluster = Cluster::start();
    let mut options = cluster.options.clone();
    for url in options.endpoints.values_mut() {
        *url = start_slow_proxy(url, |_| ()).await;
    }
    let buyer = cluster.create_client_with("utility-000", options);
    let trades = Vec::from_iter((0..1_500).map(|i| cluster.create_trade(&format!("{i:0100}"))));
    let mut submissions = Vec::from_iter(trades.iter().map(|t| buyer.submit(t.clone()).unwrap()));
    for submission in &mut submissions {
        assert!(wait_for(submission.wait_until_pending()).await);
    }
    let seller = cluster.create_client("utility-001");
    join_all(trades.into_iter().map(|trade| resolve_trade(&seller, trade))).await;
    wait_for(buyer.wait_for_results_until(tokio::time::Instant::now() + Duration::from_secs(3)))
        .await;
    let is_resolved = |submission| tokio::task::unconstrained(submission).now_or_never().is_some();
    assert!(submissions.into_iter().all(is_resolved));
}

/// An open defect. Only the feed's progress extends a deadline.
#[tokio::test]
#[should_panic(expected = "the deadline has passed during the download")]
async fn a_deadline_waits_for_the_original_results_that_a_slow_link_is_delivering() {
    let cluster = Cluster::start();
    let trades = Vec::from_iter((0..2_000).map(|i| cluster.create_trade(&format!("{i:0100}"))));
    let agent = cluster.create_client("exchange");
    join_all(trades.iter().map(|trade| resolve_trade(&agent, trade.clone()))).await;
    let mut options = cluster.options.clone();
    for url in options.endpoints.values_mut() {
        *url = start_slow_proxy(url, |_| ()).await;
    }
    let slow_agent = cluster.create_client_with("exchange", options);
    slow_agent.wait_until_ready().await;
    let submissions = Vec::from_iter(trades.into_iter().map(|t| slow_agent.submit(t).unwrap()));
    let deadline = tokio::time::Instant::now() + Duration::from_secs(2);
    wait_for(slow_agent.wait_for_results_until(deadline)).await;
    let is_resolved = |submission| tokio::task::unconstrained(submission).now_or_never().is_some();
    assert!(
        submissions.into_iter().all(is_resolved),
        "the deadline has passed during the download"
    );
}
