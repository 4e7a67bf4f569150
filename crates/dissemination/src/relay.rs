//! Passes chunks on within a relay group.
//!
//! A producer sends each chunk to two members. The first forwards it. The second only announces it,
//! and only if the first one's copy is late, so a loss costs a request and no second copy.
//!
//! In a large network the producer sends a chunk to two *rows* per region instead. The first member of a row
//! passes it to the others, which are the relays of their groups.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::clock::Instant;
use hinterland_types::{MAX_ROW_LENGTH, NodeId, Role};

use crate::context::Context;
use crate::shared_keys::Statement;
use crate::store::{ChunkStore, StoredChunk};
use crate::{ChunkId, DataMessage, RelayDuty, RelayTask};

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
        match accept_duty(context, stored, sender, duty) {
            // A faulty first relay may have forwarded the chunk to this node alone.
            Some(RelayTask::Announce) if !stored.is_second_relay => {
                stored.is_second_relay = true;
                self.announcements.insert((stored.arrived_at + announcement_delay, id));
                send_to_next_primary(context, stored);
            }
            _ if stored.is_relayed => {}
            Some(RelayTask::Forward) => {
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

/// Returns the task that the producer has given this validator, and passes the chunk on in its row.
fn accept_duty(
    context: &mut Context,
    stored: &mut StoredChunk,
    sender: NodeId,
    duty: RelayDuty,
) -> Option<RelayTask> {
    let id = stored.chunk.id();
    let producer = id.stream.producer.into();
    context.node.as_validator()?;
    match duty {
        // Without the tag, faulty members of rows could make every validator forward every chunk.
        RelayDuty::Delegated(task, tag) => {
            let expected_tag = context.keys.compute_tag(producer, &Statement::Delegation(id, task));
            (expected_tag == Some(tag)).then_some(task)
        }
        _ if sender != producer => None,
        RelayDuty::None | RelayDuty::Repair => None,
        RelayDuty::Forward => Some(RelayTask::Forward),
        RelayDuty::Announce => Some(RelayTask::Announce),
        RelayDuty::Row(task, members) => {
            if !std::mem::replace(&mut stored.is_passed_to_row, true) {
                for (member, tag) in members.into_iter().take(MAX_ROW_LENGTH) {
                    let message =
                        DataMessage::Chunk(stored.chunk.clone(), RelayDuty::Delegated(task, tag));
                    context.send_message(vec![member], message);
                }
            }
            Some(task)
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
