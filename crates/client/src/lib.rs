//! The Rust client library. It trusts no node: every result and read is verified against the
//! genesis file. `docs/reference/client.md` describes its use and its retry rules.
//!
//! `hinterland-client-core` makes the decisions. `driver` connects it to `transport`, `probe` and `feed`.

mod administration;
mod awaiting;
mod bookings;
mod client;
mod closed_sessions;
mod connector;
mod delivery;
mod descriptors;
mod driver;
mod epochs;
mod error;
mod failover;
mod feed;
mod feed_progress;
mod files;
mod handshakes;
mod inbox;
#[cfg(test)]
mod mock_node;
mod open_items;
mod options;
mod originals;
mod probe;
mod reader;
mod received_bytes;
mod refusals;
mod transport;
mod trust_store;

pub use client::*;
pub use connector::list_connection_failures;
pub use delivery::Updates;
pub use descriptors::has_reached_descriptor_limit;
pub use error::*;
pub use files::*;
pub use hinterland_api_types as api;
pub use hinterland_client_core::resolution::*;
pub use hinterland_trust::{Contradiction, TrustError, read_trust_state};
pub use hinterland_types::MIN_ARCHIVE_COUNT;
pub use open_items::{OpenItemChange, OpenItemWatcher};
pub use options::*;
pub use reader::*;
pub use trust_store::{flush_trust_files, set_trust_warning_handler};

#[cfg(doctest)]
#[doc = include_str!("../../../docs/reference/client.md")]
struct ManualExamples;
