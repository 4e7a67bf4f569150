//! Sends the heartbeats of one term to the validators.
//!
//! In a large network one validator of each group relays them. A validator also gets them directly at the
//! start of the term, after it connects, and after it asks. See `journal/data-path/relayed-heartbeats.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{NodeId, Nonce, RelayGroup, Role, SigningKey, Term};

use crate::context::{Context, Ticker};
use crate::{HeartbeatData, Instant, Message, SignedHeartbeat};

/// How long a validator gets direct heartbeats after it asks.
const DIRECT_DURATION: Duration = Duration::from_secs(1);
/// How long one validator relays for its group. A connection with steady traffic repairs a loss sooner.
const RELAY_TURN_MS: u64 = 4_000;

#[derive(Default)]
pub(crate) struct HeartbeatSender {
    ticker: Ticker,
    latest: Option<Arc<SignedHeartbeat>>,
    /// The validators that get direct heartbeats, and until when.
    direct_recipients: BTreeMap<NodeId, Instant>,
}

impl HeartbeatSender {
    pub fn poll_tick(&mut self, context: &mut Context) -> bool {
        self.ticker.poll_tick(context, context.timing.heartbeat_interval)
    }

    pub fn send_heartbeat(
        &mut self,
        context: &mut Context,
        (leader_key, nonce): (&SigningKey, Nonce),
        term: Term,
        handback_term: Option<Term>,
    ) {
        if context.timing.heartbeat_request_delay.is_none() {
            self.latest = None;
            return context
                .send_to_role(Role::Validator, Message::LeaderHeartbeat { term, handback_term });
        }
        let now = context.now.monotonic;
        let (epoch, sent_at_ms) = (context.chain.epoch(), now.0.as_millis() as u64);
        let data = HeartbeatData { epoch, term, handback_term, nonce, sent_at_ms };
        let heartbeat =
            Arc::new(SignedHeartbeat { signature: context.chain.sign(leader_key, &data), data });
        if self.latest.replace(heartbeat.clone()).is_none() {
            let validators = context.chain.iter_node_ids(Role::Validator);
            self.direct_recipients.extend(validators.map(|node| (node, now + DIRECT_DURATION)));
        }
        self.direct_recipients.retain(|_, expiry| now < *expiry);
        let groups = context.topology.groups().iter();
        let relays =
            Vec::from_iter(groups.filter_map(|group| select_relay(context, group, sent_at_ms)));
        let create_message =
            |must_relay| Message::SignedHeartbeat { heartbeat: heartbeat.clone(), must_relay };
        context.multicast(relays, create_message(true));
        context.multicast(self.direct_recipients.keys().copied(), create_message(false));
    }

    /// Sends direct heartbeats to `validator` from now on, for `DIRECT_DURATION`.
    pub fn add_direct_recipient(&mut self, context: &mut Context, validator: NodeId) {
        let expiry = context.now.monotonic + DIRECT_DURATION;
        if let Some(heartbeat) = self.latest.clone()
            && self.direct_recipients.insert(validator, expiry).is_none()
        {
            context.send(validator, Message::SignedHeartbeat { heartbeat, must_relay: false });
        }
    }
}

/// Each group starts at another index, because the members of a row tend to share an operator.
fn select_relay(context: &Context, group: &RelayGroup, now_ms: u64) -> Option<NodeId> {
    let count = group.validators.len();
    let turn = (now_ms / RELAY_TURN_MS) as usize + usize::from(group.validators.first()?.index);
    let mut candidates = group.validators.iter().copied().cycle().skip(turn % count).take(count);
    candidates.find(|&validator| context.is_reachable(validator))
}
