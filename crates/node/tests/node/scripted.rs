//! A node whose protocol passes its events to the test, and outputs the test's actions.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use hinterland_consensus::{Action, Event, NodeSetup, Output, Protocol, Time};
use hinterland_node::NodeConfig;
use hinterland_types::{Height, NodeState, NodeStatus, Term};

use crate::harness::{RunningNode, TIMEOUT, TestNetwork};

const POLL_INTERVAL: Duration = Duration::from_millis(2);

struct ScriptedProtocol {
    status: NodeStatus,
    events: Sender<Event>,
    actions: Receiver<Action>,
}

impl Protocol for ScriptedProtocol {
    fn has_recovery_quorum(&self) -> bool {
        true
    }

    fn get_data_statistics(&self) -> hinterland_dissemination::Statistics {
        Default::default()
    }

    fn handle_event(&mut self, now: Time, event: Event) -> Output {
        if !matches!(event, Event::Tick) {
            let _ = self.events.send(event);
        }
        let wake_at = Some(now.monotonic + POLL_INTERVAL);
        Output { actions: self.actions.try_iter().collect(), wake_at }
    }

    fn get_status(&self, _now: Time) -> NodeStatus {
        self.status.clone()
    }
}

pub struct ScriptedNode {
    pub setup: NodeSetup,
    pub running: RunningNode,
    events: Receiver<Event>,
    actions: Sender<Action>,
}

impl ScriptedNode {
    pub fn start(network: &TestNetwork, config: NodeConfig) -> Self {
        let (event_sender, events) = mpsc::channel();
        let (actions, action_receiver) = mpsc::channel();
        let (setup_sender, setups) = mpsc::channel();
        let status = NodeStatus {
            name: config.node,
            role: config.node.role,
            state: NodeState::Active,
            term: Term(0),
            leader: network.fixture.chain.get_leader(Term(0)),
            finalized_height: Height(0),
            known_height: Height(0),
            certified_height: Height(0),
        };
        let protocol = ScriptedProtocol { status, events: event_sender, actions: action_receiver };
        let running = network.start_node(config, move |setup, _, _| {
            setup_sender.send(setup).unwrap();
            Ok(Box::new(protocol) as Box<dyn Protocol>)
        });
        let setup = setups.recv_timeout(TIMEOUT).unwrap();
        let deadline = Instant::now() + TIMEOUT;
        while !network.send_request(setup.node, "/v1/status", &[]).1.contains("active") {
            assert!(Instant::now() < deadline, "{} is not active within TIMEOUT", setup.node);
            std::thread::sleep(POLL_INTERVAL);
        }
        Self { setup, running, events, actions }
    }

    pub fn output_action(&self, action: Action) {
        self.actions.send(action).unwrap();
    }

    /// Skips events until `select_event` returns a value.
    #[track_caller]
    pub fn wait_for_event<T>(&self, select_event: impl Fn(Event) -> Option<T>) -> T {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let timeout = deadline.saturating_duration_since(Instant::now());
            if let Some(value) = select_event(self.events.recv_timeout(timeout).unwrap()) {
                return value;
            }
        }
    }
}

/// Waits for the first event of `$node` that matches `$pattern`, and returns `$value`.
macro_rules! expect_event {
    ($node:expr, $pattern:pat => $value:expr) => {
        $node.wait_for_event(|event| if let $pattern = event { Some($value) } else { None })
    };
}
pub(crate) use expect_event;
