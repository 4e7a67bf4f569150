//! A restore of the whole network from backups, as a signed event.
//!
//! Every stopped node describes its data in a [`RestoreReport`]. A [`RestorePlan`] holds the reports,
//! which determine a [`RestoreSelection`]. Each validator answers with a [`RestoreSignature`], and those
//! of a quorum form the [`RestoreCertificate`] that starts a new epoch.

mod certificate;
mod outline;
mod plan;
mod reach;
mod report;
mod selection;
mod signing;

pub use certificate::*;
pub use outline::create_outline;
pub use plan::*;
pub use reach::{BlockRun, ServedBlocks};
pub use report::*;
pub use selection::RestoreSelection;
pub use signing::*;
