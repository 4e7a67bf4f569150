//! Key material. Ed25519 signs blocks, proposals, batches and tokens. BLS12-381, with signatures
//! in G1, signs everything that a leader aggregates.

use std::fmt;

use blst::min_sig;
use curve25519_dalek::edwards::CompressedEdwardsY;
use hinterland_encoding::define_byte_string;
use serde::{Deserialize, Deserializer, Serialize, de};
use zeroize::{Zeroize, Zeroizing};

use crate::Hash;
use crate::bls::MessagePoint;

define_byte_string!(
    /// An Ed25519 public key.
    PublicKey, 32
);
define_byte_string!(
    /// An Ed25519 signature.
    Signature, 64
);
define_byte_string!(
    /// A compressed BLS public key.
    VotingPublicKey, 96
);
define_byte_string!(
    /// One validator's BLS signature. It is uncompressed, which saves the leader a square root
    /// per vote.
    SignatureShare, 96
);
define_byte_string!(
    /// A compressed BLS signature, of one signer or aggregated.
    CompressedSignature, 48
);

impl PublicKey {
    pub fn has_small_order(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| point.is_small_order())
    }
}

/// The error of [`Hash`] would quote the secret.
fn deserialize_seed<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Hash, D::Error> {
    Hash::deserialize(deserializer)
        .map_err(|_| de::Error::custom("a secret key is not 32 bytes of lowercase hex"))
}

/// An Ed25519 secret key. It is serialized as its seed, and zeroized on drop.
#[derive(Clone, Serialize)]
#[serde(into = "Hash")]
pub struct SigningKey(Box<ed25519_zebra::SigningKey>);

impl<'de> Deserialize<'de> for SigningKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_seed(deserializer).map(Self::from)
    }
}

impl SigningKey {
    pub fn generate() -> Self {
        Hash(rand::random()).into()
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    pub(crate) fn sign_digest(&self, digest: &Hash) -> Signature {
        Signature(self.0.sign(&digest.0).to_bytes())
    }
}

impl Drop for SigningKey {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl From<Hash> for SigningKey {
    fn from(seed: Hash) -> Self {
        Self(Box::new(seed.0.into()))
    }
}

impl From<SigningKey> for Hash {
    fn from(key: SigningKey) -> Self {
        Self(key.seed())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("SigningKey").field(&self.public_key()).finish()
    }
}

/// A validator's BLS secret key. It is serialized as its seed, and zeroized on drop.
#[derive(Clone, Serialize)]
#[serde(into = "Hash")]
pub struct VotingKey {
    /// The secrets are boxed, so that moving the key leaves no copy.
    seed: Box<Zeroizing<[u8; 32]>>,
    secret_key: Box<min_sig::SecretKey>,
    public_key: VotingPublicKey,
}

impl<'de> Deserialize<'de> for VotingKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserialize_seed(deserializer).map(Self::from)
    }
}

impl VotingKey {
    pub fn generate() -> Self {
        Hash(rand::random()).into()
    }

    pub fn public_key(&self) -> VotingPublicKey {
        self.public_key
    }

    /// Signs the public key, which rules out keys crafted to cancel other keys in an aggregate.
    pub fn prove_possession(&self) -> CompressedSignature {
        let proof = MessagePoint::from_key(&self.public_key).sign(&self.secret_key);
        CompressedSignature(proof.to_compressed())
    }

    pub(crate) fn sign_point(&self, message: &MessagePoint) -> SignatureShare {
        SignatureShare(message.sign(&self.secret_key).to_uncompressed())
    }
}

impl From<Hash> for VotingKey {
    fn from(seed: Hash) -> Self {
        let secret_key = min_sig::SecretKey::key_gen(&seed.0, &[]).expect("the seed has 32 bytes");
        let public_key = VotingPublicKey(secret_key.sk_to_pk().compress());
        Self { seed: Box::new(seed.0.into()), secret_key: Box::new(secret_key), public_key }
    }
}

impl From<VotingKey> for Hash {
    fn from(key: VotingKey) -> Self {
        Self(**key.seed)
    }
}

impl fmt::Debug for VotingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("VotingKey").field(&self.public_key).finish()
    }
}

impl VotingPublicKey {
    /// Checks that the key is in the prime-order subgroup, is not the identity, and signed `proof`.
    pub fn verify_possession(&self, proof: &CompressedSignature) -> bool {
        min_sig::PublicKey::key_validate(&self.0)
            .is_ok_and(|key| MessagePoint::from_key(self).verify(key, proof))
    }
}
