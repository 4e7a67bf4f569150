use std::os::unix::fs::FileExt;
use std::time::Duration;

use axum::body::Body;
use axum::http::{Response, request};
use hinterland_api::Rate;
use hinterland_api_types::*;
use hinterland_types::*;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::net::TcpStream;

use crate::harness::*;

pub struct FeedReader {
    body: Incoming,
    buffer: Vec<u8>,
}

async fn request_feed(server: &TestServer, builder: request::Builder) -> Response<Incoming> {
    let stream = TcpStream::connect(server.address).await.unwrap();
    send_request(stream, builder.body(Body::empty()).unwrap()).await
}

impl FeedReader {
    fn new(response: Response<Incoming>) -> Self {
        assert_eq!(response.status(), 200);
        Self { body: response.into_body(), buffer: Vec::new() }
    }

    pub async fn open(server: &TestServer, query: &str, subject: &str) -> Self {
        Self::new(
            request_feed(
                server,
                server.create_request("GET", &format!("/v1/feed{query}"), subject),
            )
            .await,
        )
    }

    async fn read_frame(&mut self) -> Option<FeedFrame> {
        loop {
            if let Some((frame, length)) = FeedFrame::decode_prefixed(&self.buffer).unwrap() {
                self.buffer.drain(..length);
                return Some(frame);
            }
            self.buffer.extend(self.body.frame().await?.unwrap().into_data().unwrap());
        }
    }

    pub async fn read_results(&mut self) -> ProvenResults {
        loop {
            if let FeedFrame::Results(results) = self.read_frame().await.expect("the feed is open")
            {
                return *results;
            }
        }
    }

    pub async fn assert_end(mut self) {
        let reading = async {
            while let Some(frame) = self.read_frame().await {
                assert_eq!(frame, FeedFrame::KeepAlive);
            }
        };
        tokio::time::timeout(Duration::from_secs(60), reading).await.expect("the feed ends");
    }
}

#[tokio::test]
async fn feed_proves_stored_then_new_heights_in_order() {
    let mut server =
        TestServer::start_with(create_config(|limits| limits.max_cache_bytes = 0)).await;
    server.confirm_trade("exchange", "a");
    server.finalize_block(&[]);
    let mut feed = FeedReader::open(&server, "?from_height=0", "utility-000").await;
    let batch_id = server.confirm_trade("utility-000", "b").batches()[0].id();
    server.confirm_trade("utility-001", "b");
    let expected = [(1, 1, vec![]), (2, 0, vec![]), (3, 0, vec![batch_id]), (4, 1, vec![])];
    for (height, result_count, batch_ids) in expected {
        let verified = feed.read_results().await.verify(&server.fixture.chain).unwrap();
        let summary = ParticipantSummary {
            entries: Vec::new(),
            transactions: Vec::new(),
            participant: testing::get_utility_name(0),
            result_count,
            batch_ids,
        };
        assert_eq!(
            (verified.header().height, verified.summary()),
            (Height(height), Some(&summary))
        );
    }
    assert_eq!(feed.read_frame().await, Some(FeedFrame::KeepAlive));
}

#[tokio::test]
async fn feed_of_a_session_has_other_results_from_its_first_pending_confirmation_on() {
    let mut server = TestServer::start().await;
    server.confirm_trade("exchange", "a");
    server.confirm_trade("utility-000", "b");
    server.confirm_trade("utility-001", "b");
    for (query, expected) in [
        ("session=0000000000000000", [None, Some(0), Some(1)]),
        ("session=0100000000000000", [None; 3]),
        ("session=0100000000000000&complete=true", [Some(1), Some(0), Some(1)]),
    ] {
        let query = format!("?from_height=1&{query}");
        let mut feed = FeedReader::open(&server, &query, "utility-000").await;
        let mut counts = Vec::new();
        while counts.len() < expected.len() {
            if let FeedFrame::CompactWithoutMatches(results) = feed.read_frame().await.unwrap() {
                let (.., other_results, _) = *results;
                counts.push(other_results.map(|others| others.len()));
            }
        }
        assert_eq!(counts, expected, "{query}");
    }
}

#[tokio::test]
async fn feeds_that_lag_at_different_heights_share_their_rebuilt_blocks_for_a_time() {
    // A share of the cache holds one block, and each participant's budget allows one rebuild.
    let mut server = TestServer::start_with(create_config(|limits| {
        limits.max_cache_bytes = 4_000;
        limits.disk_read_bytes = Rate { per_second: 1, burst: 1 };
        limits.read_timeout = SHORT_TIMEOUT;
    }))
    .await;
    let is_served = async |server: &TestServer, index: u64, height: u64| {
        let query = format!("?from_height={height}&session=0000000000000000");
        let mut feed = FeedReader::open(server, &query, &format!("utility-00{index}")).await;
        loop {
            match feed.read_frame().await {
                Some(FeedFrame::KeepAlive) => {}
                frame => return frame.is_some(),
            }
        }
    };
    (0..10).for_each(|_| drop(server.finalize_block(&[])));
    for (index, height) in [(0, 1), (1, 2), (2, 3), (0, 1), (0, 2), (0, 3)] {
        assert!(is_served(&server, index, height).await, "utility {index}, height {height}");
    }
    (0..20).for_each(|_| drop(server.finalize_block(&[])));
    let answer = server.get("/v1/blocks/1", "utility-000").await;
    answer.assert_error(429, "overloaded", "read from storage");
}

#[tokio::test]
async fn feed_starts_at_the_latest_block_or_waits_for_from_height() {
    let mut server = TestServer::start().await;
    server.finalize_block(&[]);
    server.finalize_block(&[]);
    let mut latest_feed = FeedReader::open(&server, "", "utility-000").await;
    let mut future_feed = FeedReader::open(&server, "?from_height=4", "utility-000").await;
    assert_eq!(future_feed.read_frame().await, Some(FeedFrame::KeepAlive));
    server.finalize_block(&[]);
    server.finalize_block(&[]);
    assert_eq!(latest_feed.read_results().await.finality_proof.header().height, Height(2));
    assert_eq!(future_feed.read_results().await.finality_proof.header().height, Height(4));
}

#[tokio::test]
async fn feed_ends_when_its_token_expires_by_block_time() {
    let mut server = TestServer::start().await;
    let expiry = server.fixture.chain.get_slot_start(Slot(1));
    let authorization = format!("Bearer {}", server.sign_token("utility-000", expiry));
    let request =
        server.create_request("GET", "/v1/feed", "").header("authorization", authorization);
    let feed = FeedReader::new(request_feed(&server, request).await);
    server.finalize_block(&[]);
    feed.assert_end().await;
}

#[tokio::test]
async fn feed_ends_when_its_token_expires() {
    let config = testing::FixtureConfig { genesis_time: Timestamp::now(), ..Default::default() };
    let fixture = testing::Fixture::new(&config);
    let server = TestServer::start_on_fixture(fixture, create_config(|_| {})).await;
    server.restore();
    let expiry = Timestamp::now() + Duration::from_secs(3);
    let authorization = format!("Bearer {}", server.sign_token("utility-000", expiry));
    let request =
        server.create_request("GET", "/v1/feed", "").header("authorization", authorization);
    FeedReader::new(request_feed(&server, request).await).assert_end().await;
    assert!(Timestamp::now() >= expiry);
}

#[tokio::test]
async fn feed_ends_when_the_node_falls_behind() {
    let server = TestServer::start().await;
    let feed = FeedReader::open(&server, "", "utility-000").await;
    server.set_state(NodeState::Syncing);
    feed.assert_end().await;
    server.get("/v1/feed", "utility-000").await.assert_error(503, "syncing", "syncing");
}

#[tokio::test]
async fn feeds_are_bounded_per_participant_until_one_disconnects() {
    let server =
        TestServer::start_with(create_config(|limits| limits.max_feeds_per_participant = 1)).await;
    let feed = FeedReader::open(&server, "", "utility-000").await;
    server.get("/v1/feed", "utility-000").await.assert_error(
        429,
        "overloaded",
        "utility-000 has 1",
    );
    FeedReader::open(&server, "", "utility-001").await;
    drop(feed);
    let reopening = async {
        let create_request = || server.create_request("GET", "/v1/feed", "utility-000");
        while request_feed(&server, create_request()).await.status() != 200 {
            tokio::time::sleep(SHORT_TIMEOUT).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), reopening).await.expect("the permit is released");
}

#[test]
fn decoder_waits_for_a_whole_frame_and_rejects_a_malformed_one() {
    let bytes = FeedFrame::KeepAlive.encode_prefixed();
    assert_eq!(bytes, [1, 0, 0, 0, 0]);
    assert!((0..5).all(|length| FeedFrame::decode_prefixed(&bytes[..length]).unwrap().is_none()));
    assert!(FeedFrame::decode_prefixed(&[0xff; 4]).is_err());
    assert!(FeedFrame::decode_prefixed(&[1, 0, 0, 0, 5]).is_err());
}

#[tokio::test]
async fn feed_that_starts_at_a_damaged_block_gets_an_error() {
    for query in ["", "&session=0000000000000000"] {
        let mut server = TestServer::start_with(create_config(|limits| {
            (limits.max_cache_bytes, limits.first_frame_timeout) = (0, limits.read_timeout);
        }))
        .await;
        let signature = server.confirm_trade("exchange", "damaged").batches()[0].signature().0;
        server.finalize_block(&[]);
        for path in server.directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            let content = std::fs::read(&path).unwrap_or_default();
            let mut windows = content.windows(signature.len());
            if let Some(offset) = windows.position(|bytes| bytes == signature) {
                let file = std::fs::File::options().write(true).open(path).unwrap();
                file.write_all_at(&[!signature[0]], offset as u64).unwrap();
            }
        }
        let answer = server.get(&format!("/v1/feed?from_height=1{query}"), "utility-000").await;
        answer.assert_error(503, "storage_unavailable", "");
    }
}

#[tokio::test]
async fn feed_sends_keep_alives_only_after_keep_alive_ms() {
    let mut server = TestServer::start().await;
    server.finalize_block(&[]);
    let mut quiet =
        FeedReader::open(&server, "?from_height=2&keep_alive_ms=10000", "utility-000").await;
    let mut default = FeedReader::open(&server, "?from_height=2", "utility-000").await;
    for _ in 0..2 {
        assert_eq!(default.read_frame().await, Some(FeedFrame::KeepAlive));
    }
    server.finalize_block(&[]);
    assert!(matches!(quiet.read_frame().await, Some(FeedFrame::Results(_))));
    for value in [99, 10_001] {
        let answer = server.get(&format!("/v1/feed?keep_alive_ms={value}"), "utility-000").await;
        answer.assert_error(400, "invalid_parameter", "expected 100 to 10000");
    }
}
