//! Counts the bytes that a request receives, by which a read tells a slow response from silence.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

tokio::task_local! {
    /// The bytes that the request that is being polled has received.
    pub(crate) static RECEIVED_BYTES: Arc<AtomicUsize>;
}

/// Counts as progress of the enclosing scope of `RECEIVED_BYTES`, if there is one.
pub(crate) fn record_received_bytes(byte_count: usize) {
    let _ = RECEIVED_BYTES.try_with(|total| total.fetch_add(byte_count, Ordering::Relaxed));
}
