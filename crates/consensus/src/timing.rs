//! The protocol's timeouts. Only liveness depends on them.

use std::time::Duration;

use hinterland_types::{Chain, Role, Topology};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Timeouts derived from the genesis parameters. The values in the comments are those for a 500 ms
/// block interval and a one-way delay δ of 50 ms. A shorter interval shortens no failure timeout.
#[derive(Debug, Clone)]
pub struct Timing {
    /// δ.
    pub network_delay: Duration,
    /// 50 ms. It grows with δ up to 250 ms, so that heartbeats do not saturate a leader that shares a core.
    pub heartbeat_interval: Duration,
    /// 250 ms without a heartbeat mark a leader or producer as dead.
    pub heartbeat_timeout: Duration,
    /// In a large network, a validator asks the leader for direct heartbeats after 100 ms without one, which
    /// leaves `reply_timeout` for the answer. It is `None` where heartbeats are not relayed.
    pub heartbeat_request_delay: Option<Duration>,
    /// 250 ms between repetitions of an unanswered message.
    pub resend_interval: Duration,
    /// 650 ms for a live producer to deliver: a 450 ms block time and a margin for the network.
    pub producer_timeout: Duration,
    /// 600 ms without a new final block make every producer build its fallback block.
    pub fallback_build_delay: Duration,
    /// 1.23 s without a new final block make the leader propose a fallback block. The backups that it
    /// asks after `producer_timeout` come first, and 5δ + 20 ms remain until `stall_timeout`.
    pub fallback_proposal_delay: Duration,
    /// 1.5 s without a new final block make validators time out for an attempt.
    pub stall_timeout: Duration,
    /// 4δ + 10 ms for an item to pass from one validator through a standby to all others, whose
    /// clocks differ by up to 2δ.
    pub attempt_step: Duration,
    /// An attempt accepts items for one step per producer.
    pub open_step_count: u32,
    /// 400 ms for the replay of a block.
    pub replay_budget: Duration,
    /// 250 ms for the sync before a vote.
    pub sync_budget: Duration,
    /// 650 ms by which a block of a producer's choice may extend `stall_timeout`. That is what the longest
    /// gap leaves of 5 s if a certified block replays in 600 ms.
    pub stall_slack: Duration,
    /// A producer sends the draft of a small block to every node once its build has taken 100 ms.
    pub slow_draft_delay: Duration,
    /// A validator forwards a finality proof once it has been the latest for 10 ms. Where blocks are at
    /// most 100 ms apart it is 200 ms, so that a healthy chain forwards none.
    forwarding_delay: Duration,
    /// It replaces `forwarding_delay` in a large network: 650 ms, so that a healthy chain forwards none.
    pub lazy_forwarding_delay: Option<Duration>,
    /// A stall counts against a leader that has led for 1 s.
    pub min_leader_tenure: Duration,
    /// A validator times out for 1.5 s after late certificates or a complaint.
    pub suspicion_duration: Duration,
    /// 500 ms for a started node to connect and recover, which count towards `stall_timeout`.
    pub recovery_time: Duration,
    /// 2δ + 50 ms for the answer to a message.
    pub reply_timeout: Duration,
    /// A certificate is late 250 ms after the validator's own vote.
    pub late_certificate_delay: Duration,
    /// 7 s without a final block of its own let a producer complain about the leader.
    pub omission_timeout: Duration,
    /// 5 s without a new final block make producers refuse writes. At any δ it exceeds the longest gap
    /// with up to `MAX_PROMISED_PRODUCER_COUNT` producers.
    pub write_refusal_timeout: Duration,
    /// A validator votes up to 100 ms before the block's slot starts on its own clock.
    pub clock_skew_allowance: Duration,
    /// A validator refuses an uncertified block 3 s after the start of its slot. A leader asks for a
    /// slot that is up to 1.5 s old, and its block then has until `stall_timeout`.
    pub max_block_age: Duration,
    /// A node is syncing while its final block is 2 s behind the chain's.
    pub max_active_lag: Duration,
    /// A node asks peers for progress once the slot of its latest final block is 1 s old.
    pub progress_poll_age: Duration,
    /// On average a producer answers one request of a leader per half block interval.
    pub build_interval: Duration,
    /// On average a validator votes 8 times per block interval, of which an honest leader needs 2.
    pub vote_interval: Duration,
    /// Validators get a finalizing certificate 10 ms after the producers.
    pub announcement_delay: Duration,
    /// A validator gets one in this many finalizing certificates, which is one per 200 ms at most.
    pub announcement_turn_count: u64,
    /// Validators vote for no new block more than 2 above their final height, plus the heights
    /// between their turns. That bounds the replay which can delay the end of a stall.
    pub max_unfinalized_heights: u64,
}

impl Timing {
    /// The `clock_skew_allowance` of a chain whose δ is at most 50 ms.
    pub const MIN_CLOCK_SKEW_ALLOWANCE: Duration = ms(100);

    /// The steps that an attempt lasts after it has closed.
    pub const CLOSED_STEP_COUNT: u32 = 4;
    /// What an attempt lasts beyond those steps, so that a withheld block may take 600 ms to replay.
    pub const SLOW_REPLAY_ALLOWANCE: Duration = ms(150);
    /// The longest replay of a certified block with which the gap on a timely network stays under 5 s.
    pub const MAX_REPLAY_TIME: Duration = ms(600);
    const PROMISED_GAP: Duration = ms(5_000);
    /// The most producers with which a stall ends within `write_refusal_timeout`.
    const MAX_PROMISED_PRODUCER_COUNT: u32 = 7;

    /// Returns the timing of a network that is not large.
    pub fn new(chain: &Chain) -> Self {
        Self::derive_timeouts(chain, false)
    }

    pub fn for_topology(chain: &Chain, topology: &Topology) -> Self {
        Self::derive_timeouts(chain, topology.is_large())
    }

    fn derive_timeouts(chain: &Chain, is_large: bool) -> Self {
        let parameters = chain.parameters();
        let producer_count = chain.count_nodes(Role::Producer);
        let delay = parameters.network_delay();
        let interval = parameters.block_interval().max(ms(500));
        // The failure timeouts allow for at least the default delay.
        let margin = delay.max(ms(50));
        let turn_count = (200 / parameters.block_interval_ms).max(1);
        let announcement_delay = (parameters.block_interval() / 50).min(ms(10));
        let mut timing = Self {
            network_delay: delay,
            heartbeat_interval: margin.min(ms(250)),
            heartbeat_timeout: 2 * margin + ms(150),
            // A longer `heartbeat_interval` would leave a relay no time.
            heartbeat_request_delay: (is_large && margin <= ms(75)).then_some(ms(100)),
            resend_interval: 2 * margin + ms(150),
            producer_timeout: parameters.get_producer_timeout(),
            fallback_build_delay: interval + 2 * margin,
            fallback_proposal_delay: 2 * interval + 5 * margin - ms(20),
            stall_timeout: 2 * interval + 10 * margin,
            recovery_time: 10 * margin,
            reply_timeout: 2 * margin + ms(50),
            attempt_step: 4 * margin + ms(10),
            open_step_count: producer_count as u32,
            replay_budget: ms(400),
            sync_budget: ms(250),
            stall_slack: Duration::ZERO,
            slow_draft_delay: ms(100),
            forwarding_delay: if turn_count > 1 { ms(200) } else { announcement_delay },
            lazy_forwarding_delay: (is_large && turn_count == 1)
                .then(|| parameters.block_interval() + 3 * margin),
            min_leader_tenure: interval + 10 * margin,
            suspicion_duration: 30 * margin,
            late_certificate_delay: 2 * margin + ms(150),
            omission_timeout: 2 * interval * producer_count.max(7) as u32,
            write_refusal_timeout: 2 * interval + 80 * margin,
            clock_skew_allowance: Self::MIN_CLOCK_SKEW_ALLOWANCE.max(2 * delay),
            max_block_age: 5 * interval + 10 * margin,
            max_active_lag: 3 * interval + 10 * margin,
            progress_poll_age: interval + 10 * margin,
            build_interval: parameters.block_interval() / 2,
            vote_interval: parameters.block_interval() / 8,
            announcement_delay,
            announcement_turn_count: turn_count,
            max_unfinalized_heights: turn_count + 1,
        };
        let open_step_count = timing.open_step_count.min(Self::MAX_PROMISED_PRODUCER_COUNT);
        let promised = Self { open_step_count, ..timing };
        let max_gap = promised.compute_max_gap().max(promised.compute_max_gap_after_partition());
        timing.write_refusal_timeout = timing.write_refusal_timeout.max(max_gap + ms(50));
        let reserved =
            timing.compute_max_gap() - timing.replay_budget + Self::MAX_REPLAY_TIME + ms(50);
        timing.stall_slack = Self::PROMISED_GAP.saturating_sub(reserved);
        timing
    }

    /// Returns the gap between final blocks that restarts a producer's `omission_timeout`, 5 s. A leader
    /// that causes one exceeds `stall_timeout` and loses its term without a complaint.
    pub fn get_isolation_timeout(&self) -> Duration {
        (self.omission_timeout - ms(2_000))
            .max(2 * self.stall_timeout)
            .min(self.write_refusal_timeout)
    }

    /// A standby waits 2δ for the validators to report a finality proof themselves.
    pub fn get_forwarding_delay(&self, role: Role) -> Duration {
        let round_trip = 2 * self.network_delay * u32::from(role == Role::Producer);
        let lazy_delay = self.lazy_forwarding_delay.filter(|_| role == Role::Validator);
        lazy_delay.unwrap_or(self.forwarding_delay).max(round_trip)
    }

    /// Returns the longest time between two final blocks on a timely network: the previous proof
    /// spreads, validators time out, the certificate forms, and attempt 0 succeeds.
    pub fn compute_max_gap(&self) -> Duration {
        self.compute_last_timeout_time()
            + self.attempt_step
            + self.compute_successful_attempt_time()
    }

    /// Returns the longest time from a final block to the start of attempt 0 that faulty nodes can cause, 2.51 s.
    pub fn compute_max_regular_gap(&self) -> Duration {
        self.compute_last_timeout_time() + self.stall_slack + self.reply_timeout
    }

    /// The previous proof spreads, and the last validator times out.
    fn compute_last_timeout_time(&self) -> Duration {
        let waits = [Role::Validator, Role::Producer].map(|role| self.get_forwarding_delay(role));
        waits[0] + waits[1] + 2 * self.network_delay + self.stall_timeout
    }

    /// Returns the longest time from the end of a partition to a final block: certificates spread, an
    /// attempt 0 whose clocks differ expires, and the next one succeeds.
    pub fn compute_max_gap_after_partition(&self) -> Duration {
        let step_count = 1 + self.open_step_count + Self::CLOSED_STEP_COUNT;
        let timeout_at =
            2 * self.network_delay + self.attempt_step * step_count + Self::SLOW_REPLAY_ALLOWANCE;
        timeout_at + self.compute_successful_attempt_time()
    }

    /// The timeout certificate, the open steps, the replay of a withheld block, and two rounds.
    fn compute_successful_attempt_time(&self) -> Duration {
        2 * self.network_delay + self.attempt_step * (self.open_step_count + 1) + self.replay_budget
    }
}
