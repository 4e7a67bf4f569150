//! Digests.

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

use crate::encode;
use crate::encoding::define_byte_string;

define_byte_string!(
    /// A 256-bit digest.
    Hash, 32
);
define_byte_string!(
    /// The digest of a genesis file. Every signature covers it.
    ChainId, 32
);
define_byte_string!(
    /// The digest of a block header.
    BlockId, 32
);
define_byte_string!(
    /// The digest of a batch's content, without its signature.
    BatchId, 32
);
define_byte_string!(
    /// An unpredictable value that keeps a Merkle leaf from being guessed from its digest.
    Salt, 16
);
define_byte_string!(
    /// A random value that is used once.
    Nonce, 16
);
define_byte_string!(
    /// The random prefix of the nonces of the batches that one process signs.
    SessionId, 8
);

impl Hash {
    /// Returns the first 16 bytes as a little-endian integer.
    #[inline]
    pub fn truncate(&self) -> u128 {
        u128::from_le_bytes(*self.0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// Returns the SHA-256 digest of `bytes`.
    pub fn of_bytes(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    /// Returns the SHA-256 digest of the encoding of `(domain, value)`.
    pub fn of_value(domain: &str, value: &impl BorshSerialize) -> Self {
        Self::of_bytes(&encode(&(domain, value)))
    }
}
