//! Proofs of subsets of the leaves of a [`ResultTree`].

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;

use super::{Leaves, ResultTree, visit_recipients};
use crate::merkle::MerkleTree;
use crate::{
    Batch, BatchResults, BlockResults, CompactResults, FinalityProof, Hash, MatchedResult, Name,
    Outcome, ParticipantSummary, ProvenResult, ProvenResults, ProvenSummary, ResultRef, Salt,
    SessionId, TransactionResult,
};

/// Where the trade of a result leaf is in its block.
#[derive(Debug, Clone, Copy)]
enum ResultSource {
    Stored { index: u32 },
    Batch { batch_index: u32, trade_index: u32, outcome: Outcome },
}

/// Where the outcomes and the leaves of a batch of confirmations are in its block.
#[derive(Debug, Clone)]
struct BatchLocation {
    batch_index: usize,
    outcomes: Range<usize>,
    leaves: Range<u32>,
}

/// What proofs need. It is built on first use, because most nodes prove nothing about most blocks.
#[derive(Debug)]
pub(super) struct ProofData {
    sources: Vec<ResultSource>,
    salts: Vec<Salt>,
    tree: MerkleTree,
    /// By the participant index of the signer, so that a proof does not visit the whole block.
    batch_locations: Vec<Vec<BatchLocation>>,
}

impl ResultTree {
    pub(super) fn index_participants(&self) -> HashMap<Name, usize> {
        self.summaries.iter().map(|summary| summary.participant).zip(0..).collect()
    }

    /// Returns the leaf indexes of the results that the participant at `participant_index` receives.
    pub fn get_participant_leaves(&self, participant_index: usize) -> &[u32] {
        let list_leaves = || {
            let indexes = self.index_participants();
            let create_list = |s: &ParticipantSummary| Vec::with_capacity(s.result_count as usize);
            let mut lists: Vec<_> = self.summaries.iter().map(create_list).collect();
            let find_index = |name| indexes.get(&name).copied();
            visit_recipients(
                &self.batches,
                &self.results,
                (self.directory_digest, find_index),
                &mut lists,
                |list, is_recipient, leaf_index| {
                    list.extend(is_recipient.then_some(leaf_index));
                },
            );
            lists
        };
        &self.leaves_by_participant.get_or_init(list_leaves)[participant_index]
    }

    fn get_proof_data(&self) -> &ProofData {
        self.proof_data.get_or_init(|| {
            let leaves = Leaves::new(&self.batches, &self.results, &self.summaries);
            ProofData {
                sources: list_sources(&self.batches, &self.results),
                salts: leaves.salts.list_salts(0..self.leaf_count),
                tree: MerkleTree::new(leaves.list_digests(0..self.leaf_count)),
                batch_locations: self.locate_batches(),
            }
        })
    }

    fn locate_batches(&self) -> Vec<Vec<BatchLocation>> {
        let indexes = self.index_participants();
        let mut locations = vec![Vec::new(); self.summaries.len()];
        let mut end = 0;
        let batches = self.results.iter_batch_leaves(&self.batches).enumerate();
        for (batch_index, (batch, outcomes, leaves)) in batches {
            let outcomes = end..end + outcomes.len();
            end = outcomes.end;
            if let (Some(&index), None) = (indexes.get(&batch.signer()), batch.transaction()) {
                locations[index].push(BatchLocation { batch_index, outcomes, leaves });
            }
        }
        locations
    }

    /// Returns the number of confirmations and results of the participant at `participant_index`.
    /// After [`Self::prepare_proofs`], the time that its proof takes is proportional to it.
    pub fn count_participant_entries(&self, participant_index: usize) -> usize {
        let locations = &self.get_proof_data().batch_locations[participant_index];
        let confirmation_count: usize = locations.iter().map(|batch| batch.outcomes.len()).sum();
        confirmation_count + self.summaries[participant_index].result_count as usize
    }

    pub(super) fn get_merkle_tree(&self) -> &MerkleTree {
        &self.get_proof_data().tree
    }

    /// Does the hashing and indexing that the first proof would otherwise do.
    pub fn prepare_proofs(&self) {
        self.get_proof_data();
        self.get_participant_leaves(0);
    }

    fn find_source(&self, leaf_index: u32) -> Option<ResultSource> {
        let ProofData { sources, salts, .. } = self.get_proof_data();
        let first_result_index = salts.len() - sources.len();
        sources.get((leaf_index as usize).checked_sub(first_result_index)?).copied()
    }

    pub fn get_result(&self, leaf_index: u32) -> Option<ResultRef<'_>> {
        Some(match self.find_source(leaf_index)? {
            ResultSource::Stored { index } => self.results.get_stored_result(index as usize),
            ResultSource::Batch { batch_index, trade_index, outcome } => {
                let batch = &self.batches[batch_index as usize];
                let trade = batch.get_trade(trade_index as usize);
                ResultRef { submitter: batch.signer(), outcome, trade }
            }
        })
    }

    /// Returns `None` if the leaf is not that of a transaction.
    pub fn prove_transaction(
        &self,
        leaf_index: u32,
        finality_proof: FinalityProof,
    ) -> Option<TransactionResult> {
        let index = leaf_index.checked_sub(self.results.participant_count)?;
        let (_, outcome, details) =
            self.results.iter_transaction_leaves(&self.batches).nth(index as usize)?;
        Some(TransactionResult {
            outcome,
            details,
            leaf_index,
            salt: self.get_proof_data().salts[leaf_index as usize],
            merkle_path: self.get_proof_data().tree.prove_leaves(&[leaf_index]),
            finality_proof,
        })
    }

    /// Proves the summary of the participant at `participant_index` and all its results.
    pub fn prove_participant(
        &self,
        participant_index: usize,
        proof: FinalityProof,
    ) -> ProvenResults {
        let summary = self.get_summary(participant_index);
        self.prove_leaves(Some(summary), self.get_participant_leaves(participant_index), proof)
    }

    /// Proves the summary of the participant at `participant_index` and the results of its batches
    /// of `session`. Its other results are included if `is_complete`, or if an outcome is not final.
    pub fn prove_session(
        &self,
        participant_index: usize,
        session: SessionId,
        is_complete: bool,
        proof: FinalityProof,
    ) -> CompactResults {
        self.prove_session_with(participant_index, session, is_complete, true, proof)
    }

    /// Like [`Self::prove_session`]. Without `uses_matches`, the matched results are in `other_results`.
    pub fn prove_session_with(
        &self,
        participant_index: usize,
        session: SessionId,
        mut is_complete: bool,
        uses_matches: bool,
        finality_proof: FinalityProof,
    ) -> CompactResults {
        let ProofData { salts, tree, batch_locations, .. } = self.get_proof_data();
        let summary = self.get_summary(participant_index);
        let mut batches = Vec::new();
        let mut indexes = vec![summary.leaf_index];
        let mut pending_digests = Vec::new();
        for location in &batch_locations[participant_index] {
            let BatchLocation { batch_index, outcomes, leaves } = location.clone();
            let (batch, outcomes) = (&self.batches[batch_index], &self.results.outcomes[outcomes]);
            if batch.has_session(session) {
                is_complete |= !outcomes.iter().all(|outcome| outcome.is_final());
                let salts = salts[leaves.start as usize..leaves.end as usize].to_vec();
                let outcomes = outcomes.to_vec();
                let results = BatchResults { first_leaf_index: leaves.start, outcomes, salts };
                if uses_matches {
                    let digests = &batch.get_digests().trades;
                    pending_digests
                        .extend(results.iter_pending_indexes().map(|index| &digests[index]));
                }
                batches.push(results);
                indexes.extend(leaves);
            }
        }
        let mut pending_indexes = pending_digests.into_iter().zip(0..).collect();
        let mut matched_results = Vec::new();
        let other_results = is_complete.then(|| {
            let all_indexes = self.get_participant_leaves(participant_index);
            let mut session_indexes = indexes.split_off(1).into_iter().peekable();
            indexes.extend(all_indexes);
            let others = all_indexes.iter().filter(|&i| session_indexes.next_if_eq(i).is_none());
            let unmatched = others.filter(|&&leaf_index| {
                let matched = self.match_result(
                    leaf_index,
                    summary.summary.participant,
                    &mut pending_indexes,
                );
                matched_results.extend(matched);
                matched.is_none()
            });
            unmatched.filter_map(|&leaf_index| self.copy_result(leaf_index)).collect()
        });
        let siblings = tree.prove_leaves(&indexes);
        CompactResults {
            summary,
            batches,
            other_results,
            siblings,
            finality_proof,
            matched_results,
        }
    }

    /// Returns the result at `leaf_index` if the counterparty of `participant` submitted it, and
    /// `pending_indexes` has the digest of its terms. That entry is removed.
    fn match_result(
        &self,
        leaf_index: u32,
        participant: Name,
        pending_indexes: &mut HashMap<&Hash, u32>,
    ) -> Option<MatchedResult> {
        let ResultSource::Batch { batch_index, trade_index, outcome } =
            self.find_source(leaf_index)?
        else {
            return None;
        };
        let batch = &self.batches[batch_index as usize];
        let (trade, submitter) = (batch.get_trade(trade_index as usize), batch.signer());
        if submitter == participant || ![trade.buyer, trade.seller].contains(&&submitter) {
            return None;
        }
        let pending_index =
            pending_indexes.remove(&batch.get_digests().trades[trade_index as usize])?;
        let salt = self.get_proof_data().salts[leaf_index as usize];
        Some(MatchedResult { leaf_index, salt, outcome, pending_index })
    }

    fn get_summary(&self, participant_index: usize) -> ProvenSummary {
        ProvenSummary {
            leaf_index: participant_index as u32,
            salt: self.get_proof_data().salts[participant_index],
            summary: self.summaries[participant_index].clone(),
        }
    }

    fn copy_result(&self, leaf_index: u32) -> Option<ProvenResult> {
        let ResultRef { submitter, outcome, trade } = self.get_result(leaf_index)?;
        let salt = self.get_proof_data().salts[leaf_index as usize];
        Some(ProvenResult { leaf_index, salt, submitter, outcome, trade: trade.to_trade() })
    }

    /// Proves those of `leaf_indexes` that hold a result. The indexes are strictly increasing.
    pub fn prove_results(&self, leaf_indexes: &[u32], proof: FinalityProof) -> ProvenResults {
        self.prove_leaves(None, leaf_indexes, proof)
    }

    fn prove_leaves(
        &self,
        summary: Option<ProvenSummary>,
        leaf_indexes: &[u32],
        finality_proof: FinalityProof,
    ) -> ProvenResults {
        let results: Vec<_> = leaf_indexes.iter().filter_map(|&i| self.copy_result(i)).collect();
        let indexes = summary.iter().map(|summary| summary.leaf_index);
        let indexes: Vec<_> = indexes.chain(results.iter().map(|r| r.leaf_index)).collect();
        ProvenResults {
            summary,
            results,
            siblings: self.get_proof_data().tree.prove_leaves(&indexes),
            finality_proof,
        }
    }
}

/// Lists the sources of the leaves in the order of [`BlockResults::iter_results`].
fn list_sources(batches: &[Arc<Batch>], results: &BlockResults) -> Vec<ResultSource> {
    let sources = results.map_result_leaves(
        batches,
        |index, _| ResultSource::Stored { index: index as u32 },
        |batch_index, _| {
            move |trade_index, outcome| ResultSource::Batch {
                batch_index: batch_index as u32,
                trade_index: trade_index as u32,
                outcome,
            }
        },
    );
    sources.collect()
}
