//! Writes valid inputs to `corpus/`. `log_reader` needs none: its empty input is a valid log.

use std::fs;
use std::path::Path;
use std::time::Duration;

use hinterland_api_types::FeedFrame;
use hinterland_consensus::{ArchiveStatus, Fault, Message};
use hinterland_fuzz::{BLOCKS, FIXTURE, iter_compact_results, iter_proven_results};
use hinterland_simulator::{Cluster, ClusterConfig};
use hinterland_types::{Epoch, NodeId, Role, Signature, Term, Timestamp, encode};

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

/// Runs a cluster with relays and an archive through equivocation, a timeout, a snapshot and a new
/// epoch, and adds the messages that it may not send.
fn write_message_seeds() {
    let faulty_nodes = [Role::Leader, Role::Producer].map(|role| NodeId::new(role, 0));
    let config = ClusterConfig {
        archive_count: 1,
        region_count: 1,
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
    cluster.change_nodes(&[], &[validator]).unwrap();
    cluster.run_for_ms(1_000).unwrap();

    let block = &BLOCKS[0].0.block;
    let (height, block_id) = (block.header().height, block.id());
    let archive = NodeId::new(Role::Archive, 0);
    let status = ArchiveStatus { archive, height, timestamp: Timestamp(0) };
    let messages = [
        Message::Complaint { term: Term(1) },
        Message::ArchiveStatus(status, Signature::ZERO),
        Message::EpochRequest(Epoch(0)),
        Message::Backlog(block.batches()[0].clone()),
        Message::BatchRequest { height, block_id, indexes: [0, 2].into() },
    ];
    messages.iter().for_each(write_message_seed);
}

fn main() {
    write_result_seeds();
    write_message_seeds();
}
