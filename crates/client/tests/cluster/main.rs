//! The client against HTTP servers on loopback.

mod administration;
mod current_height;
mod faults;
mod harness;
mod resubmissions;
mod slot_wait;
mod transactions;
mod usage;
