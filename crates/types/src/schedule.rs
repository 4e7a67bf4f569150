//! The start of each slot, its producers, and the leader of each term.

use std::time::Duration;

use crate::{
    BlockHeader, Chain, Height, NodeId, ProducerIndex, PublicKey, Role, Slot, Term, Timestamp,
};

/// Each height has a range of terms. The lower half are *regular* terms, which have a leader and
/// continue over later heights. The upper half are *attempts* to finalize the next block without one.
impl Term {
    const COUNT_PER_HEIGHT: u64 = 1 << 18;
    pub const FIRST_ATTEMPT_OFFSET: u64 = Self::COUNT_PER_HEIGHT / 2;

    pub fn from_offset(height: Height, offset: u64) -> Self {
        Self(height.0 * Self::COUNT_PER_HEIGHT + offset)
    }

    pub fn for_first_attempt(height: Height) -> Self {
        Self::from_offset(height, Self::FIRST_ATTEMPT_OFFSET)
    }

    pub fn get_height(self) -> Height {
        Height(self.0 / Self::COUNT_PER_HEIGHT)
    }

    pub fn get_offset(self) -> u64 {
        self.0 % Self::COUNT_PER_HEIGHT
    }

    /// Returns `None` for a regular term.
    pub fn find_attempt_number(self) -> Option<u32> {
        self.get_offset().checked_sub(Self::FIRST_ATTEMPT_OFFSET).map(|number| number as u32)
    }

    pub fn is_attempt(self) -> bool {
        self.find_attempt_number().is_some()
    }
}

impl Chain {
    /// Returns the start of `slot`, which is the timestamp of its block.
    pub fn get_slot_start(&self, slot: Slot) -> Timestamp {
        let offset_ms = slot.0.saturating_mul(self.parameters().block_interval_ms);
        self.genesis.genesis_time_ms + Duration::from_millis(offset_ms)
    }

    /// Returns the latest slot that starts at or before `timestamp`, or slot 0.
    pub fn get_slot_at(&self, timestamp: Timestamp) -> Slot {
        let offset_ms = timestamp.0.saturating_sub(self.genesis.genesis_time_ms.0);
        Slot(offset_ms / self.parameters().block_interval_ms)
    }

    /// Returns the producer with `rank` in `slot`. Rank 0 is the primary, and the rest are backups.
    pub fn get_producer(&self, slot: Slot, rank: u16) -> ProducerIndex {
        let producer_count = self.count_nodes(Role::Producer) as u64;
        let offset = slot.0 % producer_count + u64::from(rank);
        ProducerIndex(self.get_node_id(Role::Producer, offset).index)
    }

    pub fn get_producer_rank(&self, slot: Slot, producer: ProducerIndex) -> u16 {
        let producer_count = self.count_nodes(Role::Producer) as u64;
        let offset = self.get_offset(producer.into()) as u64;
        ((offset + producer_count - slot.0 % producer_count) % producer_count) as u16
    }

    /// Returns the rank of the producer of a verified `header` in the schedule of its own epoch.
    pub fn get_header_rank(&self, header: &BlockHeader) -> u16 {
        let chain = self.find_epoch(header.epoch).expect("a verified header has a known epoch");
        chain.get_producer_rank(header.slot, header.producer)
    }

    /// The number of terms in one rotation: every dedicated leader, then every standby.
    pub fn rotation_length(&self) -> u64 {
        (self.count_nodes(Role::Leader) + self.count_nodes(Role::Producer)) as u64
    }

    /// No node leads an attempt.
    pub fn is_leader(&self, node: NodeId, term: Term) -> bool {
        !term.is_attempt() && node == self.get_leader(term)
    }

    /// Returns the node that leads the regular `term`: a dedicated leader, or a producer as a standby.
    pub fn get_leader(&self, term: Term) -> NodeId {
        let offset = term.get_offset() % self.rotation_length();
        match offset.checked_sub(self.count_nodes(Role::Leader) as u64) {
            Some(standby_offset) => self.get_node_id(Role::Producer, standby_offset),
            None => self.get_node_id(Role::Leader, offset),
        }
    }

    pub fn get_leader_key(&self, term: Term) -> PublicKey {
        let key = self.get_node(self.get_leader(term)).and_then(|node| node.keys.leader_key);
        key.expect("every leader and producer has a leader_key")
    }

    /// Returns the node at `offset` among its role, wrapping around.
    fn get_node_id(&self, role: Role, offset: u64) -> NodeId {
        let nodes = self.nodes().get_role(role);
        nodes[(offset % nodes.len() as u64) as usize].0
    }
}
