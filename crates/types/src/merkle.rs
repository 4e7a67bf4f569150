//! Binary Merkle trees with proofs for one or many leaves.
//!
//! An inner node is the BLAKE3 digest of `left ‖ right` under a key of zeros. The last node of a
//! level with an odd length moves up unchanged. A leaf is `SHA-256(kind ‖ encoding)`, except for
//! the digests of trades and their results, which `bulk_hash` computes many at a time.

use std::iter;

use borsh::BorshSerialize;

use crate::bulk_hash::hash_messages;
use crate::{Hash, ProofError, append_encoding};

/// Every byte of the key of an inner node. It is no [`LeafKind`].
const NODE_KEY_BYTE: u8 = 0;
/// The number of leaves that [`compute_root`] holds at a time. It is a power of two.
pub(crate) const SUBTREE_LEAF_COUNT: usize = 1024;

/// The byte that separates leaves from inner nodes and from each other.
#[derive(Debug, Clone, Copy)]
#[repr(u8)]
pub enum LeafKind {
    TradeResult = 1,
    ParticipantSummary = 2,
    Account = 3,
    RecoveryNonce = 4,
    /// A part of the ledger state that no client verifies.
    InternalState = 5,
    Positions = 6,
    TradeIdentity = 7,
    TradeTerms = 8,
    TransactionResult = 9,
    PositionChanges = 10,
    HeadLink = 11,
    DayHeads = 12,
    MemberHeads = 13,
    HeadCoverage = 14,
    Clearing = 15,
    Book = 16,
    Obligations = 17,
    Cycles = 18,
}

/// Hashes leaves through one reused buffer.
#[derive(Default)]
pub struct LeafHasher(Vec<u8>);

impl LeafHasher {
    pub fn hash_leaf(&mut self, kind: LeafKind, leaf: &impl BorshSerialize) -> Hash {
        self.hash_with(kind, |output| append_encoding(output, leaf))
    }

    /// Returns the digest of the leaf whose encoding `append_leaf` appends to its argument.
    pub fn hash_with(&mut self, kind: LeafKind, append_leaf: impl FnOnce(&mut Vec<u8>)) -> Hash {
        self.0.clear();
        self.0.push(kind as u8);
        append_leaf(&mut self.0);
        Hash::of_bytes(&self.0)
    }
}

pub fn hash_leaf(kind: LeafKind, leaf: &impl BorshSerialize) -> Hash {
    LeafHasher::default().hash_leaf(kind, leaf)
}

pub fn hash_node(left: &Hash, right: &Hash) -> Hash {
    Hash(blake3::keyed_hash(&[NODE_KEY_BYTE; 32], [left.0, right.0].as_flattened()).into())
}

/// Returns the root of the [`MerkleTree`] of `leaves` without storing the tree.
pub fn compute_root(mut leaves: impl Iterator<Item = Hash>) -> Hash {
    let subtree_roots = iter::from_fn(|| {
        let subtree = MerkleTree::new(leaves.by_ref().take(SUBTREE_LEAF_COUNT).collect());
        (subtree.leaf_count() > 0).then(|| subtree.root())
    });
    MerkleTree::new(subtree_roots.collect()).root()
}

#[derive(Debug, Clone)]
pub struct MerkleTree {
    /// The leaves first and the root last.
    levels: Vec<Vec<[u8; 32]>>,
}

impl MerkleTree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let mut levels = vec![leaves.into_iter().map(|leaf| leaf.0).collect::<Vec<_>>()];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let (pairs, odd_node) = level.as_flattened().as_chunks::<64>();
            let mut parents = hash_messages(NODE_KEY_BYTE, &Vec::from_iter(pairs));
            parents.extend(odd_node.first_chunk());
            levels.push(parents);
        }
        Self { levels }
    }

    /// Returns the tree after `changes`, whose leaf indexes are strictly increasing. Those beyond the
    /// last leaf append to it.
    pub fn replace_leaves(&self, changes: impl Iterator<Item = (usize, Hash)>) -> Self {
        let mut levels = self.levels.clone();
        let mut indexes = Vec::new();
        for (index, leaf) in changes {
            match levels[0].get_mut(index) {
                Some(old_leaf) => *old_leaf = leaf.0,
                None => levels[0].push(leaf.0),
            }
            indexes.push(index);
        }
        if levels[0].len() > self.levels[0].len() {
            return Self::new(levels[0].iter().copied().map(Hash).collect());
        }
        for level_index in 1..levels.len() {
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
            let (pairs, odd_node) = levels[level_index - 1].as_flattened().as_chunks::<64>();
            let messages = Vec::from_iter(indexes.iter().filter_map(|&index| pairs.get(index)));
            let mut parents = hash_messages(NODE_KEY_BYTE, &messages);
            parents.extend(odd_node.first_chunk());
            for (&index, parent) in indexes.iter().zip(parents) {
                levels[level_index][index] = parent;
            }
        }
        Self { levels }
    }

    /// The root, which is all zeros for an empty tree.
    pub fn root(&self) -> Hash {
        self.levels.last().and_then(|level| level.first()).copied().map_or(Hash::ZERO, Hash)
    }

    pub fn leaf_count(&self) -> u32 {
        self.levels[0].len() as u32
    }

    /// Returns the siblings that prove the leaves at `indexes`, which are strictly increasing,
    /// level by level from left to right. For one index that is its Merkle path.
    pub fn prove_leaves(&self, indexes: &[u32]) -> Vec<Hash> {
        let mut siblings = Vec::new();
        self.visit_siblings(indexes.to_vec(), |_, sibling| siblings.push(sibling));
        siblings
    }

    /// Calls `visit` with each sibling of [`Self::prove_leaves`], after the index of its level.
    pub(crate) fn visit_siblings(&self, indexes: Vec<u32>, mut visit: impl FnMut(usize, Hash)) {
        visit_sibling_indexes(indexes, self.levels.len(), |level_index, index| {
            if let Some(&sibling) = self.levels[level_index].get(index as usize) {
                visit(level_index, Hash(sibling));
            }
        });
    }

    /// Iterates over the nodes at `level_index`. The leaves have 0, and the root every index from its own.
    pub(crate) fn iter_level(&self, level_index: usize) -> impl Iterator<Item = Hash> {
        self.levels[level_index.min(self.levels.len() - 1)].iter().copied().map(Hash)
    }
}

/// Calls `visit` with the level and the index of each node that a proof of the leaves at `indexes`
/// needs. The last node of a level may have no such sibling.
fn visit_sibling_indexes(
    mut indexes: Vec<u32>,
    level_count: usize,
    mut visit: impl FnMut(usize, u32),
) {
    for level_index in 0..level_count {
        for children in indexes.chunk_by(|left, right| left / 2 == right / 2) {
            if let [only_child] = children {
                visit(level_index, only_child ^ 1);
            }
        }
        indexes.iter_mut().for_each(|index| *index /= 2);
        indexes.dedup();
    }
}

/// The nodes of a tree that a proof reveals.
#[derive(Debug, Clone)]
pub struct PartialTree {
    /// The known `(index, digest)` pairs of each level below the root, ordered by index.
    levels: Vec<Vec<(u32, Hash)>>,
    root: Hash,
}

impl PartialTree {
    /// Combines `leaves`, given as `(index, digest)` with strictly increasing indexes, with the
    /// `siblings` from [`MerkleTree::prove_leaves`].
    pub fn new(
        leaf_count: u32,
        leaves: Vec<(u32, Hash)>,
        siblings: &[Hash],
    ) -> Result<Self, ProofError> {
        let malformed = || ProofError::MalformedMerkleProof { leaf_count };
        if !leaves.is_sorted_by(|left, right| left.0 < right.0)
            || leaves.last().is_none_or(|last| last.0 >= leaf_count)
        {
            return Err(malformed());
        }
        let mut nodes = leaves;
        let mut width = leaf_count;
        let mut siblings = siblings.iter();
        let mut levels = Vec::new();
        while width > 1 {
            let mut level = Vec::with_capacity(nodes.len() + 2);
            let mut odd_node = None;
            for children in nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2) {
                let (index, digest) = children[0];
                let [left, right] = match children {
                    [left, right] => [*left, *right],
                    _ if index ^ 1 >= width => {
                        odd_node = Some((index / 2, digest));
                        continue;
                    }
                    _ => {
                        let sibling = (index ^ 1, *siblings.next().ok_or_else(malformed)?);
                        if index % 2 == 0 { [children[0], sibling] } else { [sibling, children[0]] }
                    }
                };
                level.extend([left, right]);
            }
            let mut parents = hash_pairs(level.as_chunks().0);
            parents.extend(odd_node);
            levels.push(level);
            (nodes, width) = (parents, width.div_ceil(2));
        }
        match siblings.next() {
            Some(_) => Err(malformed()),
            None => Ok(Self { levels, root: nodes[0].1 }),
        }
    }

    pub fn root(&self) -> Hash {
        self.root
    }

    /// Returns whether `digest` is that of the leaf at `index`, if that leaf is known.
    pub fn has_leaf(&self, index: u32, digest: Hash) -> bool {
        // A last node without a sibling is stored at the first level at which it has one.
        let stored_digest = self.levels.iter().enumerate().find_map(|(level_index, level)| {
            let position = level.binary_search_by_key(&(index >> level_index), |node| node.0);
            Some(level[position.ok()?].1)
        });
        stored_digest.unwrap_or(self.root) == digest
    }

    /// Returns the Merkle path of the proven leaf at `index`.
    pub fn get_path(&self, index: u32) -> Vec<Hash> {
        self.prove_leaves(vec![index])
    }

    /// Returns what [`MerkleTree::prove_leaves`] does for the proven leaves at `indexes`.
    pub fn prove_leaves(&self, indexes: Vec<u32>) -> Vec<Hash> {
        let mut siblings = Vec::new();
        visit_sibling_indexes(indexes, self.levels.len(), |level_index, index| {
            let level = &self.levels[level_index];
            let position = level.binary_search_by_key(&index, |node| node.0);
            siblings.extend(position.map(|position| level[position].1));
        });
        siblings
    }
}

/// Returns the index and the digest of the parent of each pair of siblings.
fn hash_pairs(pairs: &[[(u32, Hash); 2]]) -> Vec<(u32, Hash)> {
    let children = Vec::from_iter(pairs.iter().map(|[left, right]| [left.1.0, right.1.0]));
    let messages = Vec::from_iter(children.as_flattened().as_flattened().as_chunks::<64>().0);
    let digests = hash_messages(NODE_KEY_BYTE, &messages).into_iter().map(Hash);
    pairs.iter().map(|[left, _]| left.0 / 2).zip(digests).collect()
}

/// Returns the digest of all state other than the accounts.
pub fn compute_internal_digest(directory_digest: &Hash, private_digest: &Hash) -> Hash {
    hash_node(directory_digest, private_digest)
}

pub fn compute_state_root(accounts_root: &Hash, internal_digest: &Hash) -> Hash {
    hash_node(accounts_root, internal_digest)
}

/// Returns the root that `path` leads to from the `leaf` at `index`.
pub fn compute_root_from_path(
    leaf_count: u32,
    index: u32,
    leaf: Hash,
    path: &[Hash],
) -> Result<Hash, ProofError> {
    PartialTree::new(leaf_count, vec![(index, leaf)], path).map(|tree| tree.root)
}

/// Returns the least key of the right subtree of a binary trie whose keys range from `first_key`
/// to the greater `last_key`. The trie splits at the highest bit in which the two differ.
#[inline]
pub fn compute_split_key(first_key: u128, last_key: u128) -> u128 {
    let split_bit = (first_key ^ last_key).ilog2();
    last_key >> split_bit << split_bit
}

/// An entry of a trie whose root a client recomputes from all of its entries.
pub trait TrieEntry: Sized {
    /// The greatest number of entries in one leaf.
    const BUCKET_SIZE: usize;

    fn get_key(&self) -> u128;

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash;
}

/// Returns the root of the trie of `entries`, whose keys are strictly increasing.
pub(crate) fn compute_trie_root<E: TrieEntry>(hasher: &mut LeafHasher, entries: &[E]) -> Hash {
    match entries {
        [] => Hash::ZERO,
        [first, .., last] if entries.len() > E::BUCKET_SIZE => {
            let split_key = compute_split_key(first.get_key(), last.get_key());
            let (left, right) =
                entries.split_at(entries.partition_point(|entry| entry.get_key() < split_key));
            hash_node(&compute_trie_root(hasher, left), &compute_trie_root(hasher, right))
        }
        _ => E::hash_bucket(hasher, entries),
    }
}
