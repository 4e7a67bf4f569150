//! Keeps the idle connections of all readers of the process within its limit on open files.

use std::error::Error;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use nix::errno::Errno;
use nix::sys::resource::{Resource, getrlimit};

/// Idle connections to nodes other than producers get one part in this number of the limit.
const IDLE_SHARE_DIVISOR: u64 = 4;

static POOL_COUNT: AtomicUsize = AtomicUsize::new(0);
static HAS_REACHED_LIMIT: AtomicBool = AtomicBool::new(false);

/// Returns whether the limit on open files has prevented a connection of any client of this process.
pub fn has_reached_descriptor_limit() -> bool {
    HAS_REACHED_LIMIT.load(Ordering::Relaxed)
}

pub(crate) fn record_connection_error(error: &(dyn Error + 'static)) {
    let is_at_limit = std::iter::successors(Some(error), |&cause| cause.source())
        .filter_map(|cause| cause.downcast_ref::<io::Error>()?.raw_os_error())
        .any(|code| code == Errno::EMFILE as i32);
    if is_at_limit && !HAS_REACHED_LIMIT.swap(true, Ordering::Relaxed) {
        tracing::error!(
            "the limit on open files prevents connections to the nodes; raise `ulimit -n`"
        );
    }
}

/// The share of one connection pool.
pub(crate) struct DescriptorShare {
    max_idle_count: u64,
}

impl DescriptorShare {
    pub fn new() -> Self {
        POOL_COUNT.fetch_add(1, Ordering::Relaxed);
        let (soft_limit, _) = getrlimit(Resource::RLIMIT_NOFILE).expect("the resource exists");
        Self { max_idle_count: soft_limit / IDLE_SHARE_DIVISOR }
    }

    /// Returns whether every pool of the process can keep a connection to each of `node_count` nodes.
    pub fn covers_nodes(&self, node_count: usize) -> bool {
        (POOL_COUNT.load(Ordering::Relaxed) * node_count) as u64 <= self.max_idle_count
    }
}

impl Drop for DescriptorShare {
    fn drop(&mut self) {
        POOL_COUNT.fetch_sub(1, Ordering::Relaxed);
    }
}
