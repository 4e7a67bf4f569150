//! Settings of a client.

use std::collections::BTreeMap;
use std::time::Duration;

use hinterland_client_core::dispatcher::DispatcherOptions;
use hinterland_types::NodeId;

#[derive(Debug, Clone)]
pub struct ClientOptions {
    /// Base URLs that replace the `api_url` of the genesis file for these nodes.
    pub endpoints: BTreeMap<NodeId, String>,
    /// The PEM certificates that `https` endpoints must chain to. If absent, the Mozilla roots.
    pub tls_roots_pem: Option<Vec<u8>>,
    /// Signs and sends every confirmation alone. It is off because every validator then verifies
    /// one signature per confirmation (`journal/clients/client-batching.md`). Turn it on when each trade
    /// needs its own signature.
    pub sign_each_confirmation: bool,
    /// The limit on the memory of unresolved submissions.
    pub max_queued_bytes: usize,
    /// How long a read tries the nodes before it fails.
    pub read_timeout: Duration,
    /// How long a trade that got `quota_exceeded` waits for a retry while no retry succeeds. With
    /// zero, the refusal is reported at once.
    pub quota_timeout: Duration,
    /// Sends trades and bookings without a lookup of their ids, which saves that round trip and works while
    /// no archive answers. It is off because an old row then settles as a second trade
    /// (`journal/clients/one-check-of-ids.md`). Turn it on if ids repeat on purpose, or are new by construction.
    pub allow_id_reuse: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            endpoints: BTreeMap::new(),
            tls_roots_pem: None,
            sign_each_confirmation: false,
            max_queued_bytes: 1 << 30,
            read_timeout: Duration::from_secs(10),
            quota_timeout: DispatcherOptions::default().quota_timeout,
            allow_id_reuse: false,
        }
    }
}
