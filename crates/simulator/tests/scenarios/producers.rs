//! Slow, dead and lying producers.

use crate::support::*;

#[test]
fn faultless_devnet_fills_every_slot_with_p99_under_1_s() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig::for_devnet())?;
    cluster.run_for_ms(30_000)?;
    assert_slots_filled(&cluster, &[]);
    assert!(cluster.client_statistics().compute_p99_latency() < SECOND);
    cluster.run_until_converged()
}

#[test]
fn producers_that_take_450_ms_keep_their_slots() -> TestResult {
    for slow_count in [1, 7] {
        let config = ClusterConfig::for_devnet();
        let mut cluster =
            start_cluster(config.with_fault((0..slow_count).map(producer), SLOW_BLOCKS))?;
        cluster.run_for_ms(15_000)?;
        assert_slots_filled(&cluster, &[]);
        cluster.run_until_converged()?;
    }
    Ok(())
}

/// The backup's block of its next slot is final before its own block arrives.
#[test]
fn producer_that_takes_450_ms_regains_its_slots_after_one_late_block() -> TestResult {
    let mut cluster = start_cluster(create_config(4).with_fault([producer(1)], SLOW_BLOCKS))?;
    // Slot 8 of producer-1 starts at 4,000 ms.
    cluster.run_for_ms(1_100)?;
    cluster.pause_process(producer(1));
    cluster.run_for_ms(800)?;
    cluster.heal_cluster();
    cluster.run_for_ms(15_000)?;
    let slots = list_irregular_slots(&cluster).into_iter().map(|(slot, _)| slot.0);
    assert_eq!(slots.collect::<Vec<_>>(), [8, 15]);
    cluster.run_until_converged()
}

#[test]
fn every_primary_regains_its_slots_after_a_disruption() -> TestResult {
    let disruptions: [fn(&mut Cluster, NodeId); 2] =
        [Cluster::kill_process, Cluster::pause_process];
    // The bits of a case select the slow producers and the disrupted nodes.
    // In the last, a paused leader holds its own delay against a producer.
    let cases = (0..40).map(|index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    for case in cases.chain([0x2d5f_3996_92ce_a4a2]) {
        let is_selected = |bit: usize| case >> bit & 1 == 1;
        let slow_producers = (0..7).filter(|&index| is_selected(40 + index as usize)).map(producer);
        let link = LinkQuality::with_delay_ms(0, if is_selected(47) { 50 } else { 2 });
        let config = ClusterConfig { seed: case, link, ..create_config(4) };
        let mut cluster = start_cluster(config.with_fault(slow_producers, SLOW_BLOCKS))?;
        cluster.run_for_ms(case % 3_500)?;
        for (bit, node) in (50..).zip(list_nodes(0..3, 0..7, 0..4)) {
            if is_selected(bit) {
                disruptions[usize::from(is_selected(48))](&mut cluster, node);
            }
        }
        cluster.run_for_ms(case % 7_001)?;
        cluster.heal_cluster();
        cluster.run_for_ms(20_000)?;
        let settled_slot = cluster.final_blocks().last().unwrap().block.header().slot;
        cluster.run_for_ms(8_000)?;
        let mut slots = list_irregular_slots(&cluster);
        slots.retain(|&(slot, _)| slot > settled_slot);
        assert_eq!(slots, [], "case {case:#x}");
    }
    Ok(())
}

#[test]
fn late_block_at_50_ms_delay_does_not_orphan_its_successor() -> TestResult {
    let config = ClusterConfig { link: LinkQuality::with_delay_ms(50, 50), ..create_config(7) };
    let mut cluster = start_cluster(config.with_fault([producer(2)], SLOW_BLOCKS))?;
    cluster.run_for_ms(20_000)?;
    assert_slots_filled(&cluster, &[]);
    cluster.run_until_converged()
}

#[test]
fn slot_has_a_block_whenever_its_primary_stops() -> TestResult {
    let disruptions: [fn(&mut Cluster, NodeId); 3] =
        [Cluster::kill_process, Cluster::pause_process, Cluster::cut_power];
    // Slot 8 of producer-1 starts at 4,000 ms.
    let offsets_ms = (500..1_500).step_by(70).chain(1_000..1_010);
    for (offset_ms, disrupt) in offsets_ms.flat_map(|ms| disruptions.map(|disrupt| (ms, disrupt))) {
        let mut cluster = start_cluster(create_config(4))?;
        cluster.run_for_ms(offset_ms)?;
        disrupt(&mut cluster, producer(1));
        cluster.run_for_ms(6_000)?;
        assert_slots_filled(&cluster, &[producer(1)]);
        cluster.heal_cluster();
        cluster.run_until_converged()?;
    }
    Ok(())
}

const LYING_MODES: [Fault; 5] =
    [Fault::Mute, Fault::Equivocate, Fault::Invalid, Fault::Withhold, Fault::Censor];

#[test]
fn one_lying_producer_costs_no_slot_and_orphans_no_successor() -> TestResult {
    for fault in LYING_MODES {
        for delay_ms in [5, 50] {
            let link = LinkQuality::with_delay_ms(1, delay_ms);
            let config = ClusterConfig { link, ..create_config(7) };
            let mut cluster = start_cluster(config.with_fault([producer(3)], fault))?;
            cluster.run_for_ms(20_000)?;
            println!("fault {fault}, delay_ms {delay_ms}");
            assert_slots_filled(&cluster, &[producer(3)]);
            cluster.run_until_converged()?;
        }
    }
    Ok(())
}

#[test]
fn trades_settle_through_one_honest_producer_while_six_lie() -> TestResult {
    for fault in LYING_MODES {
        let config = ClusterConfig::for_devnet().with_fault((0..6).map(producer), fault);
        let mut cluster = start_cluster(config)?;
        cluster.run_for_ms(10_000)?;
        cluster.run_until_converged()?;
    }
    Ok(())
}

#[test]
fn producer_of_invalid_blocks_wastes_one_round_and_no_term() -> TestResult {
    let mut cluster = Cluster::new(create_config(4).with_fault([producer(3)], Fault::Invalid));
    let log = record_messages(&mut cluster);
    cluster.run_for_ms(15_000)?;
    let is_final =
        |block: &BlockRef| cluster.final_blocks().iter().any(|b| b.block.id() == block.id);
    // A proposal that is sent ahead is wasted if its producer does not get the slot.
    let is_wasted = |proposal: &hinterland_consensus::Proposal| {
        let block = proposal.signed.data.block;
        let Some(producer) = proposal.find_assigned_producer() else { return !is_final(&block) };
        let mut headers = cluster.final_blocks().iter().map(|b| b.block.header());
        !headers.any(|header| (header.slot, header.producer) == (block.slot, producer))
    };
    let proposals = log.take().proposals.into_iter().filter(is_wasted);
    let mut wasted_slots: Vec<_> = proposals
        .map(|proposal| proposal.signed.data.block.slot.0)
        .filter(|slot| (1..28).contains(slot))
        .collect();
    wasted_slots.dedup();
    assert_eq!((wasted_slots, get_status(&cluster, validator(0)).term), (vec![3], Term(0)));
    Ok(())
}

#[test]
fn equivocation_and_invalid_blocks_leave_evidence() -> TestResult {
    let config = create_config(4).with_fault([producer(1)], Fault::Equivocate);
    let mut cluster = start_cluster(config.with_fault([producer(4)], Fault::Invalid))?;
    cluster.run_for_ms(10_000)?;
    assert!(cluster.get_evidence(producer(1)).is_some());
    assert!(matches!(cluster.get_evidence(producer(4)), Some(Evidence::InvalidBlock { .. })));
    Ok(())
}

#[test]
fn primary_that_was_late_once_regains_its_slots_from_a_backup_with_an_early_clock() -> TestResult {
    let link = LinkQuality::with_delay_ms(0, 1);
    let mut cluster = start_cluster(ClusterConfig { link, ..Default::default() })?;
    for node in list_nodes(0..2, 0..3, 0..4) {
        cluster.set_clock_offset(node, if node == producer(1) { -25 } else { 25 });
    }
    cluster.set_interceptor(|Envelope { now, sender, message, .. }| {
        let is_block = message.find_block_header().is_some();
        (!is_block || sender != producer(1) || now > 5 * SECOND).then_some(Duration::ZERO)
    });
    cluster.run_for_ms(6_000)?;
    let mut recent_blocks = cluster.final_blocks().iter().rev().take(3);
    assert!(recent_blocks.any(|recent| recent.block.header().producer == ProducerIndex(1)));
    Ok(())
}

/// The leaders' messages take 20 ms longer to the validators, which is within δ.
#[test]
fn producer_that_forwards_proposals_with_another_justification_delays_no_block() -> TestResult {
    let config = ClusterConfig { scripted_nodes: vec![producer(6)], ..create_config(4) };
    let mut cluster = start_cluster(config)?;
    let (sender, proposals) = std::sync::mpsc::channel();
    cluster.set_interceptor(move |Envelope { recipient, message, .. }| match message {
        Message::Proposal(_) if recipient.role == Role::Validator => Some(SECOND / 50),
        Message::Proposal(proposal) if recipient == producer(6) => {
            sender.send(proposal.clone()).ok().map(|()| Duration::ZERO)
        }
        _ => Some(Duration::ZERO),
    });
    let mut old_qc = None;
    while cluster.now() < 10 * SECOND {
        cluster.run_for_ms(5)?;
        for mut proposal in proposals.try_iter() {
            let justify = &mut std::sync::Arc::make_mut(&mut proposal).justify;
            *justify = old_qc.get_or_insert(justify.clone()).clone();
            for node in (0..4).map(validator) {
                cluster.inject_message(producer(6), node, Message::Proposal(proposal.clone()));
            }
        }
    }
    assert_eq!(cluster.get_leader(), leader(0));
    assert_slots_filled(&cluster, &[]);
    Ok(())
}

#[test]
fn producer_of_invalid_blocks_gets_only_its_first_one_stored() -> TestResult {
    let mut cluster = start_cluster(create_config(4).with_fault([producer(1)], Fault::Invalid))?;
    cluster.run_for_ms(20_000)?;
    assert!(cluster.get_evidence(producer(1)).is_some());
    for node in list_nodes(0..3, 2..7, 0..4) {
        let block_count = cluster.count_stored_blocks(node, producer(1));
        assert!(block_count <= 1, "{node} has stored {block_count} invalid blocks");
    }
    Ok(())
}
