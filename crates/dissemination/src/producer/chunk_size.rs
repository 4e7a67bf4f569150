//! The length of a stream's chunks. Every node pays a signature, a wake-up and a write per chunk, so fast
//! streams use longer ones. See `journal/data-path/chunk-size.md`.

use crate::{BASE_CHUNK_BYTES, MAX_CHUNK_BYTES};

/// The time in which a relay sends a chunk to its group.
const MAX_FORWARDING_TIME_MS: usize = 25;
/// The time within which each relay gets a chunk. TCP resets the congestion window of a connection that
/// is idle for longer.
const MAX_IDLE_TIME_MS: usize = 200;

/// The rates are those that a quorum has acknowledged, and the counts those of the largest relay group.
pub(super) struct ChunkLoad {
    pub stream_bytes_per_s: usize,
    pub total_bytes_per_s: usize,
    pub relay_count: usize,
    pub member_count: usize,
}

impl ChunkLoad {
    pub fn select_chunk_bytes(&self) -> usize {
        // The links of a quorum have carried at least the total rate.
        let forwarded_bytes = self.total_bytes_per_s * MAX_FORWARDING_TIME_MS / 1_000;
        let streamed_bytes = self.stream_bytes_per_s * MAX_IDLE_TIME_MS / 1_000;
        (forwarded_bytes / self.member_count.max(1))
            .min(streamed_bytes / self.relay_count.max(1))
            .clamp(BASE_CHUNK_BYTES, MAX_CHUNK_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_grow_only_as_far_as_both_the_link_and_the_stream_allow() {
        for (stream_bytes_per_s, total_bytes_per_s, relay_count, member_count, expected) in [
            (0, 0, 4, 5, 12_000),
            (400_000, 28_000_000, 4, 10, 20_000),
            (4_000_000, 12_000_000, 25, 28, 12_000),
            (4_000_000, 28_000_000, 25, 28, 25_000),
            (40_000_000, 80_000_000, 25, 28, 48_000),
        ] {
            let load =
                ChunkLoad { stream_bytes_per_s, total_bytes_per_s, relay_count, member_count };
            assert_eq!(load.select_chunk_bytes(), expected, "{stream_bytes_per_s} bytes/s");
        }
    }
}
