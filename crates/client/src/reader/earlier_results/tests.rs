use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hinterland_api_types::{ErrorCode, TradeResponse, TradeState};
use hinterland_client_core::testing::create_ledger;
use hinterland_ledger::BlockTemplate;
use hinterland_types::testing::{Fixture, FixtureConfig, parse_name};
use hinterland_types::{ProvenResults, Receipt, Slot, Timestamp, encode};

use super::*;
use crate::mock_node::connect_to_nodes;
use crate::{ClientOptions, Objection, Screener};

#[derive(Debug, Clone, Copy)]
enum Reply {
    Absent,
    /// Shows and proves this result of [`settle_trades`].
    Shows(usize),
    /// Likewise, but the first two requests for the proof fail.
    ProvesLate(usize),
    /// Shows and proves the first use, but fails every lookup after its first.
    ShowsOnce,
    /// Shows the first use, whose block it cannot read.
    LacksProof,
    /// Cannot read the entry of the first trade of a request with two trades.
    LacksEntry,
    /// Claims a later result than all, which it cannot prove.
    Invents,
    Fails,
}
use Reply::*;

const FIRST_USE: usize = 0;
const OTHER_IDENTITY: usize = 1;
const SECOND_USE: usize = 2;

/// Settles the trades `a` and `b`, and `a` again for the next day.
fn settle_trades(fixture: &Fixture) -> Vec<ProvenResults> {
    let mut ledger = create_ledger(fixture);
    let next_day = fixture
        .chain
        .get_slot_at(QuarterHour(fixture.create_trade("a", 0, 1).delivery_start.0 + 12).start());
    let settle_trade = |(trade_id, slot, offset): (&str, Slot, u32)| {
        let mut trade = fixture.create_trade(trade_id, 0, 1);
        trade.delivery_start.0 += offset;
        let batch = fixture.sign_batch(parse_name("exchange"), slot, vec![trade]);
        let (parent, producer) = (ledger.get_view().block(), fixture.chain.get_producer(slot, 0));
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 9 };
        let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let block = ledger.build_block(&template, &[batch], key).unwrap();
        let tree = ledger.finalize_block(block.id()).tree;
        tree.prove_results(&[tree.leaf_count() - 1], fixture.prove_finality(&block))
    };
    [("a", Slot(1), 0), ("b", Slot(2), 0), ("a", next_day, 96)].map(settle_trade).into()
}

/// Returns a reader whose archives give `replies`, and the terms of the second use of `a`. The validators
/// retain that use if `has_second_use`.
async fn connect_to_archives(replies: &[Reply], has_second_use: bool) -> (ChainReader, Trade) {
    let archive_count = replies.len() as u16;
    // The first use is no longer retained, and the gate of the second is open.
    let genesis_time = Timestamp(Timestamp::now().0 - 36 * 3_600_000);
    let config =
        FixtureConfig { archive_count, genesis_time, has_operators: false, ..Default::default() };
    let fixture = Fixture::new(&config);
    let proofs = settle_trades(&fixture);
    let trade = proofs[SECOND_USE].results[0].trade.clone();
    let receipt = proofs[SECOND_USE].clone().verify(&fixture.chain).unwrap().create_receipt(0);
    let replies = replies.to_vec();
    let proof_request_count = Arc::new(AtomicUsize::new(0));
    let lookup_count = AtomicUsize::new(0);
    let respond = move |node: NodeId, path: &str| {
        if node.role == Role::Validator && path.starts_with("/v1/trades/") {
            return match has_second_use {
                true => (200, encode_trade_response(&receipt)),
                false => (404, br#"{"code": "unknown_trade", "message": ""}"#.into()),
            };
        }
        let create_claim = |proof: &ProvenResults| RecordedResult {
            index: 0,
            delivery_start: Some(proof.results[0].trade.delivery_start),
            height: Some(proof.finality_proof.header().height),
            leaf_index: Some(proof.results[0].leaf_index),
        };
        let reply =
            if node.role == Role::Archive { replies[usize::from(node.index)] } else { Fails };
        let results = match (reply, path.starts_with(PATH)) {
            (Absent, true) => Vec::new(),
            (Shows(index) | ProvesLate(index), true) => vec![create_claim(&proofs[index])],
            (ShowsOnce, true) if lookup_count.fetch_add(1, Ordering::Relaxed) == 0 => {
                vec![create_claim(&proofs[FIRST_USE])]
            }
            (ShowsOnce, false) if path == "/v1/results" => {
                return (200, encode(&proofs[FIRST_USE]));
            }
            (LacksProof, true) => vec![create_claim(&proofs[FIRST_USE])],
            (LacksEntry, true) => {
                vec![RecordedResult {
                    index: 0,
                    delivery_start: None,
                    height: None,
                    leaf_index: None,
                }]
            }
            (Invents, true) => {
                vec![RecordedResult {
                    height: Some(Height(9)),
                    ..create_claim(&proofs[SECOND_USE])
                }]
            }
            (Shows(index), false) if path == "/v1/results" => return (200, encode(&proofs[index])),
            (ProvesLate(index), false)
                if path == "/v1/results"
                    && proof_request_count.fetch_add(1, Ordering::Relaxed) >= 2 =>
            {
                return (200, encode(&proofs[index]));
            }
            _ => return (ErrorCode::StorageUnavailable.get_http_status(), Vec::new()),
        };
        (200, serde_json::to_vec(&LookupResponse { height: Height(9), results }).unwrap())
    };
    let options = ClientOptions { read_timeout: Duration::from_secs(5), ..Default::default() };
    (connect_to_nodes(fixture.chain.clone(), Duration::ZERO, options, respond).await, trade)
}

fn encode_trade_response(receipt: &Receipt) -> Vec<u8> {
    serde_json::to_vec(&TradeResponse {
        height: Height(9),
        status: TradeState::Settled,
        submitter: receipt.submitter,
        trade: receipt.trade.clone(),
        receipt: Some(receipt.clone()),
    })
    .unwrap()
}

/// Looks up the terms of the second use of `a`, and returns the height of the earlier result.
async fn look_up(replies: &[Reply]) -> Result<Option<u64>, ReadError> {
    let (reader, trade) = connect_to_archives(replies, false).await;
    let results = reader.find_earlier_results(&[&trade]).await?;
    Ok(results[0].as_ref().map(|result| result.height().0))
}

#[tokio::test]
async fn one_faulty_archive_neither_hides_nor_invents_an_earlier_result() {
    for faulty in [Absent, Shows(FIRST_USE), Shows(OTHER_IDENTITY), Invents, Fails] {
        for (honest, expected) in [(Shows(FIRST_USE), Some(1)), (Shows(SECOND_USE), None)] {
            for replies in [[faulty, honest], [honest, faulty]] {
                assert_eq!(look_up(&replies).await.unwrap(), expected, "{replies:?}");
            }
        }
    }
    assert_eq!(look_up(&[Absent, Shows(OTHER_IDENTITY)]).await.unwrap(), None);
}

#[tokio::test]
async fn failed_request_for_a_proof_does_not_let_the_other_archive_hide_the_result() {
    assert_eq!(look_up(&[Absent, ProvesLate(FIRST_USE)]).await.unwrap(), Some(1));
}

#[tokio::test]
async fn failed_archive_is_replaced_as_the_second_source() {
    for _ in 0..10 {
        assert_eq!(look_up(&[Absent, Fails, Shows(FIRST_USE)]).await.unwrap(), Some(1));
    }
}

#[tokio::test]
async fn lookup_fails_without_an_answer_whose_claims_are_proven() {
    assert!(look_up(&[Fails, Shows(OTHER_IDENTITY)]).await.is_err());
}

/// A limit of safety: this looks the same as one honest archive and one that is down.
#[tokio::test]
#[should_panic(expected = "one denial was accepted")]
async fn one_of_two_archives_cannot_hide_a_result_while_the_other_is_down() {
    assert!(look_up(&[Absent, Fails]).await.is_err(), "one denial was accepted");
}

#[tokio::test]
async fn one_denial_does_not_suffice_with_three_archives() {
    assert!(look_up(&[Absent, Fails, Fails]).await.is_err());
    assert_eq!(look_up(&[Absent, Fails, Absent]).await.unwrap(), None);
}

#[tokio::test]
async fn one_archive_cannot_make_a_settled_reuse_a_conflict() {
    let (reader, trade) = connect_to_archives(&[Shows(FIRST_USE), Fails], true).await;
    assert!(reader.find_earlier_results(&[&trade]).await.unwrap()[0].is_none());
}

async fn wait_for_next_verdicts<K>(screener: &mut Screener<K>) -> Vec<(K, Option<Objection>)> {
    loop {
        let verdicts = screener.wait_for_verdicts().await;
        if !verdicts.is_empty() {
            return verdicts;
        }
    }
}

#[tokio::test]
async fn claim_counts_although_its_archive_misses_the_next_lookup() {
    let (reader, trade) = connect_to_archives(&[Absent, ShowsOnce], false).await;
    let mut screener = Screener::new(reader, parse_name("exchange"));
    screener.push_trade((), trade);
    let verdicts = wait_for_next_verdicts(&mut screener).await;
    assert!(matches!(verdicts[..], [((), Some(Objection::ReusedId(_)))]), "{verdicts:?}");
}

#[tokio::test]
async fn undecided_trade_delays_no_other() {
    for reply in [LacksProof, LacksEntry] {
        let (reader, trade) = connect_to_archives(&[reply, reply], false).await;
        let mut screener = Screener::new(reader, parse_name("exchange"));
        screener.push_trade("reused", trade.clone());
        screener.push_trade("new", Trade { trade_id: "new".parse().unwrap(), ..trade });
        let verdicts = wait_for_next_verdicts(&mut screener).await;
        assert!(matches!(verdicts[..], [("new", None::<Objection>)]), "{verdicts:?}");
        while screener.get_backlog().last_failure.is_none() {
            assert!(screener.wait_for_verdicts().await.is_empty());
        }
        assert_eq!(screener.get_backlog().trade_count, 1);
    }
}

#[test]
fn requests_with_the_longest_ids_stay_below_the_limit_on_a_body() {
    let trade = Fixture::default().create_trade(&"𝔸".repeat(100), 0, 1);
    let count = count_part_trades(std::iter::repeat(&trade), MAX_LOOKUP_IDENTITIES);
    let (request, _) = create_request(&vec![&trade; count]);
    assert_eq!(request.groups[0].trade_ids.len(), count);
    assert!(serde_json::to_vec(&request).unwrap().len() < 1 << 20);
}
