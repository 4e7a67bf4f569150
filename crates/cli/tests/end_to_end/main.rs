//! Runs the `hinterland` binary as a user does, against small clusters of real processes.

mod auditing;
mod back_office;
mod corrections;
mod damaged_files;
mod deployment;
mod descriptors;
mod devnet;
mod diagnosis;
mod epochs;
mod failed_fsync;
mod failover;
mod harness;
mod history;
mod interruptions;
mod node_health;
mod operation;
mod probes;
mod receipt_bundle;
mod security;
mod separate_hosts;
mod settings;
mod submit;
mod transactions;
mod upgrade;
mod usage;
mod verify;
