//! The genesis file: nodes, participants and parameters.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, ChainId, Epoch, Hash, Name, NodeId, NodePublicKeys, Price, PublicKey, Quantity, Role,
    Timestamp,
};

pub const GENESIS_FORMAT_VERSION: u32 = 1;
/// The number of ancestors whose sizes limit that of a block.
pub const RECENT_SIZE_COUNT: usize = 14;
pub const MAX_PARTICIPANT_COUNT: usize = 10_000;
pub const MAX_CREDIT_LIMIT: Amount = Amount(10i128.pow(30));

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub format_version: u32,
    /// Nodes accept fault injection only on a development network.
    pub development: bool,
    /// The start of slot 0.
    pub genesis_time_ms: Timestamp,
    pub parameters: Parameters,
    pub zones: Vec<Name>,
    pub participants: Vec<Participant>,
    pub auditors: Vec<Auditor>,
    pub operators: Vec<Operator>,
    /// The number of operators that must sign a transaction. It is 0 if there is no operator.
    pub operator_threshold: u32,
    pub leaders: Vec<GenesisNode>,
    pub producers: Vec<GenesisNode>,
    pub validators: Vec<GenesisNode>,
    pub archives: Vec<GenesisNode>,
    /// Moves nodes whose entry comes from a change of the nodes, while no chain runs. The chain id omits it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[borsh(skip)]
    pub moved_nodes: BTreeMap<NodeId, NodeMove>,
}

/// Replaces the addresses that the changes of the nodes have set for one node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeMove {
    /// The epoch of the chain at the time of the move. A change that starts a later epoch prevails.
    pub epoch: Epoch,
    pub address: String,
    pub api_url: String,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    pub block_interval_ms: u64,
    /// The one-way delay δ that the timers allow for.
    pub network_delay_ms: u64,
    /// The number of confirmations that a block may hold whatever its ancestors' sizes.
    pub base_block_size: u32,
    /// The number of confirmations that no block may exceed.
    pub max_block_size: u32,
    /// The largest absolute price.
    pub price_limit: Price,
    pub quantity_limit: Quantity,
    /// How long before `delivery_start` the gate closes.
    pub gate_closure_min: u32,
    /// How far ahead `delivery_start` may be.
    pub delivery_horizon_days: u32,
    /// The number of unmatched confirmations that one participant may have. Each counts once per
    /// started 40 bytes of its `trade_id`.
    pub pending_quota: u32,
    /// Ignored: the relay groups follow from the regions. The chain id omits it.
    #[borsh(skip)]
    pub relay_group_count: u16,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            block_interval_ms: 500,
            network_delay_ms: 50,
            base_block_size: 6_000,
            max_block_size: 500_000,
            price_limit: Price(999_900),
            quantity_limit: Quantity(1_000_000_000),
            gate_closure_min: 0,
            delivery_horizon_days: 7,
            pending_quota: 500_000,
            relay_group_count: 100,
        }
    }
}

impl Parameters {
    pub fn block_interval(&self) -> Duration {
        Duration::from_millis(self.block_interval_ms)
    }

    /// Returns the time after a slot's start at which the leader asks every producer for a block.
    /// A short interval or delay does not shorten it.
    pub fn get_producer_timeout(&self) -> Duration {
        Duration::from_millis(self.block_interval_ms.max(500) + 3 * self.network_delay_ms.max(50))
    }

    /// Returns the most confirmations that a block may hold, given the sizes of its nearest
    /// [`RECENT_SIZE_COUNT`] ancestors.
    pub fn get_block_size_limit(&self, recent_sizes: impl IntoIterator<Item = u32>) -> u32 {
        const MAX_GROWTH_FACTOR: u32 = 4;
        let largest_size = recent_sizes.into_iter().fold(0, u32::max);
        (MAX_GROWTH_FACTOR * largest_size).clamp(self.base_block_size, self.max_block_size)
    }

    pub fn network_delay(&self) -> Duration {
        Duration::from_millis(self.network_delay_ms)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Participant {
    pub name: Name,
    pub public_key: PublicKey,
    /// How far below zero the participant's cash balance may go.
    pub credit_limit: Amount,
    /// The participants that may confirm trades on this participant's behalf.
    pub agents: Vec<Name>,
}

/// A key whose tokens may read every participant's data.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Auditor {
    pub name: Name,
    pub public_key: PublicKey,
}

/// A key that signs the clearing house's transactions. It reads like an auditor's.
pub type Operator = Auditor;

/// A node's keys and addresses. The chain id omits the addresses, so a node can move.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisNode {
    /// `host:port` of the peer listener.
    #[borsh(skip)]
    pub address: String,
    /// The base URL of the HTTP API.
    #[borsh(skip)]
    pub api_url: String,
    pub keys: NodePublicKeys,
}

impl Genesis {
    pub fn compute_chain_id(&self) -> ChainId {
        // A build with other rules must not accept the peers, data or signatures of a regular one.
        let domain = if cfg!(feature = "short-quarter-hours") {
            "hinterland/genesis/short-quarter-hours"
        } else {
            "hinterland/genesis"
        };
        ChainId(Hash::of_value(domain, self).0)
    }

    pub fn get_nodes(&self, role: Role) -> &[GenesisNode] {
        match role {
            Role::Leader => &self.leaders,
            Role::Producer => &self.producers,
            Role::Validator => &self.validators,
            Role::Archive => &self.archives,
        }
    }

    /// Iterates over the leaders, producers, validators and archives, in that order.
    pub fn iter_nodes(&self) -> impl Iterator<Item = (NodeId, &GenesisNode)> {
        Role::ALL.into_iter().flat_map(|role| {
            (0..=u16::MAX).map(move |index| NodeId::new(role, index)).zip(self.get_nodes(role))
        })
    }

    /// Iterates over the auditors and the operators, who may read every participant's data.
    pub fn iter_readers(&self) -> impl Iterator<Item = &Auditor> {
        self.auditors.iter().chain(&self.operators)
    }
}
