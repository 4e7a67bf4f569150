//! The reads that the tracker needs in order to resolve submissions.

use std::sync::Arc;

use hinterland_client_core::refusals::{CheckedRefusals, Refusal};
use hinterland_client_core::submission::EntryKey;
use hinterland_client_core::tracker::Tracker;
use hinterland_types::{Name, Trade};
use tokio::task::JoinSet;

use crate::awaiting::{AwaitingFeed, list_open_trades};
use crate::delivery::Recipient;
use crate::inbox::Inbox;
use crate::open_items::OwnOpenItems;
use crate::originals::OriginalFetcher;
use crate::refusals::check_refusals;
use crate::{ChainReader, Screener};

pub(super) struct TrackerReads {
    reader: ChainReader,
    participant: Name,
    open_items: OwnOpenItems,
    originals: Arc<OriginalFetcher>,
    /// The refusals that wait for the running check to end.
    refusals: Vec<Refusal>,
    pub screener: Screener<EntryKey>,
    pub awaiting: AwaitingFeed,
    pub original_fetches: JoinSet<()>,
    pub refusal_check: JoinSet<CheckedRefusals>,
    pub open_item_read: JoinSet<Vec<Trade>>,
}

impl TrackerReads {
    pub fn new(
        reader: ChainReader,
        participant: Name,
        open_items: OwnOpenItems,
        inbox: Arc<Inbox>,
    ) -> Self {
        Self {
            originals: OriginalFetcher::new(reader.clone(), participant, inbox),
            screener: Screener::new(reader.clone(), participant),
            awaiting: AwaitingFeed::new(reader.clone(), participant),
            reader,
            participant,
            open_items,
            refusals: Vec::new(),
            original_fetches: JoinSet::new(),
            refusal_check: JoinSet::new(),
            open_item_read: JoinSet::new(),
        }
    }

    pub fn spawn_required_reads(&mut self, tracker: &mut Tracker<Recipient>) {
        let reads = tracker.take_required_reads();
        reads.unscreened.into_iter().for_each(|(key, trade)| self.screener.push_trade(key, trade));
        self.originals.spawn_fetches(reads.duplicates, &mut self.original_fetches);
        self.originals.spawn_searches(reads.searches, &mut self.original_fetches);
        if reads.needs_open_items {
            self.open_item_read.spawn(list_open_trades(self.open_items.clone()));
        }
        self.awaiting.set_from_height(tracker.find_awaiting_height());
        self.refusals.extend(reads.refusals);
        if self.refusal_check.is_empty() && !self.refusals.is_empty() {
            let refusals = std::mem::take(&mut self.refusals);
            self.refusal_check.spawn(check_refusals(
                self.reader.clone(),
                self.participant,
                refusals,
            ));
        }
    }
}
