use std::fs;
use std::sync::Arc;

use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::{BlockId, BlockRef, Epoch, Hash, Height, Slot};
use tempfile::TempDir;

use crate::*;

fn create_block(epoch: u32, height: u64, slot: u64) -> TrustedBlock {
    let id = BlockId(Hash::of_value("test", &(epoch, height, slot)).0);
    TrustedBlock { epoch: Epoch(epoch), height: Height(height), slot: Slot(slot), id }
}

fn restore(fixture: &Fixture, height: u64, next_epoch: u32) -> Fixture {
    let TrustedBlock { height, slot, id, .. } = create_block(0, height, height);
    fixture.restore(BlockRef { height, slot, id }, Epoch(next_epoch))
}

fn create_state(fixture: &Fixture, block: TrustedBlock) -> TrustState {
    TrustState { chain: fixture.chain.clone(), latest_block: Some(block) }
}

fn create_file() -> (Fixture, TempDir, TrustFile) {
    let directory = TempDir::new().unwrap();
    let file = TrustFile::new(directory.path().join("trust.json"));
    (Fixture::new(&FixtureConfig::default()), directory, file)
}

/// Merges a state whose block descends from that of the file.
fn merge_linked(file: &TrustFile, state: &TrustState) -> Result<TrustState, TrustError> {
    file.merge(state, |_| true)
}

#[track_caller]
fn get_contradiction<T: std::fmt::Debug>(result: Result<T, TrustError>) -> Contradiction {
    match result {
        Err(TrustError::Contradiction { contradiction, .. }) => contradiction,
        other => panic!("expected a contradiction: {other:?}"),
    }
}

#[test]
fn concurrent_merges_keep_the_certificate_and_the_highest_block() {
    let (fixture, _directory, file) = create_file();
    let restored = restore(&fixture, 50, 1_000);
    let latest = create_block(1_000, 60, 900);
    let mut states = Vec::from_iter((1..9).map(|h| create_state(&fixture, create_block(0, h, h))));
    states.insert(4, create_state(&restored, latest));
    std::thread::scope(|scope| {
        for state in &states {
            scope.spawn(|| merge_linked(&file, state).unwrap());
        }
    });
    let state = file.read(&fixture.chain).unwrap();
    assert_eq!((state.chain.epoch(), state.latest_block), (Epoch(1_000), Some(latest)));
}

#[test]
fn restore_that_abandons_the_block_needs_an_import() {
    let (fixture, _directory, file) = create_file();
    let abandoned = create_state(&fixture, create_block(0, 51, 51));
    merge_linked(&file, &abandoned).unwrap();
    let restored = TrustState::new(restore(&fixture, 50, 1_000).chain);
    let start_height = Height(50);
    let expected = Contradiction::UnimportedRestore { start_height };
    assert_eq!(get_contradiction(merge_linked(&file, &restored)), expected);

    let Import { state, backup, .. } = file.import(&restored.chain).unwrap();
    assert_eq!(state.latest_block.unwrap().height, start_height);
    let backup = TrustFile::new(backup.unwrap()).read(&fixture.chain).unwrap();
    assert_eq!(backup.latest_block, abandoned.latest_block);
    // A process that still runs on the abandoned branch cannot write it back.
    let expected = Contradiction::AbandonedBranch { start_height };
    assert_eq!(get_contradiction(merge_linked(&file, &abandoned)), expected);
}

#[test]
fn import_replaces_abandoned_epochs_and_never_undoes_a_later_restore() {
    let (fixture, _directory, file) = create_file();
    let [first, second] = [(60, 1_000), (50, 2_000)].map(|(h, epoch)| restore(&fixture, h, epoch));
    merge_linked(&file, &create_state(&first, create_block(1_000, 70, 1_500))).unwrap();
    let start_height = Height(50);
    let result = merge_linked(&file, &TrustState::new(second.chain.clone()));
    assert_eq!(get_contradiction(result), Contradiction::UnimportedRestore { start_height });

    file.import(&second.chain).unwrap();
    let latest = create_block(2_000, 55, 2_500);
    merge_linked(&file, &create_state(&second, latest)).unwrap();
    let expected = Contradiction::AbandonedBranch { start_height };
    assert_eq!(get_contradiction(file.import(&first.chain)), expected);
    for chain in [&second.chain, &fixture.chain] {
        let Import { state, backup, .. } = file.import(chain).unwrap();
        assert_eq!((state.chain.epoch(), state.latest_block), (Epoch(2_000), Some(latest)));
        assert_eq!(backup, None);
    }
}

#[test]
fn only_a_block_that_cannot_be_on_the_same_branch_is_a_fork() {
    let state = create_state(&create_file().0, create_block(0, 50, 60));
    for (height, slot) in [(50, 60), (49, 59), (10, 10), (51, 61), (60, 900)] {
        assert_eq!(state.check_block(create_block(0, height, slot)), Ok(()));
    }
    for (height, slot) in [(50, 61), (49, 900), (40, 55), (60, 65)] {
        let result = state.check_block(create_block(0, height, slot));
        assert!(matches!(result, Err(Contradiction::Fork { .. })), "{height}, {slot}");
    }
}

#[test]
fn invalid_file_is_refused_and_kept() {
    let (fixture, _directory, file) = create_file();
    let state = TrustState::new(restore(&fixture, 50, 1_000).chain);
    merge_linked(&file, &state).unwrap();
    let text = fs::read_to_string(file.path()).unwrap();
    let chain_id = fixture.chain.id().to_string();
    for invalid in [
        text[..text.len() / 2].to_owned(),
        text.replace("\"next_epoch\":1000", "\"next_epoch\":1001"),
        text.replacen(&chain_id, &"0".repeat(64), 1),
    ] {
        fs::write(file.path(), &invalid).unwrap();
        assert!(matches!(merge_linked(&file, &state), Err(TrustError::Invalid { .. })));
        assert_eq!(fs::read_to_string(file.path()).unwrap(), invalid);
    }
}

#[test]
fn reading_creates_no_file() {
    let (fixture, directory, file) = create_file();
    let chain = Arc::new((*fixture.chain).clone().with_trust_file(file.path().into()));
    assert_eq!(read_trust_state(&chain).unwrap().latest_block, None);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn symbolic_link_stays_and_its_target_is_written() {
    let (fixture, directory, target) = create_file();
    let link = TrustFile::new(directory.path().join("link.json"));
    std::os::unix::fs::symlink("trust.json", link.path()).unwrap();
    for height in [1, 2] {
        let block = create_block(0, height, height);
        merge_linked(&link, &create_state(&fixture, block)).unwrap();
        assert_eq!(target.read(&fixture.chain).unwrap().latest_block, Some(block));
    }
    assert!(link.path().is_symlink());
    assert!(!link.path().with_added_extension("lock").exists(), "the target has the only lock");
}

#[test]
fn holder_of_the_lock_blocks_no_writer_and_erases_no_evidence() {
    let (fixture, _directory, file) = create_file();
    let lock = fs::File::create(file.path().with_added_extension("lock")).unwrap();
    lock.lock().unwrap();
    file.rewrite(&fixture.chain).unwrap();
    let [older, newer, other] =
        [5, 10, 20].map(|height| create_state(&fixture, create_block(0, height, height)));
    merge_linked(&file, &newer).unwrap();
    // The holder continues with the state that it had before its pause.
    fs::write(file.path(), encode_state(&older)).unwrap();
    assert_eq!(file.read(&fixture.chain).unwrap().latest_block, newer.latest_block);

    lock.unlock().unwrap();
    file.merge(&other, |block| Some(block) == older.latest_block).unwrap();
    assert_eq!(file.list_deferred_paths(), Vec::<std::path::PathBuf>::new());
    assert_eq!(fs::read_to_string(file.path()).unwrap(), encode_state(&newer));
}
