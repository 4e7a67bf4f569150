//! Blocks and their headers.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, BatchId, BlockId, Chain, Epoch, Hash, Height, Name, ProducerIndex, Signable, Signature,
    Slot, TradeRef, Transaction, encode,
};

/// The limit on the sum of the encoded lengths of a block's batches.
pub const MAX_BLOCK_BYTES: usize = 64 * 1024 * 1024;
/// The greatest `max_block_size` that a genesis file may set.
pub(crate) const MAX_BLOCK_CONFIRMATIONS: u32 = 1_000_000;

/// A block's id with its position. Certificates carry it, so a node can tell how far behind it is
/// before it has the block.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct BlockRef {
    pub height: Height,
    pub slot: Slot,
    pub id: BlockId,
}

impl BlockRef {
    /// Returns whether `block` can be neither `self` nor an ancestor of it. Each height has a later
    /// slot than the one below.
    pub fn excludes_block(self, block: Self) -> bool {
        let height_distance = self.height.0.saturating_sub(block.height.0);
        let slot_distance = self.slot.0.saturating_sub(block.slot.0);
        self != block && !(1..=slot_distance).contains(&height_distance)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct BlockHeader {
    pub epoch: Epoch,
    pub height: Height,
    pub slot: Slot,
    pub parent_id: BlockId,
    pub producer: ProducerIndex,
    /// Distinguishes the blocks that one producer builds for one slot and parent.
    pub attempt: u32,
    /// The size of the block: the number of entries in its batches.
    pub confirmation_count: u32,
    /// The number of trades that reach a final result in this block.
    pub trade_count: u32,
    /// The number of leaves under `results_root`.
    pub leaf_count: u32,
    pub payload_root: Hash,
    pub results_root: Hash,
    pub state_root: Hash,
    /// The digest of the [`crate::NodeChange`] that the block applies, which ends its epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node_change: Option<Hash>,
}

impl Signable for BlockHeader {
    const DOMAIN: &'static str = "hinterland/block";
}

impl BlockHeader {
    /// The `attempt` of a fallback block: the empty child that a producer offers when finality is late.
    pub const FALLBACK_ATTEMPT: u32 = u32::MAX;

    pub fn is_fallback(&self) -> bool {
        self.attempt == Self::FALLBACK_ATTEMPT
    }

    pub fn compute_id(&self) -> BlockId {
        BlockId(Hash::of_value("hinterland/block-id", self).0)
    }

    pub fn to_ref(&self) -> BlockRef {
        BlockRef { height: self.height, slot: self.slot, id: self.compute_id() }
    }
}

/// A header with its producer's signature.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct SignedHeader {
    pub header: BlockHeader,
    pub signature: Signature,
}

impl SignedHeader {
    pub fn verify(&self, chain: &Chain) -> bool {
        let Some(chain) = chain.find_epoch(self.header.epoch) else { return false };
        let key = chain.get_node(self.header.producer.into()).and_then(|n| n.keys.producer_key);
        key.is_some_and(|key| chain.verify(key, &self.header, self.signature))
    }
}

/// A signed header with the batches that its `payload_root` commits to. The constructor and the
/// decoder enforce that commitment, so a block's id identifies its batches and their signatures.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Block {
    id: BlockId,
    signed_header: SignedHeader,
    batches: Vec<Arc<Batch>>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("the batches have payload_root {actual}; the header has {expected}")]
pub struct PayloadMismatch {
    pub actual: Hash,
    pub expected: Hash,
}

pub fn compute_payload_root(batches: &[Arc<Batch>]) -> Hash {
    let entries: Vec<_> = batches.iter().map(|batch| (batch.id(), batch.signature())).collect();
    hash_payload_entries(&entries)
}

/// Returns the `payload_root` of the batches with these ids and signatures.
pub fn hash_payload_entries(entries: &[(BatchId, Signature)]) -> Hash {
    Hash(blake3::hash(&encode(entries)).into())
}

/// Iterates over the confirmations of `batches` in execution order, each with its signer.
pub fn iter_confirmations(batches: &[Arc<Batch>]) -> impl Iterator<Item = (Name, TradeRef<'_>)> {
    batches.iter().flat_map(|batch| batch.iter_trades().map(|trade| (batch.signer(), trade)))
}

/// Iterates over the transactions of `batches` in execution order.
pub fn iter_transactions(batches: &[Arc<Batch>]) -> impl Iterator<Item = &Transaction> {
    batches.iter().filter_map(|batch| batch.transaction())
}

impl Block {
    pub fn new(
        signed_header: SignedHeader,
        batches: Vec<Arc<Batch>>,
    ) -> Result<Self, PayloadMismatch> {
        let actual = compute_payload_root(&batches);
        let expected = signed_header.header.payload_root;
        if actual != expected {
            return Err(PayloadMismatch { actual, expected });
        }
        Ok(Self { id: signed_header.header.compute_id(), signed_header, batches })
    }

    pub fn id(&self) -> BlockId {
        self.id
    }

    pub fn header(&self) -> &BlockHeader {
        &self.signed_header.header
    }

    pub fn signed_header(&self) -> &SignedHeader {
        &self.signed_header
    }

    pub fn batches(&self) -> &[Arc<Batch>] {
        &self.batches
    }

    pub fn to_ref(&self) -> BlockRef {
        BlockRef { id: self.id, height: self.header().height, slot: self.header().slot }
    }

    /// Returns the sum of the encoded lengths of the batches.
    pub fn count_payload_bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.encoded_length()).sum()
    }
}

impl BorshSerialize for Block {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.signed_header, &self.batches), writer)
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (signed_header, batches) = <(_, Vec<Batch>)>::deserialize_reader(reader)?;
        let batches = batches.into_iter().map(Arc::new).collect();
        Self::new(signed_header, batches).map_err(io::Error::other)
    }
}
