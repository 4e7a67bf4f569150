//! What a reader trusts, and what it has verified since its start.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use hinterland_trust::{Contradiction, TrustError, TrustedBlock};
use hinterland_types::{Chain, Epoch, NodeId};
use tokio::sync::watch;

use crate::transport::NodeError;
use crate::trust_store::TrustStore;

pub(super) struct ReaderTrust {
    pub store: Arc<TrustStore>,
    /// Set at most once. Every later read fails with it.
    pub contradiction: watch::Sender<Option<Contradiction>>,
    observations: Mutex<Observations>,
}

#[derive(Default)]
pub(super) struct Observations {
    /// The highest block that this reader has verified.
    pub latest_block: Option<TrustedBlock>,
    /// A verified restore certificate of an ended epoch, which retired keys may have signed.
    pub suspected_restore: Option<Contradiction>,
    /// The validators that have served a restore which contradicts the known epochs.
    pub restored_validators: BTreeSet<NodeId>,
    /// The epoch in each validator's latest status.
    pub reported_epochs: BTreeMap<NodeId, Epoch>,
}

impl ReaderTrust {
    /// Also returns `chain` in the latest trusted epoch.
    pub fn open(chain: &Arc<Chain>) -> Result<(Self, Arc<Chain>), TrustError> {
        let store = TrustStore::open(chain)?;
        let trusted = store.get_chain();
        let (own_genesis, other_genesis) = (chain.genesis(), trusted.genesis());
        let chain = if trusted.epoch() <= chain.epoch() {
            chain.clone()
        } else if std::ptr::eq(own_genesis, other_genesis) || own_genesis == other_genesis {
            trusted
        } else {
            // Genesis files of one chain may list different endpoints.
            let proofs = trusted.list_epoch_proofs(trusted.epoch());
            chain.import_epochs(&proofs).map_or_else(|_| chain.clone(), Arc::new)
        };
        let trust =
            Self { store, contradiction: Default::default(), observations: Mutex::default() };
        Ok((trust, chain))
    }

    pub fn refuse_chain(&self, contradiction: Contradiction) -> NodeError {
        self.contradiction.send_modify(|first| *first = first.or(Some(contradiction)));
        NodeError::Contradiction(contradiction)
    }

    pub fn lock_observations(&self) -> MutexGuard<'_, Observations> {
        self.observations.lock().expect("no holder of the observations panics")
    }
}
