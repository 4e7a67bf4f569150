//! 3 leaders, 6 producers and 33 validators are faulty at once, at 50 ms one-way delay.

use hinterland_consensus::Progress;

use crate::support::*;

fn create_worst_config(scripted_nodes: Vec<NodeId>) -> ClusterConfig {
    let link = LinkQuality::with_delay_ms(50, 50);
    ClusterConfig { link, scripted_nodes, ..ClusterConfig::for_devnet() }
}

/// The honest producer, `producer-6`, hosts the last standby of the rotation.
fn list_faulty_nodes() -> Vec<NodeId> {
    list_nodes(0..3, 0..6, 0..33)
}

fn report_gap(name: &str, cluster: &Cluster, start: Duration) {
    let gap = cluster.get_longest_gap(start);
    println!("{name}: longest gap {gap:.3?}");
    assert!(gap < MAX_FINALITY_GAP, "{name}: gap is {gap:?}");
}

#[test]
fn gap_stays_under_5_s_when_they_die_or_pause() -> TestResult {
    let kill: fn(&mut Cluster, NodeId) = Cluster::kill_process;
    for (name, disrupt) in [("killed", kill), ("paused", Cluster::pause_process)] {
        let mut cluster = start_cluster(create_worst_config(Vec::new()))?;
        list_faulty_nodes().into_iter().for_each(|node| disrupt(&mut cluster, node));
        cluster.run_for_ms(12_000)?;
        report_gap(name, &cluster, 2 * SECOND);
        cluster.heal_cluster();
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn gap_stays_under_5_s_when_they_are_mute_or_lie() -> TestResult {
    for fault in [Fault::Mute, Fault::Equivocate, Fault::Invalid] {
        let config = create_worst_config(Vec::new()).with_fault(list_faulty_nodes(), fault);
        let mut cluster = start_cluster(config)?;
        cluster.run_for_ms(15_000)?;
        report_gap(&fault.to_string(), &cluster, Duration::ZERO);
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn gap_stays_under_5_s_when_they_are_mute_or_lie_as_relays_too() -> TestResult {
    for fault in [Fault::Mute, Fault::Equivocate, Fault::Invalid] {
        let config = ClusterConfig { region_count: 10, ..create_worst_config(Vec::new()) };
        let mut cluster = start_cluster(config.with_fault(list_faulty_nodes(), fault))?;
        cluster.run_for_ms(15_000)?;
        report_gap(&fault.to_string(), &cluster, Duration::ZERO);
        cluster.run_until_converged()?;
    }
    Ok(())
}

/// From now on, each faulty leader sends heartbeats and proposes `proposal_delay` late, but withholds every
/// certificate that would finalize a new block. The faulty validators send nothing.
/// `leader-0` stops its heartbeats after `heartbeat_time`, so that `leader-1` starts a term.
/// The faulty producers stream their batches to the honest one only. With `withholds_blocks`, no
/// new block is certified, so the honest standby has to build one.
fn withhold_finality(
    cluster: &mut Cluster,
    faulty: Vec<NodeId>,
    proposal_delay: Duration,
    heartbeat_time: Duration,
    withholds_blocks: bool,
) {
    let start = cluster.now();
    let height = cluster.get_final_height().next();
    cluster.set_interceptor(move |Envelope { now, sender, recipient, message }| match message {
        _ if !faulty.contains(&sender) => Some(Duration::ZERO),
        _ if sender.role == Role::Validator => None,
        _ if sender == leader(0) && now > start + heartbeat_time => None,
        Message::Block(_) | Message::Data(DataMessage::Manifest(_)) | Message::BuildRequest(_)
            if withholds_blocks =>
        {
            None
        }
        Message::Proposal(p) if withholds_blocks && p.justify.block().height >= height => None,
        Message::Proposal(proposal) => {
            let finalized = proposal.justify.get_finalized_block();
            finalized.is_none_or(|block| block.height < height).then_some(proposal_delay)
        }
        Message::Data(DataMessage::Chunk(..)) => {
            (recipient == producer(6)).then_some(Duration::ZERO)
        }
        Message::Heartbeat
        | Message::Data(DataMessage::StreamStatus(_))
        | Message::LeaderHeartbeat { .. }
        | Message::BuildRequest(_)
        | Message::Data(DataMessage::Manifest(_))
        | Message::Block(_) => Some(Duration::ZERO),
        _ => None,
    });
}

fn measure_stalling_gap(
    proposal_delay: Duration,
    heartbeat_time: Duration,
    withholds_blocks: bool,
) -> Result<Duration, Violation> {
    let faulty = list_faulty_nodes();
    let mut cluster = start_cluster(create_worst_config(faulty.clone()))?;
    let start = cluster.now();
    withhold_finality(&mut cluster, faulty, proposal_delay, heartbeat_time, withholds_blocks);
    cluster.run_for_ms(6_000)?;
    Ok(cluster.get_longest_gap(start - SECOND))
}

#[test]
fn gap_stays_under_5_s_when_each_leader_wastes_all_the_time_that_it_has() -> TestResult {
    let mut longest_gap = Duration::ZERO;
    let late_proposals = (0..=200).step_by(10).map(|delay_ms| (delay_ms, 10_000));
    let late_term_changes = (800..=1_600).step_by(50).map(|heartbeat_ms| (0, heartbeat_ms));
    for (delay_ms, heartbeat_ms) in late_proposals.chain(late_term_changes) {
        let [delay, heartbeat_time] = [delay_ms, heartbeat_ms].map(Duration::from_millis);
        let gap = measure_stalling_gap(delay, heartbeat_time, false)?;
        println!("delay_ms {delay_ms}, heartbeat_ms {heartbeat_ms}: longest gap {gap:.3?}");
        longest_gap = longest_gap.max(gap);
    }
    assert!(longest_gap < MAX_FINALITY_GAP, "gap is {longest_gap:?}");
    Ok(())
}

#[test]
fn honest_standby_needs_no_fetch_of_batches_that_were_streamed_to_it_alone() -> TestResult {
    let gap = measure_stalling_gap(Duration::ZERO, 10 * SECOND, true)?;
    println!("longest gap {gap:.3?}");
    assert!(gap < Duration::from_millis(4_700), "gap is {gap:?}");
    Ok(())
}

/// Makes `producer-0` lead, and ask one validator at a time to hand back to each dedicated leader.
/// No honest leader sees f + 1 of those timeouts, so only the faulty nodes have the certificates.
fn collect_handover_certificates(cluster: &mut Cluster) -> Result<[Message; 3], Violation> {
    let (timeout_sender, timeouts) = std::sync::mpsc::channel();
    cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
        if let (Message::Timeout(timeout), true) = (message, recipient == producer(0)) {
            timeout_sender.send((sender, timeout.clone())).expect("the receiver outlives the run");
        }
        (sender.role != Role::Leader).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(5_000)?;
    let term = get_status(cluster, producer(6)).term;
    assert_eq!(term.get_offset(), 3);
    let handback_terms = [10, 11, 12].map(|offset| Term::from_offset(term.get_height(), offset));
    for node in (0..3).map(validator) {
        for handback_term in handback_terms.map(Some) {
            let request = Message::LeaderHeartbeat { term, handback_term };
            cluster.inject_message(producer(0), node, request);
        }
        cluster.run_for_ms(1_500)?;
    }
    assert_eq!(get_status(cluster, producer(6)).term, term);
    let chain = cluster.chain();
    let timeouts = Vec::from_iter(timeouts.try_iter());
    Ok(handback_terms.map(|term| {
        let (signers, shares): (Vec<_>, Vec<_>) = (timeouts.iter())
            .filter(|(_, timeout)| timeout.term == term)
            .map(|(signer, timeout)| (ValidatorIndex(signer.index), timeout.share))
            .unzip();
        let signature = chain.scheme().aggregate_shares(&shares).unwrap();
        let timeouts = AggregateSignature { signers: SignerSet::new(chain, signers), signature };
        let data = TimeoutData { epoch: Epoch(0), term };
        let timeout_certificate = Some(TimeoutCertificate { data, timeouts });
        let high_qc = QuorumCertificate::for_genesis(chain);
        Message::Progress(Progress { high_qc, finalizing_qc: None, timeout_certificate }.into())
    }))
}

#[test]
fn gap_stays_under_5_s_when_a_standby_reveals_a_handover_during_the_stall() -> TestResult {
    let faulty = list_nodes(0..3, 0..6, 0..0);
    for delay_ms in (500..4_500).step_by(50) {
        let config = ClusterConfig { validator_count: 4, ..create_worst_config(faulty.clone()) };
        let mut cluster = start_cluster(config)?;
        let certificates = collect_handover_certificates(&mut cluster)?;
        let start = cluster.now();
        withhold_finality(&mut cluster, faulty.clone(), Duration::ZERO, Duration::ZERO, true);
        cluster.run_for_ms(delay_ms)?;
        for certificate in certificates {
            for node in (0..4).map(validator) {
                cluster.inject_message(producer(0), node, certificate.clone());
            }
            cluster.run_for_ms(90)?;
        }
        cluster.run_for_ms(6_000)?;
        report_gap(&format!("delay_ms {delay_ms}"), &cluster, start - SECOND);
    }
    Ok(())
}
