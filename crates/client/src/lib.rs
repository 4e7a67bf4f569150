//! The Rust client library. It trusts no node: every result and read is verified against the
//! genesis file. `docs/client.md` describes its use and its retry rules.
//!
//! The decisions are in modules without I/O: `tracker` matches results to submissions,
//! `dispatcher` signs and resends batches, `router` selects producers and `schedule` times the
//! flushes. `driver` connects them to `transport`, `probe` and `feed`.

mod administration;
mod client;
mod clock;
mod delivery;
mod descriptors;
mod dispatcher;
mod driver;
mod epochs;
mod error;
mod failover;
mod feed;
mod files;
mod limits;
#[cfg(test)]
mod mock_node;
mod open_items;
mod options;
mod originals;
mod probe;
mod reader;
mod refusals;
mod resolution;
mod router;
mod schedule;
mod session;
mod tracker;
mod transport;

pub use client::*;
pub use descriptors::has_reached_descriptor_limit;
pub use error::*;
pub use files::*;
pub use hinterland_api_types as api;
pub use limits::get_max_statement_frame_bytes;
pub use open_items::{OpenItemChange, OpenItemWatcher};
pub use options::*;
pub use reader::*;
pub use resolution::*;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/client.md")]
struct ManualExamples;
