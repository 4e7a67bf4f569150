//! The genesis file: nodes, participants and parameters.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, ChainId, Hash, MAX_BATCH_CONFIRMATIONS, Name, NodeId, NodePublicKeys, Price, PublicKey,
    Quantity, QuarterHour, Role, Timestamp,
};

pub const GENESIS_FORMAT_VERSION: u32 = 1;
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
    /// The number of unmatched confirmations that one participant may have.
    pub pending_quota: u32,
    /// The number of validators to which a producer sends a batch itself. They relay it to any
    /// others. The chain id omits it, as it omits the addresses.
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

    pub fn network_delay(&self) -> Duration {
        Duration::from_millis(self.network_delay_ms)
    }

    /// Returns the first block timestamp at which a trade for `delivery_start` is refused.
    pub fn get_gate_closure(&self, delivery_start: QuarterHour) -> Timestamp {
        Timestamp(
            delivery_start.start().0.saturating_sub(u64::from(self.gate_closure_min) * 60_000),
        )
    }

    fn validate(&self) -> Result<(), GenesisError> {
        let base_block_size = i128::from(self.base_block_size);
        let batch_size = MAX_BATCH_CONFIRMATIONS as i128;
        check_range("block_interval_ms", self.block_interval_ms, 10..=60_000)?;
        check_range("network_delay_ms", self.network_delay_ms, 1..=5_000)?;
        check_range("base_block_size", base_block_size, batch_size..=1_000_000)?;
        check_range("max_block_size", self.max_block_size, base_block_size..=1_000_000)?;
        check_range("price_limit in hundredths", self.price_limit.0, 0..=10i128.pow(12))?;
        check_range("quantity_limit in kWh", self.quantity_limit.0, 1..=10i128.pow(10))?;
        check_range("gate_closure_min", self.gate_closure_min, 0..=24 * 60)?;
        check_range("delivery_horizon_days", self.delivery_horizon_days, 1..=366)?;
        check_range("relay_group_count", self.relay_group_count, 1..=u16::MAX.into())?;
        check_range("pending_quota", self.pending_quota, 1..=u32::MAX.into())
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

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("{field} is {value}; it must be in {range:?}")]
    OutOfRange { field: &'static str, value: i128, range: RangeInclusive<i128> },
    #[error("{node} does not have exactly the keys of its role")]
    WrongKeys { node: NodeId },
    #[error("the key {key} of {owner} appears twice")]
    DuplicateKey { owner: String, key: String },
    #[error("the key {key} has small order, so anyone can sign under it")]
    SmallOrderKey { key: PublicKey },
    #[error("the name {name} appears twice")]
    DuplicateName { name: Name },
    #[error("agent {agent} of {participant} is not a participant")]
    UnknownAgent { participant: Name, agent: Name },
    #[error("development is false, which a build with short-quarter-hours does not support")]
    ShortQuarterHours,
    #[error("a voting_key is not a point of the curve")]
    MalformedVotingKey,
    #[error("proof_of_possession of {node} does not verify under its voting_key")]
    InvalidProofOfPossession { node: NodeId },
    #[error("the genesis file has chain_id {actual}; expected {expected}")]
    WrongChainId { actual: ChainId, expected: ChainId },
}

fn check_range(
    field: &'static str,
    value: impl Into<i128>,
    range: RangeInclusive<i128>,
) -> Result<(), GenesisError> {
    let value = value.into();
    if range.contains(&value) {
        Ok(())
    } else {
        Err(GenesisError::OutOfRange { field, value, range })
    }
}

impl Genesis {
    pub fn compute_chain_id(&self) -> ChainId {
        ChainId(Hash::of_value("hinterland/genesis", self).0)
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

    /// Checks everything except the proofs of possession.
    pub(crate) fn validate_structure(&self) -> Result<(), GenesisError> {
        check_range("format_version", self.format_version, 1..=GENESIS_FORMAT_VERSION.into())?;
        if cfg!(feature = "short-quarter-hours") && !self.development {
            return Err(GenesisError::ShortQuarterHours);
        }
        check_node_counts(|role| self.get_nodes(role).len())?;
        let participant_range = 2..=MAX_PARTICIPANT_COUNT as i128;
        check_range(
            "the number of participants",
            self.participants.len() as u64,
            participant_range,
        )?;
        let operator_count = self.operators.len() as i128;
        check_range("the number of operators", operator_count, 0..=100)?;
        let threshold_range = operator_count.min(1)..=operator_count;
        check_range("operator_threshold", self.operator_threshold, threshold_range)?;
        check_range("the number of zones", self.zones.len() as u64, 1..=1_000)?;
        self.parameters.validate()?;
        self.validate_members()?;
        self.validate_keys(self.iter_nodes())
    }

    fn validate_members(&self) -> Result<(), GenesisError> {
        let participants = self.participants.iter().map(|participant| participant.name);
        let readers = self.iter_readers().map(|reader| reader.name);
        collect_unique_names(self.zones.iter().copied())?;
        collect_unique_names(participants.clone().chain(readers))?;
        let names = collect_unique_names(participants)?;
        for Participant { name, credit_limit, agents, .. } in &self.participants {
            check_range(
                "credit_limit in units of 0.00001",
                credit_limit.0,
                0..=MAX_CREDIT_LIMIT.0,
            )?;
            if let Some(&agent) = agents.iter().find(|agent| !names.contains(agent)) {
                return Err(GenesisError::UnknownAgent { participant: *name, agent });
            }
        }
        Ok(())
    }

    /// Checks that `nodes` have the keys of their roles, and share none with each other or a member.
    pub(crate) fn validate_keys<'a>(
        &self,
        nodes: impl Iterator<Item = (NodeId, &'a GenesisNode)>,
    ) -> Result<(), GenesisError> {
        let mut known_keys = BTreeSet::new();
        let mut insert_key = |owner: &dyn ToString, key: &[u8]| {
            if known_keys.insert(key.to_vec()) {
                return Ok(());
            }
            Err(GenesisError::DuplicateKey { owner: owner.to_string(), key: hex::encode(key) })
        };
        for (node, GenesisNode { keys, .. }) in nodes {
            let has_keys_of_role = keys.voting_key.is_some() == (node.role == Role::Validator)
                && keys.proof_of_possession.is_some() == keys.voting_key.is_some()
                && keys.producer_key.is_some() == (node.role == Role::Producer)
                && keys.leader_key.is_some() == matches!(node.role, Role::Producer | Role::Leader);
            if !has_keys_of_role {
                return Err(GenesisError::WrongKeys { node });
            }
            let signing_keys = [Some(keys.network_key), keys.producer_key, keys.leader_key];
            signing_keys.iter().flatten().try_for_each(|key| insert_key(&node, &key.0))?;
            keys.voting_key.iter().try_for_each(|key| insert_key(&node, &key.0))?;
        }
        self.participants.iter().try_for_each(|p| insert_key(&p.name, &p.public_key.0))?;
        self.iter_readers().try_for_each(|r| insert_key(&r.name, &r.public_key.0))
    }

    pub(crate) fn reject_small_order_keys(&self) -> Result<(), GenesisError> {
        self.iter_nodes().try_for_each(|(_, node)| reject_small_order_node_keys(&node.keys))?;
        let participant_keys = self.participants.iter().map(|participant| participant.public_key);
        let reader_keys = self.iter_readers().map(|reader| reader.public_key);
        participant_keys.chain(reader_keys).try_for_each(reject_small_order_key)
    }

    pub(crate) fn verify_proofs_of_possession(&self) -> Result<(), GenesisError> {
        self.iter_nodes().try_for_each(|(id, node)| verify_possession(id, &node.keys))
    }
}

pub(crate) fn check_node_counts(count_nodes: impl Fn(Role) -> usize) -> Result<(), GenesisError> {
    check_range("the number of validators", count_nodes(Role::Validator) as u64, 1..=10_000)?;
    check_range("the number of producers", count_nodes(Role::Producer) as u64, 1..=100)?;
    check_range("the number of leaders", count_nodes(Role::Leader) as u64, 1..=100)?;
    check_range("the number of archives", count_nodes(Role::Archive) as u64, 0..=100)
}

fn reject_small_order_key(key: PublicKey) -> Result<(), GenesisError> {
    if key.has_small_order() { Err(GenesisError::SmallOrderKey { key }) } else { Ok(()) }
}

pub(crate) fn reject_small_order_node_keys(keys: &NodePublicKeys) -> Result<(), GenesisError> {
    let signing_keys = [Some(keys.network_key), keys.producer_key, keys.leader_key];
    signing_keys.into_iter().flatten().try_for_each(reject_small_order_key)
}

pub(crate) fn verify_possession(node: NodeId, keys: &NodePublicKeys) -> Result<(), GenesisError> {
    match keys.voting_key.zip(keys.proof_of_possession) {
        Some((key, proof)) if !key.verify_possession(&proof) => {
            Err(GenesisError::InvalidProofOfPossession { node })
        }
        _ => Ok(()),
    }
}

fn collect_unique_names(names: impl Iterator<Item = Name>) -> Result<BTreeSet<Name>, GenesisError> {
    let mut unique_names = BTreeSet::new();
    for name in names {
        if !unique_names.insert(name) {
            return Err(GenesisError::DuplicateName { name });
        }
    }
    Ok(unique_names)
}
