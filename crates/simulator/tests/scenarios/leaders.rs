//! Slow, dead and lying leaders.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use crate::support::*;

#[test]
fn leader_that_takes_700_ms_per_certificate_is_replaced_without_a_backup_block() -> TestResult {
    let slow = Fault::Slow(Duration::from_millis(700));
    let mut cluster = start_cluster(ClusterConfig::for_devnet().with_fault([leader(0)], slow))?;
    cluster.run_for_ms(12_000)?;
    assert_ne!(cluster.get_leader(), leader(0));
    for header in cluster.final_blocks().iter().map(|b| b.block.header()) {
        let is_primary = cluster.chain().get_producer(header.slot, 0) == header.producer;
        assert!(is_primary || header.slot < Slot(3), "slot {} has a backup block", header.slot);
    }
    cluster.run_until_converged()
}

#[test]
fn standby_leads_while_the_dedicated_leaders_are_dead_and_then_hands_back() -> TestResult {
    let mut cluster = start_cluster(create_config(7))?;
    (0..3).for_each(|index| cluster.kill_process(leader(index)));
    cluster.run_for_ms(6_000)?;
    assert_eq!(cluster.get_leader().role, Role::Producer);
    cluster.heal_cluster();
    assert!(cluster.run_until(60 * SECOND, |c| c.get_leader().role == Role::Leader)?);
    cluster.run_until_converged()
}

#[test]
fn validators_get_about_one_certificate_per_block_at_a_short_interval() -> TestResult {
    let link = LinkQuality::with_delay_ms(0, 1);
    let max_fsync_time = Duration::from_millis(1);
    let config = ClusterConfig { block_interval_ms: 25, link, max_fsync_time, ..create_config(16) };
    let mut cluster = start_cluster(config)?;
    let views = Rc::new(RefCell::new(BTreeSet::new()));
    let shared_views = views.clone();
    cluster.set_interceptor(move |Envelope { recipient, message, .. }| {
        let view = match message {
            Message::Proposal(proposal) => Some(proposal.justify.view()),
            Message::Progress(progress) => Some(progress.high_qc.view()),
            _ => None,
        };
        shared_views.borrow_mut().extend(view.filter(|_| recipient == validator(0)));
        Some(Duration::ZERO)
    });
    let first_height = cluster.get_final_height();
    cluster.run_for_ms(2_500)?;
    assert!(cluster.get_final_height().0 - first_height.0 >= 99);
    assert!((105..=120).contains(&views.borrow().len()), "{} certificates", views.borrow().len());
    assert!(get_lag(&cluster, validator(0)) <= 10);

    // Recovery locks a validator on a certificate that the next proposal may not carry.
    (0..6).for_each(|index| cluster.kill_process(validator(index)));
    cluster.run_for_ms(300)?;
    cluster.heal_cluster();
    cluster.run_until_converged()
}

#[test]
fn malicious_leaders_and_producers_finalize_no_fork_and_no_invalid_block() -> TestResult {
    let nodes = list_nodes(0..3, 0..7, 0..0);
    let configs = [Fault::Equivocate, Fault::Invalid, Fault::Withhold].map(|fault| {
        let config = ClusterConfig::for_devnet().with_fault(nodes.clone(), fault);
        config.with_fault((0..33).map(validator), Fault::Equivocate)
    });
    let twins = ClusterConfig { twins: nodes.clone(), ..ClusterConfig::for_devnet() };
    for config in configs.into_iter().chain([twins]) {
        let mut cluster = start_cluster(config)?;
        cluster.run_for_ms(8_000)?;
        nodes.iter().for_each(|&node| cluster.remove_fault(node));
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn validators_that_a_leader_excludes_keep_up() -> TestResult {
    let scripted_nodes = list_nodes(0..1, 0..0, 67..100);
    let byzantine = scripted_nodes.clone();
    let mut cluster =
        start_cluster(ClusterConfig { scripted_nodes, ..ClusterConfig::for_devnet() })?;
    // The Byzantine validators vote and do nothing else. The leader serves them and 34 others.
    cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
        let is_served = recipient.role == Role::Validator && !(34..67).contains(&recipient.index);
        let is_sent = match message {
            _ if !byzantine.contains(&sender) => true,
            Message::Vote(_) | Message::BuildRequest(_) => true,
            _ => sender == leader(0) && is_served,
        };
        is_sent.then_some(Duration::ZERO)
    });
    for _ in 0..20 {
        cluster.run_for_ms(500)?;
        for node in list_nodes(0..0, 0..7, 0..67) {
            assert!(get_lag(&cluster, node) < 10, "{node} is 5 s behind");
        }
    }
    cluster.run_until_converged()
}

#[test]
fn leader_that_finalizes_only_rare_empty_blocks_is_replaced() -> TestResult {
    for period_ms in [1, 1_490] {
        let config = ClusterConfig { scripted_nodes: vec![leader(0)], ..create_config(7) };
        let mut cluster = start_cluster(config.with_fault([producer(0)], Fault::Censor))?;
        // The leader hears only the censoring producer, and certifies for 100 ms in each period.
        cluster.set_interceptor(move |Envelope { now, sender, recipient, message }| {
            let phase_ms = now.as_millis() as u64 % period_ms;
            match message {
                _ if recipient != leader(0) => Some(Duration::ZERO),
                _ if sender.role == Role::Producer && sender != producer(0) => None,
                Message::Vote(_) if phase_ms > 100 => {
                    Some(Duration::from_millis(period_ms - phase_ms))
                }
                _ => Some(Duration::ZERO),
            }
        });
        cluster.run_for_ms(8_000)?;
        assert_ne!(cluster.get_leader(), leader(0), "period_ms {period_ms}");
        cluster.run_until_converged()?;
    }
    Ok(())
}

/// Makes the validators certify 30 commit rounds of `leader-0` that all have one `justify`.
fn collect_withheld_certificates(
    cluster: &mut Cluster,
) -> Result<Vec<QuorumCertificate>, Violation> {
    let log = record_messages(cluster);
    cluster.run_for_ms(600)?;
    cluster.pause_process(leader(0));
    let proposal = log.borrow().proposals.last().expect("leader-0 has proposed").clone();
    let mut data = VoteData { block: proposal.justify.block(), ..proposal.signed.data };
    let mut certificates = Vec::new();
    for _ in 0..30 {
        data.view.round = data.view.round.next();
        for node in cluster.chain().iter_node_ids(Role::Validator) {
            cluster.inject_message(leader(0), node, sign_proposal(cluster, &proposal, data));
        }
        cluster.run_for_ms(12)?;
        let vote_count = log.borrow().votes.iter().filter(|(_, vote)| *vote == data).count();
        if vote_count >= cluster.chain().quorum_threshold() {
            certificates.push(cluster.fixture().certify(data));
        }
    }
    Ok(certificates)
}

#[test]
fn withheld_certificates_revealed_one_at_a_time_do_not_depose_an_honest_leader() -> TestResult {
    let scripted_nodes = list_nodes(0..1, 0..0, 0..1);
    let mut cluster = start_cluster(ClusterConfig { scripted_nodes, ..create_config(4) })?;
    let certificates = collect_withheld_certificates(&mut cluster)?;
    assert!(certificates.len() >= 5, "{} certificates formed", certificates.len());
    cluster.set_link_quality(LinkQuality::with_delay_ms(50, 50));
    for certificate in certificates {
        for node in list_nodes(1..3, 0..7, 1..4) {
            cluster.inject_message(validator(0), node, create_progress(certificate.clone()));
        }
        cluster.run_for_ms(60)?;
    }
    cluster.run_for_ms(3_000)?;
    assert_eq!(cluster.final_blocks().last().map(|block| block.term), Some(Term(1)));
    cluster.run_until_converged()
}

#[test]
fn leader_that_starts_late_but_before_genesis_keeps_its_term() -> TestResult {
    let mut cluster = Cluster::new(ClusterConfig::default());
    list_nodes(0..2, 0..3, 0..4).into_iter().for_each(|n| cluster.set_clock_offset(n, -3_000));
    cluster.kill_process(leader(0));
    cluster.run_for_ms(2_000)?;
    cluster.restore_process(leader(0));
    cluster.run_for_ms(2_500)?;
    assert_eq!(cluster.final_blocks()[0].term, Term(0));
    Ok(())
}

#[test]
fn leaders_that_were_replaced_before_the_first_block_lead_again_within_5_s() -> TestResult {
    let mut cluster = Cluster::new(create_config(4));
    let leaders = list_nodes(0..3, 0..0, 0..0);
    leaders.iter().for_each(|&node| cluster.kill_process(node));
    assert!(cluster.run_until(3 * SECOND, |cluster| cluster.get_final_height() > Height(0))?);
    cluster.heal_cluster();
    assert!(cluster.run_until(5 * SECOND, |cluster| leaders.contains(&cluster.get_leader()))?);
    Ok(())
}

#[test]
fn leader_cannot_keep_the_blocks_of_honest_producers_empty() -> TestResult {
    let load = Load { trade_count: 2, ..FULL_LOAD };
    let config = ClusterConfig { scripted_nodes: vec![leader(0)], load, ..create_config(4) };
    let mut cluster = start_cluster(config)?;
    // The leader asks for no regular block, so it proposes only fallback blocks.
    cluster.set_interceptor(|Envelope { sender, recipient, message, .. }| {
        // A primary would also build on a proposal, without a request.
        let is_request = sender == leader(0)
            && recipient.role == Role::Producer
            && matches!(message, Message::BuildRequest(_) | Message::Proposal(_));
        (!is_request).then_some(Duration::ZERO)
    });
    let count_unsettled = |cluster: &Cluster| {
        cluster.client_statistics().trade_count - cluster.client_statistics().latencies.len()
    };
    cluster.run_for_ms(6_000)?;
    assert!(count_unsettled(&cluster) > 400, "the attack has failed");
    assert_eq!(cluster.get_leader(), leader(0));
    cluster.run_for_ms(14_000)?;
    let unsettled_count = count_unsettled(&cluster);
    assert!(unsettled_count < 200, "{unsettled_count} trades wait");
    Ok(())
}

/// Every 600 ms, another validator misses the heartbeats for 300 ms.
#[test]
fn heartbeats_that_validators_miss_at_different_times_end_no_term() -> TestResult {
    let mut cluster = start_cluster(create_config(7))?;
    cluster.set_interceptor(|Envelope { now, recipient, message, .. }| {
        let period = now.as_millis() / 300;
        let is_lost = matches!(message, Message::LeaderHeartbeat { .. })
            && period % 14 == 2 * u128::from(recipient.index);
        (!is_lost).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(9_000)?;
    let reason = hinterland_consensus::TimeoutReason::HeartbeatMissing;
    assert!(cluster.count_decisions(hinterland_consensus::Decision::Timeout(reason)) >= 14);
    assert_eq!(get_status(&cluster, validator(0)).term, Term(0));
    Ok(())
}
