use std::time::Duration;

use axum::body::Body;
use hinterland_api_types::*;
use hinterland_types::testing::parse_name;
use hinterland_types::*;
use serde_json::json;

use crate::feed::FeedReader;
use crate::harness::*;

const ACCOUNT_PATH: &str = "/v1/accounts/utility-000";
const POSITIONS_PATH: &str = "/v1/accounts/utility-000/positions";
const TRADE_PATH: &str = "/v1/trades/utility-000/utility-001/t";

#[tokio::test]
async fn private_routes_need_a_valid_token() {
    let server = TestServer::start().await;
    let other_key = &server.fixture.member_keys[&parse_name("utility-002")];
    let sign_with_other_key = |subject| {
        Token::sign(
            &server.fixture.chain,
            other_key,
            parse_name(subject),
            server.get_token_expiry(),
        )
    };
    let cases = [
        ("Basic dXNlcg==".to_owned(), "is required"),
        ("Bearer 00zz".to_owned(), "malformed"),
        (format!("Bearer {}", server.sign_token("utility-000", Timestamp(1))), "expired at 1"),
        (format!("Bearer {}", sign_with_other_key("utility-000")), "key of utility-000"),
        (format!("Bearer {}", sign_with_other_key("nobody")), "subject nobody"),
    ];
    let routes = [
        ("GET", ACCOUNT_PATH),
        ("GET", POSITIONS_PATH),
        ("GET", TRADE_PATH),
        ("GET", "/v1/feed"),
        ("POST", "/v1/results"),
        ("POST", "/v1/results/search"),
        ("POST", "/v1/results/lookup"),
        ("POST", "/v1/clearing/payments/lookup"),
    ];
    for (method, path) in routes {
        let answer = server.send(server.create_request(method, path, ""), Body::empty()).await;
        answer.assert_error(401, "unauthenticated", "is required");
        assert_eq!(answer.headers["www-authenticate"], "Bearer");
        for (authorization, message_part) in &cases {
            let request =
                server.create_request(method, path, "").header("authorization", authorization);
            server.send(request, Body::empty()).await.assert_error(
                401,
                "unauthenticated",
                message_part,
            );
        }
    }
}

#[tokio::test]
async fn each_subject_reads_only_its_own_data() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "t");
    let cases = [
        ("utility-000", 200, 200),
        ("utility-001", 403, 200),
        ("exchange", 403, 200),
        ("utility-002", 403, 403),
        ("auditor", 200, 200),
    ];
    for (subject, account_status, trade_status) in cases {
        assert_eq!(server.get(ACCOUNT_PATH, subject).await.status, account_status, "{subject}");
        assert_eq!(server.get(POSITIONS_PATH, subject).await.status, account_status, "{subject}");
        assert_eq!(server.get(TRADE_PATH, subject).await.status, trade_status, "{subject}");
        let answer =
            server.post("/v1/results", subject, json!({"height": 1, "leaf_indexes": [5]})).await;
        assert_eq!(answer.status, trade_status, "{subject}");
        let trade = json!({"buyer": "utility-000", "seller": "utility-001", "trade_id": "t"});
        let body = json!({"trades": [trade], "from_height": 1, "end_height": 2});
        let answer = server.post("/v1/results/search", subject, body).await;
        assert_eq!(answer.status, trade_status, "{subject}");
        let group = json!({"buyer": "utility-000", "seller": "utility-001", "trade_ids": ["t"]});
        let answer = server.post("/v1/results/lookup", subject, json!({"groups": [group]})).await;
        assert_eq!(answer.status, trade_status, "{subject}");
    }
    let answer =
        server.post("/v1/clearing/payments/lookup", "exchange", json!({"payments": []})).await;
    answer.assert_error(403, "forbidden", "exchange");
    server.get("/v1/feed", "auditor").await.assert_error(403, "forbidden", "auditor");
}

#[tokio::test]
async fn refusal_is_the_same_whether_or_not_the_trade_exists() {
    let mut bodies = Vec::new();
    for signer in [None, Some("utility-000"), Some("exchange")] {
        let mut server = TestServer::start().await;
        let trades = vec![server.fixture.create_trade("t", 0, 1)];
        server.finalize_block(signer.map(|signer| server.sign_batch(signer, trades)).as_slice());
        let lookup = server.get(TRADE_PATH, "utility-002").await;
        lookup.assert_error(403, "forbidden", "utility-002");
        let results = server
            .post("/v1/results", "utility-002", json!({"height": 1, "leaf_indexes": [5]}))
            .await;
        results.assert_error(403, "forbidden", "leaf_index 5");
        bodies.push((lookup.body, results.body));
    }
    assert!(bodies.iter().all(|body| *body == bodies[0]), "{bodies:?}");
}

#[tokio::test]
async fn feed_and_results_omit_the_trades_of_others_in_the_same_batch() {
    let mut server = TestServer::start().await;
    let trades =
        vec![server.fixture.create_trade("own", 0, 1), server.fixture.create_trade("other", 2, 3)];
    server.finalize_block(&[server.sign_batch("exchange", trades.clone())]);
    let proven = FeedReader::open(&server, "", "utility-000").await.read_results().await;
    assert_eq!(proven.results.iter().map(|result| &result.trade).collect::<Vec<_>>(), [&trades[0]]);
    let answer = server
        .post("/v1/results", "utility-000", json!({"height": 1, "leaf_indexes": [5, 6]}))
        .await;
    answer.assert_error(403, "forbidden", "leaf_index 6");
}

#[tokio::test]
async fn replaying_a_batch_with_wait_needs_the_token_of_its_signer() {
    let mut server = TestServer::start().await;
    let body = to_json(&server.confirm_trade("utility-000", "t").batches()[0]);
    let post_as = |subject| server.post("/v1/batches?wait=true", subject, body.clone());
    post_as("").await.assert_error(401, "unauthenticated", "Authorization");
    post_as("utility-001").await.assert_error(403, "forbidden", "signer utility-000");
    assert!(server.accepted_batches.try_recv().is_err());
}

#[tokio::test]
async fn evidence_shows_an_invalid_block_and_its_reason_only_to_an_auditor() {
    let mut server = TestServer::start().await;
    let block = server.confirm_trade("exchange", "t");
    let header = Box::new(block.signed_header().clone());
    let other_header = BlockHeader { state_root: Hash::ZERO, ..block.header().clone() };
    let other_block = server.fixture.sign_block(other_header, block.batches().to_vec());
    let headers = Box::new([*header.clone(), other_block.signed_header().clone()]);
    let reason = "trades[0]: private".to_owned();
    server.store.append_evidence(&Evidence::ConflictingBlocks(headers.clone())).unwrap();
    server
        .store
        .append_evidence(&Evidence::InvalidBlock { block: block.clone(), reason: reason.clone() })
        .unwrap();
    server.store.sync().unwrap();

    let private_fields = (Some(reason), Some(hex::encode(encode(&block))));
    for (subject, (reason, block)) in
        [("", (None, None)), ("utility-000", (None, None)), ("auditor", private_fields)]
    {
        let response: EvidenceResponse = server.get("/v1/evidence", subject).await.parse();
        let details = [
            EvidenceDetail::ConflictingBlocks { headers: headers.clone() },
            EvidenceDetail::InvalidBlock { header: header.clone(), reason, block },
        ];
        let offender = NodeId::new(Role::Producer, 0);
        assert_eq!(response.evidence, details.map(|detail| EvidenceRecord { offender, detail }));
    }
}

#[tokio::test]
async fn node_whose_clock_is_far_ahead_of_the_chain_does_not_call_a_token_expired() {
    let genesis_time = Timestamp(Timestamp::now().0 - 3_600_000);
    let config = testing::FixtureConfig { genesis_time, ..Default::default() };
    let fixture = testing::Fixture::new(&config);
    let server = TestServer::start_on_fixture(fixture, create_config(|_| {})).await;
    server.restore();
    let later = Timestamp(genesis_time.0 + 300_000);
    for (state, expiry, (status, code, message_part)) in [
        (NodeState::Active, later, (503, "syncing", "ahead of its latest block")),
        (NodeState::Active, genesis_time, (401, "unauthenticated", "expired")),
        (NodeState::Stalled, later, (401, "unauthenticated", "expired")),
    ] {
        server.set_state(state);
        let authorization = format!("Bearer {}", server.sign_token("utility-000", expiry));
        let request =
            server.create_request("GET", ACCOUNT_PATH, "").header("authorization", authorization);
        server.send(request, Body::empty()).await.assert_error(status, code, message_part);
    }
}

#[tokio::test]
async fn node_whose_clock_is_behind_the_chain_refuses_a_token_that_expired_by_block_time() {
    let genesis_time = Timestamp(Timestamp::now().0 + 3_600_000);
    let config = testing::FixtureConfig { genesis_time, ..Default::default() };
    let fixture = testing::Fixture::new(&config);
    let mut server = TestServer::start_on_fixture(fixture, create_config(|_| {})).await;
    server.restore();
    server.set_state(NodeState::Active);
    let authorization = format!("Bearer {}", server.sign_token("utility-000", genesis_time));
    let request =
        server.create_request("GET", ACCOUNT_PATH, "").header("authorization", &authorization);
    server.send(request, Body::empty()).await.assert_error(503, "syncing", "no block yet");
    server.confirm_trade("exchange", "a");
    let request =
        server.create_request("GET", ACCOUNT_PATH, "").header("authorization", authorization);
    server.send(request, Body::empty()).await.assert_error(401, "unauthenticated", "expired");
}

#[tokio::test]
async fn active_node_whose_clock_is_far_ahead_expires_tokens_by_its_blocks() {
    let mut server = TestServer::start().await;
    let chain = server.fixture.chain.clone();
    let block_time = chain.genesis().genesis_time_ms + Duration::from_hours(1);
    server.finalize_block(&[]);
    tokio::time::sleep(Duration::from_secs(3)).await;
    server.min_slot = chain.get_slot_at(block_time);
    server.finalize_block(&[]);
    *server.node.corrected_time.lock().unwrap() = Some(block_time + Duration::from_mins(10));
    let valid_expiry = block_time + Duration::from_mins(5);
    let read_account = async |expiry| {
        let authorization = format!("Bearer {}", server.sign_token("utility-000", expiry));
        let request =
            server.create_request("GET", ACCOUNT_PATH, "").header("authorization", authorization);
        server.send(request, Body::empty()).await
    };
    assert_eq!(read_account(valid_expiry).await.status, 200);
    read_account(block_time).await.assert_error(401, "unauthenticated", "expired");
    // The tolerance is 10 s and a block interval, and the block's age adds to it.
    tokio::time::sleep(Duration::from_millis(600)).await;
    let answer = read_account(block_time + Duration::from_secs(11)).await;
    answer.assert_error(503, "syncing", "ahead of its latest block");
    server.set_state(NodeState::Stalled);
    read_account(valid_expiry).await.assert_error(401, "unauthenticated", "expired");
}

/// A node that was paused publishes the blocks that it has missed while it is still `active`.
#[tokio::test]
async fn late_block_does_not_revive_an_expired_token() {
    let mut server = TestServer::start().await;
    let header = server.finalize_block(&[]).header().clone();
    let expiry = server.fixture.chain.get_slot_start(header.slot) + Duration::from_secs(13);
    *server.node.corrected_time.lock().unwrap() = Some(expiry);
    tokio::time::sleep(Duration::from_secs(3)).await;
    server.finalize_block(&[]);
    let authorization = format!("Bearer {}", server.sign_token("utility-000", expiry));
    let request =
        server.create_request("GET", ACCOUNT_PATH, "").header("authorization", authorization);
    server.send(request, Body::empty()).await.assert_error(503, "syncing", "ahead of its latest");
}

#[tokio::test]
async fn node_that_catches_up_with_a_stalled_chain_accepts_no_expired_token() {
    let mut server = TestServer::start().await;
    let expiry = server.fixture.chain.genesis().genesis_time_ms + Duration::from_mins(5);
    *server.node.corrected_time.lock().unwrap() = Some(expiry);
    server.finalize_block(&[]);
    let authorization = format!("Bearer {}", server.sign_token("utility-000", expiry));
    let request =
        server.create_request("GET", ACCOUNT_PATH, "").header("authorization", authorization);
    server.send(request, Body::empty()).await.assert_error(503, "syncing", "ahead of its latest");
}
