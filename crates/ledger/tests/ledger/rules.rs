//! The settlement rules, one case per row.

use hinterland_ledger::TradeStatus;
use hinterland_types::Outcome::*;
use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;

use crate::harness::{AGENT, GATE_SLOT, Harness, QUARTER_HOUR};

/// The amount of a fixture trade: 1 MWh at 50.00.
const TRADE_AMOUNT: i128 = 5_000_000;
/// The first result of the first block, after the summaries of the five participants.
const FIRST_RESULT: ResultLocation = ResultLocation { height: Height(1), leaf_index: 5 };

fn shift_delivery(trade: &Trade, offset: i32) -> Trade {
    let delivery_start = QuarterHour(trade.delivery_start.0.strict_add_signed(offset));
    Trade { delivery_start, ..trade.clone() }
}

#[test]
fn outcomes_follow_the_rules_within_a_block_and_across_blocks() {
    let parameters = Parameters { pending_quota: 1, ..Parameters::default() };
    let create_harness = || Harness::new(parameters.clone(), Amount(TRADE_AMOUNT));
    let fixture = create_harness().fixture;
    let trade = &fixture.create_trade("a", 0, 1);
    let second = &fixture.create_trade("b", 0, 1);
    let with_price = |price| Trade { price_per_mwh: Price(price), ..trade.clone() };
    let cheaper = &with_price(4_999);
    let too_expensive = &with_price(5_001);
    let negative = &with_price(-5_000);
    let too_negative = &with_price(-5_001);
    let free = &with_price(0);
    let reversed = &fixture.create_trade("a", 1, 0);
    let uppercase = &fixture.create_trade("A", 0, 1);
    let closed = &shift_delivery(trade, -96);
    let first_open = &shift_delivery(trade, -95);
    let last_open = &shift_delivery(trade, 576);
    let too_far = &shift_delivery(trade, 577);
    let duplicate = Duplicate(FIRST_RESULT);
    type Step<'a> = (u16, &'a Trade, Outcome);
    let cases: &[(&str, &[Step])] = &[
        ("match", &[(0, trade, Pending), (1, trade, Settled)]),
        ("one party twice", &[(1, trade, Pending), (1, trade, Pending)]),
        ("mismatch", &[(0, trade, Pending), (1, cheaper, Mismatch), (1, trade, Settled)]),
        (
            "no implicit replacement",
            &[
                (0, trade, Pending),
                (0, cheaper, Mismatch),
                (1, cheaper, Mismatch),
                (1, trade, Settled),
            ],
        ),
        ("duplicate", &[(AGENT, trade, Settled), (0, trade, duplicate), (AGENT, trade, duplicate)]),
        ("conflict", &[(AGENT, trade, Settled), (1, cheaper, Conflict)]),
        ("conflict before window", &[(AGENT, trade, Settled), (1, closed, Conflict)]),
        (
            "agent replaces pending",
            &[(0, cheaper, Pending), (AGENT, trade, Settled), (0, second, Pending)],
        ),
        ("direction is in the identity", &[(AGENT, trade, Settled), (AGENT, reversed, Settled)]),
        ("case is in the identity", &[(AGENT, free, Settled), (AGENT, uppercase, Settled)]),
        ("quota", &[(0, trade, Pending), (0, second, QuotaExceeded), (1, second, Pending)]),
        ("match at quota", &[(0, free, Pending), (1, second, Pending), (0, second, Settled)]),
        ("match frees quota", &[(0, trade, Pending), (1, trade, Settled), (0, second, Pending)]),
        ("gate", &[(AGENT, closed, OutsideWindow), (AGENT, first_open, Settled)]),
        ("horizon", &[(AGENT, too_far, OutsideWindow), (AGENT, last_open, Settled)]),
        (
            "window before replacement",
            &[(0, trade, Pending), (0, closed, OutsideWindow), (1, trade, Settled)],
        ),
        ("credit is cumulative", &[(AGENT, trade, Settled), (AGENT, second, CreditRejected)]),
        (
            "rejection is final",
            &[
                (AGENT, too_expensive, CreditRejected),
                (0, too_expensive, duplicate),
                (0, trade, Conflict),
            ],
        ),
        (
            "seller pays at a negative price",
            &[(AGENT, second, Settled), (AGENT, negative, Settled)],
        ),
        ("seller's credit", &[(AGENT, too_negative, CreditRejected)]),
        ("zero price needs no credit", &[(AGENT, second, Settled), (AGENT, free, Settled)]),
    ];
    for (name, steps) in cases {
        let (confirmations, expected): (Vec<_>, Vec<_>) =
            steps.iter().map(|&(signer, trade, outcome)| ((signer, trade), outcome)).unzip();
        assert_eq!(create_harness().submit_confirmations(1, &confirmations), expected, "{name}");
        let mut harness = create_harness();
        let submit_one = |(&step, slot)| harness.submit_confirmations(slot, &[step]);
        let outcomes: Vec<_> = confirmations.iter().zip(1..).flat_map(submit_one).collect();
        assert_eq!(outcomes, expected, "{name}, in separate blocks");
    }
}

#[test]
fn pending_confirmation_uses_one_quota_unit_per_40_bytes_of_its_trade_id() {
    let parameters = Parameters { pending_quota: 6, ..Parameters::default() };
    for (id_length, unit_count, accepted_count) in [(4, 1, 6), (40, 1, 6), (41, 2, 3), (400, 10, 1)]
    {
        let mut harness = Harness::new(parameters.clone(), Amount(TRADE_AMOUNT));
        let trades: Vec<_> = (0..7).map(|i| harness.create_sized_trade(i, id_length)).collect();
        let confirmations: Vec<_> = trades.iter().map(|trade| (0, trade)).collect();
        let expected = [vec![Pending; accepted_count], vec![QuotaExceeded; 7 - accepted_count]];
        assert_eq!(harness.submit_confirmations(1, &confirmations), expected.concat());
        assert_eq!(harness.get_pending_count(0), unit_count * accepted_count as u64);
        assert_eq!(harness.get_view().find_trade(&trades[6].to_identity()), TradeStatus::Unknown);

        // A replacement needs no quota, and a match releases the units of one confirmation.
        let confirmations = [(0, &trades[0]), (0, &trades[6]), (1, &trades[0])];
        let outcomes = harness.submit_confirmations(2, &confirmations);
        assert_eq!(outcomes, [Pending, QuotaExceeded, Settled]);
        assert_eq!(harness.get_pending_count(0), unit_count * (accepted_count as u64 - 1));
        assert_eq!(harness.submit_confirmations(3, &[(0, &trades[6])]), [Pending]);
        harness.run_until(GATE_SLOT);
        harness.append_block(GATE_SLOT, &[]);
        assert_eq!(harness.get_pending_count(0), 0);
    }
}

#[test]
fn final_result_is_retained_until_one_hour_after_gate_closure() {
    for gate_closure_min in [0, 5, 60] {
        let parameters = Parameters { gate_closure_min, ..Parameters::default() };
        let mut harness = Harness::new(parameters, Amount(10 * TRADE_AMOUNT));
        let gate_slot = GATE_SLOT - u64::from(gate_closure_min) * 120;
        let [trade, late] = &harness.create_trades("t", 2)[..] else { unreachable!() };
        let reused = &shift_delivery(trade, 96);
        harness.run_until(gate_slot - 1);
        assert_eq!(harness.submit_confirmations(gate_slot - 1, &[(AGENT, trade)]), [Settled]);
        let height = harness.get_view().block().height;
        assert_eq!(harness.submit_confirmations(gate_slot, &[(AGENT, late)]), [OutsideWindow]);
        let end_slot = gate_slot + 4 * QUARTER_HOUR;
        let retries = [(AGENT, trade), (AGENT, reused)];
        harness.run_until(end_slot - 1);
        assert_eq!(
            harness.submit_confirmations(end_slot - 1, &retries),
            [Duplicate(ResultLocation { height, ..FIRST_RESULT }), Conflict]
        );
        let entries = [(AGENT, trade), (AGENT, reused), (AGENT, &shift_delivery(trade, 97))];
        let outcomes = harness.submit_confirmations(end_slot, &entries);
        assert_eq!(outcomes, [OutsideWindow, Conflict, Settled]);
    }
}

#[test]
fn expiries_run_first_and_carry_over_beyond_the_cap() {
    let parameters = Parameters { base_block_size: 20_000, ..Parameters::default() };
    let mut harness = Harness::new(parameters, Amount(TRADE_AMOUNT));
    let trades = harness.create_trades("t", 10_001);
    harness.append_block(1, &harness.sign_batches(0, 1, &trades));
    harness.run_until(GATE_SLOT - 1);
    assert_eq!(harness.append_block(GATE_SLOT - 1, &[]).block.header().trade_count, 0);

    let first_block = harness.build_block(harness.get_view().block(), GATE_SLOT, &[]);
    harness.validator.replay_block(&first_block).unwrap();
    let view = harness.validator.finalize_block(first_block.id()).view;
    let is_pending =
        |trade: &&Trade| matches!(view.find_trade(&trade.to_identity()), TradeStatus::Pending(_));
    let carried = trades.iter().find(is_pending).unwrap();
    let expired = trades.iter().find(|trade| !is_pending(trade)).unwrap();

    let mut harness =
        Harness::new(harness.fixture.chain.parameters().clone(), Amount(TRADE_AMOUNT));
    harness.append_block(1, &harness.sign_batches(0, 1, &trades));
    harness.run_until(GATE_SLOT);
    let later = &shift_delivery(carried, 1);
    let confirmations = [(1, carried), (0, later), (AGENT, later), (1, expired)];
    let outcomes = harness.submit_confirmations(GATE_SLOT, &confirmations);
    assert!(
        matches!(outcomes[..], [OutsideWindow, Mismatch, Mismatch, Duplicate(_)]),
        "{outcomes:?}"
    );
    assert_eq!(first_block.header().trade_count, 10_000);
    let expected = Confirmation { submitter: carried.buyer, trade: carried.clone() };
    assert_eq!(harness.append_block(GATE_SLOT + 1, &[]).tree.results().expired, [expected]);
    assert_eq!(harness.get_view().prove_account(carried.buyer).unwrap().1.pending_count, 0);
}

#[test]
fn block_on_several_threads_sees_its_own_results_and_those_of_all_ancestors() {
    const COUNT: usize = 22_000;
    let parameters = Parameters { base_block_size: 200_000, ..Parameters::default() };
    let mut harness = Harness::new(parameters, Amount(100_000 * TRADE_AMOUNT));
    let [finalized, unfinalized, pending, new] =
        ["f", "u", "p", "n"].map(|prefix| harness.create_trades(prefix, COUNT));
    harness.append_block(1, &harness.sign_batches(AGENT, 9, &finalized));
    let batches =
        [(AGENT, &unfinalized), (0, &pending)].map(|(i, t)| harness.sign_batches(i, 9, t));
    let parent = harness.build_block(harness.get_view().block(), 2, &batches.concat());
    let groups =
        [(1, &finalized), (1, &unfinalized), (0, &new), (1, &pending), (1, &new), (0, &new)];
    let batches = groups.map(|(signer, trades)| harness.sign_batches(signer, 9, trades));
    let block = harness.build_block(parent.to_ref(), 3, &batches.concat());

    harness.finalize_block(&parent);
    let tree = harness.finalize_block(&block).tree;
    let list_duplicates = |trades: &[Trade]| {
        let locate = |trade: &Trade| match harness.get_view().find_trade(&trade.to_identity()) {
            TradeStatus::Final(location) => Duplicate(location),
            status => panic!("{} is {status:?}", trade.trade_id),
        };
        Vec::from_iter(trades.iter().map(locate))
    };
    let [first, second, last] = [&finalized, &unfinalized, &new].map(|t| list_duplicates(t));
    let expected = [first, second, vec![Pending; COUNT], vec![Settled; 2 * COUNT], last].concat();
    assert!(tree.results().outcomes == expected);
    assert_eq!(harness.get_balance(1), 4 * COUNT as i128 * TRADE_AMOUNT);
}

#[test]
fn confirmations_of_many_blocks_are_each_matched_once_and_only_in_their_fork() {
    let mut harness = Harness::default();
    let mut pending = Vec::new();
    let sizes = [2_000, 300, 60, 10, 1, 1, 1, 5, 40, 0, 0, 700, 3, 0, 0, 0, 0, 0];
    for (slot, size) in (1..).step_by(2).zip(sizes) {
        let matched: Vec<_> = pending.iter().step_by(3).cloned().collect();
        pending.retain(|trade| !matched.contains(trade));
        let abandoned = harness.sign_batches(1, slot, &pending);
        harness.build_block(harness.get_view().block(), slot, &abandoned);

        let added = harness.create_trades(&format!("{slot}-"), size);
        let batches = [(0, &added), (1, &matched)].map(|(i, t)| harness.sign_batches(i, 99, t));
        let tree = harness.append_block(slot + 1, &batches.concat()).tree;
        let expected = [vec![Pending; size], vec![Settled; matched.len()]].concat();
        assert_eq!(tree.results().outcomes, expected);
        pending.extend(added);

        let view = harness.get_view();
        let is_pending = |trade: &Trade| {
            matches!(view.find_trade(&trade.to_identity()), TradeStatus::Pending(_))
        };
        assert!(pending.iter().all(is_pending) && !matched.iter().any(is_pending));
        let proof = view.prove_account(get_utility_name(0)).unwrap().1;
        assert_eq!(proof.pending_count, pending.len() as u64);
    }
}

#[test]
fn quantity_is_spread_exactly_and_positions_are_dropped_after_seven_days() {
    for (duration_min, share) in [(15, 100), (30, 50), (60, 25)] {
        let mut harness = Harness::default();
        let trade = harness.fixture.create_trade("a", 0, 1);
        let trade = Trade { duration_min, quantity_mwh: Quantity(1), ..trade };
        harness.submit_confirmations(1, &[(AGENT, &trade)]);
        let create_position = |offset| Position {
            zone: trade.zone,
            delivery_start: QuarterHour(trade.delivery_start.0 + offset),
            net_quantity_mwh: Amount(share),
        };
        let expected: Vec<_> = (0..u32::from(duration_min / 15)).map(create_position).collect();
        harness.append_block(8 * GATE_SLOT - 1, &[]);
        assert_eq!(harness.list_positions(0), expected);
        harness.append_block(8 * GATE_SLOT, &[]);
        assert_eq!(harness.list_positions(0), expected[1..]);
        assert_eq!((harness.get_balance(0), harness.get_balance(1)), (-5_000, 5_000));
    }
}

#[test]
fn account_proof_rejects_any_other_account_or_positions() {
    let mut harness = Harness::default();
    let trades = harness.create_trades("t", 300);
    let trades: Vec<_> =
        trades.iter().zip(0..).map(|(t, offset)| shift_delivery(t, offset)).collect();
    harness.append_block(1, &harness.sign_batches(AGENT, 1, &trades));
    let recent = harness.sign_batches(AGENT, 2, &harness.create_trades("r", 2));
    let header = harness.append_block(2, &recent).block.header().clone();
    let (account, proof) = harness.get_view().prove_account(get_utility_name(0)).unwrap();
    assert_eq!(proof.recent_changes.len(), 2);
    type Mutation = fn(&mut Account, &mut AccountProof, &mut Vec<Position>);
    let is_accepted = |mutate: Mutation| {
        let mut account = account.clone();
        let mut proof = proof.clone();
        let mut positions = harness.list_positions(0);
        mutate(&mut account, &mut proof, &mut positions);
        proof
            .verify_positions(
                harness.fixture.chain.genesis_directory(),
                &header,
                &account,
                &positions,
            )
            .is_ok()
    };
    assert!(is_accepted(|_, _, _| {}));
    let mutations: &[Mutation] = &[
        |account, _, _| account.participant = get_utility_name(1),
        |account, _, _| account.cash_balance.0 += 1,
        |account, _, _| account.credit_limit.0 += 1,
        |_, proof, _| proof.salt.0[0] ^= 1,
        |_, proof, _| proof.pending_count += 1,
        |_, proof, _| proof.leaf_index += 1,
        |_, proof, _| proof.merkle_path[0].0[0] ^= 1,
        |_, proof, _| proof.internal_digest.0[0] ^= 1,
        |_, proof, _| proof.recent_changes.clear(),
        |_, proof, _| proof.recent_changes[0].duration_min = 0,
        |_, proof, positions| {
            proof.recent_changes[0].quantity_mwh.0 += 1;
            positions[0].net_quantity_mwh.0 += 100;
        },
        |_, _, positions| positions[0].net_quantity_mwh.0 = i128::MIN,
        |_, _, positions| {
            let zone = parse_name("zone-1");
            let net_quantity_mwh = Amount(0);
            positions.push(Position { zone, net_quantity_mwh, ..positions[0] });
        },
        |_, _, positions| positions.clear(),
        |_, _, positions| positions.truncate(299),
        |_, _, positions| *positions = vec![positions[0].clone(); 300],
        |_, _, positions| positions.push(positions[0].clone()),
        |_, _, positions| positions[3].net_quantity_mwh.0 += 1,
        |_, _, positions| positions[3].delivery_start.0 += 1_000,
        |_, _, positions| positions[3].zone = parse_name("zone-1"),
        |_, _, positions| positions[3].zone = parse_name("unknown"),
    ];
    for (index, &mutation) in mutations.iter().enumerate() {
        assert!(!is_accepted(mutation), "mutation {index}");
    }
}

#[test]
fn salts_depend_on_the_nonces_of_other_batches() {
    let prove_account = |skipped_nonce_count| {
        let mut harness = Harness::default();
        let trades = harness.create_trades("t", 1);
        (0..skipped_nonce_count).for_each(|_| drop(harness.sign_batches(AGENT, 1, &trades)));
        harness.submit_confirmations(1, &[(AGENT, &trades[0])]);
        harness.get_view().prove_account(get_utility_name(0)).unwrap()
    };
    let (account, proof) = prove_account(0);
    let (other_account, other_proof) = prove_account(1);
    assert_eq!(account, other_account);
    assert_ne!(proof.merkle_path[0], other_proof.merkle_path[0]);
    assert_ne!(proof.internal_digest, other_proof.internal_digest);
}
