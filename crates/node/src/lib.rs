//! Runs the protocol on real sockets, threads and storage.
//!
//! | Thread | Work |
//! |---|---|
//! | The caller's | The protocol, heartbeats, and the control lane of every peer |
//! | `bulk` | Handshakes, the bulk lane, decoding of blocks, verification of forwarded batches |
//! | `executor` | Replaying, building and finalizing blocks, and importing a snapshot |
//! | `storage` | Appends, `fdatasync` and pruning |
//! | `checkpoint` | Writing checkpoints |
//! | `scrub` | On an archive, searching the log for damage |
//! | `api` | HTTP |
//! | `log` | Writing to standard error |
//!
//! The protocol thread waits for none of the others. They report to it through one queue.

mod checkpoints;
mod config;
mod driver;
mod epochs;
mod error;
mod execution;
mod handle;
mod health;
mod history;
mod inbox;
mod indexing;
mod init;
mod key_rotation;
mod logging;
mod metrics;
mod outbound;
mod pruning;
mod restore;
mod run;
mod runtimes;
mod scrubbing;
mod serving;
mod storage;
mod timing;

pub use config::{ApiTlsConfig, HistoryConfig, NodeConfig};
pub use error::NodeError;
pub use hinterland_api::install_panic_policy;
pub use hinterland_consensus::Fault;
pub use init::{init_node, init_node_with_chain};
pub use logging::{schedule_exit, start_logging};
pub use run::{Listeners, ProtocolFactory, run_node, run_node_until};
