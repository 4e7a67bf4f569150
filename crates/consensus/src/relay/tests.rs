use super::*;
use crate::tests::harness::*;

const fn validator(index: u16) -> NodeId {
    NodeId::new(Role::Validator, index)
}

struct TestLayer {
    layer: RelayLayer,
    inner: MockProtocol,
}

impl TestLayer {
    fn new(node: NodeId) -> Self {
        let inner = MockProtocol::default();
        let layer = RelayLayer::new(Box::new(inner.clone()), &create_setup(&RELAY_FIXTURE, node));
        Self { layer, inner }
    }

    /// Returns the messages that `event` makes the layer send.
    fn deliver_event(&mut self, event: Event) -> Vec<(Vec<NodeId>, Message)> {
        let actions = self.layer.handle_event(read_time(Duration::ZERO), event).actions;
        let get_message = |action| match action {
            Action::Send { recipients, message } => Some((recipients, message)),
            _ => None,
        };
        actions.into_iter().filter_map(get_message).collect()
    }

    fn output_action(&mut self, action: Action) -> Vec<(Vec<NodeId>, Message)> {
        self.inner.actions.lock().unwrap().push(action);
        self.deliver_event(Event::Tick)
    }

    /// Returns the relays and their message. `LEADER` gets `batches` directly.
    fn stream_batches(
        &mut self,
        indexes: &[u16],
        batches: &[Arc<Batch>],
    ) -> (Vec<NodeId>, RelayedBatches) {
        let recipients =
            [LEADER].into_iter().chain(indexes.iter().copied().map(validator)).collect();
        let message = Message::Batches(batches.to_vec());
        let sent = self.output_action(Action::Send { recipients, message: message.clone() });
        let [direct, (relays, Message::RelayedBatches(relayed))] = &sent[..] else {
            panic!("the layer has sent {sent:?}")
        };
        assert_eq!(*direct, (vec![LEADER], message));
        (relays.clone(), RelayedBatches::clone(relayed))
    }

    /// Returns the peers to which `relayed` is forwarded, and whether the protocol receives it.
    fn deliver_batches(&mut self, sender: NodeId, relayed: &RelayedBatches) -> (Vec<NodeId>, bool) {
        let message = Message::RelayedBatches(relayed.clone().into());
        let sent = self.deliver_event(Event::MessageReceived { sender, message });
        let received = self.inner.received.lock().unwrap().pop();
        let is_received = received == Some(Message::Batches(relayed.batches.clone()));
        (sent.into_iter().flat_map(|(recipients, _)| recipients).collect(), is_received)
    }

    fn finalize_height(&mut self, height: u64, voters: &[u16]) {
        let mut certificate = create_genesis_qc();
        certificate.votes.signers =
            SignerSet::new(&RELAY_FIXTURE.chain, voters.iter().copied().map(ValidatorIndex));
        let headers =
            vec![BlockHeader { height: Height(height), ..build_block(0).header().clone() }];
        self.output_action(Action::Execute(Task::Finalize(FinalityProof { certificate, headers })));
    }
}

fn create_batch(trade_count: usize) -> Arc<Batch> {
    let trades =
        (0..trade_count).map(|index| FIXTURE.create_trade(&format!("trade-{index}"), 0, 1));
    FIXTURE.sign_batch(testing::get_utility_name(0), Slot(9), trades.collect())
}

fn create_message(batches: &[Arc<Batch>]) -> RelayedBatches {
    TestLayer::new(PRODUCER).stream_batches(&[0], batches).1
}

#[test]
fn connected_members_of_each_group_relay_in_turn_and_voters_first() {
    let (mut producer, batches) = (TestLayer::new(PRODUCER), [create_batch(1)]);
    let list_relays = |producer: &mut TestLayer| {
        let (relays, _) = producer.stream_batches(&[0, 3, 4, 6], &batches);
        relays.iter().map(|relay| relay.index).collect::<Vec<_>>()
    };
    assert_eq!([(); 3].map(|()| list_relays(&mut producer)), [[3, 4], [6, 4], [0, 4]]);
    producer.finalize_height(1, &[0, 1, 6]);
    assert_eq!([(); 3].map(|()| list_relays(&mut producer)), [[0, 4], [6, 4], [0, 4]]);
}

#[test]
fn answer_to_one_peer_is_not_relayed() {
    let (recipients, message) = (vec![VALIDATOR], Message::Batches(vec![create_batch(1)]));
    let action = Action::Send { recipients: recipients.clone(), message: message.clone() };
    assert_eq!(TestLayer::new(PRODUCER).output_action(action), [(recipients, message)]);
}

#[test]
fn only_a_validator_forwards_and_only_what_it_has_from_the_source() {
    let (mut member, relayed) = (TestLayer::new(validator(4)), create_message(&[create_batch(1)]));
    assert_eq!(
        member.deliver_batches(PRODUCER, &relayed),
        (vec![validator(1), validator(7)], true)
    );
    assert_eq!(member.deliver_batches(validator(1), &relayed), (vec![], true));
    assert_eq!(TestLayer::new(LEADER).deliver_batches(PRODUCER, &relayed), (vec![], false));
}

#[test]
fn altered_message_is_dropped() {
    let relayed = create_message(&[create_batch(1), create_batch(2)]);
    let alterations: [fn(&mut RelayedBatches); 5] = [
        |relayed| relayed.source = ProducerIndex(1),
        |relayed| relayed.source = ProducerIndex(u16::MAX),
        |relayed| relayed.finalized_height = Height(u64::MAX),
        |relayed| relayed.batches.truncate(1),
        |relayed| {
            relayed.batches[0] = Batch::new(relayed.batches[0].to_content(), Signature::ZERO).into()
        },
    ];
    for alter_message in alterations {
        let mut altered = relayed.clone();
        alter_message(&mut altered);
        let outcome = TestLayer::new(VALIDATOR).deliver_batches(validator(3), &altered);
        assert_eq!(outcome, (vec![], false), "{altered:?}");
    }
}

#[test]
fn message_is_dropped_once_more_than_8_further_blocks_are_final() {
    let (mut member, relayed) = (TestLayer::new(VALIDATOR), create_message(&[create_batch(1)]));
    for (height, expected) in [(8, true), (9, false)] {
        member.finalize_height(height, &[]);
        assert_eq!(
            member.deliver_batches(validator(3), &relayed).1,
            expected,
            "height is {height}"
        );
    }
}

#[test]
fn oversized_message_is_not_forwarded() {
    let batch = create_batch(MAX_BATCH_CONFIRMATIONS);
    let batch_count = 2 * MAX_STREAM_MESSAGE_BYTES / batch.encoded_length();
    let relayed = create_message(&vec![batch; batch_count]);
    assert_eq!(TestLayer::new(VALIDATOR).deliver_batches(PRODUCER, &relayed), (vec![], false));
}
