//! The clearing house's part of the ledger, from rules version 4: collateral, exposure, settlement
//! cycles and their obligations, cancellations, and the house's own accounts.

mod actions;
mod book;
mod cancellation;
mod cash_movement;
mod cycle;
mod entry;
mod obligation;
mod payment_row;
mod proof;
mod terms;

pub use self::actions::*;
pub use self::book::*;
pub use self::cancellation::*;
pub use self::cash_movement::*;
pub use self::cycle::*;
pub use self::entry::*;
pub use self::obligation::*;
pub use self::payment_row::*;
pub use self::proof::*;
pub use self::terms::*;
