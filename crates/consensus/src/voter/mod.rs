//! The owner of the lock, and the only signer with the voting key on an honest node. The `fault`
//! modules, which require a development genesis, also sign with `NodeKeys::voting_key`.
//!
//! It adds two conditions to the [`safety_rules`]. After a start it raises the lock to the result of
//! recovery before it votes. And it releases a vote only once the record and the block are durable.

mod safety_rules;

use std::sync::Arc;

use hinterland_types::{
    Block, BlockRef, Chain, QuorumCertificate, SafetyRecord, SignatureShare, Term, TimeoutData,
    View, Vote, VoteData, VotingKey,
};

use self::safety_rules::SafetyRules;
use crate::context::Context;
use crate::replica::{ExecutedBlock, Replica, VerifiedQc};
use crate::{Action, StatusData};

/// What outlives an epoch.
#[derive(Clone)]
pub(crate) struct VotingState {
    pub record: Option<SafetyRecord>,
    /// The sequence number of the last `Action::Persist`.
    pub sequence: u64,
    /// See [`crate::NodeSetup::is_rolled_back`].
    pub is_rolled_back: bool,
}

pub(crate) struct Voter {
    safety_rules: SafetyRules,
    /// Whether recovery has raised the lock since the node started.
    is_lock_recovered: bool,
    /// The block of the recovered lock, until a record is persisted.
    unstored_lock: Option<BlockRef>,
    /// The sequence number of the last `Action::Persist`.
    requested_sequence: u64,
    /// The sequence number of the last completed `Action::Persist`.
    durable_sequence: u64,
    /// The sequence number from which a safety record is durable and not rolled back.
    record_sequence: u64,
    /// Whether the validator was rolled back at its start.
    is_rolled_back: bool,
    /// The vote that waits for `requested_sequence`.
    pending_vote: Option<Vote>,
    /// The highest view that the safety rules have decided on since the node started.
    decided_view: View,
}

impl Voter {
    /// Returns `None` if the record is from a later epoch: a validator never signs for an earlier
    /// one. A record from an earlier epoch states that it has not voted in this one.
    pub fn new(chain: &Chain, voting_key: VotingKey, state: VotingState) -> Option<Self> {
        let VotingState { record, sequence, is_rolled_back } = state;
        let record = match record {
            Some(record) if record.get_epoch() > chain.epoch() => return None,
            Some(record) if !record.is_of_epoch(chain.epoch()) => {
                Some(SafetyRecord::for_genesis(chain))
            }
            record => record,
        };
        Some(Self {
            record_sequence: sequence + u64::from(record.is_none() || is_rolled_back),
            is_rolled_back,
            safety_rules: SafetyRules::new(voting_key, record),
            is_lock_recovered: false,
            unstored_lock: None,
            requested_sequence: sequence,
            durable_sequence: sequence,
            pending_vote: None,
            decided_view: View::default(),
        })
    }

    pub fn into_voting_state(self) -> VotingState {
        VotingState {
            record: self.safety_rules.record().cloned(),
            sequence: self.requested_sequence,
            is_rolled_back: self.is_rolled_back && self.requested_sequence < self.record_sequence,
        }
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        self.durable_sequence = self.durable_sequence.max(sequence);
    }

    /// Returns the sequence number of the `Action::Persist` that is not yet durable.
    pub fn find_pending_sequence(&self) -> Option<u64> {
        (self.durable_sequence < self.requested_sequence).then_some(self.requested_sequence)
    }

    pub fn locked_qc(&self) -> Option<&QuorumCertificate> {
        self.safety_rules.record().map(|record| &record.locked_qc)
    }

    pub fn decided_view(&self) -> View {
        self.decided_view
    }

    /// Raises the lock once `replica` has the statuses of a quorum. Returns whether it has them.
    pub fn recover_lock(&mut self, context: &mut Context, replica: &Replica) -> bool {
        if !self.is_lock_recovered && replica.has_recovery_quorum() {
            self.safety_rules.raise_lock(context.chain, replica.certificates().high_qc());
            self.unstored_lock = self.locked_qc().map(QuorumCertificate::block);
            self.is_lock_recovered = true;
        }
        // A lock on blocks that no disk holds would halt the chain after a power loss.
        let tree = replica.tree();
        if let Some(block) = self.unstored_lock
            && (block.height <= tree.finalized().height || tree.is_executed(block))
            && tree.finalized().height.min(block.height) <= replica.published_height()
        {
            self.persist_record(context, replica, tree.list_unstored_blocks(block));
        }
        self.is_lock_recovered
    }

    /// One write is pending at a time, however many proposals a leader sends.
    pub fn can_vote(&self, replica: &Replica) -> bool {
        self.is_lock_recovered
            && replica.is_recovered()
            && self.pending_vote.is_none()
            && self.durable_sequence == self.requested_sequence
    }

    /// Votes if the safety rules allow it. [`Self::take_durable_vote`] returns the vote later.
    pub fn cast_vote(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        data: VoteData,
        justify: &VerifiedQc,
        block: ExecutedBlock,
    ) {
        assert!(self.can_vote(replica), "a vote requires recovery and no pending write");
        self.decided_view = self.decided_view.max(data.view);
        match self.safety_rules.sign_vote(context.chain, data, justify, block) {
            Ok(vote) => {
                let blocks = replica.tree().list_unstored_blocks(data.block);
                self.persist_record(context, replica, blocks);
                self.pending_vote = Some(vote);
            }
            Err(error) => tracing::debug!(%error, "refusing to vote"),
        }
    }

    /// Returns the vote whose blocks are being stored.
    pub fn find_pending_vote(&self) -> Option<VoteData> {
        self.pending_vote.as_ref().map(|vote| vote.data)
    }

    /// Rule 4: a vote leaves only once the record that forbids a conflicting one is durable.
    pub fn take_durable_vote(&mut self) -> Option<Vote> {
        self.pending_vote.take_if(|_| self.durable_sequence >= self.requested_sequence)
    }

    /// Returns `None` until a safety record is durable and not rolled back, and if `data` understates the lock.
    pub fn sign_status(&self, chain: &Chain, data: StatusData) -> Option<SignatureShare> {
        let is_durable = self.durable_sequence >= self.record_sequence;
        is_durable.then(|| self.safety_rules.sign_status(chain, data)).flatten()
    }

    pub fn sign_timeout(&self, chain: &Chain, term: Term) -> SignatureShare {
        self.safety_rules.sign_timeout(chain, TimeoutData { epoch: chain.epoch(), term })
    }

    fn persist_record(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        blocks: Vec<Arc<Block>>,
    ) {
        // The record must prove the term of its last vote, even if the lock is from an earlier one.
        let lock = self.locked_qc().expect("recovery has created the record");
        let certificate = replica.certificates().find_timeout_certificate(lock);
        self.safety_rules.set_timeout_certificate(certificate);
        let record = self.safety_rules.record().expect("recovery has created the record").clone();
        self.unstored_lock = None;
        self.requested_sequence += 1;
        context.emit(Action::Persist { sequence: self.requested_sequence, blocks, record });
    }
}
