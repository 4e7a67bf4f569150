//! A late block must not make the following ones late.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use crate::support::*;

/// Validators with this fault replay 10,000 trades in their budget of 400 ms.
const SLOW_REPLAY: Fault = Fault::SlowReplay(Duration::from_millis(60));

/// The header of each block that a producer has sent, by height.
type BuiltBlocks = BTreeMap<Height, BTreeMap<BlockId, BlockHeader>>;

fn record_built_blocks(
    cluster: &mut Cluster,
    get_delay: impl Fn(&Envelope) -> Duration + 'static,
) -> Rc<RefCell<BuiltBlocks>> {
    let blocks = Rc::new(RefCell::new(BuiltBlocks::new()));
    let shared_blocks = blocks.clone();
    cluster.set_interceptor(move |envelope| {
        if let Message::Data(DataMessage::Manifest(manifest)) = envelope.message {
            let header = &manifest.header.header;
            let mut blocks = shared_blocks.borrow_mut();
            let siblings = blocks.entry(header.height).or_default();
            siblings.insert(header.compute_id(), header.clone());
        }
        Some(get_delay(&envelope))
    });
    blocks
}

/// Returns a cluster with `SLOW_REPLAY` and 6,000 confirmations per slot.
fn start_busy_cluster(config: ClusterConfig) -> Result<Cluster, Violation> {
    let config = ClusterConfig { participant_count: 24, load: NO_LOAD, ..config };
    let mut cluster = start_cluster(config.with_fault((0..4).map(validator), SLOW_REPLAY))?;
    cluster.add_market(Market::new(0..24, 6_000));
    Ok(cluster)
}

/// Batches queue for 250 ms on every link, and each block of one slot is delayed by 700 ms.
#[test]
fn at_most_one_backup_builds_after_a_slot_in_which_every_producer_was_late() -> TestResult {
    let load = Load { trade_count: 200, ..FULL_LOAD };
    let link = LinkQuality::with_delay_ms(20, 40);
    let mut cluster = start_cluster(ClusterConfig { link, load, ..create_config(4) })?;
    cluster.allow_missed_slot(Slot(8));
    let blocks = record_built_blocks(&mut cluster, |envelope| match envelope.message {
        message if let Some(header) = message.find_block_header() => {
            Duration::from_millis(if header.slot == Slot(8) { 700 } else { 0 })
        }
        message if carries_data(message) => SECOND / 4,
        _ => Duration::ZERO,
    });
    cluster.run_for_ms(15_000)?;
    let heights = blocks.take().split_off(&Height(9));
    let counts = Vec::from_iter(heights.values().map(BTreeMap::len));
    let (first_counts, later_counts) = counts.split_at(10);
    assert!(first_counts.iter().sum::<usize>() <= 20, "{counts:?}");
    assert!(later_counts.iter().all(|&count| count == 1), "{counts:?}");
    for (height, blocks) in heights {
        // A producer builds again only if the leader has replaced the parent.
        let builds = BTreeSet::from_iter(blocks.values().map(|h| (h.producer, h.parent_id)));
        let producers = BTreeSet::from_iter(builds.iter().map(|&(producer, _)| producer));
        assert!(producers.len() <= 2 && builds.len() == blocks.len(), "{height} has {builds:?}");
        let parents = BTreeSet::from_iter(builds.iter().map(|&(_, parent_id)| parent_id));
        assert!(blocks.len() <= (1 + parents.len()).min(3), "{height} has {builds:?}");
    }
    cluster.run_until_converged()
}

#[test]
fn backups_of_an_overdue_slot_together_build_no_more_than_a_quorum_replays_in_time() -> TestResult {
    // Each backup checks the age of the slot on its own clock.
    for skew_ms in [0, 100] {
        let mut cluster =
            start_busy_cluster(create_config(4).with_fault([producer(0)], Fault::Mute))?;
        cluster.set_clock_offset(leader(0), skew_ms);
        (0..7).for_each(|index| cluster.set_clock_offset(producer(index), -skew_ms));
        let blocks = record_built_blocks(&mut cluster, |_| Duration::ZERO);
        cluster.run_for_ms(3_000)?;
        let siblings = blocks.take().into_values().max_by_key(BTreeMap::len).unwrap();
        let sizes = Vec::from_iter(siblings.values().map(|header| header.confirmation_count));
        assert!(sizes.len() == 6 && sizes.iter().sum::<u32>() <= 10_000, "{sizes:?}");
    }
    Ok(())
}

/// Each block takes about 600 ms and its draft is even later, so the chain repeatedly falls three slots behind.
#[test]
fn chain_that_falls_behind_discards_no_block() -> TestResult {
    let link = LinkQuality::with_delay_ms(40, 50);
    let config = ClusterConfig { link, ..create_config(4) };
    let fault = Fault::Slow(Duration::from_millis(540));
    let mut cluster = start_cluster(config.with_fault((0..7).map(producer), fault))?;
    let blocks = record_built_blocks(&mut cluster, |envelope| {
        SECOND * u32::from(matches!(envelope.message, Message::Data(DataMessage::Draft(_))))
    });
    cluster.run_for_ms(30_000)?;
    assert!(cluster.get_final_height().0 < 60, "the chain has not fallen behind");
    let mut blocks = blocks.take();
    blocks.retain(|_, siblings| siblings.len() > 1);
    assert_eq!(blocks, BuiltBlocks::new());
    assert!(cluster.final_blocks().iter().skip(1).all(|entry| !entry.block.header().is_fallback()));
    Ok(())
}

#[test]
fn change_of_leader_costs_a_producer_that_takes_450_ms_no_slot() -> TestResult {
    // Slot 8 of producer-1 starts at 4,000 ms.
    for offset_ms in (550..1_000).step_by(100) {
        let mut cluster = start_cluster(create_config(4).with_fault([producer(1)], SLOW_BLOCKS))?;
        cluster.run_for_ms(offset_ms)?;
        cluster.kill_process(leader(0));
        cluster.run_for_ms(6_000)?;
        assert_slots_filled(&cluster, &[]);
    }
    Ok(())
}

/// At this rate validators acknowledge only every 200 ms.
#[test]
fn backup_of_a_mute_primary_takes_the_few_batches_that_are_unacknowledged() -> TestResult {
    let config = ClusterConfig { load: NO_LOAD, ..create_config(4) };
    let mut cluster = start_cluster(config.with_fault([producer(0)], Fault::Mute))?;
    // Slot 7 of producer-0 is overdue at 4,150 ms.
    cluster.run_for_ms(960)?;
    cluster.set_interceptor(|Envelope { message, .. }| {
        (!matches!(message, Message::Data(DataMessage::Acknowledgement(_))))
            .then_some(Duration::ZERO)
    });
    let profile = ClientProfile { producers: Some(vec![ProducerIndex(1)]), ..Default::default() };
    (0..4).for_each(|participant| cluster.set_client_profile(participant, profile.clone()));
    cluster.add_burst(&Market::new(0..4, 0), 5);
    cluster.run_for_ms(400)?;
    let header = cluster.final_blocks()[6].block.header();
    assert_eq!((header.slot, header.confirmation_count), (Slot(7), 10));
    Ok(())
}

#[test]
fn no_slot_is_missed_when_the_leader_and_six_producers_pause_at_once() -> TestResult {
    for offset_ms in (0..500).step_by(50) {
        let mut cluster = start_cluster(create_config(4))?;
        cluster.run_for_ms(offset_ms)?;
        let nodes = list_nodes(0..1, 0..6, 0..0);
        nodes.iter().for_each(|&node| cluster.pause_process(node));
        cluster.run_for_ms(6_000)?;
        assert_slots_filled(&cluster, &nodes);
    }
    Ok(())
}

#[test]
fn leader_that_calls_every_slot_overdue_limits_no_block() -> TestResult {
    let config = ClusterConfig { scripted_nodes: vec![leader(0)], ..create_config(4) };
    let mut cluster = start_busy_cluster(config)?;
    let (sender, requests) = std::sync::mpsc::channel();
    cluster.set_interceptor(move |Envelope { recipient, message, .. }| match message {
        Message::BuildRequest(request) if !request.is_overdue => {
            sender.send((recipient, *request)).ok().and(None)
        }
        _ => Some(Duration::ZERO),
    });
    while cluster.now() < 15 * SECOND {
        cluster.run_for_ms(5)?;
        for (recipient, mut request) in requests.try_iter() {
            request.is_overdue = true;
            cluster.inject_message(leader(0), recipient, Message::BuildRequest(request));
        }
    }
    let blocks = cluster.final_blocks().iter().rev().take(14);
    let sizes = Vec::from_iter(blocks.map(|entry| entry.block.header().confirmation_count));
    assert_eq!(sizes.iter().filter(|&&size| size < 5_000).count(), 0, "{sizes:?}");
    Ok(())
}
