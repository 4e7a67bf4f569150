//! A block's results, divided by participant, so that one participant reads only its own.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;

use super::{ResultTree, iter_batch_outcomes};
use crate::{Confirmation, Name, Outcome, ParticipantSummary, ResultRef, Trade, TradeRef};

/// What one block holds for one participant.
#[derive(Debug, Clone, PartialEq, Eq, BorshDeserialize)]
pub struct MemberResults {
    pub summary: ParticipantSummary,
    pub results: Vec<LeafResult>,
    /// See [`ResultTree::list_awaiting`].
    pub awaiting: Vec<Confirmation>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshDeserialize)]
pub struct LeafResult {
    pub leaf_index: u32,
    pub submitter: Name,
    pub outcome: Outcome,
    pub trade: Trade,
}

impl LeafResult {
    pub fn as_result(&self) -> ResultRef<'_> {
        ResultRef { submitter: self.submitter, outcome: self.outcome, trade: self.trade.to_ref() }
    }
}

/// The index of a batch in its block, and of a confirmation in that batch.
pub(super) type ConfirmationIndex = (usize, usize);

impl ResultTree {
    pub fn participant_count(&self) -> usize {
        self.summaries.len()
    }

    /// Returns a value with the encoding of the [`MemberResults`] of the participant at
    /// `participant_index`, unless they are empty.
    pub fn borrow_member_results(&self, participant_index: usize) -> Option<impl BorshSerialize> {
        let summary = &self.summaries[participant_index];
        let awaiting = Vec::from_iter(self.iter_awaiting(participant_index));
        if summary.is_empty() && awaiting.is_empty() {
            return None;
        }
        let results = self.get_participant_leaves(participant_index).iter().map(|&leaf_index| {
            let result = self.get_result(leaf_index).expect("the leaf holds a result");
            (leaf_index, result.submitter, result.outcome, result.trade)
        });
        Some((summary, Vec::from_iter(results), awaiting))
    }

    /// Lists, by identity, the block's confirmations that await the participant at
    /// `participant_index` at the block's end.
    pub fn list_awaiting(&self, participant_index: usize) -> Vec<Confirmation> {
        let awaiting = self.iter_awaiting(participant_index);
        awaiting
            .map(|(submitter, trade)| Confirmation { submitter, trade: trade.to_trade() })
            .collect()
    }

    fn iter_awaiting(
        &self,
        participant_index: usize,
    ) -> impl Iterator<Item = (Name, TradeRef<'_>)> {
        let lists = self.awaiting_by_participant.get_or_init(|| self.collect_awaiting());
        lists[participant_index].iter().map(|&index| self.get_confirmation(index))
    }

    fn get_confirmation(
        &self,
        (batch_index, trade_index): ConfirmationIndex,
    ) -> (Name, TradeRef<'_>) {
        let batch = &self.batches[batch_index];
        (batch.signer(), batch.get_trade(trade_index))
    }

    fn collect_awaiting(&self) -> Vec<Vec<ConfirmationIndex>> {
        // For each identity, the last confirmation that awaits its buyer and its seller.
        let mut pending = HashMap::<_, [Option<ConfirmationIndex>; 2]>::default();
        let batches = iter_batch_outcomes(&self.batches, &self.results);
        for (batch_index, (batch, outcomes)) in batches.enumerate() {
            let confirmations = batch.get_digests().identities.iter().zip(outcomes);
            for (trade_index, (identity, &outcome)) in confirmations.enumerate() {
                if outcome == Outcome::Pending {
                    let trade = batch.get_trade(trade_index);
                    let sides = pending.entry(identity).or_default();
                    for (side, &party) in sides.iter_mut().zip([trade.buyer, trade.seller]) {
                        if party != batch.signer() {
                            *side = Some((batch_index, trade_index));
                        }
                    }
                } else if outcome.is_final() && !pending.is_empty() {
                    pending.remove(identity);
                }
            }
        }
        let indexes = self.index_participants();
        let mut lists = vec![Vec::new(); self.summaries.len()];
        for sides in pending.into_values() {
            for (side_index, index) in sides.into_iter().enumerate() {
                let Some(index) = index else { continue };
                let (_, trade) = self.get_confirmation(index);
                if let Some(&party_index) = indexes.get([trade.buyer, trade.seller][side_index]) {
                    lists[party_index].push(index);
                }
            }
        }
        for list in &mut lists {
            list.sort_by_cached_key(|&index| {
                let (_, trade) = self.get_confirmation(index);
                (trade.buyer, trade.seller, trade.trade_id_bytes())
            });
        }
        lists
    }
}
