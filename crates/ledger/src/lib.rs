//! The settlement rules as a deterministic state machine. `docs/internals/ledger.md` is the specification.
//!
//! `rules` decides the outcome of a confirmation, and `transition` applies an outcome to the
//! immutable `state` of the parent block. [`Ledger`] drives both, and holds one state per fork.
//! `administration` decides and applies the transactions of the operators and the participants.
//! `legacy` holds the frozen rules that only stored blocks and their records need.

mod administration;
mod clearing;
mod corrections;
mod cutoffs;
mod day_heads;
mod entries;
mod error;
mod execution;
mod expiry_hold;
mod hash_chain;
mod identity_table;
mod ledger;
mod legacy;
mod markers;
mod member_table;
mod memory_index;
mod open_items;
mod parallel;
mod payments;
mod pending;
mod positions;
mod quota;
mod records;
mod request;
mod rotations;
mod rules;
mod settlements;
mod snapshot;
mod state;
mod transition;
mod trie;
mod trie_draft;
mod validation;
mod view;

pub use cutoffs::Cutoffs;
pub use error::{ExecutionError, InvalidBlock};
pub use ledger::{BlockTemplate, Finalization, Ledger};
pub use legacy::canonicalize_reference;
pub use memory_index::MemoryIndex;
pub use snapshot::{ChunkId, IndexChunk, MAX_CHUNK_BYTES, SnapshotError, SnapshotImporter};
pub use view::{LedgerView, TradeStatus};
