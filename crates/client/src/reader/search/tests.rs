use futures_util::FutureExt;
use hinterland_client_core::testing::create_ledger;
use hinterland_ledger::BlockTemplate;
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name, parse_name};
use hinterland_types::{Outcome, Slot, Trade};

use super::*;
use crate::ClientOptions;
use crate::mock_node::connect_to_nodes;

fn create_buyer(fixture: &Fixture) -> ChainReader {
    let name = get_utility_name(0);
    let credentials = Credentials::Key { name, key: fixture.member_keys[&name].clone() };
    // No test sends a request.
    let nodes = Role::ALL.into_iter().flat_map(|role| fixture.chain.iter_node_ids(role));
    let endpoints = nodes.map(|node| (node, "http://127.0.0.1:0".into())).collect();
    ChainReader::new(
        fixture.chain.clone(),
        credentials,
        &ClientOptions { endpoints, ..Default::default() },
    )
    .unwrap()
}

fn create_query(Trade { buyer, seller, trade_id, .. }: Trade) -> [TradeQuery; 1] {
    [TradeQuery { buyer, seller, trade_id, delivery_start: None }]
}

#[tokio::test]
async fn latest_result_is_the_last_one_of_its_block() {
    let fixture = Fixture::new(&FixtureConfig::default());
    let (chain, mut ledger) = (&fixture.chain, create_ledger(&fixture));
    let mut append_block = |slot, signer, trade: &Trade| {
        let (parent, producer) = (ledger.get_view().block(), chain.get_producer(slot, 0));
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 9 };
        let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let batch = fixture.sign_batch(signer, slot, vec![trade.clone()]);
        let block = ledger.build_block(&template, &[batch], key).unwrap();
        let tree = ledger.finalize_block(block.id()).tree;
        tree.prove_participant(0, fixture.prove_finality(&block)).verify(chain).unwrap()
    };
    let mut trade = fixture.create_trade("a", 0, 1);
    append_block(Slot(1), trade.buyer, &trade);
    // After an outage, the agent repeats the id until the old terms expire.
    let first_slot = chain.get_slot_at(trade.delivery_start.start() + Duration::from_hours(2));
    trade.delivery_start.0 += 96;
    let mut blocks = (0..1_000)
        .map(|index| append_block(Slot(first_slot.0 + index), parse_name("exchange"), &trade));
    let block =
        blocks.find(|block| block.results().iter().any(|r| r.outcome == Outcome::Expired)).unwrap();

    let (reader, queries) = (create_buyer(&fixture), create_query(trade));
    let search = ResultSearch::new(&reader, &queries, 1..2_000);
    search.record_results(block.into());
    assert_eq!(search.list_results()[0].as_ref().unwrap().outcome(), Outcome::Settled);
}

#[tokio::test]
async fn feed_confirms_no_absence_of_a_later_result() {
    let fixture = Fixture::new(&FixtureConfig::default());
    let (reader, queries) = (create_buyer(&fixture), create_query(fixture.create_trade("a", 0, 1)));
    let search = ResultSearch::new(&reader, &queries, 1..2).with_scope(ResultScope::BothParties);
    assert_eq!(search.scan_feed().now_or_never(), Some(None));
}

#[tokio::test]
async fn search_starts_with_the_node_that_has_completed_the_previous_one() {
    let fixture = Fixture::new(&FixtureConfig::default());
    let asked_nodes = Arc::new(Mutex::new(Vec::new()));
    let log = asked_nodes.clone();
    let respond = move |node: NodeId, _: &str| {
        log.lock().unwrap().push(node);
        let page = SearchResponse { height: Height(2), end_height: Height(1), blocks: Vec::new() };
        let status = if node == NodeId::new(Role::Validator, 2) { 200 } else { 502 };
        (status, serde_json::to_vec(&page).unwrap())
    };
    let reader =
        connect_to_nodes(fixture.chain.clone(), Duration::ZERO, Default::default(), respond).await;
    let queries = create_query(fixture.create_trade("a", 0, 1));
    for _ in 0..2 {
        asked_nodes.lock().unwrap().clear();
        ResultSearch::new(&reader, &queries, 1..2).query_single_node(Arc::default()).await;
    }
    assert_eq!(*asked_nodes.lock().unwrap(), [NodeId::new(Role::Validator, 2)]);
}
