use hinterland_api_types::{EpochsResponse, ErrorResponse};
use hinterland_trust::TrustFile;
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name};
use hinterland_types::{BlockId, Epoch, Hash, ProducerIndex, Slot};
use tempfile::TempDir;

use super::*;
use crate::mock_node::{connect_to_nodes, encode_block};
use crate::{Client, ClientOptions, ConfigError, ReadErrorKind};

/// The nodes of one chain, and a member whose trust file has the block at height 10 of slot 10.
struct Network {
    fixture: Fixture,
    file: TrustFile,
    _directory: TempDir,
}

fn create_header(epoch: Epoch, height: u64, slot: u64) -> BlockHeader {
    BlockHeader {
        epoch,
        height: Height(height),
        slot: Slot(slot),
        parent_id: BlockId([0; 32]),
        producer: ProducerIndex(0),
        attempt: 0,
        confirmation_count: 0,
        trade_count: 0,
        leaf_count: 0,
        payload_root: Hash::ZERO,
        results_root: Hash::ZERO,
        state_root: Hash::ZERO,
        node_change: None,
    }
}

impl Network {
    fn new() -> Self {
        let fixture = Fixture::new(&FixtureConfig { archive_count: 1, ..Default::default() });
        let directory = TempDir::new().unwrap();
        let file = TrustFile::new(directory.path().join("trust.json"));
        let latest_block = Some((&create_header(Epoch(0), 10, 10)).into());
        file.merge(&TrustState { chain: fixture.chain.clone(), latest_block }, |_| true).unwrap();
        Self { fixture, file, _directory: directory }
    }

    fn restore(&self, height: u64, next_epoch: u32) -> Fixture {
        self.fixture.restore(create_header(Epoch(0), height, height).to_ref(), Epoch(next_epoch))
    }

    /// `find_block(node, height)` returns the fixture and the slot of the block, or `None` if it is pruned.
    async fn connect(
        &self,
        find_block: impl Fn(NodeId, u64) -> Option<(Fixture, u64)> + Send + Sync + 'static,
    ) -> ChainReader {
        let respond = move |node, path: &str| {
            let Some(height) = path.strip_prefix("/v1/blocks/") else {
                let chain = find_block(node, 20).unwrap().0.chain;
                let epoch_proofs = chain.list_proofs_after(Epoch(0));
                let response = EpochsResponse { height: None, epoch: chain.epoch(), epoch_proofs };
                return (200, serde_json::to_vec(&response).unwrap());
            };
            let height = height.split('?').next().unwrap().parse().unwrap();
            if height == 0 {
                return (404, Vec::new());
            }
            let Some((fixture, slot)) = find_block(node, height) else {
                let error = ErrorResponse {
                    code: ErrorCode::Pruned,
                    message: "pruned".into(),
                    height: None,
                };
                return (410, serde_json::to_vec(&error).unwrap());
            };
            let header = create_header(fixture.chain.epoch(), height, slot);
            (200, encode_block(&fixture.prove_header(header)))
        };
        let chain = (*self.fixture.chain).clone().with_trust_file(self.file.path().into());
        connect_to_nodes(Arc::new(chain), Duration::ZERO, ClientOptions::default(), respond).await
    }

    /// Reads the block at `height`, and returns the reader's contradiction and the file's height.
    async fn read_block(&self, reader: ChainReader, height: u64) -> (Option<Contradiction>, u64) {
        let error_kind = reader.get_block(Height(height)).await.err().map(|error| error.kind);
        let contradiction = reader.find_contradiction();
        assert_eq!(error_kind, contradiction.map(|_| ReadErrorKind::Contradiction));
        drop(reader);
        (contradiction, self.file.read(&self.fixture.chain).unwrap().latest_block.unwrap().height.0)
    }
}

#[tokio::test]
async fn fork_is_refused_before_and_after_it_has_passed_the_trusted_height() {
    for height in [8, 10, 20] {
        let network = Network::new();
        let fixture = network.fixture.clone();
        let reader = network.connect(move |_, height| Some((fixture.clone(), 100 + height))).await;
        let result = network.read_block(reader, height).await;
        assert!(matches!(result, (Some(Contradiction::Fork { .. }), 10)), "{result:?}");
    }
}

#[tokio::test]
async fn fork_is_refused_if_only_the_archive_has_the_trusted_height() {
    let network = Network::new();
    let fixture = network.fixture.clone();
    let find_block = move |node: NodeId, height| {
        (height > 10 || node.role == Role::Archive).then(|| (fixture.clone(), 100 + height))
    };
    let result = network.read_block(network.connect(find_block).await, 20).await;
    assert!(matches!(result, (Some(Contradiction::Fork { .. }), 10)), "{result:?}");
}

#[tokio::test]
async fn outage_pruning_and_lag_are_accepted() {
    for (first_height, height, expected_height) in [(1, 20, 20), (15, 20, 20), (1, 8, 10)] {
        let network = Network::new();
        let fixture = network.fixture.clone();
        let find_block = move |_, height| {
            (height >= first_height)
                .then(|| (fixture.clone(), if height > 10 { 100 + height } else { height }))
        };
        let result = network.read_block(network.connect(find_block).await, height).await;
        assert_eq!(result, (None, expected_height));
    }
}

#[tokio::test]
async fn restore_needs_an_import_only_if_it_abandons_the_trusted_block() {
    for start_height in [9, 10] {
        let network = Network::new();
        let (fixture, restored) = (network.fixture.clone(), network.restore(start_height, 1_000));
        let chain = restored.chain.clone();
        let find_block = move |_, height| match height > start_height {
            true => Some((restored.clone(), 100 + height)),
            false => Some((fixture.clone(), height)),
        };
        if start_height == 9 {
            let result = network.read_block(network.connect(find_block.clone()).await, 20).await;
            let expected = Contradiction::UnimportedRestore { start_height: Height(9) };
            assert_eq!(result, (Some(expected), 10));
            network.file.import(&chain).unwrap();
        }
        assert_eq!(network.read_block(network.connect(find_block).await, 20).await, (None, 20));
        assert_eq!(network.file.read(&chain).unwrap().chain.epoch(), Epoch(1_000));
    }
}

#[tokio::test]
async fn trusted_block_advances_after_a_restore_to_genesis() {
    let network = Network::new();
    let restored = network.fixture.restore(network.fixture.chain.genesis_block(), Epoch(1_000));
    network.file.import(&restored.chain).unwrap();
    let reader = network.connect(move |_, height| Some((restored.clone(), 100 + height))).await;
    assert_eq!(network.read_block(reader, 20).await, (None, 20));
}

#[tokio::test]
async fn restore_of_an_ended_epoch_stops_a_reader_only_if_f_plus_one_validators_serve_it() {
    for serving_count in [1, 2] {
        let network = Network::new();
        let (known, other) = (network.restore(10, 1_000), network.restore(5, 2_000));
        network.file.import(&known.chain).unwrap();
        let find_block = move |node: NodeId, height| {
            let is_other = node.role != Role::Validator || node.index < serving_count;
            Some((if is_other { &other } else { &known }.clone(), 100 + height))
        };
        let reader = network.connect(find_block).await;
        reader.refresh_epochs(Duration::from_secs(60)).await;
        assert_eq!(reader.chain().epoch(), Epoch(1_000));
        assert_eq!(reader.find_contradiction().is_some(), serving_count == 2);
    }
}

#[tokio::test]
async fn reader_continues_if_it_cannot_write_the_file() {
    let network = Network::new();
    let lock = network.file.path().with_added_extension("lock");
    std::fs::remove_file(&lock).and_then(|()| std::fs::create_dir(&lock)).unwrap();
    let fixture = network.fixture.clone();
    let reader = network.connect(move |_, height| Some((fixture.clone(), height))).await;
    assert_eq!(network.read_block(reader, 20).await, (None, 10));
}

#[tokio::test]
async fn client_submits_only_while_it_can_write_the_file() {
    let network = Network::new();
    let temporary_path = network.file.path().with_added_extension("tmp");
    let fixture = network.fixture.clone();
    let reader = network.connect(move |_, height| Some((fixture.clone(), height))).await;
    let name = get_utility_name(0);
    let start_client = || {
        let key = network.fixture.member_keys[&name].clone();
        Client::from_reader(reader.clone(), name, key, &ClientOptions::default()).map(drop)
    };
    std::fs::create_dir(&temporary_path).unwrap();
    assert!(matches!(start_client(), Err(ConfigError::Trust(TrustError::Unwritable { .. }))));
    std::fs::remove_dir(&temporary_path).unwrap();
    start_client().unwrap();

    std::fs::create_dir(&temporary_path).unwrap();
    reader.get_block(Height(20)).await.unwrap();
    crate::flush_trust_files();
    assert!(reader.check_trust_writes().is_err());
    std::fs::remove_dir(&temporary_path).unwrap();
    crate::flush_trust_files();
    assert!(reader.check_trust_writes().is_ok());
    assert_eq!(network.read_block(reader, 20).await, (None, 20));
}

impl Network {
    /// Writes the block of `height` and `slot` as another process does.
    fn store_block(&self, height: u64, slot: u64) {
        let latest_block = Some((&create_header(Epoch(0), height, slot)).into());
        let state = TrustState { chain: self.fixture.chain.clone(), latest_block };
        self.file.merge(&state, |_| true).unwrap();
    }
}

#[tokio::test]
async fn idle_reader_refuses_a_fork_that_only_another_process_has_evidence_of() {
    for height in [13, 20] {
        let network = Network::new();
        let fixture = network.fixture.clone();
        let find_block = move |_, height| {
            Some((fixture.clone(), if height > 12 { 100 + height } else { height }))
        };
        let reader = network.connect(find_block).await;
        reader.get_block(Height(10)).await.unwrap();
        network.store_block(15, 15);
        let result = network.read_block(reader, height).await;
        assert!(matches!(result, (Some(Contradiction::Fork { .. }), 15)), "{result:?}");
    }
}

#[tokio::test]
async fn write_keeps_a_block_of_another_process_unless_it_is_an_ancestor() {
    for (other_slot, expected_height) in [(15, 20), (13, 13)] {
        let network = Network::new();
        let fixture = network.fixture.clone();
        let reader = network.connect(move |_, height| Some((fixture.clone(), height))).await;
        let store = &reader.0.trust.store;
        // This process follows the branch that skips two slots after height 10.
        let other_height = 13;
        network.store_block(other_height, other_slot);
        let header = create_header(Epoch(0), 11, 13);
        store.link_block(store.get_block().unwrap(), (&header).into());
        let header = create_header(Epoch(0), 20, 22);
        store.record_block((&header).into(), &header).unwrap();
        crate::flush_trust_files();
        let stored = network.file.read(&network.fixture.chain).unwrap().latest_block;
        assert_eq!(stored.unwrap().height.0, expected_height);
    }
}
