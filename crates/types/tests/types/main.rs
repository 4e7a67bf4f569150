//! Tests of the shared types through their public interface.

mod batches;
mod certificate_cache;
mod certificates;
mod columns;
mod compact_results;
mod epochs;
mod json;
mod keys;
mod merkle;
mod parsing;
mod published_vectors;
mod receipts;
mod restores;
