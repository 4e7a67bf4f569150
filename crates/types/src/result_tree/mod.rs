//! The Merkle tree under the `results_root` of a block.
//!
//! The tree has one [`ParticipantSummary`] per participant, one leaf per transaction, and then one
//! leaf per result. A summary counts its participant's results, so a node cannot hide one of them.

mod layout;
mod leaf_pages;
mod leaves;
mod member_results;
mod proofs;

use std::sync::{Arc, OnceLock};

pub use self::layout::get_first_result_index;
pub use self::leaf_pages::{LeafPage, PagedTree};
use self::leaves::Leaves;
use self::member_results::ConfirmationIndex;
pub use self::member_results::{LeafResult, MemberResults};
use self::proofs::ProofData;
use crate::merkle::{MerkleTree, SUBTREE_LEAF_COUNT};
use crate::results::flag_recipients;
use crate::{
    Batch, BlockResults, Directory, FinalizedBlock, Hash, Name, ParticipantSummary, ProofError,
    ResultRef, TradeIndexes, TransactionOutcome, iter_transactions,
};

/// Returns the root of the subtree that starts at a leaf index.
pub type SubtreeHasher<'a> = dyn Fn(u32) -> Hash + Sync + 'a;

/// The Merkle tree of a block's results, which proves any subset of them.
#[derive(Debug)]
pub struct ResultTree {
    batches: Vec<Arc<Batch>>,
    results: Arc<BlockResults>,
    /// Of the directory that the tree was built with.
    directory_digest: Hash,
    summaries: Vec<ParticipantSummary>,
    /// For each participant, the leaf indexes of the results that it receives.
    leaves_by_participant: OnceLock<Vec<Vec<u32>>>,
    awaiting_by_participant: OnceLock<Vec<Vec<ConfirmationIndex>>>,
    leaf_count: u32,
    root: Hash,
    proof_data: OnceLock<ProofData>,
}

impl ResultTree {
    /// `directory` is that of the block's parent or of any descendant of it.
    pub fn new(directory: &Directory, batches: &[Arc<Batch>], results: Arc<BlockResults>) -> Self {
        Self::from_subtrees(directory, batches, results, |first_indexes, hash_subtree| {
            first_indexes.iter().copied().map(hash_subtree).collect()
        })
    }

    /// Like [`Self::new`]. `map_subtrees` applies its second argument to each item of its first, on any
    /// threads.
    pub fn from_subtrees(
        directory: &Directory,
        batches: &[Arc<Batch>],
        results: Arc<BlockResults>,
        map_subtrees: impl FnOnce(&[u32], &SubtreeHasher) -> Vec<Hash>,
    ) -> Self {
        let mut result_counts = vec![0; results.participant_count as usize];
        let find_index = |name| directory.find_participant_index(name);
        let leaf_count = visit_recipients(
            batches,
            &results,
            (directory.digest(), find_index),
            &mut result_counts,
            |count, is_recipient, _| {
                *count += u32::from(is_recipient);
            },
        );
        let summaries = create_summaries(directory, batches, &results, &result_counts);
        let leaves = Leaves::new(batches, &results, &summaries);
        let first_indexes = Vec::from_iter((0..leaf_count).step_by(SUBTREE_LEAF_COUNT));
        let subtree_roots = map_subtrees(&first_indexes, &|first_index| {
            let end = leaf_count.min(first_index + SUBTREE_LEAF_COUNT as u32);
            MerkleTree::new(leaves.list_digests(first_index..end)).root()
        });
        let root = MerkleTree::new(subtree_roots).root();
        Self {
            batches: batches.to_vec(),
            results,
            directory_digest: directory.digest(),
            summaries,
            leaves_by_participant: OnceLock::new(),
            awaiting_by_participant: OnceLock::new(),
            leaf_count,
            root,
            proof_data: OnceLock::new(),
        }
    }

    /// Builds the tree of a final block, and checks its write set against `results_root`.
    pub fn rebuild(directory: &Directory, finalized: &FinalizedBlock) -> Result<Self, ProofError> {
        let FinalizedBlock { block, results, .. } = finalized;
        let header = block.header();
        let batches = block.batches();
        let count = results.participant_count as usize;
        ProofError::check_field(
            "participant_count",
            count,
            count.min(directory.participants().len()),
        )?;
        let actual = results.outcomes.len();
        let expected = header.confirmation_count as usize;
        ProofError::check_field("the number of outcomes", actual, expected)?;
        let actual = results.transaction_outcomes.len();
        let expected = iter_transactions(batches).count();
        ProofError::check_field("the number of transaction_outcomes", actual, expected)?;
        results.clearing.check_shape(batches, count)?;
        ProofError::check_field("the presence of summaries", count > 0, true)?;
        let tree = Self::new(directory, batches, results.clone());
        ProofError::check_root("results_root", tree.root(), header.results_root)?;
        Ok(tree)
    }

    pub fn root(&self) -> Hash {
        self.root
    }

    pub fn leaf_count(&self) -> u32 {
        self.leaf_count
    }

    pub fn results(&self) -> &Arc<BlockResults> {
        &self.results
    }
}

/// For the submitter and the parties of each result, calls `visit` with that participant's item of
/// `states`, whether it receives the result, and the leaf index. Returns the number of leaves.
fn visit_recipients<T>(
    batches: &[Arc<Batch>],
    results: &BlockResults,
    (directory_digest, find_participant_index): (Hash, impl Fn(Name) -> Option<usize>),
    states: &mut [T],
    visit: impl Fn(&mut T, bool, u32),
) -> u32 {
    let mut leaf_count = results.get_first_result_index();
    // A name without a summary receives nothing.
    let find_index = |&name: &Name| find_participant_index(name).unwrap_or(usize::MAX);
    let leaves = results.map_result_leaves(
        batches,
        |_, ResultRef { submitter, outcome, trade }| {
            (find_index(&submitter), outcome, [trade.buyer, trade.seller].map(find_index))
        },
        |_, batch| {
            let trades = batch.look_up_names(directory_digest, &find_participant_index, |_| None);
            move |index, outcome| {
                let TradeIndexes { buyer, seller, .. } = trades.get_indexes(index);
                (trades.get_signer_index(), outcome, [buyer, seller])
            }
        },
    );
    leaves.for_each(|(submitter, outcome, parties)| {
        for (index, is_recipient) in flag_recipients(submitter, outcome, parties) {
            if let Some(state) = states.get_mut(index) {
                visit(state, is_recipient, leaf_count);
            }
        }
        leaf_count += 1;
    });
    leaf_count
}

fn create_summaries(
    directory: &Directory,
    batches: &[Arc<Batch>],
    results: &BlockResults,
    result_counts: &[u32],
) -> Vec<ParticipantSummary> {
    let participants = directory.participants().iter().zip(result_counts);
    let mut summaries: Vec<_> = participants
        .map(|(participant, &result_count)| ParticipantSummary {
            result_count,
            ..ParticipantSummary::create_empty(participant.name)
        })
        .collect();
    let summary_count = summaries.len();
    let find_index = |name| directory.find_participant_index(name).filter(|&i| i < summary_count);
    for batch in batches.iter().filter(|batch| batch.transaction().is_none()) {
        if let Some(index) = find_index(batch.signer()) {
            summaries[index].batch_ids.push(batch.id());
        }
    }
    for (transaction, &outcome) in iter_transactions(batches).zip(&results.transaction_outcomes) {
        if outcome == TransactionOutcome::Applied
            && let Some(index) = transaction.action.get_participant().and_then(find_index)
        {
            summaries[index].transactions.push(transaction.clone());
        }
    }
    for (&index, entries) in results.clearing.entries.range(..summary_count as u32) {
        summaries[index as usize].entries.clone_from(entries);
    }
    summaries
}
