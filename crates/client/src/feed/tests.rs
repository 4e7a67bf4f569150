use std::collections::BTreeMap;

use hinterland_api_types::{EpochsResponse, FeedFrame};
use hinterland_client_core::testing::replace_producers;
use hinterland_client_core::testing::{create_ledger, create_session, finalize_results};
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name};
use hinterland_types::*;
use tokio::sync::watch;
use tokio::time::timeout;

use super::*;
use crate::mock_node::{INITIAL_WINDOW_BYTES, connect_to_mock, encode_block, encode_status};
use crate::{ClientOptions, Credentials};

const TIMEOUT: Duration = MIN_ROUND_TRIP_TIMEOUT;

fn create_feed(fixture: &Fixture, round_trips: BTreeMap<NodeId, Duration>) -> Feed {
    let nodes = [Role::Producer, Role::Validator].map(|role| fixture.chain.iter_node_ids(role));
    let endpoints =
        nodes.into_iter().flatten().map(|node| (node, format!("http://unused.invalid/{node}")));
    let options = ClientOptions { endpoints: endpoints.collect(), ..Default::default() };
    let reader = ChainReader::new(fixture.chain.clone(), Credentials::Anonymous, &options).unwrap();
    let round_trips = watch::Sender::new(round_trips);
    let sender = mpsc::channel(1).0;
    let feed = Feed::new(reader, get_utility_name(0), create_session(), round_trips, sender);
    Feed { next_height: Height(1), ..feed }
}

#[tokio::test]
async fn refuses_a_frame_without_other_results_after_a_pending_confirmation() {
    let fixture = Fixture::default();
    let mut feed = create_feed(&fixture, BTreeMap::new());
    let mut ledger = create_ledger(&fixture);
    let signer = feed.participant;
    let session = feed.session.clone();
    let trades = vec![fixture.create_trade("a", 0, 1)];
    let content = BatchContent {
        signer,
        nonce: session.create_nonce(&mut rand::rng()),
        expiry_slot: Slot(9),
        trades,
    };
    let batch = Batch::sign(&fixture.chain, &fixture.member_keys[&signer], content);
    session.insert_batch(batch.clone());
    for (slot, batches, expected) in
        [(1, vec![], true), (2, vec![batch.into()], true), (3, vec![], false)]
    {
        let subject = (signer, session.id, false);
        let results =
            finalize_results(&fixture, &mut ledger, (Slot(slot), 0, 0), &batches, subject);
        assert_eq!(feed.accept_results(results.into()).await.is_ok(), expected, "slot {slot}");
    }
}

#[tokio::test]
async fn client_gets_no_block_below_the_trusted_one() {
    let fixture = Fixture::default();
    let Feed { reader, participant, session, .. } = create_feed(&fixture, BTreeMap::new());
    let (mut ledger, subject) = (create_ledger(&fixture), (participant, session.id, false));
    let blocks = [1, 2]
        .map(|slot| finalize_results(&fixture, &mut ledger, (Slot(slot), 0, 0), &[], subject));
    reader.observe_header(blocks[1].finality_proof.header());
    let (sender, mut receiver) = mpsc::channel(2);
    let feed = Feed::new(reader, participant, session, Default::default(), sender);
    let mut feed = Feed { next_height: Height(1), ..feed };
    for block in blocks {
        feed.accept_results(block.into()).await.unwrap();
    }
    assert_eq!(receiver.try_recv().unwrap().results.header().height, Height(2));
}

#[tokio::test]
async fn refuses_a_block_of_a_restored_chain_that_lacks_the_last_block() {
    let fixture = Fixture::default();
    let mut feed = create_feed(&fixture, BTreeMap::new());
    let subject = (feed.participant, feed.session.id, false);
    let mut original = create_ledger(&fixture);
    let mut restored = create_ledger(&fixture);
    let finalize_block =
        |ledger: &mut _, slot| finalize_results(&fixture, ledger, (Slot(slot), 0, 0), &[], subject);
    feed.accept_results(finalize_block(&mut original, 1).into()).await.unwrap();
    finalize_block(&mut restored, 2);
    let result = feed.accept_results(finalize_block(&mut restored, 3).into()).await;
    assert!(matches!(result, Err(NodeError::CursorMismatch(_))));
}

#[tokio::test]
async fn moves_to_a_near_producer_at_most_once_per_interval() {
    let get_producer = |index| NodeId::new(Role::Producer, index);
    let round_trips = (0..).map(get_producer).zip([80, 6, 2].map(Duration::from_millis));
    let config = FixtureConfig { producer_count: 4, ..Default::default() };
    let mut feed = create_feed(&Fixture::new(&config), round_trips.collect());
    let mut take_move = |index| feed.nearest.take_move(&feed.nodes, get_producer(index));
    assert_eq!([1, 2, 3, 0].map(&mut take_move), [None, None, Some(get_producer(1)), None]);
    feed.nearest.next_move_at = Instant::now();
    assert_eq!(feed.nearest.take_move(&feed.nodes, get_producer(0)), Some(get_producer(1)));
}

#[tokio::test]
async fn leaves_a_congested_node_for_the_role_with_the_shorter_transfer_time() {
    let [producer, validator] = [Role::Producer, Role::Validator].map(|role| NodeId::new(role, 0));
    let distant_validator = NodeId::new(Role::Validator, 1);
    let round_trips = [(producer, 2), (validator, 2), (distant_validator, 80)];
    let round_trips = round_trips.map(|(node, time_ms)| (node, Duration::from_millis(time_ms)));
    let mut feed = create_feed(&Fixture::default(), round_trips.into());
    for (node, transfer_ms, expected) in [
        (producer, 15, None),
        (producer, 60, Some(validator)),
        (validator, 40, None),
        (validator, 90, Some(producer)),
        (producer, 60, None),
    ] {
        feed.nearest.next_move_at = Instant::now();
        feed.nearest.record_transfer_time(node, Duration::from_millis(transfer_ms));
        assert_eq!(feed.nearest.take_move(&feed.nodes, node), expected, "{node}, {transfer_ms} ms");
    }
}

/// Returns the frame of block 1, in which another process of the participant has `trade_count`
/// refusals of trades with the longest `trade_id`.
fn create_frame(fixture: &Fixture, trade_count: usize) -> Vec<u8> {
    let create_trade = |_| Trade {
        delivery_start: QuarterHour(1),
        ..fixture.create_trade(&"\u{10000}".repeat(TradeId::MAX_CHARACTERS), 0, 1)
    };
    let signer = get_utility_name(0);
    let trades = Vec::from_iter((0..trade_count).map(create_trade));
    let sign_batch = |(index, trades): (u64, &[Trade])| {
        fixture.sign_batch(signer, Slot(9 + index), trades.to_vec())
    };
    let batches = Vec::from_iter((0..).zip(trades.chunks(250)).map(sign_batch));
    let mut ledger = create_ledger(fixture);
    let subject = (signer, create_session().id, true);
    let results = finalize_results(fixture, &mut ledger, (Slot(1), 0, 0), &batches, subject);
    FeedFrame::Compact(results.into()).encode_prefixed()
}

/// Reads one frame from a mock node that sends `bytes` and then closes the connection.
async fn read_frame(fixture: &Fixture, bytes: Vec<u8>, height: Height) -> Result<usize, NodeError> {
    let reader =
        connect_to_mock(fixture.chain.clone(), Duration::ZERO, move |_| bytes.clone()).await;
    let node = NodeId::new(Role::Producer, 0);
    let body = reader.transport().send_request(node, "/v1/feed", None, Payload::None).await?;
    let mut stream = FrameStream::new(body, reader.clone(), TIMEOUT, TIMEOUT);
    let results = stream.read_results(height).await?;
    Ok(results.other_results.unwrap().len())
}

#[tokio::test]
async fn reads_the_longest_frame_of_a_full_block() {
    let fixture = Fixture::default();
    let frame = create_frame(&fixture, 6_000);
    assert!(frame.len() > 2 << 20);
    assert_eq!(read_frame(&fixture, frame, Height(1)).await.unwrap(), 6_000);
}

#[tokio::test]
async fn refuses_a_long_frame_before_its_end_unless_a_final_header_justifies_its_length() {
    let fixture = Fixture::default();
    let empty = create_frame(&fixture, 0);
    let full = create_frame(&fixture, 6_000);
    let other_chain = Fixture::new(&FixtureConfig { producer_count: 5, ..Default::default() });
    let forged = create_frame(&other_chain, 6_000);
    for (mut frame, length, height, expected) in [
        (empty, 3_u32 << 20, 1, "frame length is 3145728"),
        (full.clone(), 512 << 20, 1, "frame length is 536870912"),
        (full, 3 << 20, 2, "height is 1; expected 2"),
        (forged, 3 << 20, 1, "the certificate is invalid"),
    ] {
        frame.resize(2 << 20, 0);
        frame[..4].copy_from_slice(&length.to_le_bytes());
        let error = read_frame(&fixture, frame, Height(height)).await.unwrap_err().to_string();
        assert!(error.contains(expected), "error is {error:?}; expected {expected:?}");
    }
}

/// Returns a feed that knows only epoch 0, and whose nodes have block 2 of epoch 1.
async fn create_feed_of_old_epoch(delay: Duration) -> Feed {
    let fixture = Fixture::default();
    let chain = fixture.chain.to_genesis();
    let epoch = Epoch(1);
    let height = Height(2);
    let epoch_proofs = replace_producers(&fixture).list_epoch_proofs(epoch);
    let FinalityProof { certificate, headers } =
        &epoch_proofs[0].as_node_change().unwrap().finality_proof;
    let header = BlockHeader { epoch, height, node_change: None, ..headers[0].clone() };
    let block = BlockRef { height, slot: header.slot, id: header.compute_id() };
    let data = VoteData { epoch, block, justify_block: block, ..certificate.data };
    let proof = FinalityProof { certificate: fixture.certify(data), headers: vec![header] };
    let status = encode_status(&chain, height);
    let epochs = EpochsResponse { height: Some(height), epoch, epoch_proofs };
    let create_body = move |path: &str| match path {
        "/v1/status" => status.clone(),
        "/v1/blocks/2" => encode_block(&proof),
        _ => serde_json::to_vec(&epochs).unwrap(),
    };
    let reader = connect_to_mock(chain.into(), delay, create_body).await;
    Feed { reader, ..create_feed(&fixture, BTreeMap::new()) }
}

#[tokio::test]
async fn starts_in_a_later_epoch_even_if_every_node_is_slow() {
    for delay in [Duration::ZERO, MIN_START_TIMEOUT * 6 / 10] {
        let feed = create_feed_of_old_epoch(delay).await;
        let start = timeout(Duration::from_secs(60), feed.find_start()).await;
        assert_eq!(start.unwrap().1, Height(2), "delay {delay:?}");
    }
}

#[tokio::test]
async fn opens_the_feed_when_every_node_answers_after_600_ms() {
    let fixture = Fixture::default();
    let delay = Duration::from_millis(600);
    let reader = connect_to_mock(fixture.chain.clone(), delay, |_| Vec::new()).await;
    let mut feed = Feed { reader, ..create_feed(&fixture, BTreeMap::new()) };
    let opening = timeout(Duration::from_secs(30), feed.open_feed(None));
    assert!(opening.await.expect("no feed within 30 s").is_some());
}

/// Returns a feed whose nodes have block 1, and a round trip that exceeds `TIMEOUT`.
async fn create_distant_feed(fixture: &Fixture, feed_body: Vec<u8>) -> Feed {
    let status = encode_status(&fixture.chain, Height(1));
    let create_body =
        move |path: &str| if path == "/v1/status" { status.clone() } else { feed_body.clone() };
    let reader = connect_to_mock(fixture.chain.clone(), 2 * TIMEOUT, create_body).await;
    Feed { reader, ..create_feed(fixture, BTreeMap::new()) }
}

#[tokio::test]
async fn reads_a_frame_that_exceeds_the_initial_window_from_a_distant_node() {
    let fixture = Fixture::default();
    let frame = create_frame(&fixture, 250);
    assert!(frame.len() > INITIAL_WINDOW_BYTES);
    let mut feed = create_distant_feed(&fixture, frame).await;
    let following = async {
        while feed.next_height == Height(1) {
            let opened = feed.open_feed(None).await.unwrap();
            let _ = feed.follow_node(opened).await;
        }
    };
    timeout(Duration::from_secs(30), following).await.expect("no frame within 30 s");
}

#[tokio::test]
async fn finds_a_node_that_is_ahead_when_every_node_is_distant() {
    let mut feed = create_distant_feed(&Fixture::default(), Vec::new()).await;
    let opened = feed.open_feed(None).await.unwrap();
    let node = opened.node;
    assert!(feed.follow_node(opened).await.is_err());
    timeout(Duration::from_secs(30), feed.find_faster_node(node))
        .await
        .expect("no node within 30 s");
}

#[tokio::test]
async fn waits_for_a_late_frame_as_long_as_the_move_to_a_distant_node_would_take() {
    let fixture = Fixture::default();
    let (status, frame) = (encode_status(&fixture.chain, Height(1)), create_frame(&fixture, 50));
    let chain = || fixture.chain.clone();
    let slow_reader =
        connect_to_mock(chain(), Duration::from_secs(2), move |_| frame.clone()).await;
    let node = NodeId::new(Role::Producer, 0);
    let body = slow_reader.transport().send_request(node, "/v1/feed", None, Payload::None).await;
    let duration = Duration::from_secs(20);
    let reader = connect_to_mock(chain(), Duration::ZERO, move |_| status.clone()).await;
    let nodes = reader.transport().list_nodes(&FEED_ROLES, 0);
    let round_trips = nodes.into_iter().map(|node| (node, duration)).collect();
    let mut feed = Feed { reader, ..create_feed(&fixture, round_trips) };
    let _ = feed.follow_node(OpenFeed { node, body: body.unwrap(), duration }).await;
    assert_eq!(feed.next_height, Height(2));
}

#[tokio::test]
async fn a_long_round_trip_does_not_extend_the_timeout_between_frames() {
    let chain = Fixture::default().chain;
    let hour = Duration::from_secs(3_600);
    let keep_alive = FeedFrame::KeepAlive.encode_prefixed();
    assert!(INITIAL_WINDOW_BYTES.is_multiple_of(keep_alive.len()));
    let create_body = move |_: &str| keep_alive.repeat(INITIAL_WINDOW_BYTES);
    let reader = connect_to_mock(chain.clone(), 8 * TIMEOUT, create_body).await;
    let node = NodeId::new(Role::Producer, 0);
    let body = reader.transport().send_request(node, "/v1/feed", None, Payload::None).await;
    let result = FrameStream::new(body.unwrap(), reader.clone(), TIMEOUT, hour)
        .read_results(Height(1))
        .await;
    assert!(matches!(result, Err(NodeError::Timeout)));
}

#[tokio::test]
async fn reads_a_frame_whose_remainder_is_late_from_every_node() {
    let fixture = Fixture::default();
    let mut feed = create_distant_feed(&fixture, create_frame(&fixture, 250)).await;
    let opened = feed.open_feed(None).await.unwrap();
    let _ = feed.follow_node(OpenFeed { duration: Duration::ZERO, ..opened }).await;
    assert_eq!(feed.next_height, Height(2));
}

#[tokio::test]
async fn only_a_frame_beyond_the_initial_window_has_a_transfer_time() {
    let fixture = Fixture::default();
    let (small, large) = (create_frame(&fixture, 20), create_frame(&fixture, 250));
    // The second small frame is split by the end of the initial window.
    assert!((INITIAL_WINDOW_BYTES / 2..INITIAL_WINDOW_BYTES).contains(&small.len()));
    for (frame, is_timed) in [(small, false), (large, true)] {
        let body = frame.repeat(2);
        let reader = connect_to_mock(fixture.chain.clone(), TIMEOUT, move |_| body.clone()).await;
        let node = NodeId::new(Role::Producer, 0);
        let body = reader.transport().send_request(node, "/v1/feed", None, Payload::None).await;
        let mut stream = FrameStream::new(body.unwrap(), reader, REQUEST_TIMEOUT, REQUEST_TIMEOUT);
        for _ in 0..2 {
            stream.read_results(Height(1)).await.unwrap();
        }
        assert_eq!(stream.transfer_times.iter().any(|time| !time.is_zero()), is_timed);
    }
}

#[tokio::test]
async fn slow_first_probes_start_no_search_among_the_validators() {
    let fixture = Fixture::default();
    let round_trips = [(NodeId::new(Role::Producer, 0), Duration::from_millis(300))];
    let mut feed = create_feed(&fixture, round_trips.into());
    let status = encode_status(&fixture.chain, Height(1));
    let reader = connect_to_mock(fixture.chain, Duration::ZERO, move |_| status.clone()).await;
    feed.nearest.continue_search(&reader, &feed.nodes);
    assert!(feed.nearest.searched.is_empty());
    feed.nearest.distances_known_at = Instant::now();
    feed.nearest.continue_search(&reader, &feed.nodes);
    assert_eq!(feed.nearest.searched.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn pause_of_the_client_itself_does_not_count_as_silence() {
    for (pause_ms, expected) in [(0, false), (1_000, true)] {
        let reading = frames::limit_silence(TIMEOUT, sleep(Duration::from_millis(1_100)));
        let (result, ()) =
            tokio::join!(biased; reading, tokio::time::advance(Duration::from_millis(pause_ms)));
        assert_eq!(result.is_ok(), expected, "pause of {pause_ms} ms");
    }
}
