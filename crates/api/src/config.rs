//! Settings of the server.

use std::path::PathBuf;
use std::time::Duration;

use hinterland_api_types::FEED_KEEP_ALIVE_INTERVAL;

#[derive(Debug, Clone, Default)]
pub struct ApiConfig {
    /// Without it the server speaks plain HTTP, which is safe only on loopback.
    pub tls: Option<TlsFiles>,
    pub limits: Limits,
    /// Injects the `invalid` fault of a validator: false balances, receipts and feeds. It exists
    /// to test clients on a development network.
    pub falsify_reads: bool,
}

/// Paths of PEM files.
#[derive(Debug, Clone)]
pub struct TlsFiles {
    /// The certificate chain, starting with the server's own certificate.
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
}

/// The parameters of a token bucket.
#[derive(Debug, Clone, Copy)]
pub struct Rate {
    pub per_second: u64,
    pub burst: u64,
}

/// A client is a member, or the IP address of requests that prove no member.
#[derive(Debug, Clone)]
pub struct Limits {
    /// It must leave enough file descriptors for the rest of the process.
    pub max_connections: usize,
    pub max_connections_per_client: usize,
    /// Bounds the request bodies, the unread responses and the scans of all clients.
    pub max_memory_bytes: usize,
    pub max_memory_bytes_per_client: usize,
    pub max_body_bytes: usize,
    pub max_feeds_per_participant: usize,
    /// Per client, on the threads that serve all connections.
    pub cpu_time_us: Rate,
    /// Per client.
    pub disk_read_bytes: Rate,
    /// Per participant.
    pub transactions: Rate,
    /// Bounds the statements, feed pages and exports that read a block at a time.
    pub max_scans: usize,
    pub max_scans_per_member: usize,
    /// Bounds the cache of result trees, which holds the latest few blocks whatever their size.
    /// A node without readers caches no new block. Each further participant whose feed lags adds half
    /// as much.
    pub max_cache_bytes: usize,
    /// Bounds the TLS handshake, the reading of request headers, and so an idle connection.
    pub header_timeout: Duration,
    pub body_timeout: Duration,
    /// How long a read waits for `min_height`, for its budget, or in the queue of storage reads.
    pub read_timeout: Duration,
    /// How long a feed of a stored block delays its response, so that an unreadable block gets an error.
    pub first_frame_timeout: Duration,
    /// How long a scan waits for `max_scans` and `max_scans_per_member`.
    pub scan_timeout: Duration,
    /// How long `POST /v1/batches?wait=true` waits. It exceeds the 5 s within which a chain with a
    /// quorum finalizes a block.
    pub batch_timeout: Duration,
    /// After a batch has found its signer's queue full, the same client's batches of that signer are
    /// refused for this long before they are decoded. It is the shortest backoff of the client libraries.
    pub batch_refusal_time: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_connections: 32_768,
            max_connections_per_client: 4_096,
            max_memory_bytes: 256 * 1024 * 1024,
            max_memory_bytes_per_client: 32 * 1024 * 1024,
            max_body_bytes: 1024 * 1024,
            max_feeds_per_participant: 32,
            cpu_time_us: Rate { per_second: 500_000, burst: 2_000_000 },
            disk_read_bytes: Rate { per_second: 128 * 1024 * 1024, burst: 512 * 1024 * 1024 },
            transactions: Rate { per_second: 10, burst: 200 },
            max_scans: 8,
            max_scans_per_member: 2,
            max_cache_bytes: 16 * 1024 * 1024,
            header_timeout: Duration::from_secs(30),
            body_timeout: Duration::from_secs(10),
            read_timeout: Duration::from_secs(2),
            first_frame_timeout: FEED_KEEP_ALIVE_INTERVAL,
            scan_timeout: Duration::from_secs(60),
            batch_timeout: Duration::from_secs(15),
            batch_refusal_time: Duration::from_millis(50),
        }
    }
}
