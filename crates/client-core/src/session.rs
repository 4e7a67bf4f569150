//! The batches that this client has signed, whose terms the feed does not repeat.

use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::HashMap;
use hinterland_types::{Batch, BatchId, Nonce, SessionId, VerifiedResults};
use rand::{Rng, RngExt};

pub struct Session {
    pub id: SessionId,
    nonce_count: AtomicU16,
    /// Every batch that a later block of the feed may execute.
    batches: Mutex<HashMap<BatchId, Arc<Batch>>>,
}

impl Session {
    pub fn new(random: &mut impl Rng) -> Arc<Self> {
        Arc::new(Self {
            id: SessionId(random.random()),
            nonce_count: AtomicU16::new(0),
            batches: Mutex::default(),
        })
    }

    /// Returns numbered nonces, by which overloaded producers keep the batches in order.
    pub fn create_nonce(&self, random: &mut impl Rng) -> Nonce {
        let sequence_number = self.nonce_count.fetch_add(1, Ordering::Relaxed);
        Nonce(random.random()).with_sequence_number(self.id, sequence_number)
    }

    /// Hashes the trades now, so that the verification of their results need not.
    pub fn insert_batch(&self, batch: Batch) {
        batch.get_digests();
        self.lock_batches().insert(batch.id(), Arc::new(batch));
    }

    pub fn find_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        self.lock_batches().get(id).cloned()
    }

    /// Returns whether `block` executes a batch that another process has signed with the same key.
    pub fn has_foreign_batch(&self, block: &VerifiedResults) -> bool {
        let batches = self.lock_batches();
        block.summary().is_some_and(|s| s.batch_ids.iter().any(|id| !batches.contains_key(id)))
    }

    pub fn list_batches(&self) -> Vec<Arc<Batch>> {
        self.lock_batches().values().cloned().collect()
    }

    pub fn remove_batch(&self, id: &BatchId) {
        self.lock_batches().remove(id);
    }

    fn lock_batches(&self) -> MutexGuard<'_, HashMap<BatchId, Arc<Batch>>> {
        self.batches.lock().expect("no holder of the batches panics")
    }
}
