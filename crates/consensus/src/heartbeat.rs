//! The leader's heartbeat in a large network, where relays pass it on.

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Chain, Epoch, Nonce, Signable, Signature, Term};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeartbeatData {
    pub epoch: Epoch,
    pub term: Term,
    /// As in [`crate::Message::LeaderHeartbeat`].
    pub handback_term: Option<Term>,
    /// Different at every start of the leader, so that a relay cannot replay those of an earlier one.
    pub nonce: Nonce,
    /// The leader's monotonic clock.
    pub sent_at_ms: u64,
}

impl Signable for HeartbeatData {
    const DOMAIN: &'static str = "hinterland/heartbeat";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedHeartbeat {
    pub data: HeartbeatData,
    /// By the `leader_key` of the term's leader.
    pub signature: Signature,
}

impl SignedHeartbeat {
    pub fn verify(&self, chain: &Chain) -> bool {
        chain.verify(chain.get_leader_key(self.data.term), &self.data, self.signature)
    }
}
