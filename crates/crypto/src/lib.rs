//! Digests, keys and signatures. This crate knows no trade or block, and performs no I/O.

mod bls;
mod bounded_cache;
mod ed25519;
mod hash;
mod keys;
mod signature_scheme;

pub use ed25519::SignatureHint;
pub use hash::*;
pub use keys::*;
pub use signature_scheme::*;
