//! The input is a method and a path, and after a line feed a body, which is CSV if it starts with a
//! letter. A gateway in this process answers it, with a cluster of mock nodes behind it.
#![no_main]

#[expect(dead_code)]
#[path = "../../crates/client/tests/cluster/harness.rs"]
mod cluster;
#[expect(dead_code)]
#[path = "../../crates/api/tests/http/harness.rs"]
mod harness;

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::sync::LazyLock;
use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use cluster::{Cluster, resolve_trade};
use harness::send_request;
use hinterland_gateway::{GatewayOptions, Member, run_gateway};
use hinterland_types::testing::parse_name;
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

/// A request that waits for a result is abandoned after this.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(20);

struct Gateway {
    address: SocketAddr,
    authorization: String,
    _directory: TempDir,
}

async fn start_gateway() -> Gateway {
    // Rust's own `main` ignores SIGPIPE, and libFuzzer's does not.
    drop(signal(SignalKind::pipe()).unwrap());
    let cluster = Cluster::start();
    resolve_trade(&cluster.create_client("exchange"), cluster.create_trade("settled")).await;
    let (chain, name) = (cluster.fixture.chain.clone(), parse_name("utility-000"));
    let client_options = cluster.options.clone();
    let directory = tempfile::tempdir().unwrap();
    let data_dir = directory.path().join("gateway");
    let options = GatewayOptions {
        data_dir: data_dir.clone(),
        listen: "127.0.0.1:0".parse().unwrap(),
        max_requests_per_s: NonZeroU32::new(1_000_000).unwrap(),
        tls_certificate: None,
        tls_private_key: None,
        database: None,
        database_tls_roots: None,
    };
    let member = Member { chain, name, key: cluster.fixture.member_keys[&name].clone() };
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let report_address = |_, address| Ok(sender.send(address).unwrap());
    tokio::spawn(async {
        run_gateway(options, member, client_options, report_address).await.unwrap()
    });
    let address = receiver.await.unwrap();
    let token = std::fs::read_to_string(data_dir.join("token")).unwrap();
    Gateway { address, authorization: format!("Bearer {}", token.trim()), _directory: directory }
}

static GATEWAY: LazyLock<(Runtime, Gateway)> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let gateway = runtime.block_on(start_gateway());
    (runtime, gateway)
});

libfuzzer_sys::fuzz_target!(|input: &str| {
    let (runtime, gateway) = &*GATEWAY;
    let (line, body) = input.split_once('\n').unwrap_or((input, ""));
    let Some((method, path)) = line.split_once(" /") else { return };
    let is_csv = body.starts_with(char::is_alphabetic);
    let builder = Request::builder().method(method).uri(format!("/{path}"));
    let builder = builder.header("host", gateway.address.to_string());
    let builder = builder.header("authorization", &gateway.authorization);
    let builder =
        builder.header("content-type", if is_csv { "text/csv" } else { "application/json" });
    let Ok(request) = builder.body(Body::from(body.to_owned())) else { return };
    runtime.block_on(async {
        let stream = TcpStream::connect(gateway.address).await.unwrap();
        // Sockets in TIME_WAIT would exhaust the ports.
        stream.set_zero_linger().unwrap();
        if let Ok(response) =
            tokio::time::timeout(RESPONSE_TIMEOUT, send_request(stream, request)).await
        {
            assert_ne!(response.status(), 500);
        }
    });
});
