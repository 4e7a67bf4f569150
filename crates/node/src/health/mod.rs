//! Finds out which nodes work and whose clock is wrong, beside the protocol.
//!
//! Leaders and producers connect to every node, so they are the *observers*. Each node sends each
//! observer a heartbeat every second, and the reply carries that observer's `ClusterHealth` of all nodes. A
//! node diagnoses the network from the median of the `ClusterHealth` reports. See `journal/protocol/diagnosis.md`.

mod clock;
mod cluster_health;
mod empty_blocks;
mod heartbeat;
mod local;
mod monitor;
mod objects;
mod peers;
mod problems;
mod system_clock;

use hinterland_types::{NodeId, Role};

pub(crate) use self::heartbeat::Heartbeat;
pub(crate) use self::local::{Disk, HistoryHealth, LocalHealth};
pub(crate) use self::monitor::{Monitor, PeerEvent};
pub(crate) use self::system_clock::SYSTEM_CLOCK;
pub(crate) use objects::ObjectTask;

pub(crate) fn is_observer(node: NodeId) -> bool {
    matches!(node.role, Role::Leader | Role::Producer)
}
