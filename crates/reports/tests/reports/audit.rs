use std::sync::Arc;

use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_reports::*;
use hinterland_types::testing::{Fixture, FixtureConfig, parse_name};
use hinterland_types::*;

pub fn build_records(fixture: &Fixture, block_count: u32) -> Vec<ExportRecord> {
    let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    let producer = ProducerIndex(0);
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let build_record = |index: u32| {
        let parent = ledger.get_view().block();
        let slot = parent.slot.next();
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 10 };
        let trades = vec![fixture.create_trade(&index.to_string(), 0, 1)];
        let batch = fixture.sign_batch(parse_name("exchange"), slot, trades);
        let block = ledger.build_block(&template, &[batch], key).unwrap();
        ledger.finalize_block(block.id());
        ExportRecord::new(&fixture.chain, block.clone(), fixture.prove_finality(&block))
    };
    (0..block_count).map(build_record).collect()
}

fn encode_records(records: &[ExportRecord]) -> Vec<u8> {
    let mut bytes = Vec::new();
    records.iter().for_each(|record| record.write_to(&mut bytes).unwrap());
    bytes
}

fn replay_bytes(fixture: &Fixture, bytes: &[u8]) -> Result<AuditSummary, BadBlock> {
    let mut ledger =
        hinterland_ledger::Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
    replay_chain(&mut ledger, bytes, |_, _, _| Ok(()))
}

#[test]
fn honest_chain_replays_across_groups_of_records() {
    let fixture = Fixture::default();
    let records = build_records(&fixture, 70);
    let summary = replay_bytes(&fixture, &encode_records(&records)).unwrap();
    let last_block = records[69].block.to_ref();
    assert_eq!(
        summary,
        AuditSummary {
            start_height: Height(0),
            last_block,
            confirmation_count: 70,
            trade_count: 70
        }
    );
}

#[test]
fn change_of_any_byte_names_its_block() {
    let fixture = Fixture::default();
    let records = build_records(&fixture, 3);
    let bytes = encode_records(&records);
    for offset in encode_records(&records[..1]).len()..encode_records(&records[..2]).len() {
        let mut changed = bytes.clone();
        changed[offset] ^= 1;
        assert_eq!(replay_bytes(&fixture, &changed).unwrap_err().height, Height(2), "{offset}");
    }
}

#[test]
fn missing_or_truncated_block_is_named() {
    let fixture = Fixture::default();
    let mut records = build_records(&fixture, 3);
    let bytes = encode_records(&records);
    let error = replay_bytes(&fixture, &bytes[..bytes.len() - 1]).unwrap_err().to_string();
    assert!(error.ends_with("height 3: the data ends within a record"), "{error}");
    records.remove(1);
    let error = replay_bytes(&fixture, &encode_records(&records)).unwrap_err().to_string();
    assert!(error.ends_with("height 2: height is 3; expected 2"), "{error}");
}

#[test]
fn certified_block_with_a_false_root_fails_replay() {
    let fixture = Fixture::default();
    let mut records = build_records(&fixture, 3);
    let header = BlockHeader { state_root: Hash::ZERO, ..records[1].block.header().clone() };
    let block = fixture.sign_block(header, records[1].block.batches().to_vec());
    records[1] = ExportRecord::new(&fixture.chain, block.clone(), fixture.prove_finality(&block));
    let error = replay_bytes(&fixture, &encode_records(&records)).unwrap_err().to_string();
    assert!(error.contains("height 2: it is certified and fails replay"), "{error}");
    assert!(error.contains("state_root"), "{error}");
}

#[test]
fn header_of_another_chain_or_file_type_is_refused() {
    let fixture = Fixture::default();
    let mut bytes = Vec::new();
    write_export_header(&mut bytes, &fixture.chain).unwrap();
    read_export_header(&mut &bytes[..], &fixture.chain).unwrap();
    let other = Fixture::new(&FixtureConfig { seed: 99, ..FixtureConfig::default() });
    let error = read_export_header(&mut &bytes[..], &other.chain).unwrap_err();
    assert!(error.to_string().starts_with("chain_id is"), "{error}");
    let error = read_export_header(&mut &b"{}"[..], &fixture.chain).unwrap_err();
    assert!(matches!(error, ExportError::WrongMagic));
}
