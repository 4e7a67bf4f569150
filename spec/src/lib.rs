//! An exhaustive model checker for the voting rules, lock recovery after data loss, epochs, their activation and restores.
//! `README.md` describes the model, what it leaves out and the results.

mod config;
mod epochs;
mod readiness;
mod restores;
mod rules;
mod search;
mod state;
mod steps;
mod watermark;

pub use config::{Config, Mutation};
pub use search::{Counterexample, Verdict, check_model};
pub use state::Violation;
