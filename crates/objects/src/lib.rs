//! A blocking client of an object store, which is a local directory or an S3-compatible bucket.

mod client;
mod config;
mod error;
mod transport;

pub use bytes::Bytes;
pub use client::ObjectClient;
pub use config::ObjectStoreConfig;
pub use error::{ConfigError, RequestError};
