//! The settlements of one block. Execution appends them to one list, and the positions and the day
//! heads of each party read theirs when the block is committed.

use hinterland_types::{DeliveryDay, HeadEvent, PositionChange, Quantity};

struct Settlement {
    /// Absent for a cancellation.
    event: Option<HeadEvent>,
    /// The change of the buyer's position.
    purchase: PositionChange,
    /// The participant indexes of the buyer and the seller.
    parties: [u32; 2],
}

pub(crate) struct SettlementLog(Vec<Settlement>);

impl SettlementLog {
    pub fn with_capacity(capacity: usize) -> Self {
        Self(Vec::with_capacity(capacity))
    }

    /// The first of `parties` gets `purchase`, the second its opposite, and both get `event` on the
    /// day of its delivery.
    #[inline]
    pub fn push(
        &mut self,
        parties: [usize; 2],
        purchase: PositionChange,
        event: Option<HeadEvent>,
    ) {
        self.0.push(Settlement { event, purchase, parties: parties.map(|index| index as u32) });
    }

    /// Sorts the sides of the settlements by party, with a counting sort.
    pub fn group_by_party(self, participant_count: usize) -> PartySettlements {
        let iter_parties = || self.0.iter().flat_map(|s| s.parties.map(|index| index as usize));
        let mut offsets = vec![0_u32; participant_count + 2];
        iter_parties().for_each(|party| offsets[party + 2] += 1);
        (2..offsets.len()).for_each(|index| offsets[index] += offsets[index - 1]);
        let mut sides = vec![Side(0); 2 * self.0.len()];
        iter_parties().enumerate().for_each(|(side_index, party)| {
            sides[offsets[party + 1] as usize] = Side(side_index as u32);
            offsets[party + 1] += 1;
        });
        PartySettlements { settlements: self.0, offsets, sides }
    }
}

/// Twice the index of a settlement, plus 1 for its seller.
#[derive(Clone, Copy)]
struct Side(u32);

pub(crate) struct PartySettlements {
    settlements: Vec<Settlement>,
    /// Where the sides of each participant start.
    offsets: Vec<u32>,
    sides: Vec<Side>,
}

impl PartySettlements {
    fn get_sides(&self, participant_index: usize) -> &[Side] {
        let [start, end] = [0, 1].map(|offset| self.offsets[participant_index + offset] as usize);
        &self.sides[start..end]
    }

    pub fn has_party(&self, participant_index: usize) -> bool {
        !self.get_sides(participant_index).is_empty()
    }

    /// Returns the changes of the participant's positions, in order of execution.
    pub fn list_changes(&self, participant_index: usize) -> Vec<PositionChange> {
        let get_change = |&Side(side): &Side| {
            let purchase = self.settlements[side as usize / 2].purchase;
            let sign = 1 - 2 * i64::from(side % 2);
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
        let get_day_and_event = |&Side(side): &Side| {
            let Settlement { event, purchase, .. } = &self.settlements[side as usize / 2];
            Some((DeliveryDay::containing(purchase.delivery_start), event.as_ref()?))
        };
        let own_sides = self.get_sides(participant_index);
        let mut sides = Vec::with_capacity(own_sides.len());
        sides.extend(own_sides.iter().filter_map(get_day_and_event));
        sides.sort_by_key(|&(day, _)| day);
        for sides in sides.chunk_by(|left, right| left.0 == right.0) {
            visit(sides[0].0, &Vec::from_iter(sides.iter().map(|&(_, &event)| event)));
        }
    }
}
