use std::time::Duration;

use hinterland_api_types::*;
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;
use serde_json::json;

use crate::harness::*;

const WAIT_PATH: &str = "/v1/batches?wait=true";

#[tokio::test]
async fn batch_is_acknowledged_in_json_and_in_borsh_without_a_token() {
    let mut server = TestServer::start().await;
    let batch = server.sign_batch("utility-000", vec![server.fixture.create_trade("t", 0, 1)]);
    let request =
        server.create_request("POST", "/v1/batches", "").header("content-type", BINARY_MEDIA_TYPE);
    for answer in [
        server.post("/v1/batches", "", to_json(&batch)).await,
        server.send(request, encode(&batch)).await,
    ] {
        assert_eq!(
            (answer.status, answer.body),
            (202, json!({"batch_id": batch.id()}).to_string().into())
        );
        let accepted = server.accepted_batches.try_recv().unwrap();
        assert_eq!(accepted, batch);
        assert_eq!(
            accepted.get_hint().unwrap(),
            SignatureHint::compute(&batch.signature()).unwrap()
        );
    }
}

#[tokio::test]
async fn invalid_batch_does_not_reach_the_node() {
    let mut server = TestServer::start().await;
    let trade = server.fixture.create_trade("t", 0, 1);
    let mut altered = to_json(&server.sign_batch("utility-000", vec![trade.clone()]));
    altered["content"]["trades"][0]["price_per_mwh"] = json!("1.00");
    let sign = |signer, trades| to_json(&server.sign_batch(signer, trades));
    let cases = [
        (altered, "invalid_signature", "signer utility-000"),
        (
            sign("utility-002", vec![trade.clone()]),
            "invalid_batch",
            "trades[0]: signer utility-002",
        ),
        (sign("utility-000", vec![]), "invalid_batch", "trades has 0 entries"),
        (
            sign("utility-000", vec![Trade { duration_min: 20, ..trade }]),
            "invalid_batch",
            "duration_min 20",
        ),
    ];
    for (body, code, message_part) in cases {
        server.post("/v1/batches", "", body).await.assert_error(400, code, message_part);
    }
    assert!(server.accepted_batches.try_recv().is_err());
}

#[tokio::test]
async fn full_queue_refuses_only_its_signer_before_decoding() {
    let config = create_config(|limits| limits.batch_refusal_time = Duration::from_hours(1));
    let server = TestServer::start_with(config).await;
    let [busy, other] = ["exchange", "utility-000"].map(|signer| {
        encode(&*server.sign_batch(signer, vec![server.fixture.create_trade("t", 0, 1)]))
    });
    let send_batch = async |subject, body: &[u8]| {
        let request = server.create_request("POST", "/v1/batches", subject);
        server.send(request.header("content-type", BINARY_MEDIA_TYPE), body.to_vec()).await.status
    };
    let signer = parse_name("exchange");
    *server.node.refusal.lock().unwrap() =
        Some(SubmissionError::Overloaded { signer, queued_count: 9 });
    assert_eq!(send_batch("", &busy).await, 429);
    assert_eq!(send_batch("", &other[..50]).await, 400);
    *server.node.refusal.lock().unwrap() = None;
    assert_eq!(send_batch("", &busy[..50]).await, 429);
    assert_eq!(send_batch("", &other).await, 202);
    assert_eq!(send_batch("exchange", &busy).await, 202);
}

#[tokio::test]
async fn each_refusal_of_the_node_has_its_status_and_code() {
    let config = create_config(|limits| limits.batch_refusal_time = Duration::ZERO);
    let server = TestServer::start_with(config).await;
    let batch = server.sign_batch("exchange", vec![server.fixture.create_trade("t", 0, 1)]);
    let expiry_slot = Slot(1);
    let slot = Slot(2);
    let cases = [
        (
            SubmissionError::Overloaded { signer: batch.signer(), queued_count: 9 },
            429,
            "overloaded",
            "exchange has reached",
        ),
        (SubmissionError::Stalled { duration_ms: 5_001 }, 503, "stalled", "5001"),
        (SubmissionError::Syncing, 503, "syncing", "catching up"),
        (SubmissionError::NotProducer, 400, "not_producer", "producer"),
        (BatchError::Expired { expiry_slot, slot }.into(), 400, "batch_expired", "expiry_slot 1"),
        (
            BatchError::ExpiryTooLate { expiry_slot, slot }.into(),
            400,
            "expiry_too_late",
            "expiry_slot 1",
        ),
    ];
    for (refusal, status, code, message_part) in cases {
        *server.node.refusal.lock().unwrap() = Some(refusal);
        server.post("/v1/batches", "", to_json(&batch)).await.assert_error(
            status,
            code,
            message_part,
        );
    }
}

#[tokio::test]
async fn wait_returns_an_outcome_per_trade_and_the_original_receipt_of_a_duplicate() {
    let mut server =
        TestServer::start_with(create_config(|limits| limits.max_cache_bytes = 0)).await;
    server.confirm_trade("exchange", "old");
    server.confirm_trade("exchange", "changed");
    server.confirm_trade("utility-001", "matched");
    let create_trade = |trade_id| server.fixture.create_trade(trade_id, 0, 1);
    let changed = Trade { price_per_mwh: Price(1), ..create_trade("changed") };
    let trades = vec![create_trade("new"), changed, create_trade("old"), create_trade("matched")];
    let [before, after] =
        ["x", "y"].map(|trade_id| server.sign_batch("exchange", vec![create_trade(trade_id)]));
    let answer = server.post(
        WAIT_PATH,
        "utility-000",
        to_json(&server.sign_batch("utility-000", trades.clone())),
    );
    let batch = server.accepted_batches.recv().await.unwrap();
    server.finalize_block(&[]);
    server.finalize_block(&[before, batch, after]);

    let response: BatchResponse = answer.await.parse();
    assert_eq!(response.height, Height(5));
    let original = ResultLocation { height: Height(1), leaf_index: 5 };
    let outcomes: Vec<_> = response
        .results
        .iter()
        .map(|result| (result.outcome, result.receipt.as_ref().map(|receipt| receipt.height.0)))
        .collect();
    let expected = [
        (Outcome::Pending, None),
        (Outcome::Conflict, None),
        (Outcome::Duplicate(original), Some(1)),
        (Outcome::Settled, Some(5)),
    ];
    assert_eq!(outcomes, expected);
    for (result, trade) in response.results.iter().zip(&trades).skip(2) {
        let receipt = result.receipt.as_ref().unwrap();
        assert_eq!((receipt.verify(&server.fixture.chain), &receipt.trade), (Ok(()), trade));
    }
}

#[tokio::test]
async fn wait_finds_a_batch_that_an_earlier_block_executed() {
    let mut server = TestServer::start().await;
    let block = server.confirm_trade("exchange", "t");
    server.finalize_block(&[]);
    let answer = server.post(WAIT_PATH, "exchange", to_json(&block.batches()[0]));
    server.accepted_batches.recv().await.unwrap();
    for _ in 0..3 {
        server.finalize_block(&[]);
    }
    let response: BatchResponse = answer.await.parse();
    assert_eq!((response.height, response.results[0].outcome), (Height(1), Outcome::Settled));
}

#[tokio::test]
async fn wait_reports_a_batch_that_expired_without_executing() {
    let mut server = TestServer::start().await;
    let trades = vec![server.fixture.create_trade("t", 0, 1)];
    let batch = server.fixture.sign_batch(parse_name("exchange"), Slot(1), trades);
    let answer = server.post(WAIT_PATH, "exchange", to_json(&batch));
    server.accepted_batches.recv().await.unwrap();
    server.finalize_block(&[]);
    server.finalize_block(&[]);
    answer.await.assert_error(400, "batch_expired", "expiry_slot 1 is before slot 2");
}

#[tokio::test]
async fn wait_times_out_when_no_block_is_finalized() {
    let server =
        TestServer::start_with(create_config(|limits| limits.batch_timeout = SHORT_TIMEOUT)).await;
    let batch = server.sign_batch("exchange", vec![server.fixture.create_trade("t", 0, 1)]);
    let answer = server.post(WAIT_PATH, "exchange", to_json(&batch)).await;
    answer.assert_error(503, "wait_timeout", &batch.id().to_string());
}

#[test]
fn documented_test_vector_matches_the_batch_encoding() {
    let fixture = testing::Fixture::default();
    let trades = vec![fixture.create_trade("T-1", 0, 1)];
    let batch = fixture.sign_batch(parse_name("utility-000"), Slot(100), trades);
    let document: String =
        include_str!("../../../../docs/reference/api.md").split_whitespace().collect();
    let content = hex::encode(batch.to_content().encode());
    let chain = &fixture.chain;
    let id = batch.id();
    let signature = batch.signature();
    let chain_id = chain.id();
    let digest = chain.compute_digest(&id);
    let key = &fixture.member_keys[&batch.signer()];
    let token = Token::sign(chain, key, batch.signer(), Timestamp(1_893_459_600_000));
    let expected = format!(
        "chain_id{chain_id}BatchContent{content}batch_id{id}batchdigest{digest}signature{signature}token{token}"
    );
    assert!(document.contains(&expected), "{expected}");
}

#[tokio::test]
async fn a_missing_original_of_a_duplicate_leaves_the_other_results() {
    let mut server = TestServer::start().await;
    let [old, new] = ["old", "new"].map(|trade_id| server.fixture.create_trade(trade_id, 0, 1));
    server.execute_block(&[server.sign_batch("exchange", vec![old.clone()])]);
    server.finalize_block(&[]);
    let answer =
        server.post(WAIT_PATH, "exchange", to_json(&server.sign_batch("exchange", vec![old, new])));
    let batch = server.accepted_batches.recv().await.unwrap();
    server.finalize_block(&[batch]);
    let BatchResponse { results, .. } = answer.await.parse();
    let [duplicate, settled] = &results[..] else { panic!("{results:?}") };
    assert!(
        matches!(duplicate.outcome, Outcome::Duplicate(location) if location.height() == Height(1))
    );
    assert_eq!(duplicate.receipt, None);
    assert_eq!(settled.receipt.as_ref().unwrap().result, Outcome::Settled);
}

#[tokio::test]
async fn first_epoch_moves_the_later_epoch_proofs_from_the_receipts_to_the_answer() {
    let fixture = Fixture::default();
    let fixture = fixture.restore(fixture.chain.genesis_block(), Epoch(7));
    let mut server = TestServer::start_on_fixture(fixture, create_config(|_| {})).await;
    server.restore();
    let proofs = server.fixture.chain.list_epoch_proofs(Epoch(7));
    for (parameter, expected) in
        [("", &[][..]), ("&first_epoch=0", &proofs), ("&first_epoch=7", &[])]
    {
        let trades = ["a", "b"].map(|id| {
            server.fixture.create_trade(&format!("{id}{}{}", parameter.len(), expected.len()), 0, 1)
        });
        let batch = server.sign_batch("exchange", trades.into());
        let path = format!("{WAIT_PATH}{parameter}");
        let answer = server.post(&path, "exchange", to_json(&batch));
        let accepted = server.accepted_batches.recv().await.unwrap();
        server.finalize_block(&[accepted]);
        let response: BatchResponse = answer.await.parse();
        assert_eq!(response.epoch_proofs, expected);
        for receipt in response.results.into_iter().map(|result| result.receipt.unwrap()) {
            assert_eq!(receipt.epoch_proofs, if parameter.is_empty() { &proofs[..] } else { &[] });
            let complete = Receipt { epoch_proofs: proofs.clone(), ..receipt };
            complete.verify(&server.fixture.chain.to_genesis()).unwrap();
        }
    }
}
