//! The verdicts on finality certificates that the clones of a chain share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hinterland_types::testing::Fixture;
use hinterland_types::*;

use crate::receipts::create_block;

/// Counts the verifications of aggregate signatures, in all epochs.
struct CountingScheme(Box<dyn SignatureScheme>, Arc<AtomicUsize>);

impl SignatureScheme for CountingScheme {
    fn sign(&self, key: &SigningKey, digest: &Hash) -> Signature {
        self.0.sign(key, digest)
    }

    fn verify_all(&self, claims: &[SignatureClaim]) -> bool {
        self.0.verify_all(claims)
    }

    fn sign_share(&self, key: &VotingKey, digest: &Hash) -> SignatureShare {
        self.0.sign_share(key, digest)
    }

    fn aggregate_shares(&self, shares: &[SignatureShare]) -> Option<CompressedSignature> {
        self.0.aggregate_shares(shares)
    }

    fn verify_aggregate(
        &self,
        signers: &[ValidatorIndex],
        digest: &Hash,
        signature: &CompressedSignature,
    ) -> bool {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.verify_aggregate(signers, digest, signature)
    }

    fn with_voting_keys(
        &self,
        keys: &[Option<VotingPublicKey>],
    ) -> Option<Box<dyn SignatureScheme>> {
        Some(Box::new(Self(self.0.with_voting_keys(keys)?, self.1.clone())))
    }
}

/// Returns the chain of `fixture`, and a function that takes the number of verifications.
fn create_counting_chain(fixture: &Fixture) -> (Chain, impl Fn() -> usize + use<>) {
    let genesis = fixture.chain.genesis().clone();
    let keys = genesis.validators.iter().map(|node| node.keys.voting_key);
    let count = Arc::<AtomicUsize>::default();
    let scheme = CountingScheme(Box::new(StandardScheme::new(keys).unwrap()), count.clone());
    let chain = Chain::with_scheme(genesis, Box::new(scheme)).unwrap();
    (chain, move || count.swap(0, Ordering::Relaxed))
}

fn prove_height(fixture: &Fixture, height: u64) -> FinalityProof {
    let (epoch, height, slot) = (fixture.chain.epoch(), Height(height), Slot(height));
    let template = create_block(&Fixture::default()).0;
    fixture.prove_header(BlockHeader { epoch, height, slot, ..*template.header() })
}

#[test]
fn concurrent_clones_verify_a_certificate_once_and_refuse_an_altered_one() {
    let fixture = Fixture::default();
    let (chain, take_count) = create_counting_chain(&fixture);
    let proof = prove_height(&fixture, 1);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| proof.verify(&chain.clone()).map(drop).unwrap());
        }
    });
    assert_eq!(take_count(), 1);
    let mut altered = proof.clone();
    altered.certificate.votes.signature = prove_height(&fixture, 2).certificate.votes.signature;
    for _ in 0..2 {
        assert_eq!(altered.verify(&chain), Err(CertificateError::InvalidSignature.into()));
    }
    let mut other_header = proof;
    other_header.headers[0].trade_count += 1;
    assert!(matches!(other_header.verify(&chain), Err(ProofError::BrokenHeaderChain { .. })));
}

#[test]
fn epochs_share_a_verdict_only_if_they_have_the_same_validators() {
    let fixture =
        Fixture::new(&testing::FixtureConfig { validator_count: 7, ..Default::default() });
    let (chain, take_count) = create_counting_chain(&fixture);
    let remove_node = |name: &str| fixture.change_nodes(vec![name.parse().unwrap()], Vec::new());
    let enter_epoch =
        |next: &Fixture| chain.with_epoch(&next.chain.list_epoch_proofs(Epoch(1))[0]).unwrap();
    let [next, other] = ["validator-6", "validator-0"].map(remove_node);
    let [first, second, other_branch] = [&next, &next, &other].map(enter_epoch);
    let proof = prove_height(&next, 100);
    take_count();
    assert!(proof.verify(&first).is_ok() && proof.verify(&second).is_ok());
    assert_eq!(take_count(), 1);
    assert!(proof.verify(&other_branch).is_err());
}

#[test]
fn full_cache_discards_its_verdicts() {
    let fixture = Fixture::default();
    let (chain, take_count) = create_counting_chain(&fixture);
    let chain = chain.with_certificate_cache(2);
    for height in [1, 2, 1, 2, 3, 1] {
        prove_height(&fixture, height).verify(&chain).unwrap();
    }
    assert_eq!(take_count(), 4);
}
