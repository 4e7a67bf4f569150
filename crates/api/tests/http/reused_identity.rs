use hinterland_api_types::TradeResponse;
use hinterland_types::testing::{Fixture, FixtureConfig, parse_name};
use hinterland_types::*;

use crate::harness::*;

#[tokio::test]
async fn lookup_does_not_deny_a_trade_while_the_block_that_reuses_its_identity_is_stored() {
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
    let (finalized, finalization) = server.execute_block(&[batch]);

    let answer = server.get(PATH, "utility-000");
    tokio::time::sleep(SHORT_TIMEOUT).await;
    server.api.publish_block(finalized, finalization.tree, finalization.view, None);
    assert_eq!(answer.await.parse::<TradeResponse>().trade, trade);
}
