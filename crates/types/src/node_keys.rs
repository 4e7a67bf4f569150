//! The keys of one node.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{CompressedSignature, Hash, PublicKey, Role, SigningKey, VotingKey, VotingPublicKey};

/// The secret keys of one node process.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeKeys {
    /// Authenticates the node's TLS connections to its peers.
    pub network_key: SigningKey,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub voting_key: Option<VotingKey>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub producer_key: Option<SigningKey>,
    /// The key of a dedicated leader, or of the standby leader that a producer hosts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leader_key: Option<SigningKey>,
}

impl NodeKeys {
    /// Creates the keys that `role` needs, taking one seed per key from `next_seed`.
    pub fn from_seeds(role: Role, mut next_seed: impl FnMut() -> Hash) -> Self {
        use Role::{Leader, Producer, Validator};
        Self {
            network_key: next_seed().into(),
            voting_key: (role == Validator).then(|| next_seed().into()),
            producer_key: (role == Producer).then(|| next_seed().into()),
            leader_key: matches!(role, Producer | Leader).then(|| next_seed().into()),
        }
    }

    pub fn generate(role: Role) -> Self {
        Self::from_seeds(role, || Hash(rand::random()))
    }

    /// Returns whether these are the keys of `expected`. It is much faster than [`Self::public_keys`].
    pub fn matches(&self, expected: &NodePublicKeys) -> bool {
        self.network_key.public_key() == expected.network_key
            && self.voting_key.as_ref().map(VotingKey::public_key) == expected.voting_key
            && self.producer_key.as_ref().map(SigningKey::public_key) == expected.producer_key
            && self.leader_key.as_ref().map(SigningKey::public_key) == expected.leader_key
    }

    pub fn public_keys(&self) -> NodePublicKeys {
        NodePublicKeys {
            network_key: self.network_key.public_key(),
            voting_key: self.voting_key.as_ref().map(VotingKey::public_key),
            proof_of_possession: self.voting_key.as_ref().map(VotingKey::prove_possession),
            producer_key: self.producer_key.as_ref().map(SigningKey::public_key),
            leader_key: self.leader_key.as_ref().map(SigningKey::public_key),
        }
    }
}

/// The public part of [`NodeKeys`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct NodePublicKeys {
    pub network_key: PublicKey,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub voting_key: Option<VotingPublicKey>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proof_of_possession: Option<CompressedSignature>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub producer_key: Option<PublicKey>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leader_key: Option<PublicKey>,
}

impl NodePublicKeys {
    /// Iterates over the Ed25519 keys.
    pub(crate) fn iter_signing_keys(&self) -> impl Iterator<Item = PublicKey> {
        [Some(self.network_key), self.producer_key, self.leader_key].into_iter().flatten()
    }
}
