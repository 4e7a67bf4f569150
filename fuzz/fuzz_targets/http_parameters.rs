//! The input is the path and query of a request to a server in this process. A line feed and a JSON
//! body make it a POST. A participant and an auditor each send it.
#![no_main]

#[expect(dead_code)]
#[path = "../../crates/api/tests/http/harness.rs"]
mod harness;

use std::sync::LazyLock;
use std::time::Duration;

use axum::body::Body;
use harness::{TestServer, create_config, send_request};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

static SERVER: LazyLock<(Runtime, TestServer)> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let config = create_config(|limits| {
        limits.read_timeout = Duration::ZERO;
        limits.batch_timeout = Duration::ZERO;
        limits.cpu_time_us.per_second = 1_000_000_000;
    });
    let server = runtime.block_on(async {
        // Rust's own `main` ignores SIGPIPE, and libFuzzer's does not.
        drop(signal(SignalKind::pipe()).unwrap());
        let mut server = TestServer::start_with(config).await;
        server.confirm_trade("exchange", "settled");
        server.confirm_trade("utility-000", "pending");
        server
    });
    (runtime, server)
});

libfuzzer_sys::fuzz_target!(|input: &str| {
    let (runtime, server) = &*SERVER;
    let (method, (target, body)) =
        input.split_once('\n').map_or(("GET", (input, "")), |parts| ("POST", parts));
    for subject in ["utility-000", "auditor"] {
        let builder = server.create_request(method, target, subject);
        let builder = builder.header("content-type", "application/json");
        let Ok(request) = builder.body(Body::from(body.to_owned())) else { return };
        let status = runtime.block_on(async {
            let stream = TcpStream::connect(server.address).await.unwrap();
            // Sockets in TIME_WAIT would exhaust the ports.
            stream.set_zero_linger().unwrap();
            send_request(stream, request).await.status()
        });
        assert_ne!(status, 500);
    }
});
