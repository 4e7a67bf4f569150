use std::sync::Arc;

use hinterland_api_types::{EpochsResponse, ErrorResponse, SearchResponse, TradeState};
use hinterland_client_core::testing::change_nodes;
use hinterland_client_core::testing::create_ledger;
use hinterland_ledger::{BlockTemplate, Ledger};
use hinterland_types::testing::{Fixture, FixtureConfig, parse_name};
use hinterland_types::*;

use super::*;
use crate::ClientOptions;
use crate::mock_node::connect_to_nodes;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Reply {
    /// The result of the first, second or third use of the identity. Only the third is retained.
    Settled(usize),
    Pending,
    Refused(ErrorCode),
}
use Reply::*;

const UNKNOWN: Reply = Refused(ErrorCode::UnknownTrade);
const UNAVAILABLE: Reply = Refused(ErrorCode::StorageUnavailable);

/// Settles one identity on three consecutive days, the last time for delivery tomorrow.
fn create_receipts(archive_count: u16) -> (Fixture, Vec<Receipt>, Ledger) {
    let day_ms = 96 * QuarterHour::LENGTH_MS;
    let genesis_time = Timestamp(Timestamp::now().0 - 4 * day_ms);
    let fixture =
        Fixture::new(&FixtureConfig { genesis_time, archive_count, ..Default::default() });
    let chain = &fixture.chain;
    let mut ledger = create_ledger(&fixture);
    let settle_trade = |day: u32| {
        let mut trade = fixture.create_trade("a", 0, 1);
        trade.delivery_start.0 += 96 * day;
        let slot = chain.get_slot_at(Timestamp(genesis_time.0 + u64::from(day) * day_ms)).next();
        let batch = fixture.sign_batch(parse_name("exchange"), slot, vec![trade]);
        let mut append_block = |slot, batches: &[_]| {
            let parent = ledger.get_view().block();
            let producer = chain.get_producer(slot, 0);
            let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 9 };
            let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
            let block = ledger.build_block(&template, batches, key).unwrap();
            (ledger.finalize_block(block.id()).tree, block)
        };
        // The skipped slots are an outage, after which results are retained for 20 more blocks.
        for earlier in slot.0.saturating_sub(20).max(1)..slot.0 {
            append_block(hinterland_types::Slot(earlier), &[]);
        }
        let (tree, block) = append_block(slot, &[batch]);
        let proven = tree.prove_participant(0, fixture.prove_finality(&block));
        proven.verify(chain).unwrap().create_receipt(0)
    };
    let receipts = [0, 2, 4].map(settle_trade).into();
    (fixture, receipts, ledger)
}

/// Returns the result of a lookup as a `Reply`, or `None` if it fails.
async fn find_trade(
    (fixture, receipts, _): &(Fixture, Vec<Receipt>, Ledger),
    validators: [Reply; 4],
    archives: &[Reply],
) -> Option<Reply> {
    let served_receipts = receipts.clone();
    let archives = archives.to_vec();
    let height = Height(3);
    let epoch = fixture.chain.epoch();
    let epochs = EpochsResponse {
        height: Some(height),
        epoch,
        epoch_proofs: fixture.chain.list_epoch_proofs(epoch),
    };
    let respond = move |node: NodeId, path: &str| {
        let reply = match node.role {
            _ if path.starts_with("/v1/epochs") => {
                return (200, serde_json::to_vec(&epochs).unwrap());
            }
            // Only a validator that denies the trade has all blocks.
            Role::Validator if path == "/v1/results/search" => {
                if !archives.is_empty() || validators[usize::from(node.index)] != UNKNOWN {
                    return (502, Vec::new());
                }
                let page = SearchResponse { height, end_height: Height(1), blocks: Vec::new() };
                return (200, serde_json::to_vec(&page).unwrap());
            }
            Role::Validator => validators[usize::from(node.index)],
            Role::Archive => archives[usize::from(node.index)],
            _ => UNAVAILABLE,
        };
        let (status, receipt) = match reply {
            Settled(index) => (TradeState::Settled, Some(served_receipts[index].clone())),
            Pending => (TradeState::Pending, None),
            Refused(code) => {
                let error = ErrorResponse { code, message: String::new(), height: None };
                return (code.get_http_status(), serde_json::to_vec(&error).unwrap());
            }
        };
        let Receipt { trade, submitter, .. } = served_receipts[0].clone();
        let response = TradeResponse { height, status, trade, submitter, receipt };
        (200, serde_json::to_vec(&response).unwrap())
    };
    let expects_failure = |reply: &Reply| *reply == UNAVAILABLE;
    let read_timeout =
        Duration::from_secs(if validators.iter().any(expects_failure) { 2 } else { 60 });
    let options = ClientOptions { read_timeout, ..Default::default() };
    let chain = Arc::new(fixture.chain.to_genesis());
    let reader = connect_to_nodes(chain, Duration::ZERO, options, respond).await;
    reader.set_min_height(height);
    reader.0.preferred_index.store(0, std::sync::atomic::Ordering::Relaxed);
    Some(
        match reader
            .find_latest_result(&receipts[0].trade.to_identity(), ResultScope::BothParties)
            .await
            .ok()?
        {
            TradeLookup::Unknown => UNKNOWN,
            TradeLookup::Pending => Pending,
            TradeLookup::Final(receipt) | TradeLookup::Cancelled(receipt, _) => {
                Settled(receipts.iter().position(|r| *r == *receipt)?)
            }
        },
    )
}

#[tokio::test]
async fn one_faulty_validator_does_not_change_a_lookup() {
    let chain = create_receipts(1);
    let faulty_replies =
        [Settled(0), Pending, UNKNOWN, Refused(ErrorCode::Forbidden), Refused(ErrorCode::Pruned)];
    for (honest, archive) in [
        (UNKNOWN, Settled(1)),
        (Refused(ErrorCode::Pruned), Settled(1)),
        (Settled(1), Settled(1)),
        (Settled(2), Settled(2)),
        (Pending, Pending),
    ] {
        for faulty in faulty_replies {
            for faulty_index in 0..2 {
                let mut validators = [honest; 4];
                validators[faulty_index] = faulty;
                let found = find_trade(&chain, validators, &[archive]).await;
                assert_eq!(found, Some(archive), "{validators:?}");
            }
        }
    }
}

#[tokio::test]
async fn returns_the_latest_result_of_all_archives() {
    let chain = create_receipts(2);
    for (archives, expected) in [
        ([Settled(0), Settled(1)], Settled(1)),
        ([Settled(1), Settled(0)], Settled(1)),
        ([UNKNOWN, Settled(1)], Settled(1)),
        ([UNAVAILABLE, Settled(2)], Settled(2)),
        ([UNKNOWN, UNKNOWN], UNKNOWN),
    ] {
        assert_eq!(find_trade(&chain, [UNKNOWN; 4], &archives).await, Some(expected));
    }
}

#[tokio::test]
async fn trade_is_not_unknown_while_no_archive_answers() {
    let validators = [UNKNOWN, UNKNOWN, UNKNOWN, UNAVAILABLE];
    assert_eq!(find_trade(&create_receipts(1), validators, &[UNAVAILABLE]).await, None);
}

#[tokio::test]
async fn asks_an_archive_that_was_added_after_genesis() {
    let mut chain = create_receipts(0);
    assert_eq!(find_trade(&chain, [UNKNOWN; 4], &[]).await, Some(UNKNOWN));
    chain.0.chain = change_nodes(&chain.0, &mut chain.2, Vec::new(), NodeId::new(Role::Archive, 0));
    assert_eq!(find_trade(&chain, [UNKNOWN; 4], &[Settled(1)]).await, Some(Settled(1)));
}

#[tokio::test]
async fn trade_is_not_unknown_on_the_word_of_one_of_two_archives() {
    let validators = [UNKNOWN, UNKNOWN, UNKNOWN, UNAVAILABLE];
    assert_eq!(find_trade(&create_receipts(2), validators, &[UNAVAILABLE, UNKNOWN]).await, None);
}

#[tokio::test]
async fn old_result_is_not_the_latest_on_the_word_of_one_of_two_archives() {
    let validators = [UNKNOWN, UNKNOWN, UNKNOWN, UNAVAILABLE];
    assert_eq!(find_trade(&create_receipts(2), validators, &[UNAVAILABLE, Settled(0)]).await, None);
}

#[tokio::test]
async fn trade_is_not_unknown_on_the_search_of_one_validator() {
    let validators = [UNKNOWN, Settled(0), UNAVAILABLE, UNAVAILABLE];
    assert_eq!(find_trade(&create_receipts(0), validators, &[]).await, None);
}
