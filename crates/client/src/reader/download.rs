//! Streamed responses, and the choice of a node that serves them.

use std::sync::atomic::Ordering;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_api_types::ErrorCode;
use hinterland_types::NodeId;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::time::{Instant, sleep, timeout};

use super::query::HISTORY_ROLES;
use super::{ChainReader, convert_answer};
use crate::ReadError;
use crate::failover::{HEDGE_DELAY, REQUEST_TIMEOUT, TIME_PER_BYTE};
use crate::transport::{NodeError, Payload};

/// The silence after which a node's status is requested.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The time for that request, in addition to two round trips. It may wait in the link's queue behind
/// the download, so the time doubles with each download that it ends.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PROBE_DOUBLING_COUNT: u32 = 4;

/// A response body, or a sequence of pages, from one node. The caller verifies the content.
pub struct Download {
    reader: ChainReader,
    node: NodeId,
    path: String,
    /// Absent before the first response.
    body: Option<Incoming>,
    silence_timeout: Duration,
    /// The remaining wait. Each byte restores `time_per_byte` of it, up to `silence_timeout`.
    time_left: Duration,
    time_per_byte: Duration,
}

impl Download {
    pub(crate) fn new(reader: &ChainReader, node: NodeId, silence_timeout: Duration) -> Self {
        Self {
            reader: reader.clone(),
            node,
            path: String::new(),
            body: None,
            silence_timeout,
            time_left: silence_timeout,
            time_per_byte: TIME_PER_BYTE,
        }
    }

    /// Replaces the minimum rate of 8 kB/s.
    pub fn set_time_per_byte(&mut self, time_per_byte: Duration) {
        self.time_per_byte = time_per_byte;
    }

    /// Extends the remaining wait for progress other than bytes.
    pub(crate) fn restore_time(&mut self, duration: Duration) {
        self.time_left = (self.time_left + duration).min(self.silence_timeout);
    }

    /// Returns `None` at the end of a complete body.
    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, ReadError> {
        let Some(body) = &mut self.body else { return Ok(None) };
        let frame = async { body.frame().await.transpose().map_err(NodeError::from_transport) };
        let started_at = Instant::now();
        let frame = self.reader.wait_while_responsive(self.node, self.time_left, frame).await;
        let chunk = self.convert_result(frame)?.map(|frame| frame.into_data().unwrap_or_default());
        self.time_left = self.time_left.saturating_sub(started_at.elapsed());
        self.restore_time(self.time_per_byte * chunk.as_ref().map_or(0, Bytes::len) as u32);
        Ok(chunk)
    }

    /// Reads a Borsh response within the wait that the earlier pages have left. After the first
    /// page it waits for an overloaded node, because another node would have to start again.
    pub(crate) async fn read_page<T: BorshDeserialize>(
        &mut self,
        path: String,
        max_bytes: usize,
    ) -> Result<T, ReadError> {
        self.path = path;
        loop {
            match self.send_request(Payload::AcceptBinary).await {
                Err(NodeError::Refused(error))
                    if error.code == ErrorCode::Overloaded
                        && self.body.is_some()
                        && self.time_left > HEDGE_DELAY =>
                {
                    self.time_left -= HEDGE_DELAY;
                    sleep(HEDGE_DELAY).await;
                }
                result => break self.convert_result(result)?,
            }
        }
        let mut bytes = Vec::new();
        while let Some(chunk) = self.read_chunk().await? {
            bytes.extend_from_slice(&chunk);
            if bytes.len() > max_bytes {
                return self.convert_result(Err(NodeError::TooLong { max_bytes }));
            }
        }
        self.convert_result(borsh::from_slice(&bytes).map_err(NodeError::from_malformed))
    }

    async fn send_request(&mut self, payload: Payload) -> Result<(), NodeError> {
        let Self { reader, node, path, time_left, .. } = self;
        let token = reader.create_token();
        let request = reader.transport().send_request(*node, path, token.as_ref(), payload);
        let started_at = Instant::now();
        let body = reader.wait_while_responsive(*node, *time_left, request).await;
        *time_left = time_left.saturating_sub(started_at.elapsed());
        body.map(|body| self.body = Some(body))
    }

    fn convert_result<T>(&self, result: Result<T, NodeError>) -> Result<T, ReadError> {
        convert_answer(&self.path, (self.node, result))
    }
}

impl ChainReader {
    /// Lists the nodes that serve old blocks, starting with those that do not vote.
    pub fn list_history_nodes(&self) -> Vec<NodeId> {
        self.list_nodes(&HISTORY_ROLES, self.get_preferred_index())
    }

    /// Returns the first of `nodes` whose status request succeeds or fails without a timeout. The
    /// number of requests doubles every 250 ms.
    pub async fn find_responsive_node(&self, nodes: &[NodeId]) -> Option<NodeId> {
        let probe = |(index, &node): (usize, &NodeId)| async move {
            sleep(HEDGE_DELAY * (index + 1).ilog2()).await;
            let _status = self.fetch_status(node).await;
            node
        };
        let mut probes: FuturesUnordered<_> = nodes.iter().enumerate().map(probe).collect();
        timeout(self.read_timeout().max(REQUEST_TIMEOUT), probes.next()).await.ok().flatten()
    }

    /// Requests `path` from one of [`ChainReader::list_history_nodes`]. A silent download fails
    /// after `silence_timeout`, or as soon as the node does not answer a status request either.
    /// So does one that falls `silence_timeout` behind a rate of 8 kB/s.
    pub async fn start_download(
        &self,
        node: NodeId,
        path: &str,
        silence_timeout: Duration,
    ) -> Result<Download, ReadError> {
        let mut download =
            Download { path: path.to_owned(), ..Download::new(self, node, silence_timeout) };
        let result = download.send_request(Payload::None).await;
        download.restore_time(silence_timeout);
        download.convert_result(result).map(|()| download)
    }

    async fn wait_while_responsive<T>(
        &self,
        node: NodeId,
        silence_timeout: Duration,
        operation: impl Future<Output = Result<T, NodeError>>,
    ) -> Result<T, NodeError> {
        let wait_until_unresponsive = async {
            let probe_timeout = PROBE_TIMEOUT + 4 * self.get_directory().settings().network_delay();
            let failure_count = self.0.probe_failure_count.load(Ordering::Relaxed);
            let probe_timeout = probe_timeout * (1 << failure_count.min(MAX_PROBE_DOUBLING_COUNT));
            loop {
                sleep(PROBE_INTERVAL).await;
                if timeout(probe_timeout, self.fetch_status(node)).await.is_err() {
                    self.0.probe_failure_count.fetch_add(1, Ordering::Relaxed);
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            result = operation => result,
            _ = timeout(silence_timeout, wait_until_unresponsive) => Err(NodeError::Timeout),
        }
    }
}

#[cfg(test)]
mod tests {
    use hinterland_types::Role;
    use hinterland_types::testing::Fixture;

    use super::*;
    use crate::ClientOptions;
    use crate::mock_node::connect_to_slow_link;

    /// Returns a download that delivers one of `byte_count` bytes every 20 ms.
    async fn start_trickling_download(byte_count: usize) -> Download {
        let reader = connect_to_slow_link(1, byte_count, ClientOptions::default()).await;
        let node = NodeId::new(Role::Producer, 0);
        reader.start_download(node, "/", Duration::from_secs(3)).await.unwrap()
    }

    #[tokio::test]
    async fn a_download_within_its_time_per_byte_completes() {
        let mut download = start_trickling_download(200).await;
        download.set_time_per_byte(Duration::from_secs(1));
        while download.read_chunk().await.unwrap().is_some() {}
    }

    #[tokio::test]
    async fn a_later_download_succeeds_on_a_link_with_a_long_queue() {
        let (chain, delay) = (Fixture::default().chain, Duration::from_secs(2));
        let reader = crate::mock_node::connect_to_mock(chain, delay, |_| Vec::new()).await;
        let start_download =
            || reader.start_download(NodeId::new(Role::Producer, 0), "/", 30 * delay);
        assert!(
            start_download().await.is_ok()
                || start_download().await.is_ok()
                || start_download().await.is_ok()
        );
    }

    #[tokio::test]
    async fn slow_pages_share_one_timeout() {
        let (chain, delay) = (Fixture::default().chain, Duration::from_millis(50));
        let reader = crate::mock_node::connect_to_mock(chain, delay, |_| vec![0]).await;
        let mut download = Download::new(&reader, NodeId::new(Role::Producer, 0), 10 * delay);
        for _ in 0..30 {
            if let Err(error) = download.read_page::<u8>("/".into(), 1).await {
                return assert!(error.reason.contains("timed out"), "{error}");
            }
            download.restore_time(delay / 2);
        }
        panic!("the node has held the download for 30 pages");
    }

    #[tokio::test]
    async fn a_download_that_trickles_times_out() {
        let mut download = start_trickling_download(500).await;
        while let Ok(chunk) = download.read_chunk().await {
            assert!(chunk.is_some(), "the node has held the download until its end");
        }
    }
}
