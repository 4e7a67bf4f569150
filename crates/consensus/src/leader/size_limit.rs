//! Limits the size of blocks to what a quorum replays in time, so that slow validators get smaller
//! blocks and not a growing backlog.
//!
//! A confirmation round takes the network delay and an fsync. What the first round of a block takes
//! beyond that is its replay, and the limit is the size whose replay would fill the budget. Every
//! leader measures every proposal, whoever made it, so a new leader starts with a good limit.

use std::time::Duration;

use hinterland_types::{BlockId, Chain, Height, View};

use crate::context::Context;
use crate::replica::{Replica, get_key};
use crate::{Instant, MIN_SIZE_LIMIT};

/// A proposal whose certificate is awaited.
struct Measurement {
    view: View,
    /// `None` in a confirmation round.
    confirmation_count: Option<u32>,
    /// When validators could start on the block, which is before its proposal.
    started_at: Instant,
}

pub(super) struct SizeLimit {
    limit: u32,
    /// The duration of a confirmation round while the validators are not busy.
    round_latency: Duration,
    /// The longest of the latest confirmation rounds, less an eighth for each later one.
    peak_round_latency: Duration,
    /// One bit for each of the latest blocks, set if its replay exceeded the budget.
    recent_overruns: u16,
    measurement: Option<Measurement>,
    measured_view: View,
    last_measured_at: Instant,
    last_arrival: (BlockId, Instant),
    /// The height of the latest stall block with which this leader averted a stall.
    stall_block_height: Option<Height>,
}

impl SizeLimit {
    pub fn new(chain: &Chain) -> Self {
        Self {
            limit: chain.parameters().base_block_size,
            round_latency: Duration::ZERO,
            peak_round_latency: chain.parameters().network_delay() * 2,
            recent_overruns: 0,
            measurement: None,
            measured_view: View::default(),
            last_measured_at: Instant::default(),
            last_arrival: (BlockId::ZERO, Instant::default()),
            stall_block_height: None,
        }
    }

    pub fn get_limit(&self) -> u32 {
        self.limit
    }

    pub fn get_peak_round_latency(&self) -> Duration {
        self.peak_round_latency
    }

    pub fn handle_block(&mut self, context: &Context, block_id: BlockId) {
        self.last_arrival = (block_id, context.now.monotonic);
    }

    /// Starts again from a small limit if the regular blocks of two heights in a row came too late.
    /// The backlog would otherwise make each later one larger, and later still.
    pub fn handle_stall_block(&mut self, chain: &Chain, height: Height) {
        if self.stall_block_height.replace(height).is_some_and(|last| last.next() == height) {
            self.limit = self.limit.min(chain.parameters().base_block_size);
            self.recent_overruns |= 0b11;
        }
    }

    /// Updates the limit if the measured proposal is certified or replaced, or its term has ended.
    pub fn finish_measurement(&mut self, context: &Context, replica: &Replica) {
        let now = context.now.monotonic;
        let (high_view, term) =
            (replica.certificates.high_qc().view(), replica.certificates.term());
        let proposed_view = replica.get_proposal().map(|proposal| proposal.data().view);
        let has_ended = |Measurement { view, .. }: &mut Measurement| {
            *view <= high_view || view.term < term || Some(*view) < proposed_view
        };
        if let Some(ended) = self.measurement.take_if(has_ended) {
            let latency = now.duration_since(ended.started_at);
            match ended.confirmation_count {
                Some(size) if ended.view == high_view => self.update_limit(context, size, latency),
                // A proposal that ends first shows only that the replay takes at least this long.
                Some(size) => {
                    let previous_limit = self.limit;
                    self.update_limit(context, size, latency);
                    self.limit = self.limit.min(previous_limit);
                }
                None if ended.view == high_view => self.update_round_latency(latency),
                None => {}
            }
            self.last_measured_at = now;
        }
    }

    /// Starts to time the latest proposal, unless it has been timed.
    pub fn start_measurement(&mut self, context: &Context, replica: &Replica) {
        let (now, high_view) = (context.now.monotonic, replica.certificates.high_qc().view());
        let Some(data) = replica.get_proposal().map(|proposal| proposal.data()) else { return };
        let Some(entry) = replica.tree.get_entry(get_key(data.block)) else { return };
        if data.view > self.measured_view.max(high_view) {
            let is_new = data.block != data.justify_block;
            let (arrived_id, arrived_at) = self.last_arrival;
            let has_arrived = is_new && arrived_id == data.block.id;
            self.measured_view = data.view;
            self.measurement = Some(Measurement {
                view: data.view,
                confirmation_count: is_new.then_some(entry.block.header().confirmation_count),
                started_at: if has_arrived { arrived_at.max(self.last_measured_at) } else { now },
            });
        }
    }

    /// Follows a decrease at once and an increase slowly. A round that is slow because validators
    /// are overloaded would otherwise make their replay look fast.
    fn update_round_latency(&mut self, latency: Duration) {
        let max_latency = self.round_latency * 9 / 8 + Duration::from_millis(10);
        self.round_latency = latency.min(max_latency);
        self.peak_round_latency = latency.max(self.peak_round_latency * 7 / 8);
    }

    fn update_limit(&mut self, context: &Context, confirmation_count: u32, latency: Duration) {
        let parameters = context.chain.parameters();
        // The two latencies vary, so their difference alone could be near zero by chance.
        let replay_time = latency.saturating_sub(self.round_latency).max(latency / 2);
        let capacity = u128::from(confirmation_count) * context.timing.replay_budget.as_micros()
            / replay_time.as_micros().max(1);
        let capacity =
            capacity.clamp(MIN_SIZE_LIMIT.into(), parameters.max_block_size.into()) as u32;
        // Fixed costs dominate a small block, so it proves capacity but no lack of it.
        let is_small = confirmation_count < self.limit.min(parameters.base_block_size) / 2;
        let is_overrun = !is_small && replay_time > context.timing.replay_budget;
        self.recent_overruns = self.recent_overruns << 1 | u16::from(is_overrun);
        // The cost of a confirmation varies between blocks, so near the quorum's capacity one cheap
        // block must not raise the limit far. A single overrun may be a pause of the machine.
        let is_near_capacity = self.recent_overruns.count_ones() > 1;
        let max_limit = if is_near_capacity { self.limit + self.limit / 8 } else { u32::MAX };
        self.limit = if is_small { capacity.max(self.limit) } else { capacity }.min(max_limit);
    }
}

#[cfg(test)]
mod tests;
