//! The execution of a draft stands for the replay of exactly the block that it yields.

use std::sync::Arc;

use hinterland_ledger::{ExecutionError, InvalidBlock};
use hinterland_types::*;

use crate::harness::{AGENT, Harness};

fn create_draft(block: &Block) -> Draft {
    Draft::new(block.header(), block.batches().to_vec()).unwrap()
}

/// Builds a child of the final block in `slot`, with two trades whose ids start with `prefix`.
fn build_child(harness: &mut Harness, slot: u64, prefix: &str) -> Arc<Block> {
    let batches = harness.sign_batches(AGENT, 10, &harness.create_trades(prefix, 2));
    harness.build_block(harness.get_view().block(), slot, &batches)
}

#[test]
fn draft_yields_the_header_of_its_block_and_the_replay_takes_it() {
    let mut harness = Harness::default();
    let block = build_child(&mut harness, 1, "t");
    let mut fork = harness.validator.clone();
    assert_eq!(&fork.execute_draft(&create_draft(&block)).unwrap(), block.header());
    harness.validator.merge_draft(fork);
    assert!(harness.validator.has_executed_draft(&block));
    assert_eq!(harness.finalize_block(&block).entries.len(), 2);
    assert!(!harness.validator.has_executed_draft(&block));
}

#[test]
fn draft_does_not_validate_a_block_with_another_root_or_payload() {
    let mut harness = Harness::default();
    let [block, other] = ["t", "u"].map(|prefix| build_child(&mut harness, 1, prefix));
    harness.validator.execute_draft(&create_draft(&block)).unwrap();
    let header = block.header().clone();
    let payload_root = other.header().payload_root;
    for (header, batches) in [
        (BlockHeader { state_root: other.header().state_root, ..header.clone() }, block.batches()),
        (BlockHeader { results_root: Hash::ZERO, ..header.clone() }, block.batches()),
        (BlockHeader { payload_root, ..header.clone() }, other.batches()),
        (header.to_draft(), block.batches()),
    ] {
        let invalid = harness.fixture.sign_block(header, batches.to_vec());
        let error = harness.validator.replay_block(&invalid).unwrap_err();
        assert!(matches!(error, ExecutionError::Invalid(InvalidBlock::WrongHeaderField { .. })));
    }
    harness.finalize_block(&other);
}

#[test]
fn draft_with_an_invalid_signature_fails() {
    let mut harness = Harness::default();
    let block = build_child(&mut harness, 1, "t");
    let batches = vec![Arc::new(Batch::new(block.batches()[0].to_content(), Signature::ZERO))];
    let payload_root = compute_payload_root(&batches);
    let draft = Draft::new(&BlockHeader { payload_root, ..block.header().clone() }, batches);
    let signer = block.batches()[0].signer();
    let expected = InvalidBlock::from(BatchError::InvalidSignature { signer });
    assert_eq!(harness.validator.execute_draft(&draft.unwrap()), Err(expected.into()));
}

#[test]
fn draft_is_dropped_once_a_sibling_is_final_whether_it_has_finished_or_not() {
    for is_merged_first in [true, false] {
        let mut harness = Harness::default();
        let [block, sibling] = [1, 2].map(|slot| build_child(&mut harness, slot, "t"));
        let mut fork = harness.validator.clone();
        fork.execute_draft(&create_draft(&block)).unwrap();
        if is_merged_first {
            harness.validator.merge_draft(fork);
            harness.finalize_block(&sibling);
        } else {
            harness.finalize_block(&sibling);
            harness.validator.merge_draft(fork);
        }
        let expected = ExecutionError::UnknownParent { parent_id: block.header().parent_id };
        assert_eq!(harness.validator.replay_block(&block), Err(expected));
    }
}

#[test]
fn draft_is_dropped_when_the_chain_changes_whether_it_has_finished_or_not() {
    let mut harness = Harness::default();
    let block = build_child(&mut harness, 1, "t");
    harness.validator.execute_draft(&create_draft(&block)).unwrap();
    let fork = harness.validator.clone();
    harness.validator.set_chain(Arc::new(Chain::clone(&harness.fixture.chain)));
    assert!(!harness.validator.has_executed_draft(&block));
    harness.validator.merge_draft(fork);
    assert!(!harness.validator.has_executed_draft(&block));
}
