//! Seeded random traffic, checked against a naive model of the rules.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::process::Command;
use std::sync::Arc;

use hinterland_ledger::TradeStatus;
use hinterland_types::testing::FixtureConfig;
use hinterland_types::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::corrections::list_open_items;
use crate::harness::{AGENT, HOLD_BLOCK_COUNT, Harness, QUARTER_HOUR};

const CREDIT_LIMIT: i128 = 30_000_000;
const PENDING_QUOTA: usize = 12;
const GATE_CLOSURE_MS: u64 = 5 * 60_000;
const HOUR_MS: u64 = 3_600_000;
/// The distance between the timestamps of two blocks that have 5 s of empty slots between them.
const OUTAGE_MS: u64 = 5_500;

/// The time by which confirmations expire and results are retained.
#[derive(Default)]
struct ExpiryClock {
    has_operators: bool,
    time: u64,
    parent_time: u64,
    held_block_count: u64,
}

impl ExpiryClock {
    fn advance(&mut self, now: u64) {
        let is_outage = self.has_operators && now >= self.parent_time + OUTAGE_MS;
        if self.held_block_count == 0 {
            self.time = self.parent_time;
        } else if is_outage {
            self.time = self.time.max(now - 24 * HOUR_MS - GATE_CLOSURE_MS);
        }
        if is_outage {
            self.held_block_count = HOLD_BLOCK_COUNT;
        }
        match self.held_block_count {
            0 => self.time = now,
            _ => self.held_block_count -= 1,
        }
        self.parent_time = now;
    }
}

#[derive(Default)]
struct Model {
    expiry_clock: ExpiryClock,
    cash: BTreeMap<Name, i128>,
    positions: BTreeMap<(Name, QuarterHour, Name), i128>,
    pending: BTreeMap<TradeIdentity, Confirmation>,
    results: BTreeMap<TradeIdentity, (Trade, ResultLocation)>,
    settled: HashSet<Trade>,
    /// The party that withdrew the trade of the latest result.
    withdrawers: BTreeMap<ResultLocation, Name>,
    refused: BTreeMap<TradeIdentity, Trade>,
    /// A replacement's latest expiry since an identity became pending.
    corrections: BTreeMap<TradeIdentity, Slot>,
    /// The latest expiry of the other party's refused replacements.
    refused_corrections: BTreeMap<TradeIdentity, Slot>,
    /// The first expiry of the batch that first stored an identity's pending terms.
    pending_expiries: BTreeMap<TradeIdentity, Slot>,
    /// The terms that were stored or refused since the identity's last result, with `refuses_replace`.
    candidates: BTreeMap<TradeIdentity, HashMap<Trade, bool>>,
    /// The candidates of all results, and the terms that got `conflict`.
    superseded: HashMap<Trade, bool>,
    heads: BTreeMap<Name, BTreeMap<DeliveryDay, DayHead>>,
}

fn get_gate_closure(trade: &Trade) -> u64 {
    trade.delivery_start.start().0 - GATE_CLOSURE_MS
}

impl Model {
    fn execute(
        &mut self,
        now: u64,
        (submitter, intent, expiry_slot): (Name, Intent, Slot),
        trade: &Trade,
        location: ResultLocation,
    ) -> Outcome {
        let identity = trade.to_identity();
        let is_repetition = matches!(intent, Intent::RepeatReplace(_));
        let intent = if let Intent::RepeatConfirm(_) = intent { Intent::Confirm } else { intent };
        let mut is_suspended = false;
        if let Some((earlier, location)) = self.results.get(&identity)
            && self.expiry_clock.time < get_gate_closure(earlier) + HOUR_MS
        {
            let withdrawer = self.withdrawers.get(location);
            if earlier == trade && withdrawer.is_none_or(|&name| name == submitter) {
                return Outcome::Duplicate(*location);
            }
            if now < get_gate_closure(earlier) + HOUR_MS {
                return Outcome::Conflict;
            }
            is_suspended = true;
        }
        if now >= get_gate_closure(trade) || trade.delivery_start.start().0 > now + 24 * HOUR_MS {
            return Outcome::OutsideWindow;
        }
        let own = self.pending.get(&identity).filter(|pending| pending.submitter == submitter);
        let differs_from_own = own.is_some_and(|own| own.trade != *trade);
        if intent == Intent::Withdraw {
            if own.is_none() {
                return Outcome::NotPending;
            }
            if differs_from_own {
                return Outcome::Mismatch;
            }
            self.withdrawers.insert(location, submitter);
            self.record_result(trade, location);
            return Outcome::Withdrawn;
        }
        let pending = self.pending.get(&identity);
        let refuses_replace = self.superseded.get(trade);
        if refuses_replace
            .is_some_and(|&refuses_replace| refuses_replace || intent == Intent::Confirm)
            && pending.is_none_or(|pending| pending.trade != *trade)
        {
            return Outcome::Conflict;
        }
        if is_suspended {
            return Outcome::Suspended;
        }
        let is_held = pending.is_some_and(|pending| now >= get_gate_closure(&pending.trade));
        let has_later_terms = self.corrections.get(&identity).is_some_and(|&c| expiry_slot < c)
            || (is_repetition && own.is_some() && expiry_slot < self.pending_expiries[&identity]);
        if is_held || ((intent == Intent::Confirm || has_later_terms) && differs_from_own) {
            if own.is_none() && trade.has_party(submitter) {
                self.record_mismatch(trade, intent, expiry_slot);
            }
            return Outcome::Mismatch;
        }
        if trade.has_party(submitter) {
            let own_count = self.pending.values().filter(|p| p.submitter == submitter).count();
            if pending.is_none() && own_count == PENDING_QUOTA {
                return Outcome::QuotaExceeded;
            }
            if pending.is_none_or(|pending| pending.submitter == submitter) {
                if pending.is_none() || differs_from_own {
                    self.pending_expiries.insert(identity.clone(), expiry_slot);
                }
                self.pending.insert(identity, Confirmation { submitter, trade: trade.clone() });
                return Outcome::Pending;
            }
            if pending.is_some_and(|pending| pending.trade != *trade)
                || self.refused_corrections.get(&identity).is_some_and(|&c| expiry_slot < c)
            {
                self.record_mismatch(trade, intent, expiry_slot);
                return Outcome::Mismatch;
            }
        }
        self.record_result(trade, location);
        self.settle(trade)
    }

    fn record_mismatch(&mut self, trade: &Trade, intent: Intent, expiry_slot: Slot) {
        let identity = trade.to_identity();
        if self.refused_corrections.get(&identity).is_none_or(|&c| c <= expiry_slot) {
            if intent != Intent::Confirm {
                self.refused_corrections.insert(identity.clone(), expiry_slot);
            }
            self.refused.insert(identity, trade.clone());
        }
    }

    fn record_result(&mut self, trade: &Trade, location: ResultLocation) {
        let identity = trade.to_identity();
        self.pending.remove(&identity);
        self.refused.remove(&identity);
        self.corrections.remove(&identity);
        self.refused_corrections.remove(&identity);
        self.pending_expiries.remove(&identity);
        for (terms, refuses_replace) in self.candidates.remove(&identity).unwrap_or_default() {
            *self.superseded.entry(terms).or_default() |= refuses_replace;
        }
        self.results.insert(identity, (trade.clone(), location));
    }

    fn settle(&mut self, trade: &Trade) -> Outcome {
        let amount = trade.compute_amount().0;
        let sides = [(trade.buyer, 1), (trade.seller, -1)];
        if sides
            .iter()
            .any(|(party, sign)| self.cash.get(party).unwrap_or(&0) - sign * amount < -CREDIT_LIMIT)
        {
            return Outcome::CreditRejected;
        }
        assert!(self.settled.insert(trade.clone()), "{trade:?} settled twice");
        for (party, sign) in sides {
            *self.cash.entry(party).or_default() -= sign * amount;
            for offset in 0..u32::from(trade.duration_min / 15) {
                let key = (party, QuarterHour(trade.delivery_start.0 + offset), trade.zone);
                *self.positions.entry(key).or_default() +=
                    sign * i128::from(trade.quantity_mwh.0) * 1_500
                        / i128::from(trade.duration_min);
            }
        }
        Outcome::Settled
    }

    fn check_block(&mut self, now: u64, block: &Block, results: &BlockResults) {
        let mut location = ResultLocation { height: block.header().height, leaf_index: 5 };
        self.expiry_clock.advance(now);
        let expiry_time = self.expiry_clock.time;
        for expired in &results.expired {
            let identity = expired.trade.to_identity();
            assert!(expiry_time >= get_gate_closure(&expired.trade));
            assert_eq!(self.pending.get(&identity), Some(expired));
            self.record_result(&expired.trade, location);
            location.leaf_index += 1;
        }
        assert!(
            self.pending.values().all(|pending| expiry_time < get_gate_closure(&pending.trade))
        );
        for (batch, &outcome) in block.batches().iter().zip(&results.outcomes) {
            let expiry_slot = match batch.intent() {
                Intent::RepeatReplace(slot) | Intent::RepeatConfirm(slot) => {
                    slot.min(batch.expiry_slot())
                }
                _ => batch.expiry_slot(),
            };
            let submitter = (batch.signer(), batch.intent(), expiry_slot);
            let trade = batch.get_trade(0);
            assert_eq!(
                outcome,
                self.execute(now, submitter, &trade.to_trade(), location),
                "{trade:?}"
            );
            let trade = trade.to_trade();
            let is_correction =
                matches!(batch.intent(), Intent::Replace | Intent::RepeatReplace(_));
            if outcome == Outcome::Pending && is_correction {
                let expiry = self.corrections.entry(trade.to_identity()).or_insert(Slot(0));
                *expiry = expiry_slot.max(*expiry);
            }
            let pending = self.pending.get(&trade.to_identity());
            let is_overdue = pending.is_some_and(|p| now >= get_gate_closure(&p.trade) + HOUR_MS);
            match outcome {
                _ if batch.intent() == Intent::Withdraw || is_overdue => {}
                Outcome::Pending
                | Outcome::Suspended
                | Outcome::Mismatch
                | Outcome::OutsideWindow
                | Outcome::QuotaExceeded => {
                    let refuses_replace = outcome == Outcome::Pending || is_correction;
                    let candidates = self.candidates.entry(trade.to_identity()).or_default();
                    *candidates.entry(trade).or_default() |= refuses_replace;
                }
                Outcome::Conflict => *self.superseded.entry(trade).or_default() |= is_correction,
                _ => {}
            }
            location.leaf_index += u32::from(outcome != Outcome::Pending);
        }
        self.positions.retain(|key, net| *net != 0 && now < key.1.start().0 + 7 * 24 * HOUR_MS);
        self.extend_heads(now, block, results);
    }

    /// Follows the byte format in `docs/internals/state-commitment.md`, without the library's implementation.
    fn extend_heads(&mut self, now: u64, block: &Block, results: &BlockResults) {
        let mut links = BTreeMap::<_, Vec<(u8, Hash)>>::new();
        let results = results.iter_results(block.batches());
        for ResultRef { trade, .. } in results.filter(|r| r.outcome == Outcome::Settled) {
            let day = DeliveryDay((trade.delivery_start.start().0 / (24 * HOUR_MS)) as u32);
            let digest = TradeDigests::new([trade].into_iter()).trades[0];
            for party in [*trade.buyer, *trade.seller] {
                links.entry((party, day)).or_default().push((0, digest));
            }
        }
        let height = block.header().height;
        for ((party, day), events) in links {
            let head = self.heads.entry(party).or_default().entry(day).or_insert(DayHead {
                day,
                head: Hash::ZERO,
                event_count: 0,
                first_height: height,
                last_height: height,
            });
            head.head = Hash::of_bytes(&encode(&(11u8, head.head, height.0, now, &events)));
            head.event_count += events.len() as u64;
            head.last_height = height;
        }
    }

    fn check_state(&self, harness: &Harness, header: &BlockHeader) {
        let view = harness.get_view();
        let chain = &harness.fixture.chain;
        let mut cash_sum = 0;
        let mut position_sums = BTreeMap::new();
        let mut all_positions = BTreeMap::new();
        for &DirectoryEntry { name, .. } in chain.genesis_directory().participants() {
            let (account, proof) = view.prove_account(name).unwrap();
            let positions = view.list_positions(name).unwrap();
            proof
                .verify_positions(chain.genesis_directory(), header, &account, &positions)
                .unwrap();
            assert_eq!(account.cash_balance.0, self.cash.get(&name).copied().unwrap_or(0));
            let proof = view.prove_heads(name).unwrap();
            proof.verify(header, name).unwrap();
            let heads = self.heads.get(&name).into_iter().flat_map(BTreeMap::values);
            assert_eq!(proof.heads, Vec::from_iter(heads.copied()));
            cash_sum += account.cash_balance.0;
            for Position { zone, delivery_start, net_quantity_mwh } in positions {
                *position_sums.entry((zone, delivery_start)).or_insert(0) += net_quantity_mwh.0;
                all_positions.insert((name, delivery_start, zone), net_quantity_mwh.0);
            }
        }
        assert_eq!(all_positions, self.positions);
        assert!(cash_sum == 0 && position_sums.values().all(|&sum| sum == 0));
        for (identity, pending) in &self.pending {
            assert_eq!(view.find_trade(identity), TradeStatus::Pending(pending.clone()));
        }
        for utility in 0..4 {
            let mut items = list_open_items(&view, utility).0;
            items.sort_by_key(|item| item.trade.to_identity());
            let name = testing::get_utility_name(utility);
            let expected = self.pending.iter().filter(|(_, pending)| pending.trade.has_party(name));
            let expected = expected.map(|(identity, Confirmation { submitter, trade })| {
                OpenItem::new(*submitter, trade.clone(), self.refused.get(identity).cloned())
            });
            assert_eq!(items, Vec::from_iter(expected));
        }
    }
}

/// Returns a new trade or, more often, one from `history`.
fn draw_trade(
    random: &mut ChaCha8Rng,
    harness: &Harness,
    now: Timestamp,
    history: &[Trade],
) -> Trade {
    let window = if random.random() { 30 } else { history.len() };
    let earlier = history[history.len().saturating_sub(window)..].choose(random);
    if let Some(earlier) = earlier.filter(|_| random.random_bool(0.6)) {
        return earlier.clone();
    }
    let buyer = random.random_range(0..4);
    let seller = (buyer + random.random_range(1..4)) % 4;
    let offset = *[0, 1, 1, 2, 3, 5, 8, 96, 97].choose(random).unwrap();
    Trade {
        zone: harness.fixture.chain.genesis_directory().zones()[random.random_range(0..3)],
        delivery_start: QuarterHour(QuarterHour::containing(now).0 + offset),
        duration_min: [15, 30, 60][random.random_range(0..3)],
        quantity_mwh: Quantity(random.random_range(1..4) * 501),
        price_per_mwh: Price(random.random_range(-3..6) * 2_001),
        ..harness.fixture.create_trade(&random.random_range(0..25).to_string(), buyer, seller)
    }
}

/// Runs random traffic, and returns the last header and the outcome of each result. With
/// `has_operators`, the gaps between its blocks start expiry holds.
pub fn run_traffic(
    seed: u64,
    block_count: usize,
    has_operators: bool,
) -> (Harness, BlockHeader, Vec<String>) {
    let parameters = Parameters {
        pending_quota: PENDING_QUOTA as u32,
        gate_closure_min: 5,
        delivery_horizon_days: 1,
        ..Parameters::default()
    };
    let credit_limit = Amount(CREDIT_LIMIT);
    let config = FixtureConfig { parameters, credit_limit, has_operators, ..Default::default() };
    let mut harness = Harness::from_config(&config);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let parent_time = harness.fixture.chain.get_slot_start(Slot(0)).0;
    let expiry_clock = ExpiryClock { has_operators, parent_time, ..Default::default() };
    let mut model = Model { expiry_clock, ..Default::default() };
    let mut history = Vec::new();
    let mut old_batches = Vec::<Arc<Batch>>::new();
    let mut tip = harness.get_view().block();
    let mut unfinalized = Vec::new();
    let mut last_header = None;
    let mut outcome_names = Vec::new();
    for remaining_count in (0..block_count).rev() {
        let gaps = [
            (1, 60),
            (50, 20),
            (QUARTER_HOUR / 3, 20),
            (5 * QUARTER_HOUR, 3),
            (340 * QUARTER_HOUR, 1),
        ];
        let slot = tip.slot.0 + gaps.choose_weighted(&mut random, |gap| gap.1).unwrap().0;
        let now = harness.fixture.chain.get_slot_start(Slot(slot));
        let mut batches = Vec::new();
        for _ in 0..random.random_range(0..25) {
            let trade = draw_trade(&mut random, &harness, now, &history);
            let get_index = |name| {
                harness.fixture.chain.genesis_directory().find_participant_index(name).unwrap()
                    as u16
            };
            let signer = [get_index(trade.buyer), get_index(trade.seller), AGENT]
                [random.random_range(0..5) / 2];
            // The intent draws no random number, so a seed's trades do not depend on it.
            let intents = [
                Intent::Replace,
                Intent::Confirm,
                Intent::Replace,
                Intent::Confirm,
                Intent::Withdraw,
                Intent::RepeatReplace(Slot(slot + history.len() as u64 % 100)),
                Intent::RepeatConfirm(Slot(slot + history.len() as u64 % 100)),
            ];
            let entry = (signer, intents[history.len() % intents.len()], &trade);
            batches.push(harness.sign_intent(slot + random.random_range(0..=120), entry));
            history.push(trade);
        }
        let repeated = old_batches.iter().rev().step_by(7).take(10);
        let candidates: Vec<_> = repeated.chain(&batches).cloned().collect();
        let block = harness.build_block(tip, slot, &candidates);
        assert_eq!(block.batches(), batches);
        old_batches.extend(batches);
        tip = block.to_ref();
        unfinalized.push(block);
        if remaining_count > 0 && random.random() {
            continue;
        }
        for block in unfinalized.drain(..) {
            let tree = harness.finalize_block(&block).tree;
            let header = block.header();
            model.check_block(
                harness.fixture.chain.get_slot_start(header.slot).0,
                &block,
                tree.results(),
            );
            model.check_state(&harness, header);
            outcome_names.extend(
                tree.results().iter_results(block.batches()).map(|r| r.outcome.to_string()),
            );
            last_header = Some(header.clone());
        }
    }
    (harness, last_header.unwrap(), outcome_names)
}

#[test]
fn ledger_agrees_with_the_model() {
    // Only a hold suspends an identity.
    for (has_operators, result_count) in [(true, 11), (false, 10)] {
        let names: HashSet<_> =
            (0..12).flat_map(|seed| run_traffic(seed, 250, has_operators).2).collect();
        assert_eq!(names.len(), result_count, "the traffic produces every result: {names:?}");
    }
}

/// Every hash map has its own random seed, so the two runs iterate in different orders.
#[test]
fn same_input_gives_the_same_header() {
    let (_, header, outcome_names) = run_traffic(100, 60, true);
    let settled_count = outcome_names.iter().filter(|name| *name == "settled").count();
    assert!(2 * settled_count < outcome_names.len(), "most trades must be rejected or refused");
    assert_eq!(header, run_traffic(100, 60, true).1);
    println!("block_id {}", header.compute_id());
}

/// Hash seeds also have a component that is constant within a process.
#[test]
fn separate_processes_compute_the_same_header() {
    let arguments = ["--exact", "model::same_input_gives_the_same_header", "--nocapture"];
    let output = Command::new(std::env::current_exe().unwrap()).args(arguments).output().unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    let expected = format!("block_id {}", run_traffic(100, 60, true).1.compute_id());
    assert!(stdout.contains(&expected), "expected {expected} in: {stdout}");
}
