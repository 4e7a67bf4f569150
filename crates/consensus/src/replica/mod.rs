//! The part of a node that all roles share: it follows certificates, holds and executes blocks,
//! finalizes them, and recovers and catches up after a start.

mod admission;
mod archives;
mod block_tree;
mod certificates;
mod evidence;
mod execution;
mod penalties;
mod recovery;
mod request;
mod snapshot;
mod sync;

use std::sync::Arc;

pub(crate) use archives::Archives;
pub(crate) use block_tree::{BlockState, BlockTree, Entry, ExecutedBlock, get_key};
pub(crate) use certificates::{Certificates, VerifiedQc};
use hinterland_dissemination::BlockKey;
use hinterland_types::api::NodeState;
use hinterland_types::clock::RateLimiter;
use hinterland_types::{
    Block, BlockRef, Chain, Directory, Evidence, FinalityProof, Height, NodeId, Nonce, VoteData,
};
pub(crate) use recovery::{check_status_quorum, hash_nonce};

use self::evidence::EvidenceLog;
use self::penalties::Penalties;
use self::recovery::Recovery;
use self::snapshot::SnapshotSync;
use self::sync::Synchronizer;
use crate::context::{Context, PeerError, Ticker};
use crate::{Action, Instant, Message, NodeSetup, Proposal, RecoveryCertificate, Time, Timing};

/// A node that lags by more blocks than this, and by more than a block's maximum age, is syncing.
const MAX_ACTIVE_HEIGHT_LAG: u64 = 2;

/// A proposal whose leader signature and justification are valid.
pub(crate) struct VerifiedProposal {
    pub proposal: Arc<Proposal>,
    pub justify: VerifiedQc,
}

impl VerifiedProposal {
    pub fn data(&self) -> VoteData {
        self.proposal.signed.data
    }
}

pub(crate) struct Replica {
    pub certificates: Certificates,
    pub tree: BlockTree,
    pub evidence: EvidenceLog,
    pub penalties: Penalties,
    pub archives: Archives,
    /// The directory at the published height.
    pub directory: Arc<Directory>,
    proposal: Option<VerifiedProposal>,
    recovery: Recovery,
    /// The blocks that the data path is asked to fetch.
    missing_blocks: Vec<BlockKey>,
    block_request_limiter: RateLimiter<NodeId>,
    sync: Synchronizer,
    snapshot: SnapshotSync,
    /// The blocks that the node is working towards on a leader's word, in order of priority.
    uncertified_blocks: Vec<BlockRef>,
    running_task_count: usize,
    task_started_at: Instant,
    /// The sender and the proof of the write set that the executor is applying.
    applying: Option<(NodeId, FinalityProof)>,
    new_final_blocks: Vec<Arc<Block>>,
    /// The `confirmation_count` of the finalized block.
    finalized_block_size: u32,
    early_stored_height: Height,
    published_height: Height,
    /// The greatest height known to be final, and when the node learned of it or recovered.
    progress: (Height, Instant),
}

impl Replica {
    pub fn new(setup: &NodeSetup, now: Time) -> Self {
        let chain = &*setup.chain;
        let mut certificates = Certificates::new(chain);
        let mut tree = BlockTree::new(chain.genesis_block());
        if let Some(proof) = &setup.finalized {
            let header = proof.header();
            let id = header.compute_id();
            tree = BlockTree::new(BlockRef { height: header.height, slot: header.slot, id });
            if proof.get_epoch() == chain.epoch() {
                certificates.insert_verified_qc(proof.certificate.clone());
            }
        }
        let record =
            setup.safety_record.as_ref().filter(|record| record.get_epoch() == chain.epoch());
        if let Some(record) = record {
            certificates.insert_verified_qc(record.locked_qc.clone());
            if let Some(certificate) = &record.timeout_certificate {
                let result = certificates.insert_timeout_certificate(chain, certificate);
                result.expect("the stored timeout certificate was verified before it was stored");
            }
        }
        let last_voted_view = record.and_then(|record| record.last_vote).map(|vote| vote.view);
        for block in &setup.unfinalized_blocks {
            tree.insert_block(block.clone());
            tree.record_vote(block.to_ref(), last_voted_view.unwrap_or_default());
        }
        Self {
            evidence: EvidenceLog::default(),
            penalties: Penalties::default(),
            directory: setup.directory.clone(),
            proposal: None,
            recovery: Recovery::Collecting {
                nonce: setup.recovery_nonce,
                resend: Ticker::default(),
            },
            missing_blocks: Vec::new(),
            block_request_limiter: RateLimiter::default(),
            sync: Synchronizer::default(),
            snapshot: SnapshotSync::new(setup.snapshot_threshold),
            archives: Archives::new(setup.keys.network_key.clone()),
            uncertified_blocks: Vec::new(),
            running_task_count: 0,
            task_started_at: now.monotonic,
            applying: None,
            new_final_blocks: Vec::new(),
            finalized_block_size: 0,
            early_stored_height: Height(0),
            published_height: tree.finalized().height,
            progress: (certificates.final_block().height, now.monotonic),
            certificates,
            tree,
        }
    }

    /// Starts from the synthetic certificate of the new epoch, and recovers in it. The blocks and
    /// the executor's tasks continue.
    pub fn enter_epoch(&mut self, chain: &Chain, nonce: Nonce, now: Time) {
        (self.certificates, self.proposal) = (Certificates::new(chain), None);
        self.recovery = Recovery::Collecting { nonce, resend: Ticker::default() };
        self.progress = (chain.start_block().height, now.monotonic);
    }

    /// Returns the latest proposal of the current term, unless a later view is certified.
    pub fn get_proposal(&self) -> Option<&VerifiedProposal> {
        self.proposal.as_ref().filter(|proposal| {
            let view = proposal.data().view;
            view.term == self.certificates.term() && view >= self.certificates.high_qc().view()
        })
    }

    /// Iterates over the certified blocks that the node is working towards, in order of priority.
    fn iter_certified_blocks(&self) -> impl Iterator<Item = BlockRef> + use<> {
        let justify_block = self.get_proposal().map(|proposal| proposal.justify.block());
        [self.certificates.final_block(), self.certificates.high_qc().block()]
            .into_iter()
            .chain(justify_block)
    }

    pub fn published_height(&self) -> Height {
        self.published_height
    }

    /// When the node last learned of a new final block, or else began its successful recovery.
    pub fn progress_at(&self) -> Instant {
        self.progress.1
    }

    /// Returns when a stall starts, unless a new block becomes final before then.
    pub fn get_stall_start(&self, timing: &Timing) -> Instant {
        self.progress_at() + timing.stall_timeout
    }

    pub fn is_stalled(&self, context: &Context) -> bool {
        context.now.monotonic >= self.get_stall_start(context.timing)
    }

    /// Returns whether a quorum's statuses have arrived, so that `high_qc` covers every lock.
    pub fn has_statuses(&self) -> bool {
        matches!(self.recovery, Recovery::Complete { .. })
    }

    /// Returns whether the node has also finalized every block that the statuses proved final.
    pub fn is_recovered(&self) -> bool {
        matches!(self.recovery, Recovery::Complete { final_height, .. }
            if self.tree.finalized().height >= final_height)
    }

    pub fn is_caught_up(&self, chain: &Chain, timing: &Timing) -> bool {
        let (finalized, target) = (self.tree.finalized(), self.certificates.final_block());
        let lag =
            chain.get_slot_start(target.slot).duration_since(chain.get_slot_start(finalized.slot));
        let height_lag = target.height.0.saturating_sub(finalized.height.0);
        self.is_recovered() && (height_lag <= MAX_ACTIVE_HEIGHT_LAG || lag <= timing.max_block_age)
    }

    pub fn get_state(&self, chain: &Chain, timing: &Timing, now: Time) -> NodeState {
        let Recovery::Complete { read_height, .. } = self.recovery else {
            return NodeState::Recovering;
        };
        if self.published_height < read_height || !self.is_caught_up(chain, timing) {
            NodeState::Syncing
        } else if now.monotonic >= self.progress_at() + timing.write_refusal_timeout {
            NodeState::Stalled
        } else {
            NodeState::Active
        }
    }

    /// Continues recovery, and notes the time if a new final block has become known.
    pub fn track_progress(&mut self, context: &mut Context) {
        self.recovery.advance(context);
        let final_height = self.certificates.final_block().height;
        let has_chain_started = context.now.wall >= context.chain.genesis().genesis_time_ms;
        if final_height > self.progress.0 || !has_chain_started {
            self.progress = (final_height, context.now.monotonic);
        }
    }

    pub fn handle_published(&mut self, height: Height) {
        self.published_height = self.published_height.max(height);
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: Message,
    ) -> Result<(), PeerError> {
        match message {
            Message::Block(block) => self.handle_block(context, sender, block)?,
            // The leader's signature does not cover `justify`.
            Message::Proposal(proposal)
                if sender == context.chain.get_leader(proposal.signed.data.view.term) =>
            {
                self.handle_proposal(context, &proposal)?;
            }
            Message::Progress(progress) => self.certificates.merge(context.chain, &progress)?,
            Message::ProgressRequest { finalized_height }
                if self.certificates.final_block().height > finalized_height =>
            {
                self.send_progress(context, sender);
            }
            Message::RecoveryCertificate(certificate) => {
                self.handle_recovery_certificate(context, &certificate)?;
            }
            Message::SyncRequest { first_height, max_count } => {
                self.handle_sync_request(context, sender, first_height, max_count);
            }
            Message::FinalizedBlocks(blocks) => {
                self.handle_finalized_blocks(context, sender, blocks);
            }
            Message::SnapshotRequest(request) => {
                context.emit(Action::ServeSnapshot { peer: sender, request });
            }
            Message::Snapshot { request, part } => {
                let final_height = self.certificates.final_block().height;
                self.snapshot.handle_response(context, sender, (request, part), final_height);
            }
            Message::ArchiveStatus(status, signature) => {
                self.archives.handle_status(context, status, signature)?;
            }
            Message::Evidence(evidence) => self.evidence.handle_evidence(context, &evidence)?,
            _ => {}
        }
        Ok(())
    }

    fn handle_recovery_certificate(
        &mut self,
        context: &Context,
        certificate: &RecoveryCertificate,
    ) -> Result<(), PeerError> {
        let had_statuses = self.has_statuses();
        self.recovery.handle_certificate(context, &mut self.certificates, certificate)?;
        if self.has_statuses() != had_statuses {
            // The time that connecting and recovering took is part of the gap that clients see.
            let recovery_start = context.now.monotonic - context.timing.recovery_time;
            self.progress.1 = self.progress.1.max(recovery_start);
        }
        Ok(())
    }

    fn handle_proposal(
        &mut self,
        context: &mut Context,
        proposal: &Arc<Proposal>,
    ) -> Result<(), PeerError> {
        let signed = &proposal.signed;
        let latest = self.proposal.as_ref().map(|latest| &latest.proposal.signed);
        // A proposal of a later term counts only if its justification proves that term.
        if signed.data.view.term != self.certificates.term().max(proposal.justify.view().term)
            || latest.is_some_and(|l| signed.data.view < l.data.view || signed.data == l.data)
        {
            return Ok(());
        }
        if !signed.verify(context.chain) {
            return Err(PeerError::Unverifiable { message: "proposal" });
        }
        if let Some(latest) = latest.filter(|latest| latest.data.view == signed.data.view) {
            let proposals = Box::new([latest.clone(), signed.clone()]);
            return self.evidence.report(context, Evidence::ConflictingProposals(proposals));
        }
        let justify = self.certificates.insert_qc(context.chain, &proposal.justify)?;
        self.set_proposal(VerifiedProposal { proposal: proposal.clone(), justify });
        Ok(())
    }

    pub fn set_proposal(&mut self, proposal: VerifiedProposal) {
        self.proposal = Some(proposal);
    }

    /// Sends `block` to a leader that may lack it, since a standby in a stall has no time to fetch it.
    pub fn send_small_block(&mut self, context: &mut Context, leader: NodeId, block: BlockRef) {
        if let Some(Entry { block, .. }) = self.tree.get_entry(get_key(block))
            && let size = block.header().confirmation_count
            && size <= context.timing.stall_block_size
            && context.try_acquire(
                &mut self.block_request_limiter,
                leader,
                context.timing.get_fetch_delay(size),
            )
        {
            context.send(leader, Message::Block(block.clone()));
        }
    }

    pub fn create_progress_message(&self) -> Message {
        Message::Progress(Arc::new(self.certificates.create_progress()))
    }

    pub fn send_progress(&self, context: &mut Context, peer: NodeId) {
        context.send(peer, self.create_progress_message());
    }
}
