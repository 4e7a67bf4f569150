//! Takes the sequencer's steps on the network, and reports their answers.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use hinterland_api_types::ErrorCode;
use hinterland_client::{
    BulkSubmitter, ChainReader, Client, ReadErrorKind, Screener, SubmitError, Updates,
};
use hinterland_types::{Name, Slot, Trade};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::feed_search::search_feed;
use super::sequencer::{Action, Answer, Dispatch};
use super::submission::{Status, SubmissionId};
use super::worker::Command;

pub const MAX_CONCURRENT_LOOKUPS: usize = 8;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The pause after a list of the open items grows with its length, which bounds the load of a long one.
const MIN_LISTING_PAUSE: Duration = Duration::from_secs(1);
const LISTING_PAUSE_PER_ITEM: Duration = Duration::from_micros(100);

#[derive(Clone)]
struct Reporter(std::sync::mpsc::Sender<Command>);

impl Reporter {
    /// Fails only if the outbox has stopped, and so does the gateway.
    fn send_command(&self, command: Command) {
        let _ = self.0.send(command);
    }

    fn report_answers(&self, answers: impl IntoIterator<Item = (SubmissionId, Answer)>) {
        self.send_command(Command::Record(answers.into_iter().collect()));
    }
}

pub struct Transmitter {
    library: BulkSubmitter,
    reporter: Reporter,
    unscreened: mpsc::UnboundedSender<Vec<Dispatch>>,
    term_checks: mpsc::UnboundedSender<Dispatch>,
    /// Separate from `term_checks`, which can wait for an archive, because a withdrawal depends on each.
    pending_lookups: mpsc::UnboundedSender<Dispatch>,
    feed_searches: mpsc::UnboundedSender<(SubmissionId, Trade, Slot)>,
    listing_requests: mpsc::Sender<()>,
}

impl Transmitter {
    /// Starts the tasks on the current runtime. They send the answers to `commands`.
    pub fn start(
        client: &Client,
        signer: Name,
        commands: std::sync::mpsc::Sender<Command>,
    ) -> Self {
        let (reader, reporter) = (client.reader(), Reporter(commands));
        let (update_sender, updates) = mpsc::unbounded_channel();
        tokio::spawn(forward_updates(reader.clone(), updates, reporter.clone()));
        let (unscreened, receiver) = mpsc::unbounded_channel();
        tokio::spawn(screen_dispatches(reader.clone(), signer, receiver, reporter.clone()));
        let [term_checks, pending_lookups] = std::array::from_fn(|_| {
            let (sender, receiver) = mpsc::unbounded_channel();
            tokio::spawn(run_lookups(reader.clone(), signer, receiver, reporter.clone()));
            sender
        });
        let (feed_searches, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_feed_searches(reader.clone(), signer, receiver, reporter.clone()));
        let (listing_requests, receiver) = mpsc::channel(1);
        tokio::spawn(list_own_terms(client.clone(), signer, receiver, reporter.clone()));
        Self {
            library: client.create_bulk_submitter(update_sender),
            reporter,
            unscreened,
            term_checks,
            pending_lookups,
            feed_searches,
            listing_requests,
        }
    }

    pub fn send_dispatches(&self, dispatches: Vec<Dispatch>) {
        let mut unscreened = Vec::new();
        for dispatch in dispatches {
            let id = dispatch.id;
            match dispatch.action {
                Action::Screen => unscreened.push(dispatch),
                Action::Send(intent) => {
                    let result =
                        self.library.clone().with_intent(intent).submit(dispatch.trade, id);
                    // After any other error the client has stopped, and so does the gateway.
                    if let Err(SubmitError::InvalidTrade(_)) = result {
                        self.reporter.report_answers([(id, Answer::Status(Status::Invalid, None))]);
                    }
                }
                Action::Stop => self.library.stop_trade(dispatch.trade, id),
                Action::CheckTerms => _ = self.term_checks.send(dispatch),
                Action::FindPendingTerms => _ = self.pending_lookups.send(dispatch),
                Action::SearchFeed(slot) => _ = self.feed_searches.send((id, dispatch.trade, slot)),
            }
        }
        if !unscreened.is_empty() {
            let _ = self.unscreened.send(unscreened);
        }
    }

    /// A list that starts after this call is reported as [`Command::RecordOwnTerms`].
    pub fn request_own_terms(&self) {
        let _ = self.listing_requests.try_send(());
    }
}

async fn screen_dispatches(
    reader: ChainReader,
    signer: Name,
    mut receiver: mpsc::UnboundedReceiver<Vec<Dispatch>>,
    reporter: Reporter,
) {
    let mut screener = Screener::new(reader, signer);
    loop {
        tokio::select! {
            dispatches = receiver.recv() => {
                let Some(dispatches) = dispatches else { return };
                dispatches.into_iter().for_each(|d| screener.push_trade(d.id, d.trade));
            }
            verdicts = screener.wait_for_verdicts() => if !verdicts.is_empty() {
                reporter.report_answers(verdicts.into_iter().map(|(id, objection)| {
                    (id, Answer::Screened(objection.map(|objection| objection.outcome().into())))
                }));
            }
        }
    }
}

async fn run_lookups(
    reader: ChainReader,
    signer: Name,
    mut receiver: mpsc::UnboundedReceiver<Dispatch>,
    reporter: Reporter,
) {
    let (reader, reporter) = (&reader, &reporter);
    let run_lookup = |Dispatch { id, trade, action }| async move {
        let answer = loop {
            let result = match action {
                Action::CheckTerms => reader.has_terms(signer, &trade).await.map(Answer::HasTerms),
                _ => (reader.find_pending_terms(signer, &trade.to_identity()).await)
                    .map(|terms| Answer::PendingTerms(terms.map(Box::new))),
            };
            match result {
                Ok(answer) => break answer,
                Err(error) if error.kind == ReadErrorKind::Refused(ErrorCode::Forbidden) => {
                    break Answer::Status(Status::Unauthorised, None);
                }
                Err(error) => tracing::warn!("a submission waits for its lookup: {error}"),
            }
            sleep(RETRY_DELAY).await;
        };
        reporter.report_answers([(id, answer)]);
    };
    let dispatches = stream::poll_fn(|context| receiver.poll_recv(context));
    dispatches.for_each_concurrent(MAX_CONCURRENT_LOOKUPS, run_lookup).await;
}

async fn run_feed_searches(
    reader: ChainReader,
    signer: Name,
    mut receiver: mpsc::UnboundedReceiver<(SubmissionId, Trade, Slot)>,
    reporter: Reporter,
) {
    let mut requests = Vec::new();
    while receiver.recv_many(&mut requests, usize::MAX).await > 0 {
        let first_expiry = requests.iter().map(|request| request.2).min().unwrap_or_default();
        let submissions = Vec::from_iter(requests.drain(..).map(|(id, trade, _)| (id, trade)));
        loop {
            match search_feed(&reader, signer, &submissions, first_expiry).await {
                Ok(answers) => break reporter.report_answers(answers),
                Err(error) => tracing::warn!("submissions wait for the agent's feed: {error}"),
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

async fn list_own_terms(
    client: Client,
    signer: Name,
    mut requests: mpsc::Receiver<()>,
    reporter: Reporter,
) {
    while requests.recv().await.is_some() {
        let items = loop {
            match client.list_open_items().await {
                Ok(items) => break items,
                Err(error) => tracing::warn!("the check for replaced terms has failed: {error}"),
            }
            sleep(MIN_LISTING_PAUSE).await;
        };
        let pause = MIN_LISTING_PAUSE.max(LISTING_PAUSE_PER_ITEM * items.len() as u32);
        let own_items = items.into_iter().filter(|item| item.submitter == signer);
        reporter.send_command(Command::RecordOwnTerms(own_items.map(|item| item.trade).collect()));
        sleep(pause).await;
    }
}

async fn forward_updates(
    reader: ChainReader,
    mut receiver: mpsc::UnboundedReceiver<Updates>,
    reporter: Reporter,
) {
    loop {
        // The terms that a block has made pending must be known before its foreign batches.
        let updates = tokio::select! {
            biased;
            updates = receiver.recv() => updates,
            () = reader.wait_for_foreign_batch() => {
                reporter.send_command(Command::RecordForeignBatch);
                continue;
            }
        };
        let Some(Updates { resolutions, pending_tags, over_quota_tags, superseded_tags, .. }) =
            updates
        else {
            return;
        };
        let over_quota = over_quota_tags.into_iter().map(|id| (id, Answer::OverQuota));
        let pending =
            pending_tags.into_iter().map(|id| (id, Answer::Status(Status::Pending, None)));
        let stopped = superseded_tags.into_iter().map(|id| (id, Answer::Stopped));
        let resolved = resolutions.into_iter().map(|(id, resolution)| (id, resolution.into()));
        reporter.report_answers(over_quota.chain(pending).chain(stopped).chain(resolved));
    }
}
