//! Measures the peak memory of its process, so it is a test binary of its own.

#[expect(dead_code, reason = "this test uses only a part of the harness")]
#[path = "http/harness.rs"]
mod harness;

use futures_util::future::join_all;
use harness::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

fn read_peak_memory_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() / 1024
}

#[tokio::test]
async fn submissions_that_wait_for_one_block_do_not_hold_their_receipts_at_once() {
    let mut server = TestServer::start_with(create_config(|l| l.max_cache_bytes = 0)).await;
    // The receipt of each duplicate is read from storage, for which its request has to queue.
    for index in 0..20 {
        server.confirm_trade("exchange", &index.to_string());
    }
    let create_trade = |index: u32| server.fixture.create_trade(&index.to_string(), 0, 1);
    let batch = server.sign_batch("exchange", (0..1_000).map(create_trade).collect());
    let submit = |_| server.post("/v1/batches?wait=true", "exchange", to_json(&batch));
    let answers = Vec::from_iter((0..150).map(submit));
    for _ in &answers {
        server.accepted_batches.recv().await.unwrap();
    }
    let initial_mib = read_peak_memory_mib();
    server.finalize_block(&[batch]);
    let statuses = join_all(answers.into_iter().map(async |answer| answer.await.status)).await;
    assert_eq!(statuses, [200; 150]);
    // The kernel reports the greater of a lazily stored peak and an approximate current size, which can fall.
    let growth_mib = read_peak_memory_mib().saturating_sub(initial_mib);
    assert!(growth_mib < 64, "the peak memory grew by {growth_mib} MiB");
}

/// Returns the heap bytes that a member's idle connection holds after a request with `body_length`.
fn measure_connection_bytes(body_length: usize) -> i64 {
    const CONNECTION_COUNT: i64 = 50;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let server = runtime.block_on(TestServer::start());
    let token = server.sign_token("exchange", server.get_token_expiry());
    let head = format!("authorization: Bearer {token}\r\ncontent-length: {body_length}");
    let request = format!("POST /v1/batches HTTP/1.1\r\n{head}\r\n\r\n{}", "x".repeat(body_length));
    let mut streams = Vec::new();
    let open_connections = async {
        for _ in 0..CONNECTION_COUNT {
            let mut stream = TcpStream::connect(server.address).await.unwrap();
            stream.write_all(request.as_bytes()).await.unwrap();
            stream.read_exact(&mut [0; 12]).await.unwrap();
            streams.push(stream);
        }
    };
    let memory = allocation_counter::measure(|| runtime.block_on(open_connections));
    memory.bytes_current / CONNECTION_COUNT
}

#[test]
fn a_large_request_leaves_no_large_buffer_in_its_connection() {
    let [small, large] = [10, 300_000].map(measure_connection_bytes);
    assert!(large < small + 9 * 1024, "{large} bytes after a large body, and {small} otherwise");
}

/// A known defect: the HTTP library gives each connection two buffers of 8 KiB.
#[test]
#[should_panic(expected = "the connections of one client hold")]
fn the_connections_of_one_client_fit_in_its_memory_budget() {
    let limits = hinterland_api::Limits::default();
    let bytes = measure_connection_bytes(10) as usize * limits.max_connections_per_client;
    assert!(
        bytes <= limits.max_memory_bytes_per_client,
        "the connections of one client hold {bytes} bytes"
    );
}
