use futures_util::FutureExt;
use hinterland_types::EpochRegistry;
use hinterland_types::testing::Fixture;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::time::{advance, pause, resume, timeout};

use super::*;
use crate::ClientOptions;
use crate::transport::{Payload, Transport};

/// Cancels a request once the server has its first bytes, and returns the server's socket.
async fn cancel_handshake(transport: &Transport, url: &str, listener: &TcpListener) -> TcpStream {
    let acceptance = async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.read_u8().await.unwrap();
        socket
    };
    tokio::select! {
        _ = transport.send_to_url(url, true, None, Payload::None) => panic!("the request has ended"),
        socket = timeout(Duration::from_secs(60), acceptance) => socket.expect("no connection within 60 s"),
    }
}

#[tokio::test]
async fn next_request_continues_a_cancelled_handshake_unless_it_has_failed_or_expired() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}/", listener.local_addr().unwrap());
    let chain = Fixture::default().chain;
    let producers = chain.iter_node_ids(hinterland_types::Role::Producer);
    let endpoints = producers.map(|node| (node, url.clone())).collect();
    let options = ClientOptions { endpoints, ..Default::default() };
    let transport = Transport::new(EpochRegistry::new(chain), &options).unwrap();

    let socket = cancel_handshake(&transport, &url, &listener).await;
    for _ in 0..3 {
        let request = transport.send_to_url(&url, true, None, Payload::None);
        assert!(timeout(Duration::from_millis(50), request).await.is_err());
    }
    assert!(listener.accept().now_or_never().is_none(), "a second connection exists");

    drop(socket);
    let mut socket = cancel_handshake(&transport, &url, &listener).await;
    pause();
    advance(MAX_HANDSHAKE_AGE).await;
    resume();
    let mut rest = Vec::new();
    let closure = timeout(Duration::from_secs(10), socket.read_to_end(&mut rest));
    closure.await.expect("the expired handshake keeps its connection").unwrap();
}
