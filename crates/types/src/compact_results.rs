//! Results for the process that signed their batches, without the terms that it already has.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::results::hash_result_leaves;
use crate::{
    Batch, BatchId, Chain, FinalityProof, Hash, Outcome, ProofError, ProvenResult, ProvenResults,
    ProvenSummary, Salt, VerifiedResults, hash_results,
};

/// The results of one batch. Their leaves are consecutive.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchResults {
    pub first_leaf_index: u32,
    /// One per confirmation.
    pub outcomes: Vec<Outcome>,
    /// One per outcome other than `Pending`.
    pub salts: Vec<Salt>,
}

/// The counterparty's result for the terms of a confirmation that the same block made pending.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MatchedResult {
    pub leaf_index: u32,
    pub salt: Salt,
    pub outcome: Outcome,
    /// The index of that confirmation among the `Pending` outcomes of the session's batches.
    pub pending_index: u32,
}

/// What one block did for one session of a participant.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactResults {
    /// It comes first, so that a client can check the length of a frame against the header.
    pub finality_proof: FinalityProof,
    pub summary: ProvenSummary,
    /// The session's batches, in the order of the summary's `batch_ids`.
    pub batches: Vec<BatchResults>,
    /// The participant's other results, except `matched_results`. They may be absent only if every
    /// outcome in `batches` is final, because no other result can then concern those confirmations.
    pub other_results: Option<Vec<ProvenResult>>,
    pub siblings: Vec<Hash>,
    pub matched_results: Vec<MatchedResult>,
}

impl CompactResults {
    /// Returns whether a confirmation awaits a result that is not one of the session's batches.
    pub fn has_pending(&self) -> bool {
        self.batches.iter().any(|batch| batch.outcomes.contains(&Outcome::Pending))
    }

    /// Returns the number of headers, outcomes, results and siblings, which bounds the time of
    /// [`Self::verify`] beyond that of the certificate.
    pub fn count_entries(&self) -> usize {
        let outcome_count: usize = self.batches.iter().map(|batch| batch.outcomes.len()).sum();
        let other_count = self.other_results.as_ref().map_or(0, Vec::len);
        let proof_count = self.finality_proof.headers.len() + self.siblings.len();
        outcome_count + other_count + self.matched_results.len() + proof_count
    }

    /// Verifies the finality proof, every leaf, and that no result is missing of any batch that
    /// `find_batch` returns. Given `other_results`, it verifies that none is missing at all.
    pub fn verify(
        self,
        chain: &Chain,
        find_batch: impl Fn(&BatchId) -> Option<Arc<Batch>>,
    ) -> Result<VerifiedResults, ProofError> {
        let Self { summary, batches, other_results, siblings, finality_proof, matched_results } =
            self;
        finality_proof.verify(chain)?;
        let signed_batches =
            Vec::from_iter(summary.summary.batch_ids.iter().filter_map(find_batch));
        ProofError::check_field("the number of batches", batches.len(), signed_batches.len())?;
        let is_complete = other_results.is_some();
        let mut results = other_results.unwrap_or_default();
        let digests = hash_results(results.iter().map(|r| (r.salt, r.as_result())));
        let mut leaves = Vec::from_iter(results.iter().map(|r| r.leaf_index).zip(digests));
        let salt_count =
            batches.iter().map(|batch| batch.salts.len()).sum::<usize>() + matched_results.len();
        results.reserve(salt_count);
        leaves.reserve(salt_count + 1);
        let mut pending = Vec::new();
        for (batch_results, batch) in batches.iter().zip(&signed_batches) {
            let is_final = batch_results.outcomes.iter().all(|outcome| outcome.is_final());
            ProofError::check_field(
                "the presence of other_results",
                is_complete || is_final,
                true,
            )?;
            batch_results.append_results(batch, &mut results, &mut leaves)?;
            pending.extend(batch_results.iter_pending_indexes().map(|index| (&**batch, index)));
        }
        append_matched_results(&matched_results, &pending, &mut results, &mut leaves)?;
        results.sort_unstable_by_key(|result| result.leaf_index);
        leaves.sort_unstable_by_key(|leaf| leaf.0);
        let proven = ProvenResults { summary: Some(summary), results, siblings, finality_proof };
        if is_complete {
            proven.check_completeness()?;
        }
        proven.verify_digests(chain, leaves)
    }
}

/// Appends the results with the terms in `pending`, each a batch and an index in it, and the indexes
/// and digests of their leaves. A confirmation has at most one matched result.
fn append_matched_results(
    matched_results: &[MatchedResult],
    pending: &[(&Batch, usize)],
    results: &mut Vec<ProvenResult>,
    leaves: &mut Vec<(u32, Hash)>,
) -> Result<(), ProofError> {
    let mut unmatched = Vec::from_iter(pending.iter().copied().map(Some));
    let mut contents = Vec::new();
    for &MatchedResult { leaf_index, salt, outcome, pending_index } in matched_results {
        let confirmation = unmatched.get_mut(pending_index as usize).and_then(Option::take);
        ProofError::check_field("the validity of pending_index", confirmation.is_some(), true)?;
        let (batch, index) = confirmation.expect("the index is valid");
        let trade = batch.get_trade(index).to_trade();
        let submitter = if batch.signer() == trade.buyer { trade.seller } else { trade.buyer };
        contents.push((salt, (&batch.get_digests().trades[index], outcome, submitter)));
        results.push(ProvenResult { leaf_index, salt, submitter, outcome, trade });
    }
    let leaf_indexes = matched_results.iter().map(|matched| matched.leaf_index);
    leaves.extend(leaf_indexes.zip(hash_result_leaves(contents.into_iter()).flatten()));
    Ok(())
}

impl BatchResults {
    pub(crate) fn iter_pending_indexes(&self) -> impl Iterator<Item = usize> {
        (0..self.outcomes.len()).filter(|&index| self.outcomes[index] == Outcome::Pending)
    }

    /// Appends the results with the terms in `batch`, and the indexes and digests of their leaves.
    fn append_results(
        &self,
        batch: &Batch,
        results: &mut Vec<ProvenResult>,
        leaves: &mut Vec<(u32, Hash)>,
    ) -> Result<(), ProofError> {
        ProofError::check_field(
            "the number of outcomes",
            self.outcomes.len(),
            batch.trade_count(),
        )?;
        let outcomes = self.outcomes.iter().copied().enumerate();
        let outcomes = outcomes.filter(|&(_, outcome)| outcome != Outcome::Pending);
        ProofError::check_field("the number of salts", self.salts.len(), outcomes.clone().count())?;
        let submitter = batch.signer();
        let trade_digests = &batch.get_digests().trades;
        let entries = self.salts.iter().copied().zip(outcomes);
        let contents = entries
            .clone()
            .map(|(salt, (index, outcome))| (salt, (&trade_digests[index], outcome, submitter)));
        let mut leaf_index = self.first_leaf_index;
        for ((salt, (index, outcome)), digest) in
            entries.zip(hash_result_leaves(contents).flatten())
        {
            let trade = batch.get_trade(index).to_trade();
            results.push(ProvenResult { leaf_index, salt, submitter, outcome, trade });
            leaves.push((leaf_index, digest));
            // No tree has a leaf at the maximum index.
            leaf_index = leaf_index.saturating_add(1);
        }
        Ok(())
    }
}
