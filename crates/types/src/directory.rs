//! Participants, auditors, operators and zones by name. Transactions change the directory, so each
//! height has its own.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::merkle::hash_node;
use crate::merkle::{compute_internal_digest, compute_state_root};
use crate::{
    Auditor, Authority, BlockHeader, DateTime, Genesis, Hash, Height, Name, ProofError, PublicKey,
    QuarterHour, Setting, Settings,
};

/// The number of `agents` at which a participant can authorise no other.
pub const MAX_AGENT_COUNT: usize = 100;

/// The public data of a participant.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct DirectoryEntry {
    pub name: Name,
    pub public_key: PublicKey,
    /// The participant's feed starts at the next height.
    pub admission_height: Height,
    pub is_suspended: bool,
    /// The participants that may confirm trades on this participant's behalf.
    pub agents: Vec<Name>,
    /// Their batches stay valid, so that a revocation does not block other participants' trades.
    /// Each is a participant and is listed once, which bounds the list.
    pub revoked_agents: Vec<Name>,
}

impl DirectoryEntry {
    pub fn new(name: Name, public_key: PublicKey, admission_height: Height) -> Self {
        Self {
            name,
            public_key,
            admission_height,
            is_suspended: false,
            agents: Default::default(),
            revoked_agents: Default::default(),
        }
    }

    pub fn has_ever_authorised(&self, agent: Name) -> bool {
        self.agents.contains(&agent) || self.revoked_agents.contains(&agent)
    }
}

/// No gate of `first_delivery` or of a later delivery closes before `closes_at`.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct GateExtension {
    pub first_delivery: QuarterHour,
    pub closes_at: DateTime,
}

/// The participants and the gate extensions. They are under `state_root`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct DirectoryState {
    /// In order of admission. No entry is ever removed, so an index is permanent.
    pub participants: Vec<DirectoryEntry>,
    pub gate_extensions: Vec<GateExtension>,
}

impl DirectoryState {
    fn compute_digest(&self) -> Hash {
        Hash::of_value("hinterland/directory", self)
    }
}

/// Ties a directory to a `state_root`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct DirectoryProof {
    pub accounts_root: Hash,
    pub private_digest: Hash,
}

impl DirectoryProof {
    /// Checks `directory` against the `state_root` of `header`, which the caller has proven final.
    /// `secret_digest` is that of the [`crate::SettingsProof`].
    pub fn verify(
        &self,
        header: &BlockHeader,
        directory: &Directory,
        secret_digest: Hash,
    ) -> Result<(), ProofError> {
        let private_digest = directory.compute_private_digest(secret_digest);
        ProofError::check_root("private_digest", private_digest, self.private_digest)?;
        let internal_digest = directory.compute_internal_digest(private_digest);
        let state_root = compute_state_root(&self.accounts_root, &internal_digest);
        ProofError::check_root("state_root", state_root, header.state_root)
    }
}

#[derive(Debug, Clone)]
pub struct Directory {
    state: DirectoryState,
    state_digest: Hash,
    /// The settings that differ from the genesis file.
    overrides: Vec<Setting>,
    settings_digest: Hash,
    digest: Hash,
    settings: Settings,
    participant_indexes: HashMap<Name, usize>,
    zone_indexes: HashMap<Name, usize>,
    is_zone_suspended: Vec<bool>,
}

impl Directory {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let participants = genesis.participants.iter().map(|participant| DirectoryEntry {
            agents: participant.agents.clone(),
            ..DirectoryEntry::new(participant.name, participant.public_key, Height(0))
        });
        let state =
            DirectoryState { participants: participants.collect(), gate_extensions: Vec::new() };
        Self::from_state(genesis, state, Vec::new())
    }

    pub fn from_state(genesis: &Genesis, state: DirectoryState, overrides: Vec<Setting>) -> Self {
        let settings = Settings::new(genesis, &overrides);
        let state_digest = state.compute_digest();
        let settings_digest = Hash::of_value("hinterland/settings", &overrides);
        let is_suspended = |zone| settings.suspended_zones.contains(zone);
        Self {
            state_digest,
            settings_digest,
            digest: hash_node(&state_digest, &settings_digest),
            participant_indexes: state.participants.iter().map(|p| p.name).zip(0..).collect(),
            zone_indexes: settings.zones.iter().copied().zip(0..).collect(),
            is_zone_suspended: settings.zones.iter().map(is_suspended).collect(),
            settings,
            overrides,
            state,
        }
    }

    /// Returns the `private_digest` of a state that has these settings.
    pub fn compute_private_digest(&self, secret_digest: Hash) -> Hash {
        hash_node(&self.settings_digest, &secret_digest)
    }

    pub fn state_digest(&self) -> Hash {
        self.state_digest
    }

    pub fn settings_digest(&self) -> Hash {
        self.settings_digest
    }

    /// Returns the digest of all state other than the accounts.
    pub fn compute_internal_digest(&self, private_digest: Hash) -> Hash {
        compute_internal_digest(&self.state_digest, &private_digest)
    }

    pub fn overrides(&self) -> &[Setting] {
        &self.overrides
    }

    pub fn state(&self) -> &DirectoryState {
        &self.state
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Returns the number of signatures that `authority` requires. It is never zero.
    pub fn get_threshold(&self, authority: Authority) -> usize {
        match authority {
            Authority::Operators => self.settings.operator_threshold.max(1) as usize,
            Authority::Participant(_) => 1,
        }
    }

    /// Identifies the directory with its settings.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    pub fn participants(&self) -> &[DirectoryEntry] {
        &self.state.participants
    }

    pub fn zones(&self) -> &[Name] {
        &self.settings.zones
    }

    #[inline]
    pub fn is_zone_suspended(&self, zone_index: usize) -> bool {
        self.is_zone_suspended[zone_index]
    }

    pub fn find_participant_index(&self, name: Name) -> Option<usize> {
        self.participant_indexes.get(&name).copied()
    }

    pub fn find_participant(&self, name: Name) -> Option<&DirectoryEntry> {
        self.find_participant_index(name).map(|index| &self.participants()[index])
    }

    pub fn find_zone_index(&self, zone: Name) -> Option<usize> {
        self.zone_indexes.get(&zone).copied()
    }

    /// Returns the key of the auditor or operator `name`.
    pub fn find_reader_key(&self, name: Name) -> Option<PublicKey> {
        find_key(&self.settings.auditors, name).or_else(|| find_key(&self.settings.operators, name))
    }

    /// Returns the key of the participant, auditor or operator `name`.
    pub fn find_member_key(&self, name: Name) -> Option<PublicKey> {
        let participant_key = self.find_participant(name).map(|entry| entry.public_key);
        participant_key.or_else(|| self.find_reader_key(name))
    }

    /// Returns the key of `signer` if it may sign for `authority`.
    pub fn find_signing_key(&self, authority: Authority, signer: Name) -> Option<PublicKey> {
        match authority {
            Authority::Operators => find_key(&self.settings.operators, signer),
            Authority::Participant(name) => {
                self.find_participant(name).filter(|_| name == signer).map(|p| p.public_key)
            }
        }
    }

    /// Returns whether `signer` is a party to the trade or an agent of both parties.
    pub fn may_confirm(&self, signer: Name, buyer: Name, seller: Name) -> bool {
        let has_authorised =
            |party| self.find_participant(party).is_some_and(|p| p.agents.contains(&signer));
        signer == buyer || signer == seller || (has_authorised(buyer) && has_authorised(seller))
    }
}

fn find_key(members: &[Auditor], name: Name) -> Option<PublicKey> {
    members.iter().find(|member| member.name == name).map(|member| member.public_key)
}
