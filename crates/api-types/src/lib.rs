//! Requests and responses of the HTTP API, which `docs/reference/api.md` specifies.
//!
//! Every read takes the query parameter `min_height`. A private route takes the header
//! `Authorization: Bearer TOKEN` with a [`hinterland_types::Token`].

mod accounts;
mod block_ranges;
mod bodies;
mod books;
mod cursor;
mod diagnosis;
mod epochs;
mod error;
mod feed;
mod history;
mod lookup;
mod payments;
mod search;
mod settlements;

pub use self::accounts::*;
pub use self::block_ranges::*;
pub use self::bodies::*;
pub use self::books::*;
pub use self::cursor::*;
pub use self::diagnosis::*;
pub use self::epochs::*;
pub use self::error::*;
pub use self::feed::*;
pub use self::history::*;
pub use self::lookup::*;
pub use self::payments::*;
pub use self::search::*;
pub use self::settlements::*;

/// The media type of a Borsh body, in `Content-Type` and `Accept`.
pub const BINARY_MEDIA_TYPE: &str = "application/octet-stream";
