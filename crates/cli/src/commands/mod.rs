//! One module per subcommand. Each has an `Args` and a synchronous `run`, which starts its own
//! runtime if it needs one. An error from `run` becomes exit status 1, or 2 for a [`UsageError`].

pub mod audit;
pub mod bench;
pub mod bench_merge;
pub mod books;
pub mod cash_statement;
pub mod close_out;
pub mod cycle;
pub mod demo;
pub mod deploy;
pub mod devnet;
mod devnet_change;
pub mod directory;
pub mod evidence;
pub mod feed;
pub mod gateway;
pub mod genesis;
pub mod host;
pub mod import_statement;
pub mod init;
pub mod keygen;
pub mod lookup;
mod replay;
pub mod restore;
pub mod run;
pub mod statement;
pub mod status;
pub mod submit;
pub mod token;
pub mod transaction;
pub mod trust;
pub mod upgrade;
pub mod verify;
pub mod withdraw;

/// Wrong usage that the argument parser cannot detect by itself.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);
