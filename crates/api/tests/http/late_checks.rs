//! Authority and budgets apply when a request is answered, and a refusal reveals no member.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Request, header};
use hinterland_api::Rate;
use hinterland_types::testing::parse_name;
use hinterland_types::*;
use serde_json::{Value, json, to_value};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

#[tokio::test]
async fn authority_ends_while_a_request_waits_for_its_body() {
    let [participant, agent] = ["utility-000", "exchange"].map(parse_name);
    let public_key = SigningKey::generate().public_key();
    for (subject, action, expected) in [
        (agent, AdminAction::RevokeAgent { participant, agent }, "HTTP/1.1 403"),
        (participant, AdminAction::RotateKey { participant, public_key }, "HTTP/1.1 401"),
    ] {
        let mut server = TestServer::start().await;
        let leaf_index = server.confirm_trade("exchange", "t").header().leaf_count - 1;
        let body = json!({"height": 1, "leaf_indexes": [leaf_index]}).to_string();
        let token = server.sign_token(subject.as_str(), server.get_token_expiry());
        let head = format!(
            "POST /v1/results HTTP/1.1\r\nconnection: close\r\nexpect: 100-continue\r\n\
             authorization: Bearer {token}\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let mut stream = TcpStream::connect(server.address).await.unwrap();
        stream.write_all(head.as_bytes()).await.unwrap();
        stream.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();

        let signed = server.fixture.sign_transaction(action, Slot(0));
        server.finalize_block(&[Arc::new(Batch::from_transaction(signed, EXPIRY_SLOT).unwrap())]);
        stream.write_all(body.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with(expected), "{response}");
    }
}

#[tokio::test]
async fn requests_that_wait_for_a_block_do_not_outlast_the_cpu_budget() {
    let mut server = TestServer::start_with(create_config(|limits| {
        limits.cpu_time_us = Rate { per_second: 1, burst: 100_000 };
        limits.read_timeout = Duration::from_secs(5);
    }))
    .await;
    server.confirm_trade("exchange", "first");
    let read = server.get("/v1/accounts/exchange/positions?min_height=2", "exchange");
    let batch = server.sign_batch("exchange", vec![server.fixture.create_trade("t", 0, 1)]);
    let submission = server.post("/v1/batches?wait=true", "exchange", to_json(&batch));
    server.accepted_batches.recv().await.unwrap();
    // A request of the member blocks once its budget is used up, while others are answered.
    let get_account = |subject| server.get("/v1/accounts/exchange", subject);
    let wait_for_other_member = async || {
        tokio::time::sleep(Duration::from_millis(200)).await;
        for _ in 0..3 {
            get_account("auditor").await;
        }
    };
    while tokio::select! {
        _ = get_account("exchange") => true,
        () = wait_for_other_member() => false,
    } {}
    server.finalize_block(&[batch]);
    // On a busy machine, the read can reach its timeout before the block.
    let statuses = [read.await.status, submission.await.status];
    assert!(matches!(statuses, [429 | 503, 429]), "{statuses:?}");
}

#[tokio::test]
async fn forged_request_gets_the_same_answer_for_every_name() {
    let server = TestServer::start().await;
    let (chain, key) = (&server.fixture.chain, &SigningKey::generate());
    let list_answers = async |name: &str| {
        let trade = server.fixture.create_trade("t", 0, 1);
        let mut batch = to_json(&server.sign_batch("exchange", vec![trade]));
        batch["signature"] = json!(Signature::ZERO);
        let mut answers = Vec::new();
        for pointer in ["/content/signer", "/content/trades/0/seller"] {
            let mut body = batch.clone();
            *body.pointer_mut(pointer).unwrap() = json!(name);
            answers.push(server.post("/v1/batches", "", body).await);
        }
        let action = AdminAction::SuspendParticipant { participant: parse_name("exchange") };
        let mut signed = server.fixture.sign_transaction(action, Slot(0));
        signed.signatures.clear();
        signed.add_signature(chain, parse_name(name), key);
        answers.push(server.post("/v1/transactions", "", to_value(signed).unwrap()).await);
        let expiry = server.get_token_expiry();
        for expiry in [Timestamp(1), expiry, expiry + MAX_TOKEN_LIFETIME] {
            let token = Token::sign(chain, key, parse_name(name), expiry);
            let request = Request::get("/v1/directory");
            let request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
            answers.push(server.send(request, Body::empty()).await);
        }
        Vec::from_iter(answers.iter().map(|a| str::from_utf8(&a.body).unwrap().replace(name, "")))
    };
    let expected = list_answers("stranger").await;
    for name in ["utility-001", "utility-002", "operator-0", "auditor"] {
        assert_eq!(list_answers(name).await, expected, "{name}");
    }
}

#[tokio::test]
async fn route_refuses_a_repeated_parameter_and_that_of_another_route() {
    let server = TestServer::start().await;
    for (path, name) in [
        ("/v1/feed/page?cursor=1-0", "cursor"),
        ("/v1/accounts/utility-000/open-items?after_cursor=1", "after_cursor"),
        ("/v1/trades/utility-000/utility-001/a/b?from_height=9", "from_height"),
        ("/v1/status?min_height=9&min_height=0", "min_height"),
        ("/v1/diagnosis?other=1", "other"),
        ("/health/ready?min_height=1", "min_height"),
        ("/metrics?other=1", "other"),
    ] {
        server.get(path, "utility-000").await.assert_error(400, "invalid_parameter", name);
    }
}

#[tokio::test]
async fn epochs_have_no_height_while_the_node_recovers() {
    let server = TestServer::start_unrestored(create_config(|_| {})).await;
    assert_eq!(server.get("/v1/epochs", "").await.parse::<Value>()["height"], Value::Null);
    server.restore();
    assert_eq!(server.get("/v1/epochs", "").await.parse::<Value>()["height"], 0);
}

#[tokio::test]
async fn only_an_auditor_reads_the_feed_page_of_another_member() {
    let server = TestServer::start().await;
    let path = "/v1/feed/page?participant=utility-000";
    assert_eq!(server.get(path, "auditor").await.status, 200);
    server.get(path, "exchange").await.assert_error(403, "forbidden", "the feed of utility-000");
}

/// The token is verified at genesis, where these routes wait for the first block.
#[tokio::test]
async fn a_key_is_rotated_between_authentication_and_the_answer() {
    let mut server = TestServer::start().await;
    let answers =
        ["/v1/accounts/utility-000", "/v1/directory"].map(|path| server.get(path, "utility-000"));
    tokio::time::sleep(SHORT_TIMEOUT).await;
    let (participant, public_key) =
        (parse_name("utility-000"), SigningKey::generate().public_key());
    server.apply_action(AdminAction::RotateKey { participant, public_key });
    for answer in answers {
        assert_eq!(answer.await.status, 401);
    }
}

#[tokio::test]
async fn a_waiting_submission_is_charged_for_its_decoded_batch() {
    let config = create_config(|limits| {
        limits.max_memory_bytes_per_client = 100_000;
        limits.read_timeout = SHORT_TIMEOUT;
    });
    let mut server = TestServer::start_with(config).await;
    let create_trade = |index: u32| server.fixture.create_trade(&index.to_string(), 0, 1);
    let batch = server.sign_batch("exchange", (0..1_000).map(create_trade).collect());
    let token = server.sign_token("exchange", server.get_token_expiry());
    let request = Request::post("/v1/batches?wait=true")
        .header(header::AUTHORIZATION, format!("Bearer {token}"))
        .header(header::CONTENT_TYPE, hinterland_api_types::BINARY_MEDIA_TYPE);
    let submission = server.send(request, Body::from(encode(&batch)));
    server.accepted_batches.recv().await.unwrap();
    server.get("/v1/status", "exchange").await.assert_error(429, "overloaded", "unfinished");
    server.finalize_block(&[batch]);
    assert_eq!(submission.await.status, 200);
}
