//! Tests of one node whose peers, disk and clock the test controls.

mod blocks;
mod epochs;
pub(crate) mod harness;
mod limits;
mod rates;
mod recovery;
mod repair;
mod restores;
mod serving;
mod timing;
