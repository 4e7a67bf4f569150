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

#[derive(Default)]
pub(crate) struct ManifestRelay {
    limiter: RateLimiter<ProducerIndex>,
}

impl ManifestRelay {
    /// Forwards `signed` if it comes from its producer. Returns the message that it stands for, unless this
    /// node has had that or a later one.
    pub fn handle_manifest(
        &mut self,
        context: &mut Context,
        store: &mut ChunkStore,
        sender: NodeId,
        signed: Arc<SignedManifest>,
    ) -> Result<Option<DataMessage>, DataError> {
        let ManifestStatement { stream: id, sequence, is_draft, ref manifest } = signed.statement;
        let Some(stream) = store.streams.get_mut(&id) else { return Ok(None) };
        let is_new = sequence > stream.manifest_sequence;
        // A faulty relay may have forwarded its copy to the other relay alone.
        let is_relay = sender == id.producer.into() && context.node.role == Role::Validator;
        if !is_new && !is_relay {
            return Ok(None);
        }
        if !context.chain.verify(id.key, &signed.statement, signed.signature) {
            return Err(DataError::InvalidManifest { producer: id.producer });
        }
        stream.manifest_sequence = stream.manifest_sequence.max(sequence);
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
