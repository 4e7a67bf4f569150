use hinterland_api::IdentityRecorder;
use hinterland_api_types::{LookupResponse, MAX_LOOKUP_IDENTITIES, ResultsResponse};
use hinterland_types::testing::{Fixture, FixtureConfig, parse_name};
use hinterland_types::*;
use serde_json::json;

use crate::harness::*;

/// Starts a producer of a chain with `archive_count` archives.
async fn start_server(archive_count: u16) -> TestServer {
    let config = FixtureConfig { has_operators: false, archive_count, ..Default::default() };
    let server = TestServer::start_on_fixture(Fixture::new(&config), create_config(|_| {})).await;
    server.restore();
    server
}

/// Finalizes a block long after the retention of the fixture's trades, and returns a trade with
/// `trade_id` that is open then.
fn pass_retention(server: &mut TestServer, trade_id: &str) -> Trade {
    let mut trade = server.fixture.create_trade(trade_id, 0, 1);
    server.min_slot =
        server.fixture.chain.get_slot_at(QuarterHour(trade.delivery_start.0 + 12).start());
    server.finalize_block(&[]);
    trade.delivery_start.0 += 20;
    trade
}

fn confirm_late_trade(server: &mut TestServer, signer: &str, trade: &Trade) {
    let expiry_slot = server.ledger.get_view().block().slot.next();
    let batch = server.fixture.sign_batch(parse_name(signer), expiry_slot, vec![trade.clone()]);
    server.finalize_block(&[batch]);
}

fn run_recorder(recorder: &IdentityRecorder) {
    while recorder.run_step().unwrap() {}
}

async fn look_up(server: &TestServer, subject: &str, trade_ids: &[&str]) -> Answer {
    let groups = json!([
        {"buyer": "utility-001", "seller": "utility-000", "trade_ids": ["a"]},
        {"buyer": "utility-000", "seller": "utility-001", "trade_ids": trade_ids},
    ]);
    server.post("/v1/results/lookup", subject, json!({"groups": groups})).await
}

/// Returns the height of the result of each of `trade_ids` that has one, after checking its location.
async fn list_heights(server: &TestServer, subject: &str, trade_ids: &[&str]) -> Vec<u64> {
    let mut heights = Vec::new();
    for claim in look_up(server, subject, trade_ids).await.parse::<LookupResponse>().results {
        let body = json!({"height": claim.height, "leaf_indexes": [claim.leaf_index]});
        let response: ResultsResponse = server.post("/v1/results", subject, body).await.parse();
        let trade = &response.proven_results.results[0].trade;
        assert_eq!(trade.trade_id.as_str(), trade_ids[claim.index - 1]);
        assert_eq!(Some(trade.delivery_start), claim.delivery_start);
        heights.push(claim.height.unwrap().0);
    }
    heights
}

#[tokio::test]
async fn producer_answers_for_results_of_any_age_only_once_it_has_recorded_them() {
    let mut server = start_server(1).await;
    server.confirm_trade("exchange", "a");
    server.confirm_trade("utility-000", "expired");
    server.confirm_trade("exchange", "reused");
    let trade_ids = ["a", "absent", "expired", "reused"];
    assert_eq!(list_heights(&server, "exchange", &trade_ids).await, [1, 3]);
    let trade = pass_retention(&mut server, "reused");
    let answer = look_up(&server, "exchange", &trade_ids).await;
    answer.assert_error(503, "storage_unavailable", "only up to height 0");

    let directory = tempfile::tempdir().unwrap();
    run_recorder(&server.api.create_recorder(directory.path()));
    assert_eq!(list_heights(&server, "exchange", &trade_ids).await, [1, 4, 3]);
    confirm_late_trade(&mut server, "utility-000", &trade);
    assert_eq!(list_heights(&server, "utility-000", &trade_ids).await, [1, 4]);
    assert_eq!(list_heights(&server, "utility-001", &trade_ids).await, [1, 4, 3]);
    confirm_late_trade(&mut server, "utility-001", &trade);
    assert_eq!(list_heights(&server, "utility-000", &trade_ids).await, [1, 4, 6]);
}

#[tokio::test]
async fn result_that_expires_after_an_outage_is_recorded_before_the_next_answer() {
    let fixture = Fixture::new(&FixtureConfig { archive_count: 0, ..Default::default() });
    let mut server = TestServer::start_on_fixture(fixture, create_config(|_| {})).await;
    server.restore();
    let directory = tempfile::tempdir().unwrap();
    let recorder = server.api.create_recorder(directory.path());
    server.confirm_trade("utility-000", "late");
    pass_retention(&mut server, "late");
    let hold_block_count = server.fixture.chain.count_expiry_hold_blocks();
    for _ in 0..hold_block_count {
        run_recorder(&recorder);
        assert_eq!(list_heights(&server, "exchange", &["late"]).await, [0; 0]);
        server.finalize_block(&[]);
    }
    // The result is past its retention in its own block, so the trade index may drop it at once.
    let answer = look_up(&server, "exchange", &["late"]).await;
    answer.assert_error(503, "storage_unavailable", "only up to height");
    run_recorder(&recorder);
    assert_eq!(list_heights(&server, "exchange", &["late"]).await, [hold_block_count + 2]);
}

#[tokio::test]
async fn lookup_is_refused_until_the_last_of_several_blocks_of_late_expiries_is_recorded() {
    let mut server = start_server(0).await;
    let directory = tempfile::tempdir().unwrap();
    let recorder = server.api.create_recorder(directory.path());
    let create_trade = |index| server.fixture.create_trade(&format!("early-{index}"), 0, 1);
    let trades = Vec::from_iter((0..MAX_EXPIRIES_PER_BLOCK).map(create_trade));
    for trades in trades.chunks(MAX_BATCH_CONFIRMATIONS) {
        let batch = server.sign_batch("utility-000", trades.to_vec());
        server.finalize_block(&[batch]);
    }
    let last_height = server.confirm_trade("utility-000", "last").header().height.0;
    pass_retention(&mut server, "last");
    run_recorder(&recorder);
    server.finalize_block(&[]);
    let answer = look_up(&server, "exchange", &["last"]).await;
    answer.assert_error(503, "storage_unavailable", "only up to height");
    run_recorder(&recorder);
    let heights = list_heights(&server, "exchange", &["early-0", "last"]).await;
    assert_eq!(heights, [last_height + 1, last_height + 2]);
}

#[tokio::test]
async fn record_does_not_skip_a_block_that_is_still_missing() {
    let mut server = start_server(0).await;
    let batch = server.sign_batch("exchange", vec![server.fixture.create_trade("a", 0, 1)]);
    let (missing, finalization) = server.execute_block(&[batch]);
    server.api.publish_block(missing.clone(), finalization.tree, finalization.view, None);
    (0..10).for_each(|_| drop(server.finalize_block(&[])));
    pass_retention(&mut server, "a");
    let directory = tempfile::tempdir().unwrap();
    let recorder = server.api.create_recorder(directory.path());
    run_recorder(&recorder);
    look_up(&server, "exchange", &["a"]).await.assert_error(503, "storage_unavailable", "height 0");
    server.store.append_finalized(&missing).unwrap();
    server.store.sync().unwrap();
    server.link_blocks();
    run_recorder(&recorder);
    assert_eq!(list_heights(&server, "exchange", &["a"]).await, [1]);
}

#[tokio::test]
async fn archive_finds_an_expired_trade_below_lost_blocks() {
    let mut server = start_server(2).await;
    server.node.status.lock().unwrap().role = Role::Archive;
    let previous_block_id = server.confirm_trade("exchange", "old").id();
    let batch = server.sign_batch("exchange", vec![server.fixture.create_trade("lost", 0, 1)]);
    server.execute_block(&[batch]);
    server.confirm_trade("exchange", "later");
    pass_retention(&mut server, "old");
    let directory = tempfile::tempdir().unwrap();
    let recorder = server.api.create_recorder(directory.path());
    let list_statuses = async |server: &TestServer| {
        run_recorder(&recorder);
        let mut statuses = Vec::new();
        for trade_id in ["old", "lost", "later", "absent"] {
            let path = format!("/v1/trades/utility-000/utility-001/{trade_id}");
            statuses.push(server.get(&path, "exchange").await.status);
        }
        statuses
    };
    assert_eq!(list_statuses(&server).await, [503; 4]);

    let lost = LostBlocks { first_height: Height(2), last_height: Height(2), previous_block_id };
    server.store.create_reader().set_lost_blocks(&[lost]);
    server.link_blocks();
    assert_eq!(list_statuses(&server).await, [200, 503, 200, 503]);
    assert_eq!(list_heights(&server, "exchange", &["old", "lost", "later"]).await, [1, 3]);
    server.get("/v1/blocks/2", "").await.assert_error(503, "storage_unavailable", "height 2 lost");
}

#[tokio::test]
async fn result_in_a_lost_block_is_omitted_although_the_index_has_it() {
    let mut server = start_server(0).await;
    let previous_block_id = server.confirm_trade("exchange", "kept").id();
    let batch = server.sign_batch("exchange", vec![server.fixture.create_trade("lost", 0, 1)]);
    server.execute_block(&[batch]);
    server.finalize_block(&[]);
    let response: LookupResponse = look_up(&server, "exchange", &["kept", "lost"]).await.parse();
    assert_eq!(response.results.len(), 2);
    let lost = LostBlocks { first_height: Height(2), last_height: Height(2), previous_block_id };
    server.store.create_reader().set_lost_blocks(&[lost]);
    server.link_blocks();
    assert_eq!(list_heights(&server, "exchange", &["kept", "lost"]).await, [1]);
}

#[tokio::test]
async fn record_is_deleted_on_a_producer_of_a_chain_with_two_archives() {
    let server = start_server(2).await;
    let directory = server.directory.path().join("identities");
    drop(hinterland_storage::IdentityRecord::open(&directory, None).unwrap());
    run_recorder(&server.api.create_recorder(&directory));
    assert!(!directory.exists());
}

#[test]
fn record_of_another_branch_is_built_again() {
    let directory = tempfile::tempdir().unwrap();
    for trade_id in ["abandoned", "kept"] {
        // The end of the runtime ends the server, which closes the record.
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let mut server = start_server(0).await;
            server.confirm_trade("exchange", trade_id);
            pass_retention(&mut server, trade_id);
            run_recorder(&server.api.create_recorder(directory.path()));
            assert_eq!(list_heights(&server, "exchange", &["abandoned", "kept"]).await, [1]);
        });
    }
}

#[tokio::test]
async fn node_without_the_record_or_far_behind_the_present_gives_no_answer() {
    let server = start_server(2).await;
    look_up(&server, "exchange", &["a"]).await.assert_error(410, "pruned", "ask an archive");
    server.node.status.lock().unwrap().role = Role::Archive;
    assert_eq!(list_heights(&server, "exchange", &["a"]).await, [0; 0]);

    server.set_state(NodeState::Stalled);
    let later = server.fixture.chain.get_slot_start(Slot(0)) + std::time::Duration::from_mins(31);
    *server.node.corrected_time.lock().unwrap() = Some(later);
    look_up(&server, "exchange", &["a"]).await.assert_error(503, "stalled", "the latest block");
}

#[tokio::test]
async fn request_has_a_limit_and_needs_access_to_every_group() {
    let server = start_server(0).await;
    let answer = look_up(&server, "exchange", &vec!["a"; MAX_LOOKUP_IDENTITIES]).await;
    answer.assert_error(400, "invalid_body", "groups has 10001 trade_ids");
    let groups = ["utility-000", "utility-002"]
        .map(|buyer| json!({"buyer": buyer, "seller": "utility-001", "trade_ids": ["a"]}));
    let answer = server.post("/v1/results/lookup", "utility-000", json!({"groups": groups})).await;
    answer.assert_error(403, "forbidden", "buyer utility-002");
}
