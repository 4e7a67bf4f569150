//! What every component needs: the time, the peers and the output.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::{Instant, Time};
use hinterland_types::{Block, Chain, Directory, Draft, Hash, NodeId, Role, Topology};

use crate::lag::LagTracker;
use crate::shared_keys::SharedKeys;
use crate::{Counters, DataMessage, Lag, VerificationTask};

#[derive(Debug, Clone)]
pub enum Output {
    Send {
        recipients: Vec<NodeId>,
        message: DataMessage,
    },
    /// A whole block, whose header `sender` has supplied. Nothing but `payload_root` is verified.
    Block {
        sender: NodeId,
        block: Arc<Block>,
    },
    /// A whole draft, whose header has come from its producer.
    Draft(Draft),
    /// To be run at low priority, and answered by [`crate::Dissemination::handle_verification`].
    Verify(VerificationTask),
}

pub(crate) struct Context {
    pub chain: Arc<Chain>,
    pub topology: Arc<Topology>,
    /// The directory at the published height.
    pub directory: Arc<Directory>,
    pub node: NodeId,
    /// The connected nodes in ascending order, and those of them in this node's relay group.
    peers: Vec<NodeId>,
    group_peers: Vec<NodeId>,
    pub lags: LagTracker,
    pub keys: SharedKeys,
    pub time: Time,
    pub outputs: VecDeque<Output>,
    pub counters: Counters,
}

impl Context {
    pub fn new(
        chain: Arc<Chain>,
        topology: Arc<Topology>,
        directory: Arc<Directory>,
        node: NodeId,
        key_seed: Hash,
        time: Time,
    ) -> Self {
        Self {
            chain,
            topology,
            directory,
            node,
            peers: Vec::new(),
            group_peers: Vec::new(),
            lags: LagTracker::default(),
            keys: SharedKeys::new(key_seed),
            time,
            outputs: VecDeque::new(),
            counters: Counters::default(),
        }
    }

    pub fn enter_epoch(&mut self, chain: Arc<Chain>, topology: Arc<Topology>) {
        self.group_peers.clone_from(&self.peers);
        self.group_peers.retain(|&peer| topology.share_group(self.node, peer));
        self.chain = chain;
        self.topology = topology;
    }

    pub fn set_connected(&mut self, peer: NodeId, is_connected: bool) {
        let update_list = |peers: &mut Vec<NodeId>| match peers.binary_search(&peer) {
            Err(index) if is_connected => peers.insert(index, peer),
            Ok(index) if !is_connected => drop(peers.remove(index)),
            _ => {}
        };
        update_list(&mut self.peers);
        if self.topology.share_group(self.node, peer) {
            update_list(&mut self.group_peers);
        }
    }

    pub fn now(&self) -> Instant {
        self.time.monotonic
    }

    /// Returns the one-way delay δ that timeouts allow for, which is at least the default 50 ms.
    pub fn get_network_delay(&self) -> Duration {
        Duration::from_millis(self.chain.select_network_delay_ms(self.directory.settings()).max(50))
    }

    /// Returns the least time between two acknowledgements of a validator. It keeps a producer's
    /// load at about 4,000 per second.
    pub fn get_acknowledgement_period(&self) -> Duration {
        let validator_count = self.chain.count_nodes(Role::Validator) as u32;
        Duration::from_millis(50).max(Duration::from_micros(250) * validator_count)
    }

    /// Returns the part of the acknowledgement period for which a collector holds an acknowledgement.
    pub fn get_collection_delay(&self) -> Duration {
        self.get_acknowledgement_period() / 4 * u32::from(self.topology.is_large())
    }

    /// Returns the block interval, or the default 500 ms if it is shorter.
    pub fn get_slot_budget(&self) -> Duration {
        self.chain.parameters().block_interval().max(Duration::from_millis(500))
    }

    pub fn get_time_to_next_slot(&self) -> Duration {
        let next_slot = self.chain.get_slot_at(self.time.wall).next();
        self.chain.get_slot_start(next_slot).duration_since(self.time.wall)
    }

    pub fn peers(&self) -> &[NodeId] {
        &self.peers
    }

    pub fn group_peers(&self) -> &[NodeId] {
        &self.group_peers
    }

    pub fn is_connected(&self, peer: NodeId) -> bool {
        self.peers.binary_search(&peer).is_ok()
    }

    /// Returns whether `peer` is connected, and not so far behind that it has left the streams.
    pub fn receives_streams(&self, peer: NodeId) -> bool {
        self.is_connected(peer) && self.lags.get_peer_lag(peer) != Lag::Long
    }

    /// Sends `message` to those `recipients` that are connected.
    pub fn send_message(&mut self, mut recipients: Vec<NodeId>, message: DataMessage) {
        recipients.retain(|&recipient| self.is_connected(recipient));
        if !recipients.is_empty() {
            self.outputs.push_back(Output::Send { recipients, message });
        }
    }
}
