//! The memory of pending confirmations, and the groups that stay encoded to limit it.

use hinterland_ledger::TradeStatus;
use hinterland_types::*;

use crate::harness::{Harness, get_signer_name};

/// Returns the heap bytes that one ledger retains per pending confirmation, if each batch has
/// `pending_count` trades and repeats each of them `copy_count` times.
fn measure_confirmation_bytes(pending_count: usize, copy_count: usize) -> i64 {
    const CONFIRMATION_COUNT: usize = 500;
    let mut harness = Harness::default();
    let trades = harness.create_trades("trade-2027-01-08-", CONFIRMATION_COUNT);
    let memory = allocation_counter::measure(|| {
        let sign_copies =
            |trades: &[Trade]| harness.sign_batches(0, 1, &vec![trades; copy_count].concat());
        let batches: Vec<_> = trades.chunks(pending_count).flat_map(sign_copies).collect();
        // The second block drops the batch ids.
        for (slot, batches) in [(1, &batches[..]), (2, &[])] {
            let block = harness.build_block(harness.get_view().block(), slot, batches);
            harness.producer.finalize_block(block.id());
        }
    });
    let proof = harness.get_view().prove_account(get_signer_name(0)).unwrap().1;
    assert_eq!(proof.pending_count, CONFIRMATION_COUNT as u64);
    memory.bytes_current / CONFIRMATION_COUNT as i64
}

#[test]
fn pending_confirmation_in_a_small_batch_retains_bounded_memory() {
    for (copy_count, limit_bytes) in [(1, 650), (4, 950)] {
        for pending_count in [1, 2, 3, 4, 5, 10] {
            let actual_bytes = measure_confirmation_bytes(pending_count, copy_count);
            assert!(
                actual_bytes <= limit_bytes,
                "{actual_bytes} bytes at pending_count {pending_count}, copy_count {copy_count}"
            );
        }
    }
}

#[test]
fn last_pending_trades_of_a_full_batch_can_each_be_read_and_matched() {
    let mut harness = Harness::default();
    let trades = harness.create_trades("t", MAX_BATCH_CONFIRMATIONS);
    harness.append_block(1, &harness.sign_batches(0, 9, &trades));
    let (matched, remaining) = trades.split_at(MAX_BATCH_CONFIRMATIONS - 10);
    harness.append_block(2, &harness.sign_batches(1, 9, matched));
    for (index, slot) in (0..remaining.len()).zip(3..) {
        for trade in &remaining[index..] {
            let expected = Confirmation { submitter: get_signer_name(0), trade: trade.clone() };
            let status = harness.get_view().find_trade(&trade.to_identity());
            assert_eq!(status, TradeStatus::Pending(expected));
        }
        let outcomes = harness.submit_confirmations(slot, &[(1, &remaining[index])]);
        assert_eq!(outcomes, [Outcome::Settled]);
    }
}
