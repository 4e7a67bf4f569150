//! The durable outbox. It stores a request before it acknowledges it, and sends it until it has its
//! one result.
//!
//! `sequencer` makes the decisions, `store` holds the file, `transmitter` reaches the network, and
//! `worker` connects the three.

mod feed_search;
mod reopening;
mod sequencer;
mod store;
mod submission;
mod transmitter;
mod worker;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use hinterland_client::{ChainReader, Client};
use hinterland_types::{
    BATCH_LIFETIME, Height, Intent, Name, ResultLocation, Timestamp, Trade, TradeIdentity,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};
use utoipa::ToSchema;

use self::sequencer::Sequencer;
pub use self::store::Store;
pub use self::submission::{RequestOptions, Status, Submission, SubmissionId};
use self::transmitter::{MAX_CONCURRENT_LOOKUPS, Transmitter};
use self::worker::{Caller, Command, Update, Worker};
use crate::restore::is_block_kept;

/// Added to the lifetime of the previous process's batches, for its estimate of the chain's time.
const EXPIRY_MARGIN: Duration = Duration::from_secs(5);

/// The state of its submissions for which a request waits.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitCondition {
    /// They are stored durably.
    Accepted,
    /// They are pending or have their result.
    #[default]
    Executed,
    /// They have their result.
    Result,
}

impl WaitCondition {
    fn is_met(self, status: Status) -> bool {
        match self {
            Self::Accepted => true,
            Self::Executed => status != Status::Accepted,
            Self::Result => !status.is_open(),
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Wait {
    pub condition: WaitCondition,
    pub timeout: Duration,
}

#[derive(Debug, Default, Clone, Copy, Serialize, ToSchema)]
pub struct OutboxCounts {
    /// The submissions without a result.
    pub open_count: usize,
    /// Those of them that the ledger has not executed yet.
    pub unexecuted_count: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum OutboxError {
    #[error("nothing was accepted, because the outbox holds at most {limit} {state} submissions")]
    Full { state: &'static str, limit: usize },
    #[error("nothing was accepted, because trade {identity} would exceed {limit} submissions")]
    LongHistory { identity: TradeIdentity, limit: usize },
    #[error("the outbox has stopped; repeat the request after the gateway's restart")]
    Stopped,
}

pub struct Outbox {
    commands: std::sync::mpsc::Sender<Command>,
    read_store: Arc<Mutex<Store>>,
    counts: watch::Receiver<OutboxCounts>,
}

impl Outbox {
    /// Resumes the open submissions of the file at `path`. The receiver gets the error that stops
    /// the outbox.
    pub async fn open(
        path: &Path,
        client: &Client,
        signer: Name,
    ) -> Result<(Self, oneshot::Receiver<Result<()>>)> {
        let reader = client.reader().clone();
        let store = Store::open_for_writing(path, &reader.chain(), signer)
            .with_context(|| format!("cannot use {}", path.display()))?;
        let store = reopen_abandoned_submissions(store, &reader, signer).await?;

        let block_interval = reader.chain().parameters().block_interval();
        let recovery_end = Instant::now() + BATCH_LIFETIME + block_interval + EXPIRY_MARGIN;
        let retention_reader = reader.clone();
        let is_retained_at =
            move |trade: &Trade, time| retention_reader.is_retained_at(trade, time);
        let mut sequencer = Sequencer::new(recovery_end, is_retained_at);
        store.visit_open_submissions(|submission| {
            let history = store.list_history(&submission.trade.to_identity())?;
            sequencer.recover_submission(&submission, &history);
            Ok(())
        })?;
        tracing::info!("the outbox resumes {} open submissions", sequencer.count_open());

        let (commands, receiver) = std::sync::mpsc::channel();
        let (count_sender, counts) = watch::channel(OutboxCounts::default());
        let (exit_sender, exit) = oneshot::channel();
        let transmitter = Transmitter::start(client, signer, commands.clone());
        let worker = Worker::new(store, sequencer, reader, transmitter, count_sender);
        let thread = std::thread::Builder::new().name("outbox".into());
        thread.spawn(move || exit_sender.send(worker.run(receiver)))?;
        let read_store = Arc::new(Mutex::new(Store::open_for_reading(path)?));
        Ok((Self { commands, read_store, counts }, exit))
    }

    pub fn get_counts(&self) -> OutboxCounts {
        *self.counts.borrow()
    }

    /// Durably accepts all of `trades` or none, and returns their submissions after `wait`.
    pub async fn accept_trades(
        &self,
        trades: Vec<Trade>,
        intent: Intent,
        options: RequestOptions,
        wait: Wait,
    ) -> Result<Vec<Submission>, OutboxError> {
        self.execute_command(wait, |caller| Command::Accept { trades, intent, options, caller })
            .await
    }

    pub async fn wait_for_submission(
        &self,
        id: SubmissionId,
        wait: Wait,
    ) -> Result<Option<Submission>, OutboxError> {
        Ok(self.execute_command(wait, |caller| Command::Watch { id, caller }).await?.pop())
    }

    /// Runs `read` on a blocking thread. It sees every status that has been reported.
    pub async fn read_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let store = self.read_store.clone();
        tokio::task::spawn_blocking(move || read(&store.lock())).await?
    }

    async fn execute_command(
        &self,
        Wait { condition, timeout }: Wait,
        create_command: impl FnOnce(Caller) -> Command,
    ) -> Result<Vec<Submission>, OutboxError> {
        let deadline = tokio::time::Instant::now() + timeout;
        let (reply, reply_receiver) = oneshot::channel();
        let (updates, mut update_receiver) = mpsc::unbounded_channel();
        // A failure drops `reply`.
        let _ = self.commands.send(create_command(Caller { reply, condition, updates }));
        let mut submissions = reply_receiver.await.map_err(|_| OutboxError::Stopped)??;
        // The channel closes when each submission meets the condition.
        let apply_updates = async {
            while let Some(Update { index, status, location, trade }) = update_receiver.recv().await
            {
                let submission = &mut submissions[index];
                submission.status = status;
                submission.height = location.map(ResultLocation::height);
                submission.leaf_index = location.map(|location| location.leaf_index);
                if let Some(trade) = trade {
                    submission.trade = *trade;
                }
            }
        };
        let _ = tokio::time::timeout_at(deadline, apply_updates).await;
        Ok(submissions)
    }
}

/// Returns the later of the host's time and the chain's, so that neither clock makes a result seem retained.
pub fn read_latest_time(reader: &ChainReader) -> Timestamp {
    Timestamp::now().max(reader.get_chain_time())
}

/// Opens the submissions again whose status a restore of the network has abandoned.
async fn reopen_abandoned_submissions(
    store: Store,
    reader: &ChainReader,
    signer: Name,
) -> Result<Store> {
    let chain = reader.chain();
    // Without a restore, another block at a stored height is a fork, which only the operators resolve.
    if chain.iter_restores().next().is_none() {
        return Ok(store);
    }
    // A certificate may keep the height of a forked block, so only a block id shows what is kept.
    let (mut cursor, mut is_abandoned) = (store.find_cursor_below(Height(u64::MAX))?, false);
    while let Some(candidate) = cursor {
        match candidate.block_id {
            Some(_) if is_block_kept(reader, candidate).await? => break,
            Some(_) => is_abandoned = true,
            None => is_abandoned |= candidate.check_restores(&chain).is_err(),
        }
        cursor = store.find_cursor_below(candidate.height)?;
    }
    if !is_abandoned {
        return Ok(store);
    }
    let height = cursor.map_or(Height(0), |cursor| cursor.height);
    let mut reopening = store.plan_reopening(height)?;
    // An agent's terms are never pending, and it may have been revoked.
    let replaced_terms = std::mem::take(&mut reopening.replaced_terms);
    let lookups =
        replaced_terms.into_iter().filter(|(_, trade)| trade.has_party(signer)).map(
            |(id, trade)| async move {
                reader.has_terms(signer, &trade).await.map(|has| has.then_some(id))
            },
        );
    let ids: Vec<_> = stream::iter(lookups).buffered(MAX_CONCURRENT_LOOKUPS).try_collect().await?;
    reopening.ids.extend(ids.into_iter().flatten());
    let count = reopening.ids.len() + reopening.withdrawals.len();
    store.reopen_submissions(reopening, height)?;
    tracing::warn!(
        "a restore of the network has abandoned results above height {height}, so {count} \
         submissions are sent again"
    );
    Ok(store)
}
