//! `hinterland gateway` as a real process.

mod api;
mod outbox;
pub mod support;
