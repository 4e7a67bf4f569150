//! Runs at most one lookup per name, and keeps the last addresses of each.
//!
//! `getaddrinfo` blocks and cannot be cancelled. It runs on threads of its own, because on those of
//! Tokio it would delay disk reads and the exit of the process.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{io, thread};

use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

/// Exceeds the 10 s that glibc takes if two of three nameservers are down.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// How long after the start of a lookup the previous addresses are used.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// How long the result of a lookup is used without another.
const RESULT_LIFETIME: Duration = Duration::from_secs(1);
const SLOW_LOOKUP_DURATION: Duration = Duration::from_secs(1);
const MAX_THREAD_COUNT: usize = 256;

type LookupFunction = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

pub(crate) struct NameCache {
    look_up_name: Box<LookupFunction>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<String, watch::Sender<Entry>>,
    queued_names: VecDeque<String>,
    thread_count: usize,
}

#[derive(Default)]
struct Entry {
    /// The result of the last successful lookup.
    addresses: Vec<IpAddr>,
    /// Why the last lookup failed.
    error: Option<String>,
    was_slow: bool,
    pending_since: Option<Instant>,
    finished_at: Option<Instant>,
}

impl Entry {
    fn needs_lookup(&self) -> bool {
        self.pending_since.is_none()
            && self.finished_at.is_none_or(|time| time.elapsed() >= RESULT_LIFETIME)
    }

    fn describe_failure(&self, name: &str) -> Option<String> {
        let duration = self.pending_since.map(|time| time.elapsed());
        let duration = duration.filter(|&duration| duration >= SLOW_LOOKUP_DURATION);
        let delay = duration.map(|duration| format!("no answer after {} s", duration.as_secs()));
        let cause = self.error.clone().or(delay).filter(|_| self.addresses.is_empty())?;
        Some(format!("the DNS lookup of {name} failed: {cause}"))
    }

    fn record_result(&mut self, name: &str, result: io::Result<Vec<IpAddr>>) {
        let duration = self.pending_since.take().map_or(Duration::ZERO, |time| time.elapsed());
        let is_slow = duration >= SLOW_LOOKUP_DURATION;
        match &result {
            Err(error) if self.error.is_none() => {
                tracing::warn!(name, %error, previous_addresses = ?self.addresses, "DNS lookup failed");
            }
            Ok(_) if is_slow && !self.was_slow => {
                tracing::warn!(name, ?duration, "DNS lookup was slow; check the nameservers");
            }
            _ => {}
        }
        self.error =
            result.map(|addresses| self.addresses = addresses).err().map(|e| e.to_string());
        self.was_slow = is_slow;
        self.finished_at = Some(Instant::now());
    }
}

impl NameCache {
    pub fn new(
        look_up_name: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self { look_up_name: Box::new(look_up_name), state: Mutex::default() })
    }

    pub async fn resolve_name(self: &Arc<Self>, name: &str) -> io::Result<Vec<IpAddr>> {
        let mut receiver = self.start_lookup(name)?;
        let refreshed_since = {
            let entry = receiver.borrow();
            entry.pending_since.filter(|_| !entry.addresses.is_empty())
        };
        let completion = receiver.wait_for(|entry| entry.pending_since.is_none());
        match refreshed_since {
            Some(time) => drop(timeout_at(time + REFRESH_TIMEOUT, completion).await),
            None => drop(timeout(LOOKUP_TIMEOUT, completion).await),
        }
        let entry = receiver.borrow();
        match entry.describe_failure(name) {
            Some(message) => Err(io::Error::other(message)),
            None => Ok(entry.addresses.clone()),
        }
    }

    pub fn describe_failures(&self) -> Option<String> {
        let state = self.lock_state();
        let mut failures =
            state.entries.iter().filter_map(|(name, entry)| entry.borrow().describe_failure(name));
        let first = failures.next()?;
        Some(match failures.count() {
            0 => first,
            other_count => format!("{first} (and {other_count} more)"),
        })
    }

    /// Does nothing if a lookup of `name` is pending or has just finished.
    fn start_lookup(self: &Arc<Self>, name: &str) -> io::Result<watch::Receiver<Entry>> {
        let State { entries, queued_names, thread_count } = &mut *self.lock_state();
        let entry = entries.entry(name.to_owned()).or_default();
        if entry.borrow().needs_lookup() {
            if *thread_count < MAX_THREAD_COUNT {
                let cache = self.clone();
                thread::Builder::new()
                    .name("resolver".into())
                    .spawn(move || cache.run_lookups())?;
                *thread_count += 1;
            }
            entry.send_modify(|entry| entry.pending_since = Some(Instant::now()));
            queued_names.push_back(name.to_owned());
        }
        Ok(entry.subscribe())
    }

    fn run_lookups(&self) {
        let mut state = self.lock_state();
        while let Some(name) = state.queued_names.pop_front() {
            let entry = state.entries[&name].clone();
            drop(state);
            let result = (self.look_up_name)(&name);
            entry.send_modify(|entry| entry.record_result(&name, result));
            state = self.lock_state();
        }
        state.thread_count -= 1;
    }

    /// A mutex of `parking_lot` waits in a process-wide table, which a forked child can inherit locked.
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
