use hinterland_api_types::{SearchResponse, TradeResponse};
use hinterland_types::testing::{Fixture, FixtureConfig, parse_name};
use hinterland_types::*;
use serde_json::json;

use crate::harness::*;

/// Returns the answer to a lookup that waits for the block that reuses the identity, and that block's
/// trade. The block also revokes the exchange as the buyer's agent.
async fn look_up_during_reuse(subject: &str) -> (Answer, Trade) {
    const PATH: &str = "/v1/trades/utility-000/utility-001/reused";
    let fixture = Fixture::new(&FixtureConfig { has_operators: false, ..Default::default() });
    let mut server = TestServer::start_on_fixture(fixture, create_config(|_| {})).await;
    server.restore();
    server.confirm_trade("exchange", "reused");
    let mut trade = server.fixture.create_trade("reused", 0, 1);
    let slot = server.fixture.chain.get_slot_at(QuarterHour(trade.delivery_start.0 + 12).start());
    trade.delivery_start.0 += 20;
    server.min_slot = slot;
    server.finalize_block(&[]);
    let batch = server.fixture.sign_batch(parse_name("exchange"), slot.next(), vec![trade.clone()]);
    let revocation = AdminAction::RevokeAgent { participant: trade.buyer, agent: batch.signer() };
    let signed = server.fixture.sign_transaction(revocation, slot);
    let revocation = Batch::from_transaction(signed, slot.next()).unwrap();
    let (finalized, finalization) = server.execute_block(&[batch, revocation.into()]);

    let answer = server.get(PATH, subject);
    tokio::time::sleep(SHORT_TIMEOUT).await;
    server.api.publish_block(finalized, finalization.tree, finalization.view, None);
    (answer.await, trade)
}

#[tokio::test]
async fn lookup_does_not_deny_a_trade_while_the_block_that_reuses_its_identity_is_stored() {
    let (answer, trade) = look_up_during_reuse("utility-000").await;
    assert_eq!(answer.parse::<TradeResponse>().trade, trade);
}

#[tokio::test]
async fn lookup_refuses_an_agent_that_is_revoked_in_the_answering_state() {
    assert_eq!(look_up_during_reuse("exchange").await.0.status, 403);
}

/// Returns the heights of the results that a search of all blocks finds.
async fn search_blocks(server: &TestServer, subject: &str) -> Vec<u64> {
    let trades = ["0", "17", "18", "39", "pending", "withdrawn", "absent"]
        .map(|id| json!({"buyer": "utility-000", "seller": "utility-001", "trade_id": id}));
    let mut end_height = server.ledger.get_view().block().height.next();
    let mut heights = Vec::new();
    while end_height > Height(1) {
        let body = json!({"trades": trades, "from_height": 1, "end_height": end_height});
        let page: SearchResponse = server.post("/v1/results/search", subject, body).await.parse();
        end_height = page.end_height;
        let blocks = page.blocks.into_iter().map(|b| b.verify(&server.fixture.chain).unwrap());
        heights.extend(blocks.map(|block| block.header().height.0));
    }
    heights
}

#[tokio::test]
async fn search_finds_the_final_results_in_the_log_and_in_the_member_index() {
    let config = create_config(|limits| limits.max_cache_bytes = 0);
    let mut server = TestServer::start_with(config).await;
    for index in 0..40 {
        server.confirm_trade("exchange", &index.to_string());
    }
    server.confirm_trade("utility-000", "pending");
    let batch = server.confirm_trade("utility-001", "withdrawn").batches()[0].clone();
    let (signer, trades) = (batch.signer(), vec![batch.get_trade(0).to_trade()]);
    let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot: EXPIRY_SLOT, trades };
    let Fixture { chain, member_keys, .. } = &server.fixture;
    let withdrawal =
        Batch::sign_with_intent(chain, &member_keys[&signer], content, Intent::Withdraw);
    server.finalize_block(&[withdrawal.into()]);
    let directory = tempfile::tempdir().unwrap();
    let mut indexer = server.api.open_indexer(directory.path(), false).unwrap();
    for _ in 0..3 {
        for subject in ["utility-000", "utility-001", "exchange", "auditor"] {
            assert_eq!(search_blocks(&server, subject).await, [43, 40, 19, 18, 1], "{subject}");
        }
        for _ in 0..20 {
            assert!(indexer.index_next_block().is_ok());
        }
    }
}

#[tokio::test]
async fn search_finds_a_result_just_above_a_missing_block() {
    let config = create_config(|limits| limits.max_cache_bytes = 0);
    let mut server = TestServer::start_with(config).await;
    // The store lacks the first block, as after pruning.
    let (finalized, finalization) = server.execute_block(&[]);
    server.api.publish_block(finalized, finalization.tree, finalization.view, None);
    server.confirm_trade("exchange", "kept");
    (0..5).for_each(|_| drop(server.finalize_block(&[])));
    let trades = [json!({"buyer": "utility-000", "seller": "utility-001", "trade_id": "kept"})];
    let search = |end_height: Height| {
        let body = json!({"trades": trades, "from_height": 1, "end_height": end_height});
        server.post("/v1/results/search", "utility-000", body)
    };
    let mut page: SearchResponse = search(Height(8)).await.parse();
    while page.blocks.is_empty() {
        page = search(page.end_height).await.parse();
    }
    assert_eq!(page.blocks[0].finality_proof.header().height, Height(2));
    search(Height(2)).await.assert_error(503, "storage_unavailable", "height 1");
}

#[tokio::test]
async fn search_with_an_unknown_party_finds_the_other_trades() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "t");
    let delivery_start = server.fixture.create_trade("t", 0, 1).delivery_start;
    let trades = json!([
        {"buyer": "utility-000", "seller": "utility-001", "trade_id": "t", "delivery_start": delivery_start},
        {"buyer": "utility-000", "seller": "nobody", "trade_id": "t"},
    ]);
    let body = json!({"trades": trades, "from_height": 1, "end_height": 2});
    let page: SearchResponse = server.post("/v1/results/search", "utility-000", body).await.parse();
    assert_eq!((page.end_height, page.blocks.len()), (Height(1), 1));
}
