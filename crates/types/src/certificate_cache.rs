//! The verdicts on recent finality certificates, which the clones and the epochs of a chain share.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use crate::epoch::EpochState;
use crate::{CertificateError, Chain, QuorumCertificate, encode};

/// Covers the blocks by which the clients of one process can be apart after a stall.
pub(crate) const DEFAULT_CERTIFICATE_COUNT: usize = 256;

/// Discards all entries when it is full, which repeats the verification of the current ones.
pub(crate) struct CertificateCache {
    capacity: usize,
    /// By the encoding of the certificate.
    entries: Mutex<HashMap<Vec<u8>, Arc<Entry>>>,
}

struct Entry {
    /// The epoch under which `verdict` holds.
    state: Arc<EpochState>,
    verdict: OnceLock<Result<(), CertificateError>>,
}

impl CertificateCache {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, entries: Mutex::default() })
    }

    /// Returns the result of [`QuorumCertificate::verify`]. Concurrent callers wait for the first.
    pub fn verify_certificate(
        &self,
        chain: &Chain,
        certificate: &QuorumCertificate,
    ) -> Result<(), CertificateError> {
        let entry = self.get_entry(&chain.current, encode(certificate));
        if !have_same_validators(&entry.state, &chain.current) {
            return certificate.verify(chain);
        }
        entry.verdict.get_or_init(|| certificate.verify(chain)).clone()
    }

    fn get_entry(&self, state: &Arc<EpochState>, key: Vec<u8>) -> Arc<Entry> {
        let mut entries = self.entries.lock().unwrap_or_else(PoisonError::into_inner);
        if entries.len() >= self.capacity && !entries.contains_key(&key) {
            entries.clear();
        }
        let create_entry = || Arc::new(Entry { state: state.clone(), verdict: OnceLock::new() });
        entries.entry(key).or_insert_with(create_entry).clone()
    }
}

/// Each client derives a later epoch itself, and two branches can have an epoch of the same number.
fn have_same_validators(left: &Arc<EpochState>, right: &Arc<EpochState>) -> bool {
    Arc::ptr_eq(left, right)
        || (left.epoch, left.start_block) == (right.epoch, right.start_block)
            && left.nodes.iter().eq(right.nodes.iter())
}
