//! Fetching final blocks and snapshots from peers, and serving them.
//!
//! Only a certificate sets the target, and every block is checked against its own finality proof,
//! so a peer can waste a request but cannot mislead the node.
//!
//! | Module | Job |
//! |---|---|
//! | `blocks`, `repair`, `snapshot` | What to fetch, and what to do with an answer |
//! | `downloader` | Whom to ask, and when |
//! | `transfers` | The timeouts and the limit of the requests |
//! | `region` | What the lagging nodes of a region tell each other |
//! | `priority` | Which write sets are applied in the background |
//! | `server` | The budget for answering |

mod blocks;
mod downloader;
mod message;
mod priority;
mod region;
mod repair;
mod server;
mod snapshot;
mod transfers;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{BlockRef, Directory, Height, NodeId, Role};

use self::blocks::{BlockWindow, MAX_BLOCKS_PER_RESPONSE};
use self::downloader::Downloader;
pub(super) use self::downloader::sample_peers;
pub use self::message::{SyncItem, SyncKind, SyncProgress, SyncStatus};
use self::priority::ApplyPriority;
use self::repair::Repair;
use self::server::{RESTORE_BYTES_PER_S, Server, is_restore_source};
pub(super) use self::snapshot::SnapshotState;
use self::snapshot::SnapshotSync;
use crate::context::Context;
use crate::synced_block::take_answer;
use crate::{Action, ImportResult, Instant, Message, SnapshotRequest, SyncedBlock};

/// About the size of a packed block without batches, and what each confirmation adds.
const EMPTY_BLOCK_BYTES: u64 = 1_000;
const BYTES_PER_CONFIRMATION: u64 = 25;

/// How far the node has followed the chain.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ChainProgress {
    /// The greatest height that a certificate proves final.
    pub final_height: Height,
    pub finalized: BlockRef,
    /// The `confirmation_count` of `finalized`.
    pub finalized_block_size: u32,
    pub published_height: Height,
}

impl ChainProgress {
    fn estimate_block_bytes(&self) -> u64 {
        EMPTY_BLOCK_BYTES + BYTES_PER_CONFIRMATION * u64::from(self.finalized_block_size)
    }
}

/// Archives ask each other even for blocks above their published heights. One that applies its log
/// again stops at a gap, and may hold the only copy of a later block that the other needs.
fn are_archives(node: NodeId, peer: NodeId) -> bool {
    node.role == Role::Archive && peer.role == Role::Archive
}

pub(crate) struct CatchUp {
    window: BlockWindow,
    repair: Repair,
    snapshot: SnapshotSync,
    downloader: Downloader,
    server: Server,
    pub priority: ApplyPriority,
    /// Whether the latest replay took over half a block interval.
    is_replay_slow: bool,
    /// Since when the node has been waiting for a peer's next block.
    waiting_since: Instant,
}

impl CatchUp {
    pub fn new(snapshot_threshold: Option<u64>) -> Self {
        Self {
            window: BlockWindow::default(),
            repair: Repair::default(),
            snapshot: SnapshotSync::new(snapshot_threshold),
            downloader: Downloader::default(),
            server: Server::default(),
            priority: ApplyPriority::default(),
            is_replay_slow: false,
            waiting_since: Instant::default(),
        }
    }

    /// Ignores the messages of other components. `directory` is that at the published height.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        position: &ChainProgress,
        directory: &Arc<Directory>,
        sender: NodeId,
        message: Message,
    ) {
        let Self { snapshot, downloader, server, .. } = self;
        match message {
            Message::SyncRequest { first_height, max_count, kind } => {
                self.serve_blocks(context, position, sender, first_height, max_count, kind);
            }
            Message::SnapshotRequest(request)
                if server.admit_request(context, sender, SyncItem::Snapshot(request)) =>
            {
                context.emit(Action::ServeSnapshot { peer: sender, request });
            }
            Message::SyncProgress(item, progress) => {
                downloader.handle_progress(context, sender, item, progress);
            }
            Message::SyncStatus(status) => downloader.handle_status(context, sender, status),
            Message::FinalizedBlocks(blocks) => {
                self.handle_blocks(context, directory, sender, blocks)
            }
            Message::Snapshot { request, part } => {
                let final_height = position.final_height;
                snapshot.handle_response(
                    context,
                    downloader,
                    sender,
                    (request, part),
                    final_height,
                );
            }
            _ => {}
        }
    }

    fn serve_blocks(
        &mut self,
        context: &mut Context,
        position: &ChainProgress,
        peer: NodeId,
        first_height: Height,
        max_count: u32,
        kind: SyncKind,
    ) {
        let item = SyncItem::Blocks { first_height, max_count, kind };
        let is_buffered = !item.is_repair() && self.window.can_serve(first_height);
        let is_stored = (Height(1)..=position.published_height).contains(&first_height)
            || (!is_buffered && are_archives(context.node, peer));
        if !is_stored && !is_buffered {
            return context.send(peer, Message::FinalizedBlocks(Vec::new()));
        }
        if !self.server.admit_request(context, peer, item) {
            return;
        }
        let max_count = max_count.min(MAX_BLOCKS_PER_RESPONSE as u32);
        if is_stored {
            return context.emit(Action::ServeFinalized { peer, first_height, max_count, kind });
        }
        let blocks = self.window.read_blocks(first_height, max_count, kind);
        let byte_count = blocks.iter().map(|synced| synced.count_bytes()).sum();
        self.handle_served(context, position, peer, byte_count);
        context.send(peer, Message::FinalizedBlocks(blocks));
    }

    pub fn handle_served(
        &mut self,
        context: &mut Context,
        position: &ChainProgress,
        peer: NodeId,
        byte_count: u64,
    ) {
        let interval_ms = context.chain.parameters().block_interval_ms;
        let bytes_per_s = match is_restore_source(context, position.finalized) {
            true => RESTORE_BYTES_PER_S,
            false => position.estimate_block_bytes() * 1_000 / interval_ms,
        };
        self.server.record_answer(context, peer, byte_count, bytes_per_s);
    }

    fn handle_blocks(
        &mut self,
        context: &mut Context,
        directory: &Arc<Directory>,
        sender: NodeId,
        blocks: Vec<Arc<SyncedBlock>>,
    ) {
        let Some(first_height) = blocks.first().map(|first| first.get_height()) else {
            return self.downloader.handle_refusal(sender, |item| item.get_heights().is_some());
        };
        let item = SyncItem::for_height(first_height);
        let Some(transfer) = self.downloader.admit_answer(context, sender, item) else { return };
        let SyncItem::Blocks { max_count, kind, .. } = transfer.item else { return };
        let blocks = blocks.into_iter().zip(kind.iter_heights(first_height, max_count));
        let blocks = take_answer(blocks.map_while(|(synced, height)| {
            let is_complete = synced.block.is_some() || kind == SyncKind::WriteSets;
            (is_complete && synced.get_height() == height).then_some(synced)
        }));
        if blocks.is_empty() {
            self.downloader.suspect_peer(context, sender);
        }
        if transfer.item.is_repair() {
            self.repair.record_answer(context, sender, transfer.item);
            context.emit(Action::RepairBlocks { blocks, directory: directory.clone() });
        } else {
            self.window.insert_blocks(sender, blocks);
        }
    }

    /// Buffers a block of the node's own log, which takes precedence over those of peers.
    pub fn handle_next_block(&mut self, context: &Context, synced: Arc<SyncedBlock>) {
        self.window.replace_block(context.node, synced);
    }

    pub fn handle_missing_blocks(&mut self, context: &Context, gap: RangeInclusive<Height>) {
        self.repair.handle_gap(context, &mut self.downloader, gap);
    }

    pub fn handle_imported(
        &mut self,
        context: &Context,
        request: SnapshotRequest,
        result: ImportResult,
    ) {
        self.snapshot.handle_imported(context, &mut self.downloader, request, result);
    }

    pub fn record_replay(&mut self, context: &Context, duration: Duration) {
        self.is_replay_slow = duration > context.chain.parameters().block_interval() / 2;
    }

    /// Returns whether the node should fetch the write sets of all blocks that it holds.
    /// Otherwise replaying them closes the lag.
    pub fn is_replay_slow(&self) -> bool {
        self.is_replay_slow
    }

    pub fn advance_snapshot(
        &mut self,
        context: &mut Context,
        position: &ChainProgress,
        busy_height: Option<Height>,
    ) -> SnapshotState {
        self.snapshot.poll_download(context, &mut self.downloader, position, busy_height)
    }

    /// Returns the unverified block at `height`, and its sender.
    pub fn get_block(
        &mut self,
        context: &Context,
        height: Height,
    ) -> Option<(NodeId, Arc<SyncedBlock>)> {
        let (sender, synced) = self.window.get_block(height)?;
        self.waiting_since = context.now.monotonic;
        Some((sender, synced.clone()))
    }

    /// Returns the unverified block at `height`, without counting it as progress.
    pub fn find_buffered_block(&self, height: Height) -> Option<&Arc<SyncedBlock>> {
        self.window.get_block(height).map(|(_, synced)| synced)
    }

    /// Forgets the unapplied blocks of `sender`. It may be honest and have relayed a false block, so
    /// its other messages still count.
    pub fn reject_blocks(
        &mut self,
        context: &Context,
        position: &ChainProgress,
        sender: NodeId,
        error: &dyn Display,
    ) {
        tracing::warn!(peer = %sender, %error, "a peer sent a false final block");
        self.window.discard_blocks(sender, position.finalized.height);
        self.downloader.suspect_peer(context, sender);
    }

    /// Makes the node prefer every other source to `peer`, until that answers a request.
    pub fn suspect_peer(&mut self, context: &Context, peer: NodeId) {
        self.downloader.suspect_peer(context, peer);
    }

    /// Returns the greatest height that the node is fetching.
    pub fn last_height(&self) -> Option<Height> {
        self.window.last_height
    }

    /// Returns whether peers have had time to serve the next block, and none has.
    pub fn is_overdue(&self, context: &mut Context) -> bool {
        context.poll_deadline(self.waiting_since + context.timing.resend_interval)
    }

    /// Requests the snapshot's parts, the blocks up to `last_height` and the repair, in that order.
    /// The node holds the final blocks at `held_heights`, and lacks only their write sets.
    pub fn send_requests(
        &mut self,
        context: &mut Context,
        position: &ChainProgress,
        last_height: Option<Height>,
        held_heights: BTreeSet<Height>,
    ) {
        if self.window.last_height.is_none() {
            self.waiting_since = context.now.monotonic;
        }
        self.window.last_height = last_height;
        self.window.remove_obsolete_blocks(position, &held_heights);
        let mut demands = self.snapshot.list_demands();
        if !self.window.has_block_from(context.node) {
            demands.extend(self.window.list_demands(position, &self.downloader, &held_heights));
        }
        demands.extend(self.repair.get_demand(context));
        let buffered_heights = self.window.list_heights();
        self.downloader.request_items(
            context,
            &demands,
            position.published_height,
            buffered_heights,
        );
    }
}
