//! A producer's queue when a participant's key is rotated.

use std::sync::Arc;

use hinterland_types::testing::get_utility_name;

use super::harness::*;

#[test]
fn rotation_replaces_queued_batches_and_penalizes_no_peer() {
    let mut producer = TestNode::start_recovered(PRODUCER);
    let (peer, key) = (NodeId::new(Role::Producer, 1), SigningKey::from(Hash([1; 32])));
    let sign_batch = |trade_id| {
        FIXTURE.sign_batch(get_utility_name(0), Slot(9), vec![FIXTURE.create_trade(trade_id, 0, 1)])
    };
    let (queued, late) = (sign_batch("queued"), sign_batch("late"));
    producer.deliver_message(peer, Message::Batches(vec![queued.clone()]));

    let mut state = FIXTURE.chain.genesis_directory().state().clone();
    state.participants[0].public_key = key.public_key();
    let directory = Arc::new(Directory::from_state(FIXTURE.chain.genesis(), state));
    producer.deliver_event(Event::Published { height: Height(0), directory });
    let signed_again = Arc::new(Batch::sign(&FIXTURE.chain, &key, queued.to_content()));
    producer.deliver_message(peer, Message::Batches(vec![late]));
    producer.deliver_message(peer, Message::Batches(vec![signed_again.clone()]));

    let (slot, parent) = (producer.get_current_slot(), FIXTURE.chain.genesis_block());
    let request = BuildRequest { term: Term(0), slot, parent, size_limit: 1_000 };
    let actions = producer.list_actions(Event::MessageReceived {
        sender: LEADER,
        message: Message::BuildRequest(request),
    });
    let candidates = actions.into_iter().find_map(|action| match action {
        Action::Execute(Task::Build { candidates, .. }) => Some(candidates),
        _ => None,
    });
    assert_eq!(candidates, Some(vec![signed_again]));
}
