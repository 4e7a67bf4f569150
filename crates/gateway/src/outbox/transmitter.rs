//! Screens submissions for reused ids, hands them to the client library, and reports its answers.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use hinterland_api_types::ErrorCode;
use hinterland_client::{
    BulkSubmitter, ChainReader, Client, Objection, ReadError, ReadErrorKind, Resolution,
    SubmitError, Updates,
};
use hinterland_types::{Name, Trade};
use tokio::sync::mpsc;

use super::sequencer::{Answer, Dispatch};
use super::submission::{Status, SubmissionId};
use super::worker::Command;

const MAX_CONCURRENT_LOOKUPS: usize = 8;
const MAX_SCREENED_COUNT: usize = 10_000;
/// Bounds the requests that the gateway sends to the nodes with the permanent record.
const MIN_SCREENING_INTERVAL: Duration = Duration::from_millis(4);
const RETRY_DELAY: Duration = Duration::from_millis(250);

type CommandSender = std::sync::mpsc::Sender<Command>;

#[derive(Clone)]
struct Submitter {
    library: BulkSubmitter,
    commands: CommandSender,
}

impl Submitter {
    fn submit_dispatch(&self, Dispatch { id, trade, intent, .. }: Dispatch) {
        // After any other error the client has stopped, and so does the gateway.
        if let Err(SubmitError::InvalidTrade(_)) =
            self.library.clone().with_intent(intent).submit(trade, id)
        {
            self.report_status(id, Status::Invalid);
        }
    }

    fn report_status(&self, id: SubmissionId, status: Status) {
        self.report_answer(id, Answer::Status(status, None));
    }

    fn report_answer(&self, id: SubmissionId, answer: Answer) {
        let _ = self.commands.send(Command::Record(vec![(id, answer)]));
    }
}

pub struct Transmitter {
    submitter: Submitter,
    unscreened: mpsc::UnboundedSender<Vec<Dispatch>>,
    lookups: mpsc::UnboundedSender<Dispatch>,
}

impl Transmitter {
    /// Starts the tasks on the current runtime. They send the answers to `commands`.
    pub fn start(client: &Client, signer: Name, commands: CommandSender) -> Self {
        let (update_sender, updates) = mpsc::unbounded_channel();
        let (unscreened, dispatches) = mpsc::unbounded_channel();
        tokio::spawn(forward_updates(updates, commands.clone()));
        let submitter =
            Submitter { library: client.create_bulk_submitter(update_sender), commands };
        let reader = client.reader().clone();
        let (lookups, lookup_receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_lookups(reader.clone(), signer, lookup_receiver, submitter.clone()));
        tokio::spawn(screen_dispatches(reader, signer, dispatches, submitter.clone()));
        Self { submitter, unscreened, lookups }
    }

    pub fn send_dispatches(&self, mut dispatches: Vec<Dispatch>) {
        let needs_lookup = |d: &mut Dispatch| d.overtaken_status.is_some() || d.needs_pending_terms;
        for dispatch in dispatches.extract_if(.., needs_lookup) {
            let _ = self.lookups.send(dispatch);
        }
        for dispatch in dispatches.extract_if(.., |dispatch| !dispatch.needs_screening) {
            self.submitter.submit_dispatch(dispatch);
        }
        if !dispatches.is_empty() {
            let _ = self.unscreened.send(dispatches);
        }
    }
}

async fn screen_dispatches(
    reader: ChainReader,
    signer: Name,
    mut receiver: mpsc::UnboundedReceiver<Vec<Dispatch>>,
    submitter: Submitter,
) {
    let mut finder = reader.create_result_finder();
    while let Some(mut dispatches) = receiver.recv().await {
        // A finder also remembers which nodes it no longer gives time for a proof, which must not last.
        if !finder.has_silent_node() {
            finder = reader.create_result_finder();
        }
        let next_start = tokio::time::Instant::now() + MIN_SCREENING_INTERVAL;
        while dispatches.len() < MAX_SCREENED_COUNT
            && let Ok(more) = receiver.try_recv()
        {
            dispatches.extend(more);
        }
        let trades = Vec::from_iter(dispatches.iter().map(|dispatch| &dispatch.trade));
        let objections = loop {
            match finder.screen_trades(signer, &trades).await {
                Ok(objections) => break objections,
                Err(error) => tracing::warn!("trades wait for the check of reused ids: {error}"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
            // The nodes refuse the lookup once a party has revoked this agent.
            let _ = reader.refresh_directory().await;
        };
        for (dispatch, objection) in dispatches.into_iter().zip(objections) {
            match objection.as_ref().map(Objection::outcome) {
                Some(outcome) => submitter.report_status(dispatch.id, outcome.into()),
                None => submitter.submit_dispatch(dispatch),
            }
        }
        tokio::time::sleep_until(next_start).await;
    }
}

async fn run_lookups(
    reader: ChainReader,
    signer: Name,
    mut receiver: mpsc::UnboundedReceiver<Dispatch>,
    submitter: Submitter,
) {
    let (reader, submitter) = (&reader, &submitter);
    let run_lookup = |dispatch: Dispatch| async move {
        let answer = loop {
            match find_answer(reader, signer, &dispatch).await {
                Ok(answer) => break answer,
                Err(error) if error.kind == ReadErrorKind::Refused(ErrorCode::Forbidden) => {
                    break Some(Answer::Status(Status::Unauthorised, None));
                }
                Err(error) => tracing::warn!("a submission waits for its lookup: {error}"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        };
        match answer {
            Some(answer) => submitter.report_answer(dispatch.id, answer),
            None => submitter.submit_dispatch(dispatch),
        }
    };
    let dispatches = stream::poll_fn(|context| receiver.poll_recv(context));
    dispatches.for_each_concurrent(MAX_CONCURRENT_LOOKUPS, run_lookup).await;
}

/// Returns `None` for corrected terms that the ledger has, so that sending them confirms nothing new.
async fn find_answer(
    reader: &ChainReader,
    signer: Name,
    Dispatch { trade, overtaken_status, .. }: &Dispatch,
) -> Result<Option<Answer>, ReadError> {
    let Some(status) = *overtaken_status else {
        let terms = reader.find_pending_terms(signer, &trade.to_identity()).await?;
        return Ok(Some(Answer::PendingTerms(terms.map(Box::new))));
    };
    Ok((!is_on_ledger(reader, signer, trade).await?).then_some(Answer::Status(status, None)))
}

/// The pending terms are read first, so that a trade which becomes final in between is found.
async fn is_on_ledger(
    reader: &ChainReader,
    signer: Name,
    trade: &Trade,
) -> Result<bool, ReadError> {
    let identity = trade.to_identity();
    if trade.has_party(signer)
        && let Some(terms) = reader.find_pending_terms(signer, &identity).await?
    {
        return Ok(terms == *trade);
    }
    let receipt = reader.find_trade(&identity).await?.into_receipt();
    Ok(receipt.is_some_and(|receipt| receipt.trade == *trade))
}

async fn forward_updates(mut receiver: mpsc::UnboundedReceiver<Updates>, commands: CommandSender) {
    while let Some(updates) = receiver.recv().await {
        let Updates { resolutions, pending_tags, over_quota_tags, .. } = updates;
        let over_quota = over_quota_tags.into_iter().map(|id| (id, Answer::OverQuota));
        let pending =
            pending_tags.into_iter().map(|id| (id, Answer::Status(Status::Pending, None)));
        let resolved = resolutions.into_iter().map(|(id, r)| (id, convert_resolution(r)));
        let _ = commands.send(Command::Record(over_quota.chain(pending).chain(resolved).collect()));
    }
}

fn convert_resolution(resolution: Resolution) -> Answer {
    match resolution {
        Resolution::Final(result) => Answer::Status(result.outcome().into(), Some(result)),
        other if other.is_superseded() => Answer::Status(Status::Superseded, None),
        other => Answer::Status(other.outcome().into(), None),
    }
}
