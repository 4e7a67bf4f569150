use std::sync::Arc;

use hinterland_api_types::*;
use hinterland_types::AdminAction::*;
use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;
use serde_json::{json, to_value};

use crate::feed::FeedReader;
use crate::harness::*;

const PATH: &str = "/v1/transactions";

impl TestServer {
    fn apply_action(&mut self, action: AdminAction) {
        let signed = self.fixture.sign_transaction(action, Slot(0));
        self.finalize_block(&[Arc::new(Batch::from_transaction(signed, EXPIRY_SLOT).unwrap())]);
    }
}

fn create_payment() -> AdminAction {
    RecordPayment {
        participant: get_utility_name(0),
        direction: PaymentDirection::FromParticipant,
        amount: Amount(5_000_000),
        reference: "P-1".parse().unwrap(),
    }
}

#[tokio::test]
async fn a_submission_waits_for_its_result_and_a_repetition_gets_the_same() {
    let mut server = TestServer::start().await;
    let signed = server.fixture.sign_transaction(create_payment(), Slot(0));
    let transaction_id = signed.transaction.compute_id();
    let lookup_path = format!("{PATH}/{transaction_id}");
    server.get(&lookup_path, "").await.assert_error(404, "unknown_transaction", "height 0");

    let answer = server.post(PATH, "", to_value(&signed).unwrap());
    let batch = server.accepted_batches.recv().await.unwrap();
    assert_eq!(batch.transaction(), Some(&signed.transaction));
    server.finalize_block(&[]);
    server.finalize_block(&[batch]);
    let response: TransactionResponse = answer.await.parse();
    assert_eq!(response.result.outcome, TransactionOutcome::Applied);
    response.result.verify(&server.fixture.chain, transaction_id).unwrap();
    assert!(response.result.verify(&server.fixture.chain, TransactionId::ZERO).is_err());
    assert_eq!(
        server.post(PATH, "", to_value(&signed).unwrap()).await.parse::<TransactionResponse>(),
        response
    );
    assert_eq!(server.get(&lookup_path, "").await.parse::<TransactionResponse>(), response);
    assert!(server.accepted_batches.is_empty());

    let clearing: ClearingResponse = server.get("/v1/clearing", "operator-2").await.parse();
    assert_eq!(clearing.cash_balance, Amount(-5_000_000));
    server.get("/v1/clearing", "utility-000").await.assert_error(403, "forbidden", "clearing");
}

#[tokio::test]
async fn an_invalid_transaction_is_refused_with_its_cause() {
    let server = TestServer::start().await;
    let valid = to_value(server.fixture.sign_transaction(create_payment(), Slot(0))).unwrap();
    let first = &valid["signatures"][0];
    for (pointer, value, code, message) in [
        ("/signatures", json!([]), "invalid_transaction", "signatures is empty"),
        ("/signatures", json!([first]), "invalid_transaction", "requires 2"),
        ("/signatures", json!([first, first]), "invalid_transaction", "repeated"),
        ("/transaction/chain_id", json!(ChainId::ZERO), "invalid_transaction", "chain_id"),
        ("/transaction/action/amount", json!("51"), "invalid_signature", "operator-0"),
        ("/transaction/action/type", json!("suspend_participant"), "invalid_body", "unknown field"),
    ] {
        let mut body = valid.clone();
        *body.pointer_mut(pointer).unwrap() = value;
        server.post(PATH, "", body).await.assert_error(400, code, message);
    }
    assert!(server.accepted_batches.is_empty());
}

#[tokio::test]
async fn a_rotation_ends_the_tokens_feeds_and_batches_of_the_old_key() {
    let mut server = TestServer::start().await;
    let participant = get_utility_name(0);
    let key = SigningKey::generate();
    let feed = FeedReader::open(&server, "", "utility-000").await;
    server.apply_action(RotateKey { participant, public_key: key.public_key() });
    feed.assert_end().await;
    let path = "/v1/accounts/utility-000";
    server.get(path, "utility-000").await.assert_error(401, "unauthenticated", "signature");
    let batch = server.sign_batch("utility-000", vec![server.fixture.create_trade("t", 0, 1)]);
    server.post("/v1/batches", "", to_json(&batch)).await.assert_error(
        400,
        "invalid_signature",
        "",
    );

    server.fixture.member_keys.insert(participant, key);
    assert_eq!(server.get(path, "utility-000").await.status, 200);
}

#[tokio::test]
async fn a_revoked_agent_reads_no_earlier_trade() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "t");
    let path = "/v1/trades/utility-000/utility-001/t";
    assert_eq!(server.get(path, "exchange").await.status, 200);
    server.apply_action(RevokeAgent {
        participant: get_utility_name(1),
        agent: parse_name("exchange"),
    });
    server.get(path, "exchange").await.assert_error(403, "forbidden", "exchange");
}

#[tokio::test]
async fn an_admitted_participant_is_in_the_proven_directory_and_its_feed_starts_after_admission() {
    let mut server = TestServer::start().await;
    let participant = parse_name("newcomer");
    let key = SigningKey::generate();
    server.apply_action(AdmitParticipant {
        participant,
        public_key: key.public_key(),
        credit_limit: Amount(1),
    });
    server.fixture.member_keys.insert(participant, key);
    let mut feed = FeedReader::open(&server, "?from_height=1", "newcomer").await;
    server.finalize_block(&[]);
    let results = feed.read_results().await.verify(&server.fixture.chain).unwrap();
    assert_eq!(
        (results.header().height, results.summary().unwrap().participant),
        (Height(2), participant)
    );

    let response: DirectoryResponse = server.get("/v1/directory", "newcomer").await.parse();
    response.verify(server.fixture.chain.genesis(), results.header()).unwrap();
    let entry = response.directory.participants.last().unwrap();
    assert_eq!((entry.name, entry.admission_height), (participant, Height(1)));
}

#[tokio::test]
async fn the_directory_requires_a_token() {
    let mut server = TestServer::start().await;
    server.apply_action(SuspendParticipant { participant: get_utility_name(0) });
    server.get("/v1/directory", "").await.assert_error(401, "unauthenticated", "Authorization");
    assert_eq!(server.get("/v1/directory", "utility-001").await.status, 200);
}

#[tokio::test]
async fn a_removed_operator_or_auditor_reads_nothing() {
    let mut server = TestServer::start().await;
    for (subject, removal) in [
        ("operator-2", RemoveOperator { operator: parse_name("operator-2") }),
        ("auditor", RemoveAuditor { auditor: parse_name("auditor") }),
    ] {
        let path = "/v1/accounts/utility-000";
        server.finalize_block(&[]);
        assert_eq!(server.get(path, subject).await.status, 200);
        server.apply_action(removal);
        server.get(path, subject).await.assert_error(401, "unauthenticated", subject);
    }
}

#[tokio::test]
async fn the_signature_of_a_removed_operator_does_not_void_those_of_the_others() {
    let mut server = TestServer::start().await;
    let operator = parse_name("operator-2");
    server.apply_action(RemoveOperator { operator });
    let mut signed = server.fixture.sign_transaction(create_payment(), Slot(0));
    signed.add_signature(&server.fixture.chain, operator, &server.fixture.member_keys[&operator]);
    let mut incomplete = signed.clone();
    incomplete.signatures.remove(0);
    let refusal = server.post(PATH, "", to_value(&incomplete).unwrap()).await;
    refusal.assert_error(400, "invalid_transaction", "operator-2 may not sign");

    let answer = server.post(PATH, "", to_value(&signed).unwrap());
    let batch = server.accepted_batches.recv().await.unwrap();
    server.finalize_block(&[batch]);
    let response: TransactionResponse = answer.await.parse();
    assert_eq!(response.result.outcome, TransactionOutcome::Applied);
}

#[tokio::test]
async fn any_equivalent_of_a_reference_from_rules_version_1_is_refused() {
    let mut server = TestServer::start().await;
    let create_payment = |reference: &str| RecordPayment {
        participant: get_utility_name(0),
        direction: PaymentDirection::FromParticipant,
        amount: Amount(1),
        reference: reference.parse().unwrap(),
    };
    server.ledger.set_build_version(RulesVersion::V1);
    server.apply_action(create_payment("b\u{410}nK \u{2013} 2"));
    server.ledger.set_build_version(RulesVersion::LATEST);
    server.finalize_block(&[]);
    let [duplicate, distinct] = ["BANK-2", "BANK-3"].map(|reference| {
        to_value(server.fixture.sign_transaction(create_payment(reference), Slot(0))).unwrap()
    });
    server.post(PATH, "", duplicate).await.assert_error(400, "duplicate_reference", "height 1");
    assert!(server.accepted_batches.is_empty());
    let _answer = server.post(PATH, "", distinct);
    server.accepted_batches.recv().await.unwrap();
}

#[test]
fn documented_test_vector_matches_the_transaction_encoding() {
    let fixture = testing::Fixture::default();
    let SignedTransaction { transaction, signatures } =
        fixture.sign_transaction(create_payment(), Slot(0));
    let document: String = include_str!("../../../../docs/api.md").split_whitespace().collect();
    let content = hex::encode(encode(&transaction));
    let id = transaction.compute_id();
    let seed = to_value(&fixture.member_keys[&signatures[0].signer]).unwrap();
    let signature = signatures[0].signature;
    let seed = seed.as_str().unwrap();
    let expected =
        format!("Ed25519seed{seed}Transaction{content}transaction_id{id}signature{signature}");
    assert!(document.contains(&expected), "{expected}");
}
