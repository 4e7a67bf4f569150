//! Tests of the shared types through their public interface.

mod batches;
mod bls_differential;
mod certificates;
mod compact_results;
mod ed25519_differential;
mod epochs;
mod json;
mod keys;
mod merkle;
mod parsing;
mod published_vectors;
mod receipts;
