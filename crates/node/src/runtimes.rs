//! The node's Tokio runtimes, sized so that 1,000 nodes fit on one machine.

use std::io;
use std::thread::available_parallelism;

use hinterland_network::Lanes;
use hinterland_types::{Chain, Role};
use tokio::runtime::{Builder, Handle, Runtime};

/// A producer verifies the batches of every client. After a start, a leader has to accept three TLS
/// connections from every validator before they replace it.
const MAX_WORKERS: usize = 4;

/// From this many validators, a leader's heartbeats alone would take a quarter of the protocol thread.
/// See `journal/data-path/thousand-validators.md`.
const MIN_POOLED_VALIDATOR_COUNT: usize = 400;

pub(crate) struct Runtimes {
    /// Has no thread of its own. A control message or a chunk reaches the protocol without a thread switch.
    pub control: Runtime,
    /// Serves the stream lane instead on a producer with several cores, whose protocol thread has the most
    /// work per trade, and also the control lane if `has_many_peers`.
    pub peer_pool: Option<Runtime>,
    has_many_peers: bool,
    pub bulk: Runtime,
    pub api: Runtime,
}

impl Runtimes {
    pub fn new(role: Role, chain: &Chain) -> io::Result<Self> {
        let worker_count = match role {
            Role::Leader | Role::Producer => available_parallelism()?.get().min(MAX_WORKERS),
            Role::Validator | Role::Archive => 1,
        };
        let create_pool = |name: &str| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(worker_count).thread_name(name).enable_all().build()
        };
        let control = Builder::new_current_thread().enable_all().build()?;
        let has_many_peers = chain.count_nodes(Role::Validator) >= MIN_POOLED_VALIDATOR_COUNT;
        let is_pooled = worker_count > 1 && (role == Role::Producer || has_many_peers);
        let peer_pool = is_pooled.then(|| create_pool("peers")).transpose()?;
        let (bulk, api) = (create_pool("bulk")?, create_pool("api")?);
        Ok(Self { control, peer_pool, has_many_peers, bulk, api })
    }

    pub fn get_lane_handles(&self) -> Lanes<Handle> {
        let stream = self.peer_pool.as_ref().unwrap_or(&self.control).handle();
        Lanes {
            control: if self.has_many_peers { stream } else { self.control.handle() }.clone(),
            stream: stream.clone(),
            bulk: self.bulk.handle().clone(),
        }
    }
}
