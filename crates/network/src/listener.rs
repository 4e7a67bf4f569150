//! Accepts connections and passes the authenticated ones to their peer's task.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};

use crate::epoch_push::PushReceiver;
use crate::{Lane, Peers};

/// The number of concurrent handshakes beyond those that all peers need when they dial at once.
const SPARE_HANDSHAKE_COUNT: usize = 64;
/// `accept` fails repeatedly while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn accept_connections(
    listener: TcpListener,
    peers: Arc<Peers>,
    push_receiver: Arc<PushReceiver>,
) {
    let mut handshakes = JoinSet::new();
    let mut handshakes_by_age = VecDeque::<(IpAddr, AbortHandle)>::new();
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
        let push_count = usize::from(endpoint.config.chain.start_proof().is_some());
        let max_handshake_count =
            (Lane::ALL.len() + push_count) * endpoint.links.len() + SPARE_HANDSHAKE_COUNT;
        while handshakes.try_join_next().is_some() {}
        handshakes_by_age.retain(|(_, handshake)| !handshake.is_finished());
        // Evicting, not refusing the newest, keeps idle sockets from locking peers out.
        if handshakes_by_age.len() >= max_handshake_count {
            evict_handshake(&mut handshakes_by_age);
        }
        // An aborted handshake holds its file descriptor until its task has ended.
        while handshakes.len() > handshakes_by_age.len() {
            handshakes.join_next().await;
        }
        let peers = peers.clone();
        let push_receiver = push_receiver.clone();
        let handshake = handshakes.spawn(async move {
            match endpoint.accept_lane(socket, &push_receiver).await {
                Ok(None) => {}
                Ok(Some(connection)) => {
                    let acceptor = peers.read_handles()[&connection.peer].connections.clone();
                    let _ = acceptor.send(connection).await;
                }
                Err(error) => tracing::debug!(%address, %error, "inbound handshake failed"),
            }
        });
        handshakes_by_age.push_back((address.ip(), handshake));
    }
}

/// Aborts the oldest handshake of the addresses that have the most.
fn evict_handshake(handshakes_by_age: &mut VecDeque<(IpAddr, AbortHandle)>) {
    let mut counts = HashMap::<IpAddr, usize>::new();
    for (address, _) in handshakes_by_age.iter() {
        *counts.entry(*address).or_default() += 1;
    }
    let max_count = counts.values().max();
    let index = handshakes_by_age.iter().position(|(address, _)| counts.get(address) == max_count);
    if let Some((_, handshake)) = index.and_then(|index| handshakes_by_age.remove(index)) {
        handshake.abort();
    }
}
