//! Authenticates what a producer and a validator exchange through another validator.
//!
//! A validator gives each producer a secret key over their connection. A tag under it takes 0.2 µs, where
//! the signatures of 4,000 acknowledgements per second would take a producer a sixth of a core.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Hash, NodeId, ProducerIndex};

use crate::{ChunkId, RelayTask};

/// A message authentication code. A forger gets one guess per message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub u64);

/// What a tag covers.
#[derive(BorshSerialize)]
pub(crate) enum Statement {
    /// The producer gives the validator this task for the chunk.
    Delegation(ChunkId, RelayTask),
    /// The digest of the validator's acknowledgement and its sequence number.
    Acknowledgement(Hash),
}

pub(crate) struct SharedKeys {
    /// A validator derives its keys from this. It is different at every start.
    seed: Hash,
    /// The keys that a producer has received.
    received: BTreeMap<NodeId, Hash>,
}

impl SharedKeys {
    pub fn new(seed: Hash) -> Self {
        Self { seed, received: BTreeMap::new() }
    }

    /// Returns the key that this validator shares with `producer`.
    pub fn derive_key(&self, producer: ProducerIndex) -> Hash {
        Hash::of_value("hinterland/shared-key", &(self.seed, producer))
    }

    /// Returns whether `key` differs from the previous one of `validator`.
    pub fn insert_key(&mut self, validator: NodeId, key: Hash) -> bool {
        self.received.insert(validator, key) != Some(key)
    }

    /// Returns `None` if `peer` is a validator whose key this node lacks.
    pub fn compute_tag(&self, peer: NodeId, statement: &Statement) -> Option<Tag> {
        let own_key = peer.as_producer().map(|producer| self.derive_key(producer));
        let key = own_key.or_else(|| self.received.get(&peer).copied())?;
        Some(Tag(Hash::of_value("hinterland/tag", &(key, statement)).truncate() as u64))
    }
}
