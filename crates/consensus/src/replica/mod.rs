//! The part of a node that all roles share: it follows certificates, holds and executes blocks,
//! finalizes them, and recovers and catches up after a start.
//!
//! No role can change it. A role reads it, and states what it needs executed in a [`Demand`]. Only
//! [`Certificates`], which accepts nothing unverified, is lent to the code that forms certificates.

mod admission;
mod archives;
mod block_tree;
mod catch_up;
mod certificates;
mod drafts;
mod evidence;
mod execution;
mod overruns;
mod penalties;
mod proposals;
mod recovery;
mod sync;
mod tasks;
mod unpublished;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use archives::Archives;
pub(crate) use block_tree::{BlockState, BlockTree, ExecutedBlock, get_key};
pub use catch_up::{SyncItem, SyncKind, SyncProgress, SyncStatus};
pub(crate) use certificates::{Certificates, VerifiedQc};
pub(crate) use execution::Demand;
use hinterland_dissemination::BlockKey;
use hinterland_types::{
    Block, BlockRef, Chain, Directory, Evidence, FinalityProof, Height, NodeId, NodeState, Nonce,
    ProducerIndex, Restore, Slot, VoteData,
};
pub(crate) use overruns::{Overruns, Workload};
pub(crate) use proposals::VerifiedProposal;
pub(crate) use recovery::{check_status_quorum, hash_nonce};

use self::admission::is_excluded;
use self::catch_up::CatchUp;
use self::drafts::Drafts;
use self::evidence::EvidenceLog;
use self::penalties::Penalties;
use self::recovery::{EarlierVotes, Recovery};
use self::tasks::TaskTracker;
use self::unpublished::UnpublishedBlocks;
use crate::context::{Context, PeerError, Ticker};
use crate::{Action, Instant, NodeSetup, RecoveryCertificate, Time, Timing};

/// A node that lags by more blocks than this, and by more than `max_active_lag`, is syncing.
const MAX_ACTIVE_HEIGHT_LAG: u64 = 2;

pub(crate) struct Replica {
    certificates: Certificates,
    tree: BlockTree,
    evidence: EvidenceLog,
    penalties: Penalties,
    /// The directory at the published height.
    directory: Arc<Directory>,
    proposal: Option<VerifiedProposal>,
    recovery: Recovery,
    earlier_votes: EarlierVotes,
    /// Whether the node started with a safety record that is not rolled back, or has recovered one.
    has_safety_record: bool,
    /// The proof of the finalized block, unless that is the block of a snapshot or the genesis block.
    finalized_proof: Option<FinalityProof>,
    /// Whether a final block of the next height and a later slot has another parent than the finalized
    /// block, and the keys of the current epoch have not signed both.
    has_conflicting_child: bool,
    /// The node answers reads once it has published this height, which covers any height that it has
    /// reported before its start. `None` until its first recovery. A new epoch does not reset it.
    read_height: Option<Height>,
    /// The blocks that the data path is asked to fetch.
    missing_blocks: Vec<BlockKey>,
    catch_up: CatchUp,
    progress_poll: Ticker,
    /// The blocks that the node is working towards on a leader's word, in order of priority.
    uncertified_blocks: Vec<BlockRef>,
    tasks: TaskTracker,
    overruns: Overruns,
    drafts: Drafts,
    /// The sender and the proof of the write set that the executor is applying.
    applying: Option<(NodeId, FinalityProof)>,
    new_final_blocks: Vec<Arc<Block>>,
    /// The `confirmation_count` of the finalized block.
    finalized_block_size: u32,
    /// When this node finalized that block.
    finalized_at: Instant,
    early_stored_height: Height,
    /// The final blocks up to this height have been passed to the store, or need not be.
    stored_final_height: Height,
    published_height: Height,
    unpublished_blocks: UnpublishedBlocks,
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
            setup.safety_record.as_ref().filter(|record| record.is_of_epoch(chain.epoch()));
        if let Some(record) = record {
            certificates.insert_verified_qc(record.locked_qc.clone());
            if let Some(certificate) = &record.timeout_certificate {
                let result = certificates.insert_timeout_certificate(chain, certificate);
                result.expect("the stored timeout certificate was verified before it was stored");
            }
        }
        let last_voted_view = record.and_then(|record| record.last_vote).map(|vote| vote.view);
        for block in setup.unfinalized_blocks.iter().filter(|block| !is_excluded(chain, block)) {
            tree.insert_block(block.clone());
            tree.record_vote(block.to_ref(), last_voted_view.unwrap_or_default());
        }
        Self {
            evidence: EvidenceLog::default(),
            penalties: Penalties::default(),
            directory: setup.directory.clone(),
            proposal: None,
            read_height: None,
            recovery: Recovery::Collecting {
                nonce: setup.recovery_nonce,
                resend: Ticker::default(),
            },
            earlier_votes: match setup.node.as_validator() {
                Some(_) => EarlierVotes::AwaitingRecovery,
                None => EarlierVotes::Obsolete,
            },
            has_safety_record: setup.safety_record.is_some() && !setup.is_rolled_back,
            finalized_proof: setup.finalized.clone(),
            has_conflicting_child: false,
            missing_blocks: Vec::new(),
            catch_up: CatchUp::new(setup.snapshot_threshold),
            progress_poll: Ticker::default(),
            uncertified_blocks: Vec::new(),
            tasks: TaskTracker::default(),
            overruns: Overruns::default(),
            drafts: Drafts::default(),
            applying: None,
            new_final_blocks: Vec::new(),
            finalized_block_size: 0,
            finalized_at: now.monotonic,
            early_stored_height: Height(0),
            stored_final_height: Height(0),
            published_height: tree.finalized().height,
            unpublished_blocks: UnpublishedBlocks::default(),
            progress: (certificates.final_block().height, now.monotonic),
            certificates,
            tree,
        }
    }

    /// Starts from the synthetic certificate of the new epoch, and recovers in it. The executor's
    /// tasks continue, and so do the blocks that can still become final.
    pub fn enter_epoch(
        &mut self,
        chain: &Chain,
        nonce: Nonce,
        now: Time,
        actions: &mut Vec<Action>,
    ) {
        actions.extend(self.discard_branches(|entry| is_excluded(chain, &entry.block)));
        self.certificates = Certificates::new(chain);
        self.proposal = None;
        self.drafts = Drafts::default();
        self.recovery = Recovery::Collecting { nonce, resend: Ticker::default() };
        self.earlier_votes.enter_epoch();
        self.progress = (chain.start_block().height, now.monotonic);
    }

    /// Returns the height of a final block that a verified certificate contradicts, unless the node has
    /// a fork proof and stays in its epoch. `last_block` ends the epoch.
    pub fn find_fork_height(&self, last_block: Option<BlockRef>) -> Option<Height> {
        if last_block.is_none() && self.is_halted() {
            return None;
        }
        let (finalized, final_block) = (self.tree.finalized(), self.certificates.final_block());
        let excludes = |tip: BlockRef, block: BlockRef| tip.height <= block.height && tip != block;
        let is_after_end = |block| last_block.is_some_and(|last| last.excludes_block(block));
        if self.has_conflicting_child
            || (finalized.height == final_block.height && finalized != final_block)
            || is_after_end(finalized)
        {
            return Some(finalized.height);
        }
        (is_after_end(final_block) || excludes(self.certificates.high_qc().block(), final_block))
            .then_some(final_block.height)
    }

    /// Returns whether the node holds a proof that its epoch has forked.
    pub fn is_halted(&self) -> bool {
        self.certificates.fork_proof().is_some()
    }

    /// Returns whether `restore` abandons a block that the node knows to be final.
    pub fn is_abandoned_by(&self, restore: &Restore) -> bool {
        let final_blocks = [self.tree.finalized(), self.certificates.final_block()];
        final_blocks.into_iter().any(|block| restore.abandons_block(block))
    }

    pub fn certificates(&self) -> &Certificates {
        &self.certificates
    }

    pub fn certificates_mut(&mut self) -> &mut Certificates {
        &mut self.certificates
    }

    pub fn tree(&self) -> &BlockTree {
        &self.tree
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    pub fn is_offender(&self, producer: ProducerIndex) -> bool {
        self.evidence.is_offender(producer.into())
    }

    /// Iterates over the final block and the certified ones above it, in order of priority.
    fn iter_certified_blocks(&self) -> impl Iterator<Item = BlockRef> {
        let certified = self.certificates.iter_unfinalized_qcs().map(|qc| qc.block());
        [self.certificates.final_block()].into_iter().chain(certified)
    }

    pub fn published_height(&self) -> Height {
        self.published_height
    }

    /// When the node last learned of a new final block, or else began its successful recovery.
    pub fn progress_at(&self) -> Instant {
        self.progress.1
    }

    /// Returns when the replay of a block within `base_block_size` was last beyond its budget.
    pub fn get_overload_time(&self, context: &Context) -> Instant {
        self.tasks.get_overload_time(context)
    }

    /// Iterates over the running replays whose height has another final block, each with the time of its start.
    pub fn iter_obsolete_replays(&self) -> impl Iterator<Item = &(Arc<Block>, Instant)> {
        let finalized = self.tree.finalized();
        self.tasks
            .iter_replays()
            .filter(move |(block, _)| block.header().height <= finalized.height)
    }

    pub fn overruns(&self) -> &Overruns {
        &self.overruns
    }

    /// `pending_sequence` is that of the `Action::Persist` for which the validator waits.
    pub fn observe_sync(&mut self, context: &Context, pending_sequence: Option<u64>) {
        self.overruns.observe_sync(context, pending_sequence);
    }

    /// Returns the extension of a leader's timeout that began with `slot`.
    pub fn get_slot_extension(&self, context: &Context, slot: Slot) -> Duration {
        self.overruns
            .get_leader_extension(context, context.now.monotonic - context.get_slot_age(slot))
    }

    /// Returns the age up to which an uncertified block of `slot` is accepted.
    pub fn get_max_block_age(&self, context: &Context, slot: Slot) -> Duration {
        let started_at = context.now.monotonic - context.get_slot_age(slot);
        context.timing.max_block_age + self.overruns.get_extension(context, started_at)
    }

    /// Returns whether a quorum's statuses have arrived, so that `high_qc` covers every lock.
    pub fn has_recovery_quorum(&self) -> bool {
        matches!(self.recovery, Recovery::Complete { .. })
    }

    /// Returns whether the node has also finalized every block that the statuses proved final.
    pub fn is_recovered(&self) -> bool {
        matches!(self.recovery, Recovery::Complete { final_height }
            if self.tree.finalized().height >= final_height)
    }

    pub fn is_caught_up(&self, chain: &Chain, timing: &Timing) -> bool {
        self.is_recovered() && !self.is_lagging(chain, timing)
    }

    fn is_lagging(&self, chain: &Chain, timing: &Timing) -> bool {
        let finalized = self.tree.finalized();
        let target = self.certificates.final_block();
        let lag =
            chain.get_slot_start(target.slot).duration_since(chain.get_slot_start(finalized.slot));
        let height_lag = target.height.0.saturating_sub(finalized.height.0);
        height_lag > MAX_ACTIVE_HEIGHT_LAG && lag > timing.max_active_lag
    }

    pub fn get_state(&self, chain: &Chain, timing: &Timing, now: Time) -> NodeState {
        let Some(read_height) = self.read_height else { return NodeState::Recovering };
        // Operators replace the next disk once a validator is active.
        let awaits_blocks = self.earlier_votes != EarlierVotes::Obsolete
            && now.wall >= chain.genesis().genesis_time_ms;
        if self.is_halted() || self.published_height < read_height || self.is_lagging(chain, timing)
        {
            NodeState::Syncing
        } else if awaits_blocks
            || now.monotonic >= self.progress_at() + timing.write_refusal_timeout
        {
            NodeState::Stalled
        } else {
            NodeState::Active
        }
    }

    /// Continues recovery, and notes the time if a new final block has become known.
    pub fn track_progress(&mut self, context: &mut Context) {
        self.recovery.poll_requests(context);
        if self.has_recovery_quorum() {
            self.earlier_votes.update_phase(&self.certificates, self.published_height);
        }
        let final_height = self.certificates.final_block().height;
        let has_chain_started = context.now.wall >= context.chain.genesis().genesis_time_ms;
        if final_height > self.progress.0 || !has_chain_started {
            self.progress = (final_height, context.now.monotonic);
        }
    }

    pub fn handle_published(&mut self, height: Height, directory: Arc<Directory>) {
        self.published_height = self.published_height.max(height);
        self.unpublished_blocks.remove_published(height);
        self.directory = directory;
    }

    /// Keeps the blocks that `vote` has stored, which may get a certificate.
    pub fn record_vote(&mut self, vote: VoteData) {
        self.tree.record_vote(vote.block, vote.view);
    }

    pub fn report_evidence(
        &mut self,
        context: &mut Context,
        evidence: Evidence,
    ) -> Result<(), PeerError> {
        self.evidence.report(context, evidence)
    }

    pub fn handle_evidence(
        &mut self,
        context: &mut Context,
        evidence: &Evidence,
    ) -> Result<(), PeerError> {
        self.evidence.handle_evidence(context, evidence)
    }

    pub fn is_penalized(&self, context: &Context, peer: NodeId) -> bool {
        self.penalties.is_penalized(context, peer)
    }

    pub fn penalize_peer(&mut self, context: &Context, peer: NodeId, error: &PeerError) {
        self.penalties.penalize(context, peer, error);
    }

    pub fn handle_recovery_certificate(
        &mut self,
        context: &Context,
        certificate: &RecoveryCertificate,
    ) -> Result<(), PeerError> {
        // The only validator of an epoch cannot tell, without its disk, whether that epoch has ended.
        let own_index = context.node.as_validator();
        let mut signers =
            certificate.statuses.iter().flat_map(|(_, aggregate)| aggregate.signers.iter());
        if !self.has_safety_record && signers.all(|signer| Some(signer) == own_index) {
            return Ok(());
        }
        let had_recovery_quorum = self.has_recovery_quorum();
        self.recovery.handle_certificate(context, &mut self.certificates, certificate)?;
        if self.has_recovery_quorum() != had_recovery_quorum {
            self.has_safety_record = true;
            self.read_height.get_or_insert(self.certificates.high_qc().block().height);
            // The time that connecting and recovering took is part of the gap that clients see.
            let recovery_start = context.now.monotonic - context.timing.recovery_time;
            self.progress.1 = self.progress.1.max(recovery_start);
        }
        Ok(())
    }
}
