//! The results of one session, without their terms.

use std::sync::Arc;

use hinterland_types::Outcome::{Conflict, CreditRejected, Pending, Settled};
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;

use crate::receipts::create_block_with;

const EXCHANGE_INDEX: usize = 4;
const SESSION: SessionId = SessionId([1; 8]);

/// A block with three batches of the exchange, of two trades each. The first and the last are of
/// `SESSION`.
struct Case {
    fixture: Fixture,
    block: Arc<Block>,
    tree: ResultTree,
}

impl Case {
    fn new(outcomes: [Outcome; 6]) -> Self {
        let fixture = Fixture::default();
        let signer = parse_name("exchange");
        let batches = [(1, ["a", "b"]), (2, ["c", "d"]), (1, ["e", "f"])].map(|(byte, ids)| {
            let trades = ids.map(|trade_id| fixture.create_trade(trade_id, 0, 1)).to_vec();
            let nonce = Nonce([byte; 16]);
            let content = BatchContent { signer, nonce, expiry_slot: Slot(1), trades };
            Arc::new(Batch::sign(&fixture.chain, &fixture.member_keys[&signer], content))
        });
        let (block, tree) = create_block_with(&fixture, batches.to_vec(), outcomes.to_vec());
        Self { fixture, block, tree }
    }

    fn prove_session(&self, session: SessionId, is_complete: bool) -> CompactResults {
        let proof = self.fixture.prove_finality(&self.block);
        self.tree.prove_session(EXCHANGE_INDEX, session, is_complete, proof)
    }

    fn verify_results(&self, results: CompactResults) -> Result<VerifiedResults, ProofError> {
        let own_batches = self.block.batches().iter().filter(|batch| batch.has_session(SESSION));
        results
            .verify(&self.fixture.chain, |&id| own_batches.clone().find(|b| b.id() == id).cloned())
    }

    /// Returns the `trade_id` of each verified receipt.
    fn list_receipts(&self, results: CompactResults) -> String {
        let verified = self.verify_results(results).unwrap();
        let receipts = (0..verified.results().len()).map(|index| verified.create_receipt(index));
        let receipts = receipts.inspect(|receipt| receipt.verify(&self.fixture.chain).unwrap());
        receipts.map(|receipt| receipt.trade.trade_id.to_string()).collect()
    }
}

#[test]
fn other_results_are_included_on_request_or_when_an_outcome_is_not_final() {
    for (outcomes, is_complete, expected) in [
        ([Settled, CreditRejected, Pending, Conflict, Settled, Settled], false, "abef"),
        ([Settled, CreditRejected, Pending, Conflict, Settled, Settled], true, "abdef"),
        ([Pending, Settled, Settled, Settled, Settled, Pending], false, "bcde"),
        ([Settled, Conflict, Settled, Settled, Settled, Settled], false, "abcdef"),
    ] {
        let case = Case::new(outcomes);
        assert_eq!(case.list_receipts(case.prove_session(SESSION, is_complete)), expected);
    }
}

#[test]
fn every_byte_is_bound() {
    for outcomes in [[Settled; 6], [Pending, Settled, Settled, Pending, Conflict, Settled]] {
        let case = Case::new(outcomes);
        let honest = case.prove_session(SESSION, false);
        let bytes = encode(&honest);
        for index in encode(&honest.finality_proof).len()..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1;
            let altered = borsh::from_slice(&altered).ok();
            assert!(altered.is_none_or(|r| case.verify_results(r).is_err()), "byte {index}");
        }
    }
}

#[test]
fn a_result_cannot_be_hidden_behind_a_correct_merkle_proof() {
    let case = Case::new([Settled; 6]);
    let complete = case.prove_session(SESSION, true);
    let proof = complete.finality_proof.clone();
    let hash_summary = |index| {
        let proven = case.tree.prove_participant(index, proof.clone()).summary.unwrap();
        merkle::hash_leaf(merkle::LeafKind::ParticipantSummary, &(proven.salt, proven.summary))
    };
    let results = case.tree.prove_participant(EXCHANGE_INDEX, proof.clone()).results;
    let digests = hash_results(results.iter().map(|result| (result.salt, result.as_result())));
    let tree = merkle::MerkleTree::new((0..5).map(hash_summary).chain(digests).collect());

    let mut as_pending = complete.batches.clone();
    as_pending[1].outcomes[1] = Pending;
    as_pending[1].salts.pop();
    let mut truncated = as_pending.clone();
    truncated[1].outcomes.pop();
    let others = complete.other_results.clone();
    for (batches, other_results, indexes, expected) in [
        (complete.batches.clone(), None, &[4, 5, 6, 9, 10][..], true),
        (complete.batches.clone(), others.clone(), &[4, 5, 6, 7, 8, 9, 10], true),
        (complete.batches.clone(), Some(Vec::new()), &[4, 5, 6, 9, 10], false),
        (complete.batches[..1].to_vec(), None, &[4, 5, 6], false),
        (as_pending.clone(), None, &[4, 5, 6, 9], false),
        (as_pending, others, &[4, 5, 6, 7, 8, 9], false),
        (truncated, None, &[4, 5, 6, 9], false),
    ] {
        let siblings = tree.prove_leaves(indexes);
        let results = CompactResults { batches, other_results, siblings, ..complete.clone() };
        assert_eq!(case.verify_results(results).is_ok(), expected, "{indexes:?}");
    }
}

#[test]
fn matched_results_replace_the_terms_of_the_counterparty_and_bind_every_byte() {
    let fixture = Fixture::default();
    let trades = [("a", 0, 1), ("b", 1, 0), ("c", 0, 1), ("d", 0, 1), ("e", 0, 1)]
        .map(|(trade_id, buyer, seller)| fixture.create_trade(trade_id, buyer, seller));
    let batches =
        [("utility-000", &[0, 1, 2, 4][..]), ("utility-001", &[3, 1, 0]), ("exchange", &[2])].map(
            |(signer, indexes)| {
                let trades = indexes.iter().map(|&index| trades[index].clone()).collect();
                fixture.sign_batch(parse_name(signer), Slot(1), trades)
            },
        );
    let outcomes = [[Pending; 3].as_slice(), &[Settled; 5]].concat();
    let (block, tree) = create_block_with(&fixture, batches.to_vec(), outcomes);
    let [matched, unmatched] = [true, false].map(|uses_matches| {
        tree.prove_session_with(
            0,
            SessionId::ZERO,
            false,
            uses_matches,
            fixture.prove_finality(&block),
        )
    });
    let verify_results = |results: CompactResults| {
        let find_batch = |&id: &BatchId| (batches[0].id() == id).then(|| batches[0].clone());
        results.verify(&fixture.chain, find_batch).map(|verified| verified.results().to_vec())
    };
    assert_eq!(Vec::from_iter(matched.matched_results.iter().map(|m| m.pending_index)), [1, 0]);
    assert_eq!(verify_results(matched.clone()).unwrap(), verify_results(unmatched).unwrap());

    let bytes = encode(&matched);
    for index in encode(&matched.finality_proof).len()..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1;
        let altered = borsh::from_slice(&altered).ok();
        assert!(altered.is_none_or(|results| verify_results(results).is_err()), "byte {index}");
    }
    let mut truncated = matched;
    truncated.matched_results.pop();
    assert!(verify_results(truncated).is_err());
}
