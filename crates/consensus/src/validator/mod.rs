//! A validator: it votes on proposals, answers status requests and runs the pacemaker.

mod pacemaker;
mod suspicion;
mod terms;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use hinterland_types::clock::RateLimiter;
use hinterland_types::{
    Block, Chain, Hash, NodeId, Role, SafetyRecord, Term, View, Vote, VoteData, VotingKey,
};

use self::pacemaker::Pacemaker;
use crate::context::{Context, PeerError};
use crate::replica::Replica;
use crate::safety_rules::SafetyRules;
use crate::{Action, Instant, Message, Status, StatusData};

/// How far above the finalized block a validator votes for a new one. An honest leader finalizes
/// long before; the limit bounds the memory that faulty leaders can occupy.
pub(crate) const MAX_UNFINALIZED_HEIGHTS: u64 = 64;
/// The number of votes in one term on one justification, limited for the same reason.
const MAX_VOTES_PER_JUSTIFY: u32 = 8;

/// What outlives an epoch.
#[derive(Clone)]
pub(crate) struct VotingState {
    pub record: Option<SafetyRecord>,
    /// The sequence number of the last `Action::Persist`.
    pub sequence: u64,
}

pub(crate) struct Validator {
    pacemaker: Pacemaker,
    safety_rules: SafetyRules,
    /// Whether recovery has raised the lock since the node started.
    is_lock_recovered: bool,
    /// The sequence numbers of the last requested and the last completed `Action::Persist`.
    requested_sequence: u64,
    durable_sequence: u64,
    /// The sequence number from which a safety record is durable.
    record_sequence: u64,
    /// The latest vote, with the sequence number that must be durable before it is sent.
    last_vote: Option<(Arc<Vote>, u64)>,
    is_vote_unsent: bool,
    /// The view of the last proposal that the safety rules have decided on.
    decided_view: View,
    /// The term and justification of the latest votes, and how many votes shared them.
    vote_run: (Term, View, u32),
    /// Each vote costs a signature and a synced write.
    vote_limiter: RateLimiter<Term>,
    /// When each leader may obtain the next status, which costs a signature.
    next_status_times: BTreeMap<NodeId, Instant>,
}

impl Validator {
    /// Returns `None` if the record is from a later epoch: a validator never signs for an earlier
    /// one. A record from an earlier epoch states that it has not voted in this one.
    pub fn new(chain: &Chain, voting_key: VotingKey, state: VotingState) -> Option<Self> {
        let VotingState { record, sequence } = state;
        let record = match record.as_ref().map(|record| record.get_epoch().cmp(&chain.epoch())) {
            Some(Ordering::Greater) => return None,
            Some(Ordering::Less) => Some(SafetyRecord::for_genesis(chain)),
            Some(Ordering::Equal) | None => record,
        };
        Some(Self {
            pacemaker: Pacemaker::default(),
            record_sequence: sequence + u64::from(record.is_none()),
            safety_rules: SafetyRules::new(voting_key, record),
            is_lock_recovered: false,
            requested_sequence: sequence,
            durable_sequence: sequence,
            last_vote: None,
            is_vote_unsent: false,
            decided_view: View::default(),
            vote_run: Default::default(),
            vote_limiter: RateLimiter::default(),
            next_status_times: BTreeMap::new(),
        })
    }

    pub fn into_voting_state(self) -> VotingState {
        VotingState {
            record: self.safety_rules.record().cloned(),
            sequence: self.requested_sequence,
        }
    }

    pub fn handle_persisted(&mut self, sequence: u64) {
        self.durable_sequence = self.durable_sequence.max(sequence);
    }

    pub fn handle_connection(&mut self, peer: NodeId) {
        if peer.role == Role::Producer {
            self.pacemaker.reset_backoff();
        }
    }

    pub fn handle_final_block(&mut self, context: &Context, block: &Block) {
        if !block.batches().is_empty() {
            self.pacemaker.suspicion.record_final_block(context, block.header().producer);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        sender: NodeId,
        message: &Message,
    ) -> Result<(), PeerError> {
        if !matches!(sender.role, Role::Leader | Role::Producer) {
            return Ok(());
        }
        match *message {
            // A leader repeats a proposal to the validators whose vote it lacks.
            Message::Proposal(ref proposal) => {
                let last_vote = self.last_vote.as_ref();
                self.is_vote_unsent |=
                    last_vote.is_some_and(|(v, _)| v.data == proposal.signed.data);
            }
            Message::LeaderHeartbeat { term, handover_term } => {
                self.pacemaker.handle_heartbeat(context, sender, term, handover_term);
            }
            Message::TimeoutJoin(ref certificate) => {
                self.pacemaker.handle_join(context, certificate)?
            }
            Message::Complaint { term } if term == replica.certificates.term() => {
                if let Some(producer) = sender.as_producer() {
                    self.pacemaker.suspicion.handle_complaint(context, producer);
                }
            }
            Message::StatusRequest { nonce_root, high_view } => {
                self.handle_status_request(context, replica, sender, nonce_root, high_view);
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_status_request(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        leader: NodeId,
        nonce_root: Hash,
        requested_view: View,
    ) {
        let next_status_at = self.next_status_times.entry(leader).or_default();
        if context.now.monotonic < *next_status_at {
            return;
        }
        *next_status_at = context.now.monotonic + context.timing.heartbeat_interval;
        let progress = replica.certificates.create_progress();
        let high_view = requested_view.max(progress.high_qc.view());
        let data = StatusData { epoch: context.chain.epoch(), nonce_root, high_view };
        if self.durable_sequence >= self.record_sequence
            && let Some(share) = self.safety_rules.sign_status(context.chain, data)
        {
            context.send(leader, Message::Status(Arc::new(Status { nonce_root, share, progress })));
        }
    }

    pub fn advance(&mut self, context: &mut Context, replica: &mut Replica) {
        if !replica.has_statuses() {
            return;
        }
        if !self.is_lock_recovered {
            self.safety_rules.raise_lock(context.chain, replica.certificates.high_qc());
            self.persist_record(context, replica, Vec::new());
            self.is_lock_recovered = true;
        }
        self.pacemaker.advance(context, replica, &self.safety_rules);
        // One write is pending at a time, however many proposals the leader sends.
        if replica.is_recovered() && self.durable_sequence == self.requested_sequence {
            self.vote_on_proposal(context, replica);
        }
        // Rule 4: a vote leaves only once the record that forbids a conflicting one is durable.
        if let Some((vote, sequence)) = &self.last_vote
            && self.is_vote_unsent
            && self.durable_sequence >= *sequence
        {
            self.is_vote_unsent = false;
            context
                .send(context.chain.get_leader(vote.data.view.term), Message::Vote(vote.clone()));
            self.pacemaker.suspicion.record_vote(context, vote.data.view);
        }
    }

    fn vote_on_proposal(&mut self, context: &mut Context, replica: &mut Replica) {
        let Some(proposal) = replica.get_proposal() else { return };
        let data = proposal.data();
        // A proposal that is already certified needs no further vote.
        if data.view <= self.decided_view.max(replica.certificates.high_qc().view()) {
            return;
        }
        if let Some(SafetyRecord { locked_qc, .. }) = self.safety_rules.record()
            && data.justify_view < locked_qc.view()
        {
            self.decided_view = data.view;
            let leader = context.chain.get_leader(data.view.term);
            replica.send_progress(context, leader);
            if locked_qc.block() != data.justify_block {
                replica.send_small_block(context, leader, locked_qc.block());
            }
            return;
        }
        let Some(block) = replica.tree.find_executed(data.block) else { return };
        if data.block != data.justify_block && !self.admits_new_block(context, replica, &data) {
            return;
        }
        if !context.try_acquire(
            &mut self.vote_limiter,
            data.view.term,
            context.timing.vote_interval,
        ) {
            return;
        }
        self.decided_view = data.view;
        match self.safety_rules.sign_vote(context.chain, data, &proposal.justify, block) {
            Ok(vote) => {
                self.vote_run = (data.view.term, data.justify_view, self.count_votes(&data) + 1);
                let blocks = replica.tree.record_vote(data.block, data.view);
                self.persist_record(context, replica, blocks);
                self.last_vote = Some((Arc::new(vote), self.requested_sequence));
                self.is_vote_unsent = true;
            }
            Err(error) => tracing::debug!(%error, "refusing to vote"),
        }
    }

    /// The conditions on an uncertified block that safety does not depend on: its slot is current,
    /// so that block timestamps follow real time, and memory stays bounded.
    fn admits_new_block(&self, context: &mut Context, replica: &Replica, data: &VoteData) -> bool {
        let height_limit = replica.tree.finalized().height.0 + MAX_UNFINALIZED_HEIGHTS;
        context.starts_within(data.block.slot, context.timing.clock_skew_allowance)
            && context.get_slot_age(data.block.slot) <= context.timing.max_block_age
            && data.block.height.0 <= height_limit
            && self.count_votes(data) < MAX_VOTES_PER_JUSTIFY
    }

    /// Returns the number of earlier votes with the term and the justification of `data`.
    fn count_votes(&self, data: &VoteData) -> u32 {
        let (term, justify_view, vote_count) = self.vote_run;
        if (term, justify_view) == (data.view.term, data.justify_view) { vote_count } else { 0 }
    }

    fn persist_record(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        blocks: Vec<Arc<Block>>,
    ) {
        self.safety_rules
            .set_timeout_certificate(replica.certificates.timeout_certificate().cloned());
        let record = self.safety_rules.record().expect("recovery has created the record").clone();
        self.requested_sequence += 1;
        context.emit(Action::Persist { sequence: self.requested_sequence, blocks, record });
    }
}
