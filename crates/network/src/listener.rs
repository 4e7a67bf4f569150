//! Accepts connections and passes the authenticated ones to their peer's task.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};

use crate::Peers;

/// The number of concurrent handshakes beyond those that all peers need when they dial at once.
const SPARE_HANDSHAKE_COUNT: usize = 64;
/// `accept` fails repeatedly while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn accept_connections(listener: TcpListener, peers: Arc<Peers>) {
    let mut handshakes = JoinSet::new();
    let mut handshakes_by_age = VecDeque::<AbortHandle>::new();
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let endpoint = peers.endpoint.borrow().clone();
        let max_handshake_count = 2 * endpoint.links.len() + SPARE_HANDSHAKE_COUNT;
        while handshakes.try_join_next().is_some() {}
        handshakes_by_age.retain(|handshake| !handshake.is_finished());
        // Evicting the oldest, not refusing the newest, keeps idle sockets from locking peers out.
        if handshakes_by_age.len() >= max_handshake_count
            && let Some(oldest) = handshakes_by_age.pop_front()
        {
            oldest.abort();
        }
        let peers = peers.clone();
        handshakes_by_age.push_back(handshakes.spawn(async move {
            match endpoint.accept_lane(socket).await {
                Ok(None) => {}
                Ok(Some(connection)) => {
                    let acceptor = peers.read_handles()[&connection.peer].connections.clone();
                    let _ = acceptor.send(connection).await;
                }
                Err(error) => tracing::debug!(%address, %error, "inbound handshake failed"),
            }
        }));
    }
}
