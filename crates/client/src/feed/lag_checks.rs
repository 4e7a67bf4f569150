//! Asks other nodes whether they have the block that the feed awaits.

use std::time::{Duration, Instant};

use hinterland_api_types::StatusResponse;
use hinterland_types::{NodeId, Role};
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{sleep_until, timeout};

use super::Feed;
use crate::probe::fetch_status_detached;

/// This many checks per block go to probed nodes, which need no new connection, and then every second.
const PROBED_CHECK_COUNT: usize = 4;
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

impl Feed {
    /// Returns once a node other than `current_node` claims to have the block at `next_height`. A
    /// false claim costs one reconnection.
    pub(super) async fn find_faster_node(&mut self, current_node: NodeId) -> NodeId {
        let now = self.reader.read_clock();
        let block_interval = self.reader.chain().parameters().block_interval();
        let time_until_slot = self.next_slot_time.saturating_sub(now.estimate).min(block_interval);
        let slot_start = now.instant + time_until_slot;
        let network_delay = self.reader.get_directory().settings().network_delay();
        // Finality takes about two round trips between the sites.
        let voting_time = 2 * self.nearest.get_max_round_trip().min(2 * network_delay);
        let mut plan = self.timing.plan_checks(voting_time);
        let mut probed = Vec::new();
        for check_index in 0.. {
            let now = slot_start.max(Instant::now());
            sleep_until(self.timing.schedule_check(&mut plan, now, now - slot_start).into()).await;
            self.timing.record_check(Instant::now());
            if probed.is_empty() {
                probed = self.list_connected_nodes(current_node);
            }
            let prefers_probed = check_index < PROBED_CHECK_COUNT || check_index % 2 == 1;
            let node = probed.pop_if(|_| prefers_probed);
            let node = node.or_else(|| self.nodes.choose(&mut rand::rng()).copied());
            if let Some(node) = node.filter(|&node| node != current_node)
                && self.has_next_block(node).await
            {
                return node;
            }
        }
        unreachable!("the checks have no limit")
    }

    /// Lists the probed nodes whose connections stay open, in random order.
    fn list_connected_nodes(&self, excluded: NodeId) -> Vec<NodeId> {
        let keeps_connections = self.reader.transport().keeps_all_connections();
        let probed = self.nearest.list_probed(&self.nodes).into_iter().map(|(node, _)| node);
        let is_connected = |node: &NodeId| keeps_connections || node.role == Role::Producer;
        let mut nodes = Vec::from_iter(probed.filter(is_connected).filter(|&n| n != excluded));
        nodes.shuffle(&mut rand::rng());
        nodes
    }

    async fn has_next_block(&self, node: NodeId) -> bool {
        let request = fetch_status_detached(&self.reader, node);
        let answer = timeout(self.round_trip_timeout.min(STATUS_TIMEOUT), request).await;
        let Ok(Ok(StatusResponse { status, .. })) = answer else { return false };
        status.state.may_answer_reads() && status.finalized_height >= self.next_height
    }
}
