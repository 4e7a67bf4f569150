//! The promises that hold only while the network is timely and enough nodes are available.

use std::time::Duration;

use hinterland_consensus::{Fault, Message};
use hinterland_types::testing::FIXTURE_GENESIS_TIME;
use hinterland_types::{BlockHeader, Chain, Epoch, Height, Parameters, Role, Slot, Term, TradeId};

use super::{Checker, FinalBlock, Violation};
use crate::host::Host;

pub const MAX_FINALITY_GAP: Duration = Duration::from_secs(5);
/// How long a batch may wait while only empty blocks become final. A deferred one is retried after 10 s.
const MAX_EMPTY_PERIOD: Duration = Duration::from_secs(20);
/// With a longer replay of 1,500 trades, even a block of the smallest size limit is lost, and is then halved in retries.
const MAX_QUORUM_REPLAY_TIME: Duration = Duration::from_secs(10);
/// How long after the last other disruption every slot must have a block.
const SLOT_SETTLING_TIME: Duration = Duration::from_secs(3);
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
        let [previous, current] =
            [final_epoch, epoch].map(|e| self.find_live_since(e, hosts, timely_since));
        let mut state_since = previous.into_iter().chain(find_all_responsive_since(hosts)).min();
        // Until a restored chain has a new block, it depends on a node that has the start block.
        let restore = self.chain.iter_restores().next_back();
        if restore
            .is_some_and(|restore| self.final_blocks.len() as u64 <= restore.start_block.height.0)
        {
            let sources = hosts.iter().filter(|host| self.restore_sources.contains(&host.id));
            state_since = sources.filter_map(Host::get_available_since).min();
        }
        let starts = [state_since, current];
        let since = starts.into_iter().map(|at| at.unwrap_or(now)).fold(finalized_at, Ord::max);
        // Another quorum may become available before a `since` that is in the future.
        self.next_gap_check = since.min(now) + MAX_FINALITY_GAP + self.slow_task_delay;
        if now >= self.next_gap_check {
            let height = Height(self.final_blocks.len() as u64);
            return Err(Violation::FinalityGap { height, since });
        }
        Ok(())
    }

    /// Requires that no batches wait while only empty blocks become final. A Byzantine leader or producer
    /// may cause that for a rotation of the leaders. Batches expire and return, so their age does not tell.
    fn check_empty_block(
        &mut self,
        now: Duration,
        hosts: &[Host],
        timely_since: Option<Duration>,
    ) -> Result<(), Violation> {
        let may_omit =
            |host: &Host| host.id.node.role.can_lead() && (!host.is_honest || host.fault.is_some());
        let holds_batch = |host: &Host| {
            let process = host.process.as_ref().filter(|_| host.get_available_since().is_some());
            let producer =
                process.and_then(|process| process.protocol.get_data_statistics().producer);
            producer.is_some_and(|producer| !producer.oldest_batch_age.is_zero())
        };
        let is_fast = |host: &&Host| !matches!(host.fault, Some(Fault::SlowReplay(time)) if time > MAX_QUORUM_REPLAY_TIME);
        let fast_count = iter_role(&self.chain, hosts, Role::Validator).filter(is_fast).count();
        let is_waiting = !hosts.iter().any(may_omit)
            && fast_count >= self.chain.quorum_threshold()
            && iter_role(&self.chain, hosts, Role::Producer).any(holds_batch);
        self.batch_waiting_since = is_waiting.then(|| self.batch_waiting_since.unwrap_or(now));
        let live_since = self.find_live_since(self.chain.epoch(), hosts, timely_since);
        let since =
            self.batch_waiting_since.zip(live_since).map(|(first, second)| first.max(second));
        let overdue = since.filter(|&since| now >= since + MAX_EMPTY_PERIOD + self.slow_task_delay);
        overdue.map_or(Ok(()), |since| Err(Violation::OnlyEmptyBlocks { since }))
    }

    /// Records a task that a test has made slow until `finished_at`. It may add `delay` to the gap.
    pub fn record_slow_task(&mut self, finished_at: Duration, delay: Duration) {
        self.slow_until = self.slow_until.max(finished_at);
        self.slow_task_delay = self.slow_task_delay.max(delay);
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
            .filter(|host| host.disk.safety_record.is_some() && !host.is_rolled_back)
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

    /// Records the certificates in a `message` that any node has sent.
    pub fn record_certificate(&mut self, message: &Message) {
        let certificate = match message {
            Message::Progress(progress) => &progress.high_qc,
            Message::Proposal(proposal) => &proposal.justify,
            _ => return,
        };
        self.certified_blocks.insert(certificate.block().id);
        self.record_term(certificate.data.epoch, certificate.view().term);
        if let Message::Progress(progress) = message
            && let Some(tc) = &progress.timeout_certificate
        {
            self.record_term(tc.data.epoch, tc.data.term);
        }
    }

    /// Records that `term` of `epoch` has started.
    pub(super) fn record_term(&mut self, epoch: Epoch, term: Term) {
        if !term.is_attempt() && (epoch, term) > self.regular_term {
            self.set_regular_term(epoch, term);
        }
    }

    /// Records that no process runs. A timeout certificate is stored only with a vote in its term, so
    /// the nodes may resume in any term from that of the last final block.
    pub fn record_network_stop(&mut self) {
        let epoch = self.regular_term.0;
        let entries = self.final_blocks.iter().rev();
        let term = entries
            .take_while(|entry| entry.block.header().epoch == epoch)
            .map(|entry| entry.term)
            .find(|term| !term.is_attempt());
        self.set_regular_term(epoch, term.unwrap_or_default());
    }

    fn set_regular_term(&mut self, epoch: Epoch, term: Term) {
        if let Some(chain) = self.chain.find_epoch(epoch) {
            self.regular_term = (epoch, term);
            self.recent_leaders.push(chain.get_leader(term));
        }
    }

    /// Raises `faultless_leaders_since` by the leaders since the previous block.
    fn update_leaders(&mut self, now: Duration, hosts: &[Host]) {
        let leaders = hosts.iter().filter(|host| self.recent_leaders.contains(&host.id.node));
        let starts = leaders.map(|host| match find_faultless_since(host) {
            // The fault model counts a node as faulty while it catches up.
            Some(since) if host.caught_up_at > since => {
                host.caught_up_at.min(since + SLOT_SETTLING_TIME)
            }
            Some(since) => now.min(since + SLOT_SETTLING_TIME),
            None => now,
        });
        self.faultless_leaders_since = starts.fold(self.faultless_leaders_since, Ord::max);
        self.recent_leaders.drain(..self.recent_leaders.len() - 1);
    }

    /// Returns whether a standby led from before `start` until after it.
    fn is_led_by_standby(&self, start: Duration) -> bool {
        let index = self.final_blocks.partition_point(|entry| entry.finalized_at < start);
        let adjacent_blocks = self.final_blocks.get(index.saturating_sub(1)..=index);
        let is_by_standby = |entry| self.find_leader_role(entry) == Some(Role::Producer);
        adjacent_blocks.is_some_and(|entries| entries.iter().all(is_by_standby))
    }

    /// Returns the role of the leader that has finalized `entry`, unless an attempt has.
    fn find_leader_role(&self, entry: &FinalBlock) -> Option<Role> {
        let chain = self.chain.find_epoch(entry.block.header().epoch)?;
        (!entry.term.is_attempt()).then(|| chain.get_leader(entry.term).role)
    }

    /// Returns whether a leader that was faulty or catching up may have cost the slot after `parent`, which
    /// begins at `start`. If the only such node is a standby that follows a dedicated leader, it excuses just
    /// a fallback block after a complaint, which any producer can use to start the term of a standby.
    fn is_leader_exempt(
        &self,
        (chain, hosts): (&Chain, &[Host]),
        parent: &FinalBlock,
        child: &FinalBlock,
        start: Duration,
    ) -> bool {
        let follows_complaint = child.term != parent.term
            && self.complaint_terms.contains(&(chain.epoch(), parent.term))
            && child.block.header().is_fallback()
            && child.block.header().slot == parent.block.header().slot.next();
        self.faultless_leaders_since > start
            && (follows_complaint
                || !has_at_most_one_faulty_producer(chain, hosts, start)
                || self.find_leader_role(parent) != Some(Role::Leader)
                || self.is_led_by_standby(start))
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
        let entry = FinalBlock { block: block.clone(), term, finalized_at: now };
        let settled = std::mem::take(settled);
        let epoch = block.header().epoch;
        let chain = &self.chain.find_epoch(epoch).expect("an honest node has entered the epoch");
        let may_fall_back = self.is_primary_exempt(hosts, block.header().slot);
        self.update_leaders(now, hosts);
        if let Some(parent) = self.final_blocks.last()
            && let slot = parent.block.header().slot.next()
            && let start = get_slot_time(chain, slot)
            && ((block.header().slot != slot && !may_skip_slot(chain, hosts, start))
                || (block.header().is_fallback() && !may_fall_back))
            && self.exempt_slot != Some(slot)
            && (self.slow_until.is_zero() || self.slow_until + SLOT_SETTLING_TIME <= start)
            // The nodes that a change adds have to catch up first.
            && (epoch == Epoch(0) || get_slot_time(chain, chain.start_block().slot) + SLOT_SETTLING_TIME <= start)
            && !self.is_leader_exempt((chain, hosts), parent, &entry, start)
            && timely_since.is_some_and(|since| since + SLOT_SETTLING_TIME <= start)
            && can_fill_slot(chain, hosts, start)
        {
            return Err(Violation::MissedSlot { slot });
        }
        if block.batches().is_empty() {
            self.check_empty_block(now, hosts, timely_since)?;
        } else {
            self.batch_waiting_since = None;
        }
        if self.slow_until < now {
            self.slow_task_delay = Duration::ZERO;
            self.next_gap_check = self.next_gap_check.min(now + MAX_FINALITY_GAP);
        }
        self.final_blocks.push(entry);
        Ok(settled)
    }
}

fn get_slot_time(chain: &Chain, slot: Slot) -> Duration {
    chain.get_slot_start(slot).duration_since(FIXTURE_GENESIS_TIME)
}

fn find_faultless_since(host: &Host) -> Option<Duration> {
    host.get_available_since().filter(|_| host.fault.is_none())
}

/// Returns whether `host` has been faultless since `SLOT_SETTLING_TIME` before `time`.
fn is_settled(host: &Host, time: Duration) -> bool {
    find_faultless_since(host).is_some_and(|since| since + SLOT_SETTLING_TIME <= time)
}

/// Returns whether every leader and validator, and all producers but one, are settled at `start`.
fn has_at_most_one_faulty_producer(chain: &Chain, hosts: &[Host], start: Duration) -> bool {
    [Role::Leader, Role::Producer, Role::Validator].into_iter().all(|role| {
        let unsettled = iter_role(chain, hosts, role).filter(|host| !is_settled(host, start));
        unsettled.count() <= usize::from(role == Role::Producer)
    })
}

/// Returns since when every honest host has been responsive.
fn find_all_responsive_since(hosts: &[Host]) -> Option<Duration> {
    let mut honest_hosts = hosts.iter().filter(|host| host.is_honest);
    honest_hosts.try_fold(Duration::ZERO, |since, host| {
        host.is_responsive().then_some(since.max(host.undisturbed_since))
    })
}

/// Returns whether the producer on `host` sends no block. A Byzantine one may have a twin.
fn is_silent(host: &Host) -> bool {
    host.fault == Some(Fault::Mute) || (host.is_honest && !host.is_responsive())
}

/// Returns whether a quorum and a producer are settled at `start`.
fn can_fill_slot(chain: &Chain, hosts: &[Host], start: Duration) -> bool {
    let count_settled =
        |role| iter_role(chain, hosts, role).filter(|host| is_settled(host, start)).count();
    count_settled(Role::Validator) >= chain.quorum_threshold() && count_settled(Role::Producer) > 0
}

/// Returns whether the chain can be over two slots behind at `start`: several producers send late blocks,
/// or the slots are shorter than those for which the failure timeouts are sized.
fn may_skip_slot(chain: &Chain, hosts: &[Host], start: Duration) -> bool {
    let producers = iter_role(chain, hosts, Role::Producer);
    producers.filter(|host| !is_settled(host, start) && !is_silent(host)).count() > 1
        || chain.parameters().block_interval_ms < Parameters::default().block_interval_ms
}
