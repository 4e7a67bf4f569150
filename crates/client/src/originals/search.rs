//! Locates the original results that the ledger no longer retains.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use hinterland_api_types::{MAX_SEARCHED_TRADES, TradeQuery};
use hinterland_client_core::submission::UpdateSink;
use hinterland_types::{
    Chain, Height, MAX_GATE_EXTENSION, Name, Outcome, ResultLocation, Slot, Timestamp, Trade,
};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{OriginalFetcher, get_result};
use crate::delivery::{Delivery, Duplicate, QueuedTrade};
use crate::failover::TIME_PER_BYTE;
use crate::reader::ResultSearch;
use crate::{MIN_ARCHIVE_COUNT, ReadError, Resolution, ResultHandle, TradeLookup};

/// The number of lookups after which their resolutions are delivered.
const LOOKUPS_PER_TASK: usize = 50;
/// The searches follow the lookups of a block, so those end once the ones that decided nothing have
/// taken this long in all.
const MAX_UNDECIDED_LOOKUP_MS: u64 = 10_000;
/// After this time, further nodes join the first one of a search, which may be faulty.
const FIRST_PASS_TIMEOUT: Duration = Duration::from_secs(20);
/// Up to this length, its responses extend that time, which stays below the commands' default timeout.
const MAX_FIRST_PASS_BYTES: usize = 160_000;
const DELIVERY_INTERVAL: Duration = Duration::from_millis(500);
const QUARTER_HOURS_PER_DAY: u32 = 96;

impl OriginalFetcher {
    /// Resolves each submission with its original result, or with the ledger's answer if it has none.
    pub fn spawn_searches(
        self: &Arc<Self>,
        submissions: Vec<(QueuedTrade, Resolution)>,
        tasks: &mut JoinSet<()>,
    ) {
        let (retained, others): (Vec<_>, Vec<_>) =
            submissions.into_iter().partition(|(queued, answer)| {
                let refused_at =
                    self.reader.chain().get_slot_start(get_result(answer).header().slot);
                self.reader.is_retained_at(&queued.trade, refused_at)
            });
        self.resolve_located(retained, &HashMap::new(), tasks);
        if !others.is_empty() {
            tasks.spawn(self.clone().search_originals(others));
        }
    }

    async fn search_originals(self: Arc<Self>, mut submissions: Vec<(QueuedTrade, Resolution)>) {
        let has_archives = !self.reader.list_archives().is_empty();
        let mut lookups = JoinSet::new();
        let undecided_ms = Arc::<AtomicU64>::default();
        while has_archives && !submissions.is_empty() {
            let group = submissions.split_off(submissions.len().saturating_sub(LOOKUPS_PER_TASK));
            let (fetcher, undecided_ms) = (self.clone(), undecided_ms.clone());
            lookups.spawn(async move {
                (fetcher.look_up_originals(&group, &undecided_ms).await, group)
            });
        }
        let mut fetches = JoinSet::new();
        while let Some(Ok((locations, mut group))) = lookups.join_next().await {
            submissions
                .extend(group.extract_if(.., |(queued, _)| !locations.contains_key(&queued.trade)));
            self.resolve_located(group, &locations, &mut fetches);
        }
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for submission in submissions {
            groups
                .entry(get_group_key(self.signer, &submission.0.trade))
                .or_default()
                .push(submission);
        }
        for mut group in groups.into_values().rev() {
            while !group.is_empty() {
                let part = group.split_off(group.len().saturating_sub(MAX_SEARCHED_TRADES));
                fetches.spawn(self.clone().search_blocks(part));
            }
        }
        while fetches.join_next().await.is_some() {}
    }

    /// Returns the trades that a lookup decides, each with the location of its result, if it has one.
    async fn look_up_originals(
        &self,
        submissions: &[(QueuedTrade, Resolution)],
        undecided_ms: &AtomicU64,
    ) -> HashMap<Trade, Option<ResultLocation>> {
        let _permit = self.search_permits.acquire().await;
        let mut can_look_up = true;
        let mut locations = HashMap::new();
        let accepts_absence = self.reader.list_archives().len() >= MIN_ARCHIVE_COUNT;
        for (QueuedTrade { trade, .. }, answer) in submissions {
            if can_look_up && undecided_ms.load(Ordering::Relaxed) < MAX_UNDECIDED_LOOKUP_MS {
                let started_at = Instant::now();
                match self.reader.find_archived_trade(trade, get_result(answer).height()).await {
                    Some(TradeLookup::Unknown) if accepts_absence => {
                        _ = locations.insert(trade.clone(), None)
                    }
                    Some(TradeLookup::Final(receipt))
                        if receipt.trade == *trade
                            || (accepts_absence
                                && !self
                                    .reader
                                    .may_hide_result(receipt.finality_proof.header(), trade)) =>
                    {
                        let is_own = receipt.trade == *trade
                            && self.is_original(receipt.result, receipt.submitter);
                        let (height, leaf_index) = (receipt.height, receipt.leaf_index);
                        let location = ResultLocation { height, leaf_index };
                        locations.insert(trade.clone(), is_own.then_some(location));
                    }
                    result => {
                        can_look_up = result.is_some();
                        // Rounded up, so that fast lookups count too.
                        let elapsed_ms = started_at.elapsed().as_millis() as u64 + 1;
                        undecided_ms.fetch_add(elapsed_ms, Ordering::Relaxed);
                    }
                }
            }
        }
        locations
    }

    /// Returns whether a final result with the terms of a submission is the answer to it.
    fn is_original(&self, outcome: Outcome, submitter: Name) -> bool {
        outcome != Outcome::Withdrawn || submitter == self.signer
    }

    /// Resolves `submissions` from the blocks of their delivery windows, and else from the later ones, which
    /// can hold a trade that the operators have booked.
    async fn search_blocks(self: Arc<Self>, submissions: Vec<(QueuedTrade, Resolution)>) {
        let chain = self.reader.chain();
        let windows = submissions.iter().map(|(queued, answer)| {
            let header = get_result(answer).header();
            compute_result_heights(&chain, &queued.trade, header.slot, header.height)
        });
        let window =
            windows.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        let answer_heights = submissions.iter().map(|(_, answer)| get_result(answer).height().0);
        let later_heights = window.end..answer_heights.fold(0, u64::max) + 1;
        let remaining = self.search_heights(submissions, window, later_heights.is_empty()).await;
        if !remaining.is_empty() {
            self.search_heights(remaining, later_heights, true).await;
        }
    }

    /// Resolves the `submissions` that have a result at `heights`. The others get the ledger's answer if
    /// `is_last_search`, and are otherwise returned.
    async fn search_heights(
        self: &Arc<Self>,
        submissions: Vec<(QueuedTrade, Resolution)>,
        heights: Range<u64>,
        is_last_search: bool,
    ) -> Vec<(QueuedTrade, Resolution)> {
        let min_height = self.reader.get_verified_height();
        let (mut remaining, mut hidden, first_height) = (Vec::new(), Vec::new(), heights.start);
        let queries = Vec::from_iter(submissions.iter().map(|s| create_query(&s.0.trade)));
        let search = ResultSearch::new(&self.reader, &queries, heights);
        let mut submissions = Vec::from_iter(submissions.into_iter().map(Some));
        let mut run = std::pin::pin!(self.run_search(&search));
        // They are separate tasks, because the search makes progress only while it is polled.
        let mut deliveries = JoinSet::new();
        // An absence can take long to confirm, which must not delay the results that have been found.
        while submissions.iter().any(Option::is_some) {
            let status = timeout(DELIVERY_INTERVAL, &mut run).await;
            let mut resolutions = Vec::new();
            for (submission, result) in submissions.iter_mut().zip(search.list_results()) {
                let is_decided = result.is_some() || status.is_ok();
                let Some((queued, answer)) = submission.take_if(|_| is_decided) else { continue };
                // A party may have revoked this agent, which the ledger then answers for each trade.
                if result.is_none() && matches!(status, Ok(Err(_))) {
                    let _ = self.inbox.push_trade(queued);
                    continue;
                }
                if let Some(result) =
                    result.clone().filter(|r| self.may_hide_original(r, &queued.trade))
                {
                    hidden.push((queued, answer, result));
                    continue;
                }
                let original = result.filter(|result| {
                    *result.trade() == queued.trade
                        && self.is_original(result.outcome(), result.submitter())
                });
                match original {
                    Some(original) => resolutions.push((queued, Resolution::Final(original))),
                    None if is_last_search => resolutions.push((queued, answer)),
                    None => remaining.push((queued, answer)),
                }
            }
            if !resolutions.is_empty() {
                let fetcher = self.clone();
                deliveries
                    .spawn(async move { fetcher.deliver_originals(resolutions, min_height).await });
            }
        }
        for (queued, answer, later) in hidden {
            let heights = first_height..later.height().0;
            let Ok(original) = self.reader.search_terms(&queued.trade, heights).await else {
                let _ = self.inbox.push_trade(queued);
                continue;
            };
            match original.filter(|result| self.is_original(result.outcome(), result.submitter())) {
                Some(original) => {
                    self.deliver_originals(vec![(queued, Resolution::Final(original))], min_height)
                        .await
                }
                None if is_last_search => self.deliver_resolutions([(queued, answer)]),
                None => remaining.push((queued, answer)),
            }
        }
        while deliveries.join_next().await.is_some() {}
        remaining
    }

    /// Returns whether `result` has other terms, and may have been booked after a result of `trade`.
    fn may_hide_original(&self, result: &ResultHandle, trade: &Trade) -> bool {
        result.trade() != trade && self.reader.may_hide_result(result.header(), trade)
    }

    /// Cancels no page, because one can take long on a slow link.
    async fn run_search(&self, search: &ResultSearch<'_>) -> Result<(), ReadError> {
        let permit = self.first_pass_permits.acquire().await;
        let (started_at, received_bytes) = (Instant::now(), Arc::<AtomicUsize>::default());
        let mut first_pass =
            std::pin::pin!(search.query_single_node(received_bytes.clone()).fuse());
        while timeout(DELIVERY_INTERVAL, &mut first_pass).await.is_err()
            && started_at.elapsed()
                < compute_first_pass_timeout(received_bytes.load(Ordering::Relaxed))
        {}
        drop(permit);
        let mut completion = std::pin::pin!(async {
            let _permit = self.absence_permits.acquire().await;
            search.run_to_completion().await
        });
        while !search.is_complete() {
            tokio::select! {
                result = &mut completion => return result,
                () = &mut first_pass => {}
            }
        }
        Ok(())
    }

    fn resolve_located(
        self: &Arc<Self>,
        submissions: Vec<(QueuedTrade, Resolution)>,
        locations: &HashMap<Trade, Option<ResultLocation>>,
        tasks: &mut JoinSet<()>,
    ) {
        if submissions.is_empty() {
            return;
        }
        let mut delivery = Delivery::new(Instant::now());
        let mut duplicates = Vec::new();
        for (queued, answer) in submissions {
            match locations.get(&queued.trade) {
                Some(&Some(location)) => duplicates.push(Duplicate { location, queued }),
                _ => delivery.add_resolution(queued, answer),
            }
        }
        delivery.send_updates(&self.inbox.queued_bytes);
        self.spawn_fetches(duplicates, tasks);
    }
}

fn compute_first_pass_timeout(received_bytes: usize) -> Duration {
    FIRST_PASS_TIMEOUT + TIME_PER_BYTE * received_bytes.min(MAX_FIRST_PASS_BYTES) as u32
}

/// Returns the heights up to `height`, which is not after `slot`, at which a confirmation of `trade` can get a result.
/// A slot has at most one block, which bounds the heights of the delivery window.
pub(crate) fn compute_result_heights(
    chain: &Chain,
    trade: &Trade,
    slot: Slot,
    height: Height,
) -> Range<u64> {
    let delivery = trade.delivery_start.start();
    let horizon = Duration::from_hours(24) * chain.parameters().delivery_horizon_days;
    let opened_at = Timestamp(delivery.0.saturating_sub(horizon.as_millis() as u64));
    let slot_count = slot.0.saturating_sub(chain.get_slot_at(opened_at).0);
    // Only an expiry follows the last gate, and then only after an outage.
    let last_slot = chain.get_slot_at(delivery + MAX_GATE_EXTENSION);
    height.0.saturating_sub(slot_count).max(1)..height.0.min(last_slot.0) + 1
}

pub(crate) fn create_query(trade: &Trade) -> TradeQuery {
    let Trade { buyer, seller, ref trade_id, delivery_start, .. } = *trade;
    TradeQuery { buyer, seller, trade_id: trade_id.clone(), delivery_start: Some(delivery_start) }
}

/// A search reads one party's results in the delivery windows of all its trades, so they are of one day.
fn get_group_key(signer: Name, trade: &Trade) -> (u32, Name) {
    (trade.delivery_start.0 / QUARTER_HOURS_PER_DAY, create_query(trade).select_party(signer))
}

#[cfg(test)]
mod tests {
    use hinterland_types::QuarterHour;
    use hinterland_types::testing::{Fixture, parse_name};

    use super::*;

    #[test]
    fn endless_page_leaves_time_for_other_nodes_within_a_minute() {
        let lookup_time = Duration::from_millis(MAX_UNDECIDED_LOOKUP_MS);
        assert!(lookup_time + compute_first_pass_timeout(usize::MAX) <= Duration::from_secs(50));
    }

    #[test]
    fn searches_cover_one_party_and_one_day() {
        let [trade, reversed] =
            [(0, 1), (1, 0)].map(|(b, s)| Fixture::default().create_trade("a", b, s));
        let delivery_start = QuarterHour(trade.delivery_start.0 - 365 * QUARTER_HOURS_PER_DAY);
        let mistyped = Trade { delivery_start, ..trade.clone() };
        let shares_search =
            |signer, other| get_group_key(signer, &trade) == get_group_key(signer, other);
        assert!(shares_search(trade.buyer, &reversed));
        assert!(!shares_search(trade.buyer, &mistyped));
        assert!(!shares_search(parse_name("exchange"), &reversed));
    }
}
