//! When a leader gives up on a regular block, and proposes a fallback block.
//!
//! That only spares the validators an attempt. Their own timeouts bound a stall, so a leader may
//! wait on evidence that faulty nodes can forge.

use std::time::Duration;

use hinterland_dissemination::MIN_SIZE_LIMIT;
use hinterland_types::{Block, Height, Role};

use crate::Instant;
use crate::context::Context;
use crate::replica::{Replica, Workload};

/// The number of heights after `slow_height` in which a leader assumes a slow quorum.
const SLOW_HEIGHT_COUNT: u64 = 16;
/// How long after its proposal a block with over f votes waits for the others.
const MAX_SYNC_WAIT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct FallbackTimer {
    /// The greatest certified height, and when this node learned of it.
    certified: (Height, Instant),
    final_height: Height,
    /// How long the latest two commit rounds took, which is the time of a quorum's sync. One may have
    /// met a partition.
    commit_durations: [Duration; 2],
    /// The latest height at which a quorum voted at once for a fallback block, but not for the valid
    /// block that it replaced.
    slow_height: Option<Height>,
}

impl FallbackTimer {
    /// `replaced_at` is when the open proposal has replaced an executed block by a fallback block.
    pub fn observe_chain(
        &mut self,
        context: &Context,
        replica: &Replica,
        replaced_at: Option<Instant>,
    ) {
        let now = context.now.monotonic;
        let final_height = replica.certificates().final_block().height;
        if final_height > self.final_height && final_height == self.certified.0 {
            self.commit_durations =
                [self.commit_durations[1], now.duration_since(self.certified.1)];
        }
        self.final_height = final_height;
        let certified_height = replica.certificates().high_qc().block().height;
        if certified_height > self.certified.0 {
            self.certified = (certified_height, now);
            if replaced_at.is_some_and(|at| now <= at + context.timing.late_certificate_delay) {
                self.slow_height = Some(certified_height);
            }
        }
    }

    /// Returns the time from the last final block to the proposal of a fallback block, or `None` to
    /// leave that to the validators. This node has executed the proposed `block`.
    pub fn find_delay(
        &self,
        context: &Context,
        replica: &Replica,
        block: Option<&Block>,
        proposed_at: Instant,
        vote_count: usize,
    ) -> Option<Duration> {
        let timing = context.timing;
        let mut extension = replica.overruns().get_leader_extension(context, replica.progress_at());
        let mut delay = timing.fallback_proposal_delay;
        if let Some(block) = block {
            let header = block.header();
            // Only a standby gets the validators' reports of their speed.
            let is_quorum_slow = match context.node.role {
                Role::Producer => context.data.is_quorum_overrun(),
                _ => self
                    .slow_height
                    .is_some_and(|slow| header.height.0 <= slow.0 + SLOW_HEIGHT_COUNT),
            };
            match Workload::classify_block(context, header.slot, block.batches()) {
                Workload::OperatorTransaction => return None,
                Workload::EmptyBlock if is_quorum_slow => return None,
                // A producer divides any other block that has lost.
                Workload::SingleBatch if is_quorum_slow => {
                    extension = extension.max(timing.stall_slack)
                }
                _ => {}
            }
            // The other validators may be waiting for their disks, and a fallback block would add two syncs.
            if vote_count > context.chain.fault_threshold()
                && header.confirmation_count < 2 * MIN_SIZE_LIMIT
            {
                delay =
                    delay.max(proposed_at.duration_since(replica.progress_at()) + MAX_SYNC_WAIT);
            }
        }
        // A vote may wait for an earlier sync before its own.
        let round_duration =
            2 * self.commit_durations[0].min(self.commit_durations[1]) + timing.reply_timeout;
        Some(delay.max(round_duration) + extension)
    }
}
