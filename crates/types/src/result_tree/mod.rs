//! The Merkle tree under the `results_root` of a block.
//!
//! The tree has one [`ParticipantSummary`] per participant, one leaf per transaction, and then one
//! leaf per result. A summary counts its participant's results, so a node cannot hide one of them.

mod layout;
mod leaf_pages;
mod member_results;
mod proofs;

use std::iter;
use std::sync::{Arc, OnceLock};

pub use self::layout::get_first_result_index;
pub use self::leaf_pages::{LeafPage, PagedTree};
use self::member_results::ConfirmationIndex;
pub use self::member_results::{LeafResult, MemberResults};
use self::proofs::ProofData;
use crate::merkle::{LeafHasher, compute_root};
use crate::results::{flag_recipients, hash_result_leaves};
use crate::transaction_receipt::hash_transaction_leaf;
use crate::{
    Batch, BlockResults, Directory, FinalizedBlock, Hash, Name, ParticipantSummary, ProofError,
    ResultRef, Salt, TradeDigests, TradeIndexes, TransactionOutcome, iter_transactions,
};

/// The number of salts that BLAKE3 derives at a time with SIMD.
const SALT_GROUP_SIZE: usize = 64;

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
        let root = consume_leaves(batches, &results, &summaries, |leaves| compute_root(leaves));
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

/// The salts absorb the outcomes, so that the root also commits to the indexes of the `Pending`
/// ones, which have no leaf.
struct SaltStream(blake3::OutputReader);

impl SaltStream {
    fn new(salt_seed: Hash, encoded_outcomes: &[u8]) -> Self {
        Self(blake3::Hasher::new_keyed(&salt_seed.0).update(encoded_outcomes).finalize_xof())
    }

    fn get_salt(&mut self, leaf_index: u32) -> Salt {
        let mut salt = Salt([0; 16]);
        self.0.set_position(u64::from(leaf_index) * salt.0.len() as u64);
        self.0.fill(&mut salt.0);
        salt
    }
}

fn iter_salts(results: &BlockResults) -> impl Iterator<Item = Salt> {
    let SaltStream(mut stream) =
        SaltStream::new(results.salt_seed, &crate::encode(&results.outcomes));
    let derive_group = move || {
        let mut salts = [[0; 16]; SALT_GROUP_SIZE];
        stream.fill(salts.as_flattened_mut());
        salts
    };
    iter::repeat_with(derive_group).flatten().map(Salt)
}

/// Calls `consume` with the digests of all leaves, in order.
fn consume_leaves<T>(
    batches: &[Arc<Batch>],
    results: &BlockResults,
    summaries: &[ParticipantSummary],
    consume: impl FnOnce(&mut dyn Iterator<Item = Hash>) -> T,
) -> T {
    let mut hasher = LeafHasher::default();
    let mut salts = iter_salts(results);
    let summaries = summaries.iter().zip(&mut salts);
    let mut leaves: Vec<_> = summaries.map(|(s, salt)| s.hash_leaf(&mut hasher, salt)).collect();
    let transactions = results.iter_transaction_leaves(batches);
    for ((transaction, outcome, details), salt) in transactions.zip(&mut salts) {
        leaves.push(hash_transaction_leaf(
            salt,
            transaction.compute_id(),
            outcome,
            details.as_ref(),
        ));
    }
    let stored_digests = TradeDigests::new(results.iter_stored_results().map(|r| r.trade)).trades;
    let contents = results.map_result_leaves(
        batches,
        |index, result| (&stored_digests[index], result.outcome, result.submitter),
        |_, batch| {
            let digests = batch.get_digests().trades.as_slice();
            move |index, outcome| (&digests[index], outcome, batch.signer())
        },
    );
    consume(&mut leaves.into_iter().chain(hash_result_leaves(salts.zip(contents))))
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
