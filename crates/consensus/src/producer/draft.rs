//! Tells the other nodes what the producer has started to build.

use std::sync::Arc;

use hinterland_dissemination::{DataMessage, Manifest};
use hinterland_ledger::BlockTemplate;
use hinterland_types::{Batch, BlockHeader, Draft, Hash, Role, compute_payload_root};

use crate::Message;
use crate::context::Context;

/// A smaller block is built in about the time in which its draft would be sent to every validator.
/// If it starts late, the next primary alone gets the draft, and may build on it.
const MIN_CONFIRMATIONS_PER_VALIDATOR: usize = 40;

/// Returns the draft, unless every node has got it.
pub(super) fn send_draft(
    context: &mut Context,
    template: &BlockTemplate,
    candidates: &[Arc<Batch>],
) -> Option<Arc<Manifest>> {
    let confirmation_count: usize = candidates.iter().map(|batch| batch.trade_count()).sum();
    let validator_count = context.chain.count_nodes(Role::Validator);
    let header = BlockHeader {
        epoch: context.chain.epoch(),
        height: template.parent.height.next(),
        slot: template.slot,
        parent_id: template.parent.id,
        producer: template.producer,
        attempt: template.attempt,
        confirmation_count: confirmation_count as u32,
        trade_count: 0,
        leaf_count: 0,
        payload_root: compute_payload_root(candidates),
        results_root: Hash::ZERO,
        state_root: Hash::ZERO,
        node_change: None,
    };
    let draft =
        Draft::new(&header, candidates.to_vec()).expect("payload_root is that of the batches");
    let manifest = context.data.find_manifest(draft.as_block())?;
    let is_late = context.get_slot_age(template.slot) > context.timing.network_delay;
    let next_primary = context.chain.get_producer(template.slot.next(), 0);
    if confirmation_count >= MIN_CONFIRMATIONS_PER_VALIDATOR * validator_count {
        super::broadcast_manifest(context, manifest, true);
        return None;
    }
    if is_late && next_primary != template.producer {
        context.send(next_primary.into(), Message::Data(DataMessage::Draft(manifest.clone())));
    }
    Some(manifest)
}
