//! The node's Tokio runtimes, sized so that 1,000 nodes fit on one machine.

use std::io;
use std::thread::available_parallelism;

use hinterland_network::Lanes;
use hinterland_types::Role;
use tokio::runtime::{Builder, Handle, Runtime};

/// A producer verifies the batches of every client. After a start, a leader has to accept three TLS
/// connections from every validator before they replace it.
const MAX_WORKERS: usize = 4;

pub(crate) struct Runtimes {
    /// Has no thread of its own. A control message or a chunk reaches the protocol without a thread switch.
    pub control: Runtime,
    pub bulk: Runtime,
    pub api: Runtime,
}

impl Runtimes {
    pub fn new(role: Role) -> io::Result<Self> {
        let worker_count = match role {
            Role::Leader | Role::Producer => available_parallelism()?.get().min(MAX_WORKERS),
            Role::Validator | Role::Archive => 1,
        };
        let create_pool = |name: &str| {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(worker_count).thread_name(name).enable_all().build()
        };
        let control = Builder::new_current_thread().enable_all().build()?;
        Ok(Self { control, bulk: create_pool("bulk")?, api: create_pool("api")? })
    }

    pub fn get_lane_handles(&self) -> Lanes<Handle> {
        let control = self.control.handle();
        Lanes {
            control: control.clone(),
            stream: control.clone(),
            bulk: self.bulk.handle().clone(),
        }
    }
}
