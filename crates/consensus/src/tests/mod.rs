//! Tests of one node whose peers, disk and clock the test controls.

mod blocks;
mod epochs;
mod forks;
pub(crate) mod harness;
mod limits;
mod rates;
mod recovery;
mod repair;
mod restores;
mod serving;
mod timing;
