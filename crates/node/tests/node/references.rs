//! The references of old payments, on their way from a stored block to a producer.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_consensus::{Action, Event, Task};
use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::testing::{Fixture, get_utility_name};
use hinterland_types::*;

use crate::driver::{finalize_block, replay_block, start_pair};
use crate::harness::*;

const REFERENCE: &str = "Bank-7";

fn append_block(fixture: &Fixture, ledger: &mut Ledger, batches: &[Arc<Batch>]) -> Arc<Block> {
    let parent = ledger.get_view().block();
    let slot = parent.slot.next();
    let template =
        BlockTemplate { parent, slot, producer: ProducerIndex(0), attempt: 0, size_limit: 100 };
    let key = fixture.node_keys[&PRODUCER].producer_key.as_ref().unwrap();
    let block = ledger.build_block(&template, batches, key).unwrap();
    ledger.finalize_block(block.id()).block
}

/// Makes the producer's copy of the payment's block unreadable.
fn damage_payment(network: &TestNetwork) {
    let mut damage_count = 0;
    let entries = network.create_config(PRODUCER).data_directory.read_dir().unwrap();
    for path in entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()) {
        let content = fs::read(&path).unwrap();
        if let Some(offset) =
            content.windows(REFERENCE.len()).position(|bytes| bytes == REFERENCE.as_bytes())
        {
            File::options()
                .write(true)
                .open(path)
                .unwrap()
                .write_all_at(b"X", offset as u64)
                .unwrap();
            damage_count += 1;
        }
    }
    assert_eq!(damage_count, 1);
}

#[test]
fn a_producer_reveals_a_reference_that_only_a_peer_can_read() {
    let network = TestNetwork::new();
    let fixture = &network.fixture;
    let (producer, validator) = start_pair(&network, network.create_config(VALIDATOR));
    let reference: PaymentReference = REFERENCE.parse().unwrap();
    let payment = AdminAction::RecordPayment {
        participant: get_utility_name(0),
        direction: PaymentDirection::FromParticipant,
        amount: Amount(1),
        reference: reference.clone(),
    };
    let batch = Batch::from_transaction(fixture.sign_transaction(payment, Slot(0)), Slot(9));
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    ledger.set_build_version(RulesVersion::V1);
    let block = append_block(fixture, &mut ledger, &[Arc::new(batch.unwrap())]);
    for node in [&producer, &validator] {
        replay_block(node, block.clone());
        finalize_block(fixture, node, &block);
    }
    damage_payment(&network);

    ledger.set_build_version(RulesVersion::LATEST);
    let deadline = Instant::now() + TIMEOUT;
    let submitted_batch = loop {
        assert!(Instant::now() < deadline, "the producer has submitted nothing within TIMEOUT");
        let block = append_block(fixture, &mut ledger, &[]);
        for node in [&validator, &producer] {
            node.output_action(Action::Execute(Task::Replay(block.clone())));
            node.output_action(Action::Execute(Task::Finalize(fixture.prove_finality(&block))));
        }
        let batch = producer.wait_for_event(|event| match event {
            Event::BatchSubmitted { batch, .. } => Some(Some(batch)),
            Event::Published { .. } => Some(None),
            _ => None,
        });
        match batch {
            Some(batch) => break batch,
            None => std::thread::sleep(Duration::from_millis(100)),
        }
    };
    assert!(ledger.get_view().is_reference_unrevealed(&reference));
    append_block(fixture, &mut ledger, &[submitted_batch]);
    assert!(!ledger.get_view().is_reference_unrevealed(&reference));
}
