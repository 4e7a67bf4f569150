//! The batches that the closed clients of this process have signed. Another client of the same
//! participant must not overtake them.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use hinterland_client_core::session::Session;
use hinterland_client_core::tracker::AbandonedTrade;
use hinterland_process_local::ProcessLocal;
use hinterland_types::{BatchId, ChainId, MAX_BATCH_LIFETIME, Name};

static CLOSED_SESSIONS: ProcessLocal<Mutex<Vec<(Instant, ClientSession)>>> =
    ProcessLocal::new(Mutex::default);
/// Counts the dropped guards, so that a driver needs no lock to see that nothing has changed.
static CLOSE_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone)]
pub(crate) struct ClientSession {
    pub chain_id: ChainId,
    pub signer: Name,
    pub session: Arc<Session>,
}

/// Closes the session when it is dropped. A `Client` has one and so has its driver, because a runtime
/// can end before the client, and an aborted task ends after it.
pub(crate) struct SessionGuard(pub ClientSession);

/// What a driver has read of the closed sessions.
#[derive(Default)]
pub(crate) struct AbandonedBatches {
    close_count: u64,
    ids: HashSet<BatchId>,
}

impl AbandonedBatches {
    /// Lists the trades of the participant of `guard` that have been abandoned since the previous call.
    pub fn list_new_trades(&mut self, SessionGuard(own): &SessionGuard) -> Vec<AbandonedTrade> {
        let close_count = CLOSE_COUNT.load(Ordering::Acquire);
        if std::mem::replace(&mut self.close_count, close_count) == close_count {
            return Vec::new();
        }
        let batches = Vec::from_iter(
            lock_sessions()
                .iter()
                .filter(|(_, other)| (other.chain_id, other.signer) == (own.chain_id, own.signer))
                .flat_map(|(_, other)| other.session.list_batches()),
        );
        let known_ids = std::mem::replace(&mut self.ids, batches.iter().map(|b| b.id()).collect());
        let new_batches = batches.iter().filter(|batch| !known_ids.contains(&batch.id()));
        new_batches.flat_map(|batch| AbandonedTrade::iter_batch(batch)).collect()
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        let mut sessions = lock_sessions();
        if !sessions.iter().any(|(_, other)| Arc::ptr_eq(&other.session, &self.0.session)) {
            sessions.push((Instant::now(), self.0.clone()));
        }
        CLOSE_COUNT.fetch_add(1, Ordering::Release);
    }
}

/// Forgets the sessions whose batches have expired.
fn lock_sessions() -> MutexGuard<'static, Vec<(Instant, ClientSession)>> {
    let mut sessions = CLOSED_SESSIONS.get().lock().expect("no holder of the sessions panics");
    let expired_count =
        sessions.partition_point(|(closed_at, _)| closed_at.elapsed() > 2 * MAX_BATCH_LIFETIME);
    sessions.drain(..expired_count);
    sessions
}
