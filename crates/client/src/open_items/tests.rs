use hinterland_client_core::testing::{create_ledger, create_session, finalize_results};
use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::{Price, Trade};

use super::*;
use crate::ClientOptions;
use crate::mock_node::{connect_to_mock, connect_to_nodes};

fn create_item(refused_price: Option<i64>) -> OpenItem {
    let trade = Fixture::default().create_trade("a", 0, 1);
    let refused = refused_price.map(|price| Trade { price_per_mwh: Price(price), ..trade.clone() });
    OpenItem::new(trade.buyer, trade, refused)
}

fn encode_page(open_items: &[OpenItem], next_cursor: Option<OpenItemCursor>) -> Vec<u8> {
    let page = OpenItemsResponse { height: Height(1), open_items: open_items.into(), next_cursor };
    serde_json::to_vec(&page).unwrap()
}

#[tokio::test]
async fn one_faulty_validator_cannot_hide_invent_alter_or_prolong_the_open_items() {
    let mismatch = vec![create_item(Some(8_400))];
    let next_cursor = Some(OpenItemCursor { height: Height(1), confirmation_index: 1 });
    let participant = mismatch[0].submitter;
    for (expected, faulty_page) in [
        (&mismatch, encode_page(&[], None)),
        (&mismatch, encode_page(&[create_item(None)], None)),
        (&mismatch, encode_page(&[create_item(Some(1))], None)),
        (&mismatch, encode_page(&[], next_cursor)),
        (&Vec::new(), encode_page(&mismatch, None)),
    ] {
        let honest_page = encode_page(expected, None);
        let respond = move |node: NodeId, _: &str| match node.index {
            0 if node.role == Role::Validator => (200, faulty_page.clone()),
            _ => (200, honest_page.clone()),
        };
        let chain = Fixture::default().chain;
        let reader =
            connect_to_nodes(chain, Duration::ZERO, ClientOptions::default(), respond).await;
        // Each read starts at a random one of the four validators.
        for _ in 0..40 {
            assert_eq!(&reader.list_open_items(participant).await.unwrap(), expected);
        }
    }
}

#[tokio::test]
async fn a_client_reads_one_list_of_its_own_open_items_at_a_time() {
    let chain = Fixture::default().chain;
    let reader = connect_to_mock(chain, Duration::ZERO, |_| encode_page(&[], None)).await;
    let open_items = OwnOpenItems::new(reader, create_item(None).submitter);
    let mut first_read = Box::pin(open_items.list_items());
    assert!(futures_util::FutureExt::now_or_never(&mut first_read).is_none());
    // The first read is not polled, so it stays in progress.
    assert!(timeout(Duration::from_secs(1), open_items.clone().list_items()).await.is_err());
    drop(first_read);
    assert_eq!(open_items.list_items().await.unwrap(), []);
}

#[tokio::test]
async fn the_list_of_a_single_node_is_not_accepted() {
    let respond = |node: NodeId, _: &str| match node == NodeId::new(Role::Validator, 0) {
        true => (200, encode_page(&[], None)),
        false => (503, Vec::new()),
    };
    let options = ClientOptions { read_timeout: Duration::from_secs(1), ..Default::default() };
    let reader = connect_to_nodes(Fixture::default().chain, Duration::ZERO, options, respond).await;
    assert!(reader.list_open_items(create_item(None).submitter).await.is_err());
}

#[tokio::test]
async fn f_validators_and_all_producers_cannot_hide_or_invent_an_item() {
    let items = vec![create_item(None)];
    let chain = Fixture::new(&FixtureConfig { validator_count: 7, ..Default::default() }).chain;
    for (expected, falsified) in [(&items[..], &[][..]), (&[], &items)] {
        let pages = [expected, falsified].map(|items| encode_page(items, None));
        let respond = move |node: NodeId, _: &str| {
            (200, pages[usize::from(node.role != Role::Validator || node.index < 2)].clone())
        };
        let options = ClientOptions::default();
        let reader = connect_to_nodes(chain.clone(), Duration::ZERO, options, respond).await;
        for _ in 0..60 {
            assert_eq!(reader.list_open_items(items[0].submitter).await.unwrap(), expected);
        }
    }
}

#[tokio::test]
async fn spare_validators_are_asked_while_f_plus_one_are_silent() {
    let chain = Fixture::default().chain;
    let mock = connect_to_mock(chain.clone(), Duration::ZERO, |_| encode_page(&[], None)).await;
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let nodes = Role::ALL.into_iter().flat_map(|role| chain.iter_node_ids(role));
    let endpoints = nodes.map(|node| match node.index {
        0 | 1 => (node, format!("http://{}/{node}", silent.local_addr().unwrap())),
        _ => (node, mock.transport().get_base_url(node).unwrap()),
    });
    let options = ClientOptions { endpoints: endpoints.collect(), ..Default::default() };
    let reader = ChainReader::new(chain, crate::Credentials::Anonymous, &options).unwrap();
    let participant = create_item(None).submitter;
    // Each read asks the validators in a random order.
    let reads =
        futures_util::future::try_join_all((0..20).map(|_| reader.query_open_items(participant)));
    timeout(crate::failover::REQUEST_TIMEOUT, reads).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_slow_poll_does_not_postpone_the_next_one() {
    let item = create_item(None);
    let page = encode_page(std::slice::from_ref(&item), None);
    let delay = Duration::from_secs(1);
    let reader = connect_to_mock(Fixture::default().chain, delay, move |_| page.clone()).await;
    let mut watcher = reader.watch_open_items(item.submitter);
    watcher.wait_for_changes().await.unwrap();
    assert!(watcher.next_poll_at <= Instant::now() + MIN_POLL_INTERVAL);
}

#[tokio::test]
#[should_panic(expected = "the list does not end")]
async fn the_list_ends_while_a_counterparty_keeps_replacing() {
    let (fixture, participant) = (Fixture::default(), create_item(None).submitter);
    let (chain, ledger) = (fixture.chain.clone(), Mutex::new(create_ledger(&fixture)));
    let trades =
        Vec::from_iter((0..1_001).map(|index| fixture.create_trade(&index.to_string(), 0, 1)));
    let create_body = move |path: &str| {
        let Some((_, query)) = path.split_once("cursor=") else { return Vec::new() };
        let mut ledger = ledger.lock().unwrap();
        let slot = ledger.get_view().block().slot.next();
        let sign_batch = |trades: &[Trade]| {
            let price_per_mwh = hinterland_types::Price(slot.0 as i64);
            let trades =
                Vec::from_iter(trades.iter().map(|trade| Trade { price_per_mwh, ..trade.clone() }));
            let content = fixture.sign_batch(trades[0].seller, slot, trades).to_content();
            let key = &fixture.member_keys[&content.signer];
            let intent = hinterland_types::Intent::Replace;
            std::sync::Arc::new(hinterland_types::Batch::sign_with_intent(
                &fixture.chain,
                key,
                content,
                intent,
            ))
        };
        let batches = Vec::from_iter(trades.chunks(1_000).map(sign_batch));
        finalize_results(
            &fixture,
            &mut ledger,
            (slot, 0, 0),
            &batches,
            (participant, create_session().id, false),
        );
        let cursor = query.split('&').next().unwrap().parse().unwrap();
        serde_json::to_vec(&ledger.get_view().list_open_items(participant, cursor)).unwrap()
    };
    let reader = connect_to_mock(chain, Duration::ZERO, create_body).await;
    let items = timeout(Duration::from_secs(2), reader.list_open_items(participant)).await;
    assert_eq!(items.ok().and_then(Result::ok).expect("the list does not end").len(), 1_001);
}
