//! Tests the promises of `docs/concepts/promises.md` from outside, as a client or an auditor would.
//!
//! [`record`] observes a running network through its HTTP API, [`check`] tests the recorded
//! [`history`] offline, and [`run`] does both while it injects the faults of a scenario of the
//! [`catalog`] into a devnet. [`soak`] is one long run with random faults, and [`measure`] one run
//! of `bench` on the emulated [`network`]. [`measure_devnet`] times single features.
//! Nothing here uses the ledger's or the protocol's code.

pub mod catalog;
pub mod check;
pub mod history;
pub mod measure;
pub mod measure_devnet;
pub mod network;
mod process;
pub mod record;
mod resources;
pub mod run;
pub mod scenario;
pub mod soak;
pub mod workload;
