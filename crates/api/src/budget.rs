//! Each client's budget of CPU time, memory, disk reads, transactions and connections.
//! `docs/reference/api.md` states the limits.
//!
//! A [`Connection`] charges its work to one [`Account`]: that of a member once the request has
//! proven to come from it, and otherwise that of its IP address. Naming a member proves nothing.

mod account;
mod admission;
mod bucket;
mod connection;
mod recent_ids;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;

pub use self::account::Account;
use self::account::ClientId;
pub use self::admission::{admit_signed_request, admit_transaction};
pub use self::bucket::TokenBucket;
pub use self::connection::{Connection, Reservation, VerifiedToken, read_cpu_clock_us};
use self::recent_ids::RecentIds;
use crate::Limits;

/// Selecting the connections to close visits all of them, so it closes one in this many at once.
const EVICTION_DIVISOR: usize = 64;
/// `max_connections_per_client` is enforced after every this many accepted connections.
const CLIENT_CHECK_INTERVAL: u64 = 256;
/// Anyone can obtain many addresses, so this many connections of each member outlast all of theirs.
const PROTECTED_CONNECTION_COUNT: usize = 8;
const MIN_SWEEP_LENGTH: usize = 1_024;

pub struct Budgets {
    limits: Limits,
    accounts: Mutex<Accounts>,
    /// The connections that are open and have not been told to close.
    connections: Mutex<HashMap<u64, Arc<Connection>>>,
    next_connection_id: AtomicU64,
    /// The sum over all reservations.
    reserved_bytes: AtomicUsize,
    recent_ids: Mutex<RecentIds>,
}

#[derive(Default)]
struct Accounts {
    by_client: HashMap<ClientId, Arc<Account>>,
    /// The length of `by_client` at which the unused accounts are removed.
    sweep_length: usize,
}

impl Budgets {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            accounts: Default::default(),
            connections: Default::default(),
            next_connection_id: Default::default(),
            reserved_bytes: Default::default(),
            recent_ids: Default::default(),
        }
    }

    fn get_account(&self, client: ClientId) -> Arc<Account> {
        let Accounts { by_client, sweep_length } = &mut *self.accounts.lock();
        if by_client.len() >= *sweep_length {
            by_client.retain(|_, account| Arc::strong_count(account) > 1 || !account.is_refilled());
            *sweep_length = MIN_SWEEP_LENGTH.max(2 * by_client.len());
        }
        let create_account = || Arc::new(Account::new(client, &self.limits));
        by_client.entry(client).or_insert_with(create_account).clone()
    }

    /// Admits every connection. At a limit it closes others of the clients that have the most.
    pub fn open_connection(self: &Arc<Self>, address: IpAddr) -> Arc<Connection> {
        let id = self.next_connection_id.fetch_add(1, Ordering::Relaxed);
        let account = self.get_account(ClientId::from_address(address));
        let connection = Arc::new(Connection::new(id, self.clone(), account));
        let Limits { max_connections, max_connections_per_client, .. } = self.limits;
        let mut connections = self.connections.lock();
        if connections.len() >= max_connections {
            self.evict_connections(&mut connections, max_connections.div_ceil(EVICTION_DIVISOR));
        } else if connections.len() > max_connections_per_client
            && id.is_multiple_of(CLIENT_CHECK_INTERVAL)
        {
            self.evict_connections(&mut connections, 0);
        }
        connections.insert(id, connection.clone());
        connection
    }

    /// Closes the connections beyond `max_connections_per_client`, and at least `min_count`. A
    /// connection's rank is the number of its client's connections that were active more recently.
    fn evict_connections(&self, connections: &mut HashMap<u64, Arc<Connection>>, min_count: usize) {
        let mut by_activity = Vec::from_iter(connections.values().map(|connection| {
            (Reverse(connection.get_active_at()), connection.id, connection.get_account().client)
        }));
        by_activity.sort_unstable_by_key(|&(active_at, ..)| active_at);
        let mut counts = HashMap::<ClientId, usize>::new();
        let mut candidates = Vec::new();
        for (active_at, id, client) in by_activity {
            let count = counts.entry(client).or_default();
            let is_excess = *count >= self.limits.max_connections_per_client;
            let rank = *count + if client.is_member() { 0 } else { PROTECTED_CONNECTION_COUNT };
            candidates.push((is_excess, rank, active_at, id));
            *count += 1;
        }
        candidates.sort_unstable();
        for (index, (is_excess, _, _, id)) in candidates.into_iter().rev().enumerate() {
            if (is_excess || index < min_count)
                && let Some(connection) = connections.remove(&id)
            {
                connection.request_close();
            }
        }
    }

    /// Closes connections of the clients that hold the most memory, until those that `is_selected`
    /// hold at most `max_bytes`. The largest is not counted, so a response of any size can be sent.
    fn reclaim_memory(&self, max_bytes: usize, is_selected: impl Fn(ClientId) -> bool) {
        let mut connections = self.connections.lock();
        let mut holdings = HashMap::<ClientId, (usize, Vec<(usize, u64)>)>::new();
        let mut total_bytes = 0;
        let mut largest_bytes = 0;
        for connection in connections.values() {
            let bytes = connection.get_reserved_bytes();
            if bytes > 0
                && let client = connection.get_account().client
                && is_selected(client)
            {
                let (client_bytes, holders) = holdings.entry(client).or_default();
                holders.push((bytes, connection.id));
                *client_bytes += bytes;
                (total_bytes, largest_bytes) = (total_bytes + bytes, largest_bytes.max(bytes));
            }
        }
        if total_bytes - largest_bytes <= max_bytes {
            return;
        }
        holdings.values_mut().for_each(|(_, holders)| holders.sort_unstable());
        // The margin lets many further reservations pass before the next visit of all connections.
        while total_bytes > max_bytes - max_bytes / 8
            && let Some((client_bytes, holders)) = holdings.values_mut().max_by_key(|entry| entry.0)
            && let Some((bytes, id)) = holders.pop()
        {
            *client_bytes -= bytes;
            total_bytes -= bytes;
            connections.remove(&id).expect("the lock is held").request_close();
        }
    }
}
