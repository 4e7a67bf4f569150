//! Where a lagging node gets final blocks and snapshots from, and how many copies that takes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use hinterland_consensus::{SYNC_RESPONSE_CONFIRMATIONS, SyncItem, SyncProgress, SyncStatus};
use hinterland_dissemination::RelayDuty;

use crate::support::*;

const REGION_COUNT: u16 = 4;
const LAGGARD: NodeId = validator(0);

/// An answer with final blocks, or with a part of a snapshot if `heights` is empty.
#[derive(Debug)]
struct Answer {
    sender: NodeId,
    recipient: NodeId,
    heights: Vec<Height>,
}

fn get_region(node: NodeId) -> u16 {
    node.index % REGION_COUNT
}

fn create_regional_config() -> ClusterConfig {
    ClusterConfig { region_count: REGION_COUNT, ..create_config(24) }
}

/// Records the answers, and withholds each for the time that `get_delay` returns.
fn record_answers(
    cluster: &mut Cluster,
    get_delay: impl Fn(&Answer) -> Duration + 'static,
) -> Rc<RefCell<Vec<Answer>>> {
    let answers = Rc::new(RefCell::new(Vec::new()));
    let shared_answers = answers.clone();
    cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
        let heights = match message {
            Message::FinalizedBlocks(blocks) if !blocks.is_empty() => {
                blocks.iter().map(|synced| synced.get_height()).collect()
            }
            Message::Snapshot { part: Some(_), .. } => Vec::new(),
            _ => return Some(Duration::ZERO),
        };
        let answer = Answer { sender, recipient, heights };
        let delay = get_delay(&answer);
        shared_answers.borrow_mut().push(answer);
        Some(delay)
    });
    answers
}

fn is_remote(answer: &Answer) -> bool {
    get_region(answer.sender) != get_region(answer.recipient)
}

/// Returns the mean number of `answers` that hold a block, among the blocks that any holds.
fn compute_mean_copy_count<'a>(answers: impl Iterator<Item = &'a Answer>) -> f64 {
    let mut copy_counts = BTreeMap::<Height, u32>::new();
    answers
        .flat_map(|answer| &answer.heights)
        .for_each(|&h| *copy_counts.entry(h).or_default() += 1);
    assert!(copy_counts.len() >= 10, "only the blocks at {copy_counts:?} were sent");
    f64::from(copy_counts.values().sum::<u32>()) / copy_counts.len() as f64
}

/// Cuts region 0 off for 8 s, and returns its nodes.
fn isolate_region(cluster: &mut Cluster) -> Result<Vec<NodeId>, Violation> {
    let mut nodes = list_nodes(0..3, 0..7, 0..24);
    nodes.retain(|&node| get_region(node) == 0);
    let side = nodes.iter().map(|&node| node.into()).collect();
    cluster.add_partition(&Partition { side, is_one_way: false, detection_time: Some(2 * SECOND) });
    cluster.run_for_ms(8_000)?;
    cluster.heal_partitions();
    Ok(nodes)
}

/// Returns a cluster whose `LAGGARD` has just started, after 8 s at 3,000 trades/s.
fn start_laggard(config: ClusterConfig) -> Result<Cluster, Violation> {
    let mut cluster = start_cluster(ClusterConfig { load: FULL_LOAD, ..config })?;
    cluster.kill_process(LAGGARD);
    cluster.run_for_ms(8_000)?;
    cluster.restore_process(LAGGARD);
    Ok(cluster)
}

#[track_caller]
fn assert_catches_up(cluster: &mut Cluster, nodes: &[NodeId], timeout: Duration) -> TestResult {
    let is_current = |cluster: &Cluster, node| {
        cluster.get_status(node).is_some_and(|status| status.state == NodeState::Active)
            && get_lag(cluster, node) <= 1
    };
    assert!(cluster.run_until(timeout, |cluster| nodes.iter().all(|&n| is_current(cluster, n)))?);
    Ok(())
}

#[test]
fn blocks_that_a_whole_region_lacks_cross_to_it_about_once() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig { load: FULL_LOAD, ..create_regional_config() })?;
    let nodes = isolate_region(&mut cluster)?;
    let answers = record_answers(&mut cluster, |answer| SECOND * u32::from(is_remote(answer)));
    assert_catches_up(&mut cluster, &nodes, 6 * SECOND)?;
    let copy_count = compute_mean_copy_count(answers.borrow().iter().filter(|a| is_remote(a)));
    assert!(copy_count <= 2.0, "a block crossed {copy_count} times, for {} nodes", nodes.len());
    cluster.run_until_converged()
}

#[test]
fn lagging_node_fetches_each_block_once_from_several_near_peers_at_a_time() -> TestResult {
    let mut cluster = start_laggard(create_regional_config())?;
    let answers = record_answers(&mut cluster, |_| Duration::from_millis(250));
    assert_catches_up(&mut cluster, &[LAGGARD], 3 * SECOND)?;
    let answers = answers.take();
    assert!(!answers.iter().any(is_remote), "{answers:?}");
    assert_eq!(compute_mean_copy_count(answers.iter()), 1.0);
    assert!(BTreeSet::from_iter(answers.iter().map(|answer| answer.sender)).len() >= 3);
    cluster.run_until_converged()
}

#[test]
fn answers_that_take_three_times_their_timeout_are_not_multiplied() -> TestResult {
    let mut cluster = start_laggard(create_regional_config())?;
    let answers = record_answers(&mut cluster, |_| 2 * SECOND);
    assert_catches_up(&mut cluster, &[LAGGARD], 20 * SECOND)?;
    let copy_count = compute_mean_copy_count(answers.borrow().iter());
    assert!(copy_count <= 2.5, "a block was sent {copy_count} times");
    cluster.set_interceptor(|_| Some(Duration::ZERO));
    cluster.run_until_converged()
}

/// The link has an eighth of the rate that is expected within a region.
#[test]
fn large_blocks_arrive_over_a_link_of_1_mbit_per_s() -> TestResult {
    let config = ClusterConfig { participant_count: 24, load: NO_LOAD, ..create_config(4) };
    let mut cluster = start_cluster(config)?;
    cluster.kill_process(LAGGARD);
    cluster.add_burst(&Market { uses_agent: true, ..Market::new(0..2, 0) }, 10_000);
    cluster.run_for_ms(6_000)?;
    cluster.restore_process(LAGGARD);
    cluster.set_bandwidth(LAGGARD, Bandwidth::from_mbit_per_s(1));
    assert_catches_up(&mut cluster, &[LAGGARD], 120 * SECOND)
}

/// Each of f peers announces the first missing block and withholds it, which doubles the next timeout.
#[test]
#[should_panic(expected = "the lag is still")]
fn node_catches_up_within_10_s_although_seven_peers_withhold_their_answers() {
    let mut cluster = start_laggard(create_config(22)).unwrap();
    let mut withheld_height = None;
    let mut faulty_peers = BTreeSet::new();
    cluster.set_interceptor(move |Envelope { sender, message, .. }| {
        if let Message::FinalizedBlocks(blocks) = message
            && let Some(height) = blocks.first().map(|first| first.get_height())
            && *withheld_height.get_or_insert(height) == height
            && faulty_peers.len() < 7
        {
            faulty_peers.insert(sender);
            return None;
        }
        Some(Duration::ZERO)
    });
    cluster.run_for_ms(10_000).unwrap();
    let lag = get_lag(&cluster, LAGGARD);
    assert!(lag <= 1, "the lag is still {lag} blocks");
}

/// A burst makes the blocks of one request exceed the size of an answer.
#[test]
fn partial_answer_is_not_requested_again_while_an_earlier_one_is_overdue() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig { participant_count: 24, ..create_config(4) })?;
    cluster.kill_process(LAGGARD);
    cluster.run_for_ms(2_000)?;
    cluster.add_burst(&Market { uses_agent: true, ..Market::new(0..2, 0) }, 60_000);
    cluster.run_for_ms(8_000)?;
    let mut is_withheld = true;
    let answers = Rc::new(RefCell::new(Vec::new()));
    let shared_answers = answers.clone();
    cluster.set_interceptor(move |Envelope { message, .. }| {
        if let Message::FinalizedBlocks(blocks) = message
            && blocks.iter().map(|b| u64::from(b.proof.header().confirmation_count)).sum::<u64>()
                > SYNC_RESPONSE_CONFIRMATIONS
        {
            shared_answers.borrow_mut().push(blocks[0].get_height());
            return (!std::mem::take(&mut is_withheld)).then_some(Duration::ZERO);
        }
        Some(Duration::ZERO)
    });
    cluster.restore_process(LAGGARD);
    cluster.run_for_ms(15_000)?;
    let first_heights = answers.take();
    assert_eq!(first_heights, [first_heights[0]; 2], "the withheld answer and its replacement");
    assert_catches_up(&mut cluster, &[LAGGARD], SECOND)?;
    cluster.run_until_converged()
}

#[test]
fn archive_gets_pruned_blocks_from_a_remote_archive_without_asking_every_peer() -> TestResult {
    fetch_pruned_blocks(Duration::from_millis(40), 15 * SECOND, 3 * SECOND)
}

#[test]
fn distant_archive_sends_many_pruned_blocks_per_round_trip() -> TestResult {
    fetch_pruned_blocks(Duration::from_millis(150), 60 * SECOND, 10 * SECOND)
}

/// Every node but `archive-0` has lost the blocks of `outage`, as after pruning, and cannot repair them.
fn fetch_pruned_blocks(region_delay: Duration, outage: Duration, timeout: Duration) -> TestResult {
    let laggard = NodeId::new(Role::Archive, 1);
    let config = ClusterConfig { archive_count: 2, region_delay, ..create_regional_config() };
    let mut cluster = Cluster::new(ClusterConfig { load: FULL_LOAD, ..config });
    cluster.kill_process(laggard);
    cluster.run_for(outage)?;
    cluster.stop_load();
    let last_height = cluster.get_final_height();
    cluster.run_for_ms(1_000)?;
    for node in list_nodes(0..3, 0..7, 0..24) {
        (1..=last_height.0).for_each(|height| cluster.corrupt_block(node, Height(height)));
    }
    cluster.set_interceptor(move |Envelope { sender, message, .. }| {
        (sender == laggard || !matches!(message, Message::SyncRequest { .. }))
            .then_some(Duration::ZERO)
    });
    cluster.restore_process(laggard);
    assert_catches_up(&mut cluster, &[laggard], timeout)
}

#[test]
fn snapshot_and_backfill_come_from_the_own_region() -> TestResult {
    let mut cluster =
        start_cluster(ClusterConfig { snapshot_threshold: Some(8), ..create_regional_config() })?;
    cluster.run_for_ms(12_000)?;
    cluster.wipe_disk(LAGGARD);
    cluster.restore_process(LAGGARD);
    let answers = record_answers(&mut cluster, |_| Duration::ZERO);
    cluster.run_until_converged()?;
    assert_eq!(cluster.get_snapshot_count(), 1);
    assert!(!answers.borrow().iter().any(is_remote), "{answers:?}");
    Ok(())
}

#[test]
fn false_claims_to_fetch_every_block_only_delay_a_region() -> TestResult {
    let faulty_nodes = [4, 8, 12, 16].map(validator);
    let config = ClusterConfig { scripted_nodes: faulty_nodes.into(), ..create_regional_config() };
    let mut cluster = start_cluster(config)?;
    let mut nodes = isolate_region(&mut cluster)?;
    nodes.retain(|node| !faulty_nodes.contains(node));
    let remote_items = vec![SyncItem::Blocks {
        first_height: Height(1),
        max_count: u32::MAX,
        kind: hinterland_consensus::SyncKind::Ascending,
    }];
    let status = SyncStatus { published_height: Height(0), buffered_heights: vec![], remote_items };
    let message = Message::SyncStatus(Some(Arc::new(status)));
    cluster.set_interceptor(move |Envelope { sender, message, .. }| {
        let is_hidden = matches!(message, Message::SyncStatus(_) | Message::FinalizedBlocks(_));
        (!is_hidden || !faulty_nodes.contains(&sender)).then_some(Duration::ZERO)
    });
    for _ in 0..24 {
        for (sender, &node) in
            faulty_nodes.iter().flat_map(|&sender| nodes.iter().map(move |n| (sender, n)))
        {
            cluster.inject_message(sender, node, message.clone());
        }
        cluster.run_for_ms(250)?;
    }
    assert_catches_up(&mut cluster, &nodes, SECOND / 2)?;
    cluster.run_until_converged()
}

#[test]
fn producer_that_returns_with_waiting_batches_ends_no_term() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig { load: FULL_LOAD, ..create_regional_config() })?;
    let mut nodes = list_nodes(0..3, 0..7, 0..24);
    nodes.retain(|&node| get_region(node) == 1);
    let side = nodes.iter().map(|&node| node.into()).collect();
    cluster.add_partition(&Partition { side, is_one_way: false, detection_time: Some(2 * SECOND) });
    cluster.run_for_ms(12_000)?;
    let statistics = cluster.get_data_statistics(producer(1)).and_then(|data| data.producer);
    assert!(statistics.is_some_and(|statistics| statistics.oldest_batch_age > 7 * SECOND));
    cluster.heal_partitions();
    cluster.run_for_ms(10_000)?;
    assert_eq!(cluster.final_blocks().iter().map(|entry| entry.term).max(), Some(Term(0)));
    cluster.run_until_converged()
}

/// What `LAGGARD` has received.
#[derive(Debug, Default)]
struct Ingress {
    stream_bytes: usize,
    /// The heights of the whole blocks that peers have sent.
    block_heights: Vec<Height>,
    write_set_count: usize,
    relay_duty_count: usize,
}

/// Records what `LAGGARD` receives, and drops the messages to it that satisfy `is_dropped`.
fn record_ingress(
    cluster: &mut Cluster,
    is_dropped: impl Fn(&Envelope) -> bool + 'static,
) -> Rc<RefCell<Ingress>> {
    let ingress = Rc::new(RefCell::new(Ingress::default()));
    let shared_ingress = ingress.clone();
    cluster.set_interceptor(move |envelope| {
        let mut ingress = shared_ingress.borrow_mut();
        match envelope.message {
            _ if envelope.recipient != LAGGARD => {}
            _ if is_dropped(&envelope) => return None,
            Message::Data(DataMessage::Chunk(chunk, duty)) => {
                ingress.stream_bytes += chunk.payload.len();
                ingress.relay_duty_count += usize::from(*duty == RelayDuty::Forward);
            }
            Message::FinalizedBlocks(blocks) => {
                let whole_blocks = blocks.iter().filter(|synced| synced.block.is_some());
                ingress.block_heights.extend(whole_blocks.map(|synced| synced.get_height()));
                ingress.write_set_count += blocks.iter().filter(|b| b.block.is_none()).count();
            }
            _ => {}
        }
        Some(Duration::ZERO)
    });
    ingress
}

fn is_sync_answer(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::FinalizedBlocks(_))
}

/// A second outage leaves a gap above the blocks that the streams have delivered.
#[test]
fn lagging_node_fetches_only_the_write_sets_of_the_blocks_that_it_holds() -> TestResult {
    let mut cluster = start_cluster(ClusterConfig { load: FULL_LOAD, ..create_config(4) })?;
    record_ingress(&mut cluster, |envelope| carries_data(envelope.message));
    cluster.run_for_ms(2_000)?;
    let first_height = Height(cluster.get_final_height().0 + 3);
    record_ingress(&mut cluster, is_sync_answer);
    cluster.run_for_ms(10_000)?;
    let held_heights = first_height..cluster.get_final_height();
    record_ingress(&mut cluster, |envelope| carries_data(envelope.message));
    cluster.run_for_ms(2_000)?;
    let ingress = record_ingress(&mut cluster, |_| false);
    assert_catches_up(&mut cluster, &[LAGGARD], 15 * SECOND)?;
    let Ingress { block_heights, write_set_count, .. } = ingress.take();
    assert!(!block_heights.iter().any(|h| held_heights.contains(h)), "{block_heights:?}");
    assert!(write_set_count >= 15, "write_set_count is {write_set_count}");
    cluster.run_until_converged()
}

#[test]
fn slow_validator_fetches_no_block_that_the_streams_have_delivered() -> TestResult {
    let config = ClusterConfig { load: FULL_LOAD, ..create_config(4) };
    let mut cluster = start_cluster(config.with_fault([LAGGARD], Fault::SlowReplay(SECOND)))?;
    let ingress = record_ingress(&mut cluster, |_| false);
    cluster.run_for_ms(10_000)?;
    let Ingress { block_heights, write_set_count, .. } = ingress.take();
    assert_eq!(block_heights, []);
    assert!(write_set_count >= 10, "write_set_count is {write_set_count}");
    Ok(())
}

#[test]
fn lagging_validator_relays_nothing_and_leaves_the_streams_while_it_is_far_behind() -> TestResult {
    let mut cluster = start_cluster(create_config(7))?;
    cluster.kill_process(LAGGARD);
    cluster.run_for_ms(8_000)?;
    cluster.restore_process(LAGGARD);
    for (wait_ms, expects_streams) in [(1_000, true), (12_000, false)] {
        let ingress = record_ingress(&mut cluster, is_sync_answer);
        cluster.run_for_ms(wait_ms)?;
        ingress.take();
        cluster.run_for_ms(4_000)?;
        let ingress = ingress.take();
        assert_eq!((ingress.stream_bytes > 0, ingress.relay_duty_count), (expects_streams, 0));
    }
    let ingress = record_ingress(&mut cluster, |_| false);
    assert_catches_up(&mut cluster, &[LAGGARD], 20 * SECOND)?;
    (1..3).for_each(|index| cluster.kill_process(validator(index)));
    cluster.run_for_ms(5_000)?;
    assert!(ingress.borrow().relay_duty_count > 0);
    assert_slots_filled(&cluster, &[]);
    Ok(())
}

#[test]
fn validator_that_lags_by_12_large_blocks_leaves_the_streams_and_returns() -> TestResult {
    let parameters = Parameters { max_block_size: 6_000, ..Parameters::default() };
    let config = ClusterConfig { parameters, load: FULL_LOAD, ..create_config(4) };
    let mut cluster = start_cluster(config)?;
    cluster.kill_process(LAGGARD);
    cluster.run_for_ms(5_000)?;
    cluster.restore_process(LAGGARD);
    let ingress = record_ingress(&mut cluster, is_sync_answer);
    cluster.run_for_ms(2_000)?;
    ingress.take();
    cluster.run_for_ms(1_000)?;
    assert_eq!(ingress.take().stream_bytes, 0);
    record_ingress(&mut cluster, |_| false);
    assert_catches_up(&mut cluster, &[LAGGARD], 20 * SECOND)
}

/// The only near peer of `validator-3` answers every request with `Busy`.
#[test]
fn validator_that_the_quorum_needs_does_not_wait_for_a_busy_peer() -> TestResult {
    let (laggard, busy_peer) = (validator(3), producer(3));
    let config =
        ClusterConfig { region_count: 4, scripted_nodes: vec![busy_peer], ..create_config(4) };
    let mut cluster = start_cluster(config)?;
    cluster.kill_process(laggard);
    cluster.run_for_ms(5_000)?;
    cluster.kill_process(validator(0));
    cluster.run_for_ms(2_000)?;
    let requested_item = Rc::new(RefCell::new(None));
    let shared_item = requested_item.clone();
    cluster.set_interceptor(move |Envelope { recipient, message, .. }| match *message {
        Message::SyncRequest { first_height, max_count, kind } if recipient == busy_peer => {
            shared_item.replace(Some(SyncItem::Blocks { first_height, max_count, kind }));
            None
        }
        _ => Some(Duration::ZERO),
    });
    cluster.restore_process(laggard);
    let deadline = cluster.now() + SECOND * 3 / 2;
    while get_lag(&cluster, laggard) > 0 {
        assert!(cluster.now() < deadline, "the lag is {}", get_lag(&cluster, laggard));
        if let Some(item) = requested_item.take() {
            cluster.inject_message(
                busy_peer,
                laggard,
                Message::SyncProgress(item, SyncProgress::Busy),
            );
        }
        cluster.run_for_ms(10)?;
    }
    Ok(())
}
