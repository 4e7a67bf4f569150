//! An open-loop load generator that checks every answer. It reaches the chain only through the
//! public client library and the HTTP API, with one client per participant.
//!
//! A pacer thread submits each row of the workload at its scheduled time, whatever became of the
//! rows before it. The tracker joins the parties' verified answers into one result per row, and
//! holds a row only until then.

mod balances;
mod generator;
mod history;
mod latency;
mod members;
mod merge;
mod monitor;
mod node_times;
mod pacer;
mod receipt_sample;
mod report;
mod run;
mod stages;
mod tracker;
mod workload;

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use hinterland_client::{ClientOptions, ConfigError, ReadError};
use hinterland_types::{Name, Timestamp};

pub use members::fetch_directory;
pub use merge::MergeError;
pub use report::*;
pub use run::run_bench;
pub use stages::StageReport;
pub use workload::{Pattern, ScheduledTrade, Workload, WorkloadError, WorkloadRow, parse_workload};

/// Who signs the confirmations of a trade.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub enum Signing {
    /// Each party confirms in its own batches.
    #[default]
    TwoSided,
    /// An agent of both parties confirms both sides.
    Agent,
    /// Each party signs every confirmation as a batch of its own.
    PerTrade,
    /// Only the buyer confirms. The result of a row is that its confirmation is pending.
    Buyer,
}

#[derive(Debug, Clone)]
pub struct Options {
    pub signing: Signing,
    /// How long results may take after the last trade's scheduled time.
    pub drain_timeout: Duration,
    /// The initial part of the schedule that the overall percentiles and the rate leave out.
    pub warm_up: Duration,
    /// When the schedule starts. The default is as soon as the clients are ready.
    pub start_time: Option<Timestamp>,
    /// The file that gets one JSON line per row of the workload.
    pub history_file: Option<PathBuf>,
    /// The settings of every client. `signing` overrides `sign_each_confirmation`. The default has
    /// `allow_id_reuse`, because generated ids are new.
    pub client: ClientOptions,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            signing: Signing::default(),
            drain_timeout: Duration::from_secs(30),
            warm_up: Duration::ZERO,
            start_time: None,
            history_file: None,
            client: ClientOptions { allow_id_reuse: true, ..ClientOptions::default() },
        }
    }
}

#[derive(Debug, Clone, PartialEq)]
pub enum Event {
    /// The clock has started. This is the first event.
    Started { unix_ms: Timestamp },
    /// Sent ten times a second, and once more after the last result or the drain timeout.
    Progress(Progress),
}

/// Why a run could not take place. A run whose checks fail has a [`Report`] with `failures`.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error("there is no key for participant {name}")]
    MissingKey { name: Name },
    #[error("a generated workload needs 2 participants that are not agents; there are {count}")]
    TooFewParticipants { count: usize },
    #[error("a generated workload needs a zone that is not suspended")]
    NoActiveZone,
    #[error("no participant with a key is an agent of every party in the workload")]
    NoAgent,
    #[error("cannot read the starting balances")]
    UnknownHeight(#[source] ReadError),
    #[error("the clients were ready {delay_ms} ms after the start time")]
    MissedStart { delay_ms: u128 },
    #[error("cannot write the history file {}", path.display())]
    History { path: PathBuf, source: io::Error },
    #[error(transparent)]
    Client(#[from] ConfigError),
}
