//! Runs the protocol on real sockets, threads and storage.
//!
//! | Thread | Work |
//! |---|---|
//! | The caller's | The protocol, heartbeats, and the control and stream lanes of every peer |
//! | `bulk` | Handshakes, the bulk lane, and serving blocks and snapshots |
//! | `verifier` | Verifying the batches of the streams |
//! | `executor` | Executing empty blocks, finalizing, and importing a snapshot |
//! | `executor-worker` | Replaying or building one block with batches. Another starts when all are busy |
//! | `storage` | Appends, `fdatasync` and pruning |
//! | `checkpoint` | Writing checkpoints |
//! | `member-index` | Indexing final results by member, on archives and producers |
//! | `scrub` | On an archive, searching the log for damage |
//! | `block-upload`, `state-upload`, `object-scrub` | On an archive, writing and checking its objects |
//! | `objects` | The requests to the object store |
//! | `watermark` | On a validator, one write of the watermark beside the sync of a vote |
//! | `api` | HTTP |
//! | `log` | Writing to standard error |
//!
//! The protocol thread waits for none of the others. They report to it through one queue. It
//! signs and verifies the protocol's messages itself, which the metric `event_seconds` measures.

mod archive;
mod checkpoints;
mod chunk_preparation;
mod config;
mod disk_meter;
mod driver;
mod epoch_files;
mod epochs;
mod error;
mod execution;
mod frame_admission;
mod handle;
mod health;
mod history;
mod history_thread;
mod inbox;
mod indexing;
mod init;
mod key_rotation;
mod known_epochs;
mod logging;
mod metrics;
mod object_threads;
mod outbound;
mod phases;
mod readiness;
mod recording;
mod reference_relay;
mod release_switch;
mod releases;
mod restore;
mod run;
mod runtimes;
mod scrubbing;
mod serving;
mod signing_state;
mod startup;
mod stopped_node;
mod storage;
mod subsystems;
mod timing;
mod watermark;

pub use config::{ApiTlsConfig, HistoryConfig, NodeConfig, parse_toml};
pub use error::NodeError;
pub use hinterland_api::install_panic_policy;
pub use hinterland_consensus::Fault;
pub use hinterland_objects::ObjectStoreConfig;
pub use init::{init_node, init_node_with_chain};
pub use logging::{schedule_exit, start_logging};
pub use releases::{ReleaseDirectory, run_check};
pub use run::{Listeners, ProtocolFactory, check_node, run_node, run_node_until};
pub use stopped_node::StoppedNode;
