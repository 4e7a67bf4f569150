//! An HTTP server on loopback that stands for every node, with responses that a test chooses.

use std::sync::Arc;
use std::time::Duration;

use hinterland_api_types::{BlockResponse, StatusResponse};
use hinterland_types::testing::Fixture;
use hinterland_types::{
    Chain, FinalityProof, Height, NodeId, NodeState, NodeStatus, Role, Term, Timestamp,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use crate::{ChainReader, ClientOptions, Credentials};

pub const INITIAL_WINDOW_BYTES: usize = 14_600;

/// Returns a reader whose nodes answer after `delay` with status 200 and `create_body(path)`. As
/// with TCP and a round trip of `delay`, what exceeds the initial window arrives `delay` later.
pub async fn connect_to_mock(
    chain: Arc<Chain>,
    delay: Duration,
    create_body: impl Fn(&str) -> Vec<u8> + Send + Sync + 'static,
) -> ChainReader {
    let respond = move |_, path: &str| (200, create_body(path));
    connect_to_nodes(chain, delay, ClientOptions::default(), respond).await
}

/// Like [`connect_to_mock`], with the status and the body that `respond(node, path)` returns.
/// `archive-0` has an endpoint even if the genesis file lacks it.
pub async fn connect_to_nodes(
    chain: Arc<Chain>,
    delay: Duration,
    options: ClientOptions,
    respond: impl Fn(NodeId, &str) -> (u16, Vec<u8>) + Send + Sync + 'static,
) -> ChainReader {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let respond = Arc::new(respond);
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            let respond = respond.clone();
            tokio::spawn(async move {
                let mut request = [0; 4_096];
                let length = socket.read(&mut request).await?;
                let request = String::from_utf8_lossy(&request[..length]);
                let Some(path) = request.split(' ').nth(1) else { return Ok(()) };
                tokio::time::sleep(delay).await;
                let (node, path) = path.split_at(path[1..].find('/').unwrap() + 1);
                let (status, body) = respond(node[1..].parse().unwrap(), path);
                socket.write_all(format!("HTTP/1.1 {status} Mock\r\n\r\n").as_bytes()).await?;
                let (window, rest) = body.split_at(body.len().min(INITIAL_WINDOW_BYTES));
                socket.write_all(window).await?;
                if !rest.is_empty() {
                    tokio::time::sleep(delay).await;
                }
                socket.write_all(rest).await
            });
        }
    });
    let nodes = Role::ALL.into_iter().flat_map(|role| chain.iter_node_ids(role));
    let nodes = nodes.chain([NodeId::new(Role::Archive, 0)]);
    let endpoints = nodes.map(|node| (node, format!("{url}/{node}"))).collect();
    let options = ClientOptions { endpoints, ..options };
    ChainReader::new(chain, Credentials::Anonymous, &options).unwrap().skip_synchronization()
}

/// Returns a reader whose producers answer one request, with `chunk_bytes` zeros every 20 ms.
pub async fn connect_to_slow_link(
    chunk_bytes: usize,
    chunk_count: usize,
    options: ClientOptions,
) -> ChainReader {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let chain = Fixture::default().chain;
    let url = format!("http://{}", listener.local_addr().unwrap());
    let endpoints = chain.iter_node_ids(Role::Producer).map(|node| (node, url.clone())).collect();
    tokio::spawn(async move {
        let (mut socket, _) = listener.accept().await?;
        socket.read_buf(&mut Vec::with_capacity(4_096)).await?;
        socket.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
        for _ in 0..chunk_count {
            socket.write_all(&vec![0; chunk_bytes]).await?;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        socket.shutdown().await
    });
    ChainReader::new(chain, Credentials::Anonymous, &ClientOptions { endpoints, ..options })
        .unwrap()
}

pub fn encode_status(chain: &Chain, height: Height) -> Vec<u8> {
    let name = NodeId::new(Role::Producer, 0);
    let status = NodeStatus {
        name,
        role: name.role,
        state: NodeState::Active,
        term: Term(0),
        leader: name,
        finalized_height: height,
        known_height: height,
        certified_height: height,
    };
    let response = StatusResponse {
        is_first_scrub_pending: false,
        height: Some(height),
        chain_id: chain.id(),
        time_ms: Timestamp(0),
        missing_block_count: 0,
        is_backfill_paused: false,
        holds_lost_blocks: false,
        epoch: chain.epoch(),
        network_delay_ms: chain.parameters().network_delay_ms,
        status,
    };
    serde_json::to_vec(&response).unwrap()
}

pub fn encode_block(finality_proof: &FinalityProof) -> Vec<u8> {
    let header = finality_proof.header();
    let response = BlockResponse {
        height: header.height,
        finalized_height: header.height,
        block_id: header.compute_id(),
        parent_id: header.parent_id,
        slot: header.slot,
        timestamp_ms: Timestamp(0),
        producer: header.producer.into(),
        producer_rank: 0,
        confirmation_count: header.confirmation_count,
        trade_count: header.trade_count,
        results_root: header.results_root,
        state_root: header.state_root,
        finality_proof: finality_proof.clone(),
    };
    serde_json::to_vec(&response).unwrap()
}
