//! The dispatcher and the tracker in virtual time, against the real ledger.

mod cost;
pub mod epochs;
mod flushes;
pub mod harness;
mod resolutions;
mod retries;
mod uplink;
