//! Writing a snapshot.

use borsh::BorshSerialize;
use hinterland_types::{Hash, IndexEntry, QuarterHour, encode};

use super::chunk::split_entries;
use super::{ChunkRoots, FORMAT_VERSION, IndexChunk, Manifest, ManifestAccount};
use crate::LedgerView;
use crate::trie::{Entry, Trie};

/// The weight of a group of pending confirmations is its length, at most 129 KiB.
const PENDING_BYTES_PER_CHUNK: usize = 1024 * 1024;
/// A position or a batch id is encoded in at most 24 bytes.
const RECORDS_PER_CHUNK: usize = 40_000;
/// The record of a transaction or a payment is encoded in 36 bytes.
const TRANSACTION_RECORDS_PER_CHUNK: usize = 25_000;
/// A correction record is encoded in 43 bytes.
const CORRECTIONS_PER_CHUNK: usize = 25_000;
/// A head is encoded in 60 bytes. A participant's heads stay in one chunk, which holds 190 years.
const HEADS_PER_CHUNK: usize = 20_000;
/// A payment, each of its other references and a cycle are each encoded in at most 250 bytes.
const PAYMENTS_PER_CHUNK: usize = 10_000;
/// An obligation is encoded in at most 70 bytes. A participant's stay in one chunk, which holds
/// `MAX_CYCLE_COUNT`.
const OBLIGATIONS_PER_CHUNK: usize = 15_000;
/// A cancellation is encoded in at most 630 bytes.
const CANCELLATIONS_PER_CHUNK: usize = 2_000;

type ChunkWriter<'a, E> = dyn FnMut(Vec<u8>) -> Result<(), E> + 'a;

impl LedgerView {
    /// Passes the chunks of the state to `write_chunk` in the order of their indexes, and returns
    /// the manifest. A snapshot holds every member's private data.
    pub fn export_snapshot<E>(&self, write_chunk: &mut ChunkWriter<E>) -> Result<Vec<u8>, E> {
        let mut accounts = Vec::new();
        for entry in self.state.accounts.iter_entries() {
            accounts.push(ManifestAccount {
                salt: entry.salt,
                cash_balance: entry.account.cash_balance,
                credit_limit: entry.account.credit_limit,
                pending_count: entry.pending_count,
                recent_changes: entry.positions.list_recent_changes(),
                positions: export_trie(&entry.positions.trie, RECORDS_PER_CHUNK, write_chunk)?,
            });
        }
        Ok(encode(&Manifest {
            format_version: FORMAT_VERSION,
            fixed_state: self.state.fixed_state.clone(),
            directory: self.state.directory.state().clone(),
            accounts,
            pending: export_trie(self.state.pending.trie(), PENDING_BYTES_PER_CHUNK, write_chunk)?,
            batches: export_trie(&self.state.batches, RECORDS_PER_CHUNK, write_chunk)?,
            records: export_trie(&self.state.records, TRANSACTION_RECORDS_PER_CHUNK, write_chunk)?,
            accumulators: self.state.accumulators.list_entries(),
            rules_version: self.state.rules.version,
            corrections: export_trie(&self.state.corrections, CORRECTIONS_PER_CHUNK, write_chunk)?,
            setting_overrides: self.state.directory.overrides().to_vec(),
            expiry_hold: self.state.expiry_hold,
            head_coverage: self.state.head_coverage,
            member_heads: export_trie(
                &self.state.member_heads.to_trie(),
                HEADS_PER_CHUNK,
                write_chunk,
            )?,
            payments: export_trie(self.state.payments.trie(), PAYMENTS_PER_CHUNK, write_chunk)?,
            lost_blocks: self.state.lost_blocks.to_vec(),
            clearing_terms: (*self.state.clearing.terms).clone(),
            books: export_trie(
                &self.state.clearing.books.to_trie(),
                OBLIGATIONS_PER_CHUNK,
                write_chunk,
            )?,
            cycles: export_trie(&self.state.clearing.cycles, PAYMENTS_PER_CHUNK, write_chunk)?,
            cancellations: export_trie(
                &self.state.clearing.cancellations,
                CANCELLATIONS_PER_CHUNK,
                write_chunk,
            )?,
            last_cancellation_height: self.state.clearing.last_cancellation_height,
            pending_change: self.state.pending_change.as_deref().cloned(),
        }))
    }

    /// Converts the `entries` of the blocks that follow this view into the chunks that extend its
    /// hash chains, ordered by delivery and location.
    pub fn create_index_chunks(&self, mut entries: Vec<IndexEntry>) -> Vec<IndexChunk> {
        entries.sort_unstable_by_key(|entry| (entry.delivery_start, entry.location));
        let chains = entries.chunk_by(|left, right| left.delivery_start == right.delivery_start);
        let split_chain = |entries: &[IndexEntry]| {
            split_entries(self.get_index_head(entries[0].delivery_start), entries)
        };
        chains.flat_map(split_chain).collect()
    }

    /// Returns the head of the hash chain of `delivery_start`.
    pub fn get_index_head(&self, delivery_start: QuarterHour) -> Hash {
        let accumulator = self.state.accumulators.find_entry(delivery_start.0.into());
        accumulator.map_or(Hash::ZERO, |found| found.head)
    }

    /// Returns the earliest delivery whose entries a node at this view keeps. It keeps one more
    /// quarter-hour than the rules read, for views and snapshots of earlier heights.
    pub fn get_oldest_retained(&self) -> QuarterHour {
        QuarterHour(self.get_cutoffs().oldest_result.0.saturating_sub(1))
    }
}

fn export_trie<T: Entry + BorshSerialize, E>(
    trie: &Trie<T>,
    weight_per_chunk: usize,
    write_chunk: &mut ChunkWriter<E>,
) -> Result<ChunkRoots, E> {
    let subtrees = trie.list_subtrees(weight_per_chunk);
    for subtree in subtrees.iter().flatten() {
        write_chunk(encode(&subtree.list_entries()))?;
    }
    Ok(ChunkRoots(subtrees.iter().map(|subtree| subtree.map(Trie::root)).collect()))
}
