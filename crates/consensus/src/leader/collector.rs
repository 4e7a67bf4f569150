//! Aggregates validators' signatures on one message.
//!
//! Verifying a signature takes about 1 ms, whether it is one share or the sum of many. So the
//! collector verifies only the sum. If that fails it finds the invalid shares, and later collectors
//! leave their senders out for as long as the others suffice.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::{
    AggregateSignature, Chain, Hash, Signable, SignatureShare, SignerSet, ValidatorIndex,
};

/// The validators whose last verified share was invalid.
pub(crate) type Suspects = BTreeSet<ValidatorIndex>;

pub(super) struct SignatureCollector {
    digest: Hash,
    /// The shares to aggregate. They are keyed by authenticated sender, so that an invalid share
    /// cannot displace another validator's. A box keeps the map small while it has one entry.
    shares: BTreeMap<ValidatorIndex, Box<SignatureShare>>,
    /// The members of `shares` that are known to be valid.
    verified_signers: BTreeSet<ValidatorIndex>,
    suspect_shares: BTreeMap<ValidatorIndex, Box<SignatureShare>>,
}

impl SignatureCollector {
    pub fn new(chain: &Chain, message: &impl Signable) -> Self {
        Self {
            digest: chain.compute_digest(message),
            shares: BTreeMap::new(),
            verified_signers: BTreeSet::new(),
            suspect_shares: BTreeMap::new(),
        }
    }

    pub fn insert_share(
        &mut self,
        signer: ValidatorIndex,
        share: SignatureShare,
        suspects: &Suspects,
    ) {
        if self.has_signer(signer) {
            return;
        }
        let shares =
            if suspects.contains(&signer) { &mut self.suspect_shares } else { &mut self.shares };
        shares.insert(signer, Box::new(share));
    }

    /// Returns whether other shares remain.
    pub fn remove_share(&mut self, signer: ValidatorIndex) -> bool {
        self.shares.remove(&signer);
        self.verified_signers.remove(&signer);
        self.suspect_shares.remove(&signer);
        !self.shares.is_empty() || self.has_suspect_shares()
    }

    pub fn has_suspect_shares(&self) -> bool {
        !self.suspect_shares.is_empty()
    }

    pub fn has_signer(&self, signer: ValidatorIndex) -> bool {
        self.shares.contains_key(&signer)
    }

    pub fn iter_signers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.shares.keys().copied()
    }

    /// Verifies the suspects' shares singly, if they could raise the count to `threshold`. The
    /// caller does so only when the other shares are overdue.
    pub fn verify_suspects(&mut self, chain: &Chain, threshold: usize, suspects: &mut Suspects) {
        if self.shares.len() + self.suspect_shares.len() < threshold {
            return;
        }
        for (signer, share) in std::mem::take(&mut self.suspect_shares) {
            if self.aggregate_shares(chain, &[(signer, *share)]).is_some() {
                suspects.remove(&signer);
                self.verified_signers.insert(signer);
                self.shares.insert(signer, share);
            }
        }
    }

    /// Returns the verified sum of all valid shares if there are at least `threshold`.
    pub fn try_aggregate(
        &mut self,
        chain: &Chain,
        threshold: usize,
        suspects: &mut Suspects,
    ) -> Option<AggregateSignature> {
        for is_filtered in [false, true] {
            if self.shares.len() < threshold {
                return None;
            }
            let shares: Vec<_> =
                self.shares.iter().map(|(&signer, share)| (signer, **share)).collect();
            let aggregate = self.aggregate_shares(chain, &shares);
            if aggregate.is_some() || is_filtered {
                return aggregate;
            }
            self.remove_invalid_shares(chain, shares, suspects);
        }
        None
    }

    /// Tests groups of √n shares, and the members of failing groups singly. That takes 2√n
    /// verifications for one invalid share, and little more than n for many.
    fn remove_invalid_shares(
        &mut self,
        chain: &Chain,
        mut shares: Vec<(ValidatorIndex, SignatureShare)>,
        suspects: &mut Suspects,
    ) {
        shares.retain(|(signer, _)| !self.verified_signers.contains(signer));
        for group in shares.chunks(shares.len().isqrt().max(1)) {
            let is_group_valid = group.len() > 1 && self.aggregate_shares(chain, group).is_some();
            for &(signer, share) in group {
                if is_group_valid || self.aggregate_shares(chain, &[(signer, share)]).is_some() {
                    self.verified_signers.insert(signer);
                } else {
                    self.shares.remove(&signer);
                    suspects.insert(signer);
                }
            }
        }
    }

    /// Returns the sum of `shares` if it verifies.
    fn aggregate_shares(
        &self,
        chain: &Chain,
        shares: &[(ValidatorIndex, SignatureShare)],
    ) -> Option<AggregateSignature> {
        let (signers, shares): (Vec<_>, Vec<_>) = shares.iter().copied().unzip();
        let signature = chain.scheme().aggregate_shares(&shares)?;
        let is_valid = chain.scheme().verify_aggregate(&signers, &self.digest, &signature);
        is_valid.then(|| AggregateSignature { signers: SignerSet::new(chain, signers), signature })
    }
}

#[cfg(test)]
mod tests;
