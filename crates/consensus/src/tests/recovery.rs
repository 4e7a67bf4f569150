//! Recovery certificates, and their collection by a leader.

use hinterland_types::NodeState;

use super::harness::*;

fn is_accepted(node: NodeId, certificate: RecoveryCertificate) -> bool {
    let mut node = TestNode::start(node, |_| {});
    node.deliver_message(
        NodeId::new(Role::Leader, 1),
        Message::RecoveryCertificate(certificate.into()),
    );
    node.get_status().state != NodeState::Recovering
}

#[test]
fn recovery_needs_the_statuses_of_a_quorum_that_includes_the_node_at_most_once() {
    for (node, signers, expected) in [
        (VALIDATOR, &[1, 2][..], true),
        (VALIDATOR, &[1], false),
        (VALIDATOR, &[0, 1], false),
        (VALIDATOR, &[0, 1, 2], true),
        (PRODUCER, &[1, 2], false),
        (PRODUCER, &[1, 2, 3], true),
    ] {
        let certificate = create_recovery_certificate(node, NONCE, signers);
        assert_eq!(is_accepted(node, certificate), expected, "{node} with signers {signers:?}");
    }
}

#[test]
fn statuses_for_a_stale_nonce_or_another_node_are_refused() {
    let stale_nonce = Nonce([1; _]);
    for (node, nonce) in [(VALIDATOR, stale_nonce), (PRODUCER, NONCE)] {
        let certificate = create_recovery_certificate(node, nonce, &[1, 2, 3]);
        assert!(!is_accepted(VALIDATOR, certificate.clone()));
        assert!(!is_accepted(VALIDATOR, RecoveryCertificate { nonce: NONCE, ..certificate }));
    }
}

#[test]
fn repeated_statuses_count_once() {
    let mut certificate = create_recovery_certificate(VALIDATOR, NONCE, &[1]);
    certificate.statuses.push(certificate.statuses[0].clone());
    assert!(!is_accepted(VALIDATOR, certificate));
}

#[test]
fn certificate_must_contain_a_qc_of_the_highest_reported_view() {
    let high_qc = FIXTURE.prove_finality(&build_block(0)).certificate;
    let nonce_root =
        merkle::MerkleTree::new(vec![crate::replica::hash_nonce(PRODUCER, NONCE)]).root();
    let data = StatusData { epoch: Epoch(0), nonce_root, high_view: high_qc.view() };
    let statuses = vec![(data.high_view, FIXTURE.sign_aggregate(&data, 3))];
    let certificate = create_recovery_certificate(PRODUCER, NONCE, &[0]);
    let without_qc = RecoveryCertificate { statuses, ..certificate };
    assert!(!is_accepted(PRODUCER, without_qc.clone()));
    let progress = create_progress(high_qc);
    assert!(is_accepted(PRODUCER, RecoveryCertificate { progress, ..without_qc }));
}

#[test]
fn validator_without_a_record_signs_no_status() {
    let mut validator = TestNode::start(VALIDATOR, |setup| setup.safety_record = None);
    let request = Message::StatusRequest { nonce_root: Hash::ZERO, high_view: View::default() };
    validator.deliver_message(LEADER, request);
    assert_eq!(validator.count_sent(|message| matches!(message, Message::Status(_))), 0);
}

#[test]
fn peer_that_keeps_sending_new_nonces_does_not_starve_recovery() {
    let mut leader = TestNode::start_recovered(NodeId::new(Role::Leader, 1));
    leader.deliver_message(PRODUCER, Message::RecoveryRequest(NONCE));
    leader.advance_time_ms(150);
    for round in 0..10 {
        let find_root = |(_, message): &(_, Message)| match *message {
            Message::StatusRequest { nonce_root, .. } => Some(nonce_root),
            _ => None,
        };
        let nonce_root = leader.sent_messages.iter().rev().find_map(find_root).unwrap();
        leader
            .deliver_message(ValidatorIndex(3).into(), Message::RecoveryRequest(Nonce([round; _])));
        // One round trip at the largest delay.
        leader.advance_time_ms(100);
        let data = StatusData { epoch: Epoch(0), nonce_root, high_view: View::default() };
        for index in 0..3 {
            let share = FIXTURE.chain.sign_share(get_voting_key(index), &data);
            let status =
                Status { nonce_root, share, progress: create_progress(create_genesis_qc()) };
            leader.deliver_message(ValidatorIndex(index).into(), Message::Status(status.into()));
        }
    }
    let is_answer = |(recipients, message): &(Vec<_>, _)| {
        *recipients == [PRODUCER] && matches!(message, Message::RecoveryCertificate(_))
    };
    assert!(leader.sent_messages.iter().any(is_answer));
}

#[test]
fn member_without_its_keys_is_syncing_and_refuses_batches() {
    for id in [VALIDATOR, PRODUCER, LEADER] {
        let mut node = TestNode::start_recovered(id);
        node.deliver_event(Event::KeysLoaded(NodeKeys::from_seeds(id.role, || Hash::ZERO).into()));
        assert_eq!(node.get_status().state, NodeState::Syncing, "{id}");
        if id == PRODUCER {
            let (action, slot) = (AdminAction::SetNetworkDelay { network_delay_ms: 60 }, Slot(4));
            let batch = Batch::from_transaction(FIXTURE.sign_transaction(action, slot), slot);
            assert_eq!(node.submit_batch(batch.unwrap().into()), Err(SubmissionError::Syncing));
        }
        node.deliver_event(Event::KeysLoaded(FIXTURE.node_keys[&id].clone().into()));
        assert!(node.get_status().state.may_answer_reads(), "{id}");
    }
}

/// A backup with a lock on blocks that no backup holds would halt a restored network.
#[test]
fn validator_stores_the_recovered_lock_only_with_its_blocks() {
    let chain = build_chain(5, 0);
    let high_qc = chain[4].proof.certificate.clone();
    let mut validator = TestNode::start(VALIDATOR, |setup| setup.safety_record = None);
    let progress = create_progress(high_qc.clone());
    let certificate =
        RecoveryCertificate { progress, ..create_recovery_certificate(VALIDATOR, NONCE, &[1, 2]) };
    validator.deliver_message(LEADER, Message::RecoveryCertificate(certificate.into()));
    let has_durable_record = |validator: &mut TestNode| {
        let request = Message::StatusRequest { nonce_root: Hash::ZERO, high_view: high_qc.view() };
        validator.deliver_message(LEADER, request);
        validator.count_sent(|message| matches!(message, Message::Status(_))) > 0
    };
    assert!(!has_durable_record(&mut validator));
    validator.advance_time_ms(1_000);
    validator.serve_blocks(&chain);
    assert!(has_durable_record(&mut validator));
}

fn assert_stores_descendants_first(node: &TestNode) {
    let mut descendant_count = 0;
    for (proof, block_count) in &node.stored_proofs {
        let stored_ids = &node.stored_block_ids[..*block_count];
        let ids = proof.headers.iter().map(BlockHeader::compute_id);
        let own_id = proof.header().compute_id();
        for id in ids.chain([proof.certificate.block().id]).filter(|&id| id != own_id) {
            assert!(stored_ids.contains(&id), "a backup can end before a block that it names");
            descendant_count += 1;
        }
    }
    assert!(descendant_count > 0);
}

/// Returns a certificate that finalizes the last but one block of `chain`, and certifies the last.
fn certify_last_block(chain: &[FinalizedBlock]) -> QuorumCertificate {
    let [.., parent, last] = chain else { panic!("chain must have two blocks") };
    let justify = &parent.proof.certificate;
    FIXTURE.certify(create_vote_data(justify.view().round.0 + 1, last.block.to_ref(), justify))
}

#[test]
fn node_that_replays_several_final_blocks_stores_them_before_the_first_proof() {
    let chain = build_chain(4, 0);
    let mut node = TestNode::start_recovered(VALIDATOR);
    node.deliver_message(
        LEADER,
        Message::Progress(create_progress(certify_last_block(&chain)).into()),
    );
    for finalized in chain.iter().rev() {
        node.deliver_message(LEADER, Message::Block(finalized.block.clone()));
    }
    assert_eq!(node.get_status().finalized_height, Height(3));
    assert_stores_descendants_first(&node);
}

/// Returns a node that has fetched eight blocks. The proofs from `first_index` to index 4 name the
/// blocks up to index 5.
fn fetch_blocks_with_later_proof(first_index: usize) -> TestNode {
    let mut chain = build_chain(8, 0);
    let certificate = certify_last_block(&chain[..6]);
    for index in first_index..5 {
        let headers = chain[index..5].iter().rev().map(|later| later.block.header().clone());
        chain[index].proof =
            FinalityProof { certificate: certificate.clone(), headers: headers.collect() };
    }
    let mut node = TestNode::start_recovered(VALIDATOR);
    let progress = create_progress(chain[7].proof.certificate.clone());
    node.deliver_message(LEADER, Message::Progress(progress.into()));
    node.serve_blocks(&chain);
    assert_eq!(node.get_status().finalized_height, Height(8));
    node
}

#[test]
fn node_stores_the_fetched_blocks_that_a_proof_names_before_that_proof() {
    assert_stores_descendants_first(&fetch_blocks_with_later_proof(2));
}
