//! Fills each part of the state up to its limit under the default parameters.

use hinterland_types::testing::get_utility_name;
use hinterland_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::driver::{Driver, SLOTS_PER_QUARTER_HOUR};

/// The hour after genesis in which the measurements start. The first positions expire at its end.
pub const CURRENT_HOUR: u32 = 168;
pub const LAST_HOUR: u32 = CURRENT_HOUR + 167;
/// The participant that holds the whole pool of pending confirmations.
pub const LARGEST_MEMBER: u16 = 0;

impl Driver {
    fn list_pairs(&self) -> Vec<[u16; 2]> {
        (0..self.member_count / 2).map(|index| [2 * index, 2 * index + 1]).collect()
    }

    /// Gives each member a position in each zone and quarter-hour of the 167 hours after `current_hour`.
    fn open_positions(&mut self, current_hour: u32) {
        self.slot = self.slot.max(Slot(u64::from(current_hour) * 4 * SLOTS_PER_QUARTER_HOUR));
        for pairs in self.list_pairs().chunks(MAX_ZONE_COUNT / self.count_zones()) {
            let mut trades = Vec::new();
            for (&pair, hour) in pairs.iter().flat_map(|pair| (1..168).map(move |h| (pair, h))) {
                for zone in 0..self.count_zones() {
                    let mut parties = pair;
                    parties.rotate_left((hour as usize + zone) % 2);
                    trades.push(self.create_trade(parties, zone, current_hour + hour));
                }
            }
            self.settle_trades(&trades);
        }
    }

    /// Settles one block with `round_count` trades per member, in random zones and hours.
    pub fn settle_rounds(&mut self, round_count: usize) {
        let mut random = ChaCha8Rng::seed_from_u64(self.slot.0);
        let trades =
            Vec::from_iter(self.list_pairs().repeat(round_count).into_iter().map(|pair| {
                let hour = random.random_range(CURRENT_HOUR + 3..=LAST_HOUR);
                self.create_trade(pair, random.random_range(0..self.count_zones()), hour)
            }));
        self.settle_trades(&trades);
    }

    /// Leaves each member with 29 unpaid obligations and 255 recent changes.
    pub fn fill_accounts(&mut self) {
        self.open_positions(0);
        self.open_positions(CURRENT_HOUR);
        for number in 1..MAX_UNPAID_OBLIGATION_COUNT {
            self.settle_rounds(1);
            self.apply_actions([create_cycle(&format!("cycle-{number}"))]);
        }
        (MAX_UNPAID_OBLIGATION_COUNT..=255).step_by(2).for_each(|_| self.settle_rounds(2));
    }

    /// Fills the pool, with a replacement and a mismatch under each of its identities.
    pub fn fill_pool(&mut self) {
        let parties = [LARGEST_MEMBER, LARGEST_MEMBER + 1];
        for _ in 0..100 {
            let mut trades =
                Vec::from_iter((0..5_000).map(|_| self.create_trade(parties, 0, LAST_HOUR)));
            for (party, intent) in
                [(0, Intent::Confirm), (0, Intent::Replace), (1, Intent::Confirm)]
            {
                trades.iter_mut().for_each(|trade| trade.price_per_mwh.0 += 1);
                self.append_block(&self.sign_trades(
                    get_utility_name(parties[party]),
                    intent,
                    &trades,
                ));
            }
        }
    }

    /// Fills the other members' shares of the pending confirmations, each in its own batch, and of the tombstones.
    pub fn fill_shares(&mut self) {
        let tombstone_count = 1_000_000 / MAX_PARTICIPANT_COUNT;
        let pending_count = 250_000 / MAX_PARTICIPANT_COUNT;
        for members in Vec::from_iter(2..self.member_count).chunks(48) {
            let mut batches = Vec::new();
            for &member in members {
                let (parties, signer) = ([member, 0], get_utility_name(member));
                let refused = Vec::from_iter(
                    (0..tombstone_count).map(|_| self.create_trade(parties, 0, LAST_HOUR + 24)),
                );
                batches.extend(self.sign_trades(signer, Intent::Confirm, &refused));
                for _ in 0..pending_count {
                    let trade = self.create_trade(parties, 0, LAST_HOUR);
                    batches.extend(self.sign_trades(signer, Intent::Confirm, &[trade]));
                }
            }
            self.append_block(&batches);
        }
    }
}

pub fn create_cycle(cycle: &str) -> AdminAction {
    AdminAction::CloseCycle { cycle: cycle.parse().unwrap(), value_date: DeliveryDay(22_000) }
}
