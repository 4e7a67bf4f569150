//! Accepts connections and passes the authenticated ones to their peer's task.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};

use crate::{Peers, epoch_query};

/// The number of concurrent handshakes beyond those that all peers need when they dial at once.
const SPARE_HANDSHAKE_COUNT: usize = 64;
/// `accept` fails repeatedly while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs a bounded number of handshakes.
#[derive(Default)]
struct Handshakes {
    tasks: JoinSet<()>,
    tasks_by_age: VecDeque<AbortHandle>,
}

impl Handshakes {
    fn spawn_task(&mut self, max_count: usize, task: impl Future<Output = ()> + Send + 'static) {
        while self.tasks.try_join_next().is_some() {}
        self.tasks_by_age.retain(|task| !task.is_finished());
        // Evicting the oldest, not refusing the newest, keeps idle sockets from locking peers out.
        if self.tasks_by_age.len() >= max_count
            && let Some(oldest) = self.tasks_by_age.pop_front()
        {
            oldest.abort();
        }
        self.tasks_by_age.push_back(self.tasks.spawn(task));
    }
}

pub(crate) async fn accept_connections(socket: quinn::Endpoint, peers: Arc<Peers>) {
    let mut handshakes = Handshakes::default();
    while let Some(incoming) = socket.accept().await {
        let (endpoint, peers) = (peers.endpoint.borrow().clone(), peers.clone());
        handshakes.spawn_task(endpoint.links.len() + SPARE_HANDSHAKE_COUNT, async move {
            let address = incoming.remote_address();
            match endpoint.accept_session(incoming).await {
                Ok(connection) => {
                    let acceptor = peers.read_handles()[&connection.peer].connections.clone();
                    let _ = acceptor.send(connection).await;
                }
                Err(error) => tracing::debug!(%address, %error, "inbound handshake failed"),
            }
        });
    }
}

/// Epoch queries are unauthenticated, and use TCP on the port number of the QUIC socket.
pub(crate) async fn accept_queries(listener: TcpListener, peers: Arc<Peers>) {
    let mut queries = Handshakes::default();
    loop {
        let mut socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an epoch query");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let endpoint = peers.endpoint.borrow().clone();
        queries.spawn_task(endpoint.links.len() + SPARE_HANDSHAKE_COUNT, async move {
            let answer = epoch_query::answer_query(&mut socket, &endpoint.config.chain);
            let _ = tokio::time::timeout(epoch_query::QUERY_TIMEOUT, answer).await;
        });
    }
}
