//! Chooses what the executor does next, and finalizes what it has executed.

use std::sync::Arc;

use hinterland_dissemination::BlockKey;
use hinterland_ledger::{BlockTemplate, ExecutionError};
use hinterland_types::{
    Batch, Block, BlockRef, Evidence, FinalityProof, NodeId, QuorumCertificate,
};

use super::Replica;
use super::block_tree::{BlockState, Branch, Entry, get_key};
use super::overruns::{TaskId, Workload};
use crate::context::Context;
use crate::snapshot::MAX_PROOF_HEADERS;
use crate::{Action, ExecutionReport, Task};

/// Execution pauses while this many final blocks await the disk, or fewer that fill `UnpublishedBlocks`.
const MAX_UNPUBLISHED_HEIGHTS: u64 = 64;

/// What the roles need executed.
#[derive(Default)]
pub(crate) struct Demand {
    /// Blocks to fetch and replay, in order of priority.
    pub blocks: Vec<BlockRef>,
    /// The held fallback blocks. One enters the tree once it is certified, proposed or in `blocks`.
    pub fallback_blocks: Vec<Arc<Block>>,
    pub builds: Vec<(BlockTemplate, Vec<Arc<Batch>>)>,
}

impl Replica {
    /// Finalizes the executed blocks that the highest finalizing certificate covers, and returns
    /// the blocks that have become final since the last call.
    pub fn finalize_blocks(&mut self, context: &mut Context) -> Vec<Arc<Block>> {
        while let Some(certificate) = self.find_finalizing_qc(context)
            && let Some(final_block) = certificate.get_finalized_block()
            && let Branch::Complete(branch) = self.tree.get_branch(final_block)
            && branch.len() <= MAX_PROOF_HEADERS
            && let Some(Entry { block, state: BlockState::Executed, .. }) = branch.last()
        {
            let proof = FinalityProof {
                certificate,
                headers: branch.iter().map(|entry| entry.block.header().clone()).collect(),
            };
            self.finalize_block(context, block.clone(), proof);
        }
        std::mem::take(&mut self.new_final_blocks)
    }

    /// Returns the highest finalizing certificate of the epoch of the next block, if it finalizes
    /// that block. A finality proof does not cross an epoch.
    fn find_finalizing_qc(&self, context: &Context) -> Option<QuorumCertificate> {
        let chain = context.chain;
        let height = self.tree.finalized().height;
        if height >= chain.start_block().height {
            let is_ahead = self.certificates.final_block().height > height;
            return self.certificates.finalizing_qc().filter(|_| is_ahead).map(|qc| (**qc).clone());
        }
        let next = chain.iter_epochs().find(|next| next.start_block().height > height)?;
        Some(next.start_proof()?.get_commit_certificate())
    }

    fn finalize_block(&mut self, context: &mut Context, block: Arc<Block>, proof: FinalityProof) {
        self.tree.finalize_block(&block);
        self.store_descendants(context, &proof);
        self.finalized_block_size = block.header().confirmation_count;
        self.unpublished_blocks.push_block(&block);
        self.finalized_at = context.now.monotonic;
        self.finalized_proof = Some(proof.clone());
        context.emit(Action::Execute(Task::Finalize(proof)));
        context.data.handle_final_block(&block);
        self.new_final_blocks.push(block);
    }

    /// Stores the held blocks above the finalized one that its `proof` names, before that proof.
    /// A restore from a backup with the proof would otherwise have to abandon them.
    fn store_descendants(&mut self, context: &mut Context, proof: &FinalityProof) {
        self.stored_final_height = self.stored_final_height.max(self.tree.finalized().height);
        for header in proof.headers.iter().rev() {
            if header.height > self.stored_final_height {
                if !self.store_held_block(context, (header.height, header.compute_id())) {
                    return;
                }
                self.stored_final_height = header.height;
            }
        }
        let certified = proof.certificate.block();
        if certified.height > self.stored_final_height {
            self.store_held_block(context, get_key(certified));
        }
    }

    /// Returns whether the tree or the catch-up holds the block at `key`.
    fn store_held_block(&self, context: &mut Context, key: BlockKey) -> bool {
        let block = match self.tree.get_entry(key) {
            Some(entry) if entry.voted_view.is_some() => return true,
            Some(entry) => Some(entry.block.clone()),
            // The id does not cover the producer's signature.
            None => (self.catch_up.find_buffered_block(key.0))
                .filter(|synced| {
                    let signed = synced.block.as_ref().map(|packed| &packed.signed_header);
                    signed
                        .is_some_and(|s| s.header.compute_id() == key.1 && s.verify(context.chain))
                })
                .and_then(|synced| synced.unpack_block().ok()),
        };
        block.map(|block| context.emit(Action::AppendDescendant(block))).is_some()
    }

    fn can_start_task(&self) -> bool {
        self.applying.is_none()
            && !self.unpublished_blocks.is_full()
            && self.tree.finalized().height.0 < self.published_height.0 + MAX_UNPUBLISHED_HEIGHTS
    }

    /// Overlaps the write of `block` with its execution and the first round. Only the first block
    /// of a height is written so, and none of a producer against which there is evidence. That limits
    /// the disk space that faulty nodes can waste.
    fn store_early(&mut self, context: &mut Context, block: &Arc<Block>) {
        if block.header().height > self.early_stored_height
            && !self.evidence.is_offender(block.header().producer.into())
        {
            self.early_stored_height = block.header().height;
            context.emit(Action::StoreBlock(block.clone()));
        }
    }

    pub fn handle_report(&mut self, context: &mut Context, report: &ExecutionReport) {
        if let ExecutionReport::Built { template, result, .. } = report {
            self.overruns.finish_task(context, TaskId::Build(*template), result.is_ok());
            self.tasks.build_parents.extract_if(.., |parent| *parent == template.parent).next();
        }
        if let ExecutionReport::Replayed { block, result, has_taken_draft, .. } = report {
            let is_complete = result.is_ok() && !has_taken_draft;
            self.overruns.finish_task(context, TaskId::Replay(block.id()), is_complete);
        }
        if let ExecutionReport::Replayed { block, result, .. } = report
            && let (Some(duration), Ok(())) = (self.tasks.finish_replay(context, block), result)
        {
            context.data.record_replay(block, duration);
            self.catch_up.record_replay(context, duration);
        }
        match report {
            ExecutionReport::Replayed { block, result: Ok(()), has_old_rules, .. } => {
                self.tree.set_old_rules(block, *has_old_rules);
                self.tree.set_state(block, BlockState::Executed);
            }
            ExecutionReport::Built { result: Ok(block), is_on_draft: false, .. }
                if !block.header().is_fallback() =>
            {
                self.store_early(context, block);
                self.tree.insert_block(block.clone());
                self.tree.set_state(block, BlockState::Executed);
                self.evict_blocks(context, Some(block));
            }
            ExecutionReport::Replayed { block, result: Err(error), .. } => {
                let is_live = self.tree.set_state(block, BlockState::Invalid);
                if let (true, ExecutionError::Invalid(reason)) = (is_live, error) {
                    let evidence =
                        Evidence::InvalidBlock { block: block.clone(), reason: reason.to_string() };
                    let result = self.evidence.report(context, evidence);
                    result.expect("a block is executed only after its signature has been verified");
                }
            }
            ExecutionReport::Applied { block, result } => {
                let (sender, proof) = self.finish_applying(context);
                self.tree.insert_block(block.clone());
                if let Err(error) = result {
                    self.catch_up.reject_blocks(context, &self.get_position(), sender, error);
                } else if self.tree.set_state(block, BlockState::Executed) {
                    self.finalize_block(context, block.clone(), proof);
                }
            }
            ExecutionReport::DraftExecuted { draft, result } => {
                self.overruns.finish_task(
                    context,
                    TaskId::Replay(draft.as_block().id()),
                    result.is_ok(),
                );
                self.tasks.finish_draft(context, draft, result.as_deref().ok());
                self.drafts.record_result(context, draft, result.as_deref().ok());
            }
            ExecutionReport::Undecodable { reason } => {
                let (sender, _) = self.finish_applying(context);
                self.catch_up.reject_blocks(context, &self.get_position(), sender, reason);
            }
            ExecutionReport::Built { .. } => {}
        }
    }

    /// Returns the sender and the proof of the write set whose task has ended.
    fn finish_applying(&mut self, context: &Context) -> (NodeId, FinalityProof) {
        let interval = context.chain.parameters().block_interval();
        self.catch_up.priority.finish_block(context.now.monotonic, interval);
        self.applying.take().expect("a write set was being applied")
    }

    /// Fetches and replays the certified blocks at once. The proposed block, the blocks of `demand`
    /// and the next primary's block follow in that order, as `TaskTracker::admits_uncertified` allows.
    pub fn execute_blocks(&mut self, context: &mut Context, demand: Demand) {
        for (template, candidates) in demand.builds {
            self.tasks.build_parents.push(template.parent);
            let workload = Workload::classify_block(context, template.slot, &candidates);
            self.overruns.start_task(context, TaskId::Build(template), workload);
            context.emit(Action::Execute(Task::Build { template, candidates }));
        }
        self.tree.mark_final_blocks(self.certificates.final_block());
        self.report_lag(context);
        if self.load_snapshot(context) {
            return;
        }
        self.apply_synced_block(context);
        let last_synced_height = self.request_final_blocks(context);
        // After a restart of every node, blocks can be final although no node has published them.
        let may_replay = self.can_start_task()
            && (last_synced_height.is_none() || self.catch_up.is_overdue(context));

        self.uncertified_blocks =
            self.find_proposed_block().into_iter().chain(demand.blocks).collect();
        let certified_tips = self.iter_certified_blocks().map(|tip| (tip, true));
        let uncertified_tips = self.uncertified_blocks.iter().map(|&tip| (tip, false));
        let tips = Vec::from_iter(certified_tips.chain(uncertified_tips));
        for block in demand.fallback_blocks {
            if self.tree.is_new(&block) && tips.iter().any(|&(tip, _)| tip == block.to_ref()) {
                self.evict_blocks(context, Some(&block));
                self.tree.insert_block(block);
            }
        }
        self.missing_blocks.clear();
        for (tip, is_certified) in tips {
            match self.tree.get_branch(tip) {
                // A faulty leader can name a block with any number of uncertified ancestors.
                Branch::Missing(key) if !is_certified && key != get_key(tip) => {}
                Branch::Missing(key) if Some(key.0) > last_synced_height => {
                    self.missing_blocks.push(key)
                }
                Branch::Complete(branch) if may_replay => {
                    let lowest = branch.into_iter().rfind(|e| e.state != BlockState::Executed);
                    if let Some(Entry { block, state: BlockState::Received, .. }) = lowest {
                        self.start_replay(context, block.clone(), is_certified);
                    }
                }
                _ => {}
            }
        }
        self.remove_obsolete_drafts();
        if may_replay {
            let parent = self.find_proposed_block().unwrap_or(self.certificates.high_qc().block());
            if let Some(entry) = self.find_speculative_block(context, parent) {
                self.start_replay(context, entry.block.clone(), false);
            }
            self.start_draft(context, parent);
        }
        let leader = context.chain.get_leader(self.certificates.regular_term());
        context.data.set_required_blocks(&self.missing_blocks, leader);
    }

    fn start_replay(&mut self, context: &mut Context, block: Arc<Block>, is_certified: bool) {
        if self.tasks.is_executing_draft_of(&block) {
            self.store_early(context, &block);
        } else if is_certified || self.tasks.admits_uncertified(context, &block) {
            context.emit(Action::Execute(Task::Replay(block.clone())));
            self.store_early(context, &block);
            self.tree.set_state(&block, BlockState::Executing);
            self.track_replay(context, block);
        }
    }

    /// `block` may be that of a draft.
    pub(super) fn track_replay(&mut self, context: &Context, block: Arc<Block>) {
        let workload = Workload::classify_block(context, block.header().slot, block.batches());
        self.overruns.start_task(context, TaskId::Replay(block.id()), workload);
        self.tasks.start_replay(context, block);
    }

    /// Returns a primary's block that the leader is likely to propose next. Replaying it now takes
    /// the replay off the path between the proposal and the vote.
    fn find_speculative_block(&self, context: &Context, parent: BlockRef) -> Option<&Entry> {
        let iter_primary_blocks = || {
            self.tree.iter_children(parent).filter(|entry| {
                let header = entry.block.header();
                header.producer == context.chain.get_producer(header.slot, 0)
            })
        };
        // One attempt per parent limits the work that a faulty producer can cause.
        let is_first_attempt = iter_primary_blocks().all(|e| e.state == BlockState::Received);
        let earliest = iter_primary_blocks().min_by_key(|entry| entry.block.header().slot);
        earliest.filter(|entry| {
            is_first_attempt
                && !self.drafts.has_other_draft(&entry.block)
                && self.tree.is_executed(parent)
        })
    }

    fn apply_synced_block(&mut self, context: &mut Context) {
        if self.can_start_task()
            && let Some((sender, synced)) = self.take_synced_block(context)
        {
            let block = synced.proof.header().to_ref();
            // More than f faulty validators are needed to finalize a block that failed replay here.
            if !self.tree.is_invalid(block) {
                self.applying = Some((sender, synced.proof.clone()));
                let held_block = self.tree.find_block(block).cloned();
                // The other threads of a node whose replay is slow, or still runs, would starve the task.
                let is_slow =
                    self.catch_up.is_replay_slow() || self.tasks.iter_blocks().next().is_some();
                let is_background = self.catch_up.priority.start_block(context.now.monotonic)
                    && !is_slow
                    && self.is_chain_advancing(context);
                context.emit(Action::Execute(Task::Apply { synced, held_block, is_background }));
            }
        }
    }
}
