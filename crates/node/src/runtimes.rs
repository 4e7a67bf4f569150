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
    /// Serves the control and stream lanes instead, on a node with very many peers.
    peer_pool: Option<Runtime>,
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
        let is_pooled =
            worker_count > 1 && chain.count_nodes(Role::Validator) >= MIN_POOLED_VALIDATOR_COUNT;
        let peer_pool = is_pooled.then(|| create_pool("peers")).transpose()?;
        Ok(Self { control, peer_pool, bulk: create_pool("bulk")?, api: create_pool("api")? })
    }

    pub fn get_lane_handles(&self) -> Lanes<Handle> {
        let control = self.peer_pool.as_ref().unwrap_or(&self.control).handle();
        Lanes {
            control: control.clone(),
            stream: control.clone(),
            bulk: self.bulk.handle().clone(),
        }
    }
}
