//! Restore certificates, and the plans that lead to them.

use std::sync::Arc;

use hinterland_types::testing::Fixture;
use hinterland_types::*;

use crate::receipts::create_block;

const NEXT_EPOCH: Epoch = Epoch(1_000);

/// Returns an empty child of `parent` that is `slot_count` slots later.
fn create_child(fixture: &Fixture, parent: BlockRef, slot_count: u64) -> BlockHeader {
    BlockHeader {
        epoch: fixture.chain.epoch(),
        height: parent.height.next(),
        slot: Slot(parent.slot.0 + slot_count),
        parent_id: parent.id,
        ..*create_block(fixture).0.header()
    }
}

/// Returns the first blocks of the epoch of `fixture`, ten slots apart.
fn create_branch<const LENGTH: usize>(fixture: &Fixture) -> [BlockHeader; LENGTH] {
    let mut parent = fixture.chain.start_block();
    [(); LENGTH].map(|()| {
        let header = create_child(fixture, parent, 10);
        parent = header.to_ref();
        header
    })
}

/// Returns a certificate of `header` that finalizes nothing.
fn certify_block(fixture: &Fixture, header: &BlockHeader, term: u64) -> QuorumCertificate {
    let view = View { term: Term(term), round: Round(1) };
    let genesis_qc = QuorumCertificate::for_genesis(&fixture.chain);
    fixture.certify(genesis_qc.create_vote_data(view, header.to_ref()))
}

fn remove_producer(fixture: &Fixture) -> Fixture {
    fixture.change_nodes(vec!["producer-1".parse().unwrap()], Vec::new())
}

fn list_proofs(chain: &Chain) -> Vec<Arc<EpochProof>> {
    chain.list_epoch_proofs(chain.epoch())
}

#[test]
fn both_kinds_of_proof_round_trip_and_a_change_keeps_its_released_forms() {
    let changed = remove_producer(&Fixture::default());
    let restored = changed.restore(changed.chain.start_block(), NEXT_EPOCH);
    let proofs = list_proofs(&restored.chain);
    assert_eq!(borsh::from_slice::<Vec<Arc<EpochProof>>>(&encode(&proofs)).unwrap(), proofs);
    let json = serde_json::to_value(&proofs).unwrap();
    assert_eq!(serde_json::from_value::<Vec<Arc<EpochProof>>>(json.clone()).unwrap(), proofs);

    let NodeChangeProof { change, finality_proof } = proofs[0].as_node_change().unwrap();
    assert_eq!(encode(&proofs[0]), encode(&(change, finality_proof)));
    assert_eq!(json[0], serde_json::json!({"change": change, "finality_proof": finality_proof}));
    let mut mixed = json[0].clone();
    mixed["restore"] = json[1]["restore"].clone();
    assert!(serde_json::from_value::<EpochProof>(mixed).is_err());
}

#[test]
fn restore_abandons_every_block_that_does_not_lead_to_its_start_block() {
    let fixture = Fixture::default();
    let [first, parent, start, later] = create_branch(&fixture);
    let parent_sibling = create_child(&fixture, first.to_ref(), 1);
    let start_sibling = create_child(&fixture, parent.to_ref(), 1);
    let mut restore = fixture.create_restore(start.to_ref(), NEXT_EPOCH);
    restore.ancestors = vec![parent.to_ref()];
    let certificate = fixture.certify_restore(restore);
    let chain = fixture.chain.with_epoch(&certificate).unwrap();

    let mut through_descendant = fixture.prove_header(later.clone());
    through_descendant.headers.push(start.clone());
    let by_commit_vote =
        FinalityProof { certificate: certificate.get_commit_certificate(), headers: vec![start] };
    let kept = [first, parent].map(|header| fixture.prove_header(header));
    for proof in kept.iter().chain([&through_descendant, &by_commit_vote]) {
        assert_eq!(proof.verify(&chain), Ok(proof.header()));
    }
    let expected = ProofError::Abandoned { next_epoch: NEXT_EPOCH, start_height: Height(3) };
    for header in [later, start_sibling, parent_sibling] {
        assert_eq!(fixture.prove_header(header).verify(&chain), Err(expected.clone()));
    }
}

#[test]
fn invalid_restore_certificate_is_refused() {
    let fixture = remove_producer(&Fixture::default());
    let [block] = create_branch(&fixture);
    let restore = fixture.create_restore(block.to_ref(), NEXT_EPOCH);
    let invalid_restores = [
        Restore { next_epoch: restore.epoch, ..restore.clone() },
        Restore { next_epoch: Epoch(u32::MAX), ..restore.clone() },
        Restore { epoch_start_id: block.compute_id(), ..restore.clone() },
        Restore { start_block: fixture.chain.genesis_block(), ..restore.clone() },
        Restore {
            ancestors: vec![BlockRef { height: Height(1), ..block.to_ref() }],
            ..restore.clone()
        },
    ];
    for restore in invalid_restores {
        let proof = fixture.certify_restore(restore);
        assert!(fixture.chain.with_epoch(&proof).is_err(), "{proof:?}");
    }
    let EpochProof::Restore(valid) = &*fixture.certify_restore(restore.clone()) else { panic!() };
    let commit_vote = restore.create_commit_vote(restore.epoch);
    for certificate in [
        RestoreCertificate { signatures: fixture.sign_aggregate(&restore, 2), ..valid.clone() },
        RestoreCertificate {
            commit_votes: fixture.sign_aggregate(&commit_vote, 2),
            ..valid.clone()
        },
        RestoreCertificate {
            restore: Restore { next_epoch: Epoch(9), ..restore },
            ..valid.clone()
        },
    ] {
        let result = fixture.chain.with_epoch(&Arc::new(EpochProof::Restore(certificate)));
        assert!(matches!(result, Err(ProofError::Certificate(_))), "{result:?}");
    }
}

#[test]
fn restore_that_goes_back_before_an_epoch_needs_an_import() {
    let fixture = Fixture::default();
    let abandoned = remove_producer(&fixture);
    let genesis_block = fixture.chain.genesis_block();
    let [first, second] = [500, 1_000].map(|epoch| fixture.restore(genesis_block, Epoch(epoch)));
    let (next_epoch, start_height) = (NEXT_EPOCH, Height(0));
    for earlier in [&abandoned, &first] {
        let error = earlier.chain.with_epochs(&list_proofs(&second.chain)).unwrap_err();
        assert_eq!(error, ProofError::UnimportedRestore { next_epoch, start_height });
        let expected = ProofError::Abandoned { next_epoch, start_height };
        assert_eq!(second.chain.with_epochs(&list_proofs(&earlier.chain)).unwrap_err(), expected);
        let [block] = create_branch(earlier);
        assert_eq!(second.chain.check_block(block.epoch, block.to_ref()), Err(expected.clone()));
        assert_eq!(earlier.prove_header(block).verify(&second.chain), Err(expected));
        for (own, other) in [(earlier, &second), (&second, earlier)] {
            let chain = own.chain.import_epochs(&list_proofs(&other.chain)).unwrap();
            assert_eq!(list_proofs(&chain), list_proofs(&second.chain));
        }
    }
    let forked = fixture.change_nodes(vec!["producer-2".parse().unwrap()], Vec::new());
    let error = abandoned.chain.import_epochs(&list_proofs(&forked.chain)).unwrap_err();
    assert_eq!(error, ProofError::ConflictingEpochEnd { epoch: Epoch(0) });
}

#[test]
fn epochs_continue_after_the_numbers_that_a_restore_skips() {
    let fixture = Fixture::default();
    let [block] = create_branch(&fixture);
    let restored = fixture.restore(block.to_ref(), Epoch(500)).restore(block.to_ref(), NEXT_EPOCH);
    let chain = remove_producer(&restored).chain;
    let epochs = Vec::from_iter(chain.iter_epochs().map(|chain| chain.epoch().0));
    assert_eq!(epochs, [0, 500, 1_000, 1_001]);
    assert!(chain.find_epoch(Epoch(1)).is_none());
    assert_eq!(chain.find_next_epoch(Epoch(1)).unwrap().epoch(), Epoch(500));
    assert_eq!(chain.list_proofs_after(Epoch(500)), list_proofs(&chain)[1..]);
    let find_child_epoch = |height| chain.find_child_epoch(Epoch(0), Height(height)).unwrap();
    assert_eq!([0, 1].map(|height| find_child_epoch(height).epoch()), [Epoch(0), NEXT_EPOCH]);
}

/// Returns a report of each node, which holds only genesis. Those of the validators come first.
fn create_reports(fixture: &Fixture) -> Vec<RestoreReport> {
    let nodes = fixture.chain.nodes().iter().map(|(node, _)| node);
    let create_report =
        |node| RestoreReport::new(&fixture.chain, node, Nonce::ZERO, None, &[], None);
    let mut reports = Vec::from_iter(nodes.map(create_report));
    reports.sort_by_key(|report| report.node.role != Role::Validator);
    reports
}

fn create_plan(fixture: &Fixture, reports: &[RestoreReport]) -> RestorePlan {
    create_plan_at(fixture, reports, NEXT_EPOCH.0.into())
}

fn create_plan_at(fixture: &Fixture, reports: &[RestoreReport], age_s: u64) -> RestorePlan {
    let now = Timestamp(fixture.chain.genesis().genesis_time_ms.0 + 1_000 * age_s);
    RestorePlan::new(&fixture.chain, reports.to_vec(), Vec::new(), now).unwrap()
}

fn sign_plan(
    fixture: &Fixture,
    plan: &RestorePlan,
    report: &RestoreReport,
    record: Option<&SafetyRecord>,
) -> Result<(RestoreSignature, SafetyRecord), RestorePlanError> {
    let keys = fixture.node_keys[&report.node].voting_key.as_slice();
    plan.sign(&fixture.chain, report, keys, record)
}

fn collect_signatures(fixture: &Fixture, plan: &RestorePlan) -> Vec<RestoreSignature> {
    let validators = plan.reports.iter().filter(|report| report.node.role == Role::Validator);
    validators.map(|report| sign_plan(fixture, plan, report, None).unwrap().0).collect()
}

#[test]
fn plan_selects_the_highest_view_that_a_node_can_rebuild() {
    let fixture = Fixture::default();
    let [first, second, third, lost] = create_branch(&fixture);
    let dead_parent = create_child(&fixture, first.to_ref(), 1);
    let dead_child = create_child(&fixture, dead_parent.to_ref(), 1);
    let dead_tip = create_child(&fixture, dead_child.to_ref(), 1);
    let mut reports = create_reports(&fixture);
    reports.iter_mut().for_each(|r| r.finalized = Some(fixture.prove_header(first.clone())));
    reports[0].locked_qc = Some(certify_block(&fixture, &dead_tip, 1));
    reports[0].unfinalized_headers = vec![dead_tip, dead_child, dead_parent];
    // One node has the lock, and another the blocks.
    reports[1].locked_qc = Some(certify_block(&fixture, &third, 2));
    reports[5].unfinalized_headers = vec![second.clone(), third.clone()];
    reports[2].locked_qc = Some(fixture.certify(VoteData {
        view: View { term: Term(3), round: Round(2) },
        justify_view: View { term: Term(3), round: Round(1) },
        justify_block: lost.to_ref(),
        ..certify_block(&fixture, &lost, 3).data
    }));
    reports[2].unfinalized_headers = vec![lost.clone()];
    let mut forged_qc = certify_block(&fixture, &second, 1);
    forged_qc.data.view.term = Term(9);
    reports[3].locked_qc = Some(forged_qc);

    let genesis_time = fixture.chain.genesis().genesis_time_ms;
    let result = RestorePlan::new(&fixture.chain, reports.clone(), Vec::new(), genesis_time);
    assert!(matches!(result, Err(RestorePlanError::ClockBehind { .. })));
    let plan = create_plan(&fixture, &reports);
    let selection = plan.evaluate(&fixture.chain).unwrap();
    let expected = fixture.create_restore(third.to_ref(), NEXT_EPOCH);
    assert_eq!(
        selection.restore,
        Restore { ancestors: vec![second.to_ref()], common_height: first.height, ..expected }
    );
    assert_eq!(selection.abandoned_blocks, [(reports[2].node, lost.to_ref())]);
    let chain = plan.certify(&fixture.chain, &collect_signatures(&fixture, &plan)).unwrap();
    assert_eq!((chain.epoch(), chain.start_block()), (NEXT_EPOCH, third.to_ref()));
}

/// Appends a block to `branch` for each of `slots`.
fn extend_branch(
    fixture: &Fixture,
    branch: &[FinalityProof],
    slots: impl IntoIterator<Item = u64>,
) -> Vec<FinalityProof> {
    let mut branch = branch.to_vec();
    for slot in slots {
        let parent =
            branch.last().map_or(fixture.chain.genesis_block(), |proof| proof.header().to_ref());
        branch.push(fixture.prove_header(create_child(fixture, parent, slot - parent.slot.0)));
    }
    branch
}

/// Lets `report` describe a node that holds `branch` from `first_height`.
fn set_branch(report: &mut RestoreReport, branch: &[FinalityProof], first_height: u64) {
    let read_proof = |Height(height)| {
        Ok::<_, ()>((height >= first_height).then(|| branch[height as usize - 1].clone()))
    };
    report.finalized = branch.last().cloned();
    report.outline = create_outline(branch.last().unwrap(), read_proof).unwrap();
}

/// The branch that remains is the longer one. A node has pruned its start, and another lags.
#[test]
fn restore_after_a_fork_abandons_exactly_the_other_branch() {
    let fixture = Fixture::default();
    let common = extend_branch(&fixture, &[], [1, 2, 5, 6, 7]);
    // Longer gaps follow the fork, so that only the other branch's report reveals it.
    let later_slots = || (1..=5).map(|index| 1_000 * index);
    for (kept_slots, dead_slots) in [(20..24, 8..11), (8..12, 20..23)] {
        let kept = extend_branch(&fixture, &common, kept_slots.chain(later_slots()));
        let dead = extend_branch(&fixture, &common, dead_slots);
        let mut reports = create_reports(&fixture);
        set_branch(&mut reports[0], &kept, 9);
        set_branch(&mut reports[1], &kept[..10], 1);
        set_branch(&mut reports[2], &dead, 1);
        let plan = create_plan_at(&fixture, &reports, 10_000);
        let selection = plan.evaluate(&fixture.chain).unwrap();
        assert_eq!(selection.restore.common_height, Height(5));
        assert_eq!(selection.abandoned_blocks, [(reports[2].node, dead[7].header().to_ref())]);
        let chain = plan.certify(&fixture.chain, &collect_signatures(&fixture, &plan)).unwrap();
        assert!(kept.iter().all(|proof| proof.verify(&chain).is_ok()));
        for proof in &dead[common.len()..] {
            assert!(matches!(proof.verify(&chain), Err(ProofError::Abandoned { .. })));
        }
    }
}

#[test]
fn restore_abandons_an_unreported_fork_in_a_recent_gap_and_ignores_a_forged_outline() {
    let fixture = Fixture::default();
    let common = extend_branch(&fixture, &[], 1..4);
    let [kept, dead] = [20..30, 4..8].map(|slots| extend_branch(&fixture, &common, slots));
    let mut reports = create_reports(&fixture);
    set_branch(&mut reports[0], &kept, 1);
    let select_restore =
        |reports: &[_]| create_plan(&fixture, reports).evaluate(&fixture.chain).unwrap().restore;
    let restore = select_restore(&reports);
    assert!(dead[3..].iter().all(|proof| restore.abandons_block(proof.header().to_ref())));

    reports[0].outline.iter_mut().for_each(|proof| proof.headers[0].attempt = 1);
    let restore = select_restore(&reports);
    assert!(!kept.iter().any(|proof| restore.abandons_block(proof.header().to_ref())));
}

#[test]
fn newer_backup_replaces_a_restore_whose_epoch_has_no_certificate() {
    let fixture = Fixture::default();
    let branch = extend_branch(&fixture, &[], 1..=5);
    let [start, newest] = [1, 4].map(|index| branch[index].header().to_ref());
    let restored = fixture.restore(start, Epoch(500));
    let certificate = restored.chain.start_proof().unwrap().get_commit_certificate();
    let mut reports = create_reports(&fixture);
    reports[0].epoch_proofs = list_proofs(&restored.chain);
    reports[0].finalized = Some(FinalityProof { certificate, ..branch[1].clone() });
    reports[0].locked_qc = Some(QuorumCertificate::for_genesis(&restored.chain));
    let select_start = |reports: &[_]| {
        let restore = create_plan(&fixture, reports).evaluate(&fixture.chain).unwrap().restore;
        (restore.epoch, restore.start_block)
    };
    set_branch(&mut reports[1], &branch[..2], 1);
    assert_eq!(select_start(&reports), (Epoch(500), start));
    set_branch(&mut reports[1], &branch, 1);
    assert_eq!(select_start(&reports), (Epoch(0), newest));
    let [child] = create_branch(&restored);
    reports[0].finalized = Some(restored.prove_header(child.clone()));
    assert_eq!(select_start(&reports), (Epoch(500), child.to_ref()));

    // Only another report proves the epoch of this lock.
    let grandchild = create_child(&restored, child.to_ref(), 1);
    reports[2].locked_qc = Some(certify_block(&restored, &grandchild, 1));
    reports[0].unfinalized_headers = vec![grandchild.clone()];
    assert_eq!(select_start(&reports), (Epoch(500), grandchild.to_ref()));
}

#[test]
fn plan_needs_every_node_and_exceeds_every_reported_epoch() {
    let fixture = Fixture::default();
    let now = fixture.chain.genesis().genesis_time_ms;
    let mut reports = create_reports(&fixture);
    let lost = reports.pop().unwrap().node;
    reports[0].signing_epoch = Epoch(70);
    let create = |lost_nodes| RestorePlan::new(&fixture.chain, reports.clone(), lost_nodes, now);
    let expected = RestorePlanError::MissingReports { epoch: Epoch(0), nodes: vec![lost] };
    assert_eq!(create(vec![]), Err(expected));
    let node = reports[0].node;
    assert_eq!(create(vec![lost, node]), Err(RestorePlanError::RepeatedNode { node }));
    let lost_nodes = vec![lost, node, reports[1].node];
    let result = RestorePlan::new(&fixture.chain, reports[2..].to_vec(), lost_nodes, now);
    assert!(matches!(result, Err(RestorePlanError::TooFewValidators { report_count: 2, .. })));
    let plan = create(vec![lost]).unwrap();
    assert!(plan.next_epoch > Epoch(71));
    let result = RestorePlan { next_epoch: Epoch(70), ..plan.clone() }.evaluate(&fixture.chain);
    assert!(matches!(result, Err(RestorePlanError::OutdatedPlan { .. })));
    let result = RestorePlan { next_epoch: Epoch(u32::MAX), ..plan }.evaluate(&fixture.chain);
    assert!(matches!(result, Err(RestorePlanError::InvalidProof(_))));
    let epoch = Epoch(u32::MAX / 2 - 2);
    reports[0].signing_epoch = epoch;
    let result = RestorePlan::new(&fixture.chain, reports, vec![lost], now);
    assert_eq!(result, Err(RestorePlanError::FutureEpoch { node, epoch }));
}

#[test]
fn validator_signs_only_a_plan_with_its_current_report() {
    let fixture = Fixture::default();
    let [block] = create_branch(&fixture);
    let mut reports = create_reports(&fixture);
    let locked_qc = certify_block(&fixture, &block, 1);
    let record = SafetyRecord { locked_qc, ..SafetyRecord::for_genesis(&fixture.chain) };
    let create_report = |nonce, record| {
        RestoreReport::new(&fixture.chain, "validator-0".parse().unwrap(), nonce, None, &[], record)
    };
    let unlocked_plan = create_plan(&fixture, &reports);
    reports[0] = create_report(Nonce::ZERO, Some(&record));
    let plan = create_plan(&fixture, &reports);
    let expected = Err(RestorePlanError::OutdatedReport { node: reports[0].node });
    assert_eq!(sign_plan(&fixture, &unlocked_plan, &reports[0], Some(&record)), expected);
    let restored_again = create_report(Nonce([1; 16]), Some(&record));
    assert_eq!(sign_plan(&fixture, &plan, &restored_again, Some(&record)), expected);

    let signed = sign_plan(&fixture, &plan, &reports[0], Some(&record)).unwrap();
    assert_eq!((signed.1.get_epoch(), &signed.1.locked_qc), (NEXT_EPOCH, &record.locked_qc));
    let report = create_report(Nonce::ZERO, Some(&signed.1));
    assert_eq!(sign_plan(&fixture, &plan, &report, Some(&signed.1)).as_ref(), Ok(&signed));
    let earlier_plan = RestorePlan { next_epoch: Epoch(999), ..plan };
    assert_eq!(sign_plan(&fixture, &earlier_plan, &report, Some(&signed.1)), expected);
}

#[test]
fn certificate_needs_valid_signatures_of_a_quorum() {
    let fixture = Fixture::default();
    let plan = create_plan(&fixture, &create_reports(&fixture));
    let mut signatures = collect_signatures(&fixture, &plan);
    assert!(plan.certify(&fixture.chain, &signatures[1..]).is_ok());
    let repeated = [0, 0, 1].map(|index| signatures[index].clone());
    let result = plan.certify(&fixture.chain, &repeated);
    assert!(matches!(result, Err(RestorePlanError::NoQuorum { .. })));
    signatures[0].restore_share = signatures[1].restore_share;
    let expected = RestorePlanError::InvalidSignature { node: signatures[0].node };
    assert_eq!(plan.certify(&fixture.chain, &signatures).unwrap_err(), expected);
}

#[test]
fn certified_change_of_the_nodes_is_finalized_before_the_restore() {
    let fixture = Fixture::default();
    let removed: NodeId = "validator-0".parse().unwrap();
    let change = NodeChange::new(Epoch(0), vec![removed], Vec::new());
    let [block] = create_branch(&fixture);
    let block = BlockHeader { node_change: Some(change.compute_digest()), ..block };
    let mut reports = create_reports(&fixture);
    reports[0].locked_qc = Some(certify_block(&fixture, &block, 1));
    (reports[0].unfinalized_headers, reports[0].node_changes) = (vec![block.clone()], vec![change]);
    let plan = create_plan(&fixture, &reports);
    let signatures = collect_signatures(&fixture, &plan);
    assert!(signatures[0].change_share.is_some() && signatures[0].restore_share.is_none());

    let chain = plan.certify(&fixture.chain, &signatures).unwrap();
    assert_eq!(Vec::from_iter(chain.iter_epochs().map(|chain| chain.epoch().0)), [0, 1, 1_000]);
    assert_eq!((chain.start_block(), chain.get_node(removed)), (block.to_ref(), None));
}

#[test]
fn signer_accepts_only_an_epoch_between_its_report_and_its_clock() {
    let fixture = Fixture::default();
    let mut reports = create_reports(&fixture);
    let get_time =
        |age_s: u64| Timestamp(fixture.chain.genesis().genesis_time_ms.0 + 1_000 * age_s);
    let accepts = |reports: &[_], planned_s| {
        let plan = create_plan_at(&fixture, reports, planned_s);
        plan.check_clock(&fixture.chain, get_time(100), get_time(200)).is_ok()
    };
    assert_eq!(
        [94, 95, 205, 206].map(|age_s| accepts(&reports, age_s)),
        [false, true, true, false]
    );
    // An earlier restore has had a fast clock.
    reports[0].signing_epoch = Epoch(5_000);
    assert_eq!([200, 5_003].map(|age_s| accepts(&reports, age_s)), [true, false]);
}

#[test]
fn blocks_above_a_gap_are_kept_if_other_nodes_hold_the_gap() {
    let fixture = Fixture::default();
    let branch = extend_branch(&fixture, &[], 1..=9);
    let create_run = |first_height, last_height: usize| BlockRun {
        first_height: Height(first_height),
        parent_id: branch[first_height as usize - 1].header().parent_id,
        last: branch[last_height - 1].clone(),
    };
    let mut reports = create_reports(&fixture);
    set_branch(&mut reports[0], &branch[..3], 1);
    reports[0].served.later_runs = vec![create_run(7, 9)];
    set_branch(&mut reports[1], &branch[..1], 1);
    for (first_height, expected) in [(5, 3), (4, 9)] {
        reports[1].served.later_runs = vec![create_run(first_height, 6)];
        let selection = create_plan(&fixture, &reports).evaluate(&fixture.chain).unwrap();
        assert_eq!(selection.restore.start_block.height, Height(expected));
        assert_eq!(selection.count_abandoned_blocks(Height(9)), 9 - expected);
        assert_eq!(selection.check_resumption(), Ok(()));
    }
}

#[test]
fn plan_cannot_resume_unless_every_node_can_obtain_the_start_block() {
    let fixture = Fixture::default();
    let branch = extend_branch(&fixture, &[], 1..=9);
    let check_resumption = |reports: &[_]| {
        create_plan(&fixture, reports).evaluate(&fixture.chain).unwrap().check_resumption()
    };
    let mut reports = create_reports(&fixture);
    let (holder, height) = (reports[0].node, Height(9));
    set_branch(&mut reports[0], &branch, 1);
    reports[0].served.least_peer_height = Height(5);
    set_branch(&mut reports[1], &branch[..4], 1);
    let Err(RestorePlanError::UnreachableStart { nodes, reachable_height, .. }) =
        check_resumption(&reports)
    else {
        panic!("no node has block 5");
    };
    assert!(nodes.len() == reports.len() - 1 && !nodes.contains(&holder));
    assert_eq!(reachable_height, Height(4));
    set_branch(&mut reports[1], &branch[..5], 1);
    assert_eq!(check_resumption(&reports), Ok(()));

    let mut reports = create_reports(&fixture);
    let holder = "archive-9".parse().unwrap();
    reports.push(RestoreReport { node: holder, ..reports[0].clone() });
    set_branch(reports.last_mut().unwrap(), &branch, 1);
    let expected = RestorePlanError::StartOutsideEpoch { holder, height, epoch: Epoch(0) };
    assert_eq!(check_resumption(&reports), Err(expected));
}

#[test]
fn release_is_undone_by_another_binary_or_on_request_unless_it_has_a_final_block() {
    let fixture = Fixture::default();
    let release = Release { protocol_version: Release::OWN.protocol_version + 1, ..Release::OWN };
    let change = NodeChange { release: Some(release), ..NodeChange::default() };
    let [last] = create_branch(&fixture);
    let last =
        fixture.prove_header(BlockHeader { node_change: Some(change.compute_digest()), ..last });
    let chain = fixture.chain.with_epoch(&EpochProof::for_change(change, last.clone()).into());
    let upgraded = Fixture { chain: chain.unwrap().into(), ..fixture.clone() };
    let [first] = create_branch(&upgraded);
    let mut reports = create_reports(&upgraded);
    for report in &mut reports {
        report.finalized = Some(last.clone());
        report.locked_qc = Some(QuorumCertificate::for_genesis(&upgraded.chain));
    }
    let select_start = |reports: &[RestoreReport], own_release| {
        let chain = Chain::clone(&fixture.chain).with_own_release(own_release).into();
        let plan = create_plan(&Fixture { chain, ..fixture.clone() }, reports);
        // The outcome does not depend on the binary that evaluates the plan.
        let selection = plan.evaluate(&fixture.chain).unwrap();
        let abandoned_count = selection.count_abandoned_blocks(Height(1));
        (selection.restore.start_block.height.0, selection.find_release(), abandoned_count)
    };
    // The block may have been final once three of four validators have locked it.
    for (index, abandoned_count) in [0, 0, 1].into_iter().enumerate() {
        reports[index].locked_qc = Some(certify_block(&upgraded, &first, 1));
        reports[index].unfinalized_headers = vec![first.clone()];
        assert_eq!(select_start(&reports, Release::OWN), (1, None, abandoned_count));
        assert_eq!(select_start(&reports, release), (2, Some(release), 0));
    }
    let undo_with_own_binary = |reports: &[RestoreReport]| {
        let chain = Chain::clone(&fixture.chain).with_own_release(release).into();
        let fixture = Fixture { chain, ..fixture.clone() };
        let mut plan = create_plan(&fixture, reports);
        plan.undo_release(&fixture.chain)?;
        Ok(plan.evaluate(&fixture.chain)?.restore.start_block.height)
    };
    assert_eq!(undo_with_own_binary(&reports), Ok(Height(1)));
    reports[3].finalized = Some(upgraded.prove_header(first));
    assert_eq!(undo_with_own_binary(&reports), Err(RestorePlanError::NoReleaseToUndo));
    assert_eq!(select_start(&reports, Release::OWN), (2, Some(release), 0));
}

#[test]
fn approval_covers_the_optional_fields_and_a_plan_without_them_keeps_its_released_forms() {
    let fixture = Fixture::default();
    let plan = create_plan(&fixture, &create_reports(&fixture));
    assert_eq!(encode(&plan), encode(&(plan.next_epoch, &plan.lost_nodes, &plan.reports)));
    let json = serde_json::to_string(&plan).unwrap();
    assert!(!json.contains("served") && !json.contains("undoes_release"), "{json}");
    assert_eq!(serde_json::from_str::<RestorePlan>(&json).unwrap(), plan);
    let mut altered = [RestorePlan { undoes_release: true, ..plan.clone() }, plan.clone()];
    altered[1].reports[2].served.least_peer_height = Height(1);
    assert!(altered.iter().all(|other| encode(other) != encode(&plan)));
}
