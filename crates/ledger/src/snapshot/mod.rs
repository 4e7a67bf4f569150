//! Snapshots: a manifest, which is checked against a `state_root`, and chunks, each of which is
//! checked against the manifest as it arrives.

mod chunk;
mod export;
mod import;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::hash_node;
use hinterland_types::{
    Amount, ClearingTerms, DirectoryState, Hash, HeadCoverage, Height, LostBlocks, PendingChange,
    PositionChange, QuarterHour, ResultLocation, RulesVersion, Salt, Setting, encode,
};

pub use chunk::IndexChunk;
pub use import::SnapshotImporter;

use crate::expiry_hold::ExpiryHold;
use crate::state::{Accumulator, FixedState};

const FORMAT_VERSION: u32 = 5;
const OLDEST_FORMAT_VERSION: u32 = 3;
pub const MAX_CHUNK_BYTES: usize = 4 * 1024 * 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ChunkId {
    /// One of the chunks that [`crate::LedgerView::export_snapshot`] writes.
    State { chunk_index: u32 },
    /// The last entries of `delivery_start` before `end`. Any node at a later height has them too.
    Index { delivery_start: QuarterHour, end: ResultLocation },
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("the manifest is not in format_version {OLDEST_FORMAT_VERSION} to {FORMAT_VERSION}")]
    MalformedManifest,
    #[error("the manifest leads to state_root {actual}; expected {expected}")]
    WrongStateRoot { actual: Hash, expected: Hash },
    #[error("the chunk is not {chunk_id:?} of the snapshot")]
    WrongChunk { chunk_id: ChunkId },
    #[error("the imported chunks are not all the chunks of the snapshot")]
    WrongChunkCount,
}

/// The chunks of the state are the positions of each account, `pending`, `batches`, `records`,
/// `corrections`, `member_heads`, `payments`, `books`, `cycles` and `cancellations`.
#[derive(BorshSerialize, BorshDeserialize)]
struct Manifest {
    format_version: u32,
    fixed_state: FixedState,
    directory: DirectoryState,
    accounts: Vec<ManifestAccount>,
    pending: ChunkRoots,
    batches: ChunkRoots,
    records: ChunkRoots,
    accumulators: Vec<Accumulator>,
    rules_version: RulesVersion,
    corrections: ChunkRoots,
    setting_overrides: Vec<Setting>,
    expiry_hold: Option<ExpiryHold>,
    head_coverage: Option<HeadCoverage>,
    member_heads: ChunkRoots,
    payments: ChunkRoots,
    lost_blocks: Vec<LostBlocks>,
    clearing_terms: ClearingTerms,
    books: ChunkRoots,
    cycles: ChunkRoots,
    cancellations: ChunkRoots,
    last_cancellation_height: Height,
    pending_change: Option<PendingChange>,
}

impl Manifest {
    /// Each format appends fields to the previous one. Those that `bytes` lack are empty.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let format_4_fields = encode(&(
            RulesVersion::V1,
            ChunkRoots::default(),
            Vec::<Setting>::new(),
            None::<ExpiryHold>,
        ));
        let format_5_fields = encode(&(
            None::<HeadCoverage>,
            ChunkRoots::default(),
            ChunkRoots::default(),
            Vec::<LostBlocks>::new(),
            ClearingTerms::default(),
            ChunkRoots::default(),
            ChunkRoots::default(),
            ChunkRoots::default(),
            Height(0),
            None::<PendingChange>,
        ));
        let format_version = u32::deserialize(&mut &*bytes).ok()?;
        let appended_fields = [format_4_fields, format_5_fields];
        let format_index = format_version.checked_sub(OLDEST_FORMAT_VERSION)? as usize;
        let missing_fields = appended_fields.get(format_index..)?.concat();
        borsh::from_slice(&[bytes, &missing_fields].concat()).ok().filter(Self::is_well_formed)
    }

    /// A field that the root of `rules_version` does not cover must be empty.
    fn is_well_formed(&self) -> bool {
        let rules = self.rules_version.get_rules();
        let has_settings = !self.setting_overrides.is_empty()
            || self.expiry_hold.is_some()
            || !self.corrections.0.is_empty();
        let has_clearing = self.clearing_terms != ClearingTerms::default()
            || !self.books.0.is_empty()
            || !self.cycles.0.is_empty()
            || !self.cancellations.0.is_empty()
            || self.last_cancellation_height != Height(0);
        self.accounts.len() == self.directory.participants.len()
            && !self.accounts.is_empty()
            && (rules.has_settings || !has_settings)
            && rules.has_clearing == has_clearing
            && rules.has_day_heads == self.head_coverage.is_some()
            && rules.has_day_heads != self.member_heads.0.is_empty()
            && (rules.has_pending_changes || self.pending_change.is_none())
            && (rules.has_lost_blocks
                || (self.lost_blocks.is_empty() && self.payments.0.is_empty()))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ManifestAccount {
    salt: Salt,
    cash_balance: Amount,
    credit_limit: Amount,
    pending_count: u64,
    recent_changes: Vec<PositionChange>,
    positions: ChunkRoots,
}

/// The top of a trie in postfix order: `Some` is the root of a chunk, and `None` an inner node.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct ChunkRoots(Vec<Option<Hash>>);

impl ChunkRoots {
    fn compute_root(&self) -> Result<Hash, SnapshotError> {
        let mut stack = Vec::new();
        for item in &self.0 {
            let digest = item.or_else(|| {
                let right = stack.pop()?;
                let left = stack.pop()?;
                Some(hash_node(&left, &right))
            });
            stack.push(digest.ok_or(SnapshotError::MalformedManifest)?);
        }
        match stack[..] {
            [] => Ok(Hash::ZERO),
            [root] => Ok(root),
            _ => Err(SnapshotError::MalformedManifest),
        }
    }
}
