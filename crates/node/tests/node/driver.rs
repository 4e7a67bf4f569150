use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use hinterland_consensus::SyncKind::{self, Ascending, Descending};
use hinterland_consensus::{
    Action, Event, ExecutionReport, Fault, Message, Progress, SnapshotPart, SnapshotRequest, Task,
    create_node,
};
use hinterland_dissemination::{DataMessage, Item};
use hinterland_ledger::BlockTemplate;
use hinterland_node::{NodeConfig, NodeError, init_node};
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::{
    Batch, Block, BlockHeader, BlockRef, FinalizedBlock, Height, ProducerIndex, QuorumCertificate,
    SafetyRecord, Slot, SubmissionError, Term, encode,
};

use crate::harness::*;
use crate::scripted::{ScriptedNode, expect_event};

fn create_batch(fixture: &Fixture, trade_id: &str) -> Arc<Batch> {
    fixture.sign_batch(parse_name("exchange"), Slot(99), vec![fixture.create_trade(trade_id, 0, 1)])
}

/// Starts `PRODUCER` and a validator, and returns them once they are connected.
pub fn start_pair(
    network: &TestNetwork,
    validator_config: NodeConfig,
) -> (ScriptedNode, ScriptedNode) {
    let producer = ScriptedNode::start(network, network.create_config(PRODUCER));
    let validator = ScriptedNode::start(network, validator_config);
    expect_event!(producer, Event::PeerConnected(VALIDATOR) => ());
    expect_event!(validator, Event::PeerConnected(PRODUCER) => ());
    (producer, validator)
}

fn build_block(fixture: &Fixture, producer: &ScriptedNode, parent: BlockRef) -> Arc<Block> {
    let slot = parent.slot.next();
    let template =
        BlockTemplate { parent, slot, producer: ProducerIndex(0), attempt: 0, size_limit: 100 };
    let candidates = vec![create_batch(fixture, &format!("trade-{slot}"))];
    producer.output_action(Action::Execute(Task::Build { template, candidates }));
    expect_event!(producer, Event::Executed(ExecutionReport::Built { result, .. }) => result)
        .unwrap()
}

pub fn replay_block(node: &ScriptedNode, block: Arc<Block>) {
    node.output_action(Action::Execute(Task::Replay(block)));
    expect_event!(node, Event::Executed(ExecutionReport::Replayed { result: Ok(()), .. }) => ());
}

pub fn finalize_block(fixture: &Fixture, node: &ScriptedNode, block: &Block) {
    node.output_action(Action::Execute(Task::Finalize(fixture.prove_finality(block))));
    assert_eq!(
        expect_event!(node, Event::Published { height, .. } => height),
        block.header().height
    );
}

fn finalize_chain(fixture: &Fixture, producer: &ScriptedNode, block_count: usize) {
    let mut parent = fixture.chain.genesis_block();
    for _ in 0..block_count {
        let block = build_block(fixture, producer, parent);
        finalize_block(fixture, producer, &block);
        parent = block.to_ref();
    }
}

fn fetch_blocks(
    (producer, validator): &(ScriptedNode, ScriptedNode),
    first_height: Height,
    max_count: u32,
    kind: SyncKind,
) -> Vec<FinalizedBlock> {
    producer.output_action(Action::ServeFinalized {
        peer: VALIDATOR,
        first_height,
        max_count,
        kind,
    });
    expect_event!(validator, Event::MessageReceived {
        sender: PRODUCER,
        message: Message::FinalizedBlocks(blocks),
    } => blocks.iter().map(|synced| synced.decode(None).unwrap()).collect())
}

#[test]
fn a_certificate_of_an_attempt_is_sent_twice() {
    let network = TestNetwork::new();
    let (producer, validator) = start_pair(&network, network.create_config(VALIDATOR));
    let mut qc = QuorumCertificate::for_genesis(&network.fixture.chain);
    qc.data.view.term = Term::for_first_attempt(Height(0));
    let message = Message::Progress(Progress::for_qc(qc).into());
    producer.output_action(Action::Send { recipients: vec![VALIDATOR], message: message.clone() });
    for _ in 0..2 {
        let received = expect_event!(validator, Event::MessageReceived { message, .. } => message);
        assert_eq!(received, message);
    }
}

#[test]
fn a_block_is_sent_replayed_persisted_published_and_restored() {
    let network = TestNetwork::new();
    let fixture = &network.fixture;
    let config = network.create_config(VALIDATOR);
    let (producer, validator) = start_pair(&network, config.clone());
    let first = build_block(fixture, &producer, fixture.chain.genesis_block());
    let message = Message::Block(first.clone());
    producer.output_action(Action::Send { recipients: vec![VALIDATOR], message });
    let received = expect_event!(validator,
        Event::MessageReceived { sender: PRODUCER, message: Message::Block(block) } => block);
    replay_block(&validator, received);

    let second = build_block(fixture, &producer, first.to_ref());
    let locked_qc = fixture.prove_finality(&first).certificate;
    let record = SafetyRecord { locked_qc, ..SafetyRecord::for_genesis(&fixture.chain) };
    let blocks = vec![first.clone(), second.clone()];
    validator.output_action(Action::Persist { sequence: 7, blocks, record: record.clone() });
    expect_event!(validator, Event::Persisted { sequence: 7 } => ());
    finalize_block(fixture, &validator, &first);
    let (status_code, body) = network.send_request(VALIDATOR, "/v1/blocks/1", &[]);
    assert!(status_code == 200 && body.contains(&first.id().to_string()), "{body}");

    let first_nonce = validator.setup.recovery_nonce;
    validator.running.stop_node();
    expect_event!(producer, Event::PeerDisconnected(VALIDATOR) => ());
    let validator = ScriptedNode::start(&network, config);
    assert_eq!(validator.setup.finalized, Some(fixture.prove_finality(&first)));
    assert_eq!(validator.setup.safety_record, Some(record));
    assert_eq!(validator.setup.unfinalized_blocks, std::slice::from_ref(&second));
    assert_ne!(validator.setup.recovery_nonce, first_nonce);
    replay_block(&validator, second);
}

#[test]
fn run_never_creates_a_safety_record() {
    let network = TestNetwork::new();
    for _ in 0..2 {
        let validator = ScriptedNode::start(&network, network.create_config(VALIDATOR));
        assert_eq!((validator.setup.safety_record, validator.setup.finalized), (None, None));
        validator.running.stop_node();
    }
}

#[test]
fn run_fails_on_the_data_directory_of_another_node() {
    let network = TestNetwork::new();
    let producer_config = network.create_config(PRODUCER);
    init_node(&producer_config).unwrap();
    let data_directory = producer_config.data_directory;
    let config = NodeConfig { data_directory, ..network.create_config(VALIDATOR) };
    let error = network.start_node(config, create_node).wait_for_failure();
    assert!(matches!(error, NodeError::Storage(_)), "{error}");
}

#[test]
fn serves_consecutive_stored_blocks_up_to_max_count() {
    let network = TestNetwork::new();
    let pair = start_pair(&network, network.create_config(VALIDATOR));
    finalize_chain(&network.fixture, &pair.0, 3);
    for (first_height, max_count, kind, expected) in [
        (1, 2, Ascending, &[1, 2][..]),
        (2, u32::MAX, Ascending, &[2, 3]),
        (u64::MAX, 9, Ascending, &[]),
        (3, 2, Descending, &[3, 2]),
        (2, u32::MAX, Descending, &[2, 1]),
        (4, 9, Descending, &[]),
    ] {
        let blocks = fetch_blocks(&pair, Height(first_height), max_count, kind);
        let heights: Vec<_> = blocks.iter().map(|stored| stored.block.header().height.0).collect();
        assert_eq!(heights, expected);
    }
}

#[test]
fn reports_a_gap_until_verified_blocks_fill_it() {
    let network = TestNetwork::new();
    let pair = start_pair(&network, network.create_config(VALIDATOR));
    finalize_chain(&network.fixture, &pair.0, 3);
    let blocks = fetch_blocks(&pair, Height(3), 3, Descending);
    let (producer, validator) = pair;
    producer.running.stop_node();
    validator.running.stop_node();
    let config = network.create_config(VALIDATOR);
    let opened = hinterland_storage::Store::open(
        &config.data_directory,
        network.fixture.chain.id(),
        VALIDATOR,
    );
    opened.and_then(|(mut store, _)| store.append_finalized(&blocks[0]).and(store.sync())).unwrap();
    let validator = ScriptedNode::start(&network, config);
    let expect_gap = |last| {
        let gap = Height(1)..=Height(last);
        while expect_event!(validator, Event::BlocksMissing { heights } => heights) != gap {}
    };
    let repair_blocks = |blocks: Vec<FinalizedBlock>| {
        let blocks = blocks.iter().map(|finalized| Arc::new(finalized.into())).collect();
        let directory = network.fixture.chain.genesis_directory().clone();
        validator.output_action(Action::RepairBlocks { blocks, directory });
    };
    // Nothing links the first block yet.
    repair_blocks(blocks[2..].to_vec());
    for _ in 0..3 {
        expect_gap(2);
    }
    let mut answer = blocks[1..].to_vec();
    Arc::make_mut(&mut answer[1].results).salt_seed.0[0] ^= 1;
    // The node discards an answer while it verifies another.
    while expect_event!(validator, Event::BlocksMissing { heights } => heights)
        != (Height(1)..=Height(1))
    {
        repair_blocks(answer.clone());
    }
}

#[test]
fn the_protocols_answer_reaches_the_submitter() {
    let network = TestNetwork::new();
    let producer = ScriptedNode::start(&network, network.create_config(PRODUCER));
    let stalled = SubmissionError::Stalled { duration_ms: 5_000 };
    for (result, expected_class) in [(Ok(()), 2), (Err(stalled), 5)] {
        let body = encode(&create_batch(&network.fixture, "trade-1"));
        thread::scope(|scope| {
            let request = scope.spawn(|| network.send_request(PRODUCER, "/v1/batches", &body));
            let request_id =
                expect_event!(producer, Event::BatchSubmitted { request_id, .. } => request_id);
            producer.output_action(Action::AnswerSubmission { request_id, result });
            let (status_code, body) = request.join().unwrap();
            assert_eq!(status_code / 100, expected_class, "{body}");
        });
    }
}

#[test]
fn a_slow_replay_delays_its_report_but_no_write_and_no_fallback_block() {
    let network = TestNetwork::new();
    // The block has one trade, which takes 1 h.
    let fault = Some(Fault::SlowReplay(1_500 * Duration::from_secs(3_600)));
    let (producer, validator) =
        start_pair(&network, NodeConfig { fault, ..network.create_config(VALIDATOR) });
    let chain = &network.fixture.chain;
    let block = build_block(&network.fixture, &producer, chain.genesis_block());
    validator.output_action(Action::Execute(Task::Replay(block)));
    let start = Instant::now();
    while start.elapsed() < Duration::from_millis(300) {
        let record = SafetyRecord::for_genesis(chain);
        validator.output_action(Action::Persist { sequence: 1, blocks: vec![], record });
        let event = validator.wait_for_event(Some);
        assert!(matches!(event, Event::Persisted { .. }), "{event:?}");
    }
    let parent = chain.genesis_block();
    let attempt = BlockHeader::FALLBACK_ATTEMPT;
    let template =
        BlockTemplate { parent, slot: Slot(1), producer: ProducerIndex(0), attempt, size_limit: 0 };
    producer.output_action(Action::Execute(Task::Build { template, candidates: Vec::new() }));
    let result =
        expect_event!(producer, Event::Executed(ExecutionReport::Built { result, .. }) => result);
    let fallback_block = result.unwrap();
    replay_block(&validator, fallback_block.clone());
    finalize_block(&network.fixture, &validator, &fallback_block);
    validator.running.stop_node();
}

#[test]
fn exports_the_documented_metrics_and_the_timing_of_own_blocks() {
    let network = TestNetwork::new();
    let producer = ScriptedNode::start(&network, network.create_config(PRODUCER));
    finalize_chain(&network.fixture, &producer, 2);
    let (_, metrics) = network.send_request(PRODUCER, "/metrics", &[]);
    for expected in [
        "hinterland_state{state=\"active\"} 1",
        "hinterland_finalized_trades_total 2",
        "hinterland_build_seconds_count 2",
        "hinterland_seal_to_final_seconds_count 2",
    ] {
        assert!(metrics.lines().any(|line| line == expected), "{expected} is not in {metrics}");
    }
    let document = include_str!("../../../../docs/reference/configuration.md");
    for line in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE hinterland_")) {
        let name = line.split(' ').next().unwrap();
        assert!(document.contains(&format!("`{name}")), "{name} is not documented");
    }
}

#[test]
fn reads_one_large_frame_for_each_request_and_discards_the_others() {
    let network = TestNetwork::new();
    let (producer, validator) = start_pair(&network, network.create_config(VALIDATOR));
    let request = SnapshotRequest::Manifest { min_height: Height(1) };
    let is_large_frame_delivered = || {
        for part in [Some(Arc::new(SnapshotPart::Chunk(vec![0; 2 << 20]))), None] {
            let message = Message::Snapshot { request, part };
            producer.output_action(Action::Send { recipients: vec![VALIDATOR], message });
        }
        let receive_part = || {
            expect_event!(validator,
                Event::MessageReceived { message: Message::Snapshot { part, .. }, .. } => part)
        };
        std::iter::from_fn(receive_part).count() == 1
    };
    assert!(!is_large_frame_delivered());
    let key = (Height(1), network.fixture.chain.genesis_block().id);
    for message in [
        Message::SyncRequest { first_height: Height(1), max_count: 1, kind: Ascending },
        Message::SnapshotRequest(request),
        Message::Data(DataMessage::Request(Item::PayloadIndex(key))),
    ] {
        validator.output_action(Action::Send { recipients: vec![PRODUCER], message });
        expect_event!(producer, Event::MessageReceived { sender: VALIDATOR, .. } => ());
        assert_eq!([is_large_frame_delivered(), is_large_frame_delivered()], [true, false]);
    }
}

#[test]
fn blocks_below_the_gap_of_a_snapshot_are_not_served_to_a_peer() {
    let network = TestNetwork::new();
    let nodes = start_pair(&network, network.create_config(VALIDATOR));
    finalize_chain(&network.fixture, &nodes.0, 3);
    let blocks = fetch_blocks(&nodes, Height(1), 3, Ascending);
    nodes.0.running.stop_node();
    nodes.1.running.stop_node();
    let directory = network.create_config(PRODUCER).data_directory;
    std::fs::remove_dir_all(&directory).unwrap();
    let (mut store, _) =
        hinterland_storage::Store::open(&directory, network.fixture.chain.id(), PRODUCER).unwrap();
    [0, 2].into_iter().try_for_each(|index| store.append_finalized(&blocks[index])).unwrap();
    store.sync().unwrap();
    drop(store);
    let nodes = start_pair(&network, network.create_config(VALIDATOR));
    assert_eq!(fetch_blocks(&nodes, Height(1), 1, Ascending), []);
    assert_eq!(fetch_blocks(&nodes, Height(3), 1, Descending), blocks[2..]);
}
