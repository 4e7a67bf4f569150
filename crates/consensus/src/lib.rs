//! Chained two-phase HotStuff with a stable leader and separate block producers.
//!
//! The crate has no I/O, clock or threads. A driver passes each [`Event`] and the time to a
//! [`Protocol`] and performs the [`Action`]s that it returns, so the simulator runs the same code
//! as a real node.
//!
//! | Module | Job |
//! |---|---|
//! | `safety_rules` | Decides whether to vote. Safety depends on nothing else |
//! | `replica` | What every role does: follow certificates, execute, finalize, catch up, recover |
//! | `validator` | Votes, and times out on a leader |
//! | `leader` | Assigns slots, proposes, and aggregates signatures |
//! | `producer` | Checks submissions and builds blocks |
//! | `epochs` | Passes epoch proofs on, and drops the messages of other epochs |
//! | `node` | Passes each event to the modules above and to the data path, `hinterland-dissemination` |
//! | `executor` | Runs the ledger's tasks, on a thread that the driver provides |
//! | `history` | Restores, serves and repairs what a driver has stored |
//! | `fault` | Faulty behaviour for tests |
//!
//! A trade passes through `producer::admission`, the data path, `leader::scheduler`,
//! `producer`, `leader::selection`, `validator`, `leader::proposer` and `replica::execution`.
//!
//! A message handler only records what it has learned. After every event each component's
//! `advance` method compares that state with the clock and acts, so no behaviour depends on the
//! order in which messages arrive.
//!
//! The protocol differs from the HotStuff paper in three ways. It finalizes after two phases, as
//! Jolteon and HotStuff-2 do. A round may certify the previous block again instead of a new one.
//! And a leader keeps its term until a quorum times out.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod components;
mod context;
mod decision;
mod epochs;
mod executor;
mod fault;
mod history;
mod interface;
mod leader;
mod message;
mod node;
mod producer;
mod replica;
mod snapshot;
#[cfg(test)]
mod tests;
mod timing;
mod validator;
mod voter;

pub use decision::*;
pub use executor::*;
pub use fault::{Fault, FaultError, create_node};
pub use hinterland_types::clock::{Instant, Time};
pub use history::*;
pub use interface::*;
pub use message::*;
pub use node::Node;
pub use replica::{SyncItem, SyncProgress, SyncStatus};
pub use snapshot::*;
pub use timing::Timing;
