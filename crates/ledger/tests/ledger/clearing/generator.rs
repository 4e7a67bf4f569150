//! Random trades and clearing actions.

use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::model::{Model, UTILITY_COUNT};
use super::*;

pub struct Generator {
    pub random: ChaCha8Rng,
    pub trade_count: usize,
    /// Every trade that has settled.
    pub settlements: Vec<(Trade, ResultLocation)>,
    pub bookings: Vec<Trade>,
}

impl Generator {
    fn choose_utility(&mut self) -> u16 {
        self.random.random_range(0..UTILITY_COUNT)
    }

    fn choose_zone(&mut self) -> String {
        format!("zone-{}", self.random.random_range(0..3))
    }

    pub fn create_trade(&mut self, harness: &Harness, model: &Model) -> Trade {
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

    /// Returns a trade between utility 3 and `other`, which may be past, or one that was proposed before.
    fn create_booking(&mut self, harness: &Harness, model: &Model, other: u16) -> Trade {
        if let Some(earlier) = self.bookings.last().filter(|_| self.random.random_ratio(1, 5)) {
            return earlier.clone();
        }
        let mut parties = [3, other].map(get_utility_name);
        parties.rotate_left(self.random.random_range(0..2));
        let mut trade =
            Trade { buyer: parties[0], seller: parties[1], ..self.create_trade(harness, model) };
        trade.delivery_start.0 -= [0, 10, 7 * 96 + 10].choose(&mut self.random).unwrap();
        self.bookings.push(trade.clone());
        trade
    }

    pub fn create_correction(&mut self, harness: &Harness, model: &Model) -> AdminAction {
        let other = *[0, 1, FUND].choose(&mut self.random).unwrap();
        match (self.random.random_range(0..12), self.settlements.choose(&mut self.random).cloned())
        {
            (0, _) => suspend_utility(3),
            (1, _) => AdminAction::ReinstateParticipant { participant: get_utility_name(3) },
            (2..5, _) => {
                let trades = [(); 3].map(|()| self.create_booking(harness, model, other));
                close_out(3, self.random.random_bool(0.5).then_some(0), &trades)
            }
            (5..9, Some((trade, location))) => {
                let replacement = Some(self.create_booking(harness, model, other));
                let replacement =
                    replacement.filter(|new| *new != trade && self.random.random_bool(0.5));
                cancel_trade(&trade, location, replacement.as_ref())
            }
            _ => {
                let PaymentRow { participant, direction, amount, reference, cycle, .. } =
                    self.create_row(model);
                let amount = direction.get_cash_change(amount);
                let fund_row = TransferRow {
                    participant: get_utility_name(FUND),
                    amount: Amount(-amount.0),
                    cycle: None,
                };
                AdminAction::PostEntries {
                    reference,
                    entries: vec![fund_row, TransferRow { participant, amount, cycle }],
                }
            }
        }
    }

    pub fn create_action(&mut self, model: &Model) -> AdminAction {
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
