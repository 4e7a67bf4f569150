//! Passes chunks on within a relay group.
//!
//! A producer sends each chunk to two members. The first forwards it. The second only announces it,
//! and only if the first one's copy is late, so a loss costs a request and no second copy.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{NodeId, Role};

use crate::context::Context;
use crate::store::{ChunkStore, StoredChunk};
use crate::{ChunkId, DataMessage, RelayDuty};

#[derive(Default)]
pub(crate) struct Relay {
    /// The chunks to announce unless a relay's copy has arrived by then.
    announcements: BTreeSet<(Instant, ChunkId)>,
}

impl Relay {
    /// Handles the first or a further copy of `stored`.
    pub fn handle_copy(
        &mut self,
        context: &mut Context,
        stored: &mut StoredChunk,
        (sender, duty): (NodeId, RelayDuty),
        announcement_delay: Duration,
    ) {
        let id = stored.chunk.id();
        let is_relay = sender == id.stream.producer.into() && context.node.role == Role::Validator;
        match duty {
            // A faulty first relay may have forwarded the chunk to this node alone.
            RelayDuty::Announce if is_relay && !stored.is_second_relay => {
                stored.is_second_relay = true;
                self.announcements.insert((stored.arrived_at + announcement_delay, id));
                send_to_next_primary(context, stored);
            }
            _ if stored.is_relayed => {}
            RelayDuty::Forward if is_relay => {
                stored.is_relayed = true;
                context.counters.forwarded_chunk_count += 1;
                send_to_group(
                    context,
                    id,
                    DataMessage::Chunk(stored.chunk.clone(), RelayDuty::None),
                );
            }
            _ if sender.role == Role::Validator
                && context.topology.share_group(sender, context.node) =>
            {
                stored.is_relayed = true;
            }
            // The whole group probably lacks a chunk that had to come from outside it.
            _ if stored.was_requested => announce_chunk(context, stored),
            _ => {}
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.announcements.first().map(|&(due_at, _)| due_at)
    }

    pub fn send_announcements(&mut self, context: &mut Context, store: &mut ChunkStore) {
        while let Some(&(due_at, id)) = self.announcements.first() {
            let stored = store.find_chunk_mut(id).filter(|stored| !stored.is_relayed);
            match stored {
                Some(_) if due_at > context.now() => return,
                Some(stored) => announce_chunk(context, stored),
                None => {}
            }
            self.announcements.pop_first();
        }
    }
}

/// Shortly before its slot, a primary has no time for a repair: a chunk that it lacks misses the block.
fn send_to_next_primary(context: &mut Context, stored: &StoredChunk) {
    let next_slot = context.chain.get_slot_at(context.time.wall).next();
    let primary = context.chain.get_producer(next_slot, 0);
    if context.get_time_to_next_slot() < context.get_network_delay() * 5
        && context.topology.share_group(context.node, primary.into())
        && primary != stored.chunk.id().stream.producer
    {
        let message = DataMessage::Chunk(stored.chunk.clone(), RelayDuty::Repair);
        context.send_message(vec![primary.into()], message);
    }
}

fn announce_chunk(context: &mut Context, stored: &mut StoredChunk) {
    stored.is_relayed = true;
    context.counters.announced_chunk_count += 1;
    let message = DataMessage::Announcement(Arc::new(stored.chunk.signed.clone()));
    send_to_group(context, stored.chunk.id(), message);
}

fn send_to_group(context: &mut Context, id: ChunkId, message: DataMessage) {
    let mut members = context.group_peers().to_vec();
    members
        .retain(|&member| member != id.stream.producer.into() && context.receives_streams(member));
    // A producer may be about to seal a block.
    members.sort_by_key(|member| member.role != Role::Producer);
    context.send_message(members, message);
}
