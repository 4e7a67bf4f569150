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
    fn wrap_action(&self, action: AdminAction) -> Arc<Batch> {
        let signed = self.fixture.sign_transaction(action, Slot(0));
        Arc::new(Batch::from_transaction(signed, EXPIRY_SLOT).unwrap())
    }

    pub fn apply_action(&mut self, action: AdminAction) {
        self.finalize_block(&[self.wrap_action(action)]);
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
async fn reference_must_be_ascii_and_a_look_alike_needs_the_signed_override() {
    let mut server = TestServer::start().await;
    server.apply_action(create_referenced_payment("BANK-10"));
    let [non_ascii, similar] = ["B\u{410}NK-10", "BANK-1O"].map(|reference| {
        let action = create_referenced_payment(reference);
        to_value(server.fixture.sign_transaction(action, Slot(0))).unwrap()
    });
    let path = format!("{PATH}?allow_similar_reference=true");
    server.post(&path, "", non_ascii).await.assert_error(400, "invalid_transaction", "U+0410");
    for path in [PATH, &path] {
        let answer = server.post(path, "", similar.clone()).await;
        answer.assert_error(400, "invalid_transaction", "with reference \"BANK-10\"");
    }
    assert!(server.accepted_batches.is_empty());
    let action = create_referenced_payment("BANK-1O").allow_similar_references();
    let allowed = to_value(server.fixture.sign_transaction(action, Slot(0))).unwrap();
    let answer = server.post(PATH, "", allowed);
    let batch = server.accepted_batches.recv().await.unwrap();
    server.finalize_block(&[batch]);
    let outcome = answer.await.parse::<TransactionResponse>().result.outcome;
    assert_eq!(outcome, TransactionOutcome::Applied);
}

#[tokio::test]
async fn only_the_signature_of_an_operator_reveals_the_earlier_payment() {
    let mut server = TestServer::start().await;
    server.apply_action(create_referenced_payment("Bank 1"));
    let mut signed = server.fixture.sign_transaction(create_referenced_payment("BANK1"), Slot(0));
    let answer = server.post(PATH, "", to_value(&signed).unwrap());
    let batch = server.accepted_batches.recv().await.unwrap();
    server.finalize_block(&[batch]);
    let payment = answer.await.parse::<TransactionResponse>().earlier_payment.unwrap();
    assert_eq!((payment.height, &payment.reference[..]), (Height(1), "Bank 1"));

    let participant = get_utility_name(0);
    signed.signatures[0].signature = signed.signatures[1].signature;
    signed.signatures.truncate(1);
    signed.add_signature(
        &server.fixture.chain,
        participant,
        &server.fixture.member_keys[&participant],
    );
    let answer = server.post(PATH, "", to_value(&signed).unwrap()).await;
    let response = answer.parse::<TransactionResponse>();
    assert_eq!(response.result.outcome, TransactionOutcome::DuplicateReference);
    assert_eq!(response.earlier_payment, None);
}

fn create_referenced_payment(reference: &str) -> AdminAction {
    RecordPayment {
        participant: get_utility_name(0),
        direction: PaymentDirection::FromParticipant,
        amount: Amount(1),
        reference: reference.parse().unwrap(),
    }
}

#[tokio::test]
async fn any_equivalent_of_a_reference_from_rules_version_1_is_refused() {
    let mut server = TestServer::start().await;
    server.ledger.set_build_version(RulesVersion::V1);
    server.apply_action(create_referenced_payment("b\u{410}nK \u{2013} 2"));
    server.ledger.set_build_version(RulesVersion::LATEST);
    server.finalize_block(&[]);
    let [duplicate, distinct] = ["BANK-2", "BANK-3"].map(|reference| {
        to_value(server.fixture.sign_transaction(create_referenced_payment(reference), Slot(0)))
            .unwrap()
    });
    for payment in [&duplicate, &distinct] {
        server.post(PATH, "", payment.clone()).await.assert_error(
            503,
            "storage_unavailable",
            "height 1",
        );
    }
    assert!(server.accepted_batches.is_empty());
    server.apply_action(RevealReferences {
        references: vec!["b\u{410}nK \u{2013} 2".parse().unwrap()],
    });
    for (payment, expected) in [
        (duplicate, TransactionOutcome::DuplicateReference),
        (distinct, TransactionOutcome::Applied),
    ] {
        let answer = server.post(PATH, "", payment);
        let batch = server.accepted_batches.recv().await.unwrap();
        server.finalize_block(&[batch]);
        assert_eq!(answer.await.parse::<TransactionResponse>().result.outcome, expected);
    }
}

#[tokio::test]
async fn a_signature_under_a_replaced_key_does_not_void_the_valid_ones() {
    let mut server = TestServer::start().await;
    let operator = parse_name("operator-1");
    let key = SigningKey::generate();
    let replacement =
        [RemoveOperator { operator }, AddOperator { operator, public_key: key.public_key() }];
    let replacement = replacement.map(|action| server.wrap_action(action));
    server.finalize_block(&replacement);
    let other = parse_name("operator-2");
    let other_key = server.fixture.member_keys[&other].clone();
    for (zone, signer, key) in [("north", other, other_key), ("south", operator, key)] {
        let mut signed =
            server.fixture.sign_transaction(AddZone { zone: parse_name(zone) }, Slot(0));
        let signature = server.fixture.chain.sign(&key, &signed.transaction.compute_id());
        signed.signatures.push(TransactionSignature { signer, signature });
        let mut answer = Box::pin(server.post(PATH, "", to_value(&signed).unwrap()));
        let batch = tokio::select! {
            batch = server.accepted_batches.recv() => batch.unwrap(),
            answer = &mut answer => panic!("{answer:?}"),
        };
        server.finalize_block(&[batch]);
        let response: TransactionResponse = answer.await.parse();
        assert_eq!(response.result.outcome, TransactionOutcome::Applied);
    }
}

#[tokio::test]
async fn the_batch_of_a_transaction_expires_by_the_corrected_clock() {
    let mut server = TestServer::start().await;
    let slot = Slot(1_000);
    *server.node.corrected_time.lock().unwrap() = Some(server.fixture.chain.get_slot_start(slot));
    let signed = server.fixture.sign_transaction(create_payment(), slot);
    let _answer = server.post(PATH, "", to_value(&signed).unwrap());
    let batch = server.accepted_batches.recv().await.unwrap();
    assert_eq!(batch.check_expiry(&server.fixture.chain, slot), Ok(()));
}

#[tokio::test]
async fn only_a_final_block_makes_a_transaction_expire() {
    let config = create_config(|limits| limits.batch_timeout = SHORT_TIMEOUT);
    let mut server = TestServer::start_with(config).await;
    let signed = server.fixture.sign_transaction(create_payment(), Slot(0));
    let expires_at = signed.transaction.expires_at;
    let refusal = BatchError::from(TransactionError::Expired { expires_at });
    *server.node.refusal.lock().unwrap() = Some(refusal.into());
    *server.node.corrected_time.lock().unwrap() = Some(expires_at.0);
    let body = to_value(&signed).unwrap();
    server.post(PATH, "", body.clone()).await.assert_error(503, "wait_timeout", "");
    server.min_slot = server.fixture.chain.get_slot_at(expires_at.0);
    server.finalize_block(&[]);
    server.post(PATH, "", body).await.assert_error(400, "invalid_transaction", "expired at");
}

#[test]
fn documented_tags_match_the_transaction_outcomes() {
    let document = include_str!("../../../../docs/reference/api.md");
    let (_, list) = document.split_once("The outcomes, with tags from 0, are").unwrap();
    let names = list.split_once('.').unwrap().0.split('`').skip(1).step_by(2);
    let outcomes = (0..).map_while(|tag| borsh::from_slice::<TransactionOutcome>(&[tag]).ok());
    assert_eq!(Vec::from_iter(names), Vec::from_iter(outcomes.map(|outcome| outcome.to_string())));
}

#[test]
fn documented_test_vector_matches_the_transaction_encoding() {
    let fixture = testing::Fixture::default();
    let SignedTransaction { transaction, signatures } =
        fixture.sign_transaction(create_payment(), Slot(0));
    let document: String =
        include_str!("../../../../docs/reference/api.md").split_whitespace().collect();
    let content = hex::encode(encode(&transaction));
    let id = transaction.compute_id();
    let seed = to_value(&fixture.member_keys[&signatures[0].signer]).unwrap();
    let signature = signatures[0].signature;
    let seed = seed.as_str().unwrap();
    let expected =
        format!("Ed25519seed{seed}Transaction{content}transaction_id{id}signature{signature}");
    assert!(document.contains(&expected), "{expected}");
}
