//! Checkpoints, snapshots and the expiry of index entries, with a real ledger.

mod common;

use std::fs;
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use common::*;
use hinterland_ledger::*;
use hinterland_storage::*;
use hinterland_types::testing::{Fixture, FixtureConfig, parse_name};
use hinterland_types::*;
use tempfile::TempDir;

const SLOTS_PER_QUARTER_HOUR: u64 = 1_800;
const TRADES_PER_BLOCK: usize = 200;
/// Every block here follows an outage, so on `FIXTURE` results expire this many blocks late.
const HOLD_PERIOD: usize = 96;

/// This chain has no expiry hold, so results expire in every block.
static WITHOUT_OPERATORS: LazyLock<Fixture> =
    LazyLock::new(|| Fixture::new(&FixtureConfig { has_operators: false, ..Default::default() }));

/// A node that follows a chain as the real one does: log, ledger, then checkpoint.
struct Node {
    chain: Arc<Chain>,
    state: StateDirectory,
    store: Store,
    ledger: Ledger,
    writer: CheckpointWriter,
    restored_height: Height,
    directory: TempDir,
}

impl Node {
    fn start(chain: Arc<Chain>, directory: TempDir, checkpoint_interval: u32) -> Self {
        let store = open_store(&directory).0;
        let path = directory.path().join("state");
        let checkpoint_interval = NonZeroU32::new(checkpoint_interval).unwrap();
        let state = StateDirectory { path, checkpoint_interval };
        let reader = store.create_reader();
        let RestoredState { ledger, writer, .. } = state.restore_ledger(&chain, &reader).unwrap();
        let restored_height = ledger.get_view().block().height;
        let mut node = Self { chain, state, store, ledger, writer, restored_height, directory };
        while let Some(stored) = reader.read_finalized(node.get_height().next()).unwrap() {
            node.append_block(&stored);
        }
        node
    }

    /// Stops the node, and calls `damage` with the directory of its first generation.
    fn restart(self, damage: impl FnOnce(PathBuf)) -> Self {
        let Self { chain, state, store, ledger, writer, directory, .. } = self;
        drop((store, ledger, writer));
        damage(list_paths(state.path.clone(), "").remove(0));
        Self::start(chain, directory, state.checkpoint_interval.get())
    }

    fn get_height(&self) -> Height {
        self.ledger.get_view().block().height
    }

    /// Replays the block, so a wrong index gives a wrong root.
    fn append_block(&mut self, finalized: &FinalizedBlock) {
        self.ledger.replay_block(&finalized.block).unwrap();
        let Finalization { view, entries, .. } = self.ledger.finalize_block(finalized.block.id());
        self.store.append_finalized(finalized).and_then(|()| self.store.sync()).unwrap();
        self.writer.append_block(&view, &finalized.proof, &entries).unwrap();
    }

    fn count_journal_bytes(&self) -> usize {
        let paths = list_paths(list_paths(self.state.path.clone(), "").remove(0), ".entries");
        paths.iter().map(|path| get_file_length(path)).sum()
    }

    /// Stores the latest snapshot of `peer`, and returns the uncommitted writer.
    fn download_snapshot(&self, peer: &Node) -> (SnapshotWriter, Ledger, FinalityProof) {
        let reader = SnapshotReader::new(peer.state.clone());
        let (proof, manifest) = reader.read_manifest(Height(1)).unwrap().unwrap();
        let height = proof.header().height;
        let chain = self.chain.clone();
        let mut importer =
            SnapshotImporter::new(chain, proof.header(), Height(0), &manifest).unwrap();
        let mut writer = SnapshotWriter::create(&self.state, height).unwrap();
        while let Some(chunk_id) = importer.get_next_chunk_id() {
            let bytes = reader.read_chunk(height, chunk_id).unwrap().unwrap();
            writer.append_chunks(importer.import_chunk(chunk_id, &bytes).unwrap()).unwrap();
        }
        let ledger = importer.finish(writer.build_index().unwrap()).unwrap();
        (writer, ledger, proof)
    }
}

fn list_paths(directory: PathBuf, suffix: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.to_str().unwrap().ends_with(suffix)).collect();
    paths.sort();
    paths
}

fn create_trades(height: u64) -> Vec<Trade> {
    let slot_start = FIXTURE.chain.get_slot_start(Slot(height * SLOTS_PER_QUARTER_HOUR));
    let create_trade = |index| Trade {
        delivery_start: QuarterHour(QuarterHour::containing(slot_start).0 + 3 + index as u32 % 4),
        ..FIXTURE.create_trade(&format!("{height}-{index}"), 0, 1)
    };
    (0..TRADES_PER_BLOCK).map(create_trade).collect()
}

/// Returns one block per quarter-hour. Each has new trades, and repeats those of recent and of
/// expired blocks.
fn create_chain(fixture: &Fixture, block_count: u64) -> Vec<FinalizedBlock> {
    build_chain(fixture, block_count, |height, slot| {
        let create_batch = |age| {
            let trades = create_trades(height.saturating_sub(age));
            fixture.sign_batch(parse_name("exchange"), Slot(slot.0 + age), trades)
        };
        [0, 1, 4, 9, 14].map(create_batch).into()
    })
}

fn build_chain(
    fixture: &Fixture,
    block_count: u64,
    create_batches: impl Fn(u64, Slot) -> Vec<Arc<Batch>>,
) -> Vec<FinalizedBlock> {
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    let create_block = |height: u64| {
        let slot = Slot(height * SLOTS_PER_QUARTER_HOUR);
        let batches = create_batches(height, slot);
        let parent = ledger.get_view().block();
        let producer = fixture.chain.get_producer(slot, 0);
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: u32::MAX };
        let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let block = ledger.build_block(&template, &batches, key).unwrap();
        assert!(block.header().trade_count as usize >= TRADES_PER_BLOCK);
        let results = ledger.finalize_block(block.id()).tree.results().clone();
        FinalizedBlock { proof: fixture.prove_finality(&block), block, results }
    };
    (1..=block_count).map(create_block).collect()
}

fn start_node(fixture: &Fixture, chain: &[FinalizedBlock], checkpoint_interval: u32) -> Node {
    let mut node = Node::start(fixture.chain.clone(), create_directory(), checkpoint_interval);
    chain.iter().for_each(|finalized| node.append_block(finalized));
    node
}

#[test]
fn nodes_with_different_restart_and_expiry_times_compute_the_same_roots() {
    for fixture in [&*FIXTURE, &*WITHOUT_OPERATORS] {
        let chain = create_chain(fixture, 40);
        for (checkpoint_interval, restart_interval) in [(1, 1), (2, 5), (3, 7), (8, 3), (100, 11)] {
            let mut node = start_node(fixture, &[], checkpoint_interval);
            for (index, finalized) in chain.iter().enumerate() {
                node.append_block(finalized);
                if index % restart_interval == 0 {
                    node = node.restart(drop);
                    assert!(
                        node.get_height().0 - node.restored_height.0
                            < 2 * u64::from(checkpoint_interval)
                    );
                }
            }
        }
    }
}

#[test]
fn damage_falls_back_to_the_journal_an_older_checkpoint_or_the_log() {
    for fixture in [&*FIXTURE, &*WITHOUT_OPERATORS] {
        let chain = create_chain(fixture, 12);
        let damage_last = |suffix: &'static str, count: usize| {
            move |generation: PathBuf| {
                for path in list_paths(generation.clone(), suffix).iter().rev().take(count) {
                    flip_bit(path, get_file_length(path) / 2);
                }
                fs::remove_dir_all(generation.join("index")).unwrap();
            }
        };
        for (suffix, count, expected_height) in [
            ("", 0, 10),
            (".checkpoint", 1, 9),
            (".checkpoint", 2, 0),
            (".entries", 1, 9),
            (".entries", 3, 0),
        ] {
            let mut node = start_node(fixture, &chain[..10], 1).restart(damage_last(suffix, count));
            assert_eq!(node.restored_height, Height(expected_height), "{count} of {suffix}");
            chain[10..].iter().for_each(|finalized| node.append_block(finalized));
        }
    }
}

#[test]
fn snapshot_survives_a_restart_only_once_it_is_committed_and_can_be_served_again() {
    for fixture in [&*FIXTURE, &*WITHOUT_OPERATORS] {
        let chain = create_chain(fixture, 24);
        let peer = start_node(fixture, &chain[..20], 1);
        let mut node = start_node(fixture, &chain[..3], 1);
        drop(node.download_snapshot(&peer));
        node = node.restart(drop);
        assert_eq!(node.restored_height, Height(3));

        let (writer, ledger, proof) = node.download_snapshot(&peer);
        drop((writer.commit(ledger.get_view(), &proof).unwrap(), ledger));
        node = node.restart(drop);
        assert_eq!(node.restored_height, Height(20));
        assert_eq!(list_paths(node.state.path.clone(), "").len(), 1);
        node.append_block(&chain[20]);

        let (_, mut ledger, _) = peer.download_snapshot(&node);
        assert_eq!(ledger.replay_block(&chain[21].block), Ok(()));
    }
}

#[test]
fn snapshot_reader_serves_a_journal_that_was_rewritten_since_its_last_read() {
    for fixture in [&*FIXTURE, &*WITHOUT_OPERATORS] {
        let mut node = start_node(fixture, &create_chain(fixture, 20), 4);
        let reader = SnapshotReader::new(node.state.clone());
        let height = reader.read_manifest(Height(1)).unwrap().unwrap().0.header().height;
        let delivery_start = create_trades(height.0)[3].delivery_start;
        let end = ResultLocation { height: height.next(), leaf_index: 0 };
        let read_chunk =
            || reader.read_chunk(height, ChunkId::Index { delivery_start, end }).unwrap();
        let expected = read_chunk().unwrap();
        let (writer, ledger, proof) = node.download_snapshot(&node);
        drop((writer.commit(ledger.get_view(), &proof).unwrap(), ledger));
        node = node.restart(drop);
        assert_eq!(list_paths(node.state.path.clone(), "").len(), 1);
        assert_eq!(read_chunk(), Some(expected));
    }
}

#[test]
fn journal_stays_flat_once_trades_expire() {
    for (fixture, initial_count) in [(&*FIXTURE, 30 + HOLD_PERIOD), (&*WITHOUT_OPERATORS, 30)] {
        let block_count = initial_count as u64 + 48;
        let chain = create_chain(fixture, block_count);
        let oldest = create_trades(1)[0].to_identity();
        let mut node = start_node(fixture, &chain[..initial_count], 1);
        let earlier_bytes = node.count_journal_bytes();
        chain[initial_count..].iter().for_each(|finalized| node.append_block(finalized));
        assert!(node.count_journal_bytes() <= earlier_bytes);
        let node = node.restart(|generation| fs::remove_dir_all(generation.join("index")).unwrap());
        assert_eq!(node.restored_height, Height(block_count));
        assert!(!matches!(node.ledger.get_view().find_trade(&oldest), TradeStatus::Final(_)));
    }
}

#[test]
fn pruning_deletes_only_covered_segments_and_keeps_the_safety_record() {
    let directory = create_directory();
    let mut store = open_store(&directory).0;
    store.set_segment_length(4_096);
    let record = create_safety_record(&create_finalized(1, 1));
    store.append_safety_record(&record).unwrap();
    for height in 1..=30 {
        store.append_finalized(&create_finalized(height, 10)).and_then(|()| store.sync()).unwrap();
    }
    while store.prune_segment(Height(20)).unwrap() {}
    let reader = store.create_reader();
    assert_eq!(reader.read_finalized(Height(10)).unwrap(), None);
    assert_eq!(reader.list_gaps(), []);
    drop(store);
    let (store, contents) = open_store(&directory);
    assert_eq!(contents.safety_record, Some(record));
    assert!((15..=21).contains(&contents.least_height.0), "{}", contents.least_height);
    let reader = store.create_reader();
    (21..=30).for_each(|height| assert!(reader.read_finalized(Height(height)).unwrap().is_some()));
}

#[test]
fn journal_restores_a_delivery_whose_entries_span_many_chunks() {
    // Chunks are filled by two blocks, overfilled by one block, and cut by the end of a file.
    const BATCH_COUNTS: [u64; 8] = [12, 12, 1, 110, 12, 12, 25, 1];
    let delivery_start = create_trades(8)[0].delivery_start;
    let chain = build_chain(&FIXTURE, 8, |height, slot| {
        let create_batch = |batch_index| {
            let mut trades = create_trades(height * 1_000 + batch_index);
            trades.iter_mut().for_each(|trade| trade.delivery_start = delivery_start);
            FIXTURE.sign_batch(parse_name("exchange"), slot, trades)
        };
        (0..BATCH_COUNTS[height as usize - 1]).map(create_batch).collect()
    });
    let node = start_node(&FIXTURE, &chain, 4);
    let node = node.restart(|generation| fs::remove_dir_all(generation.join("index")).unwrap());
    assert!(node.restored_height > Height(4), "restored_height is {}", node.restored_height);
    assert_eq!(node.get_height(), Height(8));
}

#[test]
fn lookup_does_not_return_the_older_trade_of_a_reused_identity() {
    let create_reused =
        |height| Trade { trade_id: "reused".parse().unwrap(), ..create_trades(height).remove(0) };
    let chain = build_chain(&WITHOUT_OPERATORS, 21, |height, slot| {
        let create_trade = |index| FIXTURE.create_trade(&format!("{height}-{index}"), 0, 1);
        let mut trades = Vec::from_iter([1, 10].contains(&height).then(|| create_reused(height)));
        // These do not expire, and fill the memtable at heights 1, 11 and 21.
        let trade_count = match height {
            1 => 6_000,
            21 => 1_000,
            _ => TRADES_PER_BLOCK,
        };
        trades.extend((0..trade_count).map(create_trade));
        let signer = parse_name("exchange");
        trades
            .chunks(1_000)
            .map(|chunk| WITHOUT_OPERATORS.sign_batch(signer, slot, chunk.into()))
            .collect()
    });
    let directory = create_directory();
    let mut index = DiskTradeIndex::open(directory.path(), Height(0)).unwrap();
    index.set_memtable_capacity(10 * TRADES_PER_BLOCK);
    index.set_small_merge_ratio(1);
    let index = Arc::new(index);
    let identity = create_reused(1).to_identity();
    let mut ledger = Ledger::new(WITHOUT_OPERATORS.chain.clone(), index.clone());
    for finalized in &chain {
        ledger.replay_block(&finalized.block).unwrap();
        ledger.finalize_block(finalized.block.id());
    }
    // The merge of the newer runs drops the later result, and the first run keeps the earlier one.
    let deadline = Instant::now() + Duration::from_secs(60);
    while index.find_entry(identity.compute_digest()).unwrap().location.height() != Height(1) {
        assert!(Instant::now() < deadline, "the runs were not merged within 60 s");
        std::thread::sleep(Duration::from_millis(1));
    }
    assert_eq!(ledger.get_view().find_trade(&identity), TradeStatus::Unknown);
}

#[test]
fn intact_checkpoint_that_the_chain_cannot_verify_is_an_error_and_is_kept() {
    let Node { state, store, ledger, writer, directory: _directory, .. } =
        start_node(&FIXTURE, &create_chain(&FIXTURE, 3), 1);
    drop((ledger, writer));
    let config = FixtureConfig { validator_count: 5, ..Default::default() };
    let other_chain = Fixture::new(&config).chain;
    let result = state.restore_ledger(&other_chain, &store.create_reader());
    assert!(matches!(result, Err(StorageError::UnverifiableCheckpoint { .. })));
    let restored = state.restore_ledger(&FIXTURE.chain, &store.create_reader()).unwrap();
    assert_eq!(restored.ledger.get_view().block().height, Height(3));
}

#[test]
fn snapshot_reader_serves_a_checkpoint_that_is_deleted_during_the_download() {
    let chain = create_chain(&FIXTURE, 6);
    let mut node = start_node(&FIXTURE, &chain[..2], 1);
    let reader = SnapshotReader::new(node.state.clone());
    let read_chunk = |reader: &SnapshotReader, chunk_index| {
        reader.read_chunk(Height(2), ChunkId::State { chunk_index })
    };
    let expected = read_chunk(&SnapshotReader::new(node.state.clone()), 0).unwrap().unwrap();
    read_chunk(&reader, 1).unwrap().unwrap();
    chain[2..].iter().for_each(|finalized| node.append_block(finalized));
    assert!(read_chunk(&SnapshotReader::new(node.state.clone()), 0).is_err());
    assert_eq!(read_chunk(&reader, 0).unwrap(), Some(expected));
}

#[test]
fn failed_write_of_the_trade_index_is_an_error_of_the_next_block() {
    let chain = create_chain(&FIXTURE, 1);
    let mut node = start_node(&FIXTURE, &chain, 1);
    let mut snapshot = SnapshotWriter::create(&node.state, Height(1)).unwrap();
    let index = snapshot.build_index().unwrap();
    let view = node.ledger.get_view();
    node.writer = snapshot.commit(view.clone(), &chain[0].proof).unwrap();
    fs::remove_dir_all(list_paths(node.state.path.clone(), "")[1].join("index")).unwrap();
    // Each block fills a memtable, and the last ones exceed the queue of the failed flush thread.
    for height in 2..8 {
        let entries =
            Vec::from_iter((0..32_768).map(|leaf_index| create_index_entry(height, leaf_index)));
        index.insert_entries(Height(height), &entries, QuarterHour(0));
    }
    for entry in (2..8).map(|height| create_index_entry(height, 0)) {
        assert_eq!(index.find_entry(entry.identity), Some(entry));
    }
    drop(index);
    let result = node.writer.append_block(&view, &chain[0].proof, &[]);
    assert!(matches!(result, Err(StorageError::Io { operation: "create", .. })), "{result:?}");
}

#[test]
fn index_of_a_replay_records_a_failed_write() {
    let directory = tempfile::tempdir().unwrap();
    let (index, failure) = hinterland_storage::create_trade_index(directory.path()).unwrap();
    drop(directory);
    for height in 1..7 {
        let entries = (0..32_768).map(|leaf_index| create_index_entry(height, leaf_index));
        index.insert_entries(Height(height), &Vec::from_iter(entries), QuarterHour(0));
    }
    drop(index);
    assert!(matches!(failure.take_error(), Some(StorageError::Io { .. })));
}

#[test]
fn abandoned_snapshot_is_deleted_before_a_start_writes() {
    let chain = create_chain(&FIXTURE, 3);
    let node = start_node(&FIXTURE, &chain, 1);
    drop(node.download_snapshot(&node));
    let Node { state, store, ledger, writer, directory: _directory, .. } = node;
    drop((ledger, writer));
    // The first write of the new index fails, as on a full disk.
    let index_path = list_paths(state.path.clone(), "")[0].join("index");
    fs::remove_dir_all(&index_path).unwrap();
    fs::create_dir_all(index_path.join("new.tmp")).unwrap();
    assert!(state.restore_ledger(&FIXTURE.chain, &store.create_reader()).is_err());
    assert_eq!(list_paths(state.path.clone(), "").len(), 1);
}

#[test]
fn inspection_names_the_file_and_the_unknown_version_of_a_manifest_journal_or_index() {
    let chain = create_chain(&FIXTURE, 1);
    let node = start_node(&FIXTURE, &chain, 1);
    let append_length =
        |footer: Vec<u8>| [&footer[..], &(footer.len() as u32).to_le_bytes()].concat();
    let table = append_length(create_envelope(99, &()));
    let manifest = create_envelope(3, &(&chain[0].proof, encode(&99u32)));
    let keys = create_envelope(3, &vec![(0u8, 0u64, manifest.len() as u32)]);
    for (name, content) in [
        ("000000000009.checkpoint", [manifest, append_length(keys)].concat()),
        ("000000000009-000000000009-000000.entries", table.clone()),
        ("index/000000000001-000000000009.summary", table.clone()),
        ("index/filter", table),
        ("index/salt", create_envelope(99, &())),
    ] {
        let path = list_paths(node.state.path.clone(), "")[0].join(name);
        fs::write(&path, content).unwrap();
        let message = node.state.inspect_checkpoints(&FIXTURE.chain).expect_err(name).to_string();
        let supported = if name.ends_with(".checkpoint") { "version 3 to 5" } else { "version 4" };
        assert!(
            message.contains(name) && message.contains("version 99") && message.contains(supported),
            "{message}"
        );
        fs::remove_file(path).unwrap();
    }
}

#[test]
fn inspection_covers_the_whole_journal() {
    let node = start_node(&FIXTURE, &create_chain(&FIXTURE, 1), 1);
    let generation = list_paths(node.state.path.clone(), "").remove(0);
    let first_path = list_paths(generation.clone(), ".entries").remove(0);
    for height in 2..1_100 {
        let name = format!("{height:012}-{height:012}-000000.entries");
        fs::copy(&first_path, generation.join(name)).unwrap();
    }
    let footer = create_envelope(99, &());
    fs::write(first_path, [&footer[..], &(footer.len() as u32).to_le_bytes()].concat()).unwrap();
    let result = node.state.inspect_checkpoints(&FIXTURE.chain);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { .. })), "{result:?}");
}

#[test]
fn generation_that_an_earlier_archive_has_imported_is_loaded() {
    let chain = create_chain(&WITHOUT_OPERATORS, 40);
    let mut node = start_node(&WITHOUT_OPERATORS, &chain[..5], 1);
    let (writer, ledger, proof) =
        node.download_snapshot(&start_node(&WITHOUT_OPERATORS, &chain[..35], 1));
    node.writer = writer.commit(ledger.get_view(), &proof).unwrap();
    node.ledger = ledger;
    let mut node = node.restart(|first| {
        fs::rename(first.with_file_name("000002"), first.with_file_name("000002-imported")).unwrap()
    });
    assert_eq!(node.restored_height, Height(35));
    chain[35..].iter().for_each(|finalized| node.append_block(finalized));
    assert_eq!(node.restart(|_| {}).restored_height, Height(40));
}

#[test]
fn abandoned_blocks_checkpoints_and_index_entries_are_set_aside() {
    let chain = create_chain(&FIXTURE, 30);
    let restored = FIXTURE.restore(chain[19].block.to_ref(), Epoch(100)).chain;
    for segment_length in [20_000, 200_000, DEFAULT_SEGMENT_LENGTH] {
        let mut node = start_node(&FIXTURE, &[], 2);
        node.store.set_segment_length(segment_length);
        let record = create_safety_record(&chain[29]);
        chain[..29].iter().for_each(|finalized| node.append_block(finalized));
        node.store.append_block(&chain[29].block).unwrap();
        node.store.append_safety_record(&record).and_then(|()| node.store.sync()).unwrap();
        let (state, directory) = (node.state.clone(), node.directory.path().to_owned());
        let node = node.restart(|_| {
            for expected_height in [Some(Height(20)), None] {
                let result = set_aside_abandoned_blocks(&directory, &state, &restored, NODE);
                assert_eq!(result.unwrap(), expected_height);
            }
            let (_, contents) = Store::open(&directory, get_chain_id(), NODE).unwrap();
            assert_eq!(contents.safety_record, Some(record));
            assert!(contents.unfinalized_blocks.contains(&chain[29].block));
        });
        assert_eq!(node.get_height(), Height(20));
        assert_eq!(node.store.create_reader().get_greatest_height(), Height(20));
        let identity = create_trades(25)[0].to_identity();
        assert_eq!(node.ledger.get_view().find_later_result_height(&identity), None);
        let abandoned = directory.join("abandoned");
        assert_eq!(list_paths(abandoned.clone(), ".checkpoint").len(), 2);
        let reader = Store::open(&abandoned, get_chain_id(), NODE).unwrap().0.create_reader();
        assert_eq!(reader.get_contiguous_height(Height(20)), Height(29));
    }
}

#[test]
fn empty_directory_starts_from_the_latest_intact_checkpoint_of_the_objects() {
    let (chain, store_directory) = (create_chain(&FIXTURE, 12), create_directory());
    let open_archive = |directory: &TempDir| {
        let objects = Arc::new(mount_directory(directory, &store_directory, &FIXTURE.chain));
        let opened =
            Store::open_with_objects(directory.path(), get_chain_id(), NODE, Some(objects.clone()));
        (opened.unwrap().0, objects)
    };
    let Node { chain: genesis, state, store, ledger, writer, restored_height, directory } =
        start_node(&FIXTURE, &[], 1);
    drop(store);
    let (mut store, objects) = open_archive(&directory);
    store.set_segment_length(2);
    let mut blocks =
        BlockUploader::new(objects.clone(), store.create_reader(), directory.path().into());
    let mut checkpoints = CheckpointUploader::new(objects, state.clone());
    let mut node =
        Node { chain: genesis, state, store, ledger, writer, restored_height, directory };
    let list_parts =
        || list_files_recursively(&store_directory.path().join("archive/checkpoint-parts"));
    for finalized in &chain {
        node.append_block(finalized);
        while blocks.upload_blocks(|| FIXTURE.chain.clone()).unwrap() {}
        checkpoints.upload_checkpoint(&FIXTURE.chain).unwrap();
    }
    // Each block has added a file to the journal, and three checkpoints remain.
    assert_eq!(list_parts().len(), 12 + 3);

    let generation = list_paths(node.state.path.clone(), "").remove(0);
    for expected_height in [12, 11, 10, 0] {
        let directory = create_directory();
        let (store, objects) = open_archive(&directory);
        let state = StateDirectory { path: directory.path().join("state"), ..node.state.clone() };
        download_checkpoint(&objects, &state, &FIXTURE.chain, 0, |_| Ok(true)).unwrap();
        let restored = state.restore_ledger(&FIXTURE.chain, &store.create_reader()).unwrap();
        let view = restored.ledger.get_view();
        assert_eq!(view.block().height, Height(expected_height));
        let status = view.find_trade(&create_trades(9)[0].to_identity());
        assert_eq!(matches!(status, TradeStatus::Final(_)), expected_height > 0);
        let name = format!("{expected_height:012}-{expected_height:012}-000000.entries");
        let content = fs::read(generation.join(name)).ok();
        let damaged = list_parts().into_iter().filter(|path| fs::read(path).ok() == content);
        damaged.for_each(|path| flip_bit(&path, 20));
    }
}

#[test]
#[should_panic(expected = "a restart would replay")]
fn checkpoint_is_due_after_a_million_confirmations() {
    let chain = build_chain(&FIXTURE, 5, |height, slot| {
        let repeated = Vec::from_iter(create_trades(height).into_iter().cycle().take(1_000));
        let create_batch = |index| {
            let mut trades = repeated.clone();
            trades[0].trade_id = format!("batch-{height}-{index}").parse().unwrap();
            FIXTURE.sign_batch(parse_name("exchange"), slot, trades)
        };
        (0..[6, 24, 96, 384, 500][height as usize - 1]).map(create_batch).collect()
    });
    let mut node = start_node(&FIXTURE, &chain[..1], 256);
    node.writer.write_checkpoint(&chain[0].proof).unwrap();
    chain[1..].iter().for_each(|finalized| node.append_block(finalized));
    let (proof, _) = SnapshotReader::new(node.state).read_manifest(Height(1)).unwrap().unwrap();
    let replayed = &chain[proof.header().height.0 as usize..];
    let size: u32 = replayed.iter().map(|stored| stored.block.header().confirmation_count).sum();
    assert!(size <= 1_000_000, "a restart would replay {size} confirmations");
}
