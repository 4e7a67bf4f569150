use hinterland_types::Height;
use hinterland_types::testing::{Fixture, FixtureConfig};

use super::*;
use crate::mock_node::{connect_to_nodes, encode_status};

const NEVER: Duration = Duration::from_hours(1);

fn create_chain(archive_count: u16) -> Arc<Chain> {
    Fixture::new(&FixtureConfig { archive_count, ..Default::default() }).chain
}

/// No node answers its status, so the tests can pause the clock.
async fn connect_reader(chain: Arc<Chain>) -> ChainReader {
    connect_to_nodes(chain, Duration::ZERO, Default::default(), |_, _| (503, Vec::new())).await
}

/// Returns the number of answers and the duration of a lookup in which `archive-1` takes `delay`.
async fn run_lookup(reader: &ChainReader, delay: Duration) -> (usize, Duration) {
    let started_at = Instant::now();
    let query = |node: NodeId| async move {
        sleep(if node.index == 1 { delay } else { Duration::from_millis(1) }).await;
        Ok(())
    };
    let answers = reader.collect_answers(started_at + NEVER, query).await.1.unwrap();
    (answers.len(), started_at.elapsed())
}

/// Returns the time that a minute of lookups spends waiting.
async fn measure_total_wait(reader: &ChainReader, delays: &[Duration]) -> Duration {
    let mut total = Duration::ZERO;
    for &delay in delays.iter().cycle().take(600) {
        total += run_lookup(reader, delay).await.1;
        sleep(Duration::from_millis(100)).await;
    }
    total
}

#[tokio::test(start_paused = true)]
async fn slow_or_silent_archive_delays_only_the_first_lookups() {
    for delay in [Duration::from_millis(900), Duration::from_secs(2), NEVER] {
        let total = measure_total_wait(&connect_reader(create_chain(2)).await, &[delay]).await;
        assert!(total < Duration::from_secs(5), "{delay:?}: {total:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn archive_that_alternates_does_not_regain_its_grace_period() {
    let reader = connect_reader(create_chain(2)).await;
    assert_eq!(run_lookup(&reader, NEVER).await, (1, GRACE_PERIOD));
    for _ in 0..5 {
        while run_lookup(&reader, Duration::from_millis(20)).await.0 < 2 {
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(run_lookup(&reader, NEVER).await, (1, PROMPT_DURATION));
    }
    sleep(Duration::from_secs(300)).await;
    assert_eq!(run_lookup(&reader, Duration::from_secs(2)).await.0, 2);
}

#[tokio::test(start_paused = true)]
async fn silent_archive_leaves_half_of_a_short_timeout() {
    let options =
        crate::ClientOptions { read_timeout: Duration::from_secs(2), ..Default::default() };
    let reader =
        connect_to_nodes(create_chain(2), Duration::ZERO, options, |_, _| (503, Vec::new())).await;
    assert_eq!(run_lookup(&reader, NEVER).await, (1, Duration::from_secs(1)));
}

#[tokio::test(start_paused = true)]
async fn third_archive_replaces_a_silent_one() {
    for _ in 0..10 {
        let reader = connect_reader(create_chain(3)).await;
        assert_eq!(run_lookup(&reader, NEVER).await.0, 2);
        assert!(measure_total_wait(&reader, &[NEVER]).await < Duration::from_secs(2));
    }
}

#[tokio::test(start_paused = true)]
async fn next_process_does_not_wait_for_a_silent_archive() {
    let directory = tempfile::tempdir().unwrap();
    let chain = Chain::clone(&create_chain(2)).with_trust_file(directory.path().join("trust.json"));
    for expected in [GRACE_PERIOD, PROMPT_DURATION] {
        let reader = connect_reader(chain.clone().into()).await;
        assert_eq!(run_lookup(&reader, NEVER).await, (1, expected));
    }
}

#[tokio::test]
async fn archive_that_answers_its_status_gets_longer_than_a_silent_one() {
    let chain = create_chain(2);
    let status = encode_status(&chain, Height(9));
    let respond = move |_, _: &str| (200, status.clone());
    let reader = connect_to_nodes(chain, Duration::ZERO, Default::default(), respond).await;
    assert_eq!(run_lookup(&reader, GRACE_PERIOD + Duration::from_secs(1)).await.0, 2);
}
