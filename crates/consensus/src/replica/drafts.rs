//! Executes the draft of the next block while its producer builds it. The replay of that block then
//! only compares headers. See `journal/protocol/drafts.md`.

use std::collections::BTreeMap;

use hinterland_types::{Block, BlockHeader, BlockRef, Draft, ProducerIndex};

use super::Replica;
use crate::context::Context;
use crate::{Action, Instant, Task};

#[derive(Default)]
pub(super) struct Drafts {
    /// The latest draft of each producer. Its parent may still be executing.
    received: BTreeMap<ProducerIndex, Draft>,
    /// The header of the latest draft whose execution has started.
    started: Option<BlockHeader>,
    /// The latest executed draft, the block that it yields, and when its execution ended.
    executed: Option<(Draft, BlockRef, Instant)>,
}

impl Drafts {
    /// The last block of an epoch has no child there, so its draft is not kept.
    pub fn record_result(
        &mut self,
        context: &Context,
        draft: &Draft,
        header: Option<&BlockHeader>,
    ) {
        let header = header.filter(|header| header.node_change.is_none());
        self.executed =
            header.map(|header| (draft.clone(), header.to_ref(), context.now.monotonic));
    }

    /// Returns whether a draft other than that of `block` has started at its height.
    pub fn has_other_draft(&self, block: &Block) -> bool {
        let header = block.header();
        self.started.as_ref().is_some_and(|s| s.height == header.height && *s != header.to_draft())
    }
}

impl Replica {
    /// `draft` has come directly from its producer.
    pub fn handle_draft(&mut self, draft: Draft) {
        self.drafts.received.insert(draft.header().producer, draft);
    }

    /// Returns the executed draft, the block that it yields and when its execution ended, while no
    /// regular block of that height has arrived.
    pub fn find_pending_draft(&self) -> Option<&(Draft, BlockRef, Instant)> {
        self.drafts.executed.as_ref().filter(|(_, block, _)| {
            let mut headers = self.tree.iter_entries().map(|entry| entry.block.header());
            headers.all(|header| header.height != block.height || header.is_fallback())
        })
    }

    /// Drops the drafts that can save no time any more.
    pub(super) fn remove_obsolete_drafts(&mut self) {
        let Drafts { received, started, executed } = &mut self.drafts;
        executed.take_if(|(_, block, _)| block.height <= self.tree.finalized().height);
        let started_height = started.as_ref().map(|header| header.height);
        let last_height = started_height.unwrap_or_default().max(self.tree.finalized().height);
        received.retain(|_, draft| draft.header().height > last_height);
    }

    /// Starts the draft of the child of `parent` that the leader expects, unless a regular child has
    /// arrived. One draft per height limits the work that a faulty producer can cause.
    pub(super) fn start_draft(&mut self, context: &mut Context, parent: BlockRef) {
        let assignment = self.get_proposal().and_then(|proposal| {
            let data = proposal.data();
            let producer = proposal.message.find_assigned_producer()?;
            (data.justify_block == parent).then_some((data.block.slot, producer))
        });
        let next_slot = parent.slot.next();
        let (slot, producer) =
            assignment.unwrap_or_else(|| (next_slot, context.chain.get_producer(next_slot, 0)));
        let Some(draft) = self.drafts.received.get(&producer) else { return };
        let header = draft.header();
        if (header.parent_id, header.height, header.slot) == (parent.id, parent.height.next(), slot)
            && self.tree.is_executed(parent)
            && self.tree.iter_children(parent).all(|entry| entry.block.header().is_fallback())
            && self.tasks.admits_uncertified(context, draft.as_block())
        {
            context.emit(Action::Execute(Task::ExecuteDraft(draft.clone())));
            self.drafts.started = Some(header.clone());
            self.track_replay(context, draft.as_block().clone());
            self.remove_obsolete_drafts();
        }
    }
}
