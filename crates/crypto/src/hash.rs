//! Digests.

use std::io;

use borsh::BorshSerialize;
use hinterland_encoding::define_byte_string;
use sha2::{Digest, Sha256};

define_byte_string!(
    /// A 256-bit digest.
    Hash, 32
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
        let mut writer = HashWriter(Sha256::new());
        (domain, value).serialize(&mut writer).expect("hashing cannot fail");
        Self(writer.0.finalize().into())
    }
}

struct HashWriter(Sha256);

impl io::Write for HashWriter {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
