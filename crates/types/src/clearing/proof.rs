//! The proofs of books, obligations and cycles against a `state_root`.

use serde::{Deserialize, Serialize};

use crate::merkle::{
    LeafHasher, LeafKind, TrieEntry, compute_internal_digest, compute_root, compute_root_from_path,
    compute_state_root, compute_trie_root, hash_leaf, hash_node,
};
use crate::{BlockHeader, Book, ClearingTerms, Cycle, Hash, Height, Obligation, ProofError};

pub fn compute_clearing_root(
    terms: &ClearingTerms,
    last_cancellation_height: Height,
    [books_root, cycles_root, cancellations_root]: [Hash; 3],
) -> Hash {
    let content = (terms, last_cancellation_height, books_root, cycles_root, cancellations_root);
    hash_leaf(LeafKind::Clearing, &content)
}

/// Ties the terms, the books and the cycles to a `state_root`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ClearingProof {
    pub terms: ClearingTerms,
    /// The latest block that has cancelled any trade, or 0.
    pub last_cancellation_height: Height,
    pub books_root: Hash,
    pub cycles_root: Hash,
    pub cancellations_root: Hash,
    /// The salted digest of the state that no client reads.
    pub core_digest: Hash,
    pub heads_root: Hash,
    pub settings_digest: Hash,
    pub directory_digest: Hash,
    pub accounts_root: Hash,
}

impl ClearingProof {
    /// Checks every field against the `state_root` of `header`, which the caller has proven final.
    /// The other checks rely on it.
    pub fn verify(&self, header: &BlockHeader) -> Result<(), ProofError> {
        let roots = [self.books_root, self.cycles_root, self.cancellations_root];
        let clearing_root =
            compute_clearing_root(&self.terms, self.last_cancellation_height, roots);
        let hidden_digest = hash_node(&clearing_root, &self.core_digest);
        let secret_digest = hash_node(&self.heads_root, &hidden_digest);
        let private_digest = hash_node(&self.settings_digest, &secret_digest);
        let internal_digest = compute_internal_digest(&self.directory_digest, &private_digest);
        let state_root = compute_state_root(&self.accounts_root, &internal_digest);
        ProofError::check_root("state_root", state_root, header.state_root)
    }

    pub fn verify_book(
        &self,
        book: &Book,
        book_count: u32,
        merkle_path: &[Hash],
    ) -> Result<(), ProofError> {
        let leaf = book.hash_leaf(&mut LeafHasher::default());
        let root = compute_root_from_path(book_count, book.participant_index, leaf, merkle_path)?;
        ProofError::check_root("books_root", root, self.books_root)
    }

    /// Checks that `books` are all books, in order of admission.
    pub fn verify_all_books(&self, books: &[Book]) -> Result<(), ProofError> {
        let mut hasher = LeafHasher::default();
        let root = compute_root(books.iter().map(|book| book.hash_leaf(&mut hasher)));
        ProofError::check_root("books_root", root, self.books_root)
    }

    /// Checks that `cycles`, in any order, are all cycles.
    pub fn verify_all_cycles(&self, cycles: &[Cycle]) -> Result<(), ProofError> {
        verify_trie("cycles_root", cycles, self.cycles_root)
    }
}

impl Book {
    /// Checks that `obligations`, in any order, are all paid obligations of this verified book.
    pub fn verify_paid_obligations(&self, obligations: &[Obligation]) -> Result<(), ProofError> {
        verify_trie("paid_root", obligations, self.paid_root)
    }
}

fn verify_trie<E: TrieEntry + Clone>(
    field: &'static str,
    entries: &[E],
    expected_root: Hash,
) -> Result<(), ProofError> {
    let mut sorted = entries.to_vec();
    sorted.sort_by_cached_key(E::get_key);
    sorted.dedup_by_key(|entry| entry.get_key());
    ProofError::check_field("the number of distinct keys", sorted.len(), entries.len())?;
    let root = compute_trie_root(&mut LeafHasher::default(), &sorted);
    ProofError::check_root(field, root, expected_root)
}
