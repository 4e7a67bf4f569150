//! Aggregates votes. Any leader does so for the votes that it receives, whoever leads their term.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use hinterland_types::{Chain, Evidence, QuorumCertificate, ValidatorIndex, View, Vote, VoteData};

use super::collector::{SignatureCollector, Suspects};
use crate::Instant;
use crate::context::Context;
use crate::replica::{Certificates, VerifiedQc};

/// The rounds of a fallback attempt, or of two blocks.
const MAX_VOTES_PER_VALIDATOR: usize = 4;

struct VoteSet {
    data: VoteData,
    collector: SignatureCollector,
    /// From then on, the shares of suspects are verified too.
    overdue_at: Instant,
}

impl VoteSet {
    fn count_votes(&self) -> usize {
        self.collector.iter_signers().count()
    }
}

#[derive(Default)]
pub(crate) struct VoteAggregator {
    sets: Vec<VoteSet>,
    /// Each validator's latest votes, oldest first. `sets` holds the shares of no others.
    recent_votes: BTreeMap<ValidatorIndex, VecDeque<Arc<Vote>>>,
}

/// Returns whether a certificate of `data` would be the highest, or finalize a new block.
fn is_needed(certificates: &Certificates, data: &VoteData) -> bool {
    data.view > certificates.high_qc().view()
        || data.get_finalized_block().is_some_and(|b| b.height > certificates.final_block().height)
}

impl VoteAggregator {
    /// Returns evidence, which is unverified, if `vote` conflicts with an earlier one.
    pub fn handle_vote(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        suspects: &Suspects,
        voter: ValidatorIndex,
        vote: Arc<Vote>,
    ) -> Option<Evidence> {
        let recent = self.recent_votes.entry(voter).or_default();
        match recent.iter().find(|previous| previous.data.view == vote.data.view) {
            Some(previous) if previous.data != vote.data => {
                let votes = Box::new([Vote::clone(previous), Vote::clone(&vote)]);
                return Some(Evidence::ConflictingVotes { voter, votes });
            }
            Some(_) => {}
            None => recent.push_back(vote.clone()),
        }
        if recent.len() > MAX_VOTES_PER_VALIDATOR
            && let Some(oldest) = recent.pop_front()
        {
            self.sets
                .retain_mut(|set| set.data != oldest.data || set.collector.remove_share(voter));
        }
        if !is_needed(certificates, &vote.data) {
            return None;
        }
        let index = self.sets.iter().position(|set| set.data == vote.data).unwrap_or_else(|| {
            self.sets.push(VoteSet {
                data: vote.data,
                collector: SignatureCollector::new(context.chain, &vote.data),
                overdue_at: context.now.monotonic + context.timing.reply_timeout,
            });
            self.sets.len() - 1
        });
        self.sets[index].collector.insert_share(voter, vote.share, suspects);
        None
    }

    /// Returns whether a further vote for `data` can neither complete a certificate nor split the votes.
    pub fn is_inconclusive(
        &self,
        chain: &Chain,
        certificates: &Certificates,
        data: &VoteData,
    ) -> bool {
        let mut sets = self.sets.iter().filter(|set| set.data.view == data.view);
        match (sets.next(), sets.next()) {
            (Some(set), None) => {
                set.data == *data && set.count_votes() + 1 < chain.quorum_threshold()
            }
            (None, _) => !is_needed(certificates, data),
            _ => false,
        }
    }

    pub fn has_voted(&self, voter: ValidatorIndex, view: View) -> bool {
        self.sets.iter().any(|set| set.data.view == view && set.collector.has_signer(voter))
    }

    pub fn count_votes(&self, view: View) -> usize {
        self.sets.iter().filter(|set| set.data.view == view).map(VoteSet::count_votes).sum()
    }

    /// Returns whether the votes in `view` are for different blocks, of which none may get a certificate.
    /// Over f votes against the leading block prove that. After a quorum has voted, fewer suffice once
    /// the other votes are overdue, because faulty validators may never send theirs.
    pub fn poll_split(&self, context: &mut Context, view: View) -> bool {
        let sets = self.sets.iter().filter(|set| set.data.view == view);
        let Some(leading) = sets.max_by_key(|set| set.count_votes()) else { return false };
        let vote_count = self.count_votes(view);
        let split_count = vote_count - leading.count_votes();
        split_count > context.chain.fault_threshold()
            || (split_count > 0
                && vote_count >= context.chain.quorum_threshold()
                && context.poll_deadline(leading.overdue_at))
    }

    /// Returns a certificate that has just formed.
    pub fn poll_certificate(
        &mut self,
        context: &mut Context,
        certificates: &mut Certificates,
        suspects: &mut Suspects,
    ) -> Option<VerifiedQc> {
        let chain = context.chain;
        let threshold = chain.quorum_threshold();
        self.sets.retain(|set| is_needed(certificates, &set.data));
        self.sets.iter_mut().find_map(|VoteSet { data, collector, overdue_at }| {
            if collector.has_suspect_shares() && context.poll_deadline(*overdue_at) {
                collector.verify_suspects(chain, threshold, suspects);
            }
            let votes = collector.try_aggregate(chain, threshold, suspects)?;
            Some(certificates.insert_verified_qc(QuorumCertificate { data: *data, votes }))
        })
    }
}
