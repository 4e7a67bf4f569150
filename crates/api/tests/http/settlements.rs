use std::sync::Arc;

use hinterland_api_types::*;
use hinterland_types::testing::parse_name;
use hinterland_types::*;
use serde_json::{Value, json};

use crate::harness::*;

const HEADS_PATH: &str = "/v1/accounts/utility-000/heads";
const PAGE_PATH: &str =
    "/v1/accounts/utility-000/settlements?first_day=2030-01-02&last_day=2030-01-03";

/// Follows the pages up to `to_height`, and returns each trade with its block's height and timestamp.
pub async fn list_settlements(
    server: &TestServer,
    member: &str,
    to_height: Height,
) -> Vec<(Height, Timestamp, Trade)> {
    let mut settlements = Vec::new();
    let (mut from_height, mut from_index) = (Height(1), 0);
    while from_height <= to_height {
        let query =
            format!("from_height={from_height}&from_index={from_index}&to_height={to_height}");
        let path = format!("{PAGE_PATH}&{query}").replace("utility-000", member);
        let page: SettlementPage = server.get(&path, member).await.parse();
        let trade_count: usize = page.blocks.iter().map(|block| block.trades.len()).sum();
        assert!(trade_count <= MAX_SETTLEMENT_PAGE_TRADES, "a page has {trade_count} trades");
        for SettlementBlock { height, timestamp_ms, trades } in page.blocks {
            settlements.extend(trades.into_iter().map(|trade| (height, timestamp_ms, trade)));
        }
        (from_height, from_index) = (page.next_height, page.next_index);
    }
    settlements
}

async fn compute_heads(server: &TestServer, to_height: Height) -> Vec<DayHead> {
    let mut builder = HeadBuilder::default();
    for (height, timestamp, trade) in list_settlements(server, "utility-000", to_height).await {
        builder.add_settlement(height, timestamp, &trade);
    }
    builder.finish()
}

#[tokio::test]
async fn pages_hash_to_the_proven_heads_with_and_without_the_member_index() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "first");
    server.confirm_trade("utility-001", "pending");
    // The member buys, sells and is no party, on three days, in blocks that a page divides.
    let create_trade = |index: u32| {
        let buyer_index = index as u16 % 3;
        let mut trade =
            server.fixture.create_trade(&index.to_string(), buyer_index, (buyer_index + 1) % 3);
        trade.delivery_start.0 += 96 * (index % 7 / 3);
        trade
    };
    let trades = Vec::from_iter((0..42_000).map(create_trade));
    for block_trades in trades.chunks(6_000) {
        let batches = block_trades.chunks(250).map(|t| server.sign_batch("exchange", t.to_vec()));
        server.finalize_block(&Vec::from_iter(batches));
    }
    let block = server.finalize_block(&[]);
    let HeadsResponse { height, proof, .. } = server.get(HEADS_PATH, "utility-000").await.parse();
    proof.verify(block.header(), parse_name("utility-000")).unwrap();
    let counts = Vec::from_iter(proof.heads.iter().map(|head| head.event_count));
    assert_eq!(counts, [12_001, 12_000, 4_000]);
    assert_eq!(compute_heads(&server, height).await, proof.heads[..2]);

    let directory = tempfile::tempdir().unwrap();
    let mut indexer = server.api.open_indexer(directory.path(), false).unwrap();
    compute_heads(&server, height).await;
    while indexer.index_next_block().unwrap() {}
    assert_eq!(compute_heads(&server, height).await, proof.heads[..2]);
}

#[tokio::test]
async fn heads_and_settlements_refuse_other_members_and_malformed_parameters() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "t");
    let page_path = format!("{PAGE_PATH}&from_height=1&to_height=1");
    for path in [HEADS_PATH, &page_path] {
        for subject in ["utility-001", "exchange"] {
            server.get(path, subject).await.assert_error(403, "forbidden", subject);
        }
        server.get(path, "").await.assert_error(401, "unauthenticated", "is required");
        let answer = server.get(&path.replace("utility-000", "nobody"), "auditor").await;
        answer.assert_error(404, "unknown_participant", "nobody");
    }
    let cases = [
        ("01-03", "01-01", "first_day 2030-01-02 is after"),
        ("01-03", "13-01", "2030-13-01"),
        ("from_height=1", "from_height=0", "from_height 0"),
        ("from_height=1", "from_height=2", "from_height 2"),
        ("&to_height=1", "", "to_height"),
    ];
    for (old, new, message_part) in cases {
        let answer = server.get(&page_path.replace(old, new), "utility-000").await;
        answer.assert_error(400, "invalid_parameter", message_part);
    }
    let path = format!("{page_path}&from_index={}", u32::MAX);
    let page: SettlementPage = server.get(&path, "utility-000").await.parse();
    assert_eq!((page.blocks.len(), page.next_height), (0, Height(2)));
}

#[tokio::test]
async fn absent_block_fails_a_page_until_it_is_declared_lost() {
    let mut server = TestServer::start().await;
    let first_block = server.confirm_trade("exchange", "before");
    let trade = server.fixture.create_trade("lost", 1, 2);
    let (finalized, finalization) =
        server.execute_block(&[server.sign_batch("exchange", vec![trade])]);
    server.api.publish_block(finalized, finalization.tree, finalization.view, None);
    server.confirm_trade("exchange", "after");
    // The unread blocks leave the cache.
    for _ in 0..20 {
        server.finalize_block(&[]);
    }
    let answer = server.get(&format!("{PAGE_PATH}&from_height=2&to_height=3"), "auditor").await;
    answer.assert_error(503, "storage_unavailable", "height 2");

    let (first_height, last_height) = (Height(2), Height(2));
    let lost = LostBlocks { first_height, last_height, previous_block_id: first_block.id() };
    let signed = server.fixture.sign_transaction(AdminAction::DeclareLostBlocks(lost), Slot(1));
    server.finalize_block(&[Arc::new(Batch::from_transaction(signed, EXPIRY_SLOT).unwrap())]);
    server.link_blocks();
    let heads: HeadsResponse = server.get(HEADS_PATH, "utility-000").await.parse();
    assert_eq!(compute_heads(&server, heads.height).await, heads.proof.heads);
    assert_eq!(list_settlements(&server, "utility-002", heads.height).await, []);
}

/// The member has more days than one bucket holds, and several trades and days in one block.
#[tokio::test]
async fn heads_and_settlements_match_the_published_vectors() {
    let mut server = TestServer::start().await;
    // The published `state_root` commits to this version.
    server.ledger.set_build_version(RulesVersion::V4);
    let chain = server.fixture.chain.clone();
    let first_delivery = server.fixture.create_trade("t", 0, 1).delivery_start;
    for day in 0..9 {
        let start = QuarterHour(first_delivery.0 + 96 * day);
        server.min_slot = chain.get_slot_at(QuarterHour(start.0 - 1).start());
        let create_trade = |suffix, buyer_index, seller_index, offset| {
            let trade = server.fixture.create_trade(
                &format!("T-{day}-{suffix}"),
                buyer_index,
                seller_index,
            );
            Trade { delivery_start: QuarterHour(start.0 + offset), ..trade }
        };
        let mut trades = vec![create_trade("a", 0, 1, 0), create_trade("other", 1, 2, 0)];
        if day == 0 {
            trades.extend([create_trade("b", 0, 1, 96), create_trade("ü", 2, 0, 95)]);
        }
        let batch = server.fixture.sign_batch(parse_name("exchange"), server.min_slot, trades);
        server.finalize_block(&[batch]);
    }
    let heads: HeadsResponse = server.get(HEADS_PATH, "utility-000").await.parse();
    let mut blocks = Vec::new();
    for height in 1..=heads.height.0 {
        let path = format!("{PAGE_PATH}&from_height={height}&to_height={height}");
        let path = path.replace("2030-01-03", "2030-12-31");
        blocks.extend(server.get(&path, "utility-000").await.parse::<SettlementPage>().blocks);
    }
    let state_root = heads.finality_proof.header().state_root;
    let actual = json!({
        "participant": "utility-000", "state_root": state_root, "proof": heads.proof, "blocks": blocks,
    });
    let expected = include_str!("../../../../docs/vectors/settlements.json");
    assert!(actual == serde_json::from_str::<Value>(expected).unwrap(), "the node gives {actual}");
}
