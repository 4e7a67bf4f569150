//! Decides which old blocks a node serves, fetches and deletes. It has no I/O, clock or threads, so
//! the simulator runs the same code as a real node.
//!
//! | Module | Job |
//! |---|---|
//! | `map` | The state of each height |
//! | `links` | Follows parent ids down from the blocks that are known to be on the chain |
//! | `backfill` | Selects the next heights to fetch |
//! | `pruning` | Selects the heights that the archives make dispensable |
//! | `budget` | Divides the disk among the log, the indexes and the backfill |
//! | `machine` | Turns all of that into the actions of a driver |

mod backfill;
mod budget;
mod links;
mod machine;
mod map;
mod pruning;

pub use budget::{DiskBudget, IndexBudget};
pub use links::Fork;
pub use machine::{History, HistoryAction, Observation, Repair};
pub use map::{BlockMap, Link};
pub use pruning::Retention;
