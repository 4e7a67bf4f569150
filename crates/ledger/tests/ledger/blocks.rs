//! Block validity, forks and write sets.

use std::sync::Arc;

use hinterland_ledger::{ExecutionError, InvalidBlock, Ledger, TradeStatus};
use hinterland_types::*;

use crate::harness::{AGENT, GATE_SLOT, Harness, QUARTER_HOUR};

/// Replays `block` with other `batches`, and returns why it is invalid.
fn replay_with_batches(
    harness: &mut Harness,
    block: &Block,
    batches: Vec<Arc<Batch>>,
) -> InvalidBlock {
    let header =
        BlockHeader { payload_root: compute_payload_root(&batches), ..block.header().clone() };
    match harness.validator.replay_block(&harness.fixture.sign_block(header, batches)) {
        Err(ExecutionError::Invalid(reason)) => reason,
        other => panic!("expected an invalid block, got {other:?}"),
    }
}

#[test]
fn wrong_header_field_is_rejected_by_replay_and_apply() {
    let mut harness = Harness::default();
    let batches = harness.sign_batches(AGENT, 9, &harness.create_trades("t", 2));
    let block = harness.build_block(harness.get_view().block(), 1, &batches);
    let results = harness.producer.finalize_block(block.id()).tree.results().clone();
    type Mutation = fn(&mut BlockHeader);
    let cases: &[(&str, Mutation)] = &[
        ("has epoch 1", |header| header.epoch.0 += 1),
        ("has height 2", |header| header.height.0 += 1),
        ("slot 0 is not after", |header| header.slot.0 = 0),
        ("has results_root", |header| header.slot.0 += 1),
        ("expiry_slot 9 is before", |header| header.slot.0 = u64::MAX),
        ("has not been executed", |header| header.parent_id.0[0] ^= 1),
        ("producer 3 does not exist", |header| header.producer.0 = 3),
        ("has confirmation_count 3", |header| header.confirmation_count += 1),
        ("has trade_count 3", |header| header.trade_count += 1),
        ("has leaf_count 8", |header| header.leaf_count += 1),
        ("has results_root", |header| header.results_root.0[0] ^= 1),
        ("has state_root", |header| header.state_root.0[0] ^= 1),
    ];
    for (expected, mutate) in cases {
        let mut signed_header = block.signed_header().clone();
        mutate(&mut signed_header.header);
        let block = Arc::new(Block::new(signed_header, batches.clone()).unwrap());
        let error = harness.validator.replay_block(&block).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!(harness.follower.apply_block(&block, results.clone()), Err(error));
    }
    assert_eq!(harness.validator.replay_block(&block), Ok(()));
}

#[test]
fn invalid_batch_fails_replay_and_is_omitted_by_the_builder() {
    let mut harness = Harness::default();
    let trades = harness.create_trades("t", 1);
    let sign_batch =
        |signer, expiry_slot| harness.sign_batches(signer, expiry_slot, &trades).remove(0);
    let [finalized, in_parent, valid] = [3, 3, 123].map(|expiry_slot| sign_batch(0, expiry_slot));
    let forged = Arc::new(Batch::new(sign_batch(0, 3).to_content(), valid.signature()));
    let cases = [
        ("does not verify", forged),
        ("neither a party nor an agent", sign_batch(2, 3)),
        ("expiry_slot 2 is before slot 3", sign_batch(0, 2)),
        ("expiry_slot 124 is more than", sign_batch(0, 124)),
        ("has already executed", finalized.clone()),
        ("has already executed", in_parent.clone()),
        ("has already executed", valid.clone()),
    ];
    harness.append_block(1, &[finalized]);
    let parent = harness.build_block(harness.get_view().block(), 2, &[in_parent]);
    harness.validator.replay_block(&parent).unwrap();
    for (expected, batch) in cases {
        let batches = vec![valid.clone(), batch];
        let block = harness.build_block(parent.to_ref(), 3, &batches);
        assert_eq!(block.batches(), &batches[..1]);
        let error = replay_with_batches(&mut harness, &block, batches);
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn size_limit_is_four_times_the_largest_of_fourteen_ancestors_within_base_and_maximum() {
    let parameters =
        Parameters { base_block_size: 1_000, max_block_size: 5_000, ..Default::default() };
    let mut harness = Harness::new(parameters, Amount(0));
    let trades = harness.create_trades("t", 5_001);
    // Each row has the number of preceding empty blocks and the limit.
    for (empty_count, limit) in [(0, 1_000), (0, 4_000), (13, 5_000), (14, 1_000)] {
        for _ in 0..empty_count {
            harness.append_block(harness.get_view().block().slot.0 + 1, &[]);
        }
        let parent = harness.get_view().block();
        let batches = harness.sign_batches(AGENT, 99, &trades[..=limit]);
        let block = harness.build_block(parent, parent.slot.0 + 1, &batches);
        assert_eq!(block.header().confirmation_count as usize, limit);
        let expected = InvalidBlock::TooManyConfirmations { confirmation_count: limit + 1, limit };
        assert_eq!(replay_with_batches(&mut harness, &block, batches), expected);
        harness.finalize_block(&block);
    }
}

#[test]
fn payload_over_the_byte_limit_is_rejected() {
    let parameters = Parameters { base_block_size: 500_000, ..Parameters::default() };
    let mut harness = Harness::new(parameters, Amount(0));
    let trades = harness.create_trades(&"𝄞".repeat(97), 280);
    let batches = (0..620).flat_map(|_| harness.sign_batches(0, 1, &trades)).collect();
    let block = harness.build_block(harness.get_view().block(), 1, &[]);
    assert!(matches!(
        replay_with_batches(&mut harness, &block, batches),
        InvalidBlock::TooManyBytes { .. }
    ));
}

#[test]
fn only_the_first_batch_may_exceed_the_leaders_size_limit() {
    let mut harness = Harness::default();
    let batches = [5, 3, 1]
        .map(|count| harness.sign_batches(0, 1, &harness.create_trades("t", count)))
        .concat();
    for (size_limit, expected) in [(0, 5), (5, 5), (6, 6), (8, 8), (9, 9)] {
        let block = harness.build_limited(harness.get_view().block(), 1, size_limit, &batches);
        assert_eq!(block.header().confirmation_count, expected);
    }
}

#[test]
fn forks_are_isolated_and_finalization_discards_the_others() {
    let mut harness = Harness::default();
    let genesis = harness.get_view();
    let trades = harness.create_trades("t", 1);
    let [first, second] = [(); 2].map(|()| harness.sign_batches(AGENT, 9, &trades));
    let left = harness.build_block(genesis.block(), 1, &first);
    let left_child = harness.build_block(left.to_ref(), 3, &second);
    let right = harness.build_block(genesis.block(), 2, &[]);
    let right_child = harness.build_block(right.to_ref(), 3, &first);
    let blocks = [&left, &left_child, &right, &right_child];
    assert_eq!(blocks.map(|block| block.header().trade_count), [1, 0, 0, 1]);
    blocks.iter().for_each(|block| harness.validator.replay_block(block).unwrap());

    harness.validator.discard_block(right.id());
    let unknown_parent =
        |parent: &Block| Err(ExecutionError::UnknownParent { parent_id: parent.id() });
    assert_eq!(harness.validator.replay_block(&right_child), unknown_parent(&right));
    harness.finalize_block(&right);
    assert_eq!(harness.validator.replay_block(&left_child), unknown_parent(&left));
    let identity = trades[0].to_identity();
    let earlier_view = harness.get_view();
    let view = harness.finalize_block(&right_child).view;
    let location = ResultLocation { height: Height(2), leaf_index: 5 };
    assert_eq!(view.find_trade(&identity), TradeStatus::Final(location));
    assert_eq!(earlier_view.find_trade(&identity), TradeStatus::Unknown);
}

#[test]
fn replay_ignores_index_entries_above_the_finalized_height() {
    let mut harness = Harness::default();
    let batches = harness.sign_batches(AGENT, 1, &harness.create_trades("t", 3));
    let block = harness.append_block(1, &batches).block;
    let mut restarted = Ledger::new(harness.fixture.chain.clone(), harness.producer_index.clone());
    assert_eq!(restarted.replay_block(&block), Ok(()));
}

#[test]
fn tampered_write_set_is_rejected() {
    let mut harness = Harness::default();
    let expiring = harness.create_trades("old", 2);
    harness.append_block(1, &harness.sign_batches(0, 1, &expiring));
    harness.run_until(GATE_SLOT);
    let mut trades = harness.create_trades("t", 3);
    trades.iter_mut().for_each(|trade| trade.delivery_start.0 += 1);
    let confirmations =
        [(0, &trades[..]), (0, &trades[..1]), (1, &trades[..2]), (1, &expiring[..])];
    let batches = confirmations
        .map(|(signer, trades)| harness.sign_batches(signer, GATE_SLOT, trades))
        .concat();
    let block = harness.build_block(harness.get_view().block(), GATE_SLOT, &batches);
    let results = harness.producer.finalize_block(block.id()).tree.results().clone();

    let mut forgeries = Vec::new();
    let mut add_forgery = |mutate: &dyn Fn(&mut BlockResults)| {
        forgeries.push(BlockResults::clone(&results));
        mutate(forgeries.last_mut().unwrap());
    };
    add_forgery(&|results| results.salt_seed.0[0] ^= 1);
    add_forgery(&|results| results.expired.clear());
    add_forgery(&|results| results.expired.reverse());
    add_forgery(&|results| results.expired[0].trade.price_per_mwh.0 += 1);
    add_forgery(&|results| results.outcomes.clear());
    add_forgery(&|results| results.outcomes.push(Outcome::Pending));
    let location = ResultLocation { height: Height(u64::MAX), leaf_index: u32::MAX };
    for index in 0..results.outcomes.len() {
        use Outcome::*;
        let refusals = [Duplicate(location), Conflict, Mismatch, QuotaExceeded, OutsideWindow];
        for outcome in [Pending, Settled, CreditRejected, Expired].into_iter().chain(refusals) {
            add_forgery(&|results| results.outcomes[index] = outcome);
            add_forgery(&|results| results.outcomes[index..].fill(outcome));
        }
    }
    for forgery in forgeries.into_iter().filter(|forgery| *forgery != *results) {
        let result = harness.follower.apply_block(&block, Arc::new(forgery.clone()));
        assert!(matches!(result, Err(ExecutionError::Invalid(_))), "{forgery:?}");
    }
    assert_eq!(harness.follower.apply_block(&block, results), Ok(()));
}

#[test]
fn old_batch_is_invalid_after_its_trade_was_pruned_refused_or_expired() {
    let cases = [
        (AGENT, 0, Outcome::Settled),
        (0, 0, Outcome::Pending),
        // The delivery is beyond the horizon at first, and within it from the next quarter-hour.
        (AGENT, 577, Outcome::OutsideWindow),
    ];
    for (signer, delivery_offset, outcome) in cases {
        let mut harness = Harness::default();
        let mut trades = harness.create_trades("t", 1);
        trades[0].delivery_start.0 += delivery_offset;
        let first_slot = QUARTER_HOUR - 1;
        let batches = harness.sign_batches(signer, first_slot + 100, &trades);
        assert_eq!(harness.append_block(first_slot, &batches).tree.results().outcomes, [outcome]);
        let balance = harness.get_balance(0);
        let pruning_slot = GATE_SLOT + 4 * QUARTER_HOUR;
        for (slot, expected) in [
            (first_slot + 1, "has already executed"),
            (first_slot + 100, "has already executed"),
            (first_slot + 101, "is before slot"),
            (GATE_SLOT, "is before slot"),
            (pruning_slot, "is before slot"),
            (pruning_slot + 1, "is before slot"),
        ] {
            let block = harness.build_block(harness.get_view().block(), slot, &batches);
            assert_eq!(block.batches(), []);
            let error = replay_with_batches(&mut harness, &block, batches.clone());
            assert!(error.to_string().contains(expected), "slot {slot}: {error}");
            harness.finalize_block(&block);
        }
        assert_eq!(harness.get_balance(0), balance);
    }
}
