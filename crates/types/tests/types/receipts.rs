//! Receipts, proven results and finality proofs.

use std::sync::Arc;

use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::json::assert_every_field_is_bound;

/// Returns a block of four trades of the exchange, of which utility 0 receives the first two.
pub fn create_block(fixture: &Fixture) -> (Arc<Block>, ResultTree) {
    let parties = [("a", 0, 1), ("b", 2, 0), ("c", 1, 2), ("d", 0, 3)];
    let trades =
        parties.map(|(trade_id, buyer, seller)| fixture.create_trade(trade_id, buyer, seller));
    let batches =
        vec![fixture.sign_batch(testing::parse_name("exchange"), Slot(1), trades.to_vec())];
    let outcomes =
        vec![Outcome::Settled, Outcome::CreditRejected, Outcome::Settled, Outcome::Conflict];
    create_block_with(fixture, batches, outcomes)
}

pub fn create_block_with(
    fixture: &Fixture,
    batches: Vec<Arc<Batch>>,
    outcomes: Vec<Outcome>,
) -> (Arc<Block>, ResultTree) {
    let confirmation_count = outcomes.len() as u32;
    let trade_count = outcomes.iter().filter(|outcome| outcome.is_final()).count() as u32;
    let results = BlockResults { salt_seed: Hash([7; 32]), ..fixture.create_results(outcomes) };
    let tree = ResultTree::new(fixture.chain.genesis_directory(), &batches, Arc::new(results));
    let header = BlockHeader {
        epoch: Epoch(0),
        height: Height(1),
        slot: Slot(1),
        parent_id: fixture.chain.genesis_block().id,
        producer: ProducerIndex(0),
        attempt: 0,
        confirmation_count,
        trade_count,
        leaf_count: tree.leaf_count(),
        payload_root: compute_payload_root(&batches),
        results_root: tree.root(),
        state_root: Hash([9; 32]),
        node_change: None,
    };
    (fixture.sign_block(header, batches), tree)
}

/// A subtree has 1,024 leaves. Their boundaries fall into each kind of leaf.
#[test]
fn every_leaf_of_a_tree_with_many_subtrees_is_proven() {
    let fixture = Fixture::new(&FixtureConfig { participant_count: 1_100, ..Default::default() });
    let submitter = testing::get_utility_name(0);
    let create_trades = |prefix: usize, count: usize| {
        (0..count).map(|i| fixture.create_trade(&format!("{prefix}-{i}"), 0, 1)).collect::<Vec<_>>()
    };
    let create_stored = |prefix, count| {
        let trades = create_trades(prefix, count).into_iter();
        Vec::from_iter(trades.map(|trade| Confirmation { submitter, trade }))
    };
    let sign_batch =
        |(number, count)| fixture.sign_batch(submitter, Slot(1), create_trades(number, count));
    let batches =
        Vec::from_iter([1_000, 1, 1_000, 700, 2, 1_000].into_iter().enumerate().map(sign_batch));
    let outcomes = [Outcome::Settled, Outcome::Pending, Outcome::Mismatch].into_iter().cycle();
    let mut results = fixture.create_results(outcomes.take(3_703).collect());
    (results.expired, results.clearing.booked_trades) =
        (create_stored(6, 1_000), create_stored(7, 600));
    let results = Arc::new(results);
    let tree = ResultTree::new(fixture.chain.genesis_directory(), &batches, results.clone());
    let header =
        create_block_with(&fixture, batches.clone(), results.outcomes.clone()).0.header().clone();
    let header = BlockHeader { leaf_count: tree.leaf_count(), results_root: tree.root(), ..header };
    let proof = fixture.prove_finality(&fixture.sign_block(header, batches.clone()));
    let verified = tree.prove_participant(0, proof.clone()).verify(&fixture.chain).unwrap();
    let proven = verified.results().iter().map(|result| (result.outcome, result.trade.clone()));
    assert!(proven.eq(results.iter_results(&batches).map(|r| (r.outcome, r.trade.to_trade()))));
    tree.prove_participant(1_050, proof).verify(&fixture.chain).unwrap();
}

#[test]
fn receipt_binds_every_field_and_its_chain() {
    let fixture = Fixture::default();
    let (block, tree) = create_block(&fixture);
    let verified =
        tree.prove_participant(0, fixture.prove_finality(&block)).verify(&fixture.chain).unwrap();
    let receipt = verified.create_receipt(1);
    assert_eq!((receipt.trade.trade_id.as_str(), receipt.result), ("b", Outcome::CreditRejected));
    assert_every_field_is_bound(&receipt, |receipt| receipt.verify(&fixture.chain).is_ok());

    let same_keys = Fixture::new(&FixtureConfig { credit_limit: Amount(1), ..Default::default() });
    let relabelled = Receipt { chain_id: same_keys.chain.id(), ..receipt };
    let expected = ProofError::Certificate(CertificateError::InvalidSignature);
    assert_eq!(relabelled.verify(&same_keys.chain), Err(expected));
}

#[test]
fn proven_results_bind_every_field() {
    let fixture = Fixture::default();
    let (block, tree) = create_block(&fixture);
    let proven = tree.prove_participant(4, fixture.prove_finality(&block));
    assert_eq!(proven.results.len(), 4);
    assert_every_field_is_bound(&proven, |proven| proven.verify(&fixture.chain).is_ok());
}

#[test]
fn summary_exposes_a_hidden_or_substituted_result() {
    let fixture = Fixture::default();
    let (block, tree) = create_block(&fixture);
    let honest = tree.prove_participant(0, fixture.prove_finality(&block));
    let exchange = tree.prove_participant(4, fixture.prove_finality(&block));
    let hash_result =
        |result: &ProvenResult| hash_results([(result.salt, result.as_result())].into_iter())[0];
    let hash_summary = |index| {
        let proven = tree.prove_participant(index, honest.finality_proof.clone()).summary.unwrap();
        merkle::hash_leaf(merkle::LeafKind::ParticipantSummary, &(proven.salt, proven.summary))
    };
    let leaves = (0..5).map(hash_summary).chain(exchange.results.iter().map(hash_result));
    let full_tree = merkle::MerkleTree::new(leaves.collect());
    // Each selection has a correct Merkle proof, so only the summary can expose it.
    for selection in [&[5, 6][..], &[], &[5], &[5, 5], &[5, 7], &[5, 8], &[5, 6, 7]] {
        let proven = ProvenResults {
            results: selection
                .iter()
                .map(|&index| exchange.results[index as usize - 5].clone())
                .collect(),
            siblings: full_tree.prove_leaves(&[&[0], selection].concat()),
            ..honest.clone()
        };
        assert_eq!(proven.verify(&fixture.chain).is_ok(), selection == [5, 6], "{selection:?}");
    }
}

#[test]
fn certificates_with_an_old_justify_are_no_finality_proof() {
    let fixture = Fixture::default();
    let (block, _) = create_block(&fixture);
    let proof = fixture.prove_finality(&block);
    let create_view = |(term, round)| View { term: Term(term), round: Round(round) };
    // The first two rows are certificates for one block in consecutive rounds.
    for (view, justify_view) in
        [((0, 5), (0, 1)), ((0, 6), (0, 1)), ((1, 2), (0, 1)), ((0, 0), (0, u64::MAX))]
    {
        let view = create_view(view);
        let justify_view = create_view(justify_view);
        let certificate =
            fixture.certify(VoteData { view, justify_view, ..proof.certificate.data });
        assert_eq!(certificate.verify(&fixture.chain), Ok(()));
        let forged = FinalityProof { certificate, ..proof.clone() };
        assert_eq!(
            forged.verify(&fixture.chain),
            Err(ProofError::NotFinalizing { view, justify_view })
        );
    }
}

#[test]
fn finality_proof_covers_ancestors_and_not_the_certified_child() {
    let fixture = Fixture::default();
    let (parent, _) = create_block(&fixture);
    let header = BlockHeader {
        height: Height(2),
        slot: Slot(2),
        parent_id: parent.id(),
        ..parent.header().clone()
    };
    let child = fixture.sign_block(header, parent.batches().to_vec());
    let is_valid = |certificate: &QuorumCertificate, blocks: &[&Block]| {
        let headers = blocks.iter().map(|block| block.header().clone()).collect();
        FinalityProof { certificate: certificate.clone(), headers }.verify(&fixture.chain).is_ok()
    };
    let finalizing = fixture.prove_finality(&child).certificate;
    assert!(is_valid(&finalizing, &[&child, &parent]));
    assert!(!is_valid(&finalizing, &[&parent]) && !is_valid(&finalizing, &[]));
    let certifying =
        fixture.certify(VoteData { justify_block: parent.to_ref(), ..finalizing.data });
    assert!(is_valid(&certifying, &[&parent]) && !is_valid(&certifying, &[&child]));
}

#[test]
fn randomly_edited_receipt_verifies_only_if_it_equals_the_original() {
    let fixture = Fixture::default();
    let (block, tree) = create_block(&fixture);
    let proven = tree.prove_participant(0, fixture.prove_finality(&block));
    let original = proven.verify(&fixture.chain).unwrap().create_receipt(0);
    let mut random = StdRng::seed_from_u64(0);
    let mut refused_count = 0;
    for _ in 0..5_000 {
        let mut json = serde_json::to_vec(&original).unwrap();
        let length = random.random_range(1..20);
        let [source, target] = [(); 2].map(|()| random.random_range(..json.len() - length));
        let replaced_length = if random.random() { length } else { 0 };
        let replacement = json[source..source + length].to_vec();
        json.splice(target..target + replaced_length, replacement);
        if let Ok(receipt) = serde_json::from_slice::<Receipt>(&json) {
            assert_eq!(receipt.verify(&fixture.chain).is_ok(), receipt == original, "{receipt:?}");
            refused_count += usize::from(receipt != original);
        }
    }
    assert!(refused_count > 100, "only {refused_count} edited receipts reached the verifier");
}

/// Only `results_root` authenticates the write set of a repaired block.
#[test]
fn results_root_commits_to_the_index_of_a_pending_outcome() {
    let fixture = Fixture::default();
    let trade = fixture.create_trade("a", 0, 1);
    let batches = [fixture.sign_batch(trade.buyer, Slot(1), vec![trade; 2])];
    let compute_root = |outcomes: [Outcome; 2]| {
        let results = Arc::new(fixture.create_results(outcomes.into()));
        ResultTree::new(fixture.chain.genesis_directory(), &batches, results).root()
    };
    assert_ne!(
        compute_root([Outcome::Pending, Outcome::Mismatch]),
        compute_root([Outcome::Mismatch, Outcome::Pending])
    );
}
