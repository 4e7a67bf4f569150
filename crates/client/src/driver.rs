//! The task that feeds the dispatcher with submissions, replies, blocks and time.

mod probes;
mod reads;
mod requests;

use std::sync::Arc;
use std::time::Instant;

use hinterland_client_core::clock::get_slot_time;
use hinterland_client_core::dispatcher::Dispatcher;
use hinterland_types::MAX_BATCH_CONFIRMATIONS;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use self::probes::ProducerProbes;
use self::reads::TrackerReads;
use self::requests::BatchRequests;
use crate::closed_sessions::{AbandonedBatches, SessionGuard};
use crate::delivery::{Delivery, Recipient};
use crate::feed::Feed;
use crate::inbox::Inbox;
use crate::open_items::OwnOpenItems;
use crate::{ChainReader, Objection};

/// Runs until it is cancelled or the feed ends, which also cancels the tasks that it started.
pub(crate) async fn run_driver(
    mut dispatcher: Dispatcher<Recipient>,
    session_guard: SessionGuard,
    reader: ChainReader,
    open_items: OwnOpenItems,
    inbox: Arc<Inbox>,
    is_ready: watch::Sender<bool>,
    mut quota_stops: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
) {
    let participant = session_guard.0.signer;
    dispatcher.tracker.may_supersede = Recipient::may_supersede;
    dispatcher.tracker.needs_screening =
        if reader.allows_id_reuse() { |_| false } else { |_| true };
    let mut reads = TrackerReads::new(reader.clone(), participant, open_items, inbox.clone());
    let mut probes = ProducerProbes::new(reader.clone(), &dispatcher.router);
    let mut requests = BatchRequests::new(reader.clone());
    let (block_sender, mut blocks) = mpsc::channel(1);
    let (session, round_trips) = (dispatcher.session.clone(), probes.round_trips.clone());
    let mut feed_task = JoinSet::new();
    feed_task
        .spawn(Feed::new(reader.clone(), participant, session, round_trips, block_sender).run());
    let mut synchronization = JoinSet::new();
    let mut has_replacement = false;
    let mut trades = Vec::new();
    let mut has_block = false;
    let mut abandoned = AbandonedBatches::default();
    loop {
        requests.refresh_token();
        probes.spawn_due_probes(&mut dispatcher.router);
        if has_block && probes.tasks.is_empty() {
            is_ready.send_if_modified(|is_ready| !std::mem::replace(is_ready, true));
        }
        let stops = inbox.take_trades(&mut trades);
        if !has_replacement && trades.iter().any(|queued| queued.intent.is_correction()) {
            has_replacement = true;
            dispatcher.tracker.set_synchronizing(true);
            let reader = reader.clone();
            synchronization.spawn(async move {
                timeout(reader.get_status_timeout(), reader.synchronize_height()).await
            });
        }
        if has_block && !trades.is_empty() {
            dispatcher.tracker.insert_abandoned(abandoned.list_new_trades(&session_guard));
        }
        trades.drain(..).for_each(|queued| dispatcher.insert_trade(queued));
        for stop in stops {
            dispatcher.tracker.stop_trade(&stop.trade, |recipient| stop.has_recipient(recipient));
        }
        // Replies that arrived while this task was busy must not count as timeouts.
        let now = reader.read_clock();
        while let Some(Ok((id, reply, received_at))) = requests.tasks.try_join_next() {
            dispatcher.handle_reply(now, id, reply, received_at);
        }
        dispatcher.poll_requests(now, |request| requests.spawn_request(request));
        let superseded = dispatcher.tracker.take_superseded();
        if !superseded.is_empty() {
            let mut delivery = Delivery::new(now.instant);
            superseded.into_iter().for_each(|queued| delivery.add_superseded(queued));
            delivery.send_updates(&inbox.queued_bytes);
        }
        reads.spawn_required_reads(&mut dispatcher.tracker);
        inbox.set_screening_backlog(reads.screener.get_backlog());
        // A lookup starts at once, so that it overlaps the wait for the flush.
        inbox.set_wake_threshold(match (reader.allows_id_reuse(), reads.screener.is_idle()) {
            (true, _) => dispatcher.get_wake_threshold(),
            (false, true) => 1,
            (false, false) => MAX_BATCH_CONFIRMATIONS,
        });

        let deadline = dispatcher.get_deadline(now);
        tokio::select! {
            block = blocks.recv() => {
                let Some(block) = block else {
                    // A runtime that shuts down may cancel the feed before this task.
                    let stop_cause = feed_task.join_next().await.and_then(Result::ok);
                    inbox.close(stop_cause);
                    return;
                };
                if !has_block {
                    dispatcher.tracker.insert_abandoned(abandoned.list_new_trades(&session_guard));
                }
                dispatcher.adopt_network_delay(reader.get_directory().settings());
                let mut delivery = Delivery::new(block.verified_at);
                let has_foreign_batch = dispatcher.session.has_foreign_batch(&block.results);
                dispatcher.handle_block(reader.read_clock(), &block.results, &mut delivery);
                delivery.send_updates(&inbox.queued_bytes);
                if has_foreign_batch {
                    reader.feed_progress().foreign_batch.notify_one();
                }
                let block_time = get_slot_time(&reader.chain(), block.results.header().slot);
                reader.feed_progress().record_block(block_time);
                has_block = true;
                probes.candidates = dispatcher.router.list_probe_candidates(block.results.header().producer);
            }
            Some(Ok((node, probe))) = probes.tasks.join_next() => {
                probes.record_probe(&mut dispatcher.router, node, probe);
            }
            Some(Ok((id, reply, received_at))) = requests.tasks.join_next() => {
                dispatcher.handle_reply(reader.read_clock(), id, reply, received_at);
            }
            verdicts = reads.screener.wait_for_verdicts() => {
                let mut delivery = Delivery::new(Instant::now());
                for (key, objection) in verdicts {
                    match objection.map(Objection::into_resolution) {
                        Some(resolution) => dispatcher.tracker.refuse_id(key, resolution, &mut delivery),
                        None => dispatcher.tracker.accept_id(key),
                    }
                }
                delivery.send_updates(&inbox.queued_bytes);
            }
            Some(Ok(checked)) = reads.refusal_check.join_next() => {
                let mut delivery = Delivery::new(Instant::now());
                dispatcher.tracker.apply_checked_refusals(checked, &mut delivery);
                delivery.send_updates(&inbox.queued_bytes);
            }
            trades = reads.awaiting.wait_for_trades() => dispatcher.tracker.apply_awaiting(&trades),
            Some(Ok(trades)) = reads.open_item_read.join_next() => {
                let mut delivery = Delivery::new(Instant::now());
                dispatcher.tracker.apply_open_items(&trades, &mut delivery);
                delivery.send_updates(&inbox.queued_bytes);
            }
            Some(reply) = quota_stops.recv() => {
                let mut delivery = Delivery::new(Instant::now());
                dispatcher.tracker.stop_quota_retries(&mut delivery);
                delivery.send_updates(&inbox.queued_bytes);
                let _ = reply.send(());
            }
            Some(_) = synchronization.join_next() => dispatcher.tracker.set_synchronizing(false),
            Some(_) = reads.original_fetches.join_next() => {}
            Some(_) = probes.directory_read.join_next() => {}
            () = inbox.wait_for_trades() => {}
            () = sleep_until(deadline.unwrap_or(now.instant).into()), if deadline.is_some() => {}
        }
    }
}
