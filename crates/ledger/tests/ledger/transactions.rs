//! When a transaction is valid in a block.

use std::sync::Arc;

use hinterland_ledger::{ExecutionError, InvalidBlock};
use hinterland_types::AdminAction::*;
use hinterland_types::testing::{get_operator_name, get_utility_name, parse_name};
use hinterland_types::*;

use crate::administration::{create_key, wrap_transaction};
use crate::harness::{AGENT, Harness};

impl Harness {
    /// Asserts that a producer omits the last of `batches`, and returns why replay rejects it.
    #[track_caller]
    pub fn reject_last_batch(&mut self, slot: u64, batches: &[Arc<Batch>]) -> InvalidBlock {
        let honest = self.build_block(self.get_view().block(), slot, batches);
        assert_eq!(honest.batches(), &batches[..batches.len() - 1]);
        let header =
            BlockHeader { payload_root: compute_payload_root(batches), ..honest.header().clone() };
        match self.validator.replay_block(&self.fixture.sign_block(header, batches.to_vec())) {
            Err(ExecutionError::Invalid(reason)) => reason,
            other => panic!("replay returned {other:?}"),
        }
    }

    /// Signs `transaction` under each name with the key of the name that is paired with it.
    fn sign_as(&self, transaction: &Transaction, signers: &[(&str, &str)]) -> SignedTransaction {
        let sign = |&(signer, key_owner): &(&str, &str)| {
            let key = &self.fixture.member_keys[&parse_name(key_owner)];
            let signature = self.fixture.chain.sign(key, &transaction.compute_id());
            TransactionSignature { signer: parse_name(signer), signature }
        };
        SignedTransaction {
            transaction: transaction.clone(),
            signatures: signers.iter().map(sign).collect(),
        }
    }
}

fn create_suspension() -> AdminAction {
    SuspendParticipant { participant: get_utility_name(0) }
}

fn create_revocation(utility: u16) -> AdminAction {
    RevokeAgent { participant: get_utility_name(utility), agent: parse_name("exchange") }
}

#[test]
fn only_the_threshold_of_distinct_operators_authorises_an_operator_action() {
    use TransactionError::*;
    let mut harness = Harness::default();
    let transaction = harness.fixture.sign_transaction(create_suspension(), Slot(1)).transaction;
    let [first, second, third] =
        ["operator-0", "operator-1", "operator-2"].map(|name| (name, name));
    let foreign =
        |name| ForeignSigner { signer: parse_name(name), authority: Authority::Operators };
    let forged = |index| BatchError::InvalidSignature { signer: get_operator_name(index) };
    let cases: [(&[_], BatchError); 6] = [
        (&[first], TooFewSignatures { count: 1, threshold: 2 }.into()),
        (&[first, first], RepeatedSigner { signer: get_operator_name(0) }.into()),
        (&[first, ("auditor", "auditor")], foreign("auditor").into()),
        (&[first, ("utility-000", "utility-000")], foreign("utility-000").into()),
        (&[first, ("operator-1", "operator-0")], forged(1)),
        (&[first, second, ("operator-2", "auditor")], forged(2)),
    ];
    for (signers, expected) in cases {
        let batch = wrap_transaction(harness.sign_as(&transaction, signers), 1);
        assert_eq!(harness.reject_last_batch(1, &[batch]), expected.into(), "{signers:?}");
    }
    let batch = wrap_transaction(harness.sign_as(&transaction, &[third, first]), 1);
    assert_eq!(harness.append_block(1, &[batch]).block.batches().len(), 1);
}

#[test]
fn only_a_participant_changes_its_own_agents() {
    let mut harness = Harness::default();
    let transaction = harness.fixture.sign_transaction(create_revocation(0), Slot(1)).transaction;
    let authority = Authority::Participant(get_utility_name(0));
    for names in [&["exchange"][..], &["utility-001"], &["operator-0", "operator-1"]] {
        let signers: Vec<_> = names.iter().map(|&name| (name, name)).collect();
        let batch = wrap_transaction(harness.sign_as(&transaction, &signers), 1);
        let expected = TransactionError::ForeignSigner { signer: parse_name(names[0]), authority };
        assert_eq!(harness.reject_last_batch(1, &[batch]), BatchError::from(expected).into());
    }
}

#[test]
fn a_transaction_with_a_wrong_chain_expiry_or_value_is_invalid() {
    use TransactionError::*;
    let mut harness = Harness::default();
    let valid = harness.fixture.sign_transaction(create_suspension(), Slot(1)).transaction;
    let participant = get_utility_name(0);
    let expected = valid.chain_id;
    let expires_at = DateTime(harness.fixture.chain.get_slot_start(Slot(1)));
    let public_key = PublicKey::ZERO;
    let credit_limit = Amount(-1);
    let first_delivery = QuarterHour::containing(expires_at.0);
    let closes_at = DateTime(expires_at.0 + MAX_GATE_EXTENSION);
    let with_action = |action| Transaction { action, ..valid.clone() };
    let with_amount = |amount| {
        let direction = PaymentDirection::FromParticipant;
        let reference = "r".parse().unwrap();
        (
            with_action(RecordPayment { participant, direction, amount, reference }),
            InvalidAmount { amount },
        )
    };
    let cases = [
        (
            Transaction { chain_id: ChainId::ZERO, ..valid.clone() },
            WrongChain { actual: ChainId::ZERO, expected },
        ),
        (Transaction { expires_at, ..valid.clone() }, Expired { expires_at }),
        (with_action(RotateKey { participant, public_key }), SmallOrderKey { public_key }),
        (
            with_action(SetCreditLimit { participant, credit_limit }),
            InvalidCreditLimit { credit_limit },
        ),
        (
            with_action(ExtendGate(GateExtension { first_delivery, closes_at })),
            ExtensionTooLong { closes_at },
        ),
        with_amount(Amount(0)),
        with_amount(Amount(MAX_PAYMENT_AMOUNT.0 + 1)),
    ];
    for (transaction, expected) in cases {
        let signers = ["operator-0", "operator-1"].map(|name| (name, name));
        let batch = wrap_transaction(harness.sign_as(&transaction, &signers), 1);
        assert_eq!(harness.reject_last_batch(1, &[batch]), BatchError::from(expected).into());
    }
    let early = harness.fixture.sign_transaction(create_revocation(0), Slot(2));
    let expected = BatchError::from(ExpiryTooLate { expires_at: early.transaction.expires_at });
    assert_eq!(harness.reject_last_batch(1, &[wrap_transaction(early, 1)]), expected.into());
}

#[test]
fn the_batch_of_a_transaction_carries_no_unsigned_trade() {
    let mut harness = Harness::default();
    let signed = harness.fixture.sign_transaction(create_suspension(), Slot(1));
    let valid = wrap_transaction(signed.clone(), 1);
    assert_eq!(
        borsh::from_slice::<Batch>(&encode(&valid)).unwrap().transaction(),
        valid.transaction()
    );
    let content = valid.to_content();
    for content in [
        BatchContent { trades: harness.create_trades("t", 1), ..content.clone() },
        BatchContent { signer: parse_name("exchange"), ..content.clone() },
        BatchContent { nonce: Nonce([1; 16]), ..content },
    ] {
        let bytes = encode(&([content.encode(), encode(&signed)].concat(), Signature::ZERO));
        let batch = Arc::new(borsh::from_slice(&bytes).unwrap());
        let expected = BatchError::from(TransactionError::MalformedBatch);
        assert_eq!(harness.reject_last_batch(1, &[batch]), expected.into());
    }
}

#[test]
fn a_transaction_executes_once_whatever_its_batch() {
    for action in [create_suspension(), create_revocation(0)] {
        let mut harness = Harness::default();
        let signed = harness.fixture.sign_transaction(action, Slot(1));
        let transaction_id = signed.transaction.compute_id();
        let expected = InvalidBlock::RepeatedTransaction { transaction_id };
        let [first, second, last] =
            [1, 2, 7_200].map(|slot| wrap_transaction(signed.clone(), slot));
        assert_eq!(harness.reject_last_batch(1, &[first.clone(), second]), expected);
        harness.append_block(1, &[first]);
        harness.append_block(7_199, &[]);
        assert_eq!(harness.reject_last_batch(7_200, &[last]), expected);

        let view = harness.append_block(14_402, &[]).view;
        let is_permanent = signed.transaction.action.get_authority() == Authority::Operators;
        assert_eq!(view.find_transaction(transaction_id).is_some(), is_permanent);
    }
}

#[test]
fn each_authority_has_its_own_limit_per_block() {
    let mut harness = Harness::default();
    let fixture = harness.fixture.clone();
    let create_batch =
        |action, index| wrap_transaction(fixture.sign_transaction(action, Slot(index)), 200);
    let mut batches: Vec<_> =
        (0..100).map(|index| create_batch(create_suspension(), index)).collect();
    batches.extend([0, 1].map(|utility| create_batch(create_revocation(utility), 0)));
    for (action, limit) in [(create_suspension(), 100), (create_revocation(0), 1)] {
        let expected =
            InvalidBlock::TooManyTransactions { authority: action.get_authority(), limit };
        let excess = [&batches[..], &[create_batch(action, 100)]].concat();
        assert_eq!(harness.reject_last_batch(200, &excess), expected);
    }
}

#[test]
fn a_verified_batch_becomes_invalid_only_on_the_fork_that_rotates_its_key() {
    let mut harness = Harness::default();
    let participant = parse_name("exchange");
    let key = create_key(1);
    let rotation = RotateKey { participant, public_key: key.public_key() };
    let rotation = wrap_transaction(harness.fixture.sign_transaction(rotation, Slot(1)), 1);
    let [concurrent, late] = ["a", "b"]
        .map(|id| harness.sign_batches(AGENT, 9, &harness.create_trades(id, 1)).remove(0));
    let genesis = harness.get_view().block();
    let rotating = harness.build_block(genesis, 1, &[rotation, concurrent]);
    assert_eq!(rotating.header().trade_count, 1);

    let late = [late];
    let sibling = harness.build_block(genesis, 1, &[]);
    assert_eq!(harness.build_block(sibling.to_ref(), 2, &late).batches(), late);
    assert_eq!(harness.build_block(rotating.to_ref(), 2, &late).batches(), []);
    harness.finalize_block(&rotating);
    let expected = BatchError::InvalidSignature { signer: participant };
    assert_eq!(harness.reject_last_batch(2, &late), expected.into());

    let signed_again = Batch::sign(&harness.fixture.chain, &key, late[0].to_content());
    assert_eq!(harness.append_block(2, &[signed_again.into()]).block.header().trade_count, 1);
}

#[test]
fn a_verified_batch_is_invalid_on_a_fork_that_lacks_its_authority() {
    let mut harness = Harness::default();
    let authorisations = [0, 1].map(|utility| {
        let action =
            AuthoriseAgent { participant: get_utility_name(utility), agent: get_utility_name(2) };
        wrap_transaction(harness.fixture.sign_transaction(action, Slot(1)), 1)
    });
    let batches = harness.sign_batches(2, 9, &harness.create_trades("t", 1));
    let authorising = harness.build_block(harness.get_view().block(), 1, &authorisations);
    assert_eq!(harness.build_block(authorising.to_ref(), 2, &batches).header().trade_count, 1);
    let reason = harness.reject_last_batch(2, &batches);
    assert!(matches!(reason, InvalidBlock::Batch(BatchError::InvalidTrade { .. })), "{reason}");
}

#[test]
fn a_write_set_with_a_false_transaction_outcome_or_participant_count_is_rejected() {
    let mut harness = Harness::default();
    let batch = wrap_transaction(harness.fixture.sign_transaction(create_suspension(), Slot(1)), 1);
    let block = harness.build_block(harness.get_view().block(), 1, &[batch]);
    let finalization = harness.producer.finalize_block(block.id());
    let valid = finalization.tree.results();
    let proof = harness.fixture.prove_finality(&block);
    let edits: [fn(&mut BlockResults); 5] = [
        |results| results.transaction_outcomes[0] = TransactionOutcome::TooLate,
        |results| results.transaction_outcomes.clear(),
        |results| results.participant_count = 0,
        |results| results.participant_count -= 1,
        |results| results.participant_count = u32::MAX,
    ];
    for edit in edits {
        let mut results = BlockResults::clone(valid);
        edit(&mut results);
        let stored =
            FinalizedBlock { block: block.clone(), results: results.into(), proof: proof.clone() };
        assert!(ResultTree::rebuild(finalization.view.directory(), &stored).is_err());
        assert!(harness.follower.apply_block(&block, stored.results).is_err());
    }
}
