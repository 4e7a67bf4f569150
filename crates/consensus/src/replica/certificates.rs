//! The highest certificates that a node has verified.

use std::collections::VecDeque;
use std::ops::Deref;
use std::sync::Arc;

use hinterland_types::{
    BlockRef, BranchProof, CertificateError, Chain, ForkProof, QuorumCertificate, Term,
    TimeoutCertificate,
};

use crate::snapshot::MAX_PROOF_HEADERS;
use crate::{Message, Progress};

/// How many recently verified certificates are remembered. Verification takes about 1 ms.
const CACHE_SIZE: usize = 8;
/// More blocks than a faulty leader can have certified before an attempt starts, unless they replay
/// so fast that it does not matter when they do.
const MAX_UNFINALIZED_QCS: usize = 16;

/// A valid certificate of this epoch. Only [`Certificates`] constructs it.
#[derive(Debug, Clone)]
pub(crate) struct VerifiedQc(Arc<QuorumCertificate>);

impl Deref for VerifiedQc {
    type Target = QuorumCertificate;

    fn deref(&self) -> &QuorumCertificate {
        &self.0
    }
}

pub(crate) struct Certificates {
    high_qc: VerifiedQc,
    /// The highest certificate of each block that could become final, highest first.
    unfinalized_qcs: Vec<VerifiedQc>,
    /// The highest block that is known to be final, with the certificate that finalizes it.
    final_block: BlockRef,
    finalizing_qc: Option<VerifiedQc>,
    timeout_certificate: Option<TimeoutCertificate>,
    /// The latest regular term, and what proves it. It decides who leads after an attempt.
    regular_term: (Term, Progress),
    cache: VecDeque<VerifiedQc>,
    /// Halts the node for the rest of the epoch.
    fork_proof: Option<Arc<ForkProof>>,
}

impl Certificates {
    pub fn new(chain: &Chain) -> Self {
        let high_qc = QuorumCertificate::for_genesis(chain);
        Self {
            high_qc: VerifiedQc(Arc::new(high_qc.clone())),
            unfinalized_qcs: Vec::new(),
            regular_term: (Term(0), Progress::for_qc(high_qc)),
            final_block: chain.start_block(),
            finalizing_qc: None,
            timeout_certificate: None,
            cache: VecDeque::new(),
            fork_proof: None,
        }
    }

    pub fn high_qc(&self) -> &VerifiedQc {
        &self.high_qc
    }

    pub fn final_block(&self) -> BlockRef {
        self.final_block
    }

    pub fn finalizing_qc(&self) -> Option<&VerifiedQc> {
        self.finalizing_qc.as_ref()
    }

    /// The current term: the latest that a timeout certificate started or that has a certificate.
    pub fn term(&self) -> Term {
        let started_term = self.timeout_certificate.as_ref().map(|tc| tc.data.term);
        self.high_qc.view().term.max(started_term.unwrap_or_default())
    }

    pub fn regular_term(&self) -> Term {
        self.regular_term.0
    }

    pub fn iter_unfinalized_qcs(&self) -> impl Iterator<Item = &VerifiedQc> {
        self.unfinalized_qcs.iter()
    }

    /// Returns what [`Self::create_progress`] leaves out, and a node in an attempt needs.
    pub fn list_lower_certificates(&self) -> Vec<Progress> {
        let qcs = self.iter_unfinalized_qcs().filter(|qc| qc.view() < self.high_qc.view());
        let lower = qcs.map(|qc| Progress::for_qc(QuorumCertificate::clone(qc)));
        lower.chain([self.regular_term.1.clone()]).collect()
    }

    /// Returns whether the block of `qc` may be above the final block and descend from it.
    fn is_unfinalized(&self, qc: &QuorumCertificate) -> bool {
        qc.block().height > self.final_block.height
            && self.finalizing_qc.as_ref().is_none_or(|other| qc.view() >= other.view())
    }

    fn is_new_unfinalized(&self, qc: &QuorumCertificate) -> bool {
        self.is_unfinalized(qc)
            && self
                .unfinalized_qcs
                .get(MAX_UNFINALIZED_QCS - 1)
                .is_none_or(|l| l.view() < qc.view())
            && self.iter_unfinalized_qcs().all(|q| q.block() != qc.block() || q.view() < qc.view())
    }

    pub fn fork_proof(&self) -> Option<&Arc<ForkProof>> {
        self.fork_proof.as_ref()
    }

    /// Keeps `proof` if it verifies and is the first. Returns whether the node then has a proof.
    pub fn insert_fork_proof(&mut self, chain: &Chain, proof: Arc<ForkProof>) -> bool {
        if self.fork_proof.is_none()
            && proof.0.iter().all(|branch| branch.headers().len() <= MAX_PROOF_HEADERS)
            && proof.verify(chain)
        {
            self.fork_proof = Some(proof);
        }
        self.fork_proof.is_some()
    }

    /// Returns a held certificate that cannot be of the same branch as `qc`.
    fn find_conflicting_qc(&self, qc: &QuorumCertificate) -> Option<&VerifiedQc> {
        self.finalizing_qc.iter().chain([&self.high_qc]).find(|held| {
            held.data.is_contradicted_by(&qc.data) || qc.data.is_contradicted_by(&held.data)
        })
    }

    fn is_new_regular_term(&self, term: Term) -> bool {
        !term.is_attempt() && term > self.regular_term()
    }

    /// Returns the latest timeout certificate, unless `qc` proves its term.
    pub fn find_timeout_certificate(&self, qc: &QuorumCertificate) -> Option<TimeoutCertificate> {
        self.timeout_certificate.clone().filter(|tc| tc.data.term > qc.view().term)
    }

    pub fn create_progress(&self) -> Progress {
        let finalizing_qc = self.finalizing_qc.as_deref().filter(|qc| **qc != *self.high_qc);
        Progress {
            high_qc: QuorumCertificate::clone(&self.high_qc),
            finalizing_qc: finalizing_qc.cloned(),
            timeout_certificate: self.find_timeout_certificate(&self.high_qc),
        }
    }

    pub fn create_message(&self) -> Message {
        Message::Progress(Arc::new(self.create_progress()))
    }

    /// Verifies `qc`, and keeps it if it is higher or finalizes more than those held.
    pub fn insert_qc(
        &mut self,
        chain: &Chain,
        qc: &QuorumCertificate,
    ) -> Result<VerifiedQc, CertificateError> {
        if let Some(known) = self.cache.iter().chain([&self.high_qc]).find(|known| ***known == *qc)
        {
            return Ok(known.clone());
        }
        qc.verify(chain)?;
        let is_conflicting = self.find_conflicting_qc(qc).is_some();
        let qc = self.insert_verified_qc(qc.clone());
        if is_conflicting { Err(CertificateError::OtherBranch) } else { Ok(qc) }
    }

    /// Returns a valid certificate with the content of `qc`. Each collector aggregates other signers,
    /// so `qc` itself is verified only if no such certificate is known.
    pub fn resolve_qc(
        &mut self,
        chain: &Chain,
        qc: &QuorumCertificate,
    ) -> Result<VerifiedQc, CertificateError> {
        let known = self.cache.iter().chain([&self.high_qc]).find(|k| k.data == qc.data).cloned();
        known.map_or_else(|| self.insert_qc(chain, qc), Ok)
    }

    /// Inserts a certificate that this node has aggregated and verified itself. One of another branch
    /// only becomes part of a fork proof, so that the node can follow the end of the epoch on its own branch.
    pub fn insert_verified_qc(&mut self, qc: QuorumCertificate) -> VerifiedQc {
        let qc = VerifiedQc(Arc::new(qc));
        if let Some(held) = self.find_conflicting_qc(&qc) {
            let branches = [held, &qc].map(|qc| BranchProof::Certificate((**qc).clone()));
            self.fork_proof.get_or_insert(ForkProof(branches).into());
            return qc;
        }
        if qc.view() > self.high_qc.view() {
            self.high_qc = qc.clone();
        }
        if let Some(block) = self.find_new_final_block(&qc) {
            self.final_block = block;
            self.finalizing_qc = Some(qc.clone());
            let qcs = self.iter_unfinalized_qcs().filter(|held| self.is_unfinalized(held));
            self.unfinalized_qcs = qcs.cloned().collect();
        }
        if self.is_new_unfinalized(&qc) {
            self.unfinalized_qcs.retain(|held| held.block() != qc.block());
            let index = self.unfinalized_qcs.partition_point(|held| held.view() > qc.view());
            self.unfinalized_qcs.insert(index, qc.clone());
            self.unfinalized_qcs.truncate(MAX_UNFINALIZED_QCS);
        }
        if self.is_new_regular_term(qc.view().term) {
            self.regular_term.0 = qc.view().term;
            self.regular_term.1.high_qc = QuorumCertificate::clone(&qc);
        }
        self.cache.truncate(CACHE_SIZE - 1);
        self.cache.push_front(qc.clone());
        qc
    }

    pub fn insert_timeout_certificate(
        &mut self,
        chain: &Chain,
        certificate: &TimeoutCertificate,
    ) -> Result<(), CertificateError> {
        let term = certificate.data.term;
        if term > self.term() || self.is_new_regular_term(term) {
            certificate.verify(chain, chain.quorum_threshold())?;
        }
        if term > self.term() {
            self.timeout_certificate = Some(certificate.clone());
        }
        if self.is_new_regular_term(term) {
            self.regular_term.0 = term;
            self.regular_term.1.timeout_certificate = Some(certificate.clone());
        }
        Ok(())
    }

    /// Verifies and keeps those certificates of `progress` that are higher than those held.
    pub fn merge(&mut self, chain: &Chain, progress: &Progress) -> Result<(), CertificateError> {
        for qc in [&progress.high_qc].into_iter().chain(&progress.finalizing_qc) {
            if qc.view() > self.high_qc.view()
                || self.find_new_final_block(qc).is_some()
                || self.is_new_regular_term(qc.view().term)
                || self.is_new_unfinalized(qc)
                || self.find_conflicting_qc(qc).is_some()
            {
                self.insert_qc(chain, qc)?;
            }
        }
        let mut certificates = progress.timeout_certificate.iter();
        certificates.try_for_each(|certificate| self.insert_timeout_certificate(chain, certificate))
    }

    /// Returns whether these certificates prove a later term or height than `progress` does.
    pub fn is_ahead_of(&self, progress: &Progress) -> bool {
        let started_term = progress.timeout_certificate.as_ref().map(|tc| tc.data.term);
        let term = progress.high_qc.view().term.max(started_term.unwrap_or_default());
        self.term() > term || self.final_block.height > progress.get_final_height()
    }

    fn find_new_final_block(&self, qc: &QuorumCertificate) -> Option<BlockRef> {
        qc.get_finalized_block().filter(|block| block.height > self.final_block.height)
    }
}
