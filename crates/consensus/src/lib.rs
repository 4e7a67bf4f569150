//! Chained two-phase HotStuff with a stable leader and separate block producers.
//!
//! The crate has no I/O, clock or threads. A driver passes each [`Event`] and the time to a
//! [`Protocol`] and performs the [`Action`]s that it returns, so the simulator runs the same code
//! as a real node.
//!
//! | Module | Job |
//! |---|---|
//! | `voter` | Signs with the voting key, owns the lock, applies the safety rules, and persists a vote before it leaves |
//! | `replica` | What every role does: follow certificates, execute, finalize, catch up, recover |
//! | `validator` | Votes, and times out on a leader |
//! | `leader` | Assigns slots, proposes, and aggregates signatures |
//! | `fallback` | Forwards certificates, and agrees on a block without a leader during a stall |
//! | `producer` | Checks submissions and builds blocks |
//! | `epochs` | Passes epoch proofs on, and drops the messages of other epochs |
//! | `node` | Passes each event to the modules above and to the data path, `hinterland-dissemination` |
//! | `executor` | Runs the ledger's tasks, on threads that the driver provides |
//! | `history` | Restores, serves and repairs what a driver has stored |
//! | `fault` | Faulty behaviour for tests |
//!
//! A trade passes through `producer::admission`, the data path, `leader::scheduler`,
//! `producer`, `validator::rounds`, `voter`, `leader::votes` and `replica::execution`.
//!
//! A message handler verifies and records a message, and may answer it or pass it on. After every
//! event that concerns more than the data path, each component's `poll_*` method compares its state
//! with the clock, and proposes, votes or times out. Only `set_timer`, `try_acquire` and the methods
//! named `poll_*` arm a timer.
//!
//! The protocol differs from the HotStuff paper in three ways. It finalizes after two phases, as
//! Jolteon and HotStuff-2 do. A round may certify the previous block again instead of a new one.
//! And a leader keeps its term until a quorum times out.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod activation;
mod components;
mod context;
mod decision;
mod epochs;
mod executor;
mod fallback;
mod fault;
mod forks;
mod heartbeat;
mod history;
mod interface;
mod item;
mod leader;
mod message;
mod node;
mod producer;
mod replica;
mod snapshot;
mod synced_block;
#[cfg(test)]
mod tests;
mod timing;
mod validator;
mod voter;

pub use decision::*;
pub use executor::*;
pub use fault::{Fault, FaultError, create_node};
pub use heartbeat::*;
pub use hinterland_types::clock::{Instant, Time};
pub use history::*;
pub use interface::*;
pub use item::*;
pub use message::*;
pub use node::Node;
pub use replica::{SyncItem, SyncKind, SyncProgress, SyncStatus};
pub use snapshot::*;
pub use synced_block::{SYNC_RESPONSE_CONFIRMATIONS, SyncedBlock};
pub use timing::Timing;
