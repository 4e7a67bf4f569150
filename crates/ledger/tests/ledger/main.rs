//! Tests of the ledger through its public interface.

mod administration;
mod blocks;
mod corrections;
mod epochs;
mod governance;
mod harness;
mod memory;
mod model;
mod payments;
mod quota;
mod rules;
mod rules_versions;
mod settings;
mod snapshots;
mod transactions;
