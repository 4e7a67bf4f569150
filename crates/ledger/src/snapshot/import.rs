//! Verifying and loading an untrusted snapshot.

use std::sync::Arc;

use borsh::BorshDeserialize;
use hinterland_types::merkle::{LeafHasher, LeafKind, MerkleTree, compute_state_root};
use hinterland_types::{
    AccountLeaf, BlockHeader, BlockRef, Chain, Directory, Hash, Height, QuarterHour,
    ResultLocation, TradeIndex, compute_clearing_root,
};

use super::{ChunkId, ChunkRoots, IndexChunk, MAX_CHUNK_BYTES, Manifest, SnapshotError};
use crate::clearing::BookEntry;
use crate::day_heads::MemberHeads;
use crate::member_table::MemberTable;
use crate::payments::{PaymentEntry, Payments};
use crate::pending::{GroupEntry, PendingSet};
use crate::state::{AccountEntry, Accumulator, State, TrieRoots};
use crate::trie::{Entry, Trie};
use crate::{Ledger, LedgerView};

/// The trie that a chunk of the state belongs to.
#[derive(Clone, Copy)]
enum Destination {
    Positions { participant_index: usize },
    Pending,
    Batches,
    Records,
    Corrections,
    MemberHeads,
    Payments,
    Books,
    Cycles,
    Cancellations,
}

/// Imports the state, and then each hash chain from its head backwards, beginning with the chain
/// that expires first. It holds the state and no index entries.
pub struct SnapshotImporter {
    chain: Arc<Chain>,
    block: BlockRef,
    hasher: LeafHasher,
    state: State,
    accounts: Vec<AccountEntry>,
    pending: Trie<GroupEntry>,
    member_heads: Trie<MemberHeads>,
    books: Trie<BookEntry>,
    payments: Trie<PaymentEntry>,
    /// The destination and root of each chunk of the state that is still missing.
    state_chunks: Vec<(Destination, Hash)>,
    indexed_height: Height,
    /// The head and the end of each missing part of a hash chain, earliest delivery first.
    missing_chains: Vec<(Accumulator, ResultLocation)>,
}

impl SnapshotImporter {
    /// Checks `manifest` against `header`, which the caller proves final. The caller's index
    /// already holds the entries up to `indexed_height`.
    pub fn new(
        chain: Arc<Chain>,
        header: &BlockHeader,
        indexed_height: Height,
        manifest: &[u8],
    ) -> Result<Self, SnapshotError> {
        let manifest = Manifest::decode(manifest).ok_or(SnapshotError::MalformedManifest)?;
        let mut hasher = LeafHasher::default();
        let mut state = State::for_genesis(&chain);
        let mut state_chunks = Vec::new();
        let mut expect_chunks = |destination, chunk_roots: &ChunkRoots| {
            state_chunks.extend(chunk_roots.0.iter().flatten().map(|&root| (destination, root)));
            chunk_roots.compute_root()
        };

        state.directory = Arc::new(Directory::from_state(
            chain.genesis(),
            manifest.directory,
            manifest.setting_overrides,
        ));
        state.expiry_hold = manifest.expiry_hold;
        let mut accounts = Vec::new();
        let mut leaves = Vec::new();
        for (participant, account) in state.directory.participants().iter().zip(&manifest.accounts)
        {
            let mut entry = AccountEntry::new(leaves.len(), participant.name, account.credit_limit);
            let salt = account.salt;
            let pending_count = account.pending_count;
            (entry.salt, entry.pending_count) = (salt, pending_count);
            entry.account.cash_balance = account.cash_balance;
            let destination = Destination::Positions { participant_index: leaves.len() };
            entry.positions.append_changes(&account.recent_changes);
            let trie_root = expect_chunks(destination, &account.positions)?;
            let positions_root = entry.positions.compute_root(trie_root);
            let leaf = AccountLeaf { salt, account: &entry.account, pending_count, positions_root };
            leaves.push(hasher.hash_leaf(LeafKind::Account, &leaf));
            accounts.push(entry);
        }
        state.rules = manifest.rules_version.get_rules();
        state.fixed_state = manifest.fixed_state;
        state.head_coverage = manifest.head_coverage;
        state.lost_blocks = manifest.lost_blocks.into();
        state.pending_change = manifest.pending_change.map(Arc::new);
        state.accumulators = Trie::try_from_sorted(&mut hasher, manifest.accumulators.clone())
            .ok_or(SnapshotError::MalformedManifest)?;
        let roots = TrieRoots {
            pending: expect_chunks(Destination::Pending, &manifest.pending)?,
            batches: expect_chunks(Destination::Batches, &manifest.batches)?,
            accumulators: state.accumulators.root(),
            records: expect_chunks(Destination::Records, &manifest.records)?,
            corrections: expect_chunks(Destination::Corrections, &manifest.corrections)?,
            member_heads: expect_chunks(Destination::MemberHeads, &manifest.member_heads)?,
            payments: expect_chunks(Destination::Payments, &manifest.payments)?,
            clearing: compute_clearing_root(
                &manifest.clearing_terms,
                manifest.last_cancellation_height,
                [
                    expect_chunks(Destination::Books, &manifest.books)?,
                    expect_chunks(Destination::Cycles, &manifest.cycles)?,
                    expect_chunks(Destination::Cancellations, &manifest.cancellations)?,
                ],
            ),
        };
        state.clearing.last_cancellation_height = manifest.last_cancellation_height;
        state.clearing.terms = manifest.clearing_terms.into();
        let internal_digest = state.compute_internal_digest(&roots);
        let actual = compute_state_root(&MerkleTree::new(leaves).root(), &internal_digest);
        if actual != header.state_root {
            return Err(SnapshotError::WrongStateRoot { actual, expected: header.state_root });
        }

        let end = ResultLocation { height: header.height.next(), leaf_index: 0 };
        let chains = manifest.accumulators.into_iter().map(|accumulator| (accumulator, end));
        Ok(Self {
            chain,
            block: BlockRef { height: header.height, slot: header.slot, id: header.compute_id() },
            hasher,
            state,
            accounts,
            pending: Trie::EMPTY,
            member_heads: Trie::EMPTY,
            books: Trie::EMPTY,
            payments: Trie::EMPTY,
            state_chunks,
            indexed_height,
            missing_chains: chains.filter(|_| indexed_height < header.height).collect(),
        })
    }

    pub fn directory(&self) -> &Directory {
        &self.state.directory
    }

    /// Returns the chunk to import next, or `None` if it is time to finish.
    pub fn get_next_chunk_id(&self) -> Option<ChunkId> {
        self.iter_next_chunk_ids().next()
    }

    /// Iterates over the chunks that can be imported now, in any order: the next chunk of the
    /// state, or else the next one of each hash chain, beginning with the chain that expires first.
    pub fn iter_next_chunk_ids(&self) -> impl Iterator<Item = ChunkId> {
        let last_index = self.state_chunks.len().checked_sub(1);
        let state_chunk_id = last_index.map(|index| ChunkId::State { chunk_index: index as u32 });
        let chains = self.missing_chains.iter().filter(move |_| state_chunk_id.is_none());
        state_chunk_id.into_iter().chain(chains.map(get_index_chunk_id))
    }

    /// Verifies one of the next chunks and returns its index entries, which the caller stores. An
    /// error changes nothing, so the chunk can be fetched again.
    pub fn import_chunk(
        &mut self,
        chunk_id: ChunkId,
        bytes: &[u8],
    ) -> Result<Vec<IndexChunk>, SnapshotError> {
        let index = self.iter_next_chunk_ids().position(|next| next == chunk_id);
        let chunks = match (index, self.state_chunks.last()) {
            _ if bytes.len() > MAX_CHUNK_BYTES => None,
            (None, _) => None,
            (_, Some(&(destination, root))) => self.import_state_chunk(destination, root, bytes),
            (Some(chain_index), None) => self.import_index_chunk(chain_index, bytes),
        };
        chunks.ok_or(SnapshotError::WrongChunk { chunk_id })
    }

    fn import_state_chunk(
        &mut self,
        destination: Destination,
        root: Hash,
        bytes: &[u8],
    ) -> Option<Vec<IndexChunk>> {
        let hasher = &mut self.hasher;
        match destination {
            Destination::Positions { participant_index } => prepend_chunk(
                hasher,
                &mut self.accounts[participant_index].positions.trie,
                root,
                bytes,
            ),
            Destination::Pending => prepend_chunk(hasher, &mut self.pending, root, bytes),
            Destination::Batches => prepend_chunk(hasher, &mut self.state.batches, root, bytes),
            Destination::Records => prepend_chunk(hasher, &mut self.state.records, root, bytes),
            Destination::Corrections => {
                prepend_chunk(hasher, &mut self.state.corrections, root, bytes)
            }
            Destination::Payments => prepend_chunk(hasher, &mut self.payments, root, bytes),
            Destination::Books => prepend_chunk(hasher, &mut self.books, root, bytes),
            Destination::Cycles => {
                prepend_chunk(hasher, &mut self.state.clearing.cycles, root, bytes)
            }
            Destination::Cancellations => {
                prepend_chunk(hasher, &mut self.state.clearing.cancellations, root, bytes)
            }
            Destination::MemberHeads => prepend_chunk(hasher, &mut self.member_heads, root, bytes),
        }?;
        self.state_chunks.pop();
        Some(Vec::new())
    }

    fn import_index_chunk(&mut self, chain_index: usize, bytes: &[u8]) -> Option<Vec<IndexChunk>> {
        let chunk: IndexChunk = borsh::from_slice(bytes).ok()?;
        let first_location = chunk.entries.first()?.location;
        let stored_chunks = chunk.split_for_storage();
        let head = stored_chunks.last()?.compute_head();
        let (missing, end) = &mut self.missing_chains[chain_index];
        if head != missing.head || !chunk.has_requested_size(self.indexed_height) {
            return None;
        }
        (missing.head, *end) = (chunk.previous_head, first_location);
        if chunk.is_last(self.indexed_height) {
            self.missing_chains.remove(chain_index);
        }
        Some(stored_chunks)
    }

    /// Returns the ledger at the snapshot's block. `index` holds the retained entries up to it.
    pub fn finish(mut self, index: Arc<dyn TradeIndex>) -> Result<Ledger, SnapshotError> {
        if self.get_next_chunk_id().is_some() {
            return Err(SnapshotError::WrongChunkCount);
        }
        self.state.accounts = MemberTable::from_entries(self.accounts);
        self.state.member_heads = MemberTable::from_entries(self.member_heads.list_entries());
        self.state.payments = Payments::new(self.payments);
        self.state.pending = PendingSet::new(self.pending);
        let first_undelivered = QuarterHour::containing(self.chain.get_slot_start(self.block.slot));
        let State { clearing, directory, accounts, .. } = &mut self.state;
        clearing.restore_books(self.books.list_entries(), directory, accounts, first_undelivered);
        let chain = self.chain;
        let block = self.block;
        let state = Arc::new(self.state);
        Ok(Ledger::from_view(LedgerView { chain, index, block, state }))
    }
}

fn get_index_chunk_id(&(missing, end): &(Accumulator, ResultLocation)) -> ChunkId {
    ChunkId::Index { delivery_start: missing.delivery_start, end }
}

/// Adds the entries in `bytes` to `trie` if they are the subtree with the trusted `root`.
fn prepend_chunk<E: Entry + BorshDeserialize>(
    hasher: &mut LeafHasher,
    trie: &mut Trie<E>,
    root: Hash,
    bytes: &[u8],
) -> Option<()> {
    let subtree = Trie::try_from_sorted(hasher, borsh::from_slice(bytes).ok()?)?;
    (subtree.root() == root).then(|| *trie = Trie::join(hasher, subtree, trie.clone()))
}
