//! The dispatcher and the tracker in virtual time, against the real ledger.

mod corrections;
mod cost;
mod crowd;
mod epochs;
mod flushes;
mod harness;
mod quota;
mod resolutions;
mod retries;
mod uplink;
