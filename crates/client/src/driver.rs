//! The task that feeds the dispatcher with submissions, replies, blocks and time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_api_types::ErrorCode;
use hinterland_client_core::clock::get_slot_time;
use hinterland_client_core::dispatcher::{Dispatcher, Request, RequestId};
use hinterland_client_core::limits::MAX_SMALL_BODY_BYTES;
use hinterland_client_core::router::Reply;
use hinterland_types::Name;
use hinterland_types::Token;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use crate::ChainReader;
use crate::awaiting::{AwaitingFeed, list_open_trades};
use crate::delivery::{Delivery, Recipient};
use crate::feed::Feed;
use crate::inbox::Inbox;
use crate::open_items::OwnOpenItems;
use crate::originals::OriginalFetcher;
use crate::probe::probe_node;
use crate::refusals::check_refusals;
use crate::transport::{NodeError, Payload, read_body};

/// A node verifies a repeated token once per connection.
const TOKEN_REUSE_DURATION: Duration = Duration::from_secs(60);

/// Runs until it is cancelled or the feed ends, which also cancels the tasks that it started.
pub(crate) async fn run_driver(
    mut dispatcher: Dispatcher<Recipient>,
    participant: Name,
    reader: ChainReader,
    open_items: OwnOpenItems,
    inbox: Arc<Inbox>,
    is_ready: watch::Sender<bool>,
    mut quota_stops: mpsc::UnboundedReceiver<oneshot::Sender<()>>,
) {
    dispatcher.tracker.may_supersede = Recipient::may_supersede;
    let originals = OriginalFetcher::new(reader.clone(), participant, inbox.clone());
    let (block_sender, mut blocks) = mpsc::channel(1);
    let mut tasks = JoinSet::new();
    let mut requests = JoinSet::new();
    let session = dispatcher.session.clone();
    let round_trips = watch::Sender::default();
    let feed = Feed::new(reader.clone(), participant, session, round_trips.clone(), block_sender);
    let mut feed_task = JoinSet::new();
    feed_task.spawn(feed.run());
    let mut probes = JoinSet::new();
    let mut directory_read = JoinSet::new();
    let mut synchronization = JoinSet::new();
    let mut has_replacement = false;
    let mut refusals = Vec::new();
    let mut refusal_check = JoinSet::new();
    let mut awaiting = AwaitingFeed::new(reader.clone(), participant);
    let mut open_item_read = JoinSet::new();
    let mut probe_candidates = dispatcher.router.list_producers();
    let mut trades = Vec::new();
    let mut has_block = false;
    let mut token = reader.create_token();
    let mut token_signed_at = Instant::now();
    loop {
        if token_signed_at.elapsed() >= TOKEN_REUSE_DURATION {
            token = reader.create_token();
            token_signed_at = Instant::now();
        }
        for producer in probe_candidates.drain(..) {
            if dispatcher.router.take_due_probe(producer, Instant::now()) {
                let is_first = dispatcher.router.count_probes(producer) == 1;
                probes.spawn(probe_node(reader.clone(), producer.into(), is_first));
            }
        }
        let reads = dispatcher.tracker.take_required_reads();
        originals.spawn_fetches(reads.duplicates, &mut tasks);
        originals.spawn_searches(reads.searches, &mut tasks);
        if reads.needs_open_items {
            open_item_read.spawn(list_open_trades(open_items.clone()));
        }
        awaiting.set_from_height(dispatcher.tracker.find_awaiting_height());
        refusals.extend(reads.refusals);
        if refusal_check.is_empty() && !refusals.is_empty() {
            let refusals = std::mem::take(&mut refusals);
            refusal_check.spawn(check_refusals(reader.clone(), participant, refusals));
        }
        if has_block && probes.is_empty() {
            is_ready.send_if_modified(|is_ready| !std::mem::replace(is_ready, true));
        }
        inbox.take_trades(&mut trades);
        if !has_replacement && trades.iter().any(|queued| queued.intent.is_correction()) {
            has_replacement = true;
            dispatcher.tracker.set_synchronizing(true);
            let reader = reader.clone();
            synchronization.spawn(async move {
                timeout(reader.get_status_timeout(), reader.synchronize_height()).await
            });
        }
        trades.drain(..).for_each(|queued| dispatcher.insert_trade(queued));
        // Replies that arrived while this task was busy must not count as timeouts.
        let now = reader.read_clock();
        while let Some(Ok((id, reply, received_at))) = requests.try_join_next() {
            dispatcher.handle_reply(now, id, reply, received_at);
        }
        dispatcher.poll_requests(now, |request| {
            requests.spawn(send_request(reader.clone(), token.clone(), request));
        });
        let superseded = dispatcher.tracker.take_superseded();
        if !superseded.is_empty() {
            let mut delivery = Delivery::new(now.instant);
            superseded.into_iter().for_each(|queued| delivery.add_superseded(queued));
            delivery.send_updates(&inbox.queued_bytes);
        }
        inbox.set_wake_threshold(dispatcher.get_wake_threshold());

        let deadline = dispatcher.get_deadline(now);
        tokio::select! {
            block = blocks.recv() => {
                let Some(block) = block else {
                    // A runtime that shuts down may cancel the feed before this task.
                    let stop_cause = feed_task.join_next().await.and_then(Result::ok);
                    inbox.close(stop_cause);
                    return;
                };
                dispatcher.adopt_network_delay(reader.get_directory().settings());
                let mut delivery = Delivery::new(block.verified_at);
                dispatcher.handle_block(reader.read_clock(), &block.results, &mut delivery);
                delivery.send_updates(&inbox.queued_bytes);
                let block_time = get_slot_time(&reader.chain(), block.results.header().slot);
                reader.feed_progress().record_block(block_time);
                has_block = true;
                probe_candidates = dispatcher.router.list_probe_candidates(block.results.header().producer);
            }
            Some(Ok((node, probe))) = probes.join_next() => {
                let (Some(producer), Some(probe)) = (node.as_producer(), probe) else {
                    round_trips.send_modify(|all| _ = all.remove(&node));
                    continue;
                };
                let known_delay_ms = reader.get_directory().settings().network_delay_ms;
                if probe.network_delay_ms != known_delay_ms && directory_read.is_empty() {
                    let reader = reader.clone();
                    directory_read.spawn(async move { reader.refresh_directory().await });
                }
                dispatcher.router.record_probe(producer, probe);
                let round_trip = dispatcher.router.get_round_trip(producer);
                round_trips.send_modify(|all| _ = all.insert(node, round_trip));
            }
            Some(Ok((id, reply, received_at))) = requests.join_next() => {
                dispatcher.handle_reply(reader.read_clock(), id, reply, received_at);
            }
            Some(Ok(checked)) = refusal_check.join_next() => {
                let mut delivery = Delivery::new(Instant::now());
                dispatcher.tracker.apply_checked_refusals(checked, &mut delivery);
                delivery.send_updates(&inbox.queued_bytes);
            }
            trades = awaiting.wait_for_trades() => dispatcher.tracker.apply_awaiting(&trades),
            Some(Ok(trades)) = open_item_read.join_next() => {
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
            Some(_) = tasks.join_next() => {}
            Some(_) = directory_read.join_next() => {}
            () = inbox.wait_for_trades() => {}
            () = sleep_until(deadline.unwrap_or(now.instant).into()), if deadline.is_some() => {}
        }
    }
}

/// With `token`, the batch does not wait for the budget of an address that other clients share.
async fn send_request(
    reader: ChainReader,
    token: Option<Token>,
    request: Request,
) -> (RequestId, Reply, Instant) {
    let node = request.producer.into();
    let exchange = async {
        let response = reader.transport().send_request(
            node,
            "/v1/batches",
            token.as_ref(),
            Payload::Binary(request.body),
        );
        read_body(response.await?, MAX_SMALL_BODY_BYTES).await
    };
    let reply = match timeout(request.max_duration, exchange)
        .await
        .unwrap_or(Err(NodeError::Timeout))
    {
        Ok(_) => Reply::Accepted,
        Err(NodeError::Refused(error)) if error.code == ErrorCode::Overloaded => Reply::Overloaded,
        Err(error) => {
            tracing::debug!(%node, %error, "a request to a producer failed");
            Reply::Failed
        }
    };
    (request.id, reply, Instant::now())
}
