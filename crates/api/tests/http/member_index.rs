//! Reads give the same bytes whatever the member index holds.

use std::fs;
use std::path::{Path, PathBuf};

use futures_util::future::join_all;
use hinterland_api::{MemberIndexer, Rate};
use hinterland_api_types::*;
use hinterland_objects::ObjectClient;
use hinterland_storage::{Store, mount_objects};
use hinterland_types::*;
use serde_json::{Value, json};

use crate::feed::FeedReader;
use crate::harness::*;
use crate::settlements::list_settlements;

/// Its cache holds one block, so that reads use the index or the log.
async fn start_server() -> TestServer {
    TestServer::start_with(create_config(|limits| limits.max_cache_bytes = 0)).await
}

/// Adds four blocks: empty, with several pages of leaves, with pending confirmations, and with their
/// matches, a mismatch and duplicates.
fn add_blocks(server: &mut TestServer, prefix: &str) {
    let create_trades = |count: usize, label: &str| -> Vec<_> {
        let create_trade = |index| {
            let seller_index = if index % 37 == 5 { 2 } else { 1 };
            server.fixture.create_trade(&format!("{prefix}-{label}-{index}"), 0, seller_index)
        };
        (0..count).map(create_trade).collect()
    };
    let agreed = create_trades(203, "agreed");
    let pending = create_trades(12, "pending");
    let mismatch = Trade { price_per_mwh: Price(1), ..pending[3].clone() };
    server.finalize_block(&[]);
    server.finalize_block(&[server.sign_batch("exchange", agreed.clone())]);
    server.finalize_block(&[
        server.sign_batch("utility-000", pending.clone()),
        server.sign_batch("utility-001", pending[..1].to_vec()),
    ]);
    let trades = vec![pending[1].clone(), mismatch, agreed[0].clone()];
    server.finalize_block(&[server.sign_batch("utility-001", trades)]);
}

/// Proves the first and the last trade of `statement`, each as a selection from its block.
async fn prove_statement_trades(
    server: &TestServer,
    member: &str,
    statement: &Value,
) -> Vec<Vec<u8>> {
    let rows = statement["trades"].as_array().unwrap();
    let mut answers = Vec::new();
    for row in rows.first().into_iter().chain(rows.last()) {
        let seller = if member == "utility-000" { &row["counterparty"] } else { &json!(member) };
        let trade = json!({"buyer": "utility-000", "seller": seller, "trade_id": row["trade_id"]});
        let height = row["height"].as_u64().unwrap();
        let body = json!({"trades": [trade], "from_height": height, "end_height": height + 1});
        let mut page: SearchResponse =
            server.post("/v1/results/search", member, body).await.parse();
        answers.push(encode(&page.blocks));
        page.blocks.remove(0).verify(&server.fixture.chain).unwrap();
    }
    answers
}

async fn read_all(server: &TestServer) -> Vec<Vec<u8>> {
    let mut answers = Vec::new();
    for member in ["utility-000", "utility-001", "utility-002", "utility-003", "exchange"] {
        let path = format!("/v1/accounts/{member}/statements/2030-01-02?time_zone=UTC");
        let json = server.get(&path, member).await;
        assert_eq!(json.status, 200);
        let height = server.store.create_reader().get_greatest_height();
        answers.push(encode(&list_settlements(server, member, height).await));
        answers.extend(prove_statement_trades(server, member, &json.parse()).await);
        answers.push(json.body.to_vec());
        let mut feed = FeedReader::open(server, "?from_height=1", member).await;
        let mut next_height = Height(1);
        while next_height <= server.store.create_reader().get_greatest_height() {
            let path = format!("/v1/feed/page?from_height={next_height}");
            let page: FeedPage = server.get(&path, member).await.parse();
            next_height = page.next_height;
            for block in page.blocks {
                assert_eq!(feed.read_results().await, block.proven_results);
                answers.push(encode(&block));
                block.proven_results.verify(&server.fixture.chain).unwrap();
            }
        }
    }
    answers
}

fn index_blocks(indexer: &mut MemberIndexer) -> usize {
    std::iter::from_fn(|| indexer.index_next_block().unwrap().then_some(())).count()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    directory.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn reads_are_the_same_within_a_history_budget() {
    let mut server = start_server().await;
    add_blocks(&mut server, "a");
    let expected = read_all(&server).await;
    server.api.limit_history_reads(Rate { per_second: 500_000, burst: 0 });
    assert!(read_all(&server).await == expected);
}

#[tokio::test]
async fn scan_or_old_feed_exhausts_the_history_budget_of_all_members_but_delays_no_current_read() {
    for starts_with_feed in [false, true] {
        let mut server = TestServer::start_with(create_config(|limits| {
            (limits.max_cache_bytes, limits.scan_timeout) = (0, SHORT_TIMEOUT);
        }))
        .await;
        add_blocks(&mut server, "a");
        (0..125).for_each(|_| drop(server.finalize_block(&[])));
        server.api.limit_history_reads(Rate { per_second: 1, burst: 0 });
        let page_path = "/v1/feed/page?from_height=2";
        if starts_with_feed {
            FeedReader::open(&server, "?from_height=2", "utility-000").await.read_results().await;
        } else {
            assert_eq!(server.get(page_path, "utility-000").await.status, 200);
        }
        server.get(page_path, "utility-001").await.assert_error(429, "overloaded", "scans");
        let trade_path = "/v1/trades/utility-000/utility-001/a-agreed-0";
        assert_eq!(server.get(trade_path, "utility-001").await.status, 200);
        FeedReader::open(&server, "?from_height=100", "utility-001").await.read_results().await;
    }
}

#[tokio::test]
async fn reads_are_the_same_from_blocks_memory_files_and_damaged_files() {
    let mut server = start_server().await;
    let directory = tempfile::tempdir().unwrap();
    add_blocks(&mut server, "a");
    add_blocks(&mut server, "b");
    let expected = read_all(&server).await;
    let mut indexer = server.api.open_indexer(directory.path(), false).unwrap();
    assert!(indexer.is_requested());
    for _ in 0..3 {
        assert!(indexer.index_next_block().unwrap());
    }
    indexer.flush_index().unwrap();
    assert!(read_all(&server).await == expected, "a part of the blocks is indexed");
    assert_eq!(index_blocks(&mut indexer), 5);
    assert!(read_all(&server).await == expected, "a part is in memory");
    indexer.flush_index().unwrap();
    assert!(read_all(&server).await == expected, "all parts are in files");
    assert!(!indexer.is_requested(), "a read has used a block of the log");

    for percent in [5, 50, 90, 99] {
        for path in list_files(directory.path()) {
            let mut bytes = fs::read(&path).unwrap();
            let offset = bytes.len() * percent / 100;
            bytes[offset] ^= 1;
            fs::write(path, bytes).unwrap();
        }
        assert!(read_all(&server).await == expected, "the byte at {percent}% is damaged");
        assert_eq!(index_blocks(&mut indexer), 8, "the byte at {percent}% is damaged");
        indexer.flush_index().unwrap();
    }
}

#[tokio::test]
async fn file_with_the_content_of_another_range_hides_no_result() {
    let mut server = start_server().await;
    let directory = tempfile::tempdir().unwrap();
    let mut indexer = server.api.open_indexer(directory.path(), false).unwrap();
    (0..4).for_each(|_| drop(server.finalize_block(&[])));
    assert_eq!(index_blocks(&mut indexer), 4);
    indexer.flush_index().unwrap();
    add_blocks(&mut server, "a");
    let expected = read_all(&server).await;
    assert_eq!(index_blocks(&mut indexer), 4);
    indexer.flush_index().unwrap();
    let mut paths = list_files(directory.path());
    paths.sort();
    fs::copy(&paths[0], &paths[1]).unwrap();
    let path = "/v1/accounts/utility-000/statements/2030-01-02?time_zone=UTC";
    assert!(expected.contains(&server.get(path, "utility-000").await.body.to_vec()));
    assert_eq!(index_blocks(&mut indexer), 4);
}

#[tokio::test]
async fn index_is_kept_only_for_the_blocks_that_it_was_built_from() {
    let directory = tempfile::tempdir().unwrap();
    for (prefix, expected_count) in [("a", 4), ("a", 0), ("b", 4)] {
        let mut server = start_server().await;
        add_blocks(&mut server, prefix);
        let expected = read_all(&server).await;
        let mut indexer = server.api.open_indexer(directory.path(), false).unwrap();
        assert!(read_all(&server).await == expected);
        assert_eq!(index_blocks(&mut indexer), expected_count);
        indexer.flush_index().unwrap();
    }
}

#[tokio::test]
async fn reads_are_the_same_after_a_short_disk_has_deleted_the_parts() {
    let mut server = start_server().await;
    let directory = tempfile::tempdir().unwrap();
    let mut indexer = server.api.open_indexer(directory.path(), false).unwrap();
    for prefix in ["a", "b"] {
        add_blocks(&mut server, prefix);
        assert_eq!(index_blocks(&mut indexer), 4);
        indexer.flush_index().unwrap();
    }
    let expected = read_all(&server).await;
    for expected_count in [1, 0] {
        assert!(indexer.remove_oldest_part().unwrap());
        assert_eq!(list_files(directory.path()).len(), expected_count);
        assert!(read_all(&server).await == expected);
    }
    assert!(!indexer.remove_oldest_part().unwrap());
    assert_eq!(index_blocks(&mut indexer), 8);
}

#[tokio::test]
async fn part_does_not_show_that_unlinked_heights_hold_no_result() {
    let mut server = start_server().await;
    let directory = tempfile::tempdir().unwrap();
    let mut indexer = server.api.open_indexer(directory.path(), false).unwrap();
    (0..4).for_each(|_| drop(server.finalize_block(&[])));
    assert_eq!(index_blocks(&mut indexer), 4);
    server.store.record_snapshot(Height(5)).unwrap();
    server.finalize_block(&[]);
    let link = server.store.create_reader().get_block_map().create_link(Height(1)..=Height(1));
    server.store.link_blocks(&link).unwrap();
    let trade = json!({"buyer": "utility-000", "seller": "utility-001", "trade_id": "a"});
    let body = json!({"trades": [trade], "from_height": 1, "end_height": 5});
    let answer = server.post("/v1/results/search", "utility-000", body).await;
    answer.assert_error(503, "storage_unavailable", "height 4");
}

#[tokio::test]
async fn part_is_deleted_once_all_its_blocks_are_pruned() {
    let mut server = start_server().await;
    let directory = tempfile::tempdir().unwrap();
    let mut indexer = server.api.open_indexer(directory.path(), false).unwrap();
    for prefix in ["a", "b"] {
        add_blocks(&mut server, prefix);
        assert_eq!(index_blocks(&mut indexer), 4);
        indexer.flush_index().unwrap();
    }
    for (pruned_height, expected_count) in [(3, 2), (4, 1), (8, 0)] {
        server.store.raise_pruned_height(Height(pruned_height));
        assert_eq!(index_blocks(&mut indexer), 0);
        assert_eq!(list_files(directory.path()).len(), expected_count);
    }
}

#[tokio::test]
async fn queued_statements_outlast_the_read_timeout() {
    let mut server = TestServer::start_with(create_config(|limits| {
        limits.max_scans = 1;
        limits.read_timeout = std::time::Duration::from_millis(1);
        limits.disk_read_bytes.burst = 1 << 40;
        limits.cpu_time_us.burst = 1 << 40;
    }))
    .await;
    add_blocks(&mut server, "a");
    let path = "/v1/accounts/utility-000/statements/2030-01-02?time_zone=UTC";
    let expected = server.get(path, "auditor").await.body;
    for answer in join_all((0..200).map(|_| server.get(path, "auditor"))).await {
        assert_eq!((answer.status, &answer.body), (200, &expected));
    }
}

async fn start_archive(data: &Path, store: &Path) -> (TestServer, ObjectClient) {
    let config = create_config(|limits| limits.max_cache_bytes = 0);
    let mut server = TestServer::start_on_fixture(Default::default(), config).await;
    let (chain, node) = (server.fixture.chain.clone(), NodeId::new(Role::Archive, 0));
    let client = ObjectClient::new(&Default::default(), store, "a").unwrap();
    let objects = Some(mount_objects(client.clone(), data, &chain).unwrap().into());
    server.store = Store::open_with_objects(data, chain.id(), node, objects).unwrap().0;
    server.restore();
    (server, client)
}

#[tokio::test]
async fn feed_reads_the_pages_of_an_archived_block_with_few_requests() {
    let [data, store, directory] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (mut server, client) = start_archive(data.path(), store.path()).await;
    let create_trade = |index| server.fixture.create_trade(&format!("trade-{index}"), 0, 1);
    let trades = Vec::from_iter((0..1_000).map(create_trade));
    // The second block replaces the first in the cache.
    for trades in [&trades[1..], &trades[..1]] {
        server.finalize_block(&[server.sign_batch("exchange", trades.to_vec())]);
    }
    let mut indexer = server.api.open_indexer(directory.path(), true).unwrap();
    while indexer.index_next_block().unwrap() {
        indexer.flush_index().unwrap();
    }
    while indexer.remove_oldest_part().unwrap() {}
    let initial_count = client.get_read_count();
    let mut page: FeedPage = server.get("/v1/feed/page?from_height=1", "utility-000").await.parse();
    page.blocks.remove(0).proven_results.verify(&server.fixture.chain).unwrap();
    // The block has 32 pages of leaves.
    let read_count = client.get_read_count() - initial_count;
    assert!((1..12).contains(&read_count), "read_count is {read_count}");
}

#[tokio::test]
async fn reads_are_the_same_from_objects_and_damaged_objects() {
    let [data, store, directory] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (mut server, _) = start_archive(data.path(), store.path()).await;
    add_blocks(&mut server, "a");
    add_blocks(&mut server, "b");
    let expected = read_all(&server).await;
    let mut indexer = server.api.open_indexer(directory.path(), true).unwrap();
    for percent in [0, 50, 0] {
        // Each block becomes a part, so that reads fetch several at once.
        let mut block_count = 0;
        while indexer.index_next_block().unwrap() {
            indexer.flush_index().unwrap();
            block_count += 1;
        }
        assert!(block_count > 0, "no part is rebuilt before the damage at {percent}%");
        while indexer.remove_oldest_part().unwrap() {}
        assert!(read_all(&server).await == expected && !indexer.is_requested());
        for path in list_files(&store.path().join("a/members/0000000")) {
            let mut bytes = fs::read(&path).unwrap();
            bytes.truncate(bytes.len() * percent / 100);
            fs::write(path, bytes).unwrap();
        }
        assert!(read_all(&server).await == expected, "the objects end at {percent}%");
    }
}
