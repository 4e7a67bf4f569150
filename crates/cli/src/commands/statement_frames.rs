//! Reads the frames of a proven statement, within limits that keep a node from holding the command.

use std::io::{self, BufRead, BufReader, Read};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use borsh::BorshDeserialize;
use hinterland_api_types::{FeedFrame, MAX_UNPROVEN_FRAME_BYTES};
use hinterland_client::get_max_statement_frame_bytes;
use hinterland_types::{Chain, Height, ProvenResults};

/// The proofs of a group of blocks are verified in parallel.
const MAX_GROUP_LENGTH: usize = 64;
const MAX_GROUP_BYTES: usize = 2 * 1024 * 1024;
/// The time that each frame and each byte add to the timeout: 50 blocks/s and 100 kB/s.
pub(super) const TIME_PER_FRAME: Duration = Duration::from_millis(20);
const TIME_PER_BYTE: Duration = Duration::from_micros(10);
/// A slow link looks like a slow node, so the time per byte grows with the first attempts.
const SLOWDOWN_PER_ATTEMPT: u32 = 4;
const MAX_SLOWDOWN_COUNT: u32 = 2;

struct DeadlineReader<R> {
    source: R,
    deadline: Instant,
    time_per_byte: Duration,
}

impl<R: Read> Read for DeadlineReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if Instant::now() > self.deadline {
            return Err(io::Error::other("the statement arrives too slowly for --timeout-s"));
        }
        let length = self.source.read(buffer)?;
        self.deadline += self.time_per_byte * length as u32;
        Ok(length)
    }
}

pub(super) struct FrameReader<'a, R> {
    input: BufReader<DeadlineReader<R>>,
    chain: &'a Chain,
    /// A node sends at most one frame per block.
    remaining_frame_count: u64,
}

impl<'a, R: Read> FrameReader<'a, R> {
    pub fn new(
        source: R,
        chain: &'a Chain,
        last_height: Height,
        timeout: Duration,
        attempt_index: u32,
    ) -> Self {
        let time_per_byte =
            TIME_PER_BYTE * SLOWDOWN_PER_ATTEMPT.pow(attempt_index.min(MAX_SLOWDOWN_COUNT));
        Self {
            input: BufReader::new(DeadlineReader {
                source,
                deadline: Instant::now() + timeout,
                time_per_byte,
            }),
            chain,
            remaining_frame_count: last_height.0,
        }
    }

    /// Returns an empty group at the end of the statement.
    pub fn read_group(&mut self) -> Result<Vec<ProvenResults>> {
        let mut group = Vec::new();
        let mut byte_count = 0;
        while group.len() < MAX_GROUP_LENGTH
            && byte_count < MAX_GROUP_BYTES
            && !self.input.fill_buf()?.is_empty()
        {
            ensure!(self.remaining_frame_count > 0, "the statement has more frames than blocks");
            self.remaining_frame_count -= 1;
            self.input.get_mut().deadline += TIME_PER_FRAME;
            let (mut frame, mut length) = self.read_frame(MAX_UNPROVEN_FRAME_BYTES)?;
            if let FeedFrame::Header(proof) = &frame {
                let limit = get_max_statement_frame_bytes(proof.verify(self.chain)?);
                (frame, length) = self.read_frame(limit)?;
            }
            if let FeedFrame::Results(proven) = frame {
                byte_count += length;
                group.push(*proven);
            }
        }
        Ok(group)
    }

    /// Returns the next frame and its length.
    fn read_frame(&mut self, limit: usize) -> Result<(FeedFrame, usize)> {
        let length = u32::deserialize_reader(&mut self.input)? as usize;
        ensure!(length <= limit, "frame length is {length}; the limit is {limit}");
        let mut frame = vec![0; length];
        self.input.read_exact(&mut frame)?;
        Ok((borsh::from_slice(&frame)?, length))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
    use hinterland_types::testing::{Fixture, FixtureConfig};
    use hinterland_types::{ProducerIndex, Slot};

    use super::*;

    fn read_error(source: impl Read, last_height: u64, timeout: Duration) -> String {
        let chain = Fixture::default().chain;
        let mut frames = FrameReader::new(source, &chain, Height(last_height), timeout, 0);
        frames.read_group().unwrap_err().to_string()
    }

    #[test]
    fn refuses_a_long_frame_without_a_header_before_reading_it() {
        let error = read_error(&(2_u32 << 20).to_le_bytes()[..], 1, Duration::from_secs(60));
        assert_eq!(error, "frame length is 2097152; the limit is 1048576");
    }

    #[test]
    fn only_a_verified_header_raises_the_limit_and_only_by_its_leaves() {
        let other_chain = FixtureConfig { producer_count: 5, ..Default::default() };
        for (fixture, expected) in [
            (Fixture::default(), "frame length is 2097152; the limit is 1051776"),
            (Fixture::new(&other_chain), "the certificate is invalid"),
        ] {
            let (parent, producer) = (fixture.chain.genesis_block(), ProducerIndex(0));
            let template =
                BlockTemplate { parent, slot: Slot(1), producer, attempt: 0, size_limit: 1 };
            let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
            let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
            let proof = fixture.prove_finality(&ledger.build_block(&template, &[], key).unwrap());
            let mut bytes = FeedFrame::Header(proof.into()).encode_prefixed();
            bytes.extend((2_u32 << 20).to_le_bytes());
            let error = read_error(&bytes[..], 1, Duration::from_secs(60));
            assert!(error.contains(expected), "error is {error:?}; expected {expected:?}");
        }
    }

    /// Delivers zeros at 40 kB/s.
    struct SlowLink;

    impl Read for SlowLink {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            std::thread::sleep(Duration::from_millis(200));
            (&[0; 8_000][..]).read(buffer)
        }
    }

    #[test]
    fn a_later_attempt_accepts_a_slow_link() {
        let chain = Fixture::default().chain;
        let read_frame = |attempt_index| {
            let source = io::Cursor::new(64_000_u32.to_le_bytes()).chain(SlowLink);
            let timeout = Duration::from_millis(500);
            let mut frames = FrameReader::new(source, &chain, Height(1), timeout, attempt_index);
            frames.read_group().unwrap_err().to_string()
        };
        assert!(read_frame(0).contains("too slowly"));
        // The whole frame arrives, and its zeros do not decode.
        assert!(!read_frame(2).contains("too slowly"));
    }

    struct SlowKeepAlives;

    impl Read for SlowKeepAlives {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            std::thread::sleep(TIME_PER_FRAME * 3);
            (&FeedFrame::KeepAlive.encode_prefixed()[..]).read(buffer)
        }
    }

    #[test]
    fn slow_keep_alive_frames_do_not_extend_the_timeout_indefinitely() {
        assert!(
            read_error(SlowKeepAlives, u64::MAX, Duration::from_millis(100)).contains("too slowly")
        );
    }
}
