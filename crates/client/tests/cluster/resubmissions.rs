//! A resubmission gets the state of its terms, even where the ledger answers with a refusal.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use hinterland_client::{Client, ClientOptions, Resolution, TradeLookup};
use hinterland_types::testing::FixtureConfig;
use hinterland_types::*;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::administration::apply_action;
use crate::harness::{Cluster, resolve_trade, wait_for};

#[tokio::test]
async fn pending_terms_stay_pending_in_a_suspension() {
    // The client looks up a few trades, and lists the open items for many.
    for pending_count in [1, 150] {
        let cluster = Cluster::start();
        let trades =
            Vec::from_iter((0..=pending_count).map(|i| cluster.create_trade(&i.to_string())));
        let [first, second] = [(); 2].map(|()| cluster.create_client("utility-000"));
        let submissions = trades[1..].iter().map(|trade| first.submit(trade.clone()).unwrap());
        wait_for(join_all(submissions.map(async |mut s| assert!(s.wait_until_pending().await))))
            .await;
        let suspension = AdminAction::SuspendParticipant { participant: trades[0].seller };
        apply_action(&cluster, first.reader(), suspension).await;

        let mut submissions =
            Vec::from_iter(trades.iter().cloned().map(|t| second.submit(t).unwrap()));
        assert_eq!(wait_for(submissions.remove(0)).await.unwrap().outcome(), Outcome::Suspended);
        for submission in &mut submissions {
            assert!(wait_for(submission.wait_until_pending()).await);
        }
        let reinstatement = AdminAction::ReinstateParticipant { participant: trades[0].seller };
        apply_action(&cluster, first.reader(), reinstatement).await;
        resolve_trade(&cluster.create_client("utility-001"), trades[1].clone()).await;
        assert_eq!(wait_for(submissions.remove(0)).await.unwrap().outcome(), Outcome::Settled);
    }
}

#[tokio::test]
async fn refused_terms_that_settle_before_their_lookup_are_settled() {
    let cluster = Cluster::start();
    let trade = cluster.create_trade("a");
    let [first, second] = [(); 2].map(|()| cluster.create_client("utility-000"));
    assert!(wait_for(first.submit(trade.clone()).unwrap().wait_until_pending()).await);
    let participant = trade.seller;
    apply_action(&cluster, first.reader(), AdminAction::SuspendParticipant { participant }).await;
    // A final result opens the feed of `second` without the other party's results.
    let unrelated = cluster.fixture.create_trade("b", 0, 2);
    resolve_trade(&cluster.create_client("exchange"), unrelated.clone()).await;
    resolve_trade(&second, unrelated).await;

    cluster.resume_chain(Duration::ZERO);
    cluster.stall_chain();
    let submission = second.submit(trade.clone()).unwrap();
    cluster.wait_until(|cluster| cluster.count_queued_batches() > 0).await;
    let slot = cluster.fixture.chain.get_slot_at(Timestamp::now());
    let expiry_slot = Slot(slot.0 + 600);
    let signed =
        cluster.fixture.sign_transaction(AdminAction::ReinstateParticipant { participant }, slot);
    cluster.resume_chain_with(Batch::from_transaction(signed, expiry_slot).unwrap());
    let confirmation = cluster.fixture.sign_batch(participant, expiry_slot, vec![trade]);
    cluster.resume_chain_with(Arc::into_inner(confirmation).unwrap());
    assert_eq!(wait_for(submission).await.unwrap().outcome(), Outcome::Settled);
}

#[tokio::test]
async fn replacement_that_a_later_one_overtakes_is_superseded() {
    let cluster = Cluster::start();
    let trade = cluster.create_trade("a");
    let client = cluster.create_client("utility-000");
    assert!(wait_for(client.submit(trade.clone()).unwrap().wait_until_pending()).await);
    let [first, second] =
        [1, 2].map(|price| Trade { price_per_mwh: Price(price), ..trade.clone() });
    cluster.stall_chain();
    let submission = client.replace_trade(first.clone()).unwrap();
    cluster.wait_until(|cluster| cluster.count_queued_batches() > 0).await;
    let (chain, signer) = (&cluster.fixture.chain, trade.buyer);
    let expiry_slot = Slot(chain.get_slot_at(Timestamp::now()).0 + 700);
    let sign_batch = |trades, intent| {
        let content = BatchContent { signer, nonce: Nonce(rand::random()), expiry_slot, trades };
        Batch::sign_with_intent(chain, &cluster.fixture.member_keys[&signer], content, intent)
    };
    cluster.queue_batch(sign_batch(vec![second], Intent::Replace));
    cluster.queue_batch(sign_batch(vec![first], Intent::Confirm));
    cluster.resume_chain_with(sign_batch(vec![cluster.create_trade("b")], Intent::Confirm));
    assert!(wait_for(submission).await.unwrap().is_superseded());
}

const CHAIN_AGE: Duration = Duration::from_hours(5);

/// Returns a chain whose clock is `CHAIN_AGE` behind, and a delivery that is over 1 h past its gate now.
fn start_old_chain(archive_count: u16) -> (Arc<Cluster>, QuarterHour) {
    start_old_chain_with(FixtureConfig {
        archive_count,
        has_operators: false,
        ..Default::default()
    })
}

fn start_old_chain_with(config: FixtureConfig) -> (Arc<Cluster>, QuarterHour) {
    let genesis_time = Timestamp(Timestamp::now().0 - CHAIN_AGE.as_millis() as u64);
    let parameters = Parameters { block_interval_ms: 50, ..Default::default() };
    let config = FixtureConfig { genesis_time, parameters, ..config };
    let cluster = Cluster::start_chain(&config, |_| Default::default());
    (cluster, QuarterHour::containing(genesis_time + Duration::from_hours(2)))
}

/// Returns the outcome that the agent gets, after the retention, for a trade that the parties settled.
async fn submit_late_as_agent(is_resubmission: bool) -> Outcome {
    let (cluster, delivery_start) = start_old_chain(0);
    let trade = Trade { delivery_start, ..cluster.create_trade("a") };
    let [buyer, seller, agent] =
        ["utility-000", "utility-001", "exchange"].map(|name| cluster.create_client(name));
    join_all([&buyer, &seller].map(|client| resolve_trade(client, trade.clone()))).await;
    if is_resubmission {
        resolve_trade(&agent, trade.clone()).await;
    }
    cluster.resume_chain(CHAIN_AGE);
    resolve_trade(&agent, trade).await.outcome()
}

#[tokio::test]
async fn late_resubmission_of_an_agent_gets_the_result_of_the_parties() {
    assert_eq!(submit_late_as_agent(true).await, Outcome::Settled);
}

#[tokio::test]
async fn late_first_submission_of_an_agent_gets_the_result_without_archives() {
    assert_eq!(submit_late_as_agent(false).await, Outcome::Settled);
}

#[tokio::test]
async fn a_result_beyond_its_retention_is_returned_even_if_its_identity_is_reused() {
    for archive_count in [0, 1] {
        let (cluster, delivery_start) = start_old_chain(archive_count);
        let [settled, reused, late] =
            ["a", "b", "c"].map(|id| Trade { delivery_start, ..cluster.create_trade(id) });
        let client = cluster.create_client("exchange");
        let get_receipt = async |trade: &Trade| {
            resolve_trade(&client, trade.clone()).await.result().unwrap().create_receipt()
        };
        let originals = [get_receipt(&settled).await, get_receipt(&reused).await];
        cluster.resume_chain(CHAIN_AGE);
        assert_eq!(get_receipt(&cluster.create_trade("b")).await.result, Outcome::Settled);
        for original in originals {
            let receipt = get_receipt(&original.trade).await;
            assert_eq!((receipt.result, receipt.height), (Outcome::Settled, original.height));
        }
        assert_eq!(resolve_trade(&client, late).await.outcome(), Outcome::OutsideWindow);
    }
}

/// Settles a trade and lets its retention end. Returns it with a client of its buyer.
async fn settle_old_trade(cluster: &Cluster, delivery_start: QuarterHour) -> (Trade, Client) {
    let trade = Trade { delivery_start, ..cluster.create_trade("a") };
    let agent = cluster.create_client("exchange");
    resolve_trade(&agent, trade.clone()).await;
    cluster.resume_chain(CHAIN_AGE);
    resolve_trade(&agent, cluster.create_trade("later")).await;
    let options = ClientOptions { read_timeout: Duration::from_secs(5), ..cluster.options.clone() };
    (trade, cluster.create_client_with("utility-000", options))
}

async fn find_final_trade(client: &Client, trade: &Trade) -> Trade {
    match client.reader().find_trade(&trade.to_identity()).await.unwrap() {
        TradeLookup::Final(receipt) => receipt.trade,
        other => panic!("the lookup of a settled trade is {other:?}"),
    }
}

#[tokio::test]
async fn lookup_without_archives_finds_a_result_that_the_validators_have_dropped() {
    let (cluster, delivery_start) = start_old_chain(0);
    let (trade, client) = settle_old_trade(&cluster, delivery_start).await;
    assert_eq!(find_final_trade(&client, &trade).await, trade);
    let absent = cluster.create_trade("b").to_identity();
    assert_eq!(client.reader().find_trade(&absent).await.unwrap(), TradeLookup::Unknown);
}

#[tokio::test]
async fn late_first_submission_of_an_agent_gets_the_result_of_a_reused_identity() {
    let (cluster, delivery_start) = start_old_chain(1);
    let trade = Trade { delivery_start, ..cluster.create_trade("a") };
    let parties = ["utility-000", "utility-001"].map(|name| cluster.create_client(name));
    join_all(parties.iter().map(|client| resolve_trade(client, trade.clone()))).await;
    cluster.resume_chain(CHAIN_AGE);
    join_all(parties.iter().map(|client| resolve_trade(client, cluster.create_trade("a")))).await;
    let resolution = resolve_trade(&cluster.create_client("exchange"), trade).await;
    assert_eq!(resolution.outcome(), Outcome::Settled);
}

#[tokio::test]
async fn absence_that_cannot_be_confirmed_delays_no_result_of_the_same_search() {
    let (cluster, delivery_start) = start_old_chain(2);
    let (settled, _) = settle_old_trade(&cluster, delivery_start).await;
    let agent = cluster.create_client("exchange");
    agent.wait_until_ready().await;
    let validators = (1..4).map(|index| NodeId::new(Role::Validator, index));
    validators.chain([NodeId::new(Role::Archive, 1)]).for_each(|node| cluster.kill_node(node));
    let mut late = agent.submit(Trade { delivery_start, ..cluster.create_trade("b") }).unwrap();
    assert_eq!(resolve_trade(&agent, settled).await.outcome(), Outcome::Settled);
    assert!(tokio::time::timeout(Duration::from_millis(100), &mut late).await.is_err());
}

#[tokio::test]
async fn late_resubmission_gets_its_result_while_a_later_trade_with_its_identity_is_pending() {
    let (cluster, delivery_start) = start_old_chain(1);
    let (settled, _) = settle_old_trade(&cluster, delivery_start).await;
    let options = ClientOptions { allow_id_reuse: true, ..cluster.options.clone() };
    let buyer = cluster.create_client_with("utility-000", options);
    assert!(wait_for(buyer.submit(cluster.create_trade("a")).unwrap().wait_until_pending()).await);
    let resolution = resolve_trade(&cluster.create_client("exchange"), settled).await;
    assert_eq!(resolution.outcome(), Outcome::Settled);
}

#[tokio::test]
async fn search_downloads_its_results_from_one_node_over_a_slow_link() {
    let (cluster, delivery_start) = start_old_chain(0);
    let create_trade =
        |index| Trade { delivery_start, ..cluster.create_trade(&format!("{index:0100}")) };
    let trades = Vec::from_iter((0..400).map(create_trade));
    let agent = cluster.create_client("exchange");
    join_all(trades.iter().map(|trade| resolve_trade(&agent, trade.clone()))).await;
    cluster.resume_chain(CHAIN_AGE);
    resolve_trade(&agent, cluster.create_trade("later")).await;
    // Without lookups of ids, one block answers all trades, which then share one search.
    let mut options = ClientOptions { allow_id_reuse: true, ..cluster.options.clone() };
    let (sender, searched_nodes) = std::sync::mpsc::channel();
    for (&node, url) in &mut options.endpoints {
        let sender = sender.clone();
        let record_search = move |request: &[u8]| {
            if request.starts_with(b"POST /v1/results/search") {
                let _ = sender.send(node);
            }
        };
        *url = crate::faults::start_slow_proxy(url, record_search).await;
    }
    let slow_agent = cluster.create_client_with("exchange", options);
    slow_agent.wait_until_ready().await;
    let resolutions = join_all(trades.into_iter().map(|t| resolve_trade(&slow_agent, t))).await;
    assert!(resolutions.iter().all(|resolution| resolution.outcome() == Outcome::Settled));
    assert_eq!(BTreeSet::from_iter(searched_nodes.try_iter()).len(), 1);
}

const ARCHIVE: NodeId = NodeId::new(Role::Archive, 0);

/// Replaces `url` by a proxy that answers a request itself if `intercept` returns a status and a body
/// for its first line.
async fn insert_proxy<F: Future<Output = Option<(u16, Value)>> + Send>(
    url: &mut String,
    intercept: impl Fn(String) -> F + Clone + Send + Sync + 'static,
) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = url.trim_start_matches("http://").to_owned();
    *url = format!("http://{}", listener.local_addr().unwrap());
    let forward = move |mut client: TcpStream| async move {
        let mut node = TcpStream::connect(address).await?;
        let (mut request, mut response) = (vec![0; 65_536], vec![0; 65_536]);
        loop {
            tokio::select! {
                length = client.read(&mut request) => {
                    let length @ 1.. = length? else { return Ok(()) };
                    let text = String::from_utf8_lossy(&request[..length]).into_owned();
                    let line = text.lines().next().unwrap_or_default().to_owned();
                    if let Some((status, body)) = intercept(line).await {
                        let response = format!("HTTP/1.1 {status} Mock\r\n\r\n{body}");
                        client.write_all(response.as_bytes()).await?;
                        client.shutdown().await?;
                        return client.read_to_end(&mut request).await.map(drop);
                    }
                    node.write_all(&request[..length]).await?;
                }
                length = node.read(&mut response) => {
                    let length @ 1.. = length? else { return Ok(()) };
                    client.write_all(&response[..length]).await?;
                }
            }
        }
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward.clone()(client));
        }
    });
}

#[tokio::test]
async fn the_only_archive_cannot_deny_the_result_of_a_late_resubmission() {
    let (cluster, delivery_start) = start_old_chain(1);
    let (settled, _) = settle_old_trade(&cluster, delivery_start).await;
    let deny_trade = async |line: String| {
        if line.starts_with("GET /v1/trades") {
            return Some((404, json!({"code": "unknown_trade", "message": ""})));
        }
        let page = json!({"height": 1, "end_height": 1, "blocks": []});
        line.starts_with("POST /v1/results/search").then_some((200, page))
    };
    let mut options = cluster.options.clone();
    insert_proxy(options.endpoints.get_mut(&ARCHIVE).unwrap(), deny_trade).await;
    let resolution = resolve_trade(&cluster.create_client_with("exchange", options), settled).await;
    assert_eq!(resolution.outcome(), Outcome::Settled);
}

#[tokio::test]
async fn late_trades_do_not_each_wait_for_an_archive_that_is_down() {
    let (cluster, delivery_start) = start_old_chain(1);
    settle_old_trade(&cluster, delivery_start).await;
    let lookups = Arc::<Mutex<BTreeSet<String>>>::default();
    let recorded_lookups = lookups.clone();
    let refuse_request = move |line: String| {
        recorded_lookups.lock().unwrap().extend(line.starts_with("GET /v1/trades").then_some(line));
        std::future::ready(Some((503, json!({"code": "syncing", "message": ""}))))
    };
    let mut options = cluster.options.clone();
    insert_proxy(options.endpoints.get_mut(&ARCHIVE).unwrap(), refuse_request).await;
    let agent = cluster.create_client_with("exchange", options);
    agent.wait_until_ready().await;
    let trades = (0..900).map(|i| Trade { delivery_start, ..cluster.create_trade(&i.to_string()) });
    let resolutions = join_all(trades.map(|trade| resolve_trade(&agent, trade))).await;
    assert!(resolutions.iter().all(|resolution| resolution.outcome() == Outcome::OutsideWindow));
    // The trades are in 18 groups or more.
    let lookup_count = lookups.lock().unwrap().len();
    assert!(lookup_count < 18, "lookup_count is {lookup_count}");
}

#[tokio::test]
async fn absence_is_confirmed_over_an_uplink_on_which_concurrent_searches_time_out() {
    let (cluster, delivery_start) = start_old_chain_with(FixtureConfig {
        validator_count: 7,
        has_operators: false,
        ..Default::default()
    });
    settle_old_trade(&cluster, delivery_start).await;
    let counts = Arc::<(AtomicUsize, AtomicUsize)>::default();
    let delay_search = move |line: String| {
        let counts = counts.clone();
        async move {
            let (started_count, finished_count) = &*counts;
            if line.starts_with("POST /v1/results/search") {
                let index = started_count.fetch_add(1, Ordering::Relaxed);
                let is_first = index == finished_count.load(Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(200)).await;
                finished_count.fetch_add(1, Ordering::Relaxed);
                if !is_first || started_count.load(Ordering::Relaxed) > index + 1 {
                    std::future::pending::<()>().await;
                }
            }
            None
        }
    };
    let mut options = cluster.options.clone();
    for url in options.endpoints.values_mut() {
        insert_proxy(url, delay_search.clone()).await;
    }
    let late = Trade { delivery_start, ..cluster.create_trade("b") };
    let resolution = resolve_trade(&cluster.create_client_with("exchange", options), late).await;
    assert_eq!(resolution.outcome(), Outcome::OutsideWindow);
}

/// An open defect. On a slow link that list takes longer than a command's timeout.
#[tokio::test]
#[should_panic(expected = "the client downloads all open items")]
async fn refusals_are_looked_up_if_the_open_items_are_far_more() {
    let cluster = Cluster::start();
    let create_trade = |index: u32| cluster.create_trade(&index.to_string());
    let first = cluster.create_client("utility-000");
    let submissions = Vec::from_iter((0..5_100).map(|i| first.submit(create_trade(i)).unwrap()));
    for mut submission in submissions {
        assert!(wait_for(submission.wait_until_pending()).await);
    }
    let suspension = AdminAction::SuspendParticipant { participant: create_trade(0).seller };
    apply_action(&cluster, first.reader(), suspension).await;
    let list_count = Arc::<AtomicUsize>::default();
    let mut options = cluster.options.clone();
    for url in options.endpoints.values_mut() {
        let list_count = list_count.clone();
        let count_list = move |line: String| {
            list_count.fetch_add(line.contains("/open-items").into(), Ordering::Relaxed);
            std::future::ready(None)
        };
        insert_proxy(url, count_list).await;
    }
    let second = cluster.create_client_with("utility-000", options);
    second.wait_until_ready().await;
    let resolutions = join_all((5_100..5_201).map(|i| resolve_trade(&second, create_trade(i))));
    assert!(resolutions.await.iter().all(|resolution| resolution.outcome() == Outcome::Suspended));
    assert_eq!(list_count.load(Ordering::Relaxed), 0, "the client downloads all open items");
}

#[tokio::test]
async fn replacement_of_a_client_that_starts_from_a_lagging_node_follows_an_earlier_one() {
    let cluster = Cluster::start();
    let trade = cluster.create_trade("a");
    let [first, second] =
        [1, 2].map(|price| Trade { price_per_mwh: Price(price), ..trade.clone() });
    let client = cluster.create_client("utility-000");
    assert!(wait_for(client.submit(trade).unwrap().wait_until_pending()).await);
    cluster.lock_behaviour(crate::harness::get_producer(0)).is_stale = true;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(wait_for(client.replace_trade(first).unwrap().wait_until_pending()).await);
    let later_client = cluster.create_client("utility-000");
    let mut submission = later_client.replace_trade(second).unwrap();
    assert!(wait_for(submission.wait_until_pending()).await, "the later replacement is refused");
}

async fn cancel_trade(cluster: &Cluster, client: &Client, trade: &Trade) {
    let receipt = client.reader().find_trade(&trade.to_identity()).await.unwrap().into_receipt();
    let Receipt { height, leaf_index, .. } = receipt.unwrap();
    let (trade, location) = (trade.clone().into(), ResultLocation { height, leaf_index });
    let action =
        AdminAction::CancelTrade { trade, location, restore_epoch: Epoch(0), replacement: None };
    apply_action(cluster, client.reader(), action).await;
}

#[tokio::test]
async fn resubmission_and_lookup_report_each_new_cancellation() {
    let cluster = Cluster::start();
    let trades = ["a", "b"].map(|trade_id| cluster.create_trade(trade_id));
    let clients = ["exchange", "utility-001"].map(|name| cluster.create_client(name));
    join_all(trades.iter().map(|trade| resolve_trade(&clients[0], trade.clone()))).await;
    for cancelled_count in 0..=trades.len() {
        for client in &clients {
            for (index, trade) in trades.iter().enumerate() {
                let resolution = resolve_trade(client, trade.clone()).await;
                assert_eq!(resolution.outcome(), Outcome::Settled);
                assert_eq!(resolution.is_cancelled(), index < cancelled_count);
                let lookup = client.reader().find_trade(&trade.to_identity()).await.unwrap();
                assert_eq!(matches!(lookup, TradeLookup::Cancelled(..)), index < cancelled_count);
            }
        }
        if let Some(trade) = trades.get(cancelled_count) {
            cancel_trade(&cluster, &clients[0], trade).await;
        }
    }
}

#[tokio::test]
async fn resubmission_reports_the_cancellation_of_a_result_that_the_validators_have_dropped() {
    for archive_count in [0, 1] {
        let (cluster, delivery_start) =
            start_old_chain_with(FixtureConfig { archive_count, ..Default::default() });
        let (trade, client) = settle_old_trade(&cluster, delivery_start).await;
        // After an outage, a chain with operators retains its results for 20 more blocks.
        let height = Height(cluster.get_height().0 + 25);
        cluster.wait_until(|cluster| cluster.get_height() >= height).await;
        let other_terms = Trade { price_per_mwh: Price(1), ..trade.clone() };
        assert_eq!(resolve_trade(&client, other_terms).await.outcome(), Outcome::OutsideWindow);
        cancel_trade(&cluster, &client, &trade).await;
        assert!(resolve_trade(&client, trade).await.is_cancelled());
    }
}

#[tokio::test]
async fn late_resubmission_finds_a_trade_that_was_booked_days_after_its_delivery() {
    let (cluster, delivery_start) = start_old_chain_with(FixtureConfig::default());
    let trade = Trade { delivery_start, ..cluster.create_trade("a") };
    let client = cluster.create_client("exchange");
    let resolution = resolve_trade(&client, trade.clone()).await;
    let Receipt { height, leaf_index, .. } = resolution.result().unwrap().create_receipt();
    let delivery_start = QuarterHour(delivery_start.0 - 2 * 96);
    let [booked, absent] =
        ["b", "c"].map(|id| Trade { delivery_start, ..cluster.create_trade(id) });
    let action = AdminAction::CancelTrade {
        trade: trade.into(),
        location: ResultLocation { height, leaf_index },
        restore_epoch: Epoch(0),
        replacement: Some(booked.clone().into()),
    };
    let slot = resolution.result().unwrap().header().slot;
    let signed = cluster.fixture.sign_transaction(action, slot);
    cluster.resume_chain_with(Batch::from_transaction(signed, Slot(slot.0 + 600)).unwrap());
    let booking_height = cluster.get_height();
    cluster.resume_chain(CHAIN_AGE);
    let hold_end = booking_height.0 + cluster.fixture.chain.count_expiry_hold_blocks() + 5;
    cluster.wait_until(|cluster| cluster.get_height().0 >= hold_end).await;
    let client = cluster.create_client("utility-000");
    let resolution = resolve_trade(&client, booked).await;
    assert_eq!(
        (resolution.outcome(), resolution.result().unwrap().height()),
        (Outcome::Settled, booking_height)
    );
    assert_eq!(resolve_trade(&client, absent).await.outcome(), Outcome::OutsideWindow);
}

#[tokio::test]
async fn withdrawal_of_a_connected_client_outlasts_the_batch_of_one_that_is_dropped() {
    let cluster = Cluster::start();
    let trade = cluster.create_trade("a");
    let [client, dropped_client] = ["utility-000"; 2].map(|name| cluster.create_client(name));
    wait_for(join_all([client.wait_until_ready(), dropped_client.wait_until_ready()])).await;
    cluster.stall_chain();
    drop(dropped_client.submit(trade.clone()).unwrap());
    cluster.wait_until(|cluster| cluster.count_queued_batches() > 0).await;
    drop(dropped_client);
    cluster.resume_chain(Duration::ZERO);
    let withdrawal = client.withdraw_trade(trade.clone()).unwrap();
    // These follow the withdrawal's first batch, so its refusal has arrived.
    for trade_id in ["b", "c"] {
        let mut submission = client.submit(cluster.create_trade(trade_id)).unwrap();
        assert!(wait_for(submission.wait_until_pending()).await);
    }
    // This batch stands for the one that the chain has lost.
    let expiry_slot = Slot(cluster.fixture.chain.get_slot_at(Timestamp::now()).0 + 100);
    let (signer, trades) = (trade.buyer, vec![trade]);
    let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot, trades };
    let (chain, key) = (&cluster.fixture.chain, &cluster.fixture.member_keys[&signer]);
    cluster.queue_batch(Batch::sign_with_intent(chain, key, content, Intent::Confirm));
    cluster.wait_until(|cluster| cluster.count_queued_batches() == 0).await;
    cluster.resume_chain(BATCH_LIFETIME);
    assert_eq!(wait_for(withdrawal).await.unwrap().outcome(), Outcome::Withdrawn);
}

#[tokio::test]
async fn lookup_of_terms_that_would_be_retained_needs_no_archive() {
    let config =
        FixtureConfig { archive_count: 2, genesis_time: Timestamp::now(), ..Default::default() };
    let cluster = Cluster::start_chain(&config, |_| Default::default());
    let [settled, unknown] = ["a", "b"].map(|trade_id| cluster.create_trade(trade_id));
    resolve_trade(&cluster.create_client("exchange"), settled.clone()).await;
    cluster.kill_node(NodeId::new(Role::Archive, 0));
    let client = cluster.create_client("utility-000");
    for (trade, expected) in [(settled, true), (unknown, false)] {
        assert_eq!(client.reader().has_terms(trade.buyer, &trade).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn old_id_settles_a_second_trade_only_with_allow_id_reuse() {
    let (cluster, delivery_start) = start_old_chain(2);
    let (settled, _) = settle_old_trade(&cluster, delivery_start).await;
    let trade = cluster.create_trade("a");
    let resolution = resolve_trade(&cluster.create_client("exchange"), trade.clone()).await;
    assert!(matches!(resolution, Resolution::Conflict(result) if *result.trade() == settled));
    let options = ClientOptions { allow_id_reuse: true, ..cluster.options.clone() };
    let resolution = resolve_trade(&cluster.create_client_with("exchange", options), trade).await;
    assert_eq!(resolution.outcome(), Outcome::Settled);
}
