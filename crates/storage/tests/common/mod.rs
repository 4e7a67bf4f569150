//! Blocks and file helpers for the storage tests.
#![allow(dead_code, reason = "each test binary uses a subset")]

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use hinterland_objects::{ObjectClient, ObjectStoreConfig};
use hinterland_storage::{
    EvidenceSummary, ObjectHistory, Store, StoreContents, StoreReader, mount_objects,
};
use hinterland_types::testing::{Fixture, get_utility_name};
use hinterland_types::*;
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

pub const NODE: NodeId = NodeId::new(Role::Validator, 0);
pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::default);

/// Prefers tmpfs, because the tests sync thousands of times.
pub fn create_directory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}

pub fn get_chain_id() -> ChainId {
    FIXTURE.chain.genesis().compute_chain_id()
}

pub fn open_store(directory: &TempDir) -> (Store, StoreContents) {
    static CHAIN_ID: LazyLock<ChainId> = LazyLock::new(get_chain_id);
    Store::open(directory.path(), *CHAIN_ID, NODE).unwrap()
}

/// Creates a block that is valid for storage. The log does not check its roots or its parent.
pub fn create_finalized(height: u64, trade_count: u32) -> FinalizedBlock {
    // Hashes keep a compressed block long.
    let create_id = |index: u32| format!("{height}-{:x}", xxh3_64(&index.to_le_bytes()));
    let trades = (0..trade_count).map(|index| FIXTURE.create_trade(&create_id(index), 0, 1));
    let batches = vec![FIXTURE.sign_batch(get_utility_name(0), Slot(height), trades.collect())];
    let header = BlockHeader {
        epoch: Epoch(0),
        height: Height(height),
        slot: Slot(height),
        parent_id: BlockId::ZERO,
        producer: ProducerIndex(0),
        attempt: 0,
        confirmation_count: trade_count,
        trade_count,
        leaf_count: trade_count,
        payload_root: compute_payload_root(&batches),
        results_root: Hash::ZERO,
        state_root: Hash::ZERO,
        node_change: None,
    };
    let block = FIXTURE.sign_block(header, batches);
    let outcomes = vec![Outcome::Settled; trade_count as usize];
    let results = Arc::new(FIXTURE.create_results(outcomes));
    FinalizedBlock { proof: FIXTURE.prove_finality(&block), block, results }
}

pub fn read_evidence(reader: &StoreReader) -> Vec<Evidence> {
    let read_whole = |summary| match summary {
        EvidenceSummary::Conflict(evidence) => evidence,
        EvidenceSummary::InvalidBlock(stored) => {
            let (bytes, reason) = reader.read_invalid_block(&stored).unwrap().unwrap();
            Evidence::InvalidBlock { block: borsh::from_slice(&bytes).unwrap(), reason }
        }
    };
    reader.list_evidence().unwrap().into_iter().map(read_whole).collect()
}

pub fn create_safety_record(finalized: &FinalizedBlock) -> SafetyRecord {
    let locked_qc = finalized.proof.certificate.clone();
    SafetyRecord { last_vote: Some(locked_qc.data), locked_qc, timeout_certificate: None }
}

/// Lists the files with `extension`, sorted by name.
pub fn list_files(directory: &TempDir, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|p| p.extension() == Some(extension.as_ref())).collect();
    paths.sort();
    paths
}

pub fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1 << (offset % 8);
    fs::write(path, bytes).unwrap();
}

pub fn get_file_length(path: &Path) -> usize {
    fs::metadata(path).unwrap().len() as usize
}

/// The content of every file in a directory.
#[derive(Debug, PartialEq, Eq)]
pub struct Snapshot(pub BTreeMap<PathBuf, Vec<u8>>);

impl Snapshot {
    pub fn capture(directory: &TempDir) -> Self {
        let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        Self(paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect())
    }

    pub fn restore(&self, directory: &TempDir) {
        fs::read_dir(directory).unwrap().for_each(|e| fs::remove_file(e.unwrap().path()).unwrap());
        self.0.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
}

pub fn create_envelope(version: u32, value: &impl borsh::BorshSerialize) -> Vec<u8> {
    let mut bytes = encode(&(version, value));
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes
}

pub fn create_index_entry(height: u64, leaf_index: u32) -> IndexEntry {
    IndexEntry {
        identity: IdentityDigest(u128::from(height) << 32 | u128::from(leaf_index)),
        terms_digest: 0,
        delivery_start: QuarterHour(0),
        location: ResultLocation { height: Height(height), leaf_index },
    }
}

/// Links the blocks at `heights`, as a node does once it has compared their parent ids.
pub fn link_blocks(store: &mut Store, heights: std::ops::RangeInclusive<u64>) {
    let heights = Height(*heights.start())..=Height(*heights.end());
    store.link_blocks(&store.create_reader().get_block_map().create_link(heights)).unwrap();
}

/// Returns the client of the prefix `archive` in `store_directory`.
pub fn create_client(store_directory: &TempDir) -> ObjectClient {
    ObjectClient::new(&ObjectStoreConfig::default(), store_directory.path(), "archive").unwrap()
}

pub fn mount_directory(
    data_directory: &TempDir,
    store_directory: &TempDir,
    chain: &Chain,
) -> ObjectHistory {
    mount_objects(create_client(store_directory), data_directory.path(), chain).unwrap()
}

/// Lists the files below `directory`, sorted by path.
pub fn list_files_recursively(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let list_files =
        |path: PathBuf| if path.is_dir() { list_files_recursively(&path) } else { vec![path] };
    let mut paths = Vec::from_iter(paths.flat_map(list_files));
    paths.sort();
    paths
}
