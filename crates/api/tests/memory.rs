//! Measures the peak memory of its process, so it is a test binary of its own.

#[expect(dead_code, reason = "this test uses only a part of the harness")]
#[path = "http/harness.rs"]
mod harness;

use futures_util::future::join_all;
use harness::*;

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
    let growth_mib = read_peak_memory_mib() - initial_mib;
    assert!(growth_mib < 64, "the peak memory grew by {growth_mib} MiB");
}
