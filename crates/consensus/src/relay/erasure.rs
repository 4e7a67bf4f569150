//! The producer sends each member of a group one Reed-Solomon shard of a message, which that member
//! forwards to the others. Any third of a group's shards restores the message.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{MerkleTree, compute_root_from_path};
use hinterland_types::{Batch, Chain, Hash, NodeId, ProducerIndex, Role, Signature, encode};

use super::{Member, RelayData};
use crate::{Action, MAX_STREAM_MESSAGE_BYTES, Message};

const MAX_MESSAGES_PER_PRODUCER: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    /// Its `digest` is the Merkle root of the shards.
    pub data: RelayData,
    pub signature: Signature,
    pub index: u32,
    pub path: Vec<Hash>,
    pub bytes: Vec<u8>,
}

/// Returns the number of shards that restore a message, and the number of all its shards.
fn count_shards(chain: &Chain) -> (usize, usize) {
    let group_size = chain.count_nodes(Role::Validator).div_ceil(chain.count_relay_groups());
    (group_size.div_ceil(3), group_size)
}

pub(super) fn send_batches(
    member: &Member,
    source: ProducerIndex,
    recipients: &[NodeId],
    batches: &[Arc<Batch>],
    actions: &mut Vec<Action>,
) {
    let chain = &member.chain;
    let others = recipients.iter().copied().filter(|node| node.role != Role::Validator).collect();
    actions.push(Action::Send { recipients: others, message: Message::Batches(batches.to_vec()) });

    let (original_count, shard_count) = count_shards(chain);
    let mut bytes = encode(&batches);
    let shard_length = bytes.len().div_ceil(original_count).next_multiple_of(2);
    bytes.resize(shard_length * original_count, 0);
    let mut shards: Vec<_> = bytes.chunks(shard_length).map(<[u8]>::to_vec).collect();
    let recovery = reed_solomon_simd::encode(original_count, shard_count - original_count, &shards);
    shards.extend(recovery.expect("the shards have one even length"));
    let tree = MerkleTree::new(shards.iter().map(|shard| Hash::of_bytes(shard)).collect());
    let data = RelayData { source, finalized_height: member.finalized_height, digest: tree.root() };
    let signature = chain.sign(&member.network_key, &data);
    let validators: Vec<_> = chain.iter_node_ids(Role::Validator).collect();
    for ((index, bytes), row) in
        (0..).zip(shards).zip(validators.chunks(chain.count_relay_groups()))
    {
        let shard = Shard { data, signature, index, path: tree.prove_leaves(&[index]), bytes };
        let recipients = row.iter().copied().filter(|node| recipients.binary_search(node).is_ok());
        actions.push(Action::Send {
            recipients: recipients.collect(),
            message: Message::Shard(shard.into()),
        });
    }
}

struct PartialMessage {
    data: RelayData,
    /// `None` once the message has been restored.
    shards: Option<BTreeMap<usize, Arc<Shard>>>,
}

#[derive(Default)]
pub(super) struct Decoder {
    messages: BTreeMap<ProducerIndex, VecDeque<PartialMessage>>,
}

impl Decoder {
    pub fn receive_shard(
        &mut self,
        member: &Member,
        sender: NodeId,
        shard: &Arc<Shard>,
        actions: &mut Vec<Action>,
    ) -> Option<(ProducerIndex, Vec<Arc<Batch>>)> {
        let (data, (original_count, shard_count)) = (shard.data, count_shards(&member.chain));
        member.chain.get_node(data.source.into())?;
        if shard.bytes.len() * original_count > 2 * MAX_STREAM_MESSAGE_BYTES {
            return None;
        }
        if sender == data.source.into() {
            actions.push(member.forward_message(Message::Shard(shard.clone())));
        }
        let messages = self.messages.entry(data.source).or_default();
        if !messages.iter().any(|message| message.data == data) {
            member.verify_source(&data, shard.signature).then_some(())?;
            messages.truncate(MAX_MESSAGES_PER_PRODUCER - 1);
            messages.push_front(PartialMessage { data, shards: Some(BTreeMap::new()) });
        }
        let message = messages.iter_mut().find(|message| message.data == data)?;
        let shards = message.shards.as_mut()?;
        let leaf = Hash::of_bytes(&shard.bytes);
        let root = compute_root_from_path(shard_count as u32, shard.index, leaf, &shard.path);
        if root == Ok(data.digest) {
            shards.insert(shard.index as usize, shard.clone());
        }
        let shards = message.shards.take_if(|shards| shards.len() == original_count)?;
        let originals = shards.range(..original_count).map(|(&index, shard)| (index, &shard.bytes));
        let recovery =
            shards.range(original_count..).map(|(&i, shard)| (i - original_count, &shard.bytes));
        let recovery_count = shard_count - original_count;
        let mut restored =
            reed_solomon_simd::decode(original_count, recovery_count, originals.clone(), recovery)
                .ok()?;
        restored.extend(originals.map(|(index, bytes)| (index, bytes.clone())));
        let bytes = restored.into_values().collect::<Vec<_>>().concat();
        let batches = Vec::<Arc<Batch>>::deserialize(&mut &bytes[..]).ok()?;
        // The verdict is memoised for the replay.
        Batch::verify_all(&member.chain, &member.directory, batches.iter().map(Arc::as_ref))
            .ok()?;
        Some((data.source, batches))
    }
}
