use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name};
use hinterland_types::{Batch, BatchContent, Slot};

use super::*;
use crate::dispatcher::tests::harness::{create_ledger, finalize_results};
use crate::{ClientOptions, Credentials};

fn create_feed(fixture: &Fixture, round_trips: BTreeMap<NodeId, Duration>) -> Feed {
    let nodes = [Role::Producer, Role::Validator].map(|role| fixture.chain.iter_node_ids(role));
    let endpoints = nodes.into_iter().flatten().map(|node| (node, "http://unused.invalid".into()));
    let options = ClientOptions { endpoints: endpoints.collect(), ..Default::default() };
    let reader = ChainReader::new(fixture.chain.clone(), Credentials::Anonymous, &options).unwrap();
    let (round_trips, sender) = (watch::Sender::new(round_trips), mpsc::channel(1).0);
    let feed = Feed::new(reader, get_utility_name(0), Session::new(), round_trips, sender);
    Feed { next_height: Height(1), ..feed }
}

#[tokio::test]
async fn refuses_a_frame_without_other_results_after_a_pending_confirmation() {
    let fixture = Fixture::default();
    let (mut feed, mut ledger) = (create_feed(&fixture, BTreeMap::new()), create_ledger(&fixture));
    let (signer, session) = (feed.participant, feed.session.clone());
    let trades = vec![fixture.create_trade("a", 0, 1)];
    let content =
        BatchContent { signer, nonce: session.create_nonce(), expiry_slot: Slot(9), trades };
    let batch = Batch::sign(&fixture.chain, &fixture.member_keys[&signer], content);
    session.insert_batch(batch.clone());
    for (slot, batches, expected) in
        [(1, vec![], true), (2, vec![batch.into()], true), (3, vec![], false)]
    {
        let subject = (signer, session.id, false);
        let results = finalize_results(&fixture, &mut ledger, (Slot(slot), 0), &batches, subject);
        assert_eq!(feed.accept_results(results.into()).await.is_ok(), expected, "slot {slot}");
    }
}

#[tokio::test]
async fn moves_to_a_near_producer_at_most_once_per_interval() {
    let get_producer = |index| NodeId::new(Role::Producer, index);
    let round_trips = (0..).map(get_producer).zip([80, 6, 2].map(Duration::from_millis));
    let config = FixtureConfig { producer_count: 4, ..Default::default() };
    let mut feed = create_feed(&Fixture::new(&config), round_trips.collect());
    let moves = [0, 1, 2, 3].map(|index| feed.find_nearer_node(get_producer(index)));
    assert_eq!(moves, [Some(1), None, None, Some(1)]);
    feed.next_move_at = Instant::now() + Duration::from_secs(3_600);
    assert_eq!(feed.find_nearer_node(get_producer(0)), None);
}
