//! The handles through which trades are submitted.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use hinterland_client_core::dispatcher::{Dispatcher, DispatcherOptions};
use hinterland_types::{
    Chain, Directory, Intent, MAX_BATCH_CONFIRMATIONS, Name, OpenItem, SigningKey, Trade,
};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::closed_sessions::{ClientSession, SessionGuard};
use crate::delivery::{QueuedTrade, Recipient, TradeStop, UpdateSender};
use crate::driver::run_driver;
use crate::inbox::Inbox;
use crate::open_items::OwnOpenItems;
use crate::{
    ChainReader, ClientClosed, ClientOptions, ConfigError, Credentials, ReadError, Resolution,
    ScreeningBacklog, SubmitError, Updates,
};

/// A feed that is this long and a block interval behind the chain is current.
const MAX_FEED_LAG: Duration = Duration::from_secs(2);
const FEED_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Submits the trades of one participant. Clones share one queue. The background tasks end when
/// the last clone and the last [`BulkSubmitter`] are dropped.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    name: Name,
    reader: ChainReader,
    open_items: OwnOpenItems,
    /// The directory at the start, which accepts most trades without a lock.
    directory: Arc<Directory>,
    inbox: Arc<Inbox>,
    max_queued_bytes: usize,
    is_ready: watch::Receiver<bool>,
    /// Each message gets its reply once the driver has stopped the quota retries.
    quota_stop_sender: mpsc::UnboundedSender<oneshot::Sender<()>>,
    driver: AbortHandle,
    _session: SessionGuard,
}

impl Drop for ClientState {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

impl Client {
    /// Starts the background tasks on the current Tokio runtime. Trades may be submitted at once.
    /// The key must be that of the genesis file.
    pub fn new(
        chain: Arc<Chain>,
        name: Name,
        key: SigningKey,
        options: ClientOptions,
    ) -> Result<Self, ConfigError> {
        let credentials = Credentials::Key { name, key: key.clone() };
        Self::from_reader(ChainReader::new(chain, credentials, &options)?, name, key, &options)
    }

    /// Like [`Client::new`], but first reads the current directory, so it also accepts a
    /// participant that was admitted, or whose key was rotated, after genesis.
    pub async fn connect(
        chain: Arc<Chain>,
        name: Name,
        key: SigningKey,
        options: ClientOptions,
    ) -> Result<Self, ConfigError> {
        let credentials = Credentials::Key { name, key: key.clone() };
        let reader = ChainReader::connect(chain, credentials, &options).await?;
        Self::from_reader(reader, name, key, &options)
    }

    /// Starts the background tasks of a client that shares `reader`, whose credentials are `name` and `key`.
    pub fn from_reader(
        reader: ChainReader,
        name: Name,
        key: SigningKey,
        options: &ClientOptions,
    ) -> Result<Self, ConfigError> {
        let directory = reader.get_directory();
        if directory.find_participant(name).is_none() {
            return Err(ConfigError::NotParticipant { name });
        }
        reader.verify_trust_file()?;
        let max_batch_size =
            if options.sign_each_confirmation { 1 } else { MAX_BATCH_CONFIRMATIONS };
        let dispatcher_options =
            DispatcherOptions { max_batch_size, quota_timeout: options.quota_timeout };
        let dispatcher = Dispatcher::new(
            reader.epochs().clone(),
            name,
            key,
            dispatcher_options,
            &mut rand::rng(),
        );
        let inbox = Arc::<Inbox>::default();
        let (ready_sender, is_ready) = watch::channel(false);
        let (quota_stop_sender, quota_stops) = mpsc::unbounded_channel();
        let open_items = OwnOpenItems::new(reader.clone(), name);
        let chain_id = reader.chain().id();
        let session = ClientSession { chain_id, signer: name, session: dispatcher.session.clone() };
        let driver = run_driver(
            dispatcher,
            SessionGuard(session.clone()),
            reader.clone(),
            open_items.clone(),
            inbox.clone(),
            ready_sender,
            quota_stops,
        );
        let driver = tokio::spawn(driver).abort_handle();
        let max_queued_bytes = options.max_queued_bytes;
        Ok(Self(Arc::new(ClientState {
            name,
            reader,
            open_items,
            directory,
            inbox,
            max_queued_bytes,
            is_ready,
            quota_stop_sender,
            driver,
            _session: SessionGuard(session),
        })))
    }

    /// Waits until the client follows the feed, which it must before it sends a batch, and has
    /// probed the producers.
    pub async fn wait_until_ready(&self) {
        // The sender is dropped only when the key is rotated or the runtime shuts down.
        let _ = self.0.is_ready.clone().wait_for(|&is_ready| is_ready).await;
    }

    /// Returns `KeyRotated` or `ChainRestored` once the client has stopped. Its unresolved
    /// submissions then get no further update, and one that was pending may no longer be.
    pub async fn wait_until_stopped(&self) -> SubmitError {
        let _ = self.0.is_ready.clone().wait_for(|_| false).await;
        match self.0.inbox.find_stop_cause() {
            Some(cause) => cause,
            // The runtime is shutting down.
            None => std::future::pending().await,
        }
    }

    /// Waits until `deadline`, and then while the results from before it are still arriving, as on
    /// a slow link. That wait ends after `read_timeout` without progress.
    pub async fn wait_for_results_until(&self, deadline: Instant) {
        sleep_until(deadline).await;
        let reader = self.reader();
        let max_lag = MAX_FEED_LAG + reader.chain().parameters().block_interval();
        let time = reader.read_clock().lower_bound.saturating_sub(deadline.elapsed() + max_lag);
        while reader.feed_progress().is_approaching(time, reader.read_timeout()) {
            sleep(FEED_POLL_INTERVAL).await;
        }
    }

    /// Like [`ChainReader::list_open_items`] for this participant, but never at the same time as
    /// the read for the quota retries, which would double the memory of a long list.
    pub async fn list_open_items(&self) -> Result<Vec<OpenItem>, ReadError> {
        self.0.open_items.list_items().await
    }

    /// Resolves the submissions that wait for quota as `Refused`, and retries no later refusal.
    pub async fn stop_quota_retries(&self) {
        let (sender, has_stopped) = oneshot::channel();
        // Both fail only if the client has stopped.
        let _ = self.0.quota_stop_sender.send(sender);
        let _ = has_stopped.await;
    }

    /// Tells why submissions have no answer while no node with the permanent record does.
    pub fn get_screening_backlog(&self) -> ScreeningBacklog {
        self.0.inbox.get_screening_backlog()
    }

    /// Checks and queues `trade` without blocking. Dropping the future does not cancel the trade. Unless the
    /// options have `allow_id_reuse`, it gets `Conflict` unsent if its identity has a result with an earlier delivery.
    pub fn submit(&self, trade: Trade) -> Result<Submission, SubmitError> {
        self.submit_with_intent(trade, Intent::Confirm)
    }

    /// Like [`Client::submit`], but replaces this participant's pending confirmation of other terms.
    pub fn replace_trade(&self, trade: Trade) -> Result<Submission, SubmitError> {
        self.submit_with_intent(trade, Intent::Replace)
    }

    /// Withdraws this participant's pending confirmation of `trade`. The resolution is `Final` with
    /// `Withdrawn`, or with the result that came first.
    pub fn withdraw_trade(&self, trade: Trade) -> Result<Submission, SubmitError> {
        self.submit_with_intent(trade, Intent::Withdraw)
    }

    fn submit_with_intent(&self, trade: Trade, intent: Intent) -> Result<Submission, SubmitError> {
        let (resolution_sender, resolution) = oneshot::channel();
        let (pending_sender, pending) = oneshot::channel();
        let recipient =
            Recipient::Future { resolution: resolution_sender, pending: Some(pending_sender) };
        let called_at = std::time::Instant::now();
        self.queue_trade(QueuedTrade { trade, intent, called_at, recipient })?;
        Ok(Submission { resolution, pending: Some(pending), was_pending: false })
    }

    /// Returns a submitter whose resolutions go to `sender` in groups. Clients may share a channel.
    pub fn create_bulk_submitter(&self, sender: mpsc::UnboundedSender<Updates>) -> BulkSubmitter {
        let (client, sender) = (self.clone(), Arc::new(sender));
        BulkSubmitter {
            client,
            sender,
            intent: Intent::Confirm,
            may_supersede: false,
            called_at: None,
        }
    }

    /// Reads as this participant, at or above the highest height that this client has verified.
    pub fn reader(&self) -> &ChainReader {
        &self.0.reader
    }

    fn queue_trade(&self, queued: QueuedTrade) -> Result<(), SubmitError> {
        let ClientState { name, ref reader, ref directory, ref inbox, max_queued_bytes, .. } =
            *self.0;
        let check_trade = |directory: &Directory| directory.check_trade(name, &queued.trade);
        // A trade that is valid under one final directory is valid under every later one.
        check_trade(directory).or_else(|_| check_trade(&reader.get_directory()))?;
        let byte_count = queued.count_bytes();
        let reserve = |used| Some(used + byte_count).filter(|&total| total <= max_queued_bytes);
        let reserved =
            inbox.queued_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, reserve);
        reserved.map_err(|_| {
            inbox.find_stop_cause().unwrap_or(SubmitError::QueueFull { max_queued_bytes })
        })?;
        inbox.push_trade(queued)
    }
}

/// Submits trades under caller-chosen tags, without a future per trade.
#[derive(Clone)]
pub struct BulkSubmitter {
    client: Client,
    sender: UpdateSender,
    intent: Intent,
    may_supersede: bool,
    called_at: Option<std::time::Instant>,
}

impl BulkSubmitter {
    /// Returns a submitter that confirms, replaces or withdraws its trades, as `intent` states.
    pub fn with_intent(self, intent: Intent) -> Self {
        Self { intent, ..self }
    }

    /// Returns a submitter whose trades are not sent, or sent again, once a later submission of this
    /// client replaces or withdraws them. Unless an earlier copy executes, such a trade is in `superseded_tags`.
    /// A withdrawal that stops a replacement withdraws the pending terms, which its result then has.
    pub fn with_superseding(self) -> Self {
        Self { may_supersede: true, ..self }
    }

    /// Returns a submitter whose trades rank as if they were submitted at `called_at`, so that the time
    /// which the caller has taken since does not make them replace another process's later terms.
    pub fn with_call_time(self, called_at: std::time::Instant) -> Self {
        Self { called_at: Some(called_at), ..self }
    }

    /// Signs no further batch with `trade`, which has `tag`. Unless a signed one executes, it is in `superseded_tags`.
    pub fn stop_trade(&self, trade: Trade, tag: u64) {
        self.client.0.inbox.push_stop(TradeStop { trade, sender: self.sender.clone(), tag });
    }

    /// Checks and queues `trade` without blocking. Any thread may call it.
    pub fn submit(&self, trade: Trade, tag: u64) -> Result<(), SubmitError> {
        let recipient =
            Recipient::Bulk { sender: self.sender.clone(), tag, may_supersede: self.may_supersede };
        let called_at = self.called_at.unwrap_or_else(std::time::Instant::now);
        self.client.queue_trade(QueuedTrade { trade, intent: self.intent, called_at, recipient })
    }
}

/// The future of one submitted trade.
#[derive(Debug)]
pub struct Submission {
    resolution: oneshot::Receiver<Resolution>,
    pending: Option<oneshot::Receiver<()>>,
    was_pending: bool,
}

impl Submission {
    /// Returns true once the confirmation has executed and awaits the other party's, or false if
    /// the submission ends without that state.
    pub async fn wait_until_pending(&mut self) -> bool {
        if let Some(pending) = &mut self.pending {
            self.was_pending = pending.await.is_ok();
            self.pending = None;
        }
        self.was_pending
    }
}

impl Future for Submission {
    type Output = Result<Resolution, ClientClosed>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.resolution).poll(context).map_err(|_| ClientClosed)
    }
}
