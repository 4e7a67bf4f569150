//! The decisions of a client, without I/O, clocks or threads. A driver passes the time, a random
//! seed, the nodes' replies and verified blocks, and performs the requests that the core returns.
//!
//! [`dispatcher`] signs and resends batches, `router` selects producers, `schedule` times the
//! flushes and [`tracker`] matches results to submissions. [`quorum`] decides the reads that have no
//! proof, and [`feed_timing`] the reactions to a late block. `docs/internals/client-internals.md` has the rules.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

pub mod clock;
mod crowd;
pub mod dispatcher;
pub mod feed_timing;
pub mod limits;
pub mod open_item_tally;
pub mod probe;
pub mod quorum;
pub mod refusals;
pub mod resolution;
pub mod router;
mod schedule;
pub mod session;
pub mod submission;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
pub mod tracker;
