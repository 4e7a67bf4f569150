use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;

use super::*;

/// Returns a receipt at `height`. All such receipts have one identity.
fn create_receipt(fixture: &Fixture, height: u64) -> Receipt {
    let trade = Trade { quantity_mwh: Quantity(height as i64), ..fixture.create_trade("a", 0, 1) };
    let batches = vec![fixture.sign_batch(parse_name("exchange"), Slot(height), vec![trade])];
    let results = Arc::new(fixture.create_results(vec![Outcome::Settled]));
    let tree = ResultTree::new(fixture.chain.genesis_directory(), &batches, results);
    let header = BlockHeader {
        epoch: fixture.chain.epoch(),
        height: Height(height),
        slot: Slot(height),
        parent_id: fixture.chain.genesis_block().id,
        producer: ProducerIndex(0),
        attempt: 0,
        confirmation_count: 1,
        trade_count: 1,
        leaf_count: tree.leaf_count(),
        payload_root: compute_payload_root(&batches),
        results_root: tree.root(),
        state_root: Hash([9; 32]),
        node_change: None,
    };
    let proof = fixture.prove_finality(&fixture.sign_block(header, batches));
    tree.prove_participant(0, proof).verify(&fixture.chain).unwrap().create_receipt(0)
}

#[test]
fn a_reused_identity_never_replaces_a_receipt() {
    let fixture = Fixture::default();
    let directory = tempfile::tempdir().unwrap();
    let verifier = ReceiptVerifier::new(Arc::clone(&fixture.chain)).unwrap();
    let receipts = [1, 2, 3].map(|height| create_receipt(&fixture, height));
    let save = |receipt| verifier.save_in_directory(directory.path(), receipt).unwrap();
    let paths = receipts.each_ref().map(save);
    assert_eq!(receipts.each_ref().map(save), paths);

    let error = verifier.save_receipt(&paths[0], &receipts[1]).unwrap_err().to_string();
    assert!(error.contains("holds the receipt of another trade"), "{error}");
    for (path, expected) in paths.iter().zip(&receipts) {
        let actual: Receipt = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        assert_eq!(&actual, expected);
    }
}

#[test]
fn an_existing_receipt_is_locked_through_a_descriptor_for_writing() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "ab").unwrap();
    open_for_locking(file.path()).unwrap().write_all(b"c").unwrap();
    assert_eq!(fs::read(&file).unwrap(), b"cb");
}

#[test]
fn a_receipt_that_another_process_is_writing_is_not_replaced() {
    let fixture = Fixture::default();
    let directory = tempfile::tempdir().unwrap();
    let verifier = ReceiptVerifier::new(Arc::clone(&fixture.chain)).unwrap();
    let receipts = [1, 2].map(|height| create_receipt(&fixture, height));
    let save = |receipt| verifier.save_in_directory(directory.path(), receipt).unwrap();
    let first_path = save(&receipts[0]);
    let text = fs::read(&first_path).unwrap();
    let mut file = File::create(&first_path).unwrap();
    file.lock().unwrap();
    let second_path = std::thread::scope(|scope| {
        let writer = scope.spawn(|| save(&receipts[1]));
        std::thread::sleep(std::time::Duration::from_millis(200));
        file.write_all(&text).unwrap();
        drop(file);
        writer.join().unwrap()
    });
    assert_ne!(second_path, first_path);
    assert_eq!(fs::read(first_path).unwrap(), text);
}

/// Returns whether each of `receipts` is valid in one run of a verifier that trusts `chain`.
fn verify_together(chain: &Arc<Chain>, receipts: [&Receipt; 2]) -> [bool; 2] {
    let mut verifier = ReceiptVerifier::new(chain.clone()).unwrap();
    let files = receipts.map(|receipt| serde_json::to_vec(receipt).unwrap());
    verifier.select_epochs(&files.each_ref().map(|bytes| parse_epoch_proofs(bytes)));
    files.map(|bytes| verifier.verify_json(&bytes).is_ok())
}

#[test]
fn receipt_of_an_abandoned_epoch_is_invalid_in_either_order() {
    let fixture = Fixture::default();
    let changed = fixture.change_nodes(vec![NodeId::new(Role::Producer, 1)], vec![]);
    let restored = fixture.restore(fixture.chain.genesis_block(), Epoch(1_000));
    let [abandoned, kept] = [&changed, &restored].map(|fixture| create_receipt(fixture, 5));
    assert_eq!(verify_together(&fixture.chain, [&abandoned, &abandoned]), [true, true]);
    assert_eq!(verify_together(&fixture.chain, [&abandoned, &kept]), [false, true]);
    assert_eq!(verify_together(&fixture.chain, [&kept, &abandoned]), [true, false]);

    let directory = tempfile::tempdir().unwrap();
    let file = hinterland_trust::TrustFile::new(directory.path().join("trust.json"));
    file.import(&changed.chain).unwrap();
    let trusting = Arc::new(Chain::clone(&fixture.chain).with_trust_file(file.path().into()));
    assert_eq!(verify_together(&trusting, [&abandoned, &kept]), [false, false]);
}

#[test]
fn receipts_that_end_one_epoch_differently_are_both_invalid() {
    let fixture = Fixture::default();
    let [first, second] = [1, 2].map(|index| {
        create_receipt(&fixture.change_nodes(vec![NodeId::new(Role::Producer, index)], vec![]), 5)
    });
    assert_eq!(verify_together(&fixture.chain, [&first, &second]), [false, false]);
}
