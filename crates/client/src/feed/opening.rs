//! Opens the feed on the first node that answers.

use hinterland_api_types::ErrorCode;
use hinterland_types::{Height, NodeId};
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::{Feed, OpenFeed, list_feed_nodes};
use crate::ChainReader;
use crate::failover::REQUEST_TIMEOUT;
use crate::transport::{NodeError, Payload};

impl Feed {
    /// Asks `preferred`, and one more node after each failure and while none answers. The earlier
    /// requests continue, so a distant client connects too. Returns `None` if the key is rotated.
    pub(super) async fn open_feed(&mut self, mut preferred: Option<NodeId>) -> Option<OpenFeed> {
        let mut discovery = JoinSet::new();
        let mut requests = JoinSet::new();
        let mut next_request_at =
            Instant::now() + self.timing.draw_reconnect_delay(self.failure_count);
        loop {
            tokio::select! {
                biased;
                Some(Ok((node, result))) = requests.join_next() => match result {
                    Ok(opened) => {
                        self.needs_epochs = false;
                        self.refresh_nodes();
                        return opened;
                    }
                    Err(error) => {
                        self.record_failure(node, &error);
                        if self.failure_count as usize >= self.nodes.len() && discovery.is_empty() {
                            let reader = self.reader.clone();
                            discovery.spawn(async move { reader.discover_epochs().await });
                        }
                        let delay = self.timing.draw_reconnect_delay(self.failure_count);
                        // Requests that fail at once follow only their own backoff.
                        next_request_at = match requests.is_empty() {
                            true => Instant::now() + delay,
                            false => next_request_at.min(Instant::now() + delay),
                        };
                    }
                },
                Some(_) = discovery.join_next() => {}
                () = sleep_until(next_request_at) => {
                    let node = preferred.take().unwrap_or_else(|| self.select_node());
                    self.asked_nodes.insert(node);
                    let request = request_feed(self.reader.clone(), node, self.format_path(), self.needs_epochs);
                    requests.spawn(async move {
                        (node, timeout(REQUEST_TIMEOUT, request).await.unwrap_or(Err(NodeError::Timeout)))
                    });
                    next_request_at = Instant::now() + self.timing.draw_hedge_delay(requests.len());
                }
            }
        }
    }

    pub(super) fn format_path(&self) -> String {
        let cursor = self.reader.create_cursor(Height(self.next_height.0.saturating_sub(1)));
        format!(
            "/v1/feed?{}&session={}&complete={}&matches=true&keep_alive_ms={}",
            cursor.format_start_parameter(),
            self.session.id,
            self.needs_other_results,
            self.get_keep_alive_interval().as_millis()
        )
    }

    pub(super) fn record_failure(&mut self, node: NodeId, error: &NodeError) {
        tracing::debug!(%node, %error, "the feed failed");
        self.nearest.remove_node(node);
        self.asked_nodes.insert(node);
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Selects the nearest node that has not been asked, or else a random one, because nodes with
    /// adjacent indexes share a host or a region, and so fail together.
    fn select_node(&mut self) -> NodeId {
        self.refresh_nodes();
        if self.nodes.iter().all(|node| self.asked_nodes.contains(node)) {
            self.asked_nodes.clear();
        }
        let mut unasked = self.nodes.clone();
        unasked.retain(|node| !self.asked_nodes.contains(node));
        let nearest = self.nearest.list_nearest(&unasked).first().copied();
        nearest
            .or_else(|| unasked.into_iter().choose(&mut rand::rng()))
            .expect("there is a producer")
    }

    fn refresh_nodes(&mut self) {
        let nodes = list_feed_nodes(&self.reader, self.participant);
        if !nodes.is_empty() {
            self.nodes = nodes;
        }
    }
}

/// Returns `None` if `node` refuses the token, and the validators confirm that the key is rotated.
async fn request_feed(
    reader: ChainReader,
    node: NodeId,
    path: String,
    needs_epochs: bool,
) -> Result<Option<OpenFeed>, NodeError> {
    if needs_epochs {
        reader.fetch_epochs(node).await?;
    }
    let token = reader.create_token();
    let sent_at = Instant::now();
    let error =
        match reader.transport().send_request(node, &path, token.as_ref(), Payload::None).await {
            Ok(body) => return Ok(Some(OpenFeed { node, body, duration: sent_at.elapsed() })),
            Err(error) => error,
        };
    reader.follow_epochs(node, &error).await;
    let is_key_rotated = matches!(&error, NodeError::Refused(refusal) if refusal.code == ErrorCode::Unauthenticated)
        && matches!(reader.is_key_valid(reader.get_verified_height()).await, Ok(false));
    if is_key_rotated { Ok(None) } else { Err(error) }
}
