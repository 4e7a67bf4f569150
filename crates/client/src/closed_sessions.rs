//! The batches that the closed clients of this process have signed. A later client of the same
//! participant must not overtake them.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use hinterland_client_core::session::Session;
use hinterland_client_core::tracker::AbandonedTrade;
use hinterland_process_local::ProcessLocal;
use hinterland_types::{ChainId, MAX_BATCH_LIFETIME, Name};

static CLOSED_SESSIONS: ProcessLocal<Mutex<Vec<(Instant, ClientSession)>>> =
    ProcessLocal::new(Mutex::default);

#[derive(Clone)]
pub(crate) struct ClientSession {
    pub chain_id: ChainId,
    pub signer: Name,
    pub session: Arc<Session>,
}

/// Closes the session when it is dropped. A `Client` has one and so has its driver, because a runtime
/// can end before the client, and an aborted task ends after it.
pub(crate) struct SessionGuard(pub ClientSession);

impl SessionGuard {
    pub fn list_abandoned_trades(&self) -> Vec<AbandonedTrade> {
        let batches = Vec::from_iter(
            lock_sessions()
                .iter()
                .filter(|(_, other)| {
                    (other.chain_id, other.signer) == (self.0.chain_id, self.0.signer)
                })
                .flat_map(|(_, other)| other.session.list_batches()),
        );
        batches.iter().flat_map(|batch| AbandonedTrade::iter_batch(batch)).collect()
    }
}

impl Drop for SessionGuard {
    fn drop(&mut self) {
        let mut sessions = lock_sessions();
        if !sessions.iter().any(|(_, other)| Arc::ptr_eq(&other.session, &self.0.session)) {
            sessions.push((Instant::now(), self.0.clone()));
        }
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
