//! A validated genesis file and everything that follows from it: quorum sizes, the slot clock,
//! the producer and leader schedules, and signatures bound to this chain.
//!
//! A [`Chain`] answers for one epoch. Its clones share the list of the verified epochs, so whoever
//! holds any of them can verify a proof from every epoch that the process has learned of.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use crate::epoch::{EpochList, EpochState};
use crate::{
    BlockHeader, BlockId, BlockRef, ChainId, Directory, Epoch, Genesis, GenesisError, GenesisNode,
    Hash, Height, NodeId, NodeSet, Parameters, ProducerIndex, PublicKey, Role, Signable, Signature,
    SignatureClaim, SignatureScheme, SignatureShare, SigningKey, Slot, StandardScheme, Term,
    Timestamp, VotingKey,
};

#[derive(Clone)]
pub struct Chain {
    pub(crate) id: ChainId,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) current: Arc<EpochState>,
    pub(crate) epochs: Arc<EpochList>,
}

impl fmt::Debug for Chain {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Chain({}, epoch {})", self.id, self.epoch())
    }
}

impl Chain {
    /// Validates `genesis` in full. The proofs of possession take about 1 ms per validator.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        genesis.verify_proofs_of_possession()?;
        genesis.reject_small_order_keys()?;
        let id = genesis.compute_chain_id();
        Self::from_validated(genesis, id)
    }

    /// Opens a genesis file that [`Chain::new`] accepted earlier under the id `expected`, without
    /// verifying the proofs of possession again.
    pub fn from_validated(genesis: Genesis, expected: ChainId) -> Result<Self, GenesisError> {
        let voting_keys = genesis.validators.iter().map(|node| node.keys.voting_key);
        let scheme = StandardScheme::new(voting_keys).ok_or(GenesisError::MalformedVotingKey)?;
        let chain = Self::with_scheme(genesis, Box::new(scheme))?;
        if chain.id != expected {
            return Err(GenesisError::WrongChainId { actual: chain.id, expected });
        }
        Ok(chain)
    }

    pub fn with_scheme(
        genesis: Genesis,
        scheme: Box<dyn SignatureScheme>,
    ) -> Result<Self, GenesisError> {
        genesis.validate_structure()?;
        let (id, directory) = (genesis.compute_chain_id(), Arc::new(Directory::new(&genesis)));
        let current = Arc::new(EpochState {
            epoch: Epoch(0),
            nodes: NodeSet::for_genesis(&genesis),
            scheme: scheme.into(),
            start_block: get_genesis_block(id),
            start_proof: None,
        });
        let epochs = EpochList::new(current.clone());
        Ok(Self { id, genesis: Arc::new(genesis), directory, current, epochs })
    }

    pub fn id(&self) -> ChainId {
        self.id
    }

    pub fn nodes(&self) -> &NodeSet {
        &self.current.nodes
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    /// The directory at height 0. Its zones, auditors and operators are permanent, but the current
    /// participants are ledger state.
    pub fn genesis_directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn scheme(&self) -> &dyn SignatureScheme {
        &*self.current.scheme
    }

    /// The block at height 0, whose id is the chain id.
    pub fn genesis_block(&self) -> BlockRef {
        get_genesis_block(self.id)
    }

    pub fn get_node(&self, node: NodeId) -> Option<&GenesisNode> {
        Some(&self.nodes().get_role(node.role)[self.nodes().find_offset(node).ok()?].1)
    }

    pub fn count_nodes(&self, role: Role) -> usize {
        self.nodes().get_role(role).len()
    }

    pub fn iter_node_ids(&self, role: Role) -> impl Iterator<Item = NodeId> + use<> {
        let state = self.current.clone();
        (0..self.count_nodes(role)).map(move |offset| state.nodes.get_role(role)[offset].0)
    }

    /// Returns the node at `offset` among its role, wrapping around.
    fn get_node_id(&self, role: Role, offset: u64) -> NodeId {
        let nodes = self.nodes().get_role(role);
        nodes[(offset % nodes.len() as u64) as usize].0
    }

    /// A node outside this epoch has the offset at which it would join.
    fn get_offset(&self, node: NodeId) -> usize {
        self.nodes().find_offset(node).unwrap_or_else(|offset| offset)
    }

    /// The number f of faulty validators that the protocol tolerates.
    pub fn fault_threshold(&self) -> usize {
        (self.count_nodes(Role::Validator) - 1) / 3
    }

    /// n − f.
    pub fn quorum_threshold(&self) -> usize {
        self.count_nodes(Role::Validator) - self.fault_threshold()
    }

    /// The number of groups into which the validators are divided. A producer sends each group one
    /// copy of a batch.
    pub fn count_relay_groups(&self) -> usize {
        self.count_nodes(Role::Validator).min(self.parameters().relay_group_count.into())
    }

    /// Returns whether any relay group has more than one member.
    pub fn has_relays(&self) -> bool {
        self.count_relay_groups() < self.count_nodes(Role::Validator)
    }

    /// Consecutive validators tend to share an operator and a site, so they are in different groups.
    pub fn get_relay_group(&self, validator: NodeId) -> usize {
        self.get_offset(validator) % self.count_relay_groups()
    }

    pub fn iter_group_members(&self, group_index: usize) -> impl Iterator<Item = NodeId> {
        let validators = self.nodes().get_role(Role::Validator).iter();
        validators.skip(group_index).step_by(self.count_relay_groups()).map(|member| member.0)
    }

    /// Returns whether two nodes keep a connection. Leaders and producers connect to every node.
    /// A validator connects to its relay group and its two neighbours by index on each side, and an
    /// archive to the validators with the lowest indexes, so that catch-up does not load the producers.
    pub fn are_peers(&self, first: NodeId, second: NodeId) -> bool {
        const NEIGHBOUR_DISTANCE: usize = 2;
        let (first, second) = (first.min(second), first.max(second));
        let distance = self.get_offset(first).abs_diff(self.get_offset(second));
        match (first.role, second.role) {
            _ if first == second => false,
            (Role::Validator, Role::Validator) => {
                distance.min(self.count_nodes(Role::Validator) - distance) <= NEIGHBOUR_DISTANCE
                    || self.get_relay_group(first) == self.get_relay_group(second)
            }
            (Role::Validator, Role::Archive) => distance <= NEIGHBOUR_DISTANCE,
            _ => true,
        }
    }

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

    /// Returns the node that leads `term`: a dedicated leader, or a producer as a standby.
    pub fn get_leader(&self, term: Term) -> NodeId {
        let offset = term.0 % self.rotation_length();
        match offset.checked_sub(self.count_nodes(Role::Leader) as u64) {
            Some(standby_offset) => self.get_node_id(Role::Producer, standby_offset),
            None => self.get_node_id(Role::Leader, offset),
        }
    }

    pub fn get_leader_key(&self, term: Term) -> PublicKey {
        let key = self.get_node(self.get_leader(term)).and_then(|node| node.keys.leader_key);
        key.expect("every leader and producer has a leader_key")
    }

    /// Returns the digest that a signature on `message` covers.
    pub fn compute_digest<M: Signable>(&self, message: &M) -> Hash {
        Hash::of_value(M::DOMAIN, &(self.id, message))
    }

    pub fn sign(&self, key: &SigningKey, message: &impl Signable) -> Signature {
        self.scheme().sign(key, &self.compute_digest(message))
    }

    pub fn verify(&self, key: PublicKey, message: &impl Signable, signature: Signature) -> bool {
        let digest = self.compute_digest(message);
        self.scheme().verify_all(&[SignatureClaim { public_key: key, digest, signature }])
    }

    pub fn sign_share(&self, key: &VotingKey, message: &impl Signable) -> SignatureShare {
        self.scheme().sign_share(key, &self.compute_digest(message))
    }
}

fn get_genesis_block(id: ChainId) -> BlockRef {
    BlockRef { id: BlockId(id.0), height: Height(0), slot: Slot(0) }
}
