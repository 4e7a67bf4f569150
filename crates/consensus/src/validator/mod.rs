//! A validator: it votes, answers status requests and runs the pacemaker.

mod attempt_rounds;
mod heartbeats;
mod leader_monitor;
mod pacemaker;
mod rounds;
mod suspicion;
mod terms;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hinterland_types::{Hash, NodeId, Role, View, Vote};

use self::attempt_rounds::vote_in_attempt;
use self::leader_monitor::LeaderMonitor;
use self::pacemaker::Pacemaker;
use self::rounds::Rounds;
use crate::context::Context;
use crate::fallback::Fallback;
use crate::replica::Replica;
use crate::voter::Voter;
use crate::{Instant, Message, Proposal, Status, StatusData};

/// A block's two rounds.
const RECENT_VOTE_COUNT: usize = 2;

pub(crate) struct Validator {
    pub voter: Voter,
    pub pacemaker: Pacemaker,
    pub monitor: LeaderMonitor,
    rounds: Rounds,
    /// The latest votes that have been sent, oldest first.
    recent_votes: VecDeque<Arc<Vote>>,
    /// When each leader may obtain the next status, which costs a signature.
    next_status_times: BTreeMap<NodeId, Instant>,
}

impl Validator {
    pub fn new(voter: Voter) -> Self {
        Self {
            voter,
            pacemaker: Pacemaker::default(),
            monitor: LeaderMonitor::default(),
            rounds: Rounds::default(),
            recent_votes: VecDeque::new(),
            next_status_times: BTreeMap::new(),
        }
    }

    /// Repeats what a leader may have missed.
    pub fn handle_connection(&self, context: &mut Context, replica: &Replica, peer: NodeId) {
        if peer.role.can_lead() {
            self.pacemaker.repeat_timeouts(context, replica, peer);
            for vote in &self.recent_votes {
                context.send(peer, Message::Vote(vote.clone()));
            }
        }
    }

    /// A leader repeats a proposal to the validators whose vote it lacks.
    pub fn handle_proposal(&mut self, context: &mut Context, replica: &Replica, new: &Proposal) {
        if replica.get_proposal().is_none_or(|held| held.data() != new.signed.data) {
            return;
        }
        self.rounds.repeat_refusal();
        let high_view = replica.certificates().high_qc().view();
        for vote in self.recent_votes.iter().filter(|vote| vote.data.view > high_view) {
            send_vote(context, vote);
        }
    }

    pub fn handle_status_request(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        leader: NodeId,
        nonce_root: Hash,
        requested_view: View,
    ) {
        let next_status_at = self.next_status_times.entry(leader).or_default();
        if !context.is_due(*next_status_at) {
            return;
        }
        *next_status_at = context.now.monotonic + context.timing.heartbeat_interval;
        let progress = replica.certificates().create_progress();
        let high_view = requested_view.max(progress.high_qc.view());
        let data = StatusData { epoch: context.chain.epoch(), nonce_root, high_view };
        if let Some(share) = self.voter.sign_status(context.chain, data) {
            context.send(leader, Message::Status(Arc::new(Status { nonce_root, share, progress })));
        }
    }

    pub fn poll_votes_and_timeouts(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        fallback: &Fallback,
    ) {
        if !self.voter.recover_lock(context, replica) {
            return;
        }
        if let Some(vote) = self.voter.take_durable_vote().map(Arc::new) {
            send_vote(context, &vote);
            self.monitor.suspicion.record_vote(context, replica, &vote.data);
            if self.recent_votes.len() == RECENT_VOTE_COUNT {
                self.recent_votes.pop_front();
            }
            self.recent_votes.push_back(vote);
        }
        self.monitor.observe_chain(context, replica);
        self.monitor.request_heartbeats(context, replica);
        self.pacemaker.poll_timeouts(context, replica, fallback, &mut self.monitor, &self.voter);
        match fallback.attempt() {
            Some(attempt) => {
                let choice = fallback.find_choice(context, replica.tree());
                vote_in_attempt(context, replica, &mut self.voter, attempt, choice)
            }
            None => self.rounds.poll_vote(context, replica, &mut self.voter),
        }
    }
}

/// Sends `vote` to the leader of its term, and to one reachable leader or standby in each other
/// region. The certificate then forms in every region at once. A standby shares its host with a
/// producer, so the dedicated leaders collect for it too. In an attempt all of them collect.
fn send_vote(context: &mut Context, vote: &Arc<Vote>) {
    let term = vote.data.view.term;
    let leader = context.chain.get_leader(term);
    let mut collectors = vec![leader];
    for node in context.iter_leaders().filter(|&node| node != leader && context.is_reachable(node))
    {
        if term.is_attempt()
            || (leader.role, node.role) == (Role::Producer, Role::Leader)
            || !collectors.iter().any(|&collector| context.share_region(collector, node))
        {
            collectors.push(node);
        }
    }
    context.multicast(collectors, Message::Vote(vote.clone()));
}
