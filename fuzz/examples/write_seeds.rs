//! Writes valid inputs to `corpus/`. `log_reader` and `object_reader` need none: their input is a list of edits.

use std::fs;
use std::path::Path;
use std::time::Duration;

use hinterland_api_types::FeedFrame;
use hinterland_consensus::{ArchiveStatus, Fault, Message};
use hinterland_dissemination::{DataMessage, Item};
use hinterland_fuzz::clearing::{create_bank_files, create_valid_actions};
use hinterland_fuzz::data_path::{Step, create_valid_steps};
use hinterland_fuzz::restore::{RESTORED_CHAIN, create_valid_plan};
use hinterland_fuzz::{BLOCKS, FIXTURE, HEARTBEAT, iter_compact_results, iter_proven_results};
use hinterland_simulator::{Cluster, ClusterConfig, Partition};
use hinterland_trust::{TrustState, TrustedBlock, encode_state};
use hinterland_types::{
    AdminAction, BlockRef, BranchProof, Epoch, ForkProof, NodeId, PackedBlock, QuarterHour,
    QuorumCertificate, Role, SessionId, Signature, Timestamp, Trade, View, encode,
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
    let data_tag = if let Message::Data(_) = message { frame[1] } else { 0 };
    write_seed("wire_decoder", &format!("message-{}-{data_tag}-{}", frame[0], frame.len()), &frame);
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
    let branch = BranchProof::Finality(FIXTURE.prove_finality(&block));
    let messages = [
        Message::Complaint,
        Message::Resume,
        Message::SignedHeartbeat { heartbeat: HEARTBEAT.clone().into(), must_relay: true },
        Message::HeartbeatRequest,
        Message::Block(block.clone()),
        Message::Lock(QuorumCertificate::for_genesis(&FIXTURE.chain).into()),
        Message::ProposedBlock { view: View::default(), block: block.to_ref() },
        Message::ArchiveStatus(status, Signature::ZERO),
        Message::EpochRequest(Epoch(0)),
        Message::ForkProof(ForkProof([branch.clone(), branch]).into()),
        Message::Data(DataMessage::Batches(
            Item::Batches((height, block_id), vec![0]),
            block.batches().to_vec(),
        )),
    ];
    assert!(HEARTBEAT.verify(&FIXTURE.chain));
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

fn write_restore_seeds() {
    let plan = create_valid_plan();
    write_seed("restore_files", "plan", &serde_json::to_vec(&plan).unwrap());
    write_seed(
        "restore_files",
        "restore",
        &encode(&plan.evaluate(&FIXTURE.chain).unwrap().restore),
    );
    let proofs = RESTORED_CHAIN.list_epoch_proofs(RESTORED_CHAIN.epoch());
    write_seed("restore_files", "proofs", &encode(&proofs));
    write_message_seed(&Message::EpochProof(proofs[0].clone()));
    let BlockRef { height, slot, id } = BLOCKS[2].0.block.to_ref();
    let latest_block = Some(TrustedBlock { epoch: Epoch(0), height, slot, id });
    for (name, chain) in [("genesis", FIXTURE.chain.clone()), ("restored", RESTORED_CHAIN.clone())]
    {
        write_seed(
            "trust_file",
            name,
            encode_state(&TrustState { chain, latest_block }).as_bytes(),
        );
    }
}

fn write_clearing_seeds() {
    let actions = create_valid_actions();
    write_seed("ledger_actions", "all", &Vec::from_iter(actions.iter().flat_map(encode)));
    for (index, action) in actions.iter().enumerate() {
        if let AdminAction::ActivateChange { change, signatures } = action {
            let change_digest = change.compute_digest();
            write_message_seed(&Message::Readiness {
                change_digest,
                signature: signatures[0].clone(),
            });
        }
        write_seed("ledger_actions", &format!("binary-{index}"), &encode(action));
        write_seed(
            "ledger_actions",
            &format!("json-{index}"),
            &serde_json::to_vec(action).unwrap(),
        );
    }
    for (index, text) in create_bank_files().iter().enumerate() {
        write_seed("bank_files", &format!("file-{index}"), text.as_bytes());
    }
}

/// A request to every route of the gateway, and the trade files that it also reads.
fn write_gateway_seeds() {
    let delivery_start = QuarterHour(QuarterHour::containing(Timestamp::now()).0 + 96);
    let trade = Trade { delivery_start, ..FIXTURE.create_trade("new", 0, 1) };
    let (json, start) = (serde_json::to_string(&trade).unwrap(), trade.delivery_start);
    let header =
        "trade_id,buyer,seller,zone,delivery_start,duration_min,quantity_mwh,price_per_mwh";
    let csv = format!("{header}\nT-1,utility-000,utility-001,zone-0,{start},15,1.5,-84.20\n");
    let spreadsheet = format!(
        "Title\r\n{};Currency\r\n\"T-1\";utility-000;utility-001;zone-0;31.01.2030 12:00 +01:00;60;1.000,5;84,20-;EUR\r\nTotal;1\r\n",
        header.replace(',', ";")
    );
    write_seed("trade_file", "plain", csv.as_bytes());
    write_seed("trade_file", "spreadsheet", spreadsheet.as_bytes());
    let proven = iter_proven_results().next().unwrap();
    let receipt = proven.verify(&FIXTURE.chain).unwrap().create_receipt(0);
    let identity = "buyer=utility-000&seller=utility-001&trade_id=settled";
    let options = "intent=confirm&time_zone=UTC&decimal_mark=point&expected_row_count=1";
    let requests = [
        format!("POST /v1/trades?timeout_s=0&allow_id_reuse=true\n{json}"),
        format!("PUT /v1/trades?timeout_s=0\n{json}"),
        format!("DELETE /v1/trades?{identity}&timeout_s=0"),
        format!("POST /v1/trades/bulk?timeout_s=0\n[{json}]"),
        format!("POST /v1/trades/bulk?timeout_s=0&{options}\n{csv}"),
        format!("POST /v1/receipts/verify\n{}", serde_json::to_string(&receipt).unwrap()),
        format!("GET /v1/trades?{identity}"),
        format!("GET /v1/receipts?{identity}&delivery_start={start}"),
        "GET /v1/results?trade_id=settled".into(),
        "GET /v1/submissions?after_id=1&limit=10".into(),
        "GET /v1/submissions/1?timeout_s=0".into(),
        "GET /v1/submissions/1/receipt".into(),
        "GET /v1/statements/2030-01-02?time_zone=Europe/Berlin&format=csv&height=1".into(),
    ];
    let reads = ["status", "account", "headroom", "obligations", "positions", "open-items"];
    let reads = reads.map(|route| format!("GET /v1/{route}?participant=utility-000"));
    for (index, request) in requests.iter().chain(&reads).enumerate() {
        write_seed("gateway_requests", &format!("request-{index}"), request.as_bytes());
    }
}

fn main() {
    write_restore_seeds();
    write_clearing_seeds();
    write_gateway_seeds();
    write_column_seeds();
    write_seed("data_path", "steps", &Vec::from_iter(create_valid_steps().iter().flat_map(encode)));
    write_http_seeds();
    write_result_seeds();
    write_message_seeds();
}
