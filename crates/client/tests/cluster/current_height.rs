//! A new reader's first read includes every block that is already final.

use std::time::Duration;

use futures_util::FutureExt;
use hinterland_api_types::FeedCursor;
use hinterland_client::{ChainReader, ClientOptions, Credentials, FeedError, TradeLookup};
use hinterland_types::testing::parse_name;
use hinterland_types::{Height, NodeId, Role};

use crate::harness::{Cluster, resolve_trade, wait_for};

fn get_validator(index: u16) -> NodeId {
    NodeId::new(Role::Validator, index)
}

/// Settles a trade that the first `stale_count` validators miss, and stalls the chain.
async fn settle_without_validators(cluster: &Cluster, stale_count: u16) {
    cluster.wait_until(|cluster| cluster.get_height() > Height(0)).await;
    (0..stale_count).for_each(|index| cluster.lock_behaviour(get_validator(index)).is_stale = true);
    resolve_trade(&cluster.create_client("exchange"), cluster.create_trade("a")).await;
    cluster.stall_chain();
}

fn create_credentials(cluster: &Cluster) -> Credentials {
    let name = parse_name("utility-000");
    Credentials::Key { name, key: cluster.fixture.member_keys[&name].clone() }
}

fn create_reader(cluster: &Cluster) -> ChainReader {
    ChainReader::new(cluster.fixture.chain.clone(), create_credentials(cluster), &cluster.options)
        .unwrap()
}

/// Each reader asks a random validator first.
async fn assert_new_readers_are_current(cluster: &Cluster) {
    let name = parse_name("utility-000");
    let chain = &cluster.fixture.chain;
    let check_reads = |_| async {
        let account = create_reader(cluster).get_account(name).await.unwrap();
        assert_eq!(account.height, cluster.get_height());

        let lookup =
            create_reader(cluster).find_trade(&cluster.create_trade("a").to_identity()).await;
        assert!(matches!(lookup, Ok(TradeLookup::Final(_))), "{lookup:?}");

        let reader = create_reader(cluster);
        reader.refresh_directory().await.unwrap();
        assert_eq!(reader.get_verified_height(), cluster.get_height());

        let reader =
            ChainReader::connect(chain.clone(), create_credentials(cluster), &cluster.options);
        assert_eq!(reader.await.unwrap().get_verified_height(), cluster.get_height());
    };
    wait_for(futures_util::future::join_all((0..12).map(check_reads))).await;
}

#[tokio::test]
async fn one_validator_can_neither_lower_the_height_nor_block_reads() {
    for certified_height in [Height(1), Height(u64::MAX)] {
        let cluster = Cluster::start();
        cluster.lock_behaviour(get_validator(0)).reported_certified_height = Some(certified_height);
        settle_without_validators(&cluster, 1).await;
        assert_new_readers_are_current(&cluster).await;
    }
}

#[tokio::test]
async fn includes_a_block_that_no_validator_has_published() {
    let cluster = Cluster::start();
    settle_without_validators(&cluster, 4).await;
    // Of the quorum that voted, 0 is honest, 1 is silent and 2 lies. 3 has not voted.
    for index in [2, 3] {
        cluster.lock_behaviour(get_validator(index)).reported_certified_height = Some(Height(1));
    }
    cluster.silence_node(get_validator(1));
    assert_new_readers_are_current(&cluster).await;
}

#[tokio::test]
async fn without_a_quorum_only_a_reader_with_a_height_reads_current_state() {
    let cluster = Cluster::start();
    let name = parse_name("utility-000");
    settle_without_validators(&cluster, 1).await;
    let synchronized = create_reader(&cluster);
    wait_for(synchronized.synchronize_height()).await.unwrap();
    [2, 3].into_iter().for_each(|index| cluster.kill_node(get_validator(index)));
    assert_first_read_fails(&cluster, cluster.options.clone()).await;

    // The validators that do not answer may have a cancellation.
    let identity = cluster.create_trade("a").to_identity();
    let options = ClientOptions { read_timeout: Duration::from_secs(5), ..cluster.options.clone() };
    let reader =
        ChainReader::new(cluster.fixture.chain.clone(), create_credentials(&cluster), &options);
    let error = reader.unwrap().find_trade(&identity).await.unwrap_err();
    assert!(error.reason.contains("the current height is unknown"), "{error}");
    let resumed = create_reader(&cluster);
    resumed.set_min_height(cluster.get_height());
    for reader in [synchronized, resumed] {
        assert_eq!(wait_for(reader.get_account(name)).await.unwrap().height, cluster.get_height());
        let lookup = reader.find_trade(&identity).await;
        assert!(matches!(lookup, Ok(TradeLookup::Final(_))), "{lookup:?}");
    }
}

async fn assert_first_read_fails(cluster: &Cluster, options: ClientOptions) {
    let options = ClientOptions { read_timeout: Duration::from_secs(2), ..options };
    let reader =
        ChainReader::new(cluster.fixture.chain.clone(), create_credentials(cluster), &options);
    let error = wait_for(reader.unwrap().get_account(parse_name("utility-000"))).await.unwrap_err();
    assert!(error.reason.contains("the current height is unknown"), "{error}");
}

#[tokio::test]
async fn one_stale_node_under_several_names_is_no_quorum() {
    let cluster = Cluster::start();
    cluster.lock_behaviour(get_validator(0)).reported_certified_height = Some(Height(1));
    settle_without_validators(&cluster, 1).await;
    let mut options = cluster.options.clone();
    let url = options.endpoints[&get_validator(0)].clone();
    options.endpoints.extend((1..4).map(|index| (get_validator(index), url.clone())));
    assert_first_read_fails(&cluster, options).await;
}

#[tokio::test]
async fn a_cursor_above_the_height_of_a_quorum_is_a_mismatch() {
    let cluster = Cluster::start();
    let block_id = Some(cluster.fixture.chain.genesis_block().id);
    let cursor = FeedCursor { height: Height(1_000_000), block_id, ..Default::default() };
    let reader = create_reader(&cluster);
    let result = wait_for(reader.verify_cursor(cursor)).await;
    assert!(matches!(result, Err(FeedError::CursorMismatch(_))), "{result:?}");
    let result = wait_for(reader.read_feed_page(parse_name("utility-000"), cursor)).await;
    assert!(matches!(result, Err(FeedError::CursorMismatch(_))), "{result:?}");
}

#[tokio::test]
async fn inherited_height_is_current_and_replaces_the_first_synchronization() {
    let cluster = Cluster::start();
    settle_without_validators(&cluster, 1).await;
    let [first, second] = [(); 2].map(|()| create_reader(&cluster));
    wait_for(second.inherit_height(&first)).await.unwrap();
    assert_eq!(second.get_verified_height(), cluster.get_height());

    let third = create_reader(&cluster);
    // A synchronization of `second` would have to wait for the nodes.
    third.inherit_height(&second).now_or_never().unwrap().unwrap();
    assert_eq!(third.get_verified_height(), cluster.get_height());
}

#[tokio::test]
async fn open_items_do_not_return_to_the_height_of_stale_validators() {
    let cluster = Cluster::start();
    let (name, reader) = (parse_name("utility-000"), create_reader(&cluster));
    assert_eq!(wait_for(reader.list_open_items(name)).await.unwrap(), []);
    (0..2).for_each(|index| cluster.lock_behaviour(get_validator(index)).is_stale = true);
    let client = cluster.create_client("utility-000");
    assert!(wait_for(client.submit(cluster.create_trade("a")).unwrap().wait_until_pending()).await);
    let lists = (0..20).map(|_| reader.list_open_items(name));
    for items in wait_for(futures_util::future::join_all(lists)).await {
        assert_eq!(items.unwrap().len(), 1);
    }
}

#[tokio::test]
async fn pending_terms_need_no_quorum() {
    let cluster = Cluster::start();
    let (client, trade) = (cluster.create_client("utility-000"), cluster.create_trade("a"));
    assert!(wait_for(client.submit(trade.clone()).unwrap().wait_until_pending()).await);
    [2, 3].into_iter().for_each(|index| cluster.kill_node(get_validator(index)));
    let terms = create_reader(&cluster).find_pending_terms(trade.buyer, &trade.to_identity()).await;
    assert_eq!(terms.unwrap(), Some(trade));
}

#[tokio::test]
async fn a_reader_whose_clocks_have_fallen_behind_the_chain_signs_another_token() {
    let (cluster, name) = (Cluster::start(), parse_name("utility-000"));
    let reader = create_reader(&cluster);
    reader.get_account(name).await.unwrap();
    let height = cluster.get_height();
    cluster.resume_chain(Duration::from_hours(1));
    cluster.wait_until(|cluster| cluster.get_height() > height).await;
    reader.read_feed_page(name, height.into()).await.unwrap();
}
