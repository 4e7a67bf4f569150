//! The promises that hold only while the network is timely and enough nodes are available.

use std::time::Duration;

use hinterland_consensus::{Fault, Message};
use hinterland_types::testing::FIXTURE_GENESIS_TIME;
use hinterland_types::{BlockHeader, Chain, Epoch, Height, Parameters, Role, Slot, TradeId};

use super::{Checker, FinalBlock, Violation};
use crate::host::Host;

pub const MAX_FINALITY_GAP: Duration = Duration::from_secs(5);
/// How long after the last other disruption every slot must have a block.
const SLOT_SETTLING_TIME: Duration = Duration::from_secs(3);
/// The time from a timeout on a complaint to the first block of the term that it starts.
const COMPLAINT_EFFECT_TIME: Duration = Duration::from_secs(2);
/// The time per block up to which a producer keeps its slots.
pub(crate) const MAX_BLOCK_TIME: Duration = Duration::from_millis(450);
/// The time within which P5 assumes that a certified block replays.
pub const MAX_REPLAY_TIME: Duration = Duration::from_millis(400);

/// Returns the time since which `count` of the intervals that start at `starts` have overlapped.
fn find_overlap_start(starts: impl Iterator<Item = Duration>, count: usize) -> Option<Duration> {
    let mut starts: Vec<_> = starts.collect();
    starts.sort_unstable();
    count.checked_sub(1).map_or(Some(Duration::ZERO), |index| starts.get(index).copied())
}

fn iter_role<'a>(
    chain: &'a Chain,
    hosts: &'a [Host],
    role: Role,
) -> impl Iterator<Item = &'a Host> {
    let members = hosts.iter().filter(|host| chain.get_node(host.id.node).is_some());
    members.filter(move |host| host.id.node.role == role && !host.id.is_twin)
}

impl Checker {
    pub fn check_finality_gap(
        &mut self,
        now: Duration,
        hosts: &[Host],
        timely_since: Option<Duration>,
    ) -> Result<(), Violation> {
        if now < self.next_gap_check {
            return Ok(());
        }
        let epoch = self.chain.epoch();
        let finalized_at = self.final_blocks.last().map(|b| b.finalized_at).unwrap_or_default();
        // Until an epoch has a final block, only the nodes of the previous one may hold its state.
        let final_epoch = self.final_blocks.last().map_or(epoch, |b| b.block.header().epoch);
        let starts = [final_epoch, epoch].map(|e| self.find_live_since(e, hosts, timely_since));
        let since = starts.into_iter().map(|at| at.unwrap_or(now)).fold(finalized_at, Ord::max);
        // Another quorum may become available before a `since` that is in the future.
        self.next_gap_check = since.min(now) + MAX_FINALITY_GAP;
        if now >= self.next_gap_check {
            let height = Height(self.final_blocks.len() as u64);
            return Err(Violation::FinalityGap { height, since });
        }
        Ok(())
    }

    /// Returns since when the same quorum and the same honest producer have been available on a
    /// timely network, with enough safety records for the rest of that quorum to recover.
    fn find_live_since(
        &self,
        epoch: Epoch,
        hosts: &[Host],
        timely_since: Option<Duration>,
    ) -> Option<Duration> {
        let chain = &self.chain.find_epoch(epoch).expect("an honest node has entered the epoch");
        let quorum = chain.quorum_threshold();
        let iter_role = |hosts, role| iter_role(chain, hosts, role);
        let validator_starts = iter_role(hosts, Role::Validator)
            .filter_map(|host| Some(host.get_available_since()?.max(self.find_overrun_end(host))));
        let with_record = iter_role(hosts, Role::Validator)
            .filter(|host| host.disk.safety_record.is_some())
            .filter_map(|host| Some(host.get_available_since()?.max(host.has_record_since)));
        let starts = [
            timely_since?,
            iter_role(hosts, Role::Producer).filter_map(Host::get_available_since).min()?,
            find_overlap_start(validator_starts, quorum)?,
            find_overlap_start(with_record, quorum - 1)?,
        ];
        starts.into_iter().max()
    }

    /// Returns when the last replay of a certified block ends that takes `host` over `MAX_REPLAY_TIME`.
    pub fn find_overrun_end(&self, host: &Host) -> Duration {
        let replays = host.process.iter().flat_map(|process| &process.slow_replays);
        let certified = replays.filter(|(block_id, _)| self.certified_blocks.contains(block_id));
        certified.map(|&(_, finished_at)| finished_at).max().unwrap_or_default()
    }

    /// Records the certificate in a `message` that any node has sent.
    pub fn record_certificate(&mut self, message: &Message) {
        let certificate = match message {
            Message::Progress(progress) => &progress.high_qc,
            Message::Proposal(proposal) => &proposal.justify,
            _ => return,
        };
        self.certified_blocks.insert(certificate.block().id);
    }

    /// Returns whether the primary of `slot` may have sent a block that only some nodes can use in time:
    /// it is Byzantine, or a disruption has made it build late. P6 covers dead, mute and slow producers.
    fn is_primary_exempt(&self, hosts: &[Host], slot: Slot) -> bool {
        let primary = self.chain.get_producer(slot, 0).into();
        hosts.iter().filter(|host| host.id.node == primary).any(|host| {
            let settled_at = FIXTURE_GENESIS_TIME + host.undisturbed_since + SLOT_SETTLING_TIME;
            let is_disrupted = !host.is_responsive()
                || !host.has_correct_clock()
                || settled_at > self.chain.get_slot_start(slot);
            host.id.is_twin
                || matches!(host.fault, Some(Fault::Withhold | Fault::Equivocate | Fault::Invalid))
                || (is_disrupted && self.late_slot == Some(slot))
        })
    }

    /// Returns whether a standby led from before the start of `slot` until after it.
    fn is_led_by_standby(&self, slot: Slot) -> bool {
        let start = self.chain.get_slot_start(slot).duration_since(FIXTURE_GENESIS_TIME);
        let index = self.final_blocks.partition_point(|entry| entry.finalized_at < start);
        let is_by_standby = |entry: &FinalBlock| {
            !entry.term.is_attempt() && self.chain.get_leader(entry.term).role == Role::Producer
        };
        let adjacent_blocks = self.final_blocks.get(index.saturating_sub(1)..=index);
        adjacent_blocks.is_some_and(|entries| entries.iter().all(is_by_standby))
    }

    pub(super) fn record_build(&mut self, now: Duration, header: &BlockHeader) {
        let deadline = self.chain.get_slot_start(header.slot) + MAX_BLOCK_TIME;
        let is_primary = header.producer == self.chain.get_producer(header.slot, 0);
        if is_primary && !header.is_fallback() && FIXTURE_GENESIS_TIME + now > deadline {
            self.late_slot = Some(header.slot);
        }
    }

    /// Records the first publication of the next block, and returns the trades that it settles.
    pub fn publish_block(
        &mut self,
        now: Duration,
        hosts: &[Host],
        timely_since: Option<Duration>,
    ) -> Result<Vec<TradeId>, Violation> {
        let (reference, settled) = &mut self.reference_blocks[self.final_blocks.len()];
        let block = reference.block.clone();
        let term = reference.proof.certificate.view().term;
        let settled = std::mem::take(settled);
        // After a faulty producer's complaint, the new leader has to detect its fault again.
        let is_new_term = self.final_blocks.last().is_some_and(|parent| parent.term != term);
        let complained_at = self.complained_at.take_if(|_| is_new_term);
        let may_fall_back = complained_at.is_some_and(|at| now < at + COMPLAINT_EFFECT_TIME)
            || self.is_primary_exempt(hosts, block.header().slot);
        let epoch = block.header().epoch;
        let chain = &self.chain.find_epoch(epoch).expect("an honest node has entered the epoch");
        if let Some(parent) = self.final_blocks.last()
            && let slot = parent.block.header().slot.next()
            && (block.header().slot != slot
                || (block.header().is_fallback() && !may_fall_back))
            && self.exempt_slot != Some(slot)
            // The nodes that a change adds have to catch up first.
            && (epoch == Epoch(0) || chain.get_slot_start(chain.start_block().slot) + SLOT_SETTLING_TIME <= chain.get_slot_start(slot))
            && self.chain.parameters().block_interval_ms >= Parameters::default().block_interval_ms
            && !parent.term.is_attempt()
            && chain.get_leader(parent.term).role == Role::Leader
            && !self.is_led_by_standby(slot)
            && let Some(since) = find_healthy_since(chain, hosts, timely_since)
            && FIXTURE_GENESIS_TIME + since + SLOT_SETTLING_TIME <= self.chain.get_slot_start(slot)
        {
            return Err(Violation::MissedSlot { slot });
        }
        self.final_blocks.push(FinalBlock { block, term, finalized_at: now });
        Ok(settled)
    }
}

/// Returns since when a quorum, the leaders and all but one producer have been faultless on a timely network.
fn find_healthy_since(
    chain: &Chain,
    hosts: &[Host],
    timely_since: Option<Duration>,
) -> Option<Duration> {
    let required_counts = [
        (Role::Validator, chain.quorum_threshold()),
        (Role::Leader, chain.count_nodes(Role::Leader)),
        (Role::Producer, (chain.count_nodes(Role::Producer) - 1).max(1)),
    ];
    required_counts.into_iter().try_fold(timely_since?, |since, (role, required_count)| {
        let faultless = iter_role(chain, hosts, role).filter(|host| host.fault.is_none());
        let starts = faultless.filter_map(Host::get_available_since);
        Some(since.max(find_overlap_start(starts, required_count)?))
    })
}
