//! The operators' declarations of lost blocks.

use hinterland_ledger::Finalization;
use hinterland_types::TransactionOutcome::{Applied, InvalidHeightRange, LimitReached};
use hinterland_types::*;

use crate::harness::Harness;
use crate::snapshots::{export_snapshot, import_snapshot};

fn create_range(first_height: u64, last_height: u64) -> LostBlocks {
    LostBlocks {
        first_height: Height(first_height),
        last_height: Height(last_height),
        previous_block_id: BlockId([first_height as u8; 32]),
    }
}

/// Declares `ranges` in the next block. Each block of these tests has the slot of its height.
fn declare_ranges(harness: &mut Harness, ranges: &[(u64, u64)]) -> Vec<TransactionOutcome> {
    let create_action =
        |&(first, last): &_| AdminAction::DeclareLostBlocks(create_range(first, last));
    let actions = Vec::from_iter(ranges.iter().map(create_action));
    harness.submit_actions(harness.get_view().block().slot.0 + 1, &actions)
}

fn create_chain(height: u64) -> Harness {
    let mut harness = Harness::default();
    (1..=height).for_each(|slot| drop(harness.append_block(slot, &[])));
    harness
}

#[test]
fn declaration_covers_only_earlier_blocks_and_replaces_those_that_it_overlaps() {
    let mut harness = create_chain(10);
    let outcomes = declare_ranges(&mut harness, &[(9, 11), (8, 10), (1, 2), (3, 3), (5, 6)]);
    assert_eq!(outcomes, [InvalidHeightRange, Applied, Applied, Applied, Applied]);
    assert_eq!(declare_ranges(&mut harness, &[(3, 5)]), [Applied]);
    let expected = [create_range(1, 2), create_range(3, 5), create_range(8, 10)];
    assert_eq!(harness.get_view().lost_blocks(), expected);

    let Finalization { view, block, .. } = harness.append_block(13, &[]);
    let mut snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    let ledger = import_snapshot(&harness, block.header(), &snapshot).unwrap();
    assert_eq!(ledger.get_view().lost_blocks(), expected);
    *snapshot[0].last_mut().unwrap() ^= 1;
    assert!(import_snapshot(&harness, block.header(), &snapshot).is_err());
}

#[test]
fn empty_range_and_genesis_are_malformed() {
    for (first_height, last_height) in [(0, 5), (6, 5)] {
        let action = AdminAction::DeclareLostBlocks(create_range(first_height, last_height));
        assert!(matches!(action.check_values(), Err(TransactionError::InvalidHeightRange { .. })));
    }
}

#[test]
fn at_the_limit_only_a_replacement_applies() {
    let limit = MAX_LOST_RANGE_COUNT as u64;
    let mut harness = create_chain(limit);
    for ranges in Vec::from_iter((1..=limit).map(|height| (height, height))).chunks(100) {
        assert_eq!(declare_ranges(&mut harness, ranges), [Applied; 100]);
    }
    let next = (limit + 1, limit + 1);
    assert_eq!(declare_ranges(&mut harness, &[next, (limit, limit + 2)]), [LimitReached, Applied]);
}

#[test]
fn block_of_version_3_holds_no_declaration() {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V3);
    harness.append_block(1, &[]);
    assert_eq!(declare_ranges(&mut harness, &[(1, 1)]), []);
}
