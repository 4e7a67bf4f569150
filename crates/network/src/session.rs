//! The task that owns the successive sessions with one peer.

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_types::{LEARNER_ALIAS_OFFSET, NodeId};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::error::ConnectionError;
use crate::frame::{ReceiveWindow, write_frames};
use crate::handshake::{Connection, Endpoint, Link, Stream};
use crate::liveness::Liveness;
use crate::outbox::{FrameQueue, Outbox};
use crate::{Handler, Lane, Lanes};

const MIN_RECONNECT_BACKOFF: Duration = Duration::from_millis(10);
const MAX_RECONNECT_BACKOFF: Duration = Duration::from_millis(250);
/// How long a session outlasts this node's own key, unless the peer ends it first.
const REKEY_LINGER_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Peer {
    id: NodeId,
    endpoint: watch::Receiver<Arc<Endpoint>>,
    runtimes: Lanes<Handle>,
    outbox: Arc<Outbox>,
    handler: Arc<dyn Handler>,
    windows: Lanes<ReceiveWindow>,
}

impl Peer {
    pub fn new(
        id: NodeId,
        endpoint: watch::Receiver<Arc<Endpoint>>,
        outbox: Arc<Outbox>,
        handler: Arc<dyn Handler>,
        large_frame_permits: &Arc<Semaphore>,
    ) -> Self {
        let config = endpoint.borrow().config.clone();
        let windows = Lanes::from_fn(|lane| {
            ReceiveWindow::new(lane, config.limits[lane], large_frame_permits.clone())
        });
        Self { id, endpoint, runtimes: config.runtimes, outbox, handler, windows }
    }

    /// Completes once the link to the peer is no longer `link`.
    async fn wait_for_change(&self, link: Option<&Link>) {
        let mut endpoint = self.endpoint.clone();
        if endpoint.wait_for(|endpoint| endpoint.links.get(&self.id) != link).await.is_err() {
            pending().await
        }
    }

    /// Completes once a session over `link` must end. A peer discards its unread frames at that end, and
    /// refuses this node's new key without the epoch proof among them.
    async fn wait_for_expiry(&self, link: &Link) {
        self.wait_for_change(Some(link)).await;
        let next = self.endpoint.borrow().links.get(&self.id).cloned();
        if let Some(next) = next.filter(|next| next.has_same_peer(link)) {
            let _ = timeout(REKEY_LINGER_TIME, self.wait_for_change(Some(&next))).await;
        }
    }

    pub async fn dial_sessions(self) {
        let mut backoff = MIN_RECONNECT_BACKOFF;
        loop {
            let endpoint = self.endpoint.borrow().clone();
            let Some(link) = endpoint.links.get(&self.id).cloned() else {
                self.wait_for_change(None).await;
                continue;
            };
            let mut dialler = JoinSet::new();
            dialler.spawn_on(dial_until_connected(endpoint, self.id, backoff), &self.runtimes.bulk);
            let result = tokio::select! {
                result = dialler.join_next() => result,
                () = self.wait_for_change(Some(&link)) => continue,
            };
            let Some(Ok(streams)) = result else { return };
            let start = Instant::now();
            self.run_session(streams, &link, pending()).await;
            let was_stable = start.elapsed() > MAX_RECONNECT_BACKOFF;
            backoff = if was_stable { MIN_RECONNECT_BACKOFF } else { increase_backoff(backoff) };
            tokio::time::sleep(backoff).await;
        }
    }

    /// The peer dials only when it has no session, so a new connection replaces the current one.
    pub async fn accept_sessions(self, mut connections: mpsc::Receiver<Connection>) {
        let mut lanes = Vec::<Connection>::new();
        while let Some(next) = connections.recv().await {
            lanes.retain(|held| {
                held.session_id == next.session_id
                    && held.link == next.link
                    && held.lane != next.lane
            });
            let link = next.link.clone();
            lanes.push(next);
            if lanes.len() == Lane::ALL.len() {
                lanes.sort_by_key(|connection| connection.lane);
                let streams = Lanes::from_fn(|_| lanes.remove(0).stream);
                self.run_session(streams, &link, async { lanes.extend(connections.recv().await) })
                    .await;
            }
        }
    }

    async fn run_session(
        &self,
        streams: Lanes<Stream>,
        link: &Link,
        replaced: impl Future<Output = ()>,
    ) {
        let peer = self.id;
        let credit = self.windows.control.acquire_credit(0).await;
        if self.endpoint.borrow().links.get(&peer) != Some(link) {
            return;
        }
        let (queues, queues_closed) = self.outbox.open_queues();
        tracing::debug!(%peer, "connected");
        self.handler.handle_connection(peer, credit);

        let counts = Lanes::from_fn(|lane| streams[lane].get_ref().0.get_ref().counts.clone());
        let network_delay = self.endpoint.borrow().get_network_delay();
        let liveness = Arc::new(Liveness::new(counts, network_delay, link.is_inbound));
        let serve_lane =
            |lane, stream, queue| self.serve_lane(lane, stream, queue, liveness.clone());
        let mut data_tasks = JoinSet::new();
        let stream_lane = serve_lane(Lane::Stream, streams.stream, queues.stream);
        data_tasks.spawn_on(stream_lane, &self.runtimes.stream);
        let bulk_lane = serve_lane(Lane::Bulk, streams.bulk, queues.bulk);
        data_tasks.spawn_on(bulk_lane, &self.runtimes.bulk);
        let error = tokio::select! {
            biased;
            Some(result) = data_tasks.join_next() => result.unwrap_or(ConnectionError::Shutdown),
            _ = queues_closed => ConnectionError::SendLimitExceeded,
            () = replaced => ConnectionError::Replaced,
            error = serve_lane(Lane::Control, streams.control, queues.control) => error,
            // It follows the control lane, so that a queued epoch proof is written first.
            () = self.wait_for_expiry(link) => ConnectionError::Replaced,
        };
        self.outbox.close_queues();
        // No frame may follow the disconnection event.
        data_tasks.shutdown().await;
        if error.is_protocol_violation() || matches!(error, ConnectionError::DeadLane(_)) {
            tracing::warn!(%peer, %error, "disconnected");
        } else {
            tracing::debug!(%peer, %error, "disconnected");
        }
        self.handler.handle_disconnection(peer);
    }

    fn serve_lane(
        &self,
        lane: Lane,
        stream: Stream,
        queue: FrameQueue,
        liveness: Arc<Liveness>,
    ) -> impl Future<Output = ConnectionError> + use<> {
        let peer = self.id;
        let window = self.windows[lane].clone();
        let handler = self.handler.clone();
        let (reader, writer) = tokio::io::split(stream);
        async move {
            let admit_frame = |length| handler.admit_frame(peer, length);
            let handle_frame = |frame, credit| handler.handle_frame(peer, lane, frame, credit);
            let Err(error) = tokio::select! {
                result = write_frames(writer, queue, lane, &liveness) => result,
                result = window.read_frames(reader, &liveness, admit_frame, handle_frame) => result,
                () = liveness.wait_until_dead(lane) => Err(ConnectionError::DeadLane(lane)),
            };
            error
        }
    }
}

async fn dial_until_connected(
    endpoint: Arc<Endpoint>,
    peer: NodeId,
    mut backoff: Duration,
) -> Lanes<Stream> {
    let connector = endpoint.create_connector(peer);
    // A node that gets new keys on its current machine presents the old ones until the change.
    let mut has_warned = peer.index >= LEARNER_ALIAS_OFFSET;
    loop {
        match endpoint.dial_session(peer, &connector).await {
            Ok(streams) => return streams,
            Err(error) if error.is_protocol_violation() && !has_warned => {
                tracing::warn!(%peer, %error, "handshake failed");
                has_warned = true;
            }
            Err(error) => tracing::trace!(%peer, %error, "dial failed"),
        }
        tokio::time::sleep(backoff).await;
        backoff = increase_backoff(backoff);
    }
}

fn increase_backoff(backoff: Duration) -> Duration {
    (2 * backoff).min(MAX_RECONNECT_BACKOFF)
}
