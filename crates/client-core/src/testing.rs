//! Blocks of the real ledger, for the tests of the core and its drivers.

use std::sync::Arc;

use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::testing::Fixture;
use hinterland_types::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::resolution::{BatchTiming, Resolution};
use crate::session::Session;
use crate::submission::{QueuedTrade, UpdateSink};

/// Collects the updates of submissions whose recipient is a tag.
#[derive(Default)]
pub struct TaggedUpdates {
    pub resolutions: Vec<(u64, Resolution)>,
    pub pending_tags: Vec<u64>,
}

impl UpdateSink<u64> for TaggedUpdates {
    fn add_batch(&mut self, _: BatchTiming) {}

    fn add_pending(&mut self, tag: &mut u64) {
        self.pending_tags.push(*tag);
    }

    fn add_over_quota(&mut self, _: &u64) {}

    fn add_resolution(&mut self, queued: QueuedTrade<u64>, resolution: Resolution) {
        self.resolutions.push((queued.recipient, resolution));
    }
}

pub fn create_session() -> Arc<Session> {
    Session::new(&mut StdRng::seed_from_u64(0))
}

pub fn create_ledger(fixture: &Fixture) -> Ledger {
    Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()))
}

/// Finalizes the block of the producer with `rank` in `slot`, and returns the feed entry of a
/// session of `participant`.
pub fn finalize_results(
    fixture: &Fixture,
    ledger: &mut Ledger,
    (slot, rank, attempt): (Slot, u16, u32),
    batches: &[Arc<Batch>],
    (participant, session, is_complete): (Name, SessionId, bool),
) -> CompactResults {
    let parent = ledger.get_view().block();
    let producer = fixture.chain.get_producer(slot, rank);
    let template = BlockTemplate { parent, slot, producer, attempt, size_limit: 6_000 };
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let block = ledger.build_block(&template, batches, key).unwrap();
    let index = fixture.chain.genesis_directory().find_participant_index(participant).unwrap();
    let tree = ledger.finalize_block(block.id()).tree;
    tree.prove_session(index, session, is_complete, fixture.prove_finality(&block))
}

/// Returns the chain in an epoch whose only producer is the new `producer-7`.
pub fn replace_producers(fixture: &Fixture) -> Arc<Chain> {
    let removals = fixture.chain.iter_node_ids(Role::Producer).collect();
    change_nodes(fixture, &mut create_ledger(fixture), removals, NodeId::new(Role::Producer, 7))
}

/// Returns the chain in epoch 1, without `removals` and with `new_node`.
pub fn change_nodes(
    fixture: &Fixture,
    ledger: &mut Ledger,
    removals: Vec<NodeId>,
    new_node: NodeId,
) -> Arc<Chain> {
    let chain = &fixture.chain;
    let keys = NodeKeys::generate(new_node.role);
    let (address, api_url) = Default::default();
    let update = NodeUpdate { node: new_node, address, api_url, keys: keys.public_keys() };
    let change = NodeChange::new(Epoch(0), removals, vec![update]);
    let mut parent = ledger.get_view().block();
    let [_, block] =
        fixture.create_change_batches(&change, parent.slot.next(), &[keys]).map(|batch| {
            let slot = parent.slot.next();
            let producer = chain.get_producer(slot, 0);
            let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 1 };
            let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
            let block = ledger.build_block(&template, &[batch], key).unwrap();
            parent = block.to_ref();
            block
        });
    let proof = EpochProof::for_block(&block, &fixture.prove_finality(&block).certificate);
    Arc::new(chain.with_epoch(&Arc::new(proof.unwrap())).unwrap())
}
