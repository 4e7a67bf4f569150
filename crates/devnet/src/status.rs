//! What the nodes of a devnet report about themselves.

use std::time::Duration;

use anyhow::Result;
use hinterland_types::NodeStatus;
use rayon::prelude::*;

use crate::{Devnet, DevnetNode};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Paused nodes make their requests time out, so many requests run at once on any machine.
const MAX_CONCURRENT_REQUESTS: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Health {
    Stopped,
    /// The process exists and does not answer: it is starting, paused or overloaded.
    Unresponsive,
    Serving(NodeStatus),
}

impl Devnet {
    /// Returns the health of each of `nodes`, in order.
    pub fn probe_nodes(&self, nodes: &[&DevnetNode]) -> Result<Vec<Health>> {
        let config = ureq::Agent::config_builder().proxy(None).max_idle_connections(0);
        let agent: ureq::Agent = config.timeout_global(Some(REQUEST_TIMEOUT)).build().into();
        let probe_node = |node: &&DevnetNode| {
            if !self.is_running(node.name)? {
                return Ok(Health::Stopped);
            }
            let status = fetch_status(&agent, node).ok().filter(|status| status.name == node.name);
            Ok(status.map_or(Health::Unresponsive, Health::Serving))
        };
        let thread_count = nodes.len().clamp(1, MAX_CONCURRENT_REQUESTS);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
        pool.install(|| nodes.par_iter().with_max_len(1).map(probe_node).collect())
    }
}

fn fetch_status(agent: &ureq::Agent, node: &DevnetNode) -> Result<NodeStatus> {
    let mut response = agent.get(format!("{}/v1/status", node.api_url)).call()?;
    Ok(serde_json::from_slice(&response.body_mut().read_to_vec()?)?)
}
