//! One attack per safety rule, by an adversary that holds every leader and producer key and decides
//! which validator sees which message. `scripts/check-mutations` removes each rule and expects the
//! checker to report a violation in its test.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{Message, Progress, Proposal};
use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_simulator::{Cluster, ClusterConfig, Partition, Violation};
use hinterland_types::*;

type TestResult<T = ()> = Result<T, Violation>;

const LEADER: NodeId = NodeId::new(Role::Leader, 0);
const PRODUCER: NodeId = NodeId::new(Role::Producer, 0);

fn validator(index: u16) -> NodeId {
    NodeId::new(Role::Validator, index)
}

#[derive(Default)]
struct NetworkState {
    votes: Vec<(NodeId, Arc<Vote>)>,
    /// The validators whose statuses are dropped.
    muted_validators: Vec<NodeId>,
}

/// Controls a cluster of four validators. Only recovery messages pass without its action.
struct Adversary {
    cluster: Cluster,
    network: Rc<RefCell<NetworkState>>,
    /// The validator whose key the adversary holds.
    byzantine_validator: Option<NodeId>,
}

impl Adversary {
    /// Also returns X and Y, two valid children of the genesis block, and the genesis certificate.
    fn start(
        byzantine_validator: Option<NodeId>,
    ) -> TestResult<(Self, Arc<Block>, Arc<Block>, QuorumCertificate)> {
        let scripted_nodes = [LEADER, PRODUCER].into_iter().chain(byzantine_validator).collect();
        let config = ClusterConfig { leader_count: 1, producer_count: 1, ..Default::default() };
        let mut cluster = Cluster::new(ClusterConfig { scripted_nodes, ..config });
        let network = Rc::new(RefCell::new(NetworkState::default()));
        let shared_network = network.clone();
        cluster.set_interceptor(move |envelope| {
            let mut network = shared_network.borrow_mut();
            let is_delivered = match envelope.message {
                Message::Vote(vote) => {
                    network.votes.push((envelope.sender, vote.clone()));
                    false
                }
                Message::Status(_) => !network.muted_validators.contains(&envelope.sender),
                Message::RecoveryRequest(_)
                | Message::StatusRequest { .. }
                | Message::RecoveryCertificate(_) => true,
                _ => false,
            };
            is_delivered.then_some(Duration::ZERO)
        });
        cluster.run_for_ms(1_500)?;

        let [x, y] = [0, 1].map(|attempt| build_block(&cluster, None, Slot(3), attempt));
        let genesis_qc = QuorumCertificate::for_genesis(cluster.chain());
        Ok((Self { cluster, network, byzantine_validator }, x, y, genesis_qc))
    }

    /// Proposes `block` to `voters`, and returns the certificate if a quorum votes.
    fn propose_block(
        &mut self,
        round: u64,
        block: &Arc<Block>,
        justify: &QuorumCertificate,
        voters: &[u16],
    ) -> TestResult<Option<QuorumCertificate>> {
        self.propose_data(create_vote_data(round, block, justify), block, justify, voters)
    }

    fn propose_data(
        &mut self,
        data: VoteData,
        block: &Arc<Block>,
        justify: &QuorumCertificate,
        voters: &[u16],
    ) -> TestResult<Option<QuorumCertificate>> {
        self.send_proposal(data, block, justify, voters);
        self.collect_votes(data)
    }

    /// Returns the certificate if a quorum votes for `data`.
    fn collect_votes(&mut self, data: VoteData) -> TestResult<Option<QuorumCertificate>> {
        self.cluster.run_for_ms(30)?;
        let fixture = self.cluster.fixture();
        let chain = self.cluster.chain();
        let votes = std::mem::take(&mut self.network.borrow_mut().votes);
        let votes = votes.into_iter().filter(|(_, vote)| vote.data == data);
        let own_vote = self.byzantine_validator.map(|node| {
            (node, chain.sign_share(fixture.node_keys[&node].voting_key.as_ref().unwrap(), &data))
        });
        let (signers, shares): (Vec<_>, Vec<_>) = (votes.map(|(node, vote)| (node, vote.share)))
            .chain(own_vote)
            .map(|(node, share)| (ValidatorIndex(node.index), share))
            .unzip();
        let qc = chain.scheme().aggregate_shares(&shares).map(|signature| QuorumCertificate {
            data,
            votes: AggregateSignature { signers: SignerSet::new(chain, signers), signature },
        });
        Ok(qc.filter(|qc| qc.verify(chain).is_ok()))
    }

    fn send_proposal(
        &mut self,
        data: VoteData,
        block: &Arc<Block>,
        justify: &QuorumCertificate,
        voters: &[u16],
    ) {
        let key = self.cluster.fixture().node_keys[&LEADER].leader_key.as_ref().unwrap();
        let signed = SignedProposal::sign(self.cluster.chain(), key, data);
        let proposal = Arc::new(Proposal { signed, justify: justify.clone() });
        for &voter in voters {
            for message in [Message::Block(block.clone()), Message::Proposal(proposal.clone())] {
                self.cluster.inject_message(LEADER, validator(voter), message);
            }
        }
    }

    /// Cuts the power of a validator, and waits for its recovery.
    fn restart_validator(&mut self, index: u16) -> TestResult {
        self.cluster.cut_power(validator(index));
        self.cluster.restore_process(validator(index));
        self.cluster.run_for_ms(1_000)
    }

    /// Returns the blocks for which a validator has voted in `view`, and forgets all votes.
    fn take_voted_blocks(&self, view: View) -> Vec<BlockRef> {
        let votes = std::mem::take(&mut self.network.borrow_mut().votes);
        let votes = votes.into_iter().filter(|(_, vote)| vote.data.view == view);
        let mut blocks: Vec<_> = votes.map(|(_, vote)| vote.data.block).collect();
        blocks.dedup();
        blocks
    }

    /// Runs the commit round after `qc`, and shows its certificate to the first of `voters`.
    /// Returns whether that certificate formed.
    fn finalize_block(
        &mut self,
        block: &Arc<Block>,
        qc: Option<QuorumCertificate>,
        voters: &[u16],
    ) -> TestResult<bool> {
        let Some(qc) = qc else { return Ok(false) };
        let commit_qc = self.propose_block(qc.view().round.0 + 1, block, &qc, voters)?;
        self.reveal_certificate(commit_qc, voters[0])
    }

    /// Returns whether there is a certificate to reveal.
    fn reveal_certificate(
        &mut self,
        qc: Option<QuorumCertificate>,
        index: u16,
    ) -> TestResult<bool> {
        let Some(high_qc) = qc else { return Ok(false) };
        let progress = Progress { high_qc, finalizing_qc: None, timeout_certificate: None };
        self.cluster.inject_message(LEADER, validator(index), Message::Progress(progress.into()));
        self.cluster.run_for_ms(30).map(|()| true)
    }
}

/// Returns an empty block. Its `parent` is a child of the genesis block, or else that block.
fn build_block(
    cluster: &Cluster,
    parent: Option<&Arc<Block>>,
    slot: Slot,
    attempt: u32,
) -> Arc<Block> {
    let fixture = cluster.fixture();
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    if let Some(parent) = parent {
        ledger.replay_block(parent).unwrap();
    }
    let parent = parent.map_or(fixture.chain.genesis_block(), |parent| parent.to_ref());
    build_child(cluster, &mut ledger, (parent, slot, attempt), &[])
}

/// `ledger` must have executed `parent`.
fn build_child(
    cluster: &Cluster,
    ledger: &mut Ledger,
    (parent, slot, attempt): (BlockRef, Slot, u32),
    batches: &[Arc<Batch>],
) -> Arc<Block> {
    let key = cluster.fixture().node_keys[&PRODUCER].producer_key.as_ref().unwrap();
    let template =
        BlockTemplate { parent, slot, producer: ProducerIndex(0), attempt, size_limit: 0 };
    ledger.build_block(&template, batches, key).unwrap()
}

fn create_view(round: u64) -> View {
    View { term: Term(0), round: Round(round) }
}

fn create_vote_data(round: u64, block: &Block, justify: &QuorumCertificate) -> VoteData {
    VoteData {
        epoch: justify.data.epoch,
        view: create_view(round),
        block: block.to_ref(),
        justify_view: justify.view(),
        justify_block: justify.block(),
    }
}

/// Finalizes X on validator 1 in rounds 1 and 2. Validator 2 is locked on it without knowing that
/// it is final, and validator 3 has seen nothing. Returns the certificate of round 1.
fn start_with_final_x() -> TestResult<(Adversary, Arc<Block>, QuorumCertificate)> {
    let (mut adversary, x, y, genesis_qc) = Adversary::start(Some(validator(0)))?;
    let x_qc = adversary.propose_block(1, &x, &genesis_qc, &[1, 2])?;
    assert!(adversary.finalize_block(&x, x_qc.clone(), &[1, 2])?);
    assert_eq!(adversary.cluster.get_final_height(), Height(1));
    Ok((adversary, y, x_qc.unwrap()))
}

#[test]
fn block_that_does_not_extend_its_justify_is_not_certified() -> TestResult {
    let (mut adversary, y, x_qc) = start_with_final_x()?;
    let y_qc = adversary.propose_block(3, &y, &x_qc, &[3, 2])?;
    assert!(!adversary.finalize_block(&y, y_qc, &[3, 2])?);
    Ok(())
}

#[test]
fn proposal_that_misstates_its_justify_is_not_certified() -> TestResult {
    let (mut adversary, y, x_qc) = start_with_final_x()?;
    let data = VoteData { justify_block: y.to_ref(), ..create_vote_data(3, &y, &x_qc) };
    let y_qc = adversary.propose_data(data, &y, &x_qc, &[3, 2])?;
    assert!(!adversary.finalize_block(&y, y_qc, &[3, 2])?);
    Ok(())
}

#[test]
fn new_block_under_old_rules_is_not_certified() -> TestResult {
    let (mut adversary, x, _, genesis_qc) = Adversary::start(None)?;
    let block = build_old_block(&adversary.cluster);
    assert_eq!(adversary.propose_block(1, &block, &genesis_qc, &[0, 1, 2, 3])?, None);
    assert!(adversary.propose_block(3, &x, &genesis_qc, &[0, 1, 2, 3])?.is_some());
    Ok(())
}

#[test]
fn block_that_was_certified_before_an_upgrade_becomes_final() -> TestResult {
    let (mut adversary, _, _, genesis_qc) = Adversary::start(None)?;
    let block = build_old_block(&adversary.cluster);
    let qc = adversary.cluster.fixture().certify(create_vote_data(1, &block, &genesis_qc));
    assert!(adversary.finalize_block(&block, Some(qc), &[0, 1, 2, 3])?);
    assert_eq!(adversary.cluster.get_final_height(), Height(1));
    Ok(())
}

fn build_old_block(cluster: &Cluster) -> Arc<Block> {
    let mut ledger = Ledger::new(cluster.fixture().chain.clone(), Arc::new(MemoryIndex::default()));
    ledger.set_build_version(RulesVersion::V2);
    build_child(cluster, &mut ledger, (cluster.chain().genesis_block(), Slot(2), 0), &[])
}

#[test]
fn proposal_below_the_lock_is_not_certified() -> TestResult {
    let (mut adversary, y, _) = start_with_final_x()?;
    let genesis_qc = QuorumCertificate::for_genesis(adversary.cluster.chain());
    assert_eq!(adversary.propose_block(3, &y, &genesis_qc, &[3, 2])?, None);
    Ok(())
}

/// The offsets cover the time before, during and after the fsync of the first vote.
#[test]
fn validator_that_loses_power_during_a_vote_sends_no_conflicting_vote() -> TestResult {
    let mut conflicting_qc_counts = [0, 0];
    for offset in (0..30).map(|step| Duration::from_micros(500 * step)) {
        let (mut adversary, x, y, genesis_qc) = Adversary::start(Some(validator(0)))?;
        adversary.send_proposal(create_vote_data(1, &x, &genesis_qc), &x, &genesis_qc, &[2]);
        adversary.cluster.run_for(offset)?;
        adversary.restart_validator(2)?;
        let y_qc = adversary.propose_block(1, &y, &genesis_qc, &[2, 3])?;
        conflicting_qc_counts[usize::from(y_qc.is_some())] += 1;
    }
    assert!(!conflicting_qc_counts.contains(&0), "the offsets must be on both sides of the fsync");
    Ok(())
}

/// No proposal names the commit round of a block that was proposed ahead.
#[test]
fn proposal_in_an_implicit_commit_round_gets_no_second_vote() -> TestResult {
    let (mut adversary, x, _, genesis_qc) = Adversary::start(Some(validator(0)))?;
    let header = x.header();
    let block = Proposal::create_assignment(genesis_qc.block(), header.producer, header.slot);
    let data = create_vote_data(1, &x, &genesis_qc);
    adversary.send_proposal(VoteData { block, ..data }, &x, &genesis_qc, &[1, 2]);
    let x_qc = adversary.collect_votes(data)?.unwrap();
    assert!(adversary.reveal_certificate(Some(x_qc.clone()), 2)?);
    assert_eq!(adversary.take_voted_blocks(create_view(2)), [x.to_ref()]);

    adversary.restart_validator(2)?;
    let child = build_block(&adversary.cluster, Some(&x), Slot(4), 0);
    adversary.cluster.inject_message(LEADER, validator(3), Message::Block(x.clone()));
    adversary.send_proposal(create_vote_data(2, &child, &x_qc), &child, &x_qc, &[2, 3]);
    adversary.cluster.run_for_ms(30)?;
    let votes = &adversary.network.borrow().votes;
    let voters = votes.iter().filter(|(_, vote)| vote.data.block == child.to_ref());
    assert_eq!(Vec::from_iter(voters.map(|&(voter, _)| voter)), [validator(3)]);
    Ok(())
}

/// What an attempt has accepted is not durable, so a restart can change its choice.
#[test]
fn validator_that_restarts_in_an_attempt_votes_for_no_other_choice() -> TestResult {
    let (mut adversary, x, _, genesis_qc) = Adversary::start(Some(validator(0)))?;
    let x_qc = adversary.propose_block(1, &x, &genesis_qc, &[1, 3])?.unwrap();
    let fallback = build_block(&adversary.cluster, None, Slot(1), BlockHeader::FALLBACK_ATTEMPT);
    let data = TimeoutData { epoch: Epoch(0), term: Term::for_first_attempt(Height(0)) };
    let timeouts = adversary.cluster.fixture().sign_aggregate(&data, 3);
    let timeout_certificate = Some(TimeoutCertificate { data, timeouts });
    let progress = Progress { high_qc: genesis_qc, finalizing_qc: None, timeout_certificate };
    for message in [
        Message::FallbackBlock(fallback.signed_header().clone().into()),
        Message::Progress(progress.into()),
    ] {
        adversary.cluster.inject_message(PRODUCER, validator(2), message);
    }
    adversary.cluster.run_for_ms(30)?;
    let view = View { term: data.term, round: Round(1) };
    assert_eq!(adversary.take_voted_blocks(view), [fallback.to_ref()]);

    adversary.cluster.cut_power(validator(2));
    adversary.cluster.restore_process(validator(2));
    // X must arrive as soon as the validator has connected, while the attempt accepts it.
    for _ in 0..40 {
        adversary.cluster.inject_message(LEADER, validator(2), Message::Block(x.clone()));
        adversary.reveal_certificate(Some(x_qc.clone()), 2)?;
    }
    let votes = &adversary.network.borrow().votes;
    let own_votes =
        votes.iter().filter(|(voter, vote)| *voter == validator(2) && vote.data.view == view);
    assert_eq!(own_votes.count(), 0);
    let status = adversary.cluster.get_status(validator(2)).unwrap();
    assert_eq!((status.term, status.certified_height), (data.term, Height(1)));
    Ok(())
}

#[test]
fn certificate_with_a_forged_signature_finalizes_nothing() -> TestResult {
    let (mut adversary, x, _, genesis_qc) = Adversary::start(Some(validator(0)))?;
    let x_qc = adversary.propose_block(1, &x, &genesis_qc, &[1, 2])?.unwrap();
    let forged = QuorumCertificate { data: create_vote_data(2, &x, &x_qc), ..x_qc };
    adversary.reveal_certificate(Some(forged), 1)?;
    assert_eq!(adversary.cluster.get_final_height(), Height(0));
    Ok(())
}

/// A validator sends a pending vote when it handles an event, so events must arrive during the fsync.
#[test]
fn messages_during_the_fsync_do_not_release_the_vote() -> TestResult {
    let (mut adversary, x, _, genesis_qc) = Adversary::start(Some(validator(0)))?;
    let data = create_vote_data(1, &x, &genesis_qc);
    for _ in 0..120 {
        adversary.send_proposal(data, &x, &genesis_qc, &[2]);
        adversary.cluster.run_for(Duration::from_micros(250))?;
    }
    assert!(adversary.network.borrow().votes.iter().any(|(_, vote)| vote.data == data));
    Ok(())
}

#[test]
fn invalid_block_is_not_certified() -> TestResult {
    let (mut adversary, x, _, genesis_qc) = Adversary::start(Some(validator(0)))?;
    let header = BlockHeader { state_root: Hash::ZERO, ..x.header().clone() };
    let invalid = adversary.cluster.fixture().sign_block(header, Vec::new());
    assert_eq!(adversary.propose_block(1, &invalid, &genesis_qc, &[1, 2, 3])?, None);
    Ok(())
}

#[test]
fn certificate_with_an_old_justify_finalizes_nothing() -> TestResult {
    let (mut adversary, x, y, genesis_qc) = Adversary::start(Some(validator(0)))?;
    let x_qc = adversary.propose_block(1, &x, &genesis_qc, &[1, 2])?.unwrap();
    let y_qc = adversary.propose_block(2, &y, &genesis_qc, &[3, 2])?.unwrap();
    let late_x_qc = adversary.propose_block(3, &x, &x_qc, &[1, 2])?;
    assert!(adversary.reveal_certificate(late_x_qc, 1)?);
    let late_y_qc = adversary.propose_block(4, &y, &y_qc, &[3, 2])?;
    assert!(adversary.finalize_block(&y, late_y_qc, &[3, 2])?);
    assert_eq!(adversary.cluster.final_blocks()[0].block, y);
    Ok(())
}

/// The adversary withholds the proof that X has ended epoch 0. Epoch 1 could finalize another child.
#[test]
fn child_of_the_last_block_of_an_epoch_is_not_certified_in_that_epoch() -> TestResult {
    let (mut adversary, _, _, genesis_qc) = Adversary::start(Some(validator(0)))?;
    let fixture = adversary.cluster.fixture();
    let keys = fixture.node_keys[&validator(3)].public_keys();
    let update =
        NodeUpdate { node: validator(3), address: "new:1".into(), api_url: String::new(), keys };
    let change = NodeChange::new(Epoch(0), Vec::new(), vec![update]);
    let [schedule, activation] = fixture.create_change_batches(&change, Slot(1), &[]);
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    let parent =
        build_child(&adversary.cluster, &mut ledger, (genesis_qc.block(), Slot(1), 0), &[schedule]);
    let parent_qc = adversary.propose_block(1, &parent, &genesis_qc, &[1, 2])?.unwrap();
    let x =
        build_child(&adversary.cluster, &mut ledger, (parent.to_ref(), Slot(2), 0), &[activation]);
    let x_qc = adversary.propose_block(2, &x, &parent_qc, &[1, 2])?.unwrap();
    let commit_qc = adversary.propose_block(3, &x, &x_qc, &[1, 2])?.unwrap();

    let proof = Arc::new(EpochProof::for_block(&x, &commit_qc).unwrap());
    ledger.set_chain(adversary.cluster.chain().with_epochs(&[proof]).unwrap().into());
    let child = build_child(&adversary.cluster, &mut ledger, (x.to_ref(), Slot(3), 0), &[]);
    for (round, epoch) in [(4, Epoch(1)), (5, Epoch(0))] {
        let header = BlockHeader { epoch, ..child.header().clone() };
        let child = adversary.cluster.fixture().sign_block(header, Vec::new());
        assert_eq!(adversary.propose_block(round, &child, &x_qc, &[1, 2])?, None);
    }
    Ok(())
}

#[test]
fn one_vote_fewer_than_a_quorum_finalizes_nothing() -> TestResult {
    let (mut adversary, x, y, genesis_qc) = Adversary::start(Some(validator(0)))?;
    for (block, voter) in [(x, 1), (y, 2)] {
        let qc = adversary.propose_block(1, &block, &genesis_qc, &[voter])?;
        adversary.finalize_block(&block, qc, &[voter])?;
    }
    assert_eq!(adversary.cluster.get_final_height(), Height(0));
    Ok(())
}

#[test]
fn wiped_validator_does_not_recover_from_the_one_validator_that_missed_a_block() -> TestResult {
    let (mut adversary, x, _, genesis_qc) = Adversary::start(None)?;
    let x_qc = adversary.propose_block(1, &x, &genesis_qc, &[2, 1, 0])?;
    assert!(adversary.finalize_block(&x, x_qc, &[2, 1, 0])?);
    adversary.network.borrow_mut().muted_validators = vec![validator(0), validator(1)];
    adversary.cluster.wipe_disk(validator(2));
    adversary.cluster.restore_process(validator(2));
    adversary.cluster.run_for_ms(2_000)?;
    let status = adversary.cluster.get_status(validator(2)).unwrap();
    assert_eq!(status.state, NodeState::Recovering);
    Ok(())
}

/// The operator replaces the second disk once the first validator is active.
#[test]
fn wiped_validator_is_not_active_while_its_lost_vote_can_finalize_a_block() -> TestResult {
    let (mut adversary, x, y, genesis_qc) = Adversary::start(None)?;
    let replace_disk = |adversary: &mut Adversary, index, muted_index| {
        adversary.network.borrow_mut().muted_validators = vec![validator(muted_index)];
        adversary.cluster.wipe_disk(validator(index));
        adversary.cluster.restore_process(validator(index));
        adversary.cluster.run_for_ms(1_000)
    };
    let x_qc = adversary.propose_block(1, &x, &genesis_qc, &[0, 1, 2])?.unwrap();
    let commit_data = create_vote_data(2, &x, &x_qc);
    adversary.send_proposal(commit_data, &x, &x_qc, &[0, 1]);
    adversary.cluster.run_for_ms(30)?;
    replace_disk(&mut adversary, 0, 1)?;
    let commit_qc = adversary.propose_data(commit_data, &x, &x_qc, &[2])?;
    assert!(adversary.reveal_certificate(commit_qc, 2)?);

    let state = adversary.cluster.get_status(validator(0)).unwrap().state;
    if state == NodeState::Active {
        replace_disk(&mut adversary, 1, 2)?;
    }
    let y_qc = adversary.propose_block(3, &y, &genesis_qc, &[0, 1, 3])?;
    assert!(!adversary.finalize_block(&y, y_qc, &[0, 1, 3])?);
    assert_eq!(state, NodeState::Stalled);
    Ok(())
}

/// A simulated watermark has no epoch proofs, so the wiped nodes start in epoch 0.
#[test]
fn wiped_validator_does_not_resume_an_epoch_in_which_it_was_the_only_one() -> TestResult {
    let mut cluster = Cluster::new(ClusterConfig {
        validator_count: 1,
        producer_count: 1,
        leader_count: 1,
        spare_count: 3,
        ..Default::default()
    });
    cluster.change_nodes(&[], &[1, 2, 3].map(validator))?;
    cluster.run_for_ms(2_000)?;
    let original_nodes = [LEADER, PRODUCER, validator(0)];
    let side = original_nodes.map(Into::into).into();
    cluster.add_partition(&Partition { side, ..Default::default() });
    original_nodes.into_iter().for_each(|node| cluster.wipe_disk(node));
    original_nodes.into_iter().for_each(|node| cluster.restore_process(node));
    cluster.run_for_ms(5_000)?;
    cluster.heal_cluster();
    cluster.run_until_converged()
}
