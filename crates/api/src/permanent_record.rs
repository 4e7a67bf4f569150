//! The latest final result of every identity, however old.
//!
//! The trade index of an archive is that record. A producer on a chain with fewer than two archives,
//! and an archive that has loaded a snapshot, add an [`IdentityRecord`] of the blocks in their log.

mod recorder;

use std::collections::BTreeMap;
use std::time::Duration;

use hinterland_api_types::ErrorCode;
use hinterland_ledger::LedgerView;
use hinterland_storage::IdentityRecord;
use hinterland_types::{
    Height, IdentityDigest, IndexEntry, MIN_ARCHIVE_COUNT, NodeState, Role, Slot,
};

pub use self::recorder::IdentityRecorder;
use crate::error::{ApiError, ApiResult};
use crate::state::ServerState;

/// The ledger retains a result for at least 1 h after the expiry slot of the block before it. An
/// [`IdentityRecord`] whose expiry slot lags by less than this therefore lacks no result that the trade
/// index has dropped. The ledger also refuses the identities that a node with this lag has not seen yet.
const MAX_LAG: Duration = Duration::from_mins(30);

/// An [`IdentityRecord`] that matches the log.
pub struct OpenRecord {
    record: IdentityRecord,
    /// The expiry slot of a recorded block, or 0 while none is known. The log does not show it.
    expiry_slot: Slot,
    /// The height and the expiry slot of the view that the record is catching up with.
    target: Option<(Height, Slot)>,
}

impl ServerState {
    fn needs_identity_record(&self) -> bool {
        match self.node.get_status().role {
            Role::Archive => self.node.lacks_expired_trades(),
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
    /// It blocks.
    pub fn find_permanent_entries(
        &self,
        view: &LedgerView,
        identities: &[IdentityDigest],
    ) -> ApiResult<BTreeMap<usize, IndexEntry>> {
        let status = self.get_status();
        let (name, view_time) = (status.name, self.chain.get_slot_start(view.block().slot));
        if status.state != NodeState::Active && self.node.read_time() > view_time + MAX_LAG {
            let summary = format_args!("the latest block of {name} is over {MAX_LAG:?} old");
            return Err(self.explain_refusal(ErrorCode::Stalled, summary));
        }
        let mut entries = Vec::new();
        if self.needs_identity_record() {
            let open_record = self.identity_record.read();
            let recorded_slot = open_record.as_ref().map_or(Slot(0), |open| open.expiry_slot);
            if self.measure_lag(recorded_slot, view.get_expiry_slot()) > MAX_LAG {
                let height = open_record.as_ref().map(|open| open.record.get_height());
                let message = format_args!(
                    "{name} has recorded the identities of the blocks only up to height {}",
                    height.unwrap_or_default()
                );
                return Err(ApiError::new(ErrorCode::StorageUnavailable, message));
            }
            entries
                .extend(open_record.iter().flat_map(|open| open.record.find_entries(identities)));
            entries.retain(|(_, entry)| entry.location.height() <= view.block().height);
        } else if status.role != Role::Archive {
            let message = format_args!(
                "{name} keeps no permanent record; ask an archive, or a producer if the chain has \
                 fewer than {MIN_ARCHIVE_COUNT} archives"
            );
            return Err(ApiError::new(ErrorCode::Pruned, message));
        }
        entries.extend(view.find_entries(identities));
        entries.sort_by_key(|(_, entry)| entry.location.height());
        Ok(BTreeMap::from_iter(entries))
    }
}
