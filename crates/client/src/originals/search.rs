//! Locates the original results that the ledger no longer retains.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_api_types::MAX_PAGE_BLOCKS;
use hinterland_types::{
    BlockHeader, Chain, Height, MAX_GATE_EXTENSION, Outcome, ProvenResult, ResultLocation,
    Timestamp, Trade,
};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{OriginalFetcher, repeat_read};
use crate::delivery::{Delivery, QueuedTrade};
use crate::tracker::Duplicate;
use crate::{Resolution, TradeLookup};

/// The number of lookups after which their resolutions are delivered.
const LOOKUPS_PER_TASK: usize = 50;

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
                    self.reader.chain().get_slot_start(answer.result().results.header().slot);
                self.reader.is_retained_at(&queued.trade, refused_at)
            });
        self.resolve_located(retained, &HashMap::new(), tasks);
        if !others.is_empty() {
            tasks.spawn(self.clone().search_originals(others));
        }
    }

    async fn search_originals(self: Arc<Self>, mut submissions: Vec<(QueuedTrade, Resolution)>) {
        let has_archives = !self.reader.list_archives().is_empty();
        // Validators keep an old result for a time, but their denial proves nothing.
        let can_look_up = has_archives || submissions.len() <= LOOKUPS_PER_TASK;
        let mut lookups = JoinSet::new();
        while can_look_up && !submissions.is_empty() {
            let group = submissions.split_off(submissions.len().saturating_sub(LOOKUPS_PER_TASK));
            let fetcher = self.clone();
            lookups.spawn(
                async move { (fetcher.look_up_originals(&group, has_archives).await, group) },
            );
        }
        let mut fetches = JoinSet::new();
        while let Some(Ok((locations, mut group))) = lookups.join_next().await {
            submissions
                .extend(group.extract_if(.., |(queued, _)| !locations.contains_key(&queued.trade)));
            self.resolve_located(group, &locations, &mut fetches);
        }
        let permit = self.search_permits.acquire().await;
        self.scan_feed(submissions, &mut fetches).await;
        drop(permit);
        while fetches.join_next().await.is_some() {}
    }

    /// Returns the trades that a lookup decides, each with the location of its result, if it has one.
    async fn look_up_originals(
        &self,
        submissions: &[(QueuedTrade, Resolution)],
        has_archives: bool,
    ) -> HashMap<Trade, Option<ResultLocation>> {
        let _permit = self.search_permits.acquire().await;
        let mut can_look_up = true;
        let mut locations = HashMap::new();
        for (QueuedTrade { trade, .. }, _) in submissions {
            if can_look_up {
                let identity = trade.to_identity();
                let lookup = self.reader.find_trade_or_terms(&identity, Some(trade));
                let lookup = timeout(self.reader.get_status_timeout(), lookup);
                match lookup.await.ok().and_then(Result::ok) {
                    Some(TradeLookup::Unknown) if has_archives => {
                        _ = locations.insert(trade.clone(), None)
                    }
                    // A later trade with the identity has a later delivery.
                    Some(TradeLookup::Final(receipt))
                        if receipt.trade == *trade
                            || (has_archives
                                && receipt.trade.delivery_start <= trade.delivery_start) =>
                    {
                        let is_own = receipt.trade == *trade
                            && (receipt.result != Outcome::Withdrawn
                                || receipt.submitter == self.signer);
                        let (height, leaf_index) = (receipt.height, receipt.leaf_index);
                        let location = ResultLocation { height, leaf_index };
                        locations.insert(trade.clone(), is_own.then_some(location));
                    }
                    result => can_look_up = result.is_some(),
                }
            }
        }
        locations
    }

    /// Resolves each submission once the signer's feed has shown its result, or has none in its
    /// delivery window. The latest blocks come first, because most trades are confirmed close to delivery.
    async fn scan_feed(
        self: &Arc<Self>,
        mut submissions: Vec<(QueuedTrade, Resolution)>,
        fetches: &mut JoinSet<()>,
    ) {
        let chain = self.reader.chain();
        let directory = self.reader.get_directory();
        let entry = directory.find_participant(self.signer).expect("the signer is a participant");
        let get_heights = |(queued, answer): &(QueuedTrade, Resolution)| {
            let header = answer.result().results.header();
            let heights = compute_result_heights(&chain, &queued.trade, header);
            heights.start.max(entry.admission_height.0 + 1)..heights.end
        };
        let mut locations =
            HashMap::from_iter(submissions.iter().map(|(queued, _)| (queued.trade.clone(), None)));
        let mut end = u64::MAX;
        while let Some(range) = select_next_range(submissions.iter().map(get_heights), end) {
            let mut height = Height(range.start - 1);
            while height.next().0 < range.end {
                let cursor = height.into();
                for block in repeat_read(|| self.reader.read_feed_page(self.signer, cursor)).await {
                    height = block.height;
                    for ProvenResult { trade, outcome, leaf_index, .. } in block.results {
                        let location = match outcome {
                            // An agent's feed has only this for a trade that the parties settled.
                            Outcome::Duplicate(location) => location,
                            _ if outcome.is_final() => ResultLocation { height, leaf_index },
                            _ => continue,
                        };
                        locations.entry(trade).and_modify(|entry| *entry = Some(location));
                    }
                }
            }
            end = range.start;
            let decided = submissions.extract_if(.., |submission| {
                locations[&submission.0.trade].is_some() || get_heights(submission).start >= end
            });
            self.resolve_located(decided.collect(), &locations, fetches);
        }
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

/// Returns the heights up to `header` at which `trade` can have a result. A slot has at most one
/// block, which bounds the heights of the delivery window.
fn compute_result_heights(chain: &Chain, trade: &Trade, header: &BlockHeader) -> Range<u64> {
    let delivery = trade.delivery_start.start();
    let horizon = Duration::from_hours(24) * chain.parameters().delivery_horizon_days;
    let opened_at = Timestamp(delivery.0.saturating_sub(horizon.as_millis() as u64));
    let slot_count = header.slot.0.saturating_sub(chain.get_slot_at(opened_at).0);
    // Only an expiry follows the last gate, and then only after an outage.
    let last_slot = chain.get_slot_at(delivery + MAX_GATE_EXTENSION);
    header.height.0.saturating_sub(slot_count)..header.height.0.min(last_slot.0) + 1
}

/// Returns the latest page below `end` of any of `windows`, or `None` if there is no window.
fn select_next_range(windows: impl Iterator<Item = Range<u64>>, end: u64) -> Option<Range<u64>> {
    let windows = windows.map(|window| window.start..window.end.min(end));
    let latest = windows.max_by_key(|window| (!window.is_empty(), window.end))?;
    Some(latest.end.saturating_sub(MAX_PAGE_BLOCKS as u64).max(latest.start)..latest.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scan_skips_the_heights_between_two_delivery_windows() {
        let select_range = |end| select_next_range([10..20, 50_000..51_500].into_iter(), end);
        assert_eq!(select_range(u64::MAX), Some(50_500..51_500));
        assert_eq!(select_range(50_500), Some(50_000..50_500));
        assert_eq!(select_range(50_000), Some(10..20));
    }
}
