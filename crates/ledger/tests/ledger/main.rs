//! Tests of the ledger through its public interface.

mod administration;
mod blocks;
mod bounded_work;
mod clearing;
mod corrections;
mod day_heads;
mod drafts;
mod epochs;
mod first_credit_limits;
mod governance;
mod harness;
mod held_identities;
mod legacy_payments;
mod lost_blocks;
mod memory;
mod model;
mod payments;
mod preparation;
mod quota;
mod retired_keys;
mod rules;
mod rules_versions;
mod settings;
mod snapshots;
mod transactions;
