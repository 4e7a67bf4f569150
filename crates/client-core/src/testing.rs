//! Blocks of the real ledger, for the tests of the core and its drivers.

pub mod contract;
pub mod network;
pub mod process;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::testing::Fixture;
use hinterland_types::*;
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::contract::{Call, MISTYPED};
use crate::resolution::{BatchTiming, Resolution};
use crate::session::Session;
use crate::submission::{QueuedTrade, UpdateSink};

/// Collects the updates of submissions whose recipient is a tag.
#[derive(Default)]
pub struct TaggedUpdates {
    pub resolutions: Vec<(u64, Resolution)>,
    pub pending_tags: Vec<u64>,
    pub over_quota_tags: Vec<u64>,
}

impl UpdateSink<u64> for TaggedUpdates {
    fn add_batch(&mut self, _: BatchTiming) {}

    fn add_pending(&mut self, tag: &mut u64) {
        self.pending_tags.push(*tag);
    }

    fn add_over_quota(&mut self, tag: &u64) {
        self.over_quota_tags.push(*tag);
    }

    fn add_resolution(&mut self, queued: QueuedTrade<u64>, resolution: Resolution) {
        self.resolutions.push((queued.recipient, resolution));
    }
}

/// Passes each sequence of up to four calls of `alphabet` to `check`, the shortest first, on several
/// threads. Of the sequences that differ only in the numbers of their terms, it passes one.
pub fn check_sequences(alphabet: &[Call], check: impl Fn(&[Call]) + Sync) {
    let mut sequences: Vec<Vec<Call>> = vec![Vec::new()];
    for index in 0.. {
        let Some(prefix) = sequences.get(index).filter(|calls| calls.len() < 4).cloned() else {
            break;
        };
        let valid_terms = prefix.iter().map(|call| call.terms).filter(|&terms| terms != MISTYPED);
        let next_terms = valid_terms.max().map_or(0, |terms| terms + 1);
        let calls =
            alphabet.iter().filter(|call| call.terms <= next_terms || call.terms == MISTYPED);
        sequences.extend(calls.map(|call| [&prefix[..], std::slice::from_ref(call)].concat()));
    }
    let next_index = AtomicUsize::new(1);
    let run_checks = || {
        while let Some(calls) = sequences.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            if let Err(panic) = catch_unwind(AssertUnwindSafe(|| check(calls))) {
                next_index.store(sequences.len(), Ordering::Relaxed);
                resume_unwind(panic);
            }
        }
    };
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(8));
    std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(run_checks)));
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
