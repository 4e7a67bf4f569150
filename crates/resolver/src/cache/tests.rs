use std::sync::mpsc;

use futures_util::FutureExt;

use super::*;

const FIRST_IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, 1));
const SECOND_IP: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, 2));

/// Returns a cache whose lookups each block until the sender supplies a result.
fn create_cache() -> (Arc<NameCache>, mpsc::Sender<io::Result<Vec<IpAddr>>>) {
    let (sender, results) = mpsc::channel();
    let results = Mutex::new(results);
    (NameCache::new(move |_| results.lock().unwrap().recv().map_err(io::Error::other)?), sender)
}

async fn wait_for_lookup(cache: &NameCache, name: &str) {
    let mut receiver = cache.lock_state().entries[name].subscribe();
    receiver.wait_for(|entry| entry.pending_since.is_none()).await.unwrap();
}

fn expire_result(cache: &NameCache, name: &str) {
    cache.lock_state().entries[name].send_modify(|entry| entry.finished_at = None);
}

#[tokio::test(start_paused = true)]
async fn a_lookup_outlives_its_timeout_and_serves_later_calls() {
    let (cache, results) = create_cache();
    let error = cache.resolve_name("a.test").await.unwrap_err().to_string();
    assert_eq!(error, "the DNS lookup of a.test failed: no answer after 12 s");
    assert_eq!(cache.describe_failures(), Some(error));
    assert!(cache.resolve_name("a.test").await.is_err());
    assert_eq!(cache.lock_state().thread_count, 1);

    results.send(Ok(vec![FIRST_IP])).unwrap();
    wait_for_lookup(&cache, "a.test").await;
    assert_eq!(cache.resolve_name("a.test").await.unwrap(), [FIRST_IP]);
    assert_eq!(cache.describe_failures(), None);
}

#[tokio::test]
async fn previous_addresses_are_used_until_a_lookup_succeeds() {
    let (cache, results) = create_cache();
    results.send(Ok(vec![FIRST_IP])).unwrap();
    assert_eq!(cache.resolve_name("a.test").await.unwrap(), [FIRST_IP]);
    for (result, expected) in
        [(Err(io::Error::other("SERVFAIL")), FIRST_IP), (Ok(vec![SECOND_IP]), SECOND_IP)]
    {
        expire_result(&cache, "a.test");
        assert_eq!(cache.resolve_name("a.test").await.unwrap(), [FIRST_IP]);
        results.send(result).unwrap();
        wait_for_lookup(&cache, "a.test").await;
        assert_eq!(cache.resolve_name("a.test").await.unwrap(), [expected]);
    }
}

#[tokio::test]
async fn blocked_lookups_use_a_bounded_number_of_threads() {
    let (cache, results) = create_cache();
    let names = Vec::from_iter((0..1_000).map(|index| format!("{index}.test")));
    assert!(names.iter().all(|name| cache.resolve_name(name).now_or_never().is_none()));
    assert_eq!(cache.lock_state().thread_count, MAX_THREAD_COUNT);
    names.iter().for_each(|_| results.send(Err(io::Error::other("NXDOMAIN"))).unwrap());
    for name in &names {
        wait_for_lookup(&cache, name).await;
    }
    let expected = "the DNS lookup of 0.test failed: NXDOMAIN (and 999 more)";
    assert_eq!(cache.describe_failures().unwrap(), expected);
}
