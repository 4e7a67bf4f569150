//! What one client has used of its budget.

use std::collections::HashMap;
use std::fmt;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::Name;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use super::bucket::TokenBucket;
use crate::Limits;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum ClientId {
    /// A participant, an auditor or an operator.
    Member(Name),
    Address(IpAddr),
}

impl ClientId {
    /// An IPv6 host controls its whole /64 prefix, which is therefore one client.
    pub fn from_address(address: IpAddr) -> Self {
        Self::Address(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }

    pub fn as_member(self) -> Option<Name> {
        if let Self::Member(name) = self { Some(name) } else { None }
    }

    pub fn is_member(self) -> bool {
        matches!(self, Self::Member(_))
    }
}

impl fmt::Display for ClientId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(name) => name.fmt(formatter),
            Self::Address(address) => write!(formatter, "address {address}"),
        }
    }
}

pub struct Account {
    pub client: ClientId,
    pub cpu_time_us: TokenBucket,
    pub disk_read_bytes: TokenBucket,
    pub transactions: TokenBucket,
    pub reserved_bytes: watch::Sender<usize>,
    /// A client has one read in the blocking pools at a time, so clients alternate there.
    pub read_permit: Arc<Semaphore>,
    pub scan_permits: Arc<Semaphore>,
    /// A client has one response with many receipts under construction at a time.
    pub response_permit: Arc<Semaphore>,
    /// Until when this client's batches of each signer are refused without being decoded.
    refusals: Mutex<HashMap<Name, Instant>>,
}

impl Account {
    pub fn new(client: ClientId, limits: &Limits) -> Self {
        Self {
            client,
            cpu_time_us: TokenBucket::new(limits.cpu_time_us),
            disk_read_bytes: TokenBucket::new(limits.disk_read_bytes),
            transactions: TokenBucket::new(limits.transactions),
            reserved_bytes: watch::Sender::new(0),
            read_permit: Arc::new(Semaphore::new(1)),
            scan_permits: Arc::new(Semaphore::new(limits.max_scans_per_member)),
            response_permit: Arc::new(Semaphore::new(1)),
            refusals: Mutex::default(),
        }
    }

    pub fn refuse_signer(&self, signer: Name, duration: Duration) {
        self.refusals.lock().insert(signer, Instant::now() + duration);
    }

    pub fn is_signer_refused(&self, signer: Name) -> bool {
        self.refusals.lock().get(&signer).is_some_and(|&until| Instant::now() < until)
    }

    /// Returns whether every bucket is as in a new account.
    pub fn is_refilled(&self) -> bool {
        self.cpu_time_us.is_full() && self.disk_read_bytes.is_full() && self.transactions.is_full()
    }
}
