//! Tests of the server over loopback HTTP, with a real ledger and store.

mod accounts;
mod batches;
mod books;
mod budgets;
mod connections;
mod feed;
mod harness;
mod history;
mod input;
mod late_checks;
mod member_index;
mod monitoring;
mod openapi;
mod permanent_record;
mod privacy;
mod reads;
mod reused_identity;
mod settlements;
mod transactions;
