//! Histories with lookups during the run. The trade of index i is final at height i + 1.

use hinterland_api_types::TradeResponse;
use hinterland_types::{NodeId, Role};

use super::*;
use crate::history::Observation;

const ARCHIVE: NodeId = NodeId::new(Role::Archive, 0);

fn create_lookup(
    history: &History,
    node: NodeId,
    trade_index: usize,
    answer: Result<TradeResponse, ErrorCode>,
) -> Observation {
    let trade = history.audit.lookups[trade_index].1.trade.clone();
    let answer = answer.map(Box::new).map_err(create_refusal);
    create_observation(node, get_time(2_100), Response::Lookup { trade, answer })
}

#[test]
fn node_may_deny_only_a_trade_above_its_reported_height() {
    for (node, code, expected) in [
        (PRODUCER, ErrorCode::UnknownTrade, &[][..]),
        (VALIDATOR, ErrorCode::UnknownTrade, &[ReceiptIsKept]),
        (VALIDATOR, ErrorCode::StorageUnavailable, &[]),
        (VALIDATOR, ErrorCode::Forbidden, &[ReadIsAnswered]),
    ] {
        assert_altered_history_fails(expected, |history| {
            history.observations.push(create_lookup(history, node, 3, Err(code)));
        });
    }
}

#[test]
fn detects_answer_without_the_receipt_of_the_requested_trade() {
    let answer = build_history(|_| {}).audit.lookups.swap_remove(3).1;
    let pending = TradeResponse { receipt: None, ..answer.clone() };
    for (trade_index, answer, expected) in [
        (3, answer.clone(), &[][..]),
        (2, answer, &[ReceiptIsKept]),
        (3, TradeResponse { height: Height(3), ..pending.clone() }, &[]),
        (3, pending, &[ReceiptIsKept]),
    ] {
        assert_altered_history_fails(expected, |history| {
            history.observations.push(create_lookup(history, PRODUCER, trade_index, Ok(answer)));
        });
    }
}

#[test]
fn node_may_prune_only_an_archived_block_beyond_the_retention() {
    for (node, archive_count, archive_height, retention_blocks, expected) in [
        (VALIDATOR, 2, 6, 2, &[][..]),
        (VALIDATOR, 2, 6, 3, &[BlockIsKept]),
        (VALIDATOR, 2, 0, 2, &[BlockIsKept]),
        (VALIDATOR, 3, 6, 2, &[BlockIsKept]),
        (VALIDATOR, 1, 6, 2, &[BlockIsKept]),
        (VALIDATOR, 0, 6, 2, &[BlockIsKept]),
        (ARCHIVE, 2, 6, 2, &[BlockIsKept]),
    ] {
        let mut builder = Builder::new(&FixtureConfig { archive_count, ..Default::default() });
        for slot in 5..=8 {
            let trade = builder.fixture.create_trade(&format!("T-{slot}"), 0, 1);
            builder.blocks.push((Slot(slot), 0, trade));
        }
        let mut history = builder.build_history();
        history.conditions.retention_blocks = Some(retention_blocks);
        // A third archive reports no height.
        for (index, height) in [archive_height, 6].into_iter().enumerate() {
            let archive = NodeId { index: index as u16, ..ARCHIVE };
            let status = create_status(NodeState::Active, height);
            history.observations.push(create_observation(archive, get_time(3_000), status));
        }
        let lookup = create_lookup(&history, node, 5, Err(ErrorCode::Pruned));
        history.observations.push(Observation { response_unix_ms: get_time(4_100), ..lookup });
        assert_failures(&history, expected);
    }
}
