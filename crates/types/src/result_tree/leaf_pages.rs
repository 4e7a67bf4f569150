//! The digests of a block's leaves in pages, with which a proof needs neither the block nor the
//! pages without a proven leaf.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ResultTree;
use super::leaves::SaltStream;
use crate::merkle::{LeafHasher, MerkleTree};
use crate::{
    Directory, FinalityProof, Hash, LeafResult, ParticipantSummary, ProofError, ProvenResult,
    ProvenResults, ProvenSummary, encode,
};

/// A page holds the leaves of a subtree with this many levels above them.
const PAGE_DEPTH: usize = 5;

/// It omits the digest of an empty summary, which follows from the name and the salt.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct LeafPage(Vec<Option<Hash>>);

/// What every proof from the pages of one block needs.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct PagedTree {
    salt_seed: Hash,
    encoded_outcomes: Vec<u8>,
    page_roots: Vec<Hash>,
}

impl ResultTree {
    pub fn create_pages(&self) -> (PagedTree, Vec<LeafPage>) {
        let tree = self.get_merkle_tree();
        let is_omitted = |index: usize| self.summaries.get(index).is_some_and(|s| s.is_empty());
        let leaves = tree.iter_level(0).enumerate();
        let leaves = Vec::from_iter(leaves.map(|(i, leaf)| Some(leaf).filter(|_| !is_omitted(i))));
        let paged_tree = PagedTree {
            salt_seed: self.results.salt_seed,
            encoded_outcomes: encode(&self.results.outcomes),
            page_roots: tree.iter_level(PAGE_DEPTH).collect(),
        };
        (paged_tree, leaves.chunks(1 << PAGE_DEPTH).map(|page| LeafPage(page.to_vec())).collect())
    }
}

impl PagedTree {
    /// Returns the index of the page with the leaf at `leaf_index`.
    pub fn get_page_index(leaf_index: u32) -> usize {
        (leaf_index >> PAGE_DEPTH) as usize
    }

    /// Proves `summary`, which has its leaf index, and `results`, as [`ResultTree`] does.
    /// `read_page` gets the index of a page. `directory` is that of the block or of a descendant.
    pub fn prove_leaves<E: From<ProofError>>(
        &self,
        directory: &Directory,
        summary: Option<(u32, ParticipantSummary)>,
        results: Vec<LeafResult>,
        finality_proof: FinalityProof,
        mut read_page: impl FnMut(usize) -> Result<LeafPage, E>,
    ) -> Result<ProvenResults, E> {
        let upper_tree = MerkleTree::new(self.page_roots.clone());
        let expected = finality_proof.header().results_root;
        ProofError::check_root("results_root", upper_tree.root(), expected)?;
        let salts = SaltStream::new(self.salt_seed, &self.encoded_outcomes);
        let indexes = summary.iter().map(|&(leaf_index, _)| leaf_index);
        let indexes = Vec::from_iter(indexes.chain(results.iter().map(|r| r.leaf_index)));
        let mut levels = vec![Vec::new(); PAGE_DEPTH];
        let mut page_indexes = Vec::new();
        for indexes in indexes.chunk_by(|left, right| left >> PAGE_DEPTH == right >> PAGE_DEPTH) {
            let page_index = indexes[0] >> PAGE_DEPTH;
            let first_leaf_index = page_index << PAGE_DEPTH;
            let page = read_page(page_index as usize)?;
            let tree = page.create_tree(directory, &salts, first_leaf_index);
            let expected = self.page_roots.get(page_index as usize).copied().unwrap_or(Hash::ZERO);
            ProofError::check_root("the root of a page", tree.root(), expected)?;
            let offsets = indexes.iter().map(|index| index - first_leaf_index).collect();
            tree.visit_siblings(offsets, |level, sibling| levels[level].push(sibling));
            page_indexes.push(page_index);
        }
        levels.push(upper_tree.prove_leaves(&page_indexes));
        let summary = summary.map(|(leaf_index, summary)| ProvenSummary {
            leaf_index,
            salt: salts.get_salt(leaf_index),
            summary,
        });
        let results =
            results.into_iter().map(|LeafResult { leaf_index, submitter, outcome, trade }| {
                ProvenResult {
                    leaf_index,
                    salt: salts.get_salt(leaf_index),
                    submitter,
                    outcome,
                    trade,
                }
            });
        Ok(ProvenResults {
            summary,
            results: results.collect(),
            siblings: levels.concat(),
            finality_proof,
        })
    }
}

impl LeafPage {
    fn create_tree(
        self,
        directory: &Directory,
        salts: &SaltStream,
        first_leaf_index: u32,
    ) -> MerkleTree {
        let mut hasher = LeafHasher::default();
        let leaves = self.0.into_iter().zip(first_leaf_index..).filter_map(|(leaf, leaf_index)| {
            leaf.or_else(|| {
                let name = directory.participants().get(leaf_index as usize)?.name;
                let summary = ParticipantSummary::create_empty(name);
                Some(summary.hash_leaf(&mut hasher, salts.get_salt(leaf_index)))
            })
        });
        MerkleTree::new(leaves.collect())
    }
}
