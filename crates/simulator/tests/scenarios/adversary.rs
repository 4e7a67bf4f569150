//! A scripted adversary that holds the keys of three leaders, six producers and one of four
//! validators. It sees every message when it is sent, and its own arrive at once. The processes of
//! its nodes send only heartbeats.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use hinterland_consensus::{EndorsedItem, Item, Progress, Proposal};
use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};

use crate::support::*;

pub const STEP_MS: u64 = 210;
pub const HONEST: &[NodeId] = &[validator(0), validator(1), validator(2), producer(6)];
/// With the faulty validator they are a quorum.
pub const VOTERS: &[NodeId] = &[validator(0), validator(1)];
pub const FIRST: &[NodeId] = &[validator(0)];
pub const SECOND_VOTER: &[NodeId] = &[validator(1)];
pub const LAST: &[NodeId] = &[validator(2)];
pub const STANDBY: &[NodeId] = &[producer(6)];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Anchor {
    /// The recipient learns of a final block. The attack starts with one.
    Height,
    /// The same for the first, third and every second further height of the attack.
    EvenHeight,
    OddHeight,
    /// The faulty validator's timeout would complete the certificate of an attempt.
    Timeout,
    /// The clock of the recipient's attempt starts.
    Clock,
}

/// A `rank` selects among the certificates that the faulty validator's vote completes, highest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Payload {
    /// Proposes a child of the certified block. It has one trade.
    RegularProposal {
        rank: usize,
    },
    FallbackProposal,
    /// Proposes the commit round of the highest certificate.
    CommitProposal,
    Qc {
        rank: usize,
        endorsement_count: u16,
    },
    /// Without endorsements, its producer sends it as a message of its own.
    FallbackBlock {
        producer: u16,
        is_valid: bool,
        endorsement_count: u16,
    },
    Tc,
    Resume,
    /// The faulty validator reconnects, and sends certificates. The standby then sends `Resume`.
    Reconnection,
    ValidatorProgress,
}

/// `payload` reaches `recipients` at `offset_ms` after each occurrence of `anchor`.
#[derive(Debug, Clone, Copy)]
pub struct Delivery {
    pub anchor: Anchor,
    pub offset_ms: u64,
    pub payload: Payload,
    pub recipients: &'static [NodeId],
}

#[derive(Debug, Clone, Copy)]
pub struct Environment {
    /// The delay of every honest message.
    pub delay_ms: u64,
    /// How long a validator replays a block of `Payload::RegularProposal`.
    pub replay_ms: u64,
    /// The honest producer's blocks always take 450 ms. With `SLOW_BLOCKS` they also reach its own
    /// standby that late, and after the first trade so do votes.
    pub has_slow_fault: bool,
    /// Whether the checker ends the run at a gap of 5 s. A test that measures a longer one clears it.
    pub checks_gap: bool,
    /// It ends before the attack.
    pub load: Load,
    /// Whether the nodes follow the rules of a large network.
    pub is_large: bool,
}

pub struct Adversary {
    pub cluster: Cluster,
    deliveries: Vec<Delivery>,
    /// The due time, the index into `deliveries` and the recipient.
    pending: BTreeSet<(Duration, usize, NodeId)>,
    messages: Receiver<(NodeId, Message)>,
    ledger: Ledger,
    /// The honest signers of each vote and of each timeout.
    voters: BTreeMap<(View, BlockId), (VoteData, BTreeSet<NodeId>)>,
    timeout_signers: BTreeMap<Term, BTreeSet<NodeId>>,
    /// Each delivery proposes once per term and justification.
    proposals: BTreeMap<(usize, Term, View), Vec<Message>>,
    round: u64,
    first_height: Height,
    /// The term and the final height of each honest node, and since when it has had that height.
    observed: BTreeMap<NodeId, (Term, Height, Duration)>,
    /// The longest time that an honest validator has had one final height.
    pub longest_gap: Duration,
    /// The certified blocks of the attack whose certificates the honest standby has sent.
    pub forwarded_blocks: BTreeSet<BlockId>,
}

impl Adversary {
    pub fn start(environment: Environment, deliveries: &[Delivery]) -> Result<Self, Violation> {
        let Environment { delay_ms, replay_ms, has_slow_fault, checks_gap, load, is_large } =
            environment;
        let mut scripted_nodes = list_nodes(0..3, 0..6, 3..4);
        // The checker cannot tell that the interceptor makes the network untimely.
        scripted_nodes.extend((delay_ms > 50 || !checks_gap).then_some(producer(6)));
        let link = LinkQuality::with_delay_ms(0, 0);
        let max_fsync_time = Duration::from_millis(1);
        let mut config =
            ClusterConfig { link, scripted_nodes, max_fsync_time, load, ..create_config(4) };
        if is_large {
            config.topology_scale.min_large_count = 0;
        }
        let slow_replay = Fault::SlowReplay(Duration::from_millis(replay_ms * 1_500));
        let config = config.with_fault((0..3).map(validator), slow_replay);
        let mut cluster =
            Cluster::new(config.with_fault(has_slow_fault.then_some(producer(6)), SLOW_BLOCKS));
        let (message_sender, messages) = channel();
        let is_attacking = Rc::new(Cell::new(false));
        let shared_flag = is_attacking.clone();
        cluster.set_interceptor(move |Envelope { sender, message, .. }| {
            let is_honest = HONEST.contains(&sender);
            if is_honest
                && matches!(message, Message::Vote(_) | Message::Timeout(_) | Message::Progress(_))
            {
                message_sender.send((sender, message.clone())).ok()?;
            }
            let delay = Duration::from_millis(delay_ms * u64::from(shared_flag.get()));
            match message {
                Message::Heartbeat
                | Message::BulkHeartbeat
                | Message::LeaderHeartbeat { .. }
                | Message::SignedHeartbeat { .. }
                | Message::HeartbeatRequest => Some(Duration::ZERO),
                Message::FallbackBlock(_) if sender == producer(6) && !has_slow_fault => {
                    Some(delay + Duration::from_millis(450))
                }
                _ => (is_honest || !shared_flag.get()).then_some(delay),
            }
        });
        cluster.run_for_ms(2_000)?;
        cluster.stop_load();
        let is_last = |entry: &FinalBlock| entry.block.header().slot == Slot(8);
        assert!(cluster.run_until(3 * SECOND, |c| c.final_blocks().iter().any(is_last))?);
        cluster.run_for_ms(15)?;
        is_attacking.set(true);
        let chain = cluster.fixture().chain.clone();
        Ok(Self {
            deliveries: deliveries.to_vec(),
            pending: BTreeSet::new(),
            messages,
            ledger: Ledger::new(chain, Arc::new(MemoryIndex::default())),
            voters: BTreeMap::new(),
            timeout_signers: BTreeMap::new(),
            proposals: BTreeMap::new(),
            round: 1_000_000_000,
            first_height: cluster.get_final_height(),
            observed: BTreeMap::new(),
            longest_gap: Duration::ZERO,
            forwarded_blocks: BTreeSet::new(),
            cluster,
        })
    }

    /// Returns how many blocks of the attack every honest validator knows to be final.
    pub fn count_final_blocks(&self) -> u64 {
        let heights = HONEST[..3].iter().map(|&node| get_status(&self.cluster, node).known_height);
        heights.min().expect("there are validators").0.saturating_sub(self.first_height.0)
    }

    /// Runs until `block_count` blocks of the attack are final, or for `timeout`. Returns how long.
    pub fn run_until_final(
        &mut self,
        block_count: u64,
        timeout: Duration,
    ) -> Result<Duration, Violation> {
        let start = self.cluster.now();
        loop {
            self.observe_messages();
            HONEST.iter().for_each(|&node| self.observe_node(node));
            let now = self.cluster.now();
            if self.count_final_blocks() >= block_count || now - start >= timeout {
                return Ok(now - start);
            }
            while let Some(&(due_at, index, recipient)) = self.pending.first()
                && due_at <= now
            {
                self.pending.pop_first();
                self.deliver_payload(index, recipient);
            }
            self.cluster.run_for_ms(1)?;
        }
    }

    fn schedule_deliveries(&mut self, anchor: Anchor, node: NodeId, delay_ms: u64) {
        for (index, delivery) in self.deliveries.iter().enumerate() {
            if delivery.anchor == anchor && delivery.recipients.contains(&node) {
                let delay = Duration::from_millis(delay_ms + delivery.offset_ms);
                self.pending.insert((self.cluster.now() + delay, index, node));
            }
        }
    }

    fn observe_messages(&mut self) {
        while let Ok((sender, message)) = self.messages.try_recv() {
            match message {
                Message::Vote(vote) => {
                    let entry = self.voters.entry((vote.data.view, vote.data.block.id));
                    entry.or_insert((vote.data, BTreeSet::new())).1.insert(sender);
                }
                Message::Progress(progress) if sender == producer(6) => {
                    let block = progress.high_qc.block();
                    self.forwarded_blocks
                        .extend((block.height > self.first_height).then_some(block.id));
                }
                Message::Timeout(timeout) if timeout.term.is_attempt() => {
                    let signers = self.timeout_signers.entry(timeout.term).or_default();
                    if signers.insert(sender) && signers.len() == VOTERS.len() {
                        HONEST
                            .iter()
                            .for_each(|&node| self.schedule_deliveries(Anchor::Timeout, node, 0));
                    }
                }
                _ => {}
            }
        }
    }

    fn observe_node(&mut self, node: NodeId) {
        let Some(NodeStatus { term, known_height, .. }) = self.cluster.get_status(node) else {
            return;
        };
        let now = self.cluster.now();
        let (old_term, old_height, since) =
            *self.observed.entry(node).or_insert((term, Height(0), now));
        if node.role == Role::Validator {
            self.longest_gap = self.longest_gap.max(now - since);
        }
        let is_new_height = known_height > old_height;
        let since = if is_new_height { now } else { since };
        self.observed.insert(node, (term.max(old_term), known_height.max(old_height), since));
        if is_new_height {
            let is_even = known_height.0.abs_diff(self.first_height.0).is_multiple_of(2);
            self.schedule_deliveries(Anchor::Height, node, 0);
            self.schedule_deliveries(
                if is_even { Anchor::EvenHeight } else { Anchor::OddHeight },
                node,
                0,
            );
        }
        if let Some(number) = term.find_attempt_number().filter(|_| term > old_term) {
            self.schedule_deliveries(Anchor::Clock, node, STEP_MS * u64::from(number == 0));
        }
    }

    fn deliver_payload(&mut self, index: usize, recipient: NodeId) -> Option<()> {
        let NodeStatus { term, known_height, .. } = self.cluster.get_status(recipient)?;
        let mut sender = producer(0);
        let messages = match self.deliveries[index].payload {
            Payload::RegularProposal { .. }
            | Payload::FallbackProposal
            | Payload::CommitProposal => {
                sender = self.cluster.chain().get_leader(term);
                (!term.is_attempt() && sender != producer(6)).then_some(())?;
                self.create_proposal(index, term)?
            }
            Payload::Qc { rank, endorsement_count } => {
                vec![self.create_item(term, Item::Qc(self.find_qc(rank)), 0, endorsement_count)]
            }
            Payload::FallbackBlock { producer: index, is_valid, endorsement_count } => {
                let parent = self.cluster.final_blocks().get(known_height.0 as usize - 1)?;
                let mut header =
                    self.build_block(parent.block.to_ref(), index, None)?.header().clone();
                header.state_root.0[0] ^= u8::from(!is_valid);
                let block = self.cluster.fixture().sign_block(header, Vec::new());
                sender = if endorsement_count == 0 { producer(index) } else { sender };
                let item = Item::Block(block.signed_header().clone());
                vec![match endorsement_count {
                    0 => Message::for_fallback_block(&block),
                    _ => self.create_item(term, item, index, endorsement_count),
                }]
            }
            Payload::Tc => {
                let mut entries = self.timeout_signers.iter();
                let (&term, _) = entries.rfind(|(_, signers)| signers.len() >= VOTERS.len())?;
                let data = TimeoutData { epoch: Epoch(0), term };
                let timeouts = self.cluster.fixture().sign_aggregate(&data, 3);
                let timeout_certificate = Some(TimeoutCertificate { data, timeouts });
                let progress =
                    Progress::for_qc(QuorumCertificate::for_genesis(self.cluster.chain()));
                vec![Message::Progress(Progress { timeout_certificate, ..progress }.into())]
            }
            Payload::Resume => {
                (1..6).for_each(|i| {
                    self.cluster.inject_message(producer(i), recipient, Message::Resume)
                });
                vec![Message::Resume]
            }
            Payload::Reconnection => {
                self.cluster.reset_connections(validator(3));
                Vec::new()
            }
            Payload::ValidatorProgress => {
                sender = validator(3);
                vec![create_progress(QuorumCertificate::for_genesis(self.cluster.chain()))]
            }
        };
        messages.into_iter().for_each(|m| self.cluster.inject_message(sender, recipient, m));
        Some(())
    }

    fn find_qc(&self, rank: usize) -> QuorumCertificate {
        let certified =
            self.voters.values().rev().filter(|(_, voters)| voters.len() >= VOTERS.len());
        let (data, _) = certified.take(rank + 1).last().expect("a block is final");
        self.cluster.fixture().certify(*data)
    }

    /// The endorsers are faulty standbys, beginning with `first_index`.
    fn create_item(&self, term: Term, item: Item, first_index: u16, count: u16) -> Message {
        let fixture = self.cluster.fixture();
        let mut message = EndorsedItem { term, item, endorsements: BTreeMap::new() };
        for index in (first_index..first_index + count).map(|index| index % 6) {
            let key = fixture.node_keys[&producer(index)].leader_key.as_ref().unwrap();
            message.add_endorsement(&fixture.chain, ProducerIndex(index), key);
        }
        Message::Item(message.into())
    }

    /// Builds a fallback block, unless there is a `trade_id`.
    fn build_block(
        &mut self,
        parent: BlockRef,
        index: u16,
        trade_id: Option<String>,
    ) -> Option<Arc<Block>> {
        for entry in self.cluster.final_blocks() {
            self.ledger.replay_block(&entry.block).expect("a final block is valid");
        }
        let fixture = self.cluster.fixture();
        let mut template = BlockTemplate {
            parent,
            slot: parent.slot.next(),
            producer: ProducerIndex(index),
            attempt: BlockHeader::FALLBACK_ATTEMPT,
            size_limit: 1,
        };
        let batch = trade_id.map(|trade_id| {
            template.slot = template.slot.max(Slot(self.cluster.get_current_slot().0 - 2));
            template.attempt = self.round as u32;
            let trades = vec![fixture.create_trade(&trade_id, 0, 1)];
            fixture.sign_batch(testing::parse_name("exchange"), template.slot, trades)
        });
        let key = fixture.node_keys[&producer(index)].producer_key.as_ref()?;
        self.ledger.build_block(&template, batch.as_slice(), key).ok()
    }

    fn create_proposal(&mut self, index: usize, term: Term) -> Option<Vec<Message>> {
        let payload = self.deliveries[index].payload;
        let justify =
            self.find_qc(if let Payload::RegularProposal { rank } = payload { rank } else { 0 });
        let key = (index, term, justify.view());
        if !self.proposals.contains_key(&key) {
            self.round += 2;
            let parent = justify.block();
            let (round, block) = match payload {
                Payload::CommitProposal => (justify.view().round.next(), None),
                Payload::FallbackProposal => {
                    (Round(self.round), Some(self.build_block(parent, 0, None)?))
                }
                _ => {
                    let trade_id = Some(format!("hidden-{}", self.round));
                    (Round(self.round), Some(self.build_block(parent, 0, trade_id)?))
                }
            };
            let data = justify.create_vote_data(
                View { term, round },
                block.as_ref().map_or(parent, |b| b.to_ref()),
            );
            let keys = &self.cluster.fixture().node_keys[&self.cluster.chain().get_leader(term)];
            let signed =
                SignedProposal::sign(self.cluster.chain(), keys.leader_key.as_ref()?, data);
            let proposal = Message::Proposal(Proposal { signed, justify }.into());
            self.proposals
                .insert(key, [proposal].into_iter().chain(block.map(Message::Block)).collect());
        }
        self.proposals.get(&key).cloned()
    }
}
