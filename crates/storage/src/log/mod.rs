//! The segmented, append-only log of blocks, finalizations, safety records and evidence.

mod archived;
mod catalog;
mod compression;
mod evidence;
mod reader;
mod record;
mod recovery;
mod scrubber;
mod segment;
mod writer;

pub(crate) use catalog::is_subset;
pub use evidence::{EvidenceSummary, StoredInvalidBlock};
pub use reader::StoreReader;
pub use recovery::{StoreContents, check_log_formats};
pub use scrubber::Scrubber;
pub use writer::{DEFAULT_SEGMENT_LENGTH, Eviction, Store};
