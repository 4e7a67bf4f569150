//! The latest verified epoch, for tasks that learn of epochs together.

use std::sync::{Arc, PoisonError, RwLock};

use crate::{Chain, EpochProof, ProofError};

/// Holds the [`Chain`] in the latest verified epoch. Clones share it, and its epoch never decreases.
#[derive(Debug, Clone)]
pub struct EpochRegistry(Arc<RwLock<Arc<Chain>>>);

impl EpochRegistry {
    pub fn new(chain: Arc<Chain>) -> Self {
        Self(Arc::new(RwLock::new(chain)))
    }

    pub fn get_chain(&self) -> Arc<Chain> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Verifies `proof` as [`Chain::with_epoch`] does, and registers the epoch that it starts.
    pub fn add_epoch(&self, proof: &Arc<EpochProof>) -> Result<(), ProofError> {
        let chain = self.get_chain().with_epoch(proof)?;
        if self.advance_to(Arc::new(chain)) {
            return Ok(());
        }
        // Another task may have registered a conflicting proof during the verification.
        self.get_chain().with_epoch(proof).map(drop)
    }

    /// Registers `chain`, which extends the registered one, if its epoch is later. Returns whether it is.
    pub fn advance_to(&self, chain: Arc<Chain>) -> bool {
        let mut latest = self.0.write().unwrap_or_else(PoisonError::into_inner);
        let is_later = chain.epoch() > latest.epoch();
        if is_later {
            *latest = chain;
        }
        is_later
    }
}
