//! What every driver does with its stored blocks and checkpoints.

mod repair;

pub use repair::GapSelector;
