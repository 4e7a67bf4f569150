//! The message that nodes exchange about their health.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_api_types::{ProblemKind, Unavailability};
use hinterland_network::{Bytes, Lane};
use hinterland_types::{Timestamp, encode};

use super::cluster_health::ClusterHealth;

/// The first byte of a heartbeat's frame. No variant of the protocol's messages has this index.
const FRAME_TAG: u8 = u8::MAX;

/// What a node states about itself.
#[derive(Debug, Default, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct SelfReport {
    /// Random, and different at every start.
    pub process_id: u64,
    pub unavailability: Option<Unavailability>,
    pub warnings: BTreeSet<ProblemKind>,
    /// From an observer: how far its system clock is ahead of the validators' median.
    pub clock_offset_ms: Option<i64>,
    /// From an observer: how far its system clock is ahead of the time that f + 1 validators have reached.
    pub reached_time_offset_ms: Option<i64>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Heartbeat {
    pub(super) report: SelfReport,
    pub(super) system_time: Timestamp,
    /// The sender's monotonic clock.
    pub(super) sent_at_ms: i64,
    /// `sent_at_ms` of the recipient's latest heartbeat, plus the time since that one arrived.
    pub(super) echo_ms: Option<i64>,
    /// The version of the recipient's `ClusterHealth` that the sender holds.
    pub(super) held_cluster_health_version: Option<u64>,
    /// An observer's `ClusterHealth` and its version, unless the recipient holds it.
    pub(super) cluster_health: Option<(u64, Arc<ClusterHealth>)>,
}

impl Heartbeat {
    pub(super) fn encode_frame(&self) -> Bytes {
        encode(&(FRAME_TAG, self)).into()
    }

    /// Returns `None` if `frame` is not a well-formed heartbeat on the control lane.
    pub fn decode_frame(lane: Lane, frame: &[u8]) -> Option<Self> {
        let body = frame.strip_prefix(&[FRAME_TAG]).filter(|_| lane == Lane::Control)?;
        borsh::from_slice(body).ok()
    }
}
