//! Random trades and clearing actions, compared with a model that recomputes everything from plain
//! lists, as `docs/clearing.md` defines it.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::TransactionOutcome::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::harness::QUARTER_HOUR;
use crate::snapshots::{export_snapshot, import_snapshot};

const UTILITY_COUNT: u16 = 4;
const CREDIT_LIMIT: i128 = 300 * UNIT;

/// Positive amounts are owed by the participant.
#[derive(Debug, Clone, Copy)]
struct ModelObligation {
    cycle: Name,
    participant: Name,
    amount: i128,
    paid_amount: i128,
}

#[derive(Default, Clone)]
struct Model {
    now: u32,
    trades: Vec<Trade>,
    /// Each with the part that paid an obligation, and whether it is reversed.
    payments: Vec<(PaymentRow, i128, bool)>,
    obligations: Vec<ModelObligation>,
    cycles: Vec<Name>,
    collateral: BTreeMap<Name, i128>,
    risk_prices: BTreeMap<Name, i128>,
}

fn get_sign(direction: PaymentDirection) -> i128 {
    if direction == FromParticipant { 1 } else { -1 }
}

fn get_side(trade: &Trade, participant: Name) -> i128 {
    i128::from(trade.buyer == participant) - i128::from(trade.seller == participant)
}

impl Model {
    fn iter_obligations(&self, participant: Name) -> impl Iterator<Item = &ModelObligation> {
        self.obligations.iter().filter(move |obligation| obligation.participant == participant)
    }

    /// Every unit that a participant has earned or paid is in exactly one cycle, or still open.
    fn get_balance(&self, participant: Name) -> i128 {
        let traded = self.trades.iter().map(|t| {
            -get_side(t, participant) * i128::from(t.quantity_mwh.0) * i128::from(t.price_per_mwh.0)
        });
        let payments = self
            .payments
            .iter()
            .filter(|(row, _, is_reversed)| row.participant == participant && !is_reversed);
        let paid = payments.map(|(row, ..)| get_sign(row.direction) * row.amount.0);
        let in_cycles = self.iter_obligations(participant).map(|o| o.amount - o.paid_amount);
        traded.chain(paid).chain(in_cycles).sum()
    }

    fn list_positions(&self, participant: Name) -> BTreeMap<(u32, Name), i128> {
        let mut positions = BTreeMap::new();
        for trade in &self.trades {
            let count = u32::from(trade.duration_min / 15);
            let share = i128::from(trade.quantity_mwh.0) * 100 / i128::from(count);
            for period in (trade.delivery_start.0..).take(count as usize) {
                *positions.entry((period, trade.zone)).or_default() +=
                    get_side(trade, participant) * share;
            }
        }
        positions.retain(|&(period, _), net| *net != 0 && period + 7 * 96 > self.now);
        positions
    }

    fn get_headroom(&self, participant: Name) -> i128 {
        let positions = self.list_positions(participant).into_iter();
        let short = positions.filter(|&((period, _), net)| period >= self.now && net < 0);
        let short: i128 =
            short.map(|((_, zone), net)| -net * self.risk_prices.get(&zone).unwrap_or(&0)).sum();
        let unpaid: i128 =
            self.iter_obligations(participant).map(|o| (o.amount - o.paid_amount).max(0)).sum();
        let exposure = unpaid + (short + 99) / 100 - self.get_balance(participant);
        CREDIT_LIMIT + self.collateral.get(&participant).unwrap_or(&0) - exposure
    }

    fn is_covered(&self, trade: &Trade) -> bool {
        if self.risk_prices.get(&trade.zone).is_none_or(|&price| price == 0) {
            let payer = if trade.price_per_mwh.0 < 0 { trade.seller } else { trade.buyer };
            return trade.compute_amount().0.abs() <= self.get_headroom(payer);
        }
        let mut next = self.clone();
        next.trades.push(trade.clone());
        [trade.buyer, trade.seller]
            .iter()
            .all(|&p| next.get_headroom(p) >= self.get_headroom(p).min(0))
    }

    fn confirm_trade(&mut self, trade: &Trade) -> Outcome {
        if !self.is_covered(trade) {
            return Outcome::CreditRejected;
        }
        self.trades.push(trade.clone());
        Outcome::Settled
    }

    fn find_obligation(&mut self, participant: Name, cycle: Name) -> Option<&mut ModelObligation> {
        self.obligations.iter_mut().find(|o| (o.participant, o.cycle) == (participant, cycle))
    }

    fn record_row(&mut self, row: &PaymentRow) -> TransactionOutcome {
        if let Some((earlier, ..)) =
            self.payments.iter().find(|(p, ..)| p.reference == row.reference)
        {
            return if earlier == row { AlreadyRecorded } else { DuplicateReference };
        }
        let (sign, amount) = (get_sign(row.direction), row.amount.0);
        let mut part = 0;
        if let Some(cycle) = row.cycle {
            let obligation = self.find_obligation(row.participant, cycle);
            let Some(obligation) = obligation.filter(|o| o.amount.signum() == sign) else {
                return UnknownObligation;
            };
            part = amount.min((obligation.amount - obligation.paid_amount).abs());
            if sign < 0 && part < amount {
                return ObligationExceeded;
            }
            obligation.paid_amount += sign * part;
        } else if sign < 0 && amount > self.get_headroom(row.participant) {
            return CreditExceeded;
        }
        self.payments.push((row.clone(), sign * part, false));
        Applied
    }

    fn close_cycle(&mut self, cycle: Name) -> TransactionOutcome {
        if self.cycles.contains(&cycle) {
            return NameInUse;
        }
        self.cycles.push(cycle);
        for participant in (0..UTILITY_COUNT).map(get_utility_name) {
            let payout_limit = self.get_headroom(participant).max(0);
            let amount = -self.get_balance(participant).min(payout_limit) / 1_000 * 1_000;
            let unpaid = self.iter_obligations(participant).filter(|o| o.paid_amount != o.amount);
            if amount != 0 && unpaid.count() < 30 {
                self.obligations.push(ModelObligation {
                    cycle,
                    participant,
                    amount,
                    paid_amount: 0,
                });
            }
        }
        Applied
    }

    fn reverse_payment(&mut self, reference: &PaymentReference) -> TransactionOutcome {
        let payment = self.payments.iter_mut().find(|(row, ..)| row.reference == *reference);
        let (row, part, is_reversed) = payment.expect("the generator names a recorded payment");
        if std::mem::replace(is_reversed, true) {
            return AlreadyReversed;
        }
        if let (participant, Some(cycle), part) = (row.participant, row.cycle, *part) {
            self.find_obligation(participant, cycle).unwrap().paid_amount -= part;
        }
        Applied
    }

    /// Returns the outcome, and adds those of the rows to `row_outcomes`. The caller sets risk prices.
    fn execute_action(
        &mut self,
        action: &AdminAction,
        row_outcomes: &mut Vec<TransactionOutcome>,
    ) -> TransactionOutcome {
        match *action {
            AdminAction::SetCollateral { participant, collateral } => {
                self.collateral.insert(participant, collateral.0);
            }
            AdminAction::CloseCycle { cycle, .. } => return self.close_cycle(cycle),
            AdminAction::RecordPayments { ref payments } => {
                row_outcomes.extend(payments.iter().map(|row| self.record_row(row)));
            }
            AdminAction::ReversePayment { ref reference, .. } => {
                return self.reverse_payment(reference);
            }
            AdminAction::SetRiskPrice(_) => {}
            _ => unreachable!("the generator has no {action:?}"),
        }
        Applied
    }
}

struct Generator {
    random: ChaCha8Rng,
    trade_count: usize,
}

impl Generator {
    fn choose_utility(&mut self) -> u16 {
        self.random.random_range(0..UTILITY_COUNT)
    }

    fn choose_zone(&mut self) -> String {
        format!("zone-{}", self.random.random_range(0..3))
    }

    fn create_trade(&mut self, harness: &Harness, model: &Model) -> Trade {
        self.trade_count += 1;
        let buyer = self.choose_utility();
        let seller = (buyer + self.random.random_range(1..UTILITY_COUNT)) % UTILITY_COUNT;
        Trade {
            zone: parse_name(&self.choose_zone()),
            delivery_start: QuarterHour(model.now + self.random.random_range(2..20)),
            duration_min: *[15, 30, 60].choose(&mut self.random).unwrap(),
            quantity_mwh: Quantity(self.random.random_range(1..2_000)),
            price_per_mwh: Price(self.random.random_range(-2_000..9_000)),
            ..harness.fixture.create_trade(&format!("t{}", self.trade_count), buyer, seller)
        }
    }

    fn create_row(&mut self, model: &Model) -> PaymentRow {
        let reference = format!("B{}", self.random.random_range(0..400));
        let direction = *[FromParticipant, ToParticipant].choose(&mut self.random).unwrap();
        let amount = self.random.random_range(1..20_000) * CENT.0;
        let row = create_row(self.choose_utility(), direction, amount, &reference, None);
        match (self.random.random_range(0..8), model.obligations.choose(&mut self.random)) {
            (0, _) => model.payments.choose(&mut self.random).map_or(row, |p| p.0.clone()),
            (1..3, Some(o)) => {
                PaymentRow { participant: o.participant, cycle: Some(o.cycle), ..row }
            }
            (3..7, Some(o)) => PaymentRow {
                participant: o.participant,
                cycle: Some(o.cycle),
                direction: if o.amount > 0 { FromParticipant } else { ToParticipant },
                amount: Amount(o.amount.abs()),
                ..row
            },
            _ => row,
        }
    }

    fn create_action(&mut self, model: &Model) -> AdminAction {
        match (self.random.random_range(0..10), model.payments.choose(&mut self.random)) {
            (0, _) => {
                set_collateral(self.choose_utility(), self.random.random_range(0..900 * UNIT))
            }
            (1, _) => {
                set_risk_price(&self.choose_zone(), self.random.random_range(-3_000..12_000).max(0))
            }
            (2..4, _) => close_cycle(&format!("c{}", self.random.random_range(0..60))),
            (4, Some((row, ..))) => reverse_payment(row),
            _ => {
                let row_count = self.random.random_range(1..5);
                AdminAction::RecordPayments {
                    payments: (0..row_count).map(|_| self.create_row(model)).collect(),
                }
            }
        }
    }
}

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
    for utility in 0..UTILITY_COUNT {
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
    let mut generator = Generator { random: ChaCha8Rng::seed_from_u64(seed), trade_count: 0 };
    let mut model = Model::default();
    let mut feed_balances = [0; UTILITY_COUNT as usize];
    let mut seen_outcomes = BTreeSet::new();
    let mut slot = 0;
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
        let actions = [(); 2].map(|()| generator.create_action(&model));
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
    let expected = "already_recorded already_reversed applied credit_exceeded credit_rejected \
                    duplicate_reference name_in_use obligation_exceeded settled unknown_obligation";
    assert_eq!(Vec::from_iter(seen_outcomes).join(" "), expected);
}
