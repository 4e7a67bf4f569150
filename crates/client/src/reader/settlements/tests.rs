use std::sync::{Arc, Mutex};
use std::time::Duration;

use hinterland_api_types::{ErrorCode, ErrorResponse, SettlementBlock, SettlementPage};
use hinterland_client_core::limits::MAX_SETTLEMENT_PAGE_BYTES;
use hinterland_client_core::testing::create_ledger;
use hinterland_ledger::BlockTemplate;
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::{FinalityProof, NodeId, ProducerIndex, Slot, encode};

use super::*;
use crate::ClientOptions;
use crate::mock_node::{connect_to_nodes, connect_to_slow_link, encode_block};

type Response = (u16, Vec<u8>);

/// Three blocks, each of which settles two trades of `utility-000` on each of two days.
struct History {
    fixture: Fixture,
    heads: HeadsResponse,
    page: SettlementPage,
    proofs: Vec<FinalityProof>,
}

impl History {
    fn new() -> Self {
        let fixture = Fixture::default();
        let mut ledger = create_ledger(&fixture);
        let producer = ProducerIndex(0);
        let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let (mut blocks, mut proofs) = (Vec::new(), Vec::new());
        for slot in (1..=3).map(Slot) {
            let trades = Vec::from_iter((0..4).map(|index| {
                let mut trade = fixture.create_trade(&format!("{slot}-{index}"), 0, 1);
                trade.delivery_start.0 += 96 * (index / 2);
                trade
            }));
            let batch = fixture.sign_batch(parse_name("exchange"), slot, trades.clone());
            let parent = ledger.get_view().block();
            let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 6_000 };
            let block = ledger.build_block(&template, &[batch], key).unwrap();
            ledger.finalize_block(block.id());
            proofs.push(fixture.prove_finality(&block));
            let timestamp_ms = fixture.chain.get_slot_start(slot);
            blocks.push(SettlementBlock { height: block.header().height, timestamp_ms, trades });
        }
        let height = Height(3);
        let proof = ledger.get_view().prove_heads(parse_name("utility-000")).unwrap();
        let heads = HeadsResponse { height, proof, finality_proof: proofs[2].clone() };
        let page = SettlementPage { height, next_height: height.next(), next_index: 0, blocks };
        Self { fixture, heads, page, proofs }
    }

    fn list_trades(&self) -> Vec<(Height, Trade)> {
        let blocks = self.page.blocks.iter();
        blocks.flat_map(|b| b.trades.iter().map(|trade| (b.height, trade.clone()))).collect()
    }

    /// Reads both days from nodes whose pages are `create_page(node, path)`. Also returns the failures.
    async fn read_trades(
        &self,
        height: Option<Height>,
        create_page: impl Fn(NodeId, &str) -> Response + Send + Sync + 'static,
    ) -> (Result<Vec<(Height, Trade)>, SettlementError>, Vec<String>) {
        let (heads, proofs) = (serde_json::to_vec(&self.heads).unwrap(), self.proofs.clone());
        let respond = move |node, path: &str| match path.strip_prefix("/v1/blocks/") {
            Some(rest) => (200, encode_block(&proofs[rest[..1].parse::<usize>().unwrap() - 1])),
            None if path.contains("/settlements") => create_page(node, path),
            None => (200, heads.clone()),
        };
        let (chain, options) = (self.fixture.chain.clone(), ClientOptions::default());
        let reader = connect_to_nodes(chain, Duration::ZERO, options, respond).await;
        let start = self.page.blocks[0].trades[0].delivery_start;
        let deliveries = start..QuarterHour(start.0 + 97);
        let participant = parse_name("utility-000");
        let query = SettlementQuery { participant, deliveries, height, identity: None };
        let mut failures = Vec::new();
        let record_failure = |error: &ReadError| failures.push(error.reason.clone());
        let trades = reader.read_settled_trades(&query, Cursor::default(), record_failure).await;
        let collect = |trades: SettledTrades<Cursor<Vec<u8>>>| trades.map(Result::unwrap).collect();
        (trades.map(collect), failures)
    }
}

fn list_false_pages(page: &SettlementPage) -> Vec<(Vec<u8>, &'static str)> {
    let alterations: [(fn(&mut SettlementPage), _); 10] = [
        (|page| page.blocks.clear(), "omits 12 settled trades"),
        (|page| drop(page.blocks[1].trades.pop()), "omits 1 settled trades"),
        (|page| page.blocks.push(page.blocks[2].clone()), "more trades than the heads"),
        (|page| page.blocks[0].trades[0].price_per_mwh.0 += 1, "do not hash"),
        (|page| page.blocks[0].trades[0] = page.blocks[0].trades[1].clone(), "do not hash"),
        (|page| page.blocks[0].trades.swap(0, 1), "do not hash"),
        (|page| page.blocks[1].height = Height(3), "do not hash"),
        (|page| page.blocks.swap(0, 1), "heights of its blocks decrease"),
        // These two would otherwise repeat for ever.
        (|page| (page.blocks, page.next_height) = (Vec::new(), Height(1)), "no progress"),
        (|page| page.next_height = Height(1), "heights of its blocks decrease"),
    ];
    let mut pages = Vec::from_iter(alterations.map(|(alter, expected)| {
        let mut altered = page.clone();
        alter(&mut altered);
        (encode(&altered), expected)
    }));
    pages.push((vec![0; MAX_SETTLEMENT_PAGE_BYTES + 1], "exceeds"));
    pages
}

#[tokio::test]
async fn source_with_false_trades_is_skipped_and_leaves_no_trace() {
    let history = History::new();
    for (false_page, expected) in list_false_pages(&history.page) {
        let (true_page, liar) = (encode(&history.page), Mutex::new(None));
        let create_page = move |node, _: &str| {
            let is_liar = *liar.lock().unwrap().get_or_insert(node) == node;
            (200, if is_liar { false_page.clone() } else { true_page.clone() })
        };
        let (trades, failures) = history.read_trades(None, create_page).await;
        assert_eq!(trades.unwrap(), history.list_trades());
        assert!(matches!(&failures[..], [reason] if reason.contains(expected)), "{failures:?}");
    }
}

#[tokio::test]
async fn read_fails_if_all_sources_omit_a_trade() {
    let history = History::new();
    let mut page = history.page.clone();
    page.blocks[2].trades.pop();
    // The omitted trade is above the requested height, but only the whole chain has a proof.
    let (trades, _) = history.read_trades(Some(Height(2)), move |_, _| (200, encode(&page))).await;
    assert!(trades.unwrap_err().to_string().contains("omits 1 settled trades"));
}

#[tokio::test]
async fn read_at_a_height_has_exactly_the_trades_up_to_it() {
    let history = History::new();
    let page = encode(&history.page);
    let (trades, _) = history.read_trades(Some(Height(2)), move |_, _| (200, page.clone())).await;
    assert_eq!(trades.unwrap(), history.list_trades()[..8]);
}

#[tokio::test]
async fn download_continues_within_a_block_and_after_an_overload() {
    let history = History::new();
    let (mut first, mut second) = (history.page.clone(), history.page.clone());
    (first.next_height, first.next_index) = (Height(2), 1);
    first.blocks.truncate(2);
    first.blocks[1].trades.truncate(1);
    second.blocks.remove(0);
    second.blocks[0].trades.remove(0);
    let overload = serde_json::json!({"code": ErrorCode::Overloaded, "message": "no disk reads"});
    let overload: ErrorResponse = serde_json::from_value(overload).unwrap();
    let responses = Arc::new(Mutex::new(vec![
        ("from_height=2&from_index=1&", (200, encode(&second))),
        ("from_height=2&from_index=1&", (429, serde_json::to_vec(&overload).unwrap())),
        ("from_height=1&from_index=0&", (200, encode(&first))),
    ]));
    let create_page = move |_, path: &str| {
        let (expected_cursor, response) = responses.lock().unwrap().pop().unwrap();
        assert!(path.contains(expected_cursor), "{path}");
        response
    };
    let (trades, failures) = history.read_trades(None, create_page).await;
    assert_eq!((trades.unwrap(), failures), (history.list_trades(), Vec::new()));
}

#[tokio::test]
async fn a_later_attempt_accepts_a_slow_link() {
    let History { heads, proofs, .. } = History::new();
    let participant = parse_name("utility-000");
    let deliveries = QuarterHour(0)..QuarterHour(0);
    let query = SettlementQuery { participant, deliveries, height: None, identity: None };
    let download =
        pages::PageDownload { participant, heads: &heads.proof.heads, heads_height: heads.height };
    // At 30 kB/s the whole page arrives only in the later attempt, and its zeros do not decode.
    for (timeout_count, expected) in [(0, "timed out"), (2, "Not all bytes read")] {
        let options = ClientOptions { read_timeout: Duration::from_secs(2), ..Default::default() };
        let reader = connect_to_slow_link(600, 200, options).await;
        let header = proofs[2].header().clone();
        let mut buffer = TradeBuffer::new(&query, header, Cursor::new(Vec::new())).unwrap();
        let result =
            download.run(&reader, ProducerIndex(0).into(), timeout_count, &mut buffer).await;
        let error = result.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
