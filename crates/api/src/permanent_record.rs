//! The latest final result of every identity, however old.
//!
//! The trade index drops expired entries, so an archive adds an [`IdentityRecord`] of its blocks. So does
//! a producer on a chain with fewer than two archives.

mod recorder;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hinterland_api_types::ErrorCode;
use hinterland_ledger::LedgerView;
use hinterland_storage::IdentityRecord;
use hinterland_types::{
    BlockState, Height, IdentityDigest, IndexEntry, MIN_ARCHIVE_COUNT, NodeState, QuarterHour,
    Role, Slot,
};

pub use self::recorder::IdentityRecorder;
use crate::error::{ApiError, ApiResult};
use crate::state::ServerState;

/// The ledger retains a result for at least 1 h after the completed expiry slot of any earlier block. If that
/// slot of an [`IdentityRecord`] is at most this far behind a view's expiry slot, the record lacks no result that
/// the trade index has dropped. The ledger also refuses the identities that a node with this lag has not seen yet.
const MAX_LAG: Duration = Duration::from_millis(2 * QuarterHour::LENGTH_MS);

impl ServerState {
    fn needs_identity_record(&self) -> bool {
        match self.node.get_status().role {
            Role::Archive => true,
            Role::Producer => {
                self.epochs.get_chain().count_nodes(Role::Archive) < MIN_ARCHIVE_COUNT
            }
            _ => false,
        }
    }

    fn measure_lag(&self, recorded_slot: Slot, current_slot: Slot) -> Duration {
        let [recorded, current] =
            [recorded_slot, current_slot].map(|s| self.chain.get_slot_start(s));
        Duration::from_millis(current.0.saturating_sub(recorded.0))
    }

    /// Returns the latest entry of each of `identities` that has one in `view`, by its index in them.
    /// It is `None` if the record may have one and cannot be read, as in an outage of the object store. It blocks.
    pub fn find_permanent_entries(
        &self,
        view: &LedgerView,
        identities: &[IdentityDigest],
    ) -> ApiResult<BTreeMap<usize, Option<IndexEntry>>> {
        let status = self.get_status();
        let (name, view_time) = (status.name, self.chain.get_slot_start(view.block().slot));
        if status.state != NodeState::Active && self.node.read_time() > view_time + MAX_LAG {
            let summary = format_args!("the latest block of {name} is over {MAX_LAG:?} old");
            return Err(self.explain_refusal(ErrorCode::Stalled, summary));
        }
        if !self.needs_identity_record() {
            let message = format_args!(
                "{name} keeps no permanent record; ask an archive, or a producer if the chain has \
                 fewer than {MIN_ARCHIVE_COUNT} archives"
            );
            return Err(ApiError::new(ErrorCode::Pruned, message));
        }
        self.search_identities(view, identities)
    }

    /// Like [`Self::find_permanent_entries`], on a node with a record, whatever the age of `view`.
    pub fn search_identities(
        &self,
        view: &LedgerView,
        identities: &[IdentityDigest],
    ) -> ApiResult<BTreeMap<usize, Option<IndexEntry>>> {
        let entries = BTreeMap::from_iter(view.find_entries(identities));
        // The trade index may have dropped the successor of an expired entry, and never that of another.
        let is_latest = |entry: &IndexEntry| entry.delivery_start >= view.get_oldest_retained();
        let indexes =
            (0..identities.len()).filter(|index| !entries.get(index).is_some_and(is_latest));
        let (indexes, identities): (Vec<_>, Vec<_>) = indexes.map(|i| (i, identities[i])).unzip();
        let mut entries = BTreeMap::from_iter(entries.into_iter().map(|(i, e)| (i, Some(e))));
        for (index, entry) in self.search_record(view, &identities)? {
            let latest = entries.entry(indexes[index]).or_insert(entry);
            if entry.zip(*latest).is_none_or(|(entry, latest)| entry.location > latest.location) {
                *latest = entry;
            }
        }
        Ok(entries)
    }

    fn search_record(
        &self,
        view: &LedgerView,
        identities: &[IdentityDigest],
    ) -> ApiResult<Vec<(usize, Option<IndexEntry>)>> {
        let (record, recorded_slot) = self.get_record().unzip();
        if self.measure_lag(recorded_slot.unwrap_or(Slot(0)), view.get_expiry_slot()) > MAX_LAG {
            let message = format_args!(
                "{} has recorded the identities of the blocks only up to height {}",
                self.get_status().name,
                record.map_or(Height(0), |record| record.get_height())
            );
            return Err(ApiError::new(ErrorCode::StorageUnavailable, message));
        }
        let Some(record) = record else { return Ok(Vec::new()) };
        let mut entries = match record.find_entries(identities) {
            Ok(entries) => Vec::from_iter(entries.into_iter().map(|(i, entry)| (i, Some(entry)))),
            Err(error) => {
                tracing::debug!(%error, "only the filters of the identity record answer a lookup");
                record.list_candidates(identities)?.into_iter().map(|i| (i, None)).collect()
            }
        };
        // The recorder closes the record before it removes blocks.
        if !self.get_record().is_some_and(|(current, _)| Arc::ptr_eq(&current, &record)) {
            return Err(ApiError::new(
                ErrorCode::StorageUnavailable,
                "the identity record is being rebuilt",
            ));
        }
        entries
            .retain(|(_, entry)| entry.is_none_or(|e| e.location.height() <= view.block().height));
        Ok(entries)
    }

    /// Returns the open record and its expiry slot.
    fn get_record(&self) -> Option<(Arc<IdentityRecord>, Slot)> {
        self.identity_record.read().as_ref().map(|open| (open.record.clone(), open.expiry_slot))
    }

    /// Returns whether the record lacks a block that the node does not hold either.
    pub fn has_skipped_blocks(&self) -> bool {
        let record = self.get_record().map(|(record, _)| record);
        let height = record.as_ref().map_or(Height(0), |record| record.get_height());
        let ranges = self.blocks.get_store().get_block_map().list_ranges();
        record.is_some_and(|record| !record.list_skipped_heights().is_empty())
            || ranges
                .iter()
                .any(|(heights, state)| *heights.end() > height && *state != BlockState::Linked)
    }
}
