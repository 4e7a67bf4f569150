//! A client that uses up its budget harms no other client.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, Response, header};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use hinterland_api::Rate;
use hinterland_api_types::*;
use hinterland_types::testing::parse_name;
use hinterland_types::*;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde_json::{Value, json, to_value};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::feed::FeedReader;
use crate::harness::*;

const ACCOUNT_PATH: &str = "/v1/accounts/utility-000";
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
/// About 20 ms of CPU time, which is not refilled during a test.
const SMALL_CPU_BUDGET: Rate = Rate { per_second: 1, burst: 20_000 };

impl TestServer {
    /// Connects from 127.0.0.`host`, with a receive buffer that a large response exceeds.
    async fn connect_from(&self, host: u8) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4_096).unwrap();
        socket.bind((Ipv4Addr::new(127, 0, 0, host), 0).into()).unwrap();
        socket.connect(self.address).await.unwrap()
    }

    async fn send_from(&self, host: u8, request: Request<Body>) -> Answer {
        Answer::read(send_request(self.connect_from(host).await, request).await).await
    }

    /// Finalizes `block_count` blocks that each settle 1,000 trades of `utility-000`.
    fn settle_large_blocks(&mut self, block_count: u32) {
        for height in 1..=block_count {
            let create_trade =
                |index| self.fixture.create_trade(&format!("{height}-{index}"), 0, 1);
            let batch = self.sign_batch("exchange", (0..1_000).map(create_trade).collect());
            self.finalize_block(&[batch]);
        }
    }

    /// Requests the results of block 1, and leaves the body unread.
    async fn request_large_response(&self, subject: &str) -> Response<Incoming> {
        let block: BlockResponse = self.get("/v1/blocks/1", "").await.parse();
        let leaf_count = block.finality_proof.header().leaf_count;
        let leaf_indexes = Vec::from_iter(leaf_count - 1_000..leaf_count);
        let body = json!({"height": 1, "leaf_indexes": leaf_indexes}).to_string();
        let request = self.create_request("POST", "/v1/results", subject).body(body.into());
        send_request(self.connect_from(1).await, request.unwrap()).await
    }

    /// Repeats `create_request` until it is refused with status 429.
    async fn exhaust_budget(&self, create_request: impl Fn(u32) -> Request<Body>) -> Answer {
        for index in 0..100_000 {
            let answer = self.send_from(1, create_request(index)).await;
            if answer.status == 429 {
                return answer;
            }
        }
        panic!("no request was refused");
    }

    fn create_batch_request(&self, signer: &str, trade_id: &str) -> Request<Body> {
        let batch = self.sign_batch(signer, vec![self.fixture.create_trade(trade_id, 0, 1)]);
        Request::post("/v1/batches").body(to_json(&batch).to_string().into()).unwrap()
    }
}

async fn start_with_small_cpu_budget() -> TestServer {
    let mut server = TestServer::start_with(create_config(|limits| {
        (limits.cpu_time_us, limits.read_timeout) = (SMALL_CPU_BUDGET, Duration::from_secs(1));
    }))
    .await;
    server.confirm_trade("exchange", "first");
    server
}

#[tokio::test]
async fn member_that_uses_up_its_cpu_time_is_refused_alone() {
    let server = start_with_small_cpu_budget().await;
    let create_read = |_| server.create_request("GET", ACCOUNT_PATH, "utility-000");
    let answer = server.exhaust_budget(|index| create_read(index).body(Body::empty()).unwrap());
    answer.await.assert_error(429, "overloaded", "utility-000 exceeds 1 microseconds");
    assert_eq!(server.get(ACCOUNT_PATH, "auditor").await.status, 200);
}

#[tokio::test]
async fn signer_pays_for_its_new_batches_from_any_address() {
    let server = start_with_small_cpu_budget().await;
    for index in 0.. {
        let request = server.create_batch_request("utility-000", &index.to_string());
        let answer = server.send_from((index % 200 + 2) as u8, request).await;
        if answer.status != 202 {
            answer.assert_error(429, "overloaded", "utility-000 exceeds");
            break;
        }
    }
    let request = server.create_batch_request("utility-001", "t");
    assert_eq!(server.send_from(2, request).await.status, 202);
}

#[tokio::test]
async fn forged_and_replayed_requests_cost_their_sender_and_not_the_member() {
    for kind in ["forged token", "forged batch", "replayed batch"] {
        let server = start_with_small_cpu_budget().await;
        let member = parse_name("utility-000");
        let expiry = server.get_token_expiry();
        let token = Token::sign(&server.fixture.chain, &SigningKey::generate(), member, expiry);
        let batch = server.sign_batch("utility-000", vec![server.fixture.create_trade("t", 0, 1)]);
        let mut body = to_json(&batch);
        if kind == "forged batch" {
            body["signature"] = to_value(Signature::ZERO).unwrap();
        }
        let create_request = |_| match kind {
            "forged token" => Request::get(ACCOUNT_PATH)
                .header(header::AUTHORIZATION, format!("Bearer {token}"))
                .body(Body::empty()),
            _ => Request::post("/v1/batches").body(body.to_string().into()),
        };
        let answer = server.exhaust_budget(|index| create_request(index).unwrap()).await;
        answer.assert_error(429, "overloaded", "address 127.0.0.1 exceeds");
        assert_eq!(server.get(ACCOUNT_PATH, "utility-000").await.status, 200, "{kind}");
        let request = server.create_batch_request("utility-000", "new");
        assert_eq!(server.send_from(2, request).await.status, 202, "{kind}");
    }
}

#[tokio::test]
async fn transactions_are_limited_per_member_and_a_replay_is_free() {
    let mut server = TestServer::start_with(create_config(|limits| {
        limits.transactions = Rate { per_second: 1, burst: 2 };
        limits.batch_timeout = Duration::ZERO;
    }))
    .await;
    let slot = std::cell::Cell::new(Slot(0));
    let create_body = |name| {
        let participant = parse_name(name);
        let agent = parse_name("exchange");
        let action = AdminAction::RevokeAgent { participant, agent };
        to_value(server.fixture.sign_transaction(action, slot.replace(slot.get().next()))).unwrap()
    };
    let submit_body = |body: Value| server.post("/v1/transactions", "", body);
    let replayed = create_body("utility-000");
    for body in vec![replayed; 20].into_iter().chain([create_body("utility-000")]) {
        submit_body(body).await.assert_error(503, "wait_timeout", "submit it again");
    }
    let answers = join_all((0..100).map(|_| submit_body(create_body("utility-000")))).await;
    let refusals = Vec::from_iter(answers.iter().filter(|answer| answer.status == 429));
    refusals[0].assert_error(429, "overloaded", "utility-000 exceeds 1 transactions per second");
    submit_body(create_body("utility-001")).await.assert_error(503, "wait_timeout", "again");
    let mut accepted_count = 0;
    while server.accepted_batches.try_recv().is_ok() {
        accepted_count += 1;
    }
    assert_eq!(accepted_count + refusals.len(), 122, "a refused transaction reached the node");
}

#[tokio::test]
async fn unread_responses_are_bounded_per_member_until_they_are_read() {
    let mut server = TestServer::start_with(create_config(|limits| {
        (limits.max_memory_bytes_per_client, limits.read_timeout) =
            (1 << 20, Duration::from_secs(1));
    }))
    .await;
    server.settle_large_blocks(1);
    let responses = join_all((0..20).map(|_| server.request_large_response("utility-000"))).await;
    assert_eq!(server.request_large_response("utility-001").await.status(), 200);
    let answers = join_all(responses.into_iter().map(Answer::read)).await;
    let (served, refused): (Vec<_>, Vec<_>) = answers.iter().partition(|a| a.status == 200);
    assert_eq!(served.len(), (1usize << 20).div_ceil(served[0].body.len()));
    for answer in refused {
        answer.assert_error(429, "overloaded", "the limit is 1048576");
    }
    assert_eq!(server.request_large_response("utility-000").await.status(), 200);
}

#[tokio::test]
async fn node_at_its_memory_limit_disconnects_the_member_that_holds_the_most() {
    let config = create_config(|limits| limits.max_memory_bytes = 2 << 20);
    let mut server = TestServer::start_with(config).await;
    server.settle_large_blocks(1);
    let other_response = server.request_large_response("utility-001").await;
    let mut responses = Vec::new();
    for _ in 0..20 {
        let body = json!({"height": 1, "leaf_indexes": Vec::from_iter(100..1_000)}).to_string();
        let token = server.sign_token("utility-000", server.get_token_expiry());
        let head = format!("authorization: Bearer {token}\r\ncontent-length: {}", body.len());
        let request =
            format!("POST /v1/results HTTP/1.1\r\nconnection: close\r\n{head}\r\n\r\n{body}");
        let mut stream = server.connect_from(1).await;
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.peek(&mut [0]).await.unwrap();
        responses.push(stream);
    }
    let expected_length = Answer::read(other_response).await.body.len();
    let mut complete_count = 0;
    for mut stream in responses {
        let mut bytes = Vec::new();
        let _ = stream.read_to_end(&mut bytes).await;
        complete_count += usize::from(bytes.len() > expected_length * 3 / 4);
    }
    assert!((1..10).contains(&complete_count), "{complete_count} responses were held");
}

#[tokio::test]
async fn readers_that_stop_hold_no_scan_of_another_member() {
    let config = create_config(|limits| limits.max_scans = 1);
    let mut server = TestServer::start_with(config).await;
    server.settle_large_blocks(12);
    let path = "/v1/accounts/utility-000/statements/2030-01-02?time_zone=UTC";
    let request = server.create_request("GET", path, "utility-000").body(Body::empty()).unwrap();
    let unread = send_request(server.connect_from(1).await, request).await;
    assert_eq!(server.get("/v1/feed/page", "utility-002").await.status, 200);
    let expected: Value = server.get(path, "auditor").await.parse();
    assert_eq!(expected["trades"].as_array().unwrap().len(), 12_000);
    assert_eq!(Answer::read(unread).await.parse::<Value>(), expected);
}

#[tokio::test]
async fn slow_statement_sends_its_rows_before_a_chunk_is_full() {
    let mut server = TestServer::start_with(create_config(|limits| {
        limits.max_cache_bytes = 0;
        limits.disk_read_bytes = Rate { per_second: 200_000, burst: 1 };
    }))
    .await;
    let trade = server.fixture.create_trade("only-trade", 2, 3);
    server.finalize_block(&[server.sign_batch("exchange", vec![trade])]);
    // The budget covers these blocks in about 10 s.
    server.settle_large_blocks(90);
    for (format, subject) in [("json", "utility-002"), ("csv", "utility-003")] {
        let path =
            format!("/v1/accounts/{subject}/statements/2030-01-02?time_zone=UTC&format={format}");
        let request = server.create_request("GET", &path, subject).body(Body::empty()).unwrap();
        let response = send_request(server.connect_from(1).await, request).await;
        let frame = response.into_body().frame().await.unwrap().unwrap().into_data().unwrap();
        let text = String::from_utf8_lossy(&frame);
        assert!(text.contains("only-trade") && !text.contains("position"), "{text}");
    }
}

/// An open defect. Padding would change the bytes of the statement.
#[tokio::test]
#[should_panic(expected = "the statement is silent")]
async fn slow_statement_shows_progress_while_it_finds_no_row() {
    let mut server = TestServer::start_with(create_config(|limits| {
        limits.max_cache_bytes = 0;
        limits.disk_read_bytes = Rate { per_second: 1, burst: 1 };
    }))
    .await;
    // The scan overdraws the budget in its first time slice, and then waits for 5 s.
    server.settle_large_blocks(99);
    let path = "/v1/accounts/utility-002/statements/2030-01-02?time_zone=UTC&format=csv";
    let request = server.create_request("GET", path, "utility-002").body(Body::empty()).unwrap();
    let read_frame = async {
        let response = send_request(server.connect_from(1).await, request).await;
        response.into_body().frame().await
    };
    let frame = tokio::time::timeout(Duration::from_secs(3), read_frame).await;
    assert!(frame.is_ok(), "the statement is silent");
}

#[tokio::test]
async fn member_that_uses_up_its_disk_reads_is_refused_alone() {
    let mut server = TestServer::start_with(create_config(|limits| {
        limits.disk_read_bytes = Rate { per_second: 1, burst: 1 };
        limits.read_timeout = Duration::from_secs(1);
    }))
    .await;
    server.confirm_trade("exchange", "t");
    assert_eq!(server.get("/v1/feed/page", "utility-000").await.status, 200);
    server.get("/v1/feed/page", "utility-000").await.assert_error(429, "overloaded", "utility-000");
    assert_eq!(server.get("/v1/feed/page", "utility-001").await.status, 200);
}

#[tokio::test]
async fn idle_connections_displace_only_those_of_their_own_address() {
    let mut server =
        TestServer::start_with(create_config(|limits| limits.max_connections = 8)).await;
    let mut feed = FeedReader::open(&server, "?from_height=1", "utility-000").await;
    let other_stream = server.connect_from(2).await;
    let mut idle_streams = Vec::new();
    for _ in 0..100 {
        idle_streams.push(server.connect_from(1).await);
    }
    assert_eq!(server.get("/health/ready", "").await.status, 200);
    let request = Request::get("/v1/status").body(Body::empty()).unwrap();
    assert_eq!(send_request(other_stream, request).await.status(), 200);
    server.confirm_trade("exchange", "t");
    feed.read_results().await;
    for stream in &mut idle_streams[..94] {
        let length = tokio::time::timeout(TEST_TIMEOUT, stream.read(&mut [0])).await;
        assert_eq!(length.unwrap().unwrap(), 0);
    }
}

#[tokio::test]
async fn large_unfinished_headers_count_against_the_memory_of_their_address() {
    let config = create_config(|limits| {
        (limits.max_memory_bytes_per_client, limits.header_timeout) =
            (256 << 10, 10 * TEST_TIMEOUT);
    });
    let server = TestServer::start_with(config).await;
    let head = format!("GET /v1/status HTTP/1.1\r\npadding: {}", "x".repeat(60_000));
    let mut closures = FuturesUnordered::new();
    for _ in 0..20 {
        let mut stream = server.connect_from(2).await;
        let _ = stream.write_all(head.as_bytes()).await;
        closures.push(async move { stream.read(&mut [0]).await.unwrap_or(0) });
    }
    for _ in 0..10 {
        let length = tokio::time::timeout(TEST_TIMEOUT, closures.next()).await;
        assert_eq!(length.expect("the node holds all headers"), Some(0));
    }
    assert_eq!(server.get("/v1/status", "").await.status, 200);
}

#[tokio::test]
async fn auditor_gets_large_evidence_whole_and_others_get_its_header() {
    let mut server = TestServer::start().await;
    let header = server.confirm_trade("exchange", "t").header().clone();
    let create_trade = |index: u32| server.fixture.create_trade(&index.to_string(), 0, 1);
    let batches = vec![server.sign_batch("exchange", (0..1_000).map(create_trade).collect()); 20];
    let header = BlockHeader { payload_root: compute_payload_root(&batches), ..header };
    let block: Arc<Block> = server.fixture.sign_block(header, batches);
    let evidence = Evidence::InvalidBlock { block: block.clone(), reason: "null}".into() };
    server.store.append_evidence(&evidence).unwrap();
    server.store.sync().unwrap();

    assert!(server.get("/v1/evidence", "").await.body.len() < 2_000);
    let response: EvidenceResponse = server.get("/v1/evidence", "auditor").await.parse();
    let expected = EvidenceDetail::InvalidBlock {
        header: Box::new(block.signed_header().clone()),
        reason: Some("null}".into()),
        block: Some(hex::encode(encode(&block))),
    };
    assert!(response.evidence[0].detail == expected);
}
