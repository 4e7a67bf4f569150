//! What the routes share: the node, its latest published state, and the rule for when it answers.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_api_types::{BlockTiming, ErrorCode, TimingRecord};
use hinterland_ledger::LedgerView;
use hinterland_storage::{IdentityRecord, StoreReader};
use hinterland_types::{
    Batch, Chain, Directory, EpochRegistry, FinalizedBlock, Height, Name, NodeState, NodeStatus,
    ResultTree, RulesVersion, Slot, SubmissionError, Timestamp,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::blocks::{BlockSource, ProvableBlock};
use crate::budget::{Budgets, Connection};
use crate::error::{ApiError, ApiResult};
use crate::fault::Falsify;
use crate::recent_blocks::RecentBlocks;
use crate::{ApiConfig, Limits, NodeHandle};

/// Exceeds the time without a final block after which a node is stalled.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(10);
/// The monotonic clock is assumed to gain less than one part in this number.
const DRIFT_DIVISOR: u32 = 1_000;
/// The blocks of a stalled chain arrive at once, so only a node that has published blocks over this
/// time while it was active knows the chain's time.
const MIN_PUBLICATION_SPAN: Duration = Duration::from_secs(3);
const MAX_TIMING_COUNT: usize = 4_096;

/// An [`IdentityRecord`] that matches the log.
pub struct OpenRecord {
    pub record: Arc<IdentityRecord>,
    /// The expiry slot of a recorded block, or 0 while none is known. The log does not show it.
    pub expiry_slot: Slot,
    /// The height and the expiry slot of the view that the record is catching up with.
    pub target: Option<(Height, Slot)>,
}

pub struct ServerState {
    /// In epoch 0, for what the genesis file fixes. Nodes and proofs need `epochs`.
    pub chain: Arc<Chain>,
    pub epochs: EpochRegistry,
    pub node: Arc<dyn NodeHandle>,
    pub limits: Limits,
    pub has_tls: bool,
    pub blocks: Arc<BlockSource>,
    /// Bounds the open feeds of each participant.
    feed_permits: Mutex<BTreeMap<Name, Arc<Semaphore>>>,
    pub budgets: Arc<Budgets>,
    /// Bounds the scans that read a block at a time.
    pub scan_permits: Arc<Semaphore>,
    pub recent_blocks: RecentBlocks,
    pub identity_record: RwLock<Option<OpenRecord>>,
    /// The only source of reported heights, which therefore never decrease.
    view: watch::Sender<Option<LedgerView>>,
    /// The block that gives the latest chain time: when it was published, and its timestamp.
    clock_reference: Mutex<Option<(Instant, Timestamp)>>,
    /// When the node first and last published a block while it was active.
    publication_span: Mutex<Option<(Instant, Instant)>>,
    timings: Mutex<VecDeque<TimingRecord>>,
    falsify_reads: bool,
}

fn get_height(view: &Option<LedgerView>) -> Option<Height> {
    view.as_ref().map(|view| view.block().height)
}

impl ServerState {
    pub fn new(epochs: EpochRegistry, node: Arc<dyn NodeHandle>, config: ApiConfig) -> Self {
        let ApiConfig { limits, tls, falsify_reads, .. } = config;
        Self {
            has_tls: tls.is_some(),
            blocks: Arc::new(BlockSource::new(epochs.clone(), &limits)),
            feed_permits: Mutex::default(),
            budgets: Arc::new(Budgets::new(limits.clone())),
            scan_permits: Arc::new(Semaphore::new(limits.max_scans)),
            recent_blocks: RecentBlocks::default(),
            identity_record: RwLock::default(),
            view: watch::Sender::new(None),
            clock_reference: Mutex::default(),
            publication_span: Mutex::default(),
            timings: Mutex::default(),
            chain: Arc::new(epochs.get_chain().to_genesis()),
            epochs,
            node,
            limits,
            falsify_reads,
        }
    }

    pub fn restore(&self, store: StoreReader, view: LedgerView) {
        self.blocks.set_store(store);
        self.blocks.set_directory(view.directory());
        self.view.send_replace(Some(view));
    }

    pub fn publish_block(
        &self,
        finalized: FinalizedBlock,
        tree: Arc<ResultTree>,
        view: LedgerView,
        timing: Option<BlockTiming>,
    ) {
        let height = view.block().height;
        let trade_count = finalized.block.header().trade_count;
        assert_eq!(
            view.block(),
            finalized.block.to_ref(),
            "view must be the state after the block"
        );
        let previous_height =
            get_height(&self.view.borrow()).expect("restore precedes publish_block");
        assert!(height > previous_height, "height {height} must exceed {previous_height}");
        if let Some(timing) = timing {
            let mut timings = self.timings.lock();
            if timings.len() == MAX_TIMING_COUNT {
                timings.pop_front();
            }
            timings.push_back(TimingRecord { height, trade_count, timing });
        }
        let timestamp = self.chain.get_slot_start(view.block().slot);
        if self.estimate_chain_time() < Some(timestamp) {
            *self.clock_reference.lock() = Some((Instant::now(), timestamp));
        }
        if self.node.get_status().state == NodeState::Active {
            let now = Instant::now();
            self.publication_span.lock().get_or_insert((now, now)).1 = now;
        }
        self.blocks.set_directory(view.directory());
        self.recent_blocks.record_block(&self.epochs.get_chain(), &finalized.proof, &*self.node);
        self.blocks.insert_published(ProvableBlock::new(finalized, tree));
        self.view.send_replace(Some(view));
        // Freeing a large block takes milliseconds, so it follows the notification.
        self.blocks.evict_published(self.has_open_feed());
    }

    /// Returns `None` before [`Self::restore`].
    pub fn get_published_height(&self) -> Option<Height> {
        get_height(&self.view.borrow())
    }

    /// Returns that of the published view, or `None` before [`Self::restore`].
    pub fn get_rules_version(&self) -> Option<RulesVersion> {
        self.view.borrow().as_ref().map(LedgerView::rules_version)
    }

    /// Returns the height and the completed expiry slot of the published view, or `None` before [`Self::restore`].
    pub fn get_expiry_position(&self) -> Option<(Height, Slot)> {
        self.view
            .borrow()
            .as_ref()
            .map(|view| (view.block().height, view.get_completed_expiry_slot()))
    }

    pub fn has_open_feed(&self) -> bool {
        let permits = self.feed_permits.lock();
        let limit = self.limits.max_feeds_per_participant;
        permits.values().any(|permits| permits.available_permits() < limit)
    }

    /// Returns `None` if `participant` has the greatest number of open feeds.
    pub fn acquire_feed_permit(&self, participant: Name) -> Option<OwnedSemaphorePermit> {
        let create_permits = || Arc::new(Semaphore::new(self.limits.max_feeds_per_participant));
        let mut permits = self.feed_permits.lock();
        permits.entry(participant).or_insert_with(create_permits).clone().try_acquire_owned().ok()
    }

    /// Returns the directory at `min_height` or later. A node that is behind has none, because it
    /// would refuse a new key and accept a rotated one.
    pub async fn get_directory(&self, min_height: Height) -> ApiResult<Arc<Directory>> {
        Ok(self.get_readable_view(min_height).await?.directory().clone())
    }

    /// Returns the start of the latest final block's slot.
    pub fn get_block_timestamp(&self) -> Timestamp {
        let slot = self.view.borrow().as_ref().map(|view| view.block().slot);
        self.chain.get_slot_start(slot.unwrap_or_default())
    }

    /// Returns a time that has passed whatever the system clock says, once a block is published.
    fn estimate_chain_time(&self) -> Option<Timestamp> {
        let (published_at, timestamp) = (*self.clock_reference.lock())?;
        let elapsed = published_at.elapsed();
        Some(timestamp + (elapsed - elapsed / DRIFT_DIVISOR))
    }

    fn has_followed_chain(&self) -> bool {
        self.publication_span
            .lock()
            .is_some_and(|(first, last)| last - first >= MIN_PUBLICATION_SPAN)
    }

    fn get_max_clock_skew(&self) -> Duration {
        MAX_CLOCK_SKEW + self.chain.parameters().block_interval()
    }

    /// Returns the time against which a token with `expiry` is checked. The latest final block bounds
    /// it from below, so a slow system clock does not extend the token's lifetime. While the node is
    /// active the chain's time bounds it from above, so a fast one does not end it.
    pub fn get_token_time(&self, expiry: Timestamp) -> Timestamp {
        let mut time = self.node.read_time();
        if time >= expiry
            && self.has_followed_chain()
            && let Some(chain_time) = self.estimate_chain_time()
            && self.get_status().state == NodeState::Active
        {
            time = time.min(chain_time + self.get_max_clock_skew());
        }
        time.max(self.get_block_timestamp())
    }

    /// Refuses to call a token expired at `expiry` if only a system clock that is far ahead of the
    /// running chain says so, or only a future genesis time. The client then asks again.
    pub fn check_clock(&self, expiry: Timestamp) -> ApiResult<()> {
        if get_height(&self.view.borrow()) == Some(Height(0)) && self.node.read_time() < expiry {
            return Err(self.explain_refusal(ErrorCode::Syncing, "the chain has no block yet"));
        }
        let block_timestamp = self.get_block_timestamp();
        let skew = self.node.read_time().duration_since(block_timestamp);
        let max_skew = self.get_max_clock_skew();
        let NodeStatus { name, state, .. } = self.get_status();
        if state == NodeState::Active && block_timestamp < expiry && skew > max_skew {
            let message =
                format_args!("the clock of {name} is {skew:.0?} ahead of its latest block");
            return Err(ApiError::new(ErrorCode::Syncing, message));
        }
        Ok(())
    }

    pub fn list_timings(&self, from_height: Height, to_height: Height) -> Vec<TimingRecord> {
        let timings = self.timings.lock();
        timings
            .iter()
            .filter(|record| (from_height..=to_height).contains(&record.height))
            .copied()
            .collect()
    }

    /// Returns the node's status with the published height in place of the node's own.
    pub fn get_status(&self) -> NodeStatus {
        let mut status = self.node.get_status();
        let height = get_height(&self.view.borrow());
        if status.state.may_answer_reads() && height < Some(status.finalized_height) {
            status.state = NodeState::Syncing;
        }
        status.finalized_height = height.unwrap_or_default();
        status.known_height = status.known_height.max(status.finalized_height);
        status.certified_height = status.certified_height.max(status.known_height);
        status
    }

    /// Waits without a timeout until `height` is published, and returns the latest view.
    pub async fn wait_for_height(&self, height: Height) -> LedgerView {
        let mut receiver = self.view.subscribe();
        let view = receiver.wait_for(|view| get_height(view) >= Some(height)).await;
        view.expect("self holds the sender").clone().expect("the view has a height")
    }

    /// Returns the view at which a read is answered.
    pub async fn get_readable_view(&self, min_height: Height) -> ApiResult<LedgerView> {
        let NodeStatus { name, state, .. } = self.get_status();
        if !state.may_answer_reads() {
            let summary = format_args!("the state of {name} is {state}");
            return Err(self.explain_refusal(ErrorCode::Syncing, summary));
        }
        let has_to_wait = self.get_published_height() < Some(min_height);
        let waiting =
            tokio::time::timeout(self.limits.read_timeout, self.wait_for_height(min_height));
        let view = waiting.await.map_err(|_| {
            let height = self.get_status().finalized_height;
            let mut message = format!("min_height {min_height} exceeds finalized_height {height}");
            if let Some(restore) = self.epochs.get_chain().iter_restores().next_back() {
                let start_height = restore.start_block.height;
                message += &format!(
                    "; replace a height from before the restore of the network with at most {start_height}"
                );
            }
            ApiError::new(ErrorCode::HeightNotReached, message)
        })?;
        // One block wakes all waiting requests, which were admitted before they had cost anything.
        if has_to_wait {
            Connection::get_current().check_cpu_time().await?;
            // A token is verified against the view, so it must be the latest one.
            return Ok(self.wait_for_height(min_height).await);
        }
        Ok(view)
    }

    /// Returns an error whose message is `summary` and the causes that the node has diagnosed.
    pub fn explain_refusal(&self, code: ErrorCode, summary: impl Display) -> ApiError {
        ApiError::new(code, self.node.get_diagnosis().append_causes(summary))
    }

    /// Offers a verified batch to the node.
    pub async fn submit_batch(&self, batch: Arc<Batch>) -> ApiResult<()> {
        self.node.submit_batch(batch).await.map_err(|error| match error {
            SubmissionError::Stalled { .. } | SubmissionError::NoSpaceForTrades => {
                self.explain_refusal(ErrorCode::Stalled, error)
            }
            error => error.into(),
        })
    }

    /// Returns `answer`, falsified if the node has the `invalid` fault.
    pub fn apply_fault<T: Falsify>(&self, mut answer: T) -> T {
        if self.falsify_reads {
            answer.falsify();
        }
        answer
    }
}
