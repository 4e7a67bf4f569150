use hinterland_api_types::TradeResponse;
use hinterland_types::testing::{Fixture, FixtureConfig, parse_name};
use hinterland_types::*;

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
