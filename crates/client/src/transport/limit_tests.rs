use std::sync::Arc;
use std::time::Duration;

use hinterland_api_types::{
    AccountResponse, BlockResponse, DirectoryResponse, EpochsResponse, FeedPage, FeedPageBlock,
    StatusResponse, TradeResponse,
};
use hinterland_client_core::limits::*;
use hinterland_client_core::testing::create_ledger;
use hinterland_client_core::testing::replace_producers;
use hinterland_ledger::BlockTemplate;
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name, parse_name};
use hinterland_types::*;

use crate::mock_node::{connect_to_mock, connect_to_nodes, encode_block};
use crate::transport::{NodeError, Payload};
use crate::{ChainReader, ClientOptions, TradeLookup};

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;
const NODE: NodeId = NodeId::new(Role::Validator, 0);

/// Returns the page of block 1, which refuses `trade_count` trades with the longest `trade_id`.
fn create_page(fixture: &Fixture, trade_count: u32) -> FeedPage {
    let trade_id = "\u{10000}".repeat(TradeId::MAX_CHARACTERS);
    let trade = Trade { delivery_start: QuarterHour(1), ..fixture.create_trade(&trade_id, 0, 1) };
    let sign_batch = |index: u32| {
        let signer = trade.buyer;
        let nonce = Nonce(u128::from(index).to_le_bytes());
        let trades = vec![trade.clone(); 250];
        let content = BatchContent { signer, nonce, expiry_slot: Slot(9), trades };
        Arc::new(Batch::sign(&fixture.chain, &fixture.member_keys[&signer], content))
    };
    let batches = Vec::from_iter((0..trade_count / 250).map(sign_batch));
    let chain = &fixture.chain;
    let slot = Slot(1);
    let mut ledger = create_ledger(fixture);
    let parent = chain.genesis_block();
    let producer = chain.get_producer(slot, 0);
    let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 50_000 };
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let block = ledger.build_block(&template, &batches, key).unwrap();
    let index = chain.genesis_directory().find_participant_index(trade.buyer).unwrap();
    let tree = ledger.finalize_block(block.id()).tree;
    let proven_results = tree.prove_participant(index, fixture.prove_finality(&block));
    let blocks = vec![FeedPageBlock { height: Height(1), proven_results, awaiting: Vec::new() }];
    FeedPage { height: Height(1), next_height: Height(2), blocks }
}

/// Returns a reader whose nodes send `page`, padded with zeros to `min_length`.
async fn serve_page(fixture: &Fixture, page: &FeedPage, min_length: usize) -> ChainReader {
    let block = encode_block(&page.blocks[0].proven_results.finality_proof);
    let mut bytes = encode(page);
    bytes.resize(min_length.max(bytes.len()), 0);
    let create_body =
        move |path: &str| if path.contains("/page") { bytes.clone() } else { block.clone() };
    connect_to_mock(fixture.chain.clone(), Duration::ZERO, create_body).await
}

#[tokio::test]
async fn reads_a_long_page_whose_last_block_is_large() {
    let parameters = Parameters { base_block_size: 50_000, ..Default::default() };
    let fixture = Fixture::new(&FixtureConfig { parameters, ..Default::default() });
    let page = create_page(&fixture, 40_000);
    assert!(encode(&page).len() > BASE_PAGE_BYTES);
    let reader = serve_page(&fixture, &page, 0).await;
    let body = reader.transport().send_request(NODE, "/page", None, Payload::None).await.unwrap();
    assert!(reader.read_page(NODE, body, Height(1)).await.unwrap() == page);
}

#[tokio::test]
async fn refuses_a_long_page_unless_a_final_header_justifies_its_length() {
    let fixture = Fixture::default();
    let page = create_page(&fixture, 0);
    let max_bytes = get_max_page_bytes(page.blocks[0].proven_results.finality_proof.header());
    let other_chain = Fixture::new(&FixtureConfig { producer_count: 5, ..Default::default() });
    for (page, expected) in [
        (FeedPage { next_height: Height(0), ..page.clone() }, "next_height is 0"),
        (FeedPage { next_height: Height(1_002), ..page.clone() }, "next_height is 1002"),
        (FeedPage { next_height: Height(3), ..page.clone() }, "height is 1; expected 2"),
        (create_page(&other_chain, 0), "the certificate is invalid"),
        (page, &*format!("exceeds {max_bytes} bytes")),
    ] {
        let reader = serve_page(&fixture, &page, max_bytes + 1).await;
        let body = reader.transport().send_request(NODE, "/page", None, Payload::None).await;
        let error = reader.read_page(NODE, body.unwrap(), Height(1)).await.unwrap_err().to_string();
        assert!(error.contains(expected), "error is {error:?}; expected {expected:?}");
    }
}

async fn assert_limit<R: JsonResponse>(expected: usize) {
    let create_body = move |_: &str| vec![b' '; expected + 1];
    let reader = connect_to_mock(Fixture::default().chain, Duration::ZERO, create_body).await;
    let error = reader.transport().get_json::<R>(NODE, "/", None).await.err();
    assert!(matches!(error, Some(NodeError::TooLong { max_bytes }) if max_bytes == expected));
}

#[tokio::test]
async fn refuses_a_json_response_beyond_the_limit_of_its_route() {
    assert_limit::<StatusResponse>(64 * KIB).await;
    assert_limit::<AccountResponse>(MIB).await;
    assert_limit::<BlockResponse>(MIB).await;
    assert_limit::<TradeResponse>(MIB).await;
}

#[tokio::test]
async fn refuses_positions_beyond_the_limit_for_the_zones_of_the_directory() {
    let fixture = Fixture::default();
    let chain = &fixture.chain;
    let mut ledger = create_ledger(&fixture);
    let slot = Slot(1);
    let producer = chain.get_producer(slot, 0);
    let parent = chain.genesis_block();
    let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 1 };
    let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    let signed =
        fixture.sign_transaction(AdminAction::AddZone { zone: parse_name("baltic") }, slot);
    let batch = Arc::new(Batch::from_transaction(signed, slot).unwrap());
    let block = ledger.build_block(&template, &[batch], key).unwrap();
    let view = ledger.finalize_block(block.id()).view;
    let (proof, settings) = view.prove_directory();
    let directory = view.directory().state().clone();
    let finality_proof = fixture.prove_finality(&block);
    let response =
        DirectoryResponse { height: Height(1), directory, proof, settings, finality_proof };

    let max_bytes = MIB + (chain.genesis().zones.len() + 1) * 225 * KIB;
    let respond = move |_, path: &str| match path.starts_with("/v1/directory") {
        true => (200, serde_json::to_vec(&response).unwrap()),
        false => (200, vec![b' '; max_bytes + 1]),
    };
    let options = ClientOptions { read_timeout: Duration::from_secs(5), ..Default::default() };
    let reader = connect_to_nodes(chain.clone(), Duration::ZERO, options, respond).await;
    let error = reader.get_positions(get_utility_name(0)).await.unwrap_err().to_string();
    assert!(error.contains(&format!("exceeds {max_bytes} bytes")), "error is {error:?}");
}

#[tokio::test]
async fn reads_a_trade_whose_length_only_a_later_epoch_justifies() {
    let fixture = Fixture::default();
    let trade = fixture.create_trade("a", 0, 1);
    let chain = fixture.chain.to_genesis();
    let identity = trade.to_identity();
    let height = Height(1);
    let epoch = Epoch(1);
    let submitter = get_utility_name(0);
    let epochs = EpochsResponse {
        height: Some(height),
        epoch,
        epoch_proofs: replace_producers(&fixture).list_epoch_proofs(epoch),
    };
    let response = TradeResponse {
        height,
        status: hinterland_api_types::TradeState::Pending,
        trade,
        submitter,
        receipt: None,
    };
    let create_body = move |path: &str| match path.starts_with("/v1/epochs") {
        true => serde_json::to_vec(&epochs).unwrap(),
        false => [serde_json::to_vec(&response).unwrap(), vec![b' '; MIB]].concat(),
    };
    let reader = connect_to_mock(chain.into(), Duration::ZERO, create_body).await;
    assert_eq!(reader.find_trade(&identity).await.unwrap(), TradeLookup::Pending);
}

#[test]
fn the_longest_values_fit_their_limits() {
    let fixture = Fixture::default();
    let name = parse_name(&"n".repeat(Name::MAX_LENGTH));
    let ProvenResults { mut results, mut finality_proof, .. } =
        create_page(&fixture, 250).blocks.remove(0).proven_results;
    let mut result = results.remove(0);
    result.outcome = Outcome::Duplicate(ResultLocation { height: Height(1), leaf_index: 0 });
    result.submitter = name;
    result.trade.zone = name;
    result.trade.buyer = name;
    result.trade.seller = name;
    assert!(encode(&result).len() + size_of::<Hash>() <= MAX_BYTES_PER_LEAF);

    let delivery_start = QuarterHour(2_000_000);
    let net_quantity_mwh = Amount(-i128::MAX);
    let position = Position { zone: name, delivery_start, net_quantity_mwh };
    assert!(serde_json::to_vec(&position).unwrap().len() < MAX_POSITION_JSON_BYTES);

    let header = BlockHeader {
        epoch: Epoch(u32::MAX),
        height: Height(u64::MAX),
        slot: Slot(u64::MAX),
        attempt: u32::MAX,
        confirmation_count: u32::MAX,
        trade_count: u32::MAX,
        leaf_count: u32::MAX,
        node_change: Some(Hash::ZERO),
        ..finality_proof.header().clone()
    };
    finality_proof.headers = vec![header; 1_024];
    assert!(encode_block(&finality_proof).len() < MAX_PROOF_BYTES - 256 * KIB);
}

#[tokio::test]
async fn refuses_a_directory_with_too_many_values_before_decoding_it() {
    let names = r#""a","#.repeat(2_000_000);
    let body = format!(r#"{{"directory":{{"participants":[{{"agents":[{names}"a"]}}]}}}}"#);
    let create_body = move |_: &str| body.clone().into_bytes();
    let reader = connect_to_mock(Fixture::default().chain, Duration::ZERO, create_body).await;
    let error = reader.fetch_node_directory(NODE, Height(0)).await.err().unwrap().to_string();
    assert!(error.contains("more than 2000000 values"), "{error}");
}

#[tokio::test]
async fn a_node_whose_pages_are_short_does_not_stay_preferred() {
    let fixture = Fixture::default();
    let page = encode(&create_page(&fixture, 0));
    let (sender, asked_nodes) = std::sync::mpsc::channel();
    let respond = move |node, _: &str| {
        let _ = sender.send(node);
        (200, page.clone())
    };
    let options = ClientOptions::default();
    let reader = connect_to_nodes(fixture.chain, Duration::ZERO, options, respond).await;
    for (height, roles) in [(8, &[Role::Validator][..]), (1_000, &[Role::Archive, Role::Producer])]
    {
        reader.raise_verified_height(Height(height));
        for _ in 0..200 {
            reader.read_feed_page(get_utility_name(0), Height(0).into()).await.unwrap();
        }
        let asked_nodes = Vec::from_iter(asked_nodes.try_iter());
        let is_expected = |node: &&NodeId| roles.contains(&node.role);
        // A slow answer adds a request to the next node.
        assert!(asked_nodes.iter().filter(is_expected).count() >= 200, "{asked_nodes:?}");
        for node in reader.transport().list_nodes(roles, 0) {
            assert!(asked_nodes.contains(&node), "{node} was not asked at height {height}");
        }
    }
}
