//! The memory of pending confirmations, and the groups that stay encoded to limit it.

use std::sync::Arc;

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
    assert_eq!(harness.get_pending_count(0), CONFIRMATION_COUNT as u64);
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

/// Signs an encoding of `trades`, at most 42, that repeats every name instead of referring to it.
fn sign_with_repeated_names(harness: &Harness, trades: &[Trade]) -> Arc<Batch> {
    let signer = get_signer_name(0);
    let mut content = encode(&(signer, Nonce::ZERO, Slot(1), trades.len() as u32));
    for (trade, index) in trades.iter().zip((0u8..).step_by(3)) {
        let trade_id = trade.trade_id.as_str().as_bytes();
        content.push(trade_id.len() as u8);
        content.extend(trade_id);
        content.extend(encode(&[(index, trade.buyer), (index + 1, trade.seller)]));
        content.extend(encode(&(index + 2, trade.zone, trade.delivery_start, trade.duration_min)));
        // A quantity and a price of 1, in zigzag encoding.
        content.extend([2, 2]);
    }
    let decode = |signature| borsh::from_slice::<Batch>(&encode(&(&content, signature))).unwrap();
    let key = &harness.fixture.member_keys[&signer];
    Arc::new(decode(harness.fixture.chain.sign(key, &decode(Signature::ZERO).id())))
}

/// Each batch has `batch_pending_count` new trades and three times as many that are refused.
#[test]
fn full_quota_retains_bounded_memory_with_any_trade_ids_and_padding() {
    const QUOTA: usize = 200;
    const LIMIT_BYTES_PER_UNIT: i64 = 1_150;
    let parameters = Parameters { pending_quota: QUOTA as u32, ..Parameters::default() };
    for (id_length, padding_length, has_repeated_names) in
        [(40, 40, false), (40, 400, false), (80, 80, false), (400, 400, false), (8, 8, true)]
    {
        for batch_pending_count in [1, 5, 10] {
            let mut harness = Harness::new(parameters.clone(), Amount(0));
            let trades: Vec<_> =
                (0..QUOTA).map(|index| harness.create_sized_trade(index, id_length)).collect();
            let mut padding = harness.create_sized_trade(QUOTA, padding_length);
            padding.delivery_start.0 -= 96;
            let memory = allocation_counter::measure(|| {
                let sign_padded = |trades: &[Trade]| {
                    let trades = [trades, &vec![padding.clone(); 3 * trades.len()]].concat();
                    if has_repeated_names {
                        sign_with_repeated_names(&harness, &trades)
                    } else {
                        harness.sign_batches(0, 1, &trades).remove(0)
                    }
                };
                let batches: Vec<_> = trades.chunks(batch_pending_count).map(sign_padded).collect();
                for (slot, batches) in [(1, &batches[..]), (2, &[])] {
                    let block = harness.build_block(harness.get_view().block(), slot, batches);
                    harness.producer.finalize_block(block.id());
                }
            });
            let case = (id_length, padding_length, has_repeated_names, batch_pending_count);
            assert_eq!(harness.get_pending_count(0), QUOTA as u64, "{case:?}");
            let actual_bytes = memory.bytes_current / QUOTA as i64;
            assert!(actual_bytes <= LIMIT_BYTES_PER_UNIT, "{actual_bytes} bytes in {case:?}");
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

/// A known defect: the default quota lets one member hold more than the API's budget for all clients.
#[test]
#[should_panic(expected = "one member holds")]
fn the_default_quota_of_one_member_fits_in_256_mib() {
    let bytes = measure_confirmation_bytes(5, 4) * i64::from(Parameters::default().pending_quota);
    assert!(bytes <= 256 << 20, "one member holds {bytes} bytes");
}
