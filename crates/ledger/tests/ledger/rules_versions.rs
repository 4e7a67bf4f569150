//! The activation of a rules version.

use hinterland_ledger::{
    ExecutionError, Finalization, InvalidBlock, SnapshotError, SnapshotImporter,
};
use hinterland_types::*;

use crate::harness::{AGENT, Harness};
use crate::snapshots::{export_snapshot, import_snapshot};

/// Returns a harness whose producer has built a block with settled and pending trades under
/// version 1.
fn start_version_1_chain() -> (Harness, Finalization) {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V1);
    let batches = [(AGENT, "t"), (0, "p")]
        .map(|(signer, prefix)| harness.sign_batches(signer, 9, &harness.create_trades(prefix, 3)));
    let finalization = harness.append_block(1, &batches.concat());
    (harness, finalization)
}

fn list_versions(harness: &Harness) -> [RulesVersion; 3] {
    [&harness.producer, &harness.validator, &harness.follower]
        .map(|ledger| ledger.get_view().rules_version())
}

#[test]
fn new_chain_has_the_latest_version_from_its_first_block() {
    let mut harness = Harness::default();
    harness.append_block(1, &[]);
    assert_eq!(list_versions(&harness), [RulesVersion::LATEST; 3]);
}

#[test]
fn first_block_of_an_upgraded_producer_activates_the_latest_version() {
    let (mut harness, _) = start_version_1_chain();
    assert_eq!(list_versions(&harness), [RulesVersion::V1; 3]);
    harness.producer.set_build_version(RulesVersion::LATEST);
    let trade = harness.fixture.create_trade("p0", 0, 1);
    assert_eq!(harness.submit_confirmations(2, &[(1, &trade)]), [Outcome::Settled]);
    assert_eq!(list_versions(&harness), [RulesVersion::LATEST; 3]);
}

#[test]
fn block_with_a_lower_version_than_its_parent_is_invalid() {
    let mut old_harness = Harness::default();
    old_harness.producer.set_build_version(RulesVersion::V1);
    old_harness.append_block(1, &[]);
    let Finalization { block, tree, .. } = old_harness.append_block(2, &[]);
    // The two chains differ only in their version.
    let mut harness = Harness::default();
    let parent_id = harness.append_block(1, &[]).block.id();
    let header = BlockHeader { parent_id, ..block.header().clone() };
    let block = harness.fixture.sign_block(header, Vec::new());
    let error = harness.validator.replay_block(&block).unwrap_err();
    assert!(matches!(
        error,
        ExecutionError::Invalid(InvalidBlock::WrongHeaderField { field: "state_root", .. })
    ));
    assert_eq!(harness.follower.apply_block(&block, tree.results().clone()), Err(error));

    harness.producer.set_build_version(RulesVersion::V1);
    assert_eq!(harness.append_block(2, &[]).view.rules_version(), RulesVersion::LATEST);
}

#[test]
fn snapshot_keeps_its_version_and_a_manifest_of_format_3_has_version_1() {
    let (mut harness, Finalization { block, view, .. }) = start_version_1_chain();
    let mut snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    harness.producer.set_build_version(RulesVersion::LATEST);
    let next = harness.append_block(2, &[]);
    for format_version in [5, 4, 3] {
        convert_manifest(&mut snapshot[0], format_version);
        let mut ledger = import_snapshot(&harness, block.header(), &snapshot).unwrap();
        assert_eq!(ledger.get_view().rules_version(), RulesVersion::V1);
        assert_eq!(ledger.replay_block(&next.block), Ok(()));
    }

    let mut snapshot = export_snapshot(&harness, (&next.view, next.block.header()), Height(0));
    let ledger = import_snapshot(&harness, next.block.header(), &snapshot).unwrap();
    assert_eq!(ledger.get_view().rules_version(), RulesVersion::LATEST);
    let member_heads_root = [Some(Hash::ZERO)];
    let coverage = next.view.prove_heads(testing::get_utility_name(0)).unwrap().coverage;
    let clearing_fields = (ClearingTerms::default(), &member_heads_root[..], [0u32; 2], Height(0));
    let tail_length =
        encode(&(Some(coverage), &member_heads_root[..], [0u32; 2], clearing_fields, None::<u8>))
            .len();
    let format_4_length = snapshot[0].len() - tail_length;
    snapshot[0].truncate(format_4_length);
    snapshot[0][0] = 4;
    let result = import_snapshot(&harness, next.block.header(), &snapshot);
    assert_eq!(result.err(), Some(SnapshotError::MalformedManifest));
}

#[test]
fn manifest_of_version_3_that_is_cut_to_format_3_has_a_wrong_state_root() {
    let (mut harness, _) = start_version_1_chain();
    harness.producer.set_build_version(RulesVersion::V3);
    let Finalization { block, view, .. } = harness.append_block(2, &[]);
    let mut snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    [4, 3].into_iter().for_each(|version| convert_manifest(&mut snapshot[0], version));
    let result = import_snapshot(&harness, block.header(), &snapshot);
    assert!(matches!(result, Err(SnapshotError::WrongStateRoot { .. })));
}

/// Removes the empty fields that the format after `format_version` appends.
fn convert_manifest(manifest: &mut Vec<u8>, format_version: u8) {
    let empty_list = Vec::<u8>::new;
    let later_fields = match format_version {
        3 => encode(&(RulesVersion::V1, empty_list(), empty_list(), None::<u8>)),
        4 => encode(&(
            None::<u8>,
            [0u32; 3],
            ClearingTerms::default(),
            [0u32; 3],
            Height(0),
            None::<u8>,
        )),
        _ => Vec::new(),
    };
    manifest[0] = format_version;
    manifest.truncate(manifest.len() - later_fields.len());
}

#[test]
fn version_1_has_no_expiry_hold() {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V1);
    harness.submit_confirmations(1, &[(0, &harness.fixture.create_trade("a", 0, 1))]);
    let slot = crate::harness::GATE_SLOT;
    let extension = harness.wrap_actions(slot, &[harness.create_extension(slot + 9)]);
    assert_eq!(harness.append_block(slot, &extension).tree.results().expired.len(), 1);
}

#[test]
fn a_manifest_of_version_1_with_mismatches_is_malformed() {
    let (harness, Finalization { block, view, .. }) = start_version_1_chain();
    let mut manifest = export_snapshot(&harness, (&view, block.header()), Height(0)).remove(0);
    convert_manifest(&mut manifest, 4);
    let encode_tail =
        |mismatches: &[Option<Hash>]| encode(&(mismatches, Vec::<u8>::new(), None::<u8>));
    manifest.truncate(manifest.len() - encode_tail(&[]).len());
    manifest.extend(encode_tail(&[Some(Hash([1; 32]))]));
    let importer =
        SnapshotImporter::new(harness.fixture.chain, block.header(), Height(0), &manifest);
    assert_eq!(importer.err(), Some(SnapshotError::MalformedManifest));
}
