//! Pacing in a closed loop, in which each signer has a backlog and the producers learn of a batch 100 ms late.

use std::collections::VecDeque;
use std::sync::Arc;

use hinterland_types::clock::Instant;
use hinterland_types::testing::get_utility_name;
use hinterland_types::{Batch, BatchContent, Nonce, SessionId, Slot};

use super::super::tests::{FIXTURE, create_context};
use super::*;

const ROUND_TIME: Duration = Duration::from_millis(100);
const ROUNDS_PER_BLOCK: usize = 5;
/// The batches of one signer that the producers' queues hold.
const QUEUED_BATCH_COUNT: usize = 20;

/// The buyer, the seller and the number of a trade.
type TradeKey = (u16, u16, usize);

struct Market {
    context: Context,
    unmatched: Unmatched,
    backlogs: Vec<VecDeque<Arc<Batch>>>,
    round_count: usize,
}

impl Market {
    /// Participant i confirms `confirmations[i]`, in that order and in full, numbered batches.
    fn new(confirmations: impl IntoIterator<Item = Vec<TradeKey>>) -> Self {
        let sign_backlog = |(keys, index): (Vec<TradeKey>, u16)| {
            let signer = get_utility_name(index);
            let sign_batch = |(keys, number): (&[TradeKey], u16)| {
                let trades = Vec::from_iter(keys.iter().map(|&(buyer, seller, number)| {
                    FIXTURE.create_trade(&number.to_string(), buyer, seller)
                }));
                let nonce = Nonce::ZERO.with_sequence_number(SessionId::ZERO, number);
                let content = BatchContent { signer, nonce, expiry_slot: Slot(60), trades };
                Arc::new(Batch::sign(&FIXTURE.chain, &FIXTURE.member_keys[&signer], content))
            };
            keys.chunks(MAX_BATCH_CONFIRMATIONS).zip(0..).map(sign_batch).collect()
        };
        Self {
            context: create_context(),
            unmatched: Unmatched::default(),
            backlogs: confirmations.into_iter().zip(0..).map(sign_backlog).collect(),
            round_count: 0,
        }
    }

    /// Records the next `batch_count` batches of `signer` without pacing.
    fn stream_batches(&mut self, signer: usize, batch_count: usize) {
        for batch in self.backlogs[signer].drain(..batch_count) {
            self.unmatched.record_batch(&self.context, &batch);
        }
    }

    /// Streams every queued batch that is not ahead at the start of the round, and returns their number.
    fn run_round(&mut self, congestion: Congestion) -> usize {
        let mut released = Vec::new();
        for backlog in &mut self.backlogs {
            for _ in 0..QUEUED_BATCH_COUNT {
                let index = backlog.iter().take(QUEUED_BATCH_COUNT).position(|batch| {
                    let queued = QueuedBatch::new(&self.context, batch.clone());
                    !self.unmatched.is_ahead(&self.context, &queued, congestion)
                });
                released.extend(index.and_then(|index| backlog.remove(index)));
            }
        }
        self.round_count += 1;
        self.context.time.monotonic = Instant(ROUND_TIME * self.round_count as u32);
        released.iter().for_each(|batch| self.unmatched.record_batch(&self.context, batch));
        if self.round_count.is_multiple_of(ROUNDS_PER_BLOCK) {
            self.unmatched.handle_final_block();
        }
        released.len()
    }
}

/// Returns a market in which all pairs of four participants trade equally, and confirm in the same order.
fn create_even_market(batches_per_signer: usize) -> Market {
    let pairs = [(0, 1), (2, 3), (0, 2), (1, 3), (0, 3), (1, 2)];
    Market::new((0..4).map(|signer| {
        let keys = pairs
            .into_iter()
            .cycle()
            .zip(0..)
            .map(|((buyer, seller), number)| (buyer, seller, number));
        let own_keys = keys.filter(|&(buyer, seller, _)| signer == buyer || signer == seller);
        own_keys.take(batches_per_signer * MAX_BATCH_CONFIRMATIONS).collect()
    }))
}

#[test]
fn goodput_after_a_low_rate_is_at_least_250_000_trades_per_s_with_a_bounded_surplus() {
    let mut market = create_even_market(120);
    (0..4).for_each(|signer| market.stream_batches(signer, 1));
    market.unmatched.handle_final_block();
    let batch_counts = [(); 5].map(|()| market.run_round(Congestion::RecentBacklog));
    assert!(batch_counts.iter().all(|&count| count >= 50), "batch_counts are {batch_counts:?}");
    assert!(market.unmatched.count_confirmations() < 100_000);
}

#[test]
fn signer_whose_counterparties_pause_stops_at_its_allowance_although_all_producers_send() {
    let mut market = create_even_market(100);
    (0..4).for_each(|signer| market.stream_batches(signer, 5));
    market.unmatched.handle_final_block();
    market.backlogs.truncate(1);
    let batch_count: usize = (0..4).map(|_| market.run_round(Congestion::RecentBacklog)).sum();
    assert!((20..30).contains(&batch_count), "batch_count is {batch_count}");
}

/// Each participant first confirms its trades with the next one, which first confirms other trades.
#[test]
fn cycle_of_signers_that_wait_for_each_other_drains_at_the_full_rate() {
    let list_keys = |buyer: u16, numbers: std::ops::Range<usize>| {
        numbers.map(move |number| (buyer, (buyer + 1) % 3, number))
    };
    let mut market = Market::new((0..3).map(|signer| {
        let previous = (signer + 2) % 3;
        let keys = list_keys(signer, 0..5_000).chain(list_keys(previous, 0..5_000));
        keys.chain(list_keys(signer, 5_000..105_000))
            .chain(list_keys(previous, 5_000..105_000))
            .collect()
    }));
    for batch_count in [5, 5, 60] {
        (0..3).for_each(|signer| market.stream_batches(signer, batch_count));
    }
    market.unmatched.handle_final_block();
    assert_eq!(market.unmatched.totals().surplus, 180_000);
    for _ in 0..10 {
        market.run_round(Congestion::None);
    }
    assert!(market.backlogs.iter().all(VecDeque::is_empty));
    assert_eq!(market.unmatched.count_confirmations(), 0);
}
