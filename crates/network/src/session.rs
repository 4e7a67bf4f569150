//! The task that owns the successive sessions with one peer.

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_types::NodeId;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::error::ConnectionError;
use crate::frame::{ReceiveWindow, write_frames};
use crate::handshake::{Connection, Endpoint, Link, Stream};
use crate::outbox::{FrameQueue, Outbox};
use crate::{Handler, Lane, Lanes};

const MIN_RECONNECT_BACKOFF: Duration = Duration::from_millis(10);
const MAX_RECONNECT_BACKOFF: Duration = Duration::from_millis(250);

pub(crate) struct Peer {
    id: NodeId,
    endpoint: watch::Receiver<Arc<Endpoint>>,
    bulk_runtime: Handle,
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
    ) -> Self {
        let config = endpoint.borrow().config.clone();
        let windows = Lanes::from_fn(|lane| ReceiveWindow::new(lane, config.limits[lane]));
        Self { id, endpoint, bulk_runtime: config.runtimes.bulk, outbox, handler, windows }
    }

    /// Completes once the link to the peer is no longer `link`.
    async fn wait_for_change(&self, link: Option<&Link>) {
        let mut endpoint = self.endpoint.clone();
        if endpoint.wait_for(|endpoint| endpoint.links.get(&self.id) != link).await.is_err() {
            pending().await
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
            dialler.spawn_on(dial_until_connected(endpoint, self.id, backoff), &self.bulk_runtime);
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
        let mut unpaired: Option<Connection> = None;
        while let Some(second) = connections.recv().await {
            let is_pair = |first: &Connection| {
                first.session_id == second.session_id
                    && first.link == second.link
                    && first.lane != second.lane
            };
            let Some(first) = unpaired.take().filter(is_pair) else {
                unpaired = Some(second);
                continue;
            };
            let streams = match first.lane {
                Lane::Control => Lanes { control: first.stream, bulk: second.stream },
                Lane::Bulk => Lanes { control: second.stream, bulk: first.stream },
            };
            self.run_session(streams, &first.link, async { unpaired = connections.recv().await })
                .await;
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

        let mut bulk_task = JoinSet::new();
        let bulk_lane = self.serve_lane(Lane::Bulk, streams.bulk, queues.bulk);
        bulk_task.spawn_on(bulk_lane, &self.bulk_runtime);
        let error = tokio::select! {
            biased;
            Some(result) = bulk_task.join_next() => result.unwrap_or(ConnectionError::Shutdown),
            _ = queues_closed => ConnectionError::SendLimitExceeded,
            () = replaced => ConnectionError::Replaced,
            error = self.serve_lane(Lane::Control, streams.control, queues.control) => error,
            // It follows the control lane, so that a queued epoch proof is written first.
            () = self.wait_for_change(Some(link)) => ConnectionError::Replaced,
        };
        self.outbox.close_queues();
        // No bulk frame may follow the disconnection event.
        bulk_task.shutdown().await;
        if error.is_protocol_violation() {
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
    ) -> impl Future<Output = ConnectionError> + use<> {
        let (peer, window, handler) = (self.id, self.windows[lane].clone(), self.handler.clone());
        let (reader, writer) = tokio::io::split(stream);
        async move {
            let handle_frame = |frame, credit| handler.handle_frame(peer, lane, frame, credit);
            let Err(error) = tokio::select! {
                result = write_frames(writer, queue) => result,
                result = window.read_frames(reader, handle_frame) => result,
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
    let mut has_warned = false;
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
