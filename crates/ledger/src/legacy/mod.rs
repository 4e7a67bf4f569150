//! The payment references of rules versions 1 to 3. Stored blocks depend on every detail of these
//! modules, so their behaviour never changes.
//!
//! Versions 1 and 2 record hashes of a reference, and version 3 its characters in a prefix tree.
//! A later version adds only the revealed references of versions 1 and 2 to that tree.

mod character_forms;
mod prefix_tree;
mod references;
mod unrevealed;

pub use self::character_forms::canonicalize_reference;
pub(crate) use self::prefix_tree::FormCache;
pub(crate) use self::references::list_resembling_payments;
