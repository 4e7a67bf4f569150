use axum::body::Body;
use hinterland_api_types::*;
use hinterland_reports::{ExportRecord, read_export_header};
use hinterland_types::*;
use http_body_util::BodyExt;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;

const STATEMENT_PATH: &str = "/v1/accounts/utility-000/statements/2030-01-02?time_zone=UTC";

fn list_trade_ids(answer: &Answer) -> Vec<String> {
    let statement: Value = answer.parse();
    let trades = statement["trades"].as_array().unwrap().iter();
    trades.map(|trade| trade["trade_id"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test]
async fn feed_page_lists_a_confirmation_only_for_the_party_that_it_awaits() {
    let mut server = TestServer::start().await;
    let [open, matched] = ["open", "matched"].map(|id| server.fixture.create_trade(id, 0, 1));
    server.finalize_block(&[
        server.sign_batch("utility-000", vec![open.clone(), matched.clone()]),
        server.sign_batch("utility-001", vec![matched]),
    ]);
    let cases =
        [("utility-001", 1, 1), ("utility-000", 1, 0), ("utility-002", 0, 0), ("exchange", 0, 0)];
    for (subject, result_count, awaiting_count) in cases {
        let mut page: FeedPage = server.get("/v1/feed/page?from_height=1", subject).await.parse();
        let FeedPageBlock { proven_results, awaiting, .. } = page.blocks.remove(0);
        let results = proven_results.verify(&server.fixture.chain).unwrap();
        assert_eq!((results.results().len(), awaiting.len()), (result_count, awaiting_count));
        assert!(awaiting.iter().all(|confirmation| confirmation.trade == open));
    }
}

#[tokio::test]
async fn feed_pages_continue_at_next_height() {
    let mut server = TestServer::start().await;
    let mut heights = Vec::new();
    let mut next_height = Height(1);
    for trade_id in ["a", "b", "c"] {
        server.confirm_trade("exchange", trade_id);
        for _ in 0..2 {
            let path = format!("/v1/feed/page?from_height={next_height}");
            let page: FeedPage = server.get(&path, "utility-000").await.parse();
            heights.extend(page.blocks.iter().map(|block| block.height.0));
            next_height = page.next_height;
        }
    }
    assert_eq!(heights, [1, 2, 3]);
}

#[tokio::test]
async fn feed_continues_only_after_a_cursor_whose_block_the_chain_contains() {
    let config = create_config(|limits| limits.read_timeout = SHORT_TIMEOUT);
    let mut original = TestServer::start().await;
    let mut restored = TestServer::start_with(config).await;
    original.confirm_trade("exchange", "lost");
    let response = original.get("/v1/feed/page?after_cursor=0", "utility-000").await;
    let cursor = response.parse::<FeedPageResponse>().cursor;
    let paths = ["/v1/feed/page", "/v1/feed"].map(|path| format!("{path}?after_cursor={cursor}"));
    let empty: FeedPageResponse = original.get(&paths[0], "utility-000").await.parse();
    assert_eq!((empty.page.blocks.len(), empty.cursor), (0, cursor));
    let block = original.confirm_trade("exchange", "next");
    let next: FeedPageResponse = original.get(&paths[0], "utility-000").await.parse();
    assert_eq!(
        (next.page.blocks.len(), next.cursor),
        (1, FeedCursor::for_header(&original.fixture.chain, block.header()))
    );

    for path in &paths {
        restored.get(path, "utility-000").await.assert_error(503, "height_not_reached", "1");
    }
    restored.confirm_trade("exchange", "new");
    for path in &paths {
        let answer = restored.get(path, "utility-000").await;
        answer.assert_error(409, "cursor_mismatch", &cursor.to_string());
        let answer = restored.get(&format!("{path}&from_height=1"), "utility-000").await;
        answer.assert_error(400, "invalid_parameter", "from_height");
    }
}

#[tokio::test]
async fn statement_is_the_same_with_a_cold_or_warm_index_and_stops_at_height() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "first");
    let mut later_day = server.fixture.create_trade("later-day", 0, 1);
    later_day.delivery_start.0 += 96;
    let others = server.fixture.create_trade("others", 1, 2);
    server.finalize_block(&[server.sign_batch("exchange", vec![later_day, others])]);
    server.confirm_trade("exchange", "second");
    let cold = server.get(STATEMENT_PATH, "utility-000").await;
    assert_eq!(list_trade_ids(&cold), ["first", "second"]);
    assert_eq!(server.get(STATEMENT_PATH, "auditor").await.body, cold.body);

    server.confirm_trade("exchange", "third");
    assert_eq!(list_trade_ids(&server.get(STATEMENT_PATH, "auditor").await).len(), 3);
    assert_eq!(server.get(&format!("{STATEMENT_PATH}&height=3"), "auditor").await.body, cold.body);
    let other_path = STATEMENT_PATH.replace("utility-000", "utility-002");
    assert_eq!(list_trade_ids(&server.get(&other_path, "auditor").await), ["others"]);
}

#[tokio::test]
async fn statement_and_export_refuse_other_members_and_malformed_parameters() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "t");
    for (path, subject) in
        [(STATEMENT_PATH, "utility-001"), (STATEMENT_PATH, "exchange"), ("/v1/chain", "exchange")]
    {
        server.get(path, subject).await.assert_error(403, "forbidden", subject);
        server.get(path, "").await.assert_error(401, "unauthenticated", "is required");
    }
    let cases = [
        ("?time_zone=UTC", "", "time_zone"),
        ("UTC", "Nowhere", "Nowhere"),
        ("01-02", "13-02", "2030-13-02"),
        ("UTC", "UTC&format=xml", "xml"),
        ("UTC", "UTC&height=0", "height is 0"),
        ("UTC", "UTC&heigth=1", "heigth"),
    ];
    for (old, new, message_part) in cases {
        let answer = server.get(&STATEMENT_PATH.replace(old, new), "utility-000").await;
        answer.assert_error(400, "invalid_parameter", message_part);
    }
}

#[tokio::test]
async fn export_holds_the_blocks_from_from_height() {
    let mut server = TestServer::start().await;
    let blocks = ["a", "b", "c"].map(|trade_id| server.confirm_trade("exchange", trade_id));
    let answer = server.get("/v1/chain?from_height=2", "auditor").await;
    let mut bytes = &answer.body[..];
    read_export_header(&mut bytes, &server.fixture.chain).unwrap();
    let records = std::iter::from_fn(|| ExportRecord::read_from(&mut bytes).unwrap());
    assert_eq!(Vec::from_iter(records.map(|record| record.block)), blocks[1..]);
}

#[tokio::test]
async fn statement_needs_exactly_the_blocks_of_its_trading_window() {
    const DAY: u32 = 96;
    let mut server = TestServer::start().await;
    // The store lacks the first block, as after a start from a snapshot.
    let (finalized, finalization) = server.execute_block(&[]);
    server.api.publish_block(finalized, finalization.tree, finalization.view, None);
    let chain = server.fixture.chain.clone();
    let genesis = QuarterHour::containing(chain.genesis().genesis_time_ms).0;
    let trades = [
        ("before-horizon", DAY, 2 * DAY),
        ("at-horizon", 3 * DAY - 3, 10 * DAY - 3),
        ("at-last-gate", 11 * DAY - 2, 11 * DAY - 1),
        ("after-day", 13 * DAY, 14 * DAY),
    ];
    for (trade_id, block_offset, delivery_offset) in trades {
        server.min_slot = chain.get_slot_at(QuarterHour(genesis + block_offset).start());
        let mut trade = server.fixture.create_trade(trade_id, 0, 1);
        (trade.delivery_start, trade.duration_min) = (QuarterHour(genesis + delivery_offset), 60);
        let signer = testing::parse_name("exchange");
        server.finalize_block(&[server.fixture.sign_batch(signer, server.min_slot, vec![trade])]);
    }
    let answer = server.get(&STATEMENT_PATH.replace("01-02", "01-11"), "utility-000").await;
    assert_eq!(list_trade_ids(&answer), ["at-horizon", "at-last-gate"]);
    let answer = server.get(STATEMENT_PATH, "utility-000").await;
    answer.assert_error(503, "storage_unavailable", "height 1");
}

#[tokio::test]
async fn statement_ignores_missing_blocks_after_its_trading_window() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "a");
    let chain = server.fixture.chain.clone();
    server.min_slot = chain
        .get_slot_at(chain.genesis().genesis_time_ms + std::time::Duration::from_hours(20 * 24));
    server.finalize_block(&[]);
    for _ in 0..10 {
        let (finalized, finalization) = server.execute_block(&[]);
        server.api.publish_block(finalized, finalization.tree, finalization.view, None);
    }
    server.finalize_block(&[]);
    server.link_blocks();
    assert_eq!(list_trade_ids(&server.get(STATEMENT_PATH, "utility-000").await), ["a"]);
}

#[tokio::test]
async fn blocks_below_a_snapshot_are_absent_until_the_gap_is_closed() {
    let mut server = TestServer::start().await;
    let directory = tempfile::tempdir().unwrap();
    let mut indexer = server.api.open_indexer(directory.path(), false).unwrap();
    server.confirm_trade("exchange", "a");
    while indexer.index_next_block().unwrap() {}
    let skipped_blocks = [(); 2].map(|()| server.execute_block(&[]).0);
    server.store.record_snapshot(Height(4)).unwrap();
    server.finalize_block(&[]);
    let statement = format!("{STATEMENT_PATH}&height=1");
    let paths = [
        "/v1/blocks/1",
        "/v1/trades/utility-000/utility-001/a",
        "/v1/feed/page?from_height=1",
        &statement,
    ];
    // The child alone proves nothing, because a peer may hold more of the same abandoned branch.
    for block in &skipped_blocks {
        for path in paths {
            server.get(path, "utility-000").await.assert_error(
                503,
                "storage_unavailable",
                "height 1",
            );
        }
        assert_eq!(server.get("/v1/blocks/2", "").await.status, 503);
        assert_eq!(server.get("/v1/blocks/4", "").await.status, 200);
        server.store.append_finalized(block).and_then(|()| server.store.sync()).unwrap();
    }
    server.link_blocks();
    for path in paths {
        assert_eq!(server.get(path, "utility-000").await.status, 200, "{path}");
    }
}

#[tokio::test]
async fn pruned_block_is_not_served_from_a_cache() {
    let mut server = TestServer::start().await;
    server.store.set_segment_length(2);
    for trade_id in ["a", "b"] {
        server.confirm_trade("exchange", trade_id);
    }
    assert_eq!(server.get("/v1/blocks/1", "").await.status, 200);
    while server.store.prune_segment(Height(1)).unwrap() {}
    server.get("/v1/blocks/1", "").await.assert_error(410, "pruned", "height 1");
}

#[tokio::test]
async fn feed_page_ends_before_a_missing_block() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "a");
    server.execute_block(&[]);
    server.finalize_block(&[]);
    server.link_blocks();
    let page: FeedPage = server.get("/v1/feed/page?from_height=1", "utility-000").await.parse();
    assert_eq!((page.blocks.len(), page.next_height), (1, Height(2)));
    let answer = server.get("/v1/feed/page?from_height=2", "utility-000").await;
    answer.assert_error(503, "storage_unavailable", "height 2");
}

#[tokio::test]
async fn export_sends_every_block_before_a_missing_one_and_then_fails() {
    let mut server = TestServer::start().await;
    let blocks = ["a", "b"].map(|trade_id| server.confirm_trade("exchange", trade_id));
    server.execute_block(&[]);
    server.finalize_block(&[]);
    server.link_blocks();
    let request = server.create_request("GET", "/v1/chain", "auditor").body(Body::empty());
    let stream = tokio::net::TcpStream::connect(server.address).await.unwrap();
    let mut body = send_request(stream, request.unwrap()).await.into_body();
    let mut received = Vec::new();
    while let Ok(frame) = body.frame().await.expect("the body does not end") {
        received.extend(frame.into_data().unwrap());
    }
    let mut bytes = &received[..];
    read_export_header(&mut bytes, &server.fixture.chain).unwrap();
    let records = std::iter::from_fn(|| ExportRecord::read_from(&mut bytes).unwrap());
    assert_eq!(Vec::from_iter(records.map(|record| record.block)), blocks);
    let answer = server.get("/v1/chain?from_height=3", "auditor").await;
    answer.assert_error(503, "storage_unavailable", "height 3");
}

async fn read_with_http_1_0(server: &TestServer, path: &str) -> std::io::Result<Vec<u8>> {
    let token = server.sign_token("auditor", server.get_token_expiry());
    let mut stream = tokio::net::TcpStream::connect(server.address).await?;
    let request = format!("GET {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    let mut response = Vec::new();
    // Reads of one byte are slow, so the server closes its socket while that has unsent bytes.
    let mut byte = [0];
    while stream.read(&mut byte).await? > 0 {
        response.extend(byte);
        tokio::task::yield_now().await;
    }
    Ok(response)
}

#[tokio::test]
async fn http_1_0_connection_is_reset_only_if_its_scan_fails() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "a");
    server.execute_block(&[]);
    let create_trade = |index| server.fixture.create_trade(&format!("{index:0>100}"), 0, 1);
    let trades = Vec::from_iter((0..2_000).map(create_trade));
    let batches = trades.chunks(250).map(|trades| server.sign_batch("exchange", trades.to_vec()));
    server.finalize_block(&Vec::from_iter(batches));
    server.link_blocks();
    let path = "/v1/chain?from_height=3";
    let response = read_with_http_1_0(&server, path).await.unwrap();
    assert!(response.ends_with(&server.get(path, "auditor").await.body));
    let result = read_with_http_1_0(&server, "/v1/chain").await;
    assert_eq!(result.err().map(|error| error.kind()), Some(std::io::ErrorKind::ConnectionReset));
}

/// Stores block 2 of another branch in the gap below block 4, as a stalled backfill does.
async fn assert_unlinked_block_is_not_served(has_snapshot_record: bool) {
    let mut abandoned = TestServer::start().await;
    abandoned.confirm_trade("exchange", "lost");
    let (foreign_block, _) = abandoned.execute_block(&[]);
    let mut server = TestServer::start().await;
    let skipped_blocks = [(); 3].map(|()| server.execute_block(&[]).0);
    assert_ne!(skipped_blocks[1].block.id(), foreign_block.block.id());
    if has_snapshot_record {
        server.store.record_snapshot(Height(4)).unwrap();
    }
    server.finalize_block(&[]);
    server.store.append_finalized(&foreign_block).and_then(|()| server.store.sync()).unwrap();
    let status = server.get("/v1/blocks/2", "").await.status;
    assert_ne!(status, 200, "the node serves a block of another branch");
}

#[tokio::test]
async fn block_of_another_branch_in_the_gap_of_a_snapshot_is_not_served() {
    assert_unlinked_block_is_not_served(true).await;
}

#[tokio::test]
async fn block_of_another_branch_in_the_middle_of_a_gap_is_not_served() {
    assert_unlinked_block_is_not_served(false).await;
}
