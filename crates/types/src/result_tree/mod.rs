//! The Merkle tree under the `results_root` of a block.
//!
//! The tree has one [`ParticipantSummary`] per participant, one leaf per transaction, and then one
//! leaf per result. A summary counts its participant's results, so a node cannot hide one of them.

use std::iter;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;

use crate::merkle::{LeafHasher, MerkleTree, compute_root};
use crate::results::{flag_recipients, hash_result_leaves};
use crate::transaction_receipt::hash_transaction_leaf;
use crate::{
    Batch, BatchResults, BlockResults, CompactResults, Confirmation, Directory, FinalityProof,
    FinalizedBlock, Hash, Name, Outcome, ParticipantSummary, ProofError, ProvenResult,
    ProvenResults, ProvenSummary, ResultRef, Salt, SessionId, TradeDigests, TransactionOutcome,
    TransactionResult, iter_transactions,
};

/// The number of salts that BLAKE3 derives at a time with SIMD.
const SALT_GROUP_SIZE: usize = 64;

/// Where the trade of a result leaf is in its block.
#[derive(Debug, Clone, Copy)]
enum ResultSource {
    Expired { index: u32 },
    Batch { batch_index: u32, trade_index: u32, outcome: Outcome },
}

/// The Merkle tree of a block's results, which proves any subset of them.
#[derive(Debug)]
pub struct ResultTree {
    batches: Vec<Arc<Batch>>,
    results: Arc<BlockResults>,
    summaries: Vec<ParticipantSummary>,
    /// For each participant, the leaf indexes of the results that it receives.
    leaves_by_participant: OnceLock<Vec<Vec<u32>>>,
    leaf_count: u32,
    root: Hash,
    proof_data: OnceLock<ProofData>,
}

/// What proofs need. It is built on first use, because most nodes prove nothing about most blocks.
#[derive(Debug)]
struct ProofData {
    sources: Vec<ResultSource>,
    salts: Vec<Salt>,
    tree: MerkleTree,
}

impl ResultTree {
    /// `directory` is that of the block's parent or of any descendant of it.
    pub fn new(directory: &Directory, batches: &[Arc<Batch>], results: Arc<BlockResults>) -> Self {
        let mut result_counts = vec![0; results.participant_count as usize];
        let find_index = |name| directory.find_participant_index(name);
        let leaf_count = visit_recipients(
            batches,
            &results,
            find_index,
            &mut result_counts,
            |count, is_recipient, _| {
                *count += u32::from(is_recipient);
            },
        );
        let summaries = create_summaries(directory, batches, &results, &result_counts);
        let root = with_leaves(batches, &results, &summaries, |leaves| compute_root(leaves));
        let (batches, (leaves_by_participant, proof_data)) = (batches.to_vec(), Default::default());
        Self { batches, results, summaries, leaves_by_participant, leaf_count, root, proof_data }
    }

    fn get_participant_leaves(&self, participant_index: usize) -> &[u32] {
        let list_leaves = || {
            let indexes: HashMap<_, _> =
                self.summaries.iter().map(|s| s.participant).zip(0..).collect();
            let create_list = |s: &ParticipantSummary| Vec::with_capacity(s.result_count as usize);
            let mut lists: Vec<_> = self.summaries.iter().map(create_list).collect();
            let find_index = |name| indexes.get(&name).copied();
            visit_recipients(
                &self.batches,
                &self.results,
                find_index,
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
        self.proof_data.get_or_init(|| ProofData {
            sources: list_sources(&self.batches, &self.results),
            salts: iter_salts(&self.results).take(self.leaf_count as usize).collect(),
            tree: with_leaves(&self.batches, &self.results, &self.summaries, |leaves| {
                MerkleTree::new(leaves.collect())
            }),
        })
    }

    /// Does the hashing that the first proof would otherwise do.
    pub fn prepare_proofs(&self) {
        self.get_proof_data();
    }

    /// Builds the tree of a final block, and checks its write set against `results_root`.
    pub fn rebuild(directory: &Directory, finalized: &FinalizedBlock) -> Result<Self, ProofError> {
        let FinalizedBlock { block, results, .. } = finalized;
        let (header, batches) = (block.header(), block.batches());
        let count = results.participant_count as usize;
        ProofError::check_field(
            "participant_count",
            count,
            count.min(directory.participants().len()),
        )?;
        let (actual, expected) = (results.outcomes.len(), header.confirmation_count as usize);
        ProofError::check_field("the number of outcomes", actual, expected)?;
        let (actual, expected) =
            (results.transaction_outcomes.len(), iter_transactions(batches).count());
        ProofError::check_field("the number of transaction_outcomes", actual, expected)?;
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

    pub fn get_result(&self, leaf_index: u32) -> Option<ResultRef<'_>> {
        let ProofData { sources, salts, .. } = self.get_proof_data();
        let first_result_index = salts.len() - sources.len();
        let source = sources.get((leaf_index as usize).checked_sub(first_result_index)?)?;
        Some(match *source {
            ResultSource::Expired { index } => {
                self.results.expired[index as usize].to_expired_result()
            }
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
        Some(TransactionResult {
            outcome: *self.results.transaction_outcomes.get(index as usize)?,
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
        mut is_complete: bool,
        finality_proof: FinalityProof,
    ) -> CompactResults {
        let ProofData { sources, salts, tree } = self.get_proof_data();
        let summary = self.get_summary(participant_index);
        let (mut batches, mut indexes) = (Vec::new(), vec![summary.leaf_index]);
        let mut end = salts.len() - sources.len() + self.results.expired.len();
        for (batch, outcomes) in iter_batch_outcomes(&self.batches, &self.results) {
            let start = end;
            end += outcomes.iter().filter(|&&outcome| outcome != Outcome::Pending).count();
            if batch.has_session(session)
                && batch.signer() == summary.summary.participant
                && batch.transaction().is_none()
            {
                is_complete |= !outcomes.iter().all(|outcome| outcome.is_final());
                indexes.extend(start as u32..end as u32);
                let (outcomes, salts) = (outcomes.to_vec(), salts[start..end].to_vec());
                batches.push(BatchResults { first_leaf_index: start as u32, outcomes, salts });
            }
        }
        let other_results = is_complete.then(|| {
            let all_indexes = self.get_participant_leaves(participant_index);
            let mut session_indexes = indexes.split_off(1).into_iter().peekable();
            indexes.extend(all_indexes);
            let others = all_indexes.iter().filter(|&i| session_indexes.next_if_eq(i).is_none());
            others.filter_map(|&leaf_index| self.copy_result(leaf_index)).collect()
        });
        let siblings = tree.prove_leaves(&indexes);
        CompactResults { summary, batches, other_results, siblings, finality_proof }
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

/// The salts absorb the outcomes, so that the root also commits to the indexes of the `Pending`
/// ones, which have no leaf.
fn iter_salts(results: &BlockResults) -> impl Iterator<Item = Salt> {
    let mut hasher = blake3::Hasher::new_keyed(&results.salt_seed.0);
    let mut stream = hasher.update(&crate::encode(&results.outcomes)).finalize_xof();
    let derive_group = move || {
        let mut salts = [[0; 16]; SALT_GROUP_SIZE];
        stream.fill(salts.as_flattened_mut());
        salts
    };
    iter::repeat_with(derive_group).flatten().map(Salt)
}

/// Pairs each batch with the outcomes of its confirmations.
fn iter_batch_outcomes<'a>(
    batches: &'a [Arc<Batch>],
    results: &'a BlockResults,
) -> impl Iterator<Item = (&'a Batch, &'a [Outcome])> {
    batches.iter().scan(&results.outcomes[..], |outcomes, batch| {
        Some((&**batch, outcomes.split_off(..batch.trade_count())?))
    })
}

/// Calls `consume` with the digests of all leaves, in order.
fn with_leaves<T>(
    batches: &[Arc<Batch>],
    results: &BlockResults,
    summaries: &[ParticipantSummary],
    consume: impl FnOnce(&mut dyn Iterator<Item = Hash>) -> T,
) -> T {
    let (mut hasher, mut salts) = (LeafHasher::default(), iter_salts(results));
    let summaries = summaries.iter().zip(&mut salts);
    let mut leaves: Vec<_> = summaries.map(|(s, salt)| s.hash_leaf(&mut hasher, salt)).collect();
    let transactions = iter_transactions(batches).zip(&results.transaction_outcomes);
    for ((transaction, &outcome), salt) in transactions.zip(&mut salts) {
        leaves.push(hash_transaction_leaf(salt, transaction.compute_id(), outcome));
    }
    let expired_digests =
        TradeDigests::new(results.expired.iter().map(|c| c.trade.to_ref())).trades;
    let expired = expired_digests.iter().zip(&results.expired);
    let expired = expired.map(|(digest, expired)| (digest, Outcome::Expired, expired.submitter));
    let executed = iter_batch_outcomes(batches, results).flat_map(|(batch, outcomes)| {
        let pairs = batch.get_digests().trades.iter().zip(outcomes);
        let pairs = pairs.filter(|(_, outcome)| **outcome != Outcome::Pending);
        pairs.map(|(digest, &outcome)| (digest, outcome, batch.signer()))
    });
    consume(&mut leaves.into_iter().chain(hash_result_leaves(salts.zip(expired.chain(executed)))))
}

/// For the submitter and the parties of each result, calls `visit` with that participant's item of
/// `states`, whether it receives the result, and the leaf index. Returns the number of leaves.
fn visit_recipients<T>(
    batches: &[Arc<Batch>],
    results: &BlockResults,
    find_participant_index: impl Fn(Name) -> Option<usize>,
    states: &mut [T],
    visit: impl Fn(&mut T, bool, u32),
) -> u32 {
    let mut leaf_count = results.participant_count + results.transaction_outcomes.len() as u32;
    // A name without a summary receives nothing.
    let find_index = |&name: &Name| find_participant_index(name).unwrap_or(usize::MAX);
    let mut add_leaf = |submitter: usize, outcome, parties| {
        for (index, is_recipient) in flag_recipients(submitter, outcome, parties) {
            if let Some(state) = states.get_mut(index) {
                visit(state, is_recipient, leaf_count);
            }
        }
        leaf_count += 1;
    };
    for Confirmation { submitter, trade } in &results.expired {
        let parties = [&trade.buyer, &trade.seller].map(find_index);
        add_leaf(find_index(submitter), Outcome::Expired, parties);
    }
    for (batch, outcomes) in iter_batch_outcomes(batches, results) {
        let (submitter, trades) = (find_index(&batch.signer()), batch.packed_trades());
        let indexes: Vec<_> = trades.names.iter().map(find_index).collect();
        for (record, &outcome) in trades.records.iter().zip(outcomes) {
            if outcome != Outcome::Pending {
                let [buyer, seller, _] = record.name_indexes;
                add_leaf(submitter, outcome, [indexes[buyer as usize], indexes[seller as usize]]);
            }
        }
    }
    leaf_count
}

/// Lists the sources of the leaves in the order of [`BlockResults::iter_results`].
fn list_sources(batches: &[Arc<Batch>], results: &BlockResults) -> Vec<ResultSource> {
    let expired = (0..results.expired.len() as u32).map(|index| ResultSource::Expired { index });
    let positions = batches.iter().zip(0..).flat_map(|(batch, batch_index)| {
        (0..batch.trade_count() as u32).map(move |trade_index| (batch_index, trade_index))
    });
    let executed = positions.zip(&results.outcomes).filter(|(_, o)| **o != Outcome::Pending).map(
        |((batch_index, trade_index), &outcome)| ResultSource::Batch {
            batch_index,
            trade_index,
            outcome,
        },
    );
    expired.chain(executed).collect()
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
            participant: participant.name,
            result_count,
            batch_ids: Vec::new(),
            transactions: Vec::new(),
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
    summaries
}
