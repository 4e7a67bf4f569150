//! Compares the ledger with the model after each block of random traffic.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_ledger::TradeStatus;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::generator::Generator;
use super::model::{CREDIT_LIMIT, Model, PARTICIPANTS, get_side, get_sign};
use super::*;
use crate::harness::QUARTER_HOUR;
use crate::snapshots::{export_snapshot, import_snapshot};

/// Compares the proven state with `model`, and with the sums of the participants' summaries.
fn check_state(harness: &Harness, header: &BlockHeader, model: &Model, feed_balances: &[i128]) {
    let view = harness.get_view();
    let (proof, books, cycles) =
        (view.prove_clearing().unwrap(), view.list_books(), view.list_cycles());
    assert_eq!(
        proof
            .verify(header)
            .and(proof.verify_all_books(&books))
            .and(proof.verify_all_cycles(&cycles)),
        Ok(())
    );
    let mut energy = BTreeMap::<_, i128>::new();
    let mut bank_balance = 0;
    for utility in PARTICIPANTS {
        let (name, headroom) = (get_utility_name(utility), harness.get_headroom(utility));
        assert_eq!(headroom.cash_balance.0, model.get_balance(name));
        assert_eq!(headroom.cash_balance.0, feed_balances[usize::from(utility)]);
        assert_eq!(headroom.headroom.0, model.get_headroom(name));
        bank_balance += headroom.cash_balance.0 + headroom.unpaid_to_participant.0
            - headroom.unpaid_from_participant.0;
        let obligations = harness.list_obligations(utility).into_iter().map(|o| {
            (o.cycle, get_sign(o.direction) * o.amount.0, get_sign(o.direction) * o.paid_amount.0)
        });
        assert!(obligations.eq(model.iter_obligations(name).map(|o| (
            o.cycle,
            o.amount,
            o.paid_amount
        ))));
        let paid = view.list_paid_obligations(utility.into());
        assert_eq!(books[usize::from(utility)].verify_paid_obligations(&paid), Ok(()));
        let cancellations = Vec::from_iter(view.iter_cancellations(utility.into()).cloned());
        assert_eq!(books[usize::from(utility)].verify_cancellations(&cancellations), Ok(()));
        let positions = harness.list_positions(utility).into_iter();
        let positions = BTreeMap::from_iter(
            positions.map(|p| ((p.delivery_start.0, p.zone), p.net_quantity_mwh.0)),
        );
        assert_eq!(positions, model.list_positions(name));
        positions.into_iter().for_each(|(key, net)| *energy.entry(key).or_default() += net);
    }
    assert!(energy.values().all(|&sum| sum == 0));
    assert_eq!(feed_balances.iter().sum::<i128>() + view.clearing_balance().0, 0);
    let payments = model.payments.iter().filter(|(.., is_reversed)| !is_reversed);
    assert_eq!(
        bank_balance,
        payments.map(|(row, ..)| get_sign(row.direction) * row.amount.0).sum()
    );
    assert!(cycles.iter().map(|cycle| cycle.cycle).eq(model.cycles.iter().copied()));
    for cycle in cycles {
        let lines = model.obligations.iter().filter(|o| o.cycle == cycle.cycle);
        assert_eq!(cycle.get_house_amount().0, lines.map(|o| o.amount).sum());
        let lines = view.list_cycle_lines(cycle.cycle).unwrap();
        assert_eq!(Cycle::compute_lines_digest(&lines), cycle.lines_digest);
    }
}

/// Returns the names of the outcomes that occurred.
fn run_seed(seed: u64) -> BTreeSet<String> {
    let mut harness = create_harness(CREDIT_LIMIT);
    let mut generator = Generator {
        random: ChaCha8Rng::seed_from_u64(seed),
        trade_count: 0,
        settlements: Vec::new(),
        bookings: Vec::new(),
    };
    let mut model = Model::default();
    let mut feed_balances = [0; FUND as usize + 1];
    let mut seen_outcomes = BTreeSet::new();
    harness.apply_action(open_house_account(FUND, CREDIT_LIMIT));
    let mut slot = 1;
    for _ in 0..60 {
        slot += match generator.random.random_range(0..40) {
            0 => generator.random.random_range(1..500 * QUARTER_HOUR),
            1..8 => generator.random.random_range(1..2 * QUARTER_HOUR),
            _ => 1,
        };
        model.now = QuarterHour::containing(harness.fixture.chain.get_slot_start(Slot(slot))).0;
        let trade_count = generator.random.random_range(0..10);
        let trades =
            Vec::from_iter((0..trade_count).map(|_| generator.create_trade(&harness, &model)));
        let mut actions = Vec::from([(); 2].map(|()| generator.create_action(&model)));
        actions.insert(
            generator.random.random_range(0..3),
            generator.create_correction(&harness, &model),
        );
        let batches =
            [harness.sign_batches(AGENT, slot, &trades), harness.wrap_actions(slot, &actions)];
        let Finalization { block, tree, view, .. } = harness.append_block(slot, &batches.concat());

        let results = tree.results();
        assert_eq!(
            results.outcomes,
            Vec::from_iter(trades.iter().map(|t| model.confirm_trade(t))),
            "seed {seed}"
        );
        let actions = Vec::from_iter(iter_transactions(block.batches()).map(|t| &t.action));
        let mut row_outcomes = Vec::new();
        let outcomes =
            Vec::from_iter(actions.iter().map(|a| model.execute_action(a, &mut row_outcomes)));
        assert_eq!(
            (&results.transaction_outcomes, &results.clearing.row_outcomes),
            (&outcomes, &row_outcomes),
            "seed {seed}"
        );
        for action in actions {
            if let AdminAction::SetRiskPrice(RiskPrice { zone, risk_price }) = action {
                model.risk_prices.insert(*zone, risk_price.0.into());
            }
        }
        seen_outcomes.extend(outcomes.iter().chain(&row_outcomes).map(ToString::to_string));
        seen_outcomes.extend(results.outcomes.iter().map(ToString::to_string));

        let leaves = results.iter_results(block.batches()).zip(results.get_first_result_index()..);
        for (result, leaf_index) in leaves.filter(|(result, _)| result.outcome == Outcome::Settled)
        {
            let location = ResultLocation { height: block.header().height, leaf_index };
            assert_eq!(
                view.find_trade(&result.trade.to_trade().to_identity()),
                TradeStatus::Final(location)
            );
            generator.settlements.push((result.trade.to_trade(), location));
        }

        let proof = harness.fixture.prove_finality(&block);
        for (index, balance) in feed_balances.iter_mut().enumerate() {
            let ProvenResults { summary, results, .. } =
                tree.prove_participant(index, proof.clone());
            let ParticipantSummary { participant, entries, .. } = summary.unwrap().summary;
            let settled = results.iter().filter(|result| result.outcome == Outcome::Settled);
            *balance -= settled
                .map(|r| get_side(&r.trade, participant) * r.trade.compute_amount().0)
                .sum::<i128>();
            *balance += entries.iter().map(|entry| entry.cash_change.0).sum::<i128>();
        }
        check_state(&harness, block.header(), &model, &feed_balances);
        // The validator continues from a snapshot, which lacks the derived values.
        if generator.random.random_ratio(1, 10) {
            let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
            harness.validator = import_snapshot(&harness, block.header(), &snapshot).unwrap();
        }
    }
    seen_outcomes
}

#[test]
fn random_trades_and_clearing_actions_match_the_model() {
    let seed_count = std::env::var("CLEARING_SEED_COUNT").map_or(30, |text| text.parse().unwrap());
    let seen_outcomes = BTreeSet::from_iter((0..seed_count).flat_map(run_seed));
    let expected = "already_cancelled already_recorded already_reversed applied credit_exceeded \
                    credit_rejected duplicate_reference name_in_use not_confirmed not_suspended \
                    obligation_exceeded settled suspended trade_id_in_use unknown_obligation";
    assert_eq!(Vec::from_iter(seen_outcomes).join(" "), expected);
}
