//! Passes manifests and drafts on within a relay group, in a large network.
//!
//! Two validators of each group forward each one. If both are faulty, the group learns of the block from the
//! leader or from its certificate, and fetches the payload index. See `journal/data-path/rows.md`.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::clock::RateLimiter;
use hinterland_types::{NodeId, ProducerIndex, Role, Signable, Signature};

use crate::context::Context;
use crate::store::ChunkStore;
use crate::{DataError, DataMessage, Manifest, StreamId};

/// A longer manifest is sent directly, because its copies would delay the votes of a relay.
pub(crate) const MAX_RELAYED_BYTES: usize = 8_000;
/// A validator forwards at most 16 kB/s of one producer, after a burst of `MAX_BURST`.
const COST_PER_BYTE: Duration = Duration::from_nanos(62_500);
const MAX_BURST: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ManifestStatement {
    pub stream: StreamId,
    /// Rises from 1 with each statement. A replay would otherwise use up the producer's rate limits.
    pub sequence: u64,
    pub is_draft: bool,
    pub manifest: Arc<Manifest>,
}

impl Signable for ManifestStatement {
    const DOMAIN: &'static str = "hinterland/manifest";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedManifest {
    pub statement: ManifestStatement,
    /// By the key of the stream.
    pub signature: Signature,
}

/// A set of sequence numbers that counts all but the latest 64 as members. Two manifests take different
/// relays, so the later one can arrive first.
#[derive(Default)]
pub(crate) struct SequenceWindow {
    greatest: u64,
    /// Bit i is set if `greatest - i` is a member.
    bits: u64,
}

impl SequenceWindow {
    fn contains(&self, sequence: u64) -> bool {
        self.greatest
            .checked_sub(sequence)
            .is_some_and(|age| age >= 64 || self.bits >> age & 1 == 1)
    }

    fn insert(&mut self, sequence: u64) {
        let shift_bits = |bits: u64, distance: u64| bits.unbounded_shl(distance.min(64) as u32);
        let greatest = self.greatest.max(sequence);
        self.bits =
            shift_bits(self.bits, greatest - self.greatest) | shift_bits(1, greatest - sequence);
        self.greatest = greatest;
    }
}

#[derive(Default)]
pub(crate) struct ManifestRelay {
    limiter: RateLimiter<ProducerIndex>,
}

impl ManifestRelay {
    /// Forwards `signed` if it comes from its producer. Returns the message that it stands for, unless this
    /// node has had it.
    pub fn handle_manifest(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        sender: NodeId,
        signed: Arc<SignedManifest>,
    ) -> Result<Option<DataMessage>, DataError> {
        let ManifestStatement { stream: id, sequence, is_draft, ref manifest } = signed.statement;
        let Some(stream) = store.streams.get_mut(&id) else { return Ok(None) };
        let is_new = !stream.manifest_sequences.contains(sequence);
        // A faulty relay may have forwarded its copy to the other relay alone.
        let is_relay = sender == id.producer.into() && context.node.role == Role::Validator;
        if !is_new && !is_relay {
            return Ok(None);
        }
        if !context.chain.verify(id.key, &signed.statement, signed.signature) {
            return Err(DataError::InvalidManifest { producer: id.producer });
        }
        stream.manifest_sequences.insert(sequence);
        let create_message = if is_draft { DataMessage::Draft } else { DataMessage::Manifest };
        let message = is_new.then(|| create_message(manifest.clone()));
        let byte_count = manifest.count_bytes();
        if is_relay
            && byte_count <= MAX_RELAYED_BYTES
            && let cost = COST_PER_BYTE * byte_count as u32
            && self.limiter.try_acquire(context.now(), id.producer, cost, MAX_BURST).is_ok()
        {
            let mut members = context.group_peers().to_vec();
            members.retain(|member| member.role == Role::Validator);
            context.send_message(members, DataMessage::SignedManifest(signed));
        }
        Ok(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overtaken_sequence_is_new_once_unless_it_is_64_behind() {
        let mut window = SequenceWindow::default();
        let sequences = [2, 1, 1, 2, 66, 3, 2, 3, u64::MAX, 67, u64::MAX - 63];
        let new_sequences = sequences.into_iter().filter(|&sequence| {
            let is_new = !window.contains(sequence);
            window.insert(sequence);
            is_new
        });
        assert_eq!(Vec::from_iter(new_sequences), [2, 1, 66, 3, u64::MAX, u64::MAX - 63]);
    }
}
