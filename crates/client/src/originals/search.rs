//! Locates the original results that the ledger no longer retains.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_api_types::MAX_PAGE_BLOCKS;
use hinterland_types::{
    BlockHeader, Height, MAX_GATE_EXTENSION, Outcome, ResultLocation, Timestamp, Trade,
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
        let (retained, mut others): (Vec<_>, Vec<_>) =
            submissions.into_iter().partition(|(queued, answer)| {
                let refused_at =
                    self.reader.chain().get_slot_start(answer.result().results.header().slot);
                self.reader.is_retained_at(&queued.trade, refused_at)
            });
        if !retained.is_empty() {
            self.resolve_located(retained, &HashMap::new(), tasks);
        }
        while !others.is_empty() {
            let has_archives = !self.reader.list_archives().is_empty();
            let start =
                if has_archives { others.len().saturating_sub(LOOKUPS_PER_TASK) } else { 0 };
            tasks.spawn(self.clone().search_originals(others.split_off(start), has_archives));
        }
    }

    async fn search_originals(
        self: Arc<Self>,
        submissions: Vec<(QueuedTrade, Resolution)>,
        mut can_ask_archives: bool,
    ) {
        let permit = self.search_permits.acquire().await;
        let mut locations = HashMap::new();
        let mut undecided = HashMap::new();
        for (QueuedTrade { trade, .. }, _) in &submissions {
            if can_ask_archives {
                let identity = trade.to_identity();
                let lookup = self.reader.find_trade_or_terms(&identity, Some(trade));
                let lookup = timeout(self.reader.get_status_timeout(), lookup);
                match lookup.await.ok().and_then(Result::ok) {
                    Some(TradeLookup::Unknown) => continue,
                    // A later trade with the identity has a later delivery.
                    Some(TradeLookup::Final(receipt))
                        if receipt.trade.delivery_start <= trade.delivery_start =>
                    {
                        let is_own = receipt.trade == *trade
                            && (receipt.result != Outcome::Withdrawn
                                || receipt.submitter == self.signer);
                        let (height, leaf_index) = (receipt.height, receipt.leaf_index);
                        let location = ResultLocation { height, leaf_index };
                        locations.insert(trade.clone(), is_own.then_some(location));
                        continue;
                    }
                    result => can_ask_archives = result.is_some(),
                }
            }
            undecided.insert(trade.clone(), None);
        }
        let headers = submissions.iter().map(|(_, answer)| answer.result().results.header());
        let header = headers.max_by_key(|header| header.height).expect("a task has a submission");
        self.scan_feed(&mut undecided, header).await;
        locations.extend(undecided);
        drop(permit);
        let mut fetches = JoinSet::new();
        self.resolve_located(submissions, &locations, &mut fetches);
        while fetches.join_next().await.is_some() {}
    }

    /// Sets the `locations` of the trades that have a final result in the signer's feed up to
    /// `header`. The latest blocks come first, because most trades are confirmed close to delivery.
    async fn scan_feed(
        &self,
        locations: &mut HashMap<Trade, Option<ResultLocation>>,
        header: &BlockHeader,
    ) {
        let deliveries = Vec::from_iter(locations.keys().map(|trade| trade.delivery_start));
        let Some((first, last)) = deliveries.iter().min().zip(deliveries.iter().max()) else {
            return;
        };
        // A slot has at most one block, which bounds the heights of the delivery window.
        let chain = self.reader.chain();
        let horizon = Duration::from_hours(24) * chain.parameters().delivery_horizon_days;
        let opened_at = Timestamp(first.start().0.saturating_sub(horizon.as_millis() as u64));
        let slot_count = header.slot.0.saturating_sub(chain.get_slot_at(opened_at).0);
        let directory = self.reader.get_directory();
        let entry = directory.find_participant(self.signer).expect("the signer is a participant");
        let start = header.height.0.saturating_sub(slot_count + 1).max(entry.admission_height.0);
        // Only an expiry follows the last gate, and then only after an outage.
        let last_slot = chain.get_slot_at(last.start() + MAX_GATE_EXTENSION);
        let mut end = header.height.0.min(last_slot.0);
        while end > start && locations.values().any(Option::is_none) {
            let range_start = end.saturating_sub(MAX_PAGE_BLOCKS as u64).max(start);
            let mut height = Height(range_start);
            while height.0 < end {
                let cursor = height.into();
                for block in repeat_read(|| self.reader.read_feed_page(self.signer, cursor)).await {
                    height = block.height;
                    for result in block.results.iter().filter(|result| result.outcome.is_final()) {
                        if let Some(location) = locations.get_mut(&result.trade) {
                            *location =
                                Some(ResultLocation { height, leaf_index: result.leaf_index });
                        }
                    }
                }
            }
            end = range_start;
        }
    }

    fn resolve_located(
        self: &Arc<Self>,
        submissions: Vec<(QueuedTrade, Resolution)>,
        locations: &HashMap<Trade, Option<ResultLocation>>,
        tasks: &mut JoinSet<()>,
    ) {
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
