//! Timed attacks on the fallback. Three leaders, six producers and one of four validators are
//! Byzantine, every message takes δ, and the honest producer takes 450 ms per block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{Receiver, channel};

use hinterland_consensus::{EndorsedItem, Item};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::Anchor::*;
use self::Payload::*;
use crate::support::*;

const DELAY_MS: u64 = 50;
const STEP_MS: u64 = 210;
const MAX_GAP: Duration = Duration::from_millis(4_200);
const HONEST: &[NodeId] = &[validator(0), validator(1), validator(2), producer(6)];
/// With the faulty validator they are a quorum.
const VOTERS: &[NodeId] = &[validator(0), validator(1)];
const FIRST: &[NodeId] = &[validator(0)];
const LAST: &[NodeId] = &[validator(2)];
const STANDBY: &[NodeId] = &[producer(6)];

#[derive(Debug, Clone, Copy)]
enum Anchor {
    LastFinalBlock,
    /// When the recipient enters its first attempt, which is one step before its clock starts.
    AttemptEntry,
}

#[derive(Debug, Clone, Copy)]
enum Payload {
    ValidBlock(u16),
    InvalidBlock(u16),
    /// The highest certificate that the faulty validator's vote completes.
    HighQc,
}

/// `payload` arrives `offset_ms` after `anchor`, endorsed by `endorsement_count` faulty standbys.
#[derive(Debug, Clone, Copy)]
struct Delivery {
    anchor: Anchor,
    offset_ms: u64,
    payload: Payload,
    recipients: &'static [NodeId],
    endorsement_count: u16,
}

fn deliver_early(payload: Payload, recipients: &'static [NodeId]) -> Delivery {
    Delivery { anchor: LastFinalBlock, offset_ms: 900, payload, recipients, endorsement_count: 0 }
}

/// Arrives just before a recipient stops accepting items with `endorsement_count` endorsements.
fn deliver_late(
    payload: Payload,
    recipients: &'static [NodeId],
    endorsement_count: u16,
) -> Delivery {
    let half_step_count = 2 * u64::from(endorsement_count + 1) + u64::from(recipients == STANDBY);
    let offset_ms = half_step_count * STEP_MS / 2 - 3;
    Delivery { anchor: AttemptEntry, offset_ms, payload, recipients, endorsement_count }
}

struct Adversary {
    cluster: Cluster,
    messages: Receiver<(NodeId, Message)>,
    attempts: BTreeMap<NodeId, (Term, Duration)>,
    fallback_headers: BTreeMap<u16, BlockHeader>,
    votes: BTreeMap<(View, BlockId), (VoteData, BTreeSet<NodeId>)>,
}

impl Adversary {
    /// From now on the faulty nodes send only heartbeats and, if `hides_block`, a block to `VOTERS`.
    fn start(hides_block: bool) -> Result<Self, Violation> {
        let link = LinkQuality::with_delay_ms(DELAY_MS, DELAY_MS);
        let scripted_nodes = list_nodes(0..3, 0..6, 3..4);
        let mut cluster =
            start_cluster(ClusterConfig { link, scripted_nodes, ..create_config(4) })?;
        let is_last = |entry: &FinalBlock| entry.block.header().slot == Slot(7);
        assert!(cluster.run_until(SECOND, |cluster| cluster.final_blocks().iter().any(is_last))?);
        let (message_sender, messages) = channel();
        cluster.set_interceptor(move |Envelope { sender, recipient, message, .. }| {
            message_sender.send((sender, message.clone())).ok()?;
            let is_block = message.find_block_header().is_some();
            match message {
                Message::FallbackBlock(_) if sender == producer(6) => {
                    Some(Duration::from_millis(450))
                }
                Message::Heartbeat | Message::LeaderHeartbeat { .. } => Some(Duration::ZERO),
                _ if is_block && hides_block && VOTERS.contains(&recipient) => Some(Duration::ZERO),
                _ => HONEST.contains(&sender).then_some(Duration::ZERO),
            }
        });
        Ok(Self {
            cluster,
            messages,
            attempts: BTreeMap::new(),
            fallback_headers: BTreeMap::new(),
            votes: BTreeMap::new(),
        })
    }

    fn observe_messages(&mut self) {
        for (sender, message) in self.messages.try_iter() {
            match message {
                Message::Item(item) => {
                    self.attempts.entry(sender).or_insert((item.term, self.cluster.now()));
                }
                Message::FallbackBlock(signed) => {
                    self.fallback_headers
                        .entry(signed.header.producer.0)
                        .or_insert(signed.header.clone());
                }
                Message::Vote(vote) if HONEST.contains(&sender) => {
                    let entry = self.votes.entry((vote.data.view, vote.data.block.id));
                    entry.or_insert((vote.data, BTreeSet::new())).1.insert(sender);
                }
                _ => {}
            }
        }
    }

    fn send_payload(&mut self, delivery: Delivery, recipient: NodeId) -> Option<()> {
        let fixture = self.cluster.fixture();
        let sign_header =
            |header| Item::Block(fixture.sign_block(header, vec![]).signed_header().clone());
        let item =
            match delivery.payload {
                ValidBlock(index) => sign_header(self.fallback_headers[&index].clone()),
                InvalidBlock(index) => sign_header(BlockHeader {
                    state_root: Hash::ZERO,
                    ..self.fallback_headers[&index].clone()
                }),
                HighQc => Item::Qc(fixture.certify(
                    self.votes.values().rfind(|(_, voters)| voters.len() >= VOTERS.len())?.0,
                )),
            };
        let term = self.attempts.get(&recipient).map_or(Term(0), |&(term, _)| term);
        let mut message = EndorsedItem { term, item, endorsements: BTreeMap::new() };
        for index in 0..delivery.endorsement_count {
            let key = fixture.node_keys[&producer(index)].leader_key.as_ref()?;
            message.add_endorsement(&fixture.chain, ProducerIndex(index), key);
        }
        self.cluster.inject_message(producer(0), recipient, Message::Item(message.into()));
        Some(())
    }
}

/// Requires that attempt 0 gives every honest node a new final block within `MAX_GAP`.
fn run_attack(hides_block: bool, deliveries: &[Delivery]) -> Result<Duration, Violation> {
    let mut adversary = Adversary::start(hides_block)?;
    let start = adversary.cluster.now();
    let height = adversary.cluster.get_final_height();
    let mut pending = Vec::from_iter(
        deliveries.iter().flat_map(|&d| d.recipients.iter().map(move |&node| (d, node))),
    );
    while HONEST.iter().any(|&node| get_status(&adversary.cluster, node).known_height <= height) {
        adversary.cluster.run_for_ms(1)?;
        adversary.observe_messages();
        let now = adversary.cluster.now();
        assert!(now - start <= MAX_GAP, "gap exceeds MAX_GAP under {deliveries:?}");
        pending.retain(|&(delivery, recipient)| {
            let anchor_time = match delivery.anchor {
                LastFinalBlock => Some(start),
                AttemptEntry => adversary.attempts.get(&recipient).map(|&(_, time)| time),
            };
            let delay = Duration::from_millis(delivery.offset_ms - DELAY_MS);
            anchor_time.is_none_or(|time| now < time + delay)
                || adversary.send_payload(delivery, recipient).is_none()
        });
    }
    Ok(adversary.cluster.now() - start)
}

#[test]
fn first_attempt_survives_each_scripted_attack() -> TestResult {
    let offer_blocks = |create_payload: fn(u16) -> Payload, recipients| {
        Vec::from_iter((0..6).map(|index| deliver_early(create_payload(index), recipients)))
    };
    // No two validators then cast the same vote in round 1.
    let split_votes = |mut deliveries: Vec<Delivery>| {
        for (index, recipients) in [(4, FIRST), (5, LAST)] {
            deliveries.push(deliver_early(ValidBlock(index), recipients));
        }
        deliveries
    };
    let late_blocks = (3..7).map(|count| deliver_late(ValidBlock(6 - count), LAST, count));
    let late_lock = Delivery { endorsement_count: 0, ..deliver_late(HighQc, FIRST, 6) };
    let unendorsed = Delivery { endorsement_count: 0, ..deliver_late(ValidBlock(0), LAST, 7) };
    let attacks = [
        ("silence", false, vec![]),
        ("invalid blocks", false, offer_blocks(InvalidBlock, HONEST)),
        ("valid blocks", false, offer_blocks(ValidBlock, HONEST)),
        ("partial delivery", false, offer_blocks(ValidBlock, VOTERS)),
        (
            "equivocation",
            false,
            [offer_blocks(ValidBlock, VOTERS), offer_blocks(InvalidBlock, LAST)].concat(),
        ),
        ("blocks at each deadline", false, split_votes(late_blocks.collect())),
        ("unendorsed block at the close", false, split_votes(vec![unendorsed])),
        ("late lock", false, [offer_blocks(ValidBlock, VOTERS), vec![late_lock]].concat()),
        ("hidden lock", true, vec![Delivery { offset_ms: 1_550, ..deliver_early(HighQc, FIRST) }]),
        ("hidden certificate", true, split_votes(vec![deliver_late(HighQc, LAST, 6)])),
        ("certificate for the standby", true, split_votes(vec![deliver_late(HighQc, STANDBY, 6)])),
    ];
    for (name, hides_block, deliveries) in attacks {
        println!("{name}: gap {:.3?}", run_attack(hides_block, &deliveries)?);
    }
    Ok(())
}

#[test]
fn first_attempt_survives_random_attacks() -> TestResult {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut longest_gap = Duration::ZERO;
    for _ in 0..60 {
        let deliveries = Vec::from_iter((0..8).map(|_| {
            let index = random.random_range(0..6);
            let payload =
                [ValidBlock(index), InvalidBlock(index), HighQc][random.random_range(0..3)];
            let recipients = [VOTERS, FIRST, LAST, STANDBY][random.random_range(0..4)];
            match random.random_range(0..11) {
                count @ 0..7 => deliver_late(payload, recipients, count),
                _ => deliver_early(ValidBlock(index), recipients),
            }
        }));
        longest_gap = longest_gap.max(run_attack(random.random(), &deliveries)?);
    }
    println!("random attacks: longest gap {longest_gap:.3?}");
    assert!(longest_gap > 3 * SECOND, "no attack has defeated round 1");
    Ok(())
}
