//! Writes valid inputs to `corpus/`. `log_reader` needs none: its empty input is a valid log.

use std::fs;
use std::path::Path;
use std::time::Duration;

use hinterland_api_types::FeedFrame;
use hinterland_consensus::{ArchiveStatus, Fault, Message};
use hinterland_dissemination::{DataMessage, Item};
use hinterland_fuzz::data_path::{Step, create_valid_steps};
use hinterland_fuzz::{BLOCKS, FIXTURE, iter_compact_results, iter_proven_results};
use hinterland_simulator::{Cluster, ClusterConfig, Partition};
use hinterland_types::{
    Epoch, NodeId, PackedBlock, QuorumCertificate, Role, SessionId, Signature, Timestamp, View, encode,
};

fn write_seed(target: &str, name: &str, bytes: &[u8]) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join(name), bytes).unwrap();
}

fn write_result_seeds() {
    for (index, proven) in iter_proven_results().enumerate() {
        let frame = encode(&FeedFrame::Results(Box::new(proven.clone())));
        write_seed("receipt_verifier", &format!("results-{index}"), &frame);
        let receipt = proven.verify(&FIXTURE.chain).unwrap().create_receipt(0);
        let json = serde_json::to_vec(&receipt).unwrap();
        write_seed("receipt_verifier", &format!("receipt-{index}"), &json);
    }
    for (index, compact) in iter_compact_results().enumerate() {
        let frame = encode(&FeedFrame::Compact(Box::new(compact)));
        write_seed("receipt_verifier", &format!("compact-{index}"), &frame);
    }
}

/// Keeps one frame of each kind and length.
fn write_message_seed(message: &Message) {
    let frame = encode(message);
    write_seed("wire_decoder", &format!("message-{}-{}", frame[0], frame.len()), &frame);
}

/// Runs a cluster with relays and an archive through equivocation, a timeout, a snapshot, an
/// attempt and a new epoch, and adds the messages that it may not send.
fn write_message_seeds() {
    let faulty_nodes = [Role::Leader, Role::Producer].map(|role| NodeId::new(role, 0));
    let config = ClusterConfig {
        archive_count: 1,
        region_count: 2,
        snapshot_threshold: Some(8),
        ..ClusterConfig::default()
    };
    let mut cluster = Cluster::new(config.with_fault(faulty_nodes, Fault::Equivocate));
    cluster.set_interceptor(|envelope| {
        write_message_seed(envelope.message);
        Some(Duration::ZERO)
    });
    cluster.run_for_ms(12_000).unwrap();
    let validator = NodeId::new(Role::Validator, 0);
    cluster.kill_process(faulty_nodes[0]);
    cluster.wipe_disk(validator);
    cluster.restore_process(validator);
    cluster.run_for_ms(4_000).unwrap();
    cluster.add_partition(&Partition {
        side: vec![validator.into(), NodeId::new(Role::Validator, 1).into()],
        ..Partition::default()
    });
    cluster.run_for_ms(2_000).unwrap();
    cluster.heal_cluster();
    cluster.run_for_ms(3_000).unwrap();
    cluster.change_nodes(&[], &[validator]).unwrap();
    cluster.run_for_ms(1_000).unwrap();

    let block = &BLOCKS[0].0.block;
    let height = block.header().height;
    let block_id = block.id();
    let archive = NodeId::new(Role::Archive, 0);
    let status = ArchiveStatus {
        archive,
        epoch: Default::default(),
        heights: Default::default(),
        timestamp: Timestamp(0),
    };
    let messages = [
        Message::Complaint,
        Message::Resume,
        Message::Block(block.clone()),
        Message::Lock(QuorumCertificate::for_genesis(&FIXTURE.chain).into()),
        Message::ProposedBlock { view: View::default(), block: block.to_ref() },
        Message::ArchiveStatus(status, Signature::ZERO),
        Message::EpochRequest(Epoch(0)),
        Message::Data(DataMessage::Batches(
            Item::Batches((height, block_id), vec![0]),
            block.batches().to_vec(),
        )),
    ];
    messages.iter().for_each(write_message_seed);
    for step in create_valid_steps() {
        if let Step::Deliver(_, message) = step {
            write_message_seed(&Message::Data(message));
        }
    }
}

/// The request targets of every route with a parameter.
fn write_http_seeds() {
    let id = "0".repeat(64);
    let account = "/v1/accounts/utility-000";
    let targets = [
        format!("{account}?min_height=1"),
        format!("{account}/positions"),
        format!("{account}/open-items?cursor={id}"),
        format!("{account}/statements/2030-01-02?time_zone=Europe/Berlin&format=csv"),
        format!("{account}/statements/2011-12-30?time_zone=Pacific/Apia&height=1"),
        format!("{account}/heads"),
        format!(
            "{account}/settlements?first_day=2030-01-01&last_day=2030-01-02&from_height=1&to_height=1"
        ),
        format!("/v1/transactions/{id}?wait=true"),
        format!("/v1/feed?from_height=1&session={}&complete=true", SessionId::ZERO),
        format!("/v1/feed/page?after_cursor=1:{id}"),
        "/v1/trades/utility-000/utility-001/settled?from_height=1".into(),
        "/v1/epochs?first_epoch=1".into(),
        "/v1/blocks/1".into(),
        "/v1/chain?from_height=1".into(),
        "/v1/clearing?min_height=1".into(),
        "/v1/directory?min_height=1".into(),
        "/v1/evidence".into(),
        "/v1/diagnosis".into(),
        "/v1/overview".into(),
        "/v1/transactions\n{}".into(),
        "/v1/timings?from_height=1".into(),
        "/v1/results?min_height=1\n{\"height\":1,\"leaf_indexes\":[0]}".into(),
    ];
    for (index, target) in targets.iter().enumerate() {
        write_seed("http_parameters", &format!("target-{index}"), target.as_bytes());
    }
}

fn write_column_seeds() {
    for (index, (finalized, _)) in BLOCKS.iter().enumerate() {
        let block = &finalized.block;
        write_seed("column_decoder", &format!("columns-{index}"), &PackedBlock::new(block).columns);
        write_seed("column_decoder", &format!("batches-{index}"), &encode(&block.batches()));
    }
}

fn main() {
    write_column_seeds();
    write_seed("data_path", "steps", &Vec::from_iter(create_valid_steps().iter().flat_map(encode)));
    write_http_seeds();
    write_result_seeds();
    write_message_seeds();
}
