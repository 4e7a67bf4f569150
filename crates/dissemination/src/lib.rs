//! The data path: it carries batches from each producer to every node, gives a producer the
//! candidates for its block, and turns manifests into whole blocks.
//!
//! The crate has no I/O, clock or threads. It authenticates every block by its `payload_root`, and
//! consensus and the ledger see no stream, so a fault here can only delay a block.
//!
//! | Module | Job |
//! |---|---|
//! | `producer` | Admits batches, sends them as a stream under flow control, and selects a block's batches |
//! | `store` | Holds the chunks of every stream, within a memory limit |
//! | `relay` | Forwards and announces chunks within a relay group and a row |
//! | `manifest_relay` | Passes manifests and drafts on within a relay group, in a large network |
//! | `acknowledgement` | Reports a validator's positions and replay capacity to the producers |
//! | `collection`, `bundle` | Carry a group's acknowledgements in one message, in a large network |
//! | `shared_keys` | Authenticates what a producer and a validator exchange through another validator |
//! | `verification` | Verifies batches before their block arrives |
//! | `assembly` | Completes blocks from manifests and payload indexes |
//! | `lag` | Spares the nodes that are catching up the relaying, or the streams |
//! | `reordering` | Estimates how long a missing chunk may be merely queued |
//! | `fetcher`, `server` | Request and serve whatever is missing |
//!
//! Three rules keep a saturated network from collapsing. A producer sends only a window beyond what
//! a quorum has acknowledged. A node waits longer before a repair while its relays have queues.
//! And no timeout makes a node push bulk data.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod acknowledgement;
mod assembly;
mod bundle;
mod chunk;
mod collection;
mod compression;
mod context;
mod dissemination;
mod fetcher;
mod lag;
mod manifest;
mod manifest_relay;
mod message;
mod producer;
mod relay;
mod reordering;
mod server;
mod shared_keys;
mod statistics;
mod store;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod verification;

pub use acknowledgement::MIN_SIZE_LIMIT;
pub use bundle::AcknowledgementBundle;
pub use chunk::*;
pub use context::Output;
pub use dissemination::{Dissemination, Setup, SlotStatus};
pub use lag::Lag;
pub use manifest::*;
pub use manifest_relay::{ManifestStatement, SignedManifest};
pub use message::*;
pub use shared_keys::Tag;
pub use statistics::*;
pub use verification::{VerificationReport, VerificationTask};
