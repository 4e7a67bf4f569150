//! Snapshots: a manifest, which is checked against a `state_root`, and chunks, each of which is
//! checked against the manifest as it arrives.

mod chunk;
mod export;
mod import;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::hash_node;
use hinterland_types::{
    Amount, DirectoryState, Hash, PositionChange, QuarterHour, ResultLocation, RulesVersion, Salt,
    Setting, encode,
};

pub use chunk::IndexChunk;
pub use import::SnapshotImporter;

use crate::expiry_hold::ExpiryHold;
use crate::state::{Accumulator, FixedState};

const FORMAT_VERSION: u32 = 4;
/// A manifest of this version ends before `rules_version`, which is then 1, and the later
/// fields are empty.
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
    #[error("the manifest is not in format_version {OLDEST_FORMAT_VERSION} or {FORMAT_VERSION}")]
    MalformedManifest,
    #[error("the manifest leads to state_root {actual}; expected {expected}")]
    WrongStateRoot { actual: Hash, expected: Hash },
    #[error("the chunk is not {chunk_id:?} of the snapshot")]
    WrongChunk { chunk_id: ChunkId },
    #[error("the imported chunks are not all the chunks of the snapshot")]
    WrongChunkCount,
}

/// The chunks of the state are the positions of each account, `pending`, `batches`, `records` and
/// `mismatches`.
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
    mismatches: ChunkRoots,
    setting_overrides: Vec<Setting>,
    expiry_hold: Option<ExpiryHold>,
}

impl Manifest {
    fn decode(bytes: &[u8]) -> Option<Self> {
        match u32::deserialize(&mut &*bytes).ok()? {
            FORMAT_VERSION => borsh::from_slice(bytes).ok(),
            OLDEST_FORMAT_VERSION => {
                let later_fields = encode(&(
                    RulesVersion::V1,
                    ChunkRoots(Vec::new()),
                    Vec::<Setting>::new(),
                    None::<ExpiryHold>,
                ));
                borsh::from_slice(&[bytes, &later_fields].concat()).ok()
            }
            _ => None,
        }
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
#[derive(BorshSerialize, BorshDeserialize)]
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
