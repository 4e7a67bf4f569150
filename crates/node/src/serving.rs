//! Reads blocks and snapshots for peers, on blocking threads, so that it delays no vote.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hinterland_api::contain_panic;
use hinterland_consensus::{
    Message, SYNC_RESPONSE_BYTES, SnapshotRequest, SyncKind, answer_snapshot_request,
    answer_sync_request, create_served_event,
};
use hinterland_network::Lane;
use hinterland_storage::{StateDirectory, StorageError, StoreReader};
use hinterland_types::{Height, NodeId};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::history::DiskHistory;
use crate::inbox::Inbox;
use crate::outbound::MessageSender;

/// Bounds the threads and the memory that serving all peers takes.
const MAX_CONCURRENT_READS: usize = 2;
/// How long the snapshot reader, with its cache and its open checkpoints, is kept after a request.
const SNAPSHOT_READER_LIFETIME: Duration = Duration::from_secs(60);

pub(crate) struct SyncServer {
    sender: MessageSender,
    store: StoreReader,
    state: StateDirectory,
    snapshot_reader: Weak<DiskHistory>,
    /// The task that keeps `snapshot_reader` alive.
    reader_retention: JoinSet<()>,
    inbox: Inbox,
    runtime: Handle,
    read_permits: Arc<Semaphore>,
    peer_permits: BTreeMap<NodeId, Arc<Semaphore>>,
}

impl SyncServer {
    pub fn new(
        sender: MessageSender,
        store: StoreReader,
        state: StateDirectory,
        inbox: Inbox,
        runtime: Handle,
    ) -> Self {
        let read_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_READS));
        let (snapshot_reader, reader_retention, peer_permits) = Default::default();
        Self {
            sender,
            store,
            state,
            snapshot_reader,
            reader_retention,
            inbox,
            runtime,
            read_permits,
            peer_permits,
        }
    }

    pub fn serve_blocks(
        &mut self,
        peer: NodeId,
        first_height: Height,
        max_count: u32,
        kind: SyncKind,
    ) {
        let history = self.create_history();
        self.serve_request(peer, move || {
            answer_sync_request(&history, first_height, max_count, kind)
        });
    }

    pub fn serve_snapshot(&mut self, peer: NodeId, request: SnapshotRequest) {
        let reader = self.get_snapshot_reader();
        self.serve_request(peer, move || Ok(answer_snapshot_request(&*reader, request)));
    }

    fn create_history(&self) -> DiskHistory {
        DiskHistory::new(self.store.clone(), self.state.clone())
    }

    /// Returns the reader that recent requests have used, or else a new one.
    fn get_snapshot_reader(&mut self) -> Arc<DiskHistory> {
        let reader = self.snapshot_reader.upgrade().unwrap_or_else(|| self.create_history().into());
        self.snapshot_reader = Arc::downgrade(&reader);
        let retained_reader = reader.clone();
        let retain_reader = async move {
            tokio::time::sleep(SNAPSHOT_READER_LIFETIME).await;
            drop(retained_reader);
        };
        self.reader_retention = JoinSet::new();
        self.reader_retention.spawn_on(retain_reader, &self.runtime);
        reader
    }

    /// Ignores the request while an earlier response to `peer` is being read or is still queued.
    fn serve_request(
        &mut self,
        peer: NodeId,
        read_response: impl FnOnce() -> Result<Message, StorageError> + Send + 'static,
    ) {
        let permits = self.peer_permits.entry(peer);
        let permits = permits.or_insert_with(|| Semaphore::new(1).into());
        let Ok(peer_permit) = permits.clone().try_acquire_owned() else { return };
        if self.sender.network.count_queued_bytes(peer, Lane::Bulk) > SYNC_RESPONSE_BYTES {
            return;
        }
        let sender = self.sender.clone();
        let inbox = self.inbox.clone();
        let send_response = move || match read_response() {
            Ok(message) => {
                // The peer may send its next request as soon as the response is queued.
                drop(peer_permit);
                inbox.push_event(create_served_event(peer, &message));
                sender.send_message(&[peer], &message);
            }
            Err(error) => inbox.push_failure(error),
        };
        let read_permit = self.read_permits.clone().acquire_owned();
        self.runtime.spawn(async move {
            let _permit = read_permit.await;
            tokio::task::spawn_blocking(|| contain_panic(send_response)).await
        });
    }
}
