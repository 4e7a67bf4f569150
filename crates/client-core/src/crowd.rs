//! How many clients act together with this one.
//!
//! With hundreds of members, requests and signatures cost the nodes more than trades do. All members also
//! meet a slow chain at once, so a reaction that is harmless in one client can keep the chain slow.

use std::time::Duration;

use hinterland_types::{BlockHeader, Chain, Slot};
use rand::{Rng, RngExt};

use crate::clock::{Now, get_slot_time};

const MIN_MEMBER_COUNT: u32 = 500;
/// About the CPU time that a node spends on a small batch and its trades.
const SPREAD_PER_MEMBER: Duration = Duration::from_micros(40);
/// A small block lowers the estimate by one part in this number, so it outlasts a stall's empty blocks.
const SIZE_DECAY_DIVISOR: u32 = 16;
/// A block is late this long after the next slot's start. By then a backup's block has arrived.
const LATE_MARGIN: Duration = Duration::from_millis(300);
/// This many requests of a batch need no pause, which gets it past the producers of a lost site.
const IMMEDIATE_REQUEST_COUNT: u32 = 3;
/// The bounds on the pause before each further one. It is random between half of it and all of it.
const MIN_RESEND_PAUSE: Duration = Duration::from_millis(250);
const MAX_RESEND_PAUSE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Crowd {
    member_count: u32,
    /// The confirmations of the largest recent block.
    block_size: u32,
}

impl Crowd {
    /// A block has one leaf per member, and one per trade with a final result.
    pub fn record_members(&mut self, header: &BlockHeader) {
        self.member_count = header.leaf_count.saturating_sub(header.trade_count);
    }

    pub fn record_block_size(&mut self, confirmation_count: u32) {
        let lowered = self.block_size - self.block_size.div_ceil(SIZE_DECAY_DIVISOR);
        self.block_size = confirmation_count.max(lowered);
    }

    pub fn count_members(&self) -> u32 {
        self.member_count
    }

    pub fn get_block_size(&self) -> u32 {
        self.block_size
    }

    fn is_large(&self) -> bool {
        self.member_count >= MIN_MEMBER_COUNT
    }

    /// Returns the time that a node needs for one batch of each member, if there are many.
    pub fn find_spread(&self) -> Option<Duration> {
        self.is_large().then(|| SPREAD_PER_MEMBER * self.member_count)
    }

    /// Returns whether there are many members, and the block of `slot` is late at `now`.
    pub fn is_late(&self, chain: &Chain, now: Now, slot: Slot) -> bool {
        self.is_large() && get_slot_time(chain, slot.next()) + LATE_MARGIN < now.estimate
    }

    /// Returns the least time from the latest of a small batch's `request_count` requests to the next.
    pub fn draw_resend_pause(&self, request_count: u32, random: &mut impl Rng) -> Duration {
        let doubling_count = request_count.checked_sub(IMMEDIATE_REQUEST_COUNT);
        let Some(doubling_count) = doubling_count.filter(|_| self.is_large()) else {
            return Duration::ZERO;
        };
        let pause = MAX_RESEND_PAUSE.min(MIN_RESEND_PAUSE * (1 << doubling_count.min(8)));
        random.random_range(pause / 2..=pause)
    }
}
