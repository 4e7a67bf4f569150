use hinterland_api_types::*;
use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::*;

use crate::harness::*;

#[tokio::test]
async fn only_an_active_node_is_ready_and_every_node_is_live() {
    let server = TestServer::start().await;
    assert_eq!(server.get("/health/ready", "").await.status, 200);
    let cases = [
        (NodeState::Recovering, "syncing"),
        (NodeState::Syncing, "syncing"),
        (NodeState::Stalled, "stalled"),
    ];
    for (state, code) in cases {
        server.set_state(state);
        server.get("/health/ready", "").await.assert_error(503, code, &state.to_string());
        assert_eq!(server.get("/health/live", "").await.status, 200);
    }
}

#[tokio::test]
async fn overview_lists_recent_blocks_and_no_member() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "a");
    server.confirm_trade("exchange", "b");
    let answer = server.get("/v1/overview?from_height=2", "").await;
    let OverviewResponse { blocks, quorum_threshold, .. } = answer.parse();
    let [block] = &blocks[..] else { panic!("{blocks:?}") };
    assert_eq!((block.height.0, block.trade_count), (2, 1));
    assert_eq!(block.signers.iter().count(), quorum_threshold);
    assert!(!str::from_utf8(&answer.body).unwrap().contains("utility"));
}

#[tokio::test]
async fn panic_in_a_read_is_answered_and_the_server_continues() {
    let server = TestServer::start().await;
    server.node.has_defect.store(true, std::sync::atomic::Ordering::Relaxed);
    server.get("/metrics", "").await.assert_error(503, "internal_error", "log");
    assert_eq!(server.get("/health/ready", "").await.status, 200);
}

#[tokio::test]
async fn node_is_not_ready_until_the_new_epoch_has_a_final_block() {
    let mut server = TestServer::start().await;
    let removals = vec![NodeId::new(Role::Leader, 1)];
    let change = NodeChange::new(Epoch(0), removals, Vec::new());
    let batches = server.fixture.create_change_batches(&change, Slot(1), &[]);
    let [_, block] = batches.map(|batch| server.finalize_block(&[batch]));
    let certificate = server.fixture.prove_finality(&block).certificate;
    let proof = EpochProof::for_block(&block, &certificate).unwrap();
    let chain = server.fixture.chain.with_epoch(&proof.into()).unwrap().into();
    let fixture = Fixture { chain, ..server.fixture.clone() };
    let restarted = TestServer::start_on_fixture(fixture, create_config(|_| {})).await;
    restarted.api.restore(server.store.create_reader(), server.ledger.get_view());
    restarted.set_state(NodeState::Active);
    restarted.get("/health/ready", "").await.assert_error(
        503,
        "syncing",
        "no final block of epoch 1",
    );
}

#[tokio::test]
async fn node_that_holds_the_history_is_not_ready_before_its_first_scrub() {
    for (archive_count, role, expected_status) in [
        (0, Role::Validator, 503),
        (1, Role::Validator, 503),
        (2, Role::Archive, 503),
        (2, Role::Validator, 200),
    ] {
        let fixture = Fixture::new(&FixtureConfig { archive_count, ..Default::default() });
        let server = TestServer::start_on_fixture(fixture, create_config(|_| {})).await;
        server.api.restore(server.store.create_reader(), server.ledger.get_view());
        server.set_state(NodeState::Active);
        server.node.status.lock().unwrap().role = role;
        assert_eq!(server.get("/health/ready", "").await.status, 200);
        server.node.is_first_scrub_pending.store(true, std::sync::atomic::Ordering::Relaxed);
        let status = server.get("/health/ready", "").await.status;
        assert_eq!(status, expected_status, "{role} with archive_count {archive_count}");
    }
}

#[tokio::test]
async fn blocks_that_an_earlier_release_may_have_pruned_are_missing_but_leave_the_node_ready() {
    let mut server = TestServer::start().await;
    server.store.raise_greatest_height(Height(5));
    for (estimated_height, expected_status) in [(4, 503), (5, 200)] {
        server.store.set_estimated_pruned_height(Height(estimated_height));
        assert_eq!(server.get("/health/ready", "").await.status, expected_status);
        let response: StatusResponse = server.get("/v1/status", "").await.parse();
        assert_eq!(response.missing_block_count, 5);
    }
}

#[tokio::test]
async fn overview_has_no_block_from_before_a_snapshot() {
    let mut server = TestServer::start().await;
    server.finalize_block(&[]);
    server.execute_block(&[]);
    server.finalize_block(&[]);
    let overview: serde_json::Value = server.get("/v1/overview", "").await.parse();
    let blocks = overview["blocks"].as_array().unwrap();
    assert_eq!(Vec::from_iter(blocks.iter().map(|block| &block["height"])), [3]);
}
