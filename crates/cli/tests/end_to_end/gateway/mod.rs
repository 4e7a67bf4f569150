//! `hinterland gateway` as a real process.

mod api;
mod databases;
mod faults;
mod mirror;
mod outbox;
pub mod support;
