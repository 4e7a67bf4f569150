//! One hash chain per participant and UTC delivery day, over the participant's settlements.
//!
//! The state keeps the head of each chain for ever. A client proves the heads against a recent
//! `state_root` and recomputes them from plain rows, so a source cannot omit, add or alter a trade.

use std::collections::BTreeMap;
use std::iter;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::merkle::{
    LeafHasher, LeafKind, TrieEntry, compute_internal_digest, compute_root_from_path,
    compute_state_root, compute_trie_root, hash_leaf, hash_node,
};
use crate::{
    BlockHeader, DeliveryDay, Hash, Height, Name, ProofError, Salt, Timestamp, Trade, TradeDigests,
};

/// What a hash chain absorbs. The index of a variant is its tag in the binary encoding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub enum HeadEvent {
    /// The participant is the buyer or the seller of the trade with this `trade_digest`.
    Settlement(Hash),
}

/// The head of the hash chain of one participant and day. A day without events has none.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct DayHead {
    pub day: DeliveryDay,
    pub head: Hash,
    pub event_count: u64,
    /// The heights of the first and the last block with an event.
    pub first_height: Height,
    pub last_height: Height,
}

/// All events of one participant and day in one block, in order of execution.
#[derive(Debug, Clone, Copy, BorshSerialize)]
pub struct HeadLink<'a> {
    pub height: Height,
    pub timestamp: Timestamp,
    pub events: &'a [HeadEvent],
}

impl HeadLink<'_> {
    /// Returns the head of `day` after this link, given the `previous` one.
    pub fn extend_head(
        &self,
        hasher: &mut LeafHasher,
        day: DeliveryDay,
        previous: Option<&DayHead>,
    ) -> DayHead {
        let previous_head = previous.map_or(Hash::ZERO, |previous| previous.head);
        let previous_count = previous.map_or(0, |previous| previous.event_count);
        DayHead {
            day,
            head: hasher.hash_leaf(LeafKind::HeadLink, &(previous_head, self)),
            event_count: previous_count + self.events.len() as u64,
            first_height: previous.map_or(self.height, |previous| previous.first_height),
            last_height: self.height,
        }
    }
}

impl TrieEntry for DayHead {
    const BUCKET_SIZE: usize = 8;

    fn get_key(&self) -> u128 {
        self.day.0.into()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::DayHeads, &entries)
    }
}

/// Returns the leaf of a participant whose heads have the trie root `days_root`.
pub fn hash_member_heads(
    hasher: &mut LeafHasher,
    salt: Salt,
    participant_index: u32,
    participant: Name,
    days_root: Hash,
) -> Hash {
    hasher.hash_leaf(LeafKind::MemberHeads, &(salt, participant_index, participant, days_root))
}

/// Which settlements the heads cover, on a chain that may have started under earlier rules.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct HeadCoverage {
    /// The heads cover exactly the settlements from this height.
    pub first_height: Height,
    /// No trade of this day or a later one settled below `first_height`.
    pub first_complete_day: DeliveryDay,
}

impl HeadCoverage {
    /// `members_root` is the root of all participants' leaves.
    pub fn compute_heads_root(&self, members_root: Hash) -> Hash {
        hash_leaf(LeafKind::HeadCoverage, &(self, members_root))
    }

    /// Returns the state's `secret_digest`, given the root of all participants' leaves and the digest
    /// of the state that no client reads.
    pub fn compute_secret_digest(&self, members_root: Hash, hidden_digest: Hash) -> Hash {
        hash_node(&self.compute_heads_root(members_root), &hidden_digest)
    }
}

/// Ties all heads of one participant to a `state_root`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct HeadsProof {
    pub coverage: HeadCoverage,
    /// Ordered by day. A day that is not listed has no event.
    pub heads: Vec<DayHead>,
    pub salt: Salt,
    pub leaf_index: u32,
    /// The number of participants.
    pub leaf_count: u32,
    pub merkle_path: Vec<Hash>,
    pub accounts_root: Hash,
    pub directory_digest: Hash,
    pub settings_digest: Hash,
    /// The salted digest of the state that no client reads.
    pub hidden_digest: Hash,
}

impl HeadsProof {
    /// Checks `coverage`, and that `heads` are exactly those of `participant`, against the
    /// `state_root` of `header`, which the caller has proven final.
    pub fn verify(&self, header: &BlockHeader, participant: Name) -> Result<(), ProofError> {
        if let Some(pair) = self.heads.windows(2).find(|pair| pair[0].day >= pair[1].day) {
            let actual = pair[1].day.to_string();
            let expected = format!("a day after {}", pair[0].day);
            return Err(ProofError::WrongField { field: "day", actual, expected });
        }
        let hasher = &mut LeafHasher::default();
        let days_root = compute_trie_root(hasher, &self.heads);
        let leaf = hash_member_heads(hasher, self.salt, self.leaf_index, participant, days_root);
        let members_root =
            compute_root_from_path(self.leaf_count, self.leaf_index, leaf, &self.merkle_path)?;
        let secret_digest = self.coverage.compute_secret_digest(members_root, self.hidden_digest);
        let private_digest = hash_node(&self.settings_digest, &secret_digest);
        let internal_digest = compute_internal_digest(&self.directory_digest, &private_digest);
        let state_root = compute_state_root(&self.accounts_root, &internal_digest);
        ProofError::check_root("state_root", state_root, header.state_root)
    }

    pub fn find_head(&self, day: DeliveryDay) -> Option<&DayHead> {
        self.heads.binary_search_by_key(&day, |head| head.day).ok().map(|index| &self.heads[index])
    }
}

/// Recomputes the heads of one participant from its rows. The rows of each day must arrive in order
/// of execution, and those of different days may interleave.
#[derive(Debug, Default)]
pub struct HeadBuilder {
    days: BTreeMap<DeliveryDay, OpenChain>,
}

/// A hash chain whose last link may get further events.
#[derive(Debug, Default)]
struct OpenChain {
    previous: Option<DayHead>,
    height: Height,
    timestamp: Timestamp,
    events: Vec<HeadEvent>,
}

impl OpenChain {
    fn compute_head(&self, day: DeliveryDay) -> DayHead {
        let link =
            HeadLink { height: self.height, timestamp: self.timestamp, events: &self.events };
        link.extend_head(&mut LeafHasher::default(), day, self.previous.as_ref())
    }
}

impl HeadBuilder {
    /// Adds a trade of the participant that the block with `height` and `timestamp` has settled.
    pub fn add_settlement(&mut self, height: Height, timestamp: Timestamp, trade: &Trade) {
        let trade_digest = TradeDigests::new(iter::once(trade.to_ref())).trades[0];
        let day = DeliveryDay::containing(trade.delivery_start);
        self.add_event(height, timestamp, day, HeadEvent::Settlement(trade_digest));
    }

    pub fn add_event(
        &mut self,
        height: Height,
        timestamp: Timestamp,
        day: DeliveryDay,
        event: HeadEvent,
    ) {
        let chain = self.days.entry(day).or_default();
        if !chain.events.is_empty() && (chain.height, chain.timestamp) != (height, timestamp) {
            chain.previous = Some(chain.compute_head(day));
            chain.events.clear();
        }
        (chain.height, chain.timestamp) = (height, timestamp);
        chain.events.push(event);
    }

    /// Returns the heads, ordered by day.
    pub fn finish(self) -> Vec<DayHead> {
        self.days.iter().map(|(&day, chain)| chain.compute_head(day)).collect()
    }
}
