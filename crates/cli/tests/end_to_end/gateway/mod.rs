//! `hinterland gateway` as a real process.

mod api;
mod cancellations;
mod database_faults;
mod databases;
mod faults;
mod mirror;
mod outbox;
pub mod support;
mod transport;
