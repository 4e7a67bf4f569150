//! `slow:MS`: blocks leave late, and votes reach the leader late once it has seen a trade.

use std::collections::VecDeque;
use std::time::Duration;

use hinterland_types::{BlockHeader, BlockId, NodeId};

use super::wrapper::{Behaviour, Context, Deferred, push_recent};
use crate::{Event, ExecutionReport, Instant, Message};

pub struct Slow {
    delay: Duration,
    has_seen_trade: bool,
    /// When each of the latest blocks that this node has sealed may leave it.
    release_times: VecDeque<(BlockId, Instant)>,
}

impl Slow {
    pub fn new(delay: Duration) -> Self {
        Self { delay, has_seen_trade: false, release_times: VecDeque::new() }
    }
}

impl Behaviour for Slow {
    fn filter_event(&mut self, context: &mut Context, event: Event) -> Option<Event> {
        let due_at = context.now + self.delay;
        match &event {
            Event::Executed(report) if report.is_fallback_build() => {
                context.defer_until(due_at, Deferred::Event(event));
                return None;
            }
            Event::Executed(ExecutionReport::Built { result: Ok(block), .. }) => {
                self.has_seen_trade |= !block.batches().is_empty();
                push_recent(&mut self.release_times, (block.id(), due_at));
            }
            Event::MessageReceived { message, .. }
                if let Some(header) = message.find_block_header() =>
            {
                self.has_seen_trade |= header.confirmation_count > 0;
            }
            Event::MessageReceived { message: Message::Vote(_), .. } if self.has_seen_trade => {
                context.defer_until(due_at, Deferred::Event(event));
                return None;
            }
            _ => {}
        }
        Some(event)
    }

    fn bypasses_relays(&self) -> bool {
        false
    }

    fn filter_message(&mut self, context: &mut Context, recipients: Vec<NodeId>, message: Message) {
        if let Some(block_id) = message.find_block_header().map(BlockHeader::compute_id)
            && let Some(&(_, time)) = self.release_times.iter().find(|(id, _)| *id == block_id)
        {
            return context.defer_until(time, Deferred::Send { recipients, message });
        }
        context.send_message(recipients, message);
    }
}
