//! Durable storage: the log of blocks and voting state, the trade and member indexes, checkpoints, and the objects
//! of an archive.
//! `docs/internals/storage.md` specifies the formats.

mod abandoned;
mod archive;
mod envelope;
mod epochs;
mod error;
mod files;
mod fork_proof;
mod identities;
mod index;
mod log;
mod member_index;
mod parallel;
mod priority;
mod report_record;
mod state;
mod table;
mod watermark;

pub use abandoned::set_aside_abandoned_blocks;
pub use archive::{
    BlockUploader, CheckpointUploader, ManifestState, ObjectHistory, ObjectScrubber,
    download_checkpoint, inspect_objects, mount_objects,
};
pub use epochs::{load_epochs, read_last_proof, rebuild_epoch_proof, store_epochs};
pub use error::{StorageError, ignore_corruption};
pub use files::{commit_file, sync_parent};
pub use fork_proof::{load_fork_proof, set_aside_forked_snapshot, store_fork_proof};
pub use identities::IdentityRecord;
pub use index::{DiskTradeIndex, IndexFailure, create_trade_index, open_trade_index};
pub use log::{
    DEFAULT_SEGMENT_LENGTH, Eviction, EvidenceSummary, Scrubber, Store, StoreContents, StoreReader,
    StoredInvalidBlock, check_log_formats,
};
pub use member_index::{MemberIndex, MemberPart};
pub use priority::lower_thread_priority;
pub use report_record::ReportRecord;
pub use state::{CheckpointWriter, RestoredState, SnapshotReader, SnapshotWriter, StateDirectory};
pub use watermark::{VoteMark, Watermark, WatermarkMarker, WatermarkOrigin, WatermarkSlots};
