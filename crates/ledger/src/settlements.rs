//! The settlements of one block. Execution appends them to one list, and the positions and the day
//! heads of each party read theirs when the block is committed.

use std::borrow::Cow;

use hinterland_types::{DeliveryDay, Hash, HeadEvent, PositionChange, Quantity};

/// It has one array per reader, because each party's settlements are scattered over the whole block.
pub(crate) struct SettlementLog {
    /// The change of the buyer's position.
    purchases: Vec<PositionChange>,
    /// That of a cancellation is not read.
    trade_digests: Vec<Hash>,
    keys: Vec<SettlementKey>,
}

#[derive(Clone, Copy)]
struct SettlementKey {
    /// The participant indexes of the buyer and the seller.
    parties: [u32; 2],
    /// [`NO_DAY`] for a cancellation, which no day head absorbs.
    day: DeliveryDay,
}

/// No delivery has it, because a day has 96 quarter-hours.
const NO_DAY: DeliveryDay = DeliveryDay(u32::MAX);

impl SettlementLog {
    pub fn with_capacity(capacity: usize) -> Self {
        Self {
            purchases: Vec::with_capacity(capacity),
            trade_digests: Vec::with_capacity(capacity),
            keys: Vec::with_capacity(capacity),
        }
    }

    /// The first of `parties` gets `purchase`, the second its opposite, and both get `event` on the
    /// day of its delivery.
    #[inline(always)]
    pub fn push(
        &mut self,
        parties: [usize; 2],
        purchase: PositionChange,
        event: Option<HeadEvent>,
    ) {
        let (day, trade_digest) = match event {
            Some(HeadEvent::Settlement(digest)) => {
                (DeliveryDay::containing(purchase.delivery_start), digest)
            }
            None => (NO_DAY, Hash::ZERO),
        };
        self.purchases.push(purchase);
        self.trade_digests.push(trade_digest);
        self.keys.push(SettlementKey { parties: parties.map(|index| index as u32), day });
    }

    /// Sorts the sides of the settlements by party, with a counting sort.
    pub fn group_by_party(self, participant_count: usize) -> PartySettlements {
        let mut offsets = vec![0_u32; participant_count + 2];
        for party in self.keys.iter().flat_map(|key| key.parties) {
            offsets[party as usize + 2] += 1;
        }
        (2..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        let mut sides = vec![Side { day: NO_DAY, number: 0 }; 2 * self.keys.len()];
        for (&SettlementKey { parties, day }, index) in self.keys.iter().zip(0..) {
            for (party, number) in parties.into_iter().zip([2 * index, 2 * index + 1]) {
                let offset = &mut offsets[party as usize + 1];
                sides[*offset as usize] = Side { day, number };
                *offset += 1;
            }
        }
        PartySettlements { log: self, offsets, sides }
    }
}

#[derive(Clone, Copy)]
struct Side {
    day: DeliveryDay,
    /// Twice the index of a settlement, plus 1 for its seller.
    number: u32,
}

pub(crate) struct PartySettlements {
    log: SettlementLog,
    /// Where the sides of each participant start.
    offsets: Vec<u32>,
    sides: Vec<Side>,
}

impl PartySettlements {
    fn get_sides(&self, participant_index: usize) -> &[Side] {
        let [start, end] = [0, 1].map(|offset| self.offsets[participant_index + offset] as usize);
        &self.sides[start..end]
    }

    pub fn count_all_changes(&self) -> usize {
        self.sides.len()
    }

    pub fn count_changes(&self, participant_index: usize) -> usize {
        self.get_sides(participant_index).len()
    }

    pub fn has_party(&self, participant_index: usize) -> bool {
        !self.get_sides(participant_index).is_empty()
    }

    /// Returns the changes of the participant's positions, in order of execution.
    pub fn list_changes(&self, participant_index: usize) -> Vec<PositionChange> {
        let get_change = |&Side { number, .. }: &Side| {
            let purchase = self.log.purchases[number as usize / 2];
            let sign = 1 - 2 * i64::from(number % 2);
            PositionChange { quantity_mwh: Quantity(sign * purchase.quantity_mwh.0), ..purchase }
        };
        self.get_sides(participant_index).iter().map(get_change).collect()
    }

    /// Calls `visit` for each day of the participant in ascending order, with the events in order of
    /// execution.
    pub fn visit_days(
        &self,
        participant_index: usize,
        mut visit: impl FnMut(DeliveryDay, &[HeadEvent]),
    ) {
        let mut sides = Cow::Borrowed(self.get_sides(participant_index));
        if !sides.is_sorted_by_key(|side| side.day) {
            sides.to_mut().sort_by_key(|side| side.day);
        }
        let get_event =
            |side: &Side| HeadEvent::Settlement(self.log.trade_digests[side.number as usize / 2]);
        let events = Vec::from_iter(sides.iter().map(get_event));
        let mut events = &events[..];
        for sides in sides.chunk_by(|left, right| left.day == right.day) {
            let day_events = events.split_off(..sides.len()).expect("each side has an event");
            if sides[0].day != NO_DAY {
                visit(sides[0].day, day_events);
            }
        }
    }
}
