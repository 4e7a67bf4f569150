//! A deterministic discrete-event simulation of the production protocol, executor and ledger.
//!
//! A [`Cluster`] replaces the driver of each node: its clock, connections and disk. It checks the
//! promises after every event. [`run_schedule`] derives a cluster and its faults from a seed.

mod checker;
mod clients;
mod cluster;
mod config;
mod costs;
mod coverage;
mod disk;
mod disruption;
mod driver;
mod epochs;
mod history;
mod host;
mod link;
mod network;
mod processor;
mod queue;
mod readiness;
mod restores;
mod schedule;
mod scheme;
mod snapshots;
mod trace;

pub use checker::{FinalBlock, MAX_FINALITY_GAP, Violation};
pub use clients::{ClientProfile, ClientStatistics, Market, TradeRecord};
pub use cluster::Cluster;
pub use config::{Bandwidth, ClusterConfig, LinkQuality, Load};
pub use costs::BlockWork;
pub use coverage::Coverage;
pub use host::HostId;
pub use link::LinkStatistics;
pub use network::{Envelope, Partition};
pub use processor::ProcessorCosts;
pub use restores::Backup;
pub use schedule::{ScheduleOptions, ScheduleReport, run_schedule};
pub use scheme::get_verification_count;

type Random = rand_chacha::ChaCha8Rng;
