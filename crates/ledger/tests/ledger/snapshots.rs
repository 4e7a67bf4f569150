//! Export and import of snapshots.

use std::convert::Infallible;
use std::sync::Arc;

use hinterland_ledger::*;
use hinterland_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::administration::{create_admission, create_payment};
use crate::harness::{AGENT, GATE_SLOT, Harness, QUARTER_HOUR};
use crate::model::run_traffic;

/// The manifest, followed by the chunks in the order in which an importer asks for them.
type Snapshot = Vec<Vec<u8>>;

/// Exports the state of `view`, and the entries of the harness's index above `indexed_height`.
pub fn export_snapshot(
    harness: &Harness,
    (view, header): (&LedgerView, &BlockHeader),
    indexed_height: Height,
) -> Snapshot {
    let chain = view.chain().clone();
    let mut state_chunks = Vec::new();
    let mut entries = Vec::new();
    let Ok(manifest) = view.export_snapshot(&mut |chunk| {
        state_chunks.push(chunk);
        Ok::<_, Infallible>(())
    });
    harness.producer_index.visit_entries(&mut |entry| entries.push(entry));
    let genesis = Ledger::new(chain.clone(), Arc::new(MemoryIndex::default())).get_view();
    let stored = genesis.create_index_chunks(entries);
    let mut importer = SnapshotImporter::new(chain, header, indexed_height, &manifest).unwrap();
    let mut snapshot = vec![manifest];
    while let Some(chunk_id) = importer.get_next_chunk_id() {
        let chunk = match chunk_id {
            ChunkId::State { chunk_index } => state_chunks[chunk_index as usize].clone(),
            ChunkId::Index { delivery_start, end } => {
                let chunks =
                    stored.iter().filter(|c| c.entries[0].delivery_start == delivery_start);
                encode(
                    &IndexChunk::join_stored(chunks.rev().cloned(), end, indexed_height).unwrap(),
                )
            }
        };
        importer.import_chunk(chunk_id, &chunk).unwrap();
        snapshot.push(chunk);
    }
    snapshot
}

pub fn import_snapshot(
    harness: &Harness,
    header: &BlockHeader,
    snapshot: &[Vec<u8>],
) -> Result<Ledger, SnapshotError> {
    import_snapshot_into(harness, header, snapshot, Arc::new(MemoryIndex::default()))
}

/// `index` is empty.
pub fn import_snapshot_into(
    harness: &Harness,
    header: &BlockHeader,
    snapshot: &[Vec<u8>],
    index: Arc<dyn TradeIndex>,
) -> Result<Ledger, SnapshotError> {
    let chain = harness.fixture.chain.clone();
    let mut importer = SnapshotImporter::new(chain, header, Height(0), &snapshot[0])?;
    let mut entries = Vec::new();
    for bytes in &snapshot[1..] {
        let chunk_id = importer.get_next_chunk_id().ok_or(SnapshotError::WrongChunkCount)?;
        let chunks = importer.import_chunk(chunk_id, bytes)?;
        entries.extend(chunks.into_iter().flat_map(|chunk| chunk.entries));
    }
    index.insert_entries(header.height, &entries, QuarterHour(0));
    importer.finish(index)
}

#[test]
fn imported_ledger_replays_the_next_block() {
    let parameters = Parameters { base_block_size: 100_000, ..Parameters::default() };
    let mut harness = Harness::new(parameters, Amount(10i128.pow(11)));
    let settled = harness.create_trades("t", 90_000);
    let pending = harness.create_trades("p", 5_000);
    let first =
        [harness.sign_batches(AGENT, 9, &settled), harness.sign_batches(0, 9, &pending)].concat();
    let Finalization { block, view, .. } = harness.append_block(1, &first);
    let second =
        [harness.sign_batches(1, 9, &settled), harness.sign_batches(1, 9, &pending)].concat();
    let next_block = harness.append_block(2, &second).block;
    let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    assert!(snapshot.iter().all(|chunk| chunk.len() <= MAX_CHUNK_BYTES));
    let mut ledger = import_snapshot(&harness, block.header(), &snapshot).unwrap();
    assert_eq!(ledger.get_view().block(), block.to_ref());
    assert_eq!(ledger.replay_block(&next_block), Ok(()));
}

/// The import builds each trie from sorted entries, so this shows that history leaves no trace.
#[test]
fn imported_state_has_the_root_of_the_incrementally_updated_state() {
    for (seed, has_operators) in (0..10).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (harness, header, _) = run_traffic(seed, 80, has_operators);
        let snapshot =
            export_snapshot(&harness, (&harness.validator.get_view(), &header), Height(0));
        let view = import_snapshot(&harness, &header, &snapshot).unwrap().get_view();
        let (account, proof) = view.prove_account(testing::get_utility_name(0)).unwrap();
        assert_eq!(proof.verify_account(&header, &account), Ok(()));
        let participant = account.participant;
        assert_eq!(view.prove_heads(participant), harness.get_view().prove_heads(participant));
    }
}

/// Each block matches a random part of what is pending, so groups thin out and are compacted, and
/// the levels of the index merge. A ledger imported at any height must continue with the same roots.
#[test]
fn partly_matched_batches_survive_an_import_and_expire_in_order_of_execution() {
    let mut harness = Harness::default();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut pending = Vec::<Trade>::new();
    let mut imported = None::<Ledger>;
    let first_delivery = harness.fixture.create_trade("a", 0, 1).delivery_start.0;
    let open_blocks = (1..=20).map(|slot| (slot, 0));
    let closing_blocks = (0..4).map(|index| (GATE_SLOT + index * QUARTER_HOUR, index as u32 + 1));
    for (slot, closed_count) in open_blocks.chain(closing_blocks) {
        if closed_count > 0 {
            let ledger = imported.as_mut().unwrap();
            harness.run_until(slot).iter().for_each(|block| ledger.replay_block(block).unwrap());
        }
        let first_open = first_delivery + closed_count;
        let expired: Vec<_> = pending.extract_if(.., |t| t.delivery_start.0 < first_open).collect();
        let probability = random.random_range(0.0..0.6);
        let matched: Vec<_> = pending.extract_if(.., |_| random.random_bool(probability)).collect();
        let count = if closed_count == 0 { random.random_range(0..2_500) } else { 0 };
        let mut added = harness.create_trades(&format!("{slot}-"), count);
        added.iter_mut().for_each(|trade| trade.delivery_start.0 += random.random_range(0..4));
        let batches = [(0, &added), (1, &matched)].map(|(i, t)| harness.sign_batches(i, slot, t));
        pending.extend(added);

        let Finalization { block, view, tree, .. } = harness.append_block(slot, &batches.concat());
        let expected = [vec![Outcome::Pending; count], vec![Outcome::Settled; matched.len()]];
        assert_eq!(tree.results().outcomes, expected.concat());
        assert!(tree.results().expired.iter().map(|expired| &expired.trade).eq(&expired));
        imported.iter_mut().for_each(|ledger| ledger.replay_block(&block).unwrap());
        let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
        let ledger = imported.insert(import_snapshot(&harness, block.header(), &snapshot).unwrap());
        for (trade, view) in pending.iter().zip([view, ledger.get_view()].iter().cycle()) {
            let expected = Confirmation { submitter: trade.buyer, trade: trade.clone() };
            assert_eq!(view.find_trade(&trade.to_identity()), TradeStatus::Pending(expected));
        }
    }
    assert!(pending.is_empty());
}

/// Batches mix short and long ids, so the quota refuses trades and groups are compacted by size.
#[test]
fn replay_apply_and_import_agree_on_the_quota_units_of_long_trade_ids() {
    let parameters = Parameters { pending_quota: 600, ..Parameters::default() };
    let mut harness = Harness::new(parameters, Amount(10i128.pow(11)));
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut imported = None::<Ledger>;
    let mut pending = Vec::<Trade>::new();
    let mut refused_count = 0;
    let count_units = |trades: &[Trade]| -> u64 {
        trades.iter().map(|trade| trade.trade_id.as_str().len().div_ceil(40) as u64).sum()
    };
    for slot in 1..=30 {
        let is_selected = |random: &mut ChaCha8Rng, trade: &Trade| {
            random.random_bool(if trade.trade_id.as_str().len() > 40 { 0.5 } else { 0.05 })
        };
        let matched: Vec<_> = pending.extract_if(.., |t| is_selected(&mut random, t)).collect();
        let replaced: Vec<_> =
            pending.iter().filter(|_| random.random_bool(0.05)).cloned().collect();
        let mut expected =
            [vec![Outcome::Settled; matched.len()], vec![Outcome::Pending; replaced.len()]]
                .concat();
        let mut added = Vec::new();
        for index in 0..60 {
            let id_length = [8, 40, 41, 396, 400][random.random_range(0..5)];
            added.push(harness.create_sized_trade(60 * slot as usize + index, id_length));
            let has_quota = count_units(&pending) < 600;
            expected.push(if has_quota { Outcome::Pending } else { Outcome::QuotaExceeded });
            pending.extend(has_quota.then(|| added[index].clone()));
            refused_count += usize::from(!has_quota);
        }
        let batches = [(1, &matched), (0, &replaced), (0, &added)]
            .map(|(signer, trades)| harness.sign_batches(signer, slot, trades));

        let Finalization { block, view, tree, .. } = harness.append_block(slot, &batches.concat());
        assert_eq!(tree.results().outcomes, expected);
        assert_eq!(harness.get_pending_count(0), count_units(&pending));
        imported.iter_mut().for_each(|ledger| ledger.replay_block(&block).unwrap());
        let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
        imported = Some(import_snapshot(&harness, block.header(), &snapshot).unwrap());
    }
    assert!(refused_count > 0);
    let mut ledger = imported.unwrap();
    harness.run_until(GATE_SLOT + 1).iter().for_each(|block| ledger.replay_block(block).unwrap());
    assert_eq!(harness.get_pending_count(0), 0);
}

#[test]
fn few_pending_confirmations_do_not_retain_their_whole_batch() {
    let mut harness = Harness::default();
    let trades = harness.create_trades("t", 1_000);
    let mut measure_pending_chunk = |slot, signer, trades| {
        let batches = harness.sign_batches(signer, slot, trades);
        let Finalization { block, view, .. } = harness.append_block(slot, &batches);
        let snapshot = export_snapshot(&harness, (&view, block.header()), block.header().height);
        snapshot[1..].iter().map(Vec::len).max().unwrap()
    };
    let full_length = measure_pending_chunk(1, 0, &trades[..]);
    assert_eq!(measure_pending_chunk(2, 1, &trades[..750]), full_length);
    assert!(measure_pending_chunk(3, 1, &trades[750..751]) < full_length / 3);
}

#[test]
fn every_altered_byte_is_detected() {
    let mut harness = Harness::default();
    let trades = harness.create_trades("t", 4);
    harness.append_block(1, &harness.sign_batches(AGENT, 9, &trades[..2]));
    let Finalization { block, view, .. } =
        harness.append_block(2, &harness.sign_batches(0, 9, &trades));
    let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    let import = |snapshot: &Snapshot| import_snapshot(&harness, block.header(), snapshot).err();
    assert_eq!(import(&snapshot), None);
    for (index, part) in snapshot.iter().enumerate() {
        for offset in 0..part.len() {
            let mut altered = snapshot[..=index].to_vec();
            altered[index][offset] ^= 1;
            let error = import(&altered);
            let is_detected = !matches!(error, None | Some(SnapshotError::WrongChunkCount));
            assert!(is_detected, "part {index}, byte {offset}: {error:?}");
        }
    }
    let without_index = export_snapshot(&harness, (&view, block.header()), Height(2));
    assert_eq!(import(&without_index), Some(SnapshotError::WrongChunkCount));
}

#[test]
fn a_correct_but_small_index_chunk_is_refused() {
    let mut harness = Harness::default();
    let [first, second] = ["a", "b"].map(|prefix| harness.create_trades(prefix, 1));
    let earlier = harness.append_block(1, &harness.sign_batches(AGENT, 9, &first));
    let Finalization { block, view, entries, .. } =
        harness.append_block(2, &harness.sign_batches(AGENT, 9, &second));
    let mut snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    *snapshot.last_mut().unwrap() = encode(&earlier.view.create_index_chunks(entries)[0]);
    let error = import_snapshot(&harness, block.header(), &snapshot).err();
    assert!(matches!(error, Some(SnapshotError::WrongChunk { .. })), "{error:?}");
}

#[test]
fn a_snapshot_restores_the_effects_and_the_records_of_transactions() {
    let mut harness = Harness::default();
    let payment = create_payment(0, PaymentDirection::FromParticipant, 5, "a");
    let actions =
        [create_admission(9, 1), payment.clone(), harness.create_extension(GATE_SLOT + 9)];
    let Finalization { block, view, .. } =
        harness.append_block(1, &harness.wrap_actions(1, &actions));
    let mut snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    let mut imported = import_snapshot(&harness, block.header(), &snapshot).unwrap();
    let late_trades = harness.sign_batches(AGENT, GATE_SLOT, &harness.create_trades("t", 1));
    let next = harness.append_block(
        GATE_SLOT,
        &[harness.wrap_actions(GATE_SLOT, &[payment]), late_trades].concat(),
    );
    assert_eq!(next.tree.results().transaction_outcomes, [TransactionOutcome::DuplicateReference]);
    assert_eq!(next.tree.results().outcomes, [Outcome::Settled]);
    imported.replay_block(&next.block).unwrap();

    let key = view.directory().participants()[0].public_key.0;
    let offset = snapshot[0].windows(key.len()).position(|bytes| bytes == key).unwrap();
    snapshot[0][offset] ^= 1;
    let result = import_snapshot(&harness, block.header(), &snapshot);
    assert!(matches!(result, Err(SnapshotError::WrongStateRoot { .. })));
}

impl Harness {
    /// Replaces the validator's ledger by an import of its state, which rebuilds all that no root covers.
    pub fn reload_validator(&mut self) {
        let header = self.last_header.as_ref().unwrap();
        let snapshot = export_snapshot(self, (&self.get_view(), header), Height(0));
        self.validator = import_snapshot(self, header, &snapshot).unwrap();
    }
}
