//! The rules that a genesis file satisfies. Those on nodes also apply to every later epoch.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::{
    ChainId, CompressedSignature, GENESIS_FORMAT_VERSION, Genesis, GenesisNode,
    MAX_BATCH_CONFIRMATIONS, MAX_BLOCK_CONFIRMATIONS, MAX_CREDIT_LIMIT, MAX_OPERATOR_COUNT,
    MAX_PARTICIPANT_COUNT, MAX_ZONE_COUNT, Name, NodeId, NodePublicKeys, Parameters, Participant,
    Price, PublicKey, Quantity, Role, VotingPublicKey,
};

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

pub(crate) fn check_network_delay(network_delay_ms: u64) -> Result<(), GenesisError> {
    check_range("network_delay_ms", network_delay_ms, 1..=5_000)
}

pub(crate) fn check_price_limit(price_limit: Price) -> Result<(), GenesisError> {
    check_range("price_limit in hundredths", price_limit.0, 0..=10i128.pow(12))
}

pub(crate) fn check_risk_price(risk_price: Price) -> Result<(), GenesisError> {
    check_range("risk_price in hundredths", risk_price.0, 0..=10i128.pow(12))
}

pub(crate) fn check_quantity_limit(quantity_limit: Quantity) -> Result<(), GenesisError> {
    check_range("quantity_limit in kWh", quantity_limit.0, 1..=10i128.pow(10))
}

pub(crate) fn check_pending_quota(pending_quota: u32) -> Result<(), GenesisError> {
    check_range("pending_quota", pending_quota, 1..=u32::MAX.into())
}

impl Parameters {
    fn validate(&self) -> Result<(), GenesisError> {
        let base_block_size = i128::from(self.base_block_size);
        let batch_size = MAX_BATCH_CONFIRMATIONS as i128;
        let max_size = MAX_BLOCK_CONFIRMATIONS.into();
        check_range("block_interval_ms", self.block_interval_ms, 10..=60_000)?;
        check_network_delay(self.network_delay_ms)?;
        check_range("base_block_size", base_block_size, batch_size..=max_size)?;
        check_range("max_block_size", self.max_block_size, base_block_size..=max_size)?;
        check_price_limit(self.price_limit)?;
        check_quantity_limit(self.quantity_limit)?;
        check_range("gate_closure_min", self.gate_closure_min, 0..=24 * 60)?;
        check_range("delivery_horizon_days", self.delivery_horizon_days, 1..=366)?;
        check_range("relay_group_count", self.relay_group_count, 1..=u16::MAX.into())?;
        check_pending_quota(self.pending_quota)
    }
}

impl Genesis {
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
        check_range("the number of operators", operator_count, 0..=MAX_OPERATOR_COUNT as i128)?;
        let threshold_range = operator_count.min(1)..=operator_count;
        check_range("operator_threshold", self.operator_threshold, threshold_range)?;
        check_range("the number of zones", self.zones.len() as u64, 1..=MAX_ZONE_COUNT as i128)?;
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
            keys.iter_signing_keys().try_for_each(|key| insert_key(&node, &key.0))?;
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
        self.iter_nodes().try_for_each(|(id, node)| {
            verify_possession(id, &node.keys, VotingPublicKey::verify_possession)
        })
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
    keys.iter_signing_keys().try_for_each(reject_small_order_key)
}

pub(crate) fn verify_possession(
    node: NodeId,
    keys: &NodePublicKeys,
    is_valid: impl Fn(&VotingPublicKey, &CompressedSignature) -> bool,
) -> Result<(), GenesisError> {
    match keys.voting_key.zip(keys.proof_of_possession) {
        Some((key, proof)) if !is_valid(&key, &proof) => {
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
