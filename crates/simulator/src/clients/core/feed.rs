//! Proves each published block to the participants' clients, as an honest node in their region does.

use std::collections::BTreeMap;
use std::sync::Arc;

use hinterland_client_core::clock::get_slot_time;
use hinterland_client_core::refusals::CheckedRefusals;
use hinterland_client_core::testing::TaggedUpdates;
use hinterland_consensus::Publication;
use hinterland_ledger::LedgerView;
use hinterland_types::{
    FinalityProof, Height, Name, OpenItem, OpenItemCursor, Outcome, ResultTree,
};

use super::CoreEvent;
use crate::Cluster;

pub struct FeedBlock {
    tree: Arc<ResultTree>,
    proof: FinalityProof,
    view: LedgerView,
}

#[derive(Default)]
pub(super) struct Feed {
    /// The blocks that a node has finalized and no honest node has published.
    unpublished: BTreeMap<Height, Arc<FeedBlock>>,
    latest: Option<Arc<FeedBlock>>,
}

impl Feed {
    pub fn get_latest(&self) -> Option<Arc<FeedBlock>> {
        self.latest.clone()
    }
}

impl Cluster {
    pub(crate) fn record_feed_block(
        &mut self,
        Publication { finalized, tree, view, .. }: &Publication,
    ) {
        if self.config.uses_client_core && view.block().height > self.get_final_height() {
            let block = FeedBlock {
                tree: tree.clone(),
                proof: finalized.proof.clone(),
                view: view.clone(),
            };
            self.clients.core.feed.unpublished.insert(view.block().height, Arc::new(block));
        }
    }

    /// Sends the latest final block to every client.
    pub(crate) fn publish_feed_block(&mut self) {
        if !self.config.uses_client_core {
            return;
        }
        let (now, height) = (self.now(), self.get_final_height());
        let block = self
            .clients
            .core
            .feed
            .unpublished
            .remove(&height)
            .expect("a node has finalized the block");
        for participant in Vec::from_iter(self.clients.core.participants.keys().copied()) {
            let delay = self.sample_delay();
            let arrival = &mut self.get_core_client(participant).feed_arrival;
            *arrival = (now + delay).max(*arrival);
            let delay = *arrival - now;
            self.schedule_core_event(delay, CoreEvent::Block { participant, block: block.clone() });
        }
        self.clients.core.feed.latest = Some(block);
    }

    pub(super) fn receive_block(&mut self, participant: u16, block: &FeedBlock) {
        let (time, chain) = (self.now(), self.checker.chain.clone());
        let client = self.get_core_client(participant);
        let (header, directory) = (block.proof.header(), block.view.directory());
        let index = directory.find_participant_index(client.name).expect("it is a participant");
        let session = client.dispatcher.session.clone();
        let proven = block.tree.prove_session(index, session.id, true, block.proof.clone());
        let results = proven.verify(&chain, |id| session.find_batch(id));
        let results = Arc::new(results.expect("the proof of a final block verifies"));
        for batch_id in &results.summary().expect("a session has a summary").batch_ids {
            client.sent_batches.remove(batch_id);
        }
        client
            .clock
            .observe_block(client.read_clock(time).instant, get_slot_time(&chain, header.slot));
        client.epochs.advance_to(chain.clone());
        client.dispatcher.adopt_network_delay(directory.settings());
        let mut updates = TaggedUpdates::default();
        client.dispatcher.handle_block(client.read_clock(time), &results, &mut updates);

        // A client submits each trade once, so it needs no original result.
        let tracker = &mut client.dispatcher.tracker;
        if tracker.find_awaiting_height().is_some() {
            let awaiting = block.tree.list_awaiting(index).into_iter();
            tracker
                .apply_awaiting(&Vec::from_iter(awaiting.map(|confirmation| confirmation.trade)));
        }
        let reads = tracker.take_required_reads();
        assert!(reads.duplicates.is_empty(), "{} has confirmed a final trade again", client.name);
        if reads.needs_open_items || !reads.refusals.is_empty() {
            let items = list_open_items(&block.view, client.name);
            let own_items = items.iter().filter(|item| item.submitter == client.name);
            let own_trades = Vec::from_iter(own_items.map(|item| item.trade.clone()));
            let checked =
                CheckedRefusals::new((&chain, &[]), reads.refusals, &own_trades, header.height);
            tracker.apply_checked_refusals(checked, &mut updates);
            if reads.needs_open_items {
                let trades = Vec::from_iter(items.into_iter().map(|item| item.trade));
                tracker.apply_open_items(&trades, &mut updates);
            }
        }
        for (trade_index, resolution) in updates.resolutions {
            if resolution.outcome() == Outcome::Settled {
                let settled_at = self.clients.trades[trade_index as usize].settled_at;
                assert!(settled_at.is_some(), "trade {trade_index} is reported before it settled");
                self.clients.statistics.settled_submission_count += 1;
            }
        }
        self.probe_producer(participant, header.producer);
        self.poll_participant(participant);
    }
}

fn list_open_items(view: &LedgerView, participant: Name) -> Vec<OpenItem> {
    let mut items = Vec::new();
    let mut next_cursor = Some(OpenItemCursor::default());
    while let Some(cursor) = next_cursor {
        let page = view.list_open_items(participant, cursor);
        items.extend(page.open_items);
        next_cursor = page.next_cursor;
    }
    items
}
