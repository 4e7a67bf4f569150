//! Measures the CPU time and the memory that a connection uses, and charges its current account.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::http::HeaderValue;
use hinterland_types::{Hash, Timestamp};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Notify;

use super::{Account, Budgets};
use crate::panics::{ContainedPanic, contain_future, contain_panic};

const MAX_READING_AGE: Duration = Duration::from_micros(20);

thread_local! {
    /// When this thread last read its CPU clock, and the value in microseconds.
    static LAST_READING: Cell<Option<(Instant, u64)>> = const { Cell::new(None) };
}

tokio::task_local! {
    static CURRENT: Arc<Connection>;
}

pub struct Connection {
    pub(super) id: u64,
    pub(super) budgets: Arc<Budgets>,
    pub(super) address_account: Arc<Account>,
    pub verified_token: Mutex<Option<VerifiedToken>>,
    usage: Mutex<Usage>,
    reserved_bytes: AtomicUsize,
    close_request: Notify,
}

/// The connection's latest valid token. It selects an account, and authorises nothing.
pub struct VerifiedToken {
    pub header: HeaderValue,
    pub expiry: Timestamp,
    pub directory_digest: Hash,
    pub account: Arc<Account>,
}

struct Usage {
    account: Arc<Account>,
    /// The polling thread's CPU clock, up to which the time is charged.
    charged_until_us: u64,
    active_at: Instant,
}

/// Returns the CPU time that the calling thread has used.
pub fn read_cpu_clock_us() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    let time_us = Duration::new(time.tv_sec as u64, time.tv_nsec as u32).as_micros() as u64;
    LAST_READING.set(Some((Instant::now(), time_us)));
    time_us
}

/// Saves a system call when polls follow each other. The time between them is charged to the later.
fn read_recent_cpu_clock_us() -> u64 {
    let recent = LAST_READING.get().filter(|(read_at, _)| read_at.elapsed() < MAX_READING_AGE);
    recent.map_or_else(read_cpu_clock_us, |(_, time_us)| time_us)
}

impl Connection {
    pub(super) fn new(id: u64, budgets: Arc<Budgets>, account: Arc<Account>) -> Self {
        let address_account = account.clone();
        let usage = Mutex::new(Usage { account, charged_until_us: 0, active_at: Instant::now() });
        Self {
            id,
            budgets,
            address_account,
            verified_token: Default::default(),
            usage,
            reserved_bytes: Default::default(),
            close_request: Default::default(),
        }
    }

    /// Returns the connection for which this task or thread works.
    pub fn get_current() -> Arc<Self> {
        CURRENT.get()
    }

    /// Polls `task`, which serves this connection, until it ends, panics or is evicted.
    pub async fn run_task<F: Future>(self: Arc<Self>, task: F) -> Option<F::Output> {
        let mut task = pin!(CURRENT.scope(self.clone(), contain_future(task)));
        let metered_task = poll_fn(|context| {
            self.usage.lock().charged_until_us = read_recent_cpu_clock_us();
            let poll = task.as_mut().poll(context);
            self.charge_cpu_time();
            poll
        });
        let output = tokio::select! {
            biased;
            () = self.close_request.notified() => None,
            output = metered_task => output.ok(),
        };
        self.budgets.connections.lock().remove(&self.id);
        output
    }

    /// Runs `operation` for this connection on a blocking thread.
    pub fn run_blocking<T>(
        self: Arc<Self>,
        operation: impl FnOnce() -> T,
    ) -> Result<T, ContainedPanic> {
        CURRENT.sync_scope(self, || contain_panic(operation))
    }

    /// Only the connection's own task may call it.
    pub(super) fn charge_cpu_time(&self) {
        let now_us = read_cpu_clock_us();
        let mut usage = self.usage.lock();
        usage.account.cpu_time_us.charge_amount(now_us.saturating_sub(usage.charged_until_us));
        usage.charged_until_us = now_us;
    }

    pub fn get_account(&self) -> Arc<Account> {
        self.usage.lock().account.clone()
    }

    /// `account` also pays for the CPU time that has not been charged yet.
    pub(super) fn set_account(&self, account: Arc<Account>) {
        self.usage.lock().account = account;
    }

    pub(super) fn get_active_at(&self) -> Instant {
        self.usage.lock().active_at
    }

    pub(super) fn record_activity(&self) {
        self.usage.lock().active_at = Instant::now();
    }

    pub(super) fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes.load(Ordering::Relaxed)
    }

    pub(super) fn request_close(&self) {
        self.close_request.notify_one();
    }

    /// Charges `byte_count` of memory until the reservation is dropped.
    pub fn reserve_memory(self: &Arc<Self>, byte_count: usize) -> Reservation {
        let mut reservation =
            Reservation { connection: self.clone(), account: self.get_account(), byte_count: 0 };
        reservation.add_bytes(byte_count);
        reservation
    }

    /// Returns `bytes`, which are charged until the socket has taken all of them.
    pub fn reserve_bytes(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        Bytes::from_owner(ReservedBytes { _reservation: self.reserve_memory(bytes.len()), bytes })
    }
}

pub struct Reservation {
    connection: Arc<Connection>,
    account: Arc<Account>,
    byte_count: usize,
}

impl Reservation {
    pub fn add_bytes(&mut self, byte_count: usize) {
        let budgets = &self.connection.budgets;
        let client = self.account.client;
        self.byte_count += byte_count;
        self.connection.reserved_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.account.reserved_bytes.send_modify(|bytes| *bytes += byte_count);
        let node_bytes = budgets.reserved_bytes.fetch_add(byte_count, Ordering::Relaxed);
        if node_bytes + byte_count > budgets.limits.max_memory_bytes {
            budgets.reclaim_memory(budgets.limits.max_memory_bytes, |_| true);
        }
        // A member waits for its own responses. An address may be shared, so it must not.
        let max_client_bytes = budgets.limits.max_memory_bytes_per_client;
        if !client.is_member() && *self.account.reserved_bytes.borrow() > max_client_bytes {
            budgets.reclaim_memory(max_client_bytes, |holder| holder == client);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.connection.reserved_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
        self.connection.budgets.reserved_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
        self.account.reserved_bytes.send_modify(|bytes| *bytes -= self.byte_count);
    }
}

struct ReservedBytes {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
