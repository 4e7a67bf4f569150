//! The trust file: the epoch proofs of one chain, and the latest block that its user has verified.
//!
//! It is the one record that a restore of the nodes' disks does not roll back. `state` has the rules
//! without I/O, and `file` has the format and the location, which the Python client shares.

mod deferred;
mod file;
mod lock;
mod state;
#[cfg(test)]
mod tests;

pub use file::*;
pub use state::*;
