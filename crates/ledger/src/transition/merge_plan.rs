//! Selects the accounts whose recent changes a block merges, and whose expired positions it drops.
//!
//! All accounts can become due at once, so each block has budgets. See `journal/ledger/bounded-work.md`.

use std::cmp::Reverse;

use fixedbitset::FixedBitSet;
use hinterland_types::{QuarterHour, Rules};

use crate::member_table::MemberTable;
use crate::positions::MERGE_CHANGE_COUNT;
use crate::settlements::PartySettlements;
use crate::state::AccountEntry;

/// The work of a merge is this, plus 1 per change, plus 1 per `EXPIRED_POSITIONS_PER_WORK`.
const WORK_PER_MERGE: usize = 32;
const EXPIRED_POSITIONS_PER_WORK: usize = 16;
/// For the accounts that have expired positions, and fewer than `MERGE_CHANGE_COUNT` changes.
const EXPIRY_BUDGET: usize = 16_384;
/// For the accounts with more changes.
const BASE_MERGE_BUDGET: usize = 8_192;
/// Merges thereby remove changes faster than any traffic adds them.
const MERGE_BUDGET_PER_CHANGE: usize = 2;

pub(super) struct MergePlan {
    /// By participant index.
    pub accounts: FixedBitSet,
    pub work: usize,
}

impl MergePlan {
    pub fn new(
        stored: &MemberTable<AccountEntry>,
        settlements: &PartySettlements,
        cutoff: QuarterHour,
        rules: Rules,
    ) -> Self {
        let get_positions = |index| &stored.find_entry(index).expect("it is stored").positions;
        let count_changes =
            |index| get_positions(index).change_count() + settlements.count_changes(index);
        let is_full = |&index: &usize| count_changes(index) >= MERGE_CHANGE_COUNT;
        let mut due = FixedBitSet::with_capacity(stored.entry_count());
        due.extend(stored.iter_expired(cutoff.0.into()));
        due.extend((0..stored.entry_count()).filter(|&i| settlements.has_party(i) && is_full(&i)));
        let (mut full, mut expired): (Vec<_>, Vec<_>) = due.ones().partition(is_full);
        full.sort_by_cached_key(|&index| Reverse(count_changes(index)));
        expired.sort_by_cached_key(|&index| get_positions(index).get_min_expiry());

        let mut plan = Self { accounts: FixedBitSet::with_capacity(due.len()), work: 0 };
        let merge_budget =
            BASE_MERGE_BUDGET + MERGE_BUDGET_PER_CHANGE * settlements.count_all_changes();
        for (indexes, budget) in [(full, merge_budget), (expired, EXPIRY_BUDGET)] {
            let work_limit = if rules.bounds_maintenance { plan.work + budget } else { usize::MAX };
            for index in indexes {
                if plan.work >= work_limit {
                    break;
                }
                let expired_count = get_positions(index).count_expired(cutoff);
                plan.work += WORK_PER_MERGE
                    + count_changes(index)
                    + expired_count / EXPIRED_POSITIONS_PER_WORK;
                plan.accounts.insert(index);
            }
        }
        plan
    }
}
