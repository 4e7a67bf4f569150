use hinterland_api::ApiConfig;
use hinterland_api_types::*;
use hinterland_types::*;
use serde_json::{Value, json};

use crate::harness::*;

const TRADE_PATH: &str = "/v1/trades/utility-000/utility-001/t";

#[tokio::test]
async fn only_status_and_metrics_answer_until_the_node_may_answer_reads() {
    let mut server = TestServer::start_unrestored(create_config(|_| {})).await;
    let status: Value = server.get("/v1/status", "").await.parse();
    assert_eq!(status["state"], "recovering");
    assert_eq!((&status["role"], &status["leader"]), (&json!("producer"), &json!("leader-0")));
    assert_eq!(server.get("/metrics", "").await.body, METRICS);
    server.get("/v1/blocks/1", "").await.assert_error(503, "syncing", "recovering");

    server.restore();
    server.confirm_trade("exchange", "t");
    let paths = [
        "/v1/blocks/1",
        "/v1/timings",
        "/v1/evidence",
        "/v1/accounts/exchange",
        "/v1/accounts/exchange/positions",
        TRADE_PATH,
    ];
    for path in paths {
        server.set_state(NodeState::Syncing);
        server.get(path, "exchange").await.assert_error(503, "syncing", "syncing");
        server.set_state(NodeState::Stalled);
        assert_eq!(server.get(path, "exchange").await.parse::<Value>()["height"], 1);
    }
}

#[tokio::test]
async fn status_reports_exactly_the_height_that_reads_answer_at() {
    let mut server = TestServer::start().await;
    server.finalize_block(&[]);
    let StatusResponse { height, status, .. } = server.get("/v1/status", "").await.parse();
    assert_eq!(
        (height, status.finalized_height, status.state),
        (Some(Height(1)), Height(1), NodeState::Active)
    );

    server.node.status.lock().unwrap().finalized_height = Height(2);
    let status: NodeStatus = server.get("/v1/status", "").await.parse();
    assert_eq!((status.finalized_height, status.state), (Height(1), NodeState::Syncing));
}

#[tokio::test]
async fn node_reports_no_height_until_it_answers_reads() {
    let mut server = TestServer::start().await;
    server.finalize_block(&[]);
    for (state, height, sync_height) in [
        (NodeState::Recovering, None, Some(1)),
        (NodeState::Syncing, None, Some(1)),
        (NodeState::Active, Some(1), None),
        (NodeState::Stalled, Some(1), None),
    ] {
        server.set_state(state);
        let status: Value = server.get("/v1/status", "").await.parse();
        let overview: Value = server.get("/v1/overview", "").await.parse();
        let liveness: Value = server.get("/health/live", "").await.parse();
        for body in [&status, &overview] {
            assert_eq!(body.get("height"), Some(&Value::from(height)), "{state}");
        }
        for body in [&status, &overview["status"], &liveness] {
            assert_eq!(body.get("finalized_height"), Some(&Value::from(height)), "{state}");
            assert_eq!(body["sync_height"].as_u64(), sync_height, "{state}");
        }
    }
}

#[tokio::test]
async fn read_waits_for_min_height() {
    let mut server = TestServer::start().await;
    server.finalize_block(&[]);
    let answer = server.get(&format!("{TRADE_PATH}?min_height=2"), "utility-000");
    tokio::time::sleep(SHORT_TIMEOUT).await;
    server.confirm_trade("exchange", "t");
    assert_eq!(answer.await.parse::<TradeResponse>().status, TradeState::Settled);
}

#[tokio::test]
async fn unreached_min_height_fails_every_read_except_status() {
    let server =
        TestServer::start_with(create_config(|limits| limits.read_timeout = SHORT_TIMEOUT)).await;
    let answer = server.get("/v1/timings?min_height=7", "").await;
    answer.assert_error(503, "height_not_reached", "min_height 7 exceeds finalized_height 0");
    let status: StatusResponse = server.get("/v1/status?min_height=7", "").await.parse();
    assert_eq!(status.height, Some(Height(0)));
}

#[tokio::test]
async fn block_has_its_header_and_finality_proof() {
    let mut server =
        TestServer::start_with(create_config(|limits| limits.max_cache_bytes = 0)).await;
    let block = server.confirm_trade("exchange", "t");
    server.finalize_block(&[]);
    let body: Value = server.get("/v1/blocks/1", "").await.parse();
    let expected = json!({
        "height": 1, "finalized_height": 2, "block_id": block.id(), "slot": 1,
        "timestamp_ms": testing::FIXTURE_GENESIS_TIME.0 + 500, "producer": "producer-0",
        "producer_rank": 2, "trade_count": 1, "state_root": block.header().state_root,
    });
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(&body[field], value, "{field}");
    }
    let response: BlockResponse = serde_json::from_value(body).unwrap();
    assert_eq!(response.finality_proof.verify(&server.fixture.chain), Ok(block.header()));
    server.get("/v1/blocks/0", "").await.assert_error(404, "unknown_block", "height 0");
    server.get("/v1/blocks/3", "").await.assert_error(404, "unknown_block", "height 3");
}

#[tokio::test]
async fn block_that_the_store_lacks_is_retryable() {
    let mut server = TestServer::start_unrestored(create_config(|_| {})).await;
    server.execute_block(&[]);
    server.restore();
    for path in ["/v1/blocks/1", "/v1/feed?from_height=1"] {
        server.get(path, "exchange").await.assert_error(503, "storage_unavailable", "height 1");
    }
}

#[tokio::test]
async fn account_and_positions_verify_against_the_final_header() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "t");
    let chain = &server.fixture.chain;
    let answer = server.get("/v1/accounts/utility-000", "utility-000").await;
    assert_eq!(answer.parse::<Value>()["cash_balance"], "-50.00000");
    let AccountResponse { account, proof, finality_proof, .. } = answer.parse();
    let header = finality_proof.verify(chain).unwrap();
    assert_eq!(proof.verify_account(header, &account), Ok(()));

    let answer = server.get("/v1/accounts/utility-000/positions", "utility-000").await;
    let PositionsResponse { proven_account, positions } = answer.parse();
    assert_eq!(positions.len(), 1);
    assert_eq!(
        proven_account.proof.verify_positions(
            chain.genesis_directory(),
            header,
            &account,
            &positions
        ),
        Ok(())
    );
    server.get("/v1/accounts/nobody", "auditor").await.assert_error(
        404,
        "unknown_participant",
        "nobody",
    );
}

#[tokio::test]
async fn trade_is_unknown_then_pending_then_settled() {
    let mut server = TestServer::start().await;
    let unknown = server.get(TRADE_PATH, "utility-000").await;
    unknown.assert_error(404, "unknown_trade", "utility-000/utility-001/t");
    assert_eq!(
        serde_json::from_slice::<ErrorResponse>(&unknown.body).unwrap().height,
        Some(Height(0))
    );

    server.confirm_trade("utility-000", "t");
    for party in ["utility-000", "utility-001"] {
        let response: TradeResponse = server.get(TRADE_PATH, party).await.parse();
        assert_eq!((response.status, response.receipt), (TradeState::Pending, None));
        assert_eq!(response.submitter.as_str(), "utility-000");
    }

    server.confirm_trade("utility-001", "t");
    let response: TradeResponse = server.get(TRADE_PATH, "utility-000").await.parse();
    assert_eq!(response.status, TradeState::Settled);
    assert_eq!(response.receipt.unwrap().verify(&server.fixture.chain), Ok(()));
}

#[tokio::test]
async fn open_items_are_for_their_participant_or_an_auditor() {
    const PATH: &str = "/v1/accounts/utility-001/open-items";
    let mut server = TestServer::start().await;
    server.confirm_trade("utility-000", "t");
    for reader in ["utility-001", "auditor"] {
        let page: OpenItemsResponse = server.get(PATH, reader).await.parse();
        assert_eq!((page.open_items.len(), page.next_cursor), (1, None));
    }
    server.get(PATH, "utility-000").await.assert_error(403, "forbidden", "open items");
    let answer = server.get(&format!("{PATH}?cursor=1"), "auditor").await;
    answer.assert_error(400, "invalid_parameter", "a next_cursor such as");
    let page: OpenItemsResponse =
        server.get(&format!("{PATH}?cursor=2-0"), "auditor").await.parse();
    assert_eq!(page.open_items, []);
    let answer = server.get("/v1/accounts/nobody/open-items", "auditor").await;
    answer.assert_error(404, "unknown_participant", "nobody");
}

#[tokio::test]
async fn receipt_rebuilt_from_the_store_equals_the_cached_one() {
    let mut server =
        TestServer::start_with(create_config(|limits| limits.max_cache_bytes = 0)).await;
    server.confirm_trade("exchange", "t");
    let cached: TradeResponse = server.get(TRADE_PATH, "utility-000").await.parse();
    server.finalize_block(&[]);
    let rebuilt: TradeResponse = server.get(TRADE_PATH, "utility-000").await.parse();
    assert_eq!((rebuilt.height, rebuilt.receipt.unwrap()), (Height(2), cached.receipt.unwrap()));
}

#[tokio::test]
async fn trade_id_may_contain_any_percent_encoded_character() {
    let mut server = TestServer::start().await;
    for trade_id in ["2030/01/a", "/", "a b+c?d#e%2F", "..", "Börse \"€\""] {
        server.confirm_trade("exchange", trade_id);
        let encoded: String = trade_id.bytes().map(|byte| format!("%{byte:02X}")).collect();
        let path = format!("/v1/trades/utility-000/utility-001/{encoded}");
        let response: TradeResponse = server.get(&path, "utility-000").await.parse();
        assert_eq!(response.trade.trade_id.as_str(), trade_id);
    }
}

#[tokio::test]
async fn results_are_proven_in_json_and_in_borsh() {
    let mut server = TestServer::start().await;
    let trades = ["a", "b", "c"].map(|trade_id| server.fixture.create_trade(trade_id, 0, 1));
    server.finalize_block(&[server.sign_batch("exchange", trades.to_vec())]);
    let body = json!({"height": 1, "leaf_indexes": [7, 5, 7]});
    let response: ResultsResponse =
        server.post("/v1/results", "utility-001", body.clone()).await.parse();
    let request = server
        .create_request("POST", "/v1/results", "utility-001")
        .header("accept", BINARY_MEDIA_TYPE);
    assert_eq!(server.send(request, body.to_string()).await.body, encode(&response.proven_results));
    let verified = response.proven_results.verify(&server.fixture.chain).unwrap();
    let proven_trades: Vec<_> = verified.results().iter().map(|result| &result.trade).collect();
    assert_eq!(proven_trades, [&trades[0], &trades[2]]);
}

#[tokio::test]
async fn timings_list_own_blocks_from_a_height() {
    let mut server = TestServer::start().await;
    for trade_id in ["a", "b", "c", "d"] {
        server.confirm_trade("exchange", trade_id);
    }
    let response: TimingsResponse = server.get("/v1/timings?from_height=3", "").await.parse();
    assert_eq!(
        response.timings,
        [TimingRecord { height: Height(4), trade_count: 1, timing: TIMING }]
    );
}

#[tokio::test]
async fn falsified_answers_fail_verification() {
    let mut server =
        TestServer::start_with(ApiConfig { falsify_reads: true, ..create_config(|_| {}) }).await;
    server.confirm_trade("exchange", "t");
    let chain = &server.fixture.chain;
    let response: AccountResponse = server.get("/v1/accounts/utility-000", "auditor").await.parse();
    assert!(
        response.proof.verify_account(response.finality_proof.header(), &response.account).is_err()
    );
    let response: TradeResponse = server.get(TRADE_PATH, "auditor").await.parse();
    assert!(response.receipt.unwrap().verify(chain).is_err());
    for subject in ["utility-000", "utility-002"] {
        let mut feed = crate::feed::FeedReader::open(&server, "", subject).await;
        assert!(feed.read_results().await.verify(chain).is_err());
    }
}
