//! A backlog on a link that all requests share equally.

use std::collections::HashSet;

use super::harness::Harness;
use crate::router::Reply;

#[test]
fn a_backlog_passes_a_link_that_carries_one_batch_in_two_seconds() {
    const STEP_MS: u64 = 10;
    let mut harness = Harness::new();
    harness.replies = [Some(Reply::Failed); 7];
    harness.submit_trades(0..20_000);
    let mut uploads = Vec::new();
    let mut delivered = HashSet::new();
    while delivered.len() < 20 {
        harness.time_ms += STEP_MS;
        assert!(harness.time_ms < 60_000, "{} of 20 batches have arrived", delivered.len());
        let now = harness.read_clock();
        harness
            .dispatcher
            .poll_requests(now, |request| uploads.push((request, now.instant, 2_000.0)));
        let share_ms = STEP_MS as f64 / uploads.len() as f64;
        uploads.retain_mut(|(request, sent_at, remaining_ms)| {
            *remaining_ms -= share_ms;
            let reply = if *remaining_ms <= 0.0 {
                delivered.insert(request.body.to_vec());
                Reply::Accepted
            } else if now.instant >= *sent_at + request.max_duration {
                Reply::Failed
            } else {
                return true;
            };
            harness.dispatcher.handle_reply(now, request.id, reply, now.instant);
            false
        });
    }
}

#[test]
fn one_batch_reaches_the_last_producer_past_six_silent_ones() {
    let mut harness = Harness::new();
    harness.replies = [Some(Reply::Failed); 7];
    harness.submit_trades(0..1_000);
    let (mut requests, mut producers) = (Vec::new(), HashSet::new());
    while producers.len() < 7 {
        harness.time_ms += 10;
        assert!(harness.time_ms < 10_000, "only {producers:?} were asked");
        let now = harness.read_clock();
        harness.dispatcher.poll_requests(now, |request| {
            producers.insert(request.producer);
            requests.push((request.id, now.instant + request.max_duration));
        });
        for (id, _) in requests.extract_if(.., |(_, deadline)| *deadline <= now.instant) {
            harness.dispatcher.handle_reply(now, id, Reply::Failed, now.instant);
        }
    }
}
