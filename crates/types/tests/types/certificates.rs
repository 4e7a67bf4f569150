//! Votes, proposals and certificates.

use borsh::BorshSerialize;
use hinterland_types::testing::{Fixture, FixtureConfig};
use hinterland_types::*;

use crate::json::assert_every_field_is_bound;
use crate::receipts::create_block;

fn create_certificate(fixture: &Fixture) -> QuorumCertificate {
    fixture.prove_finality(&create_block(fixture).0).certificate
}

#[test]
fn signed_messages_bind_every_field() {
    let fixture = Fixture::default();
    let chain = &*fixture.chain;
    let certificate = create_certificate(&fixture);
    assert_every_field_is_bound(&certificate, |certificate| certificate.verify(chain).is_ok());
    assert_every_field_is_bound(create_block(&fixture).0.signed_header(), |header| {
        header.verify(chain)
    });

    let data = certificate.data;
    let voter = ValidatorIndex(1);
    let leader_key = fixture.node_keys[&chain.get_leader(Term(0))].leader_key.as_ref().unwrap();
    assert_every_field_is_bound(&SignedProposal::sign(chain, leader_key, data), |proposal| {
        proposal.verify(chain)
    });
    let voting_key = fixture.node_keys[&voter.into()].voting_key.as_ref().unwrap();
    let vote = Vote { data, share: chain.sign_share(voting_key, &data) };
    assert!(!vote.verify(chain, ValidatorIndex(0)) && !vote.verify(chain, ValidatorIndex(4)));
    assert_every_field_is_bound(&vote, |vote| vote.verify(chain, voter));
}

#[test]
fn timeout_certificate_binds_every_byte() {
    let fixture = Fixture::default();
    let data = TimeoutData { epoch: Epoch(0), term: Term(3) };
    let certificate = TimeoutCertificate { data, timeouts: fixture.sign_aggregate(&data, 2) };
    assert_eq!(certificate.verify(&fixture.chain, 2), Ok(()));
    let expected = CertificateError::TooFewSigners { signer_count: 2, threshold: 3 };
    assert_eq!(certificate.verify(&fixture.chain, 3), Err(expected));
    for offset in 0..encode(&certificate).len() {
        let mut bytes = encode(&certificate);
        bytes[offset] ^= 1;
        let decoded = borsh::from_slice::<TimeoutCertificate>(&bytes).ok();
        assert!(
            decoded.is_none_or(|altered| altered.verify(&fixture.chain, 1).is_err()),
            "byte {offset}"
        );
    }
}

#[test]
fn signatures_do_not_replay_across_chains_epochs_or_message_types() {
    #[derive(BorshSerialize)]
    struct OtherMessage(VoteData);
    impl Signable for OtherMessage {
        const DOMAIN: &'static str = TimeoutData::DOMAIN;
    }

    let fixture = Fixture::default();
    let chain = &*fixture.chain;
    let certificate = create_certificate(&fixture);
    let same_keys = Fixture::new(&FixtureConfig { credit_limit: Amount(1), ..Default::default() });
    assert_eq!(certificate.verify(&same_keys.chain), Err(CertificateError::InvalidSignature));
    let batch = &create_block(&fixture).0.batches()[0].clone();
    assert!(
        batch.verify(chain, chain.genesis_directory()).is_ok()
            && batch.verify(&same_keys.chain, chain.genesis_directory()).is_err()
    );

    let data = certificate.data;
    let expected = CertificateError::WrongEpoch { epoch: Epoch(1), expected: Epoch(0) };
    assert_eq!(fixture.certify(VoteData { epoch: Epoch(1), ..data }).verify(chain), Err(expected));

    let votes = fixture.sign_aggregate(&OtherMessage(data), 4);
    assert_eq!(
        QuorumCertificate { data, votes }.verify(chain),
        Err(CertificateError::InvalidSignature)
    );
    let leader_key = fixture.node_keys[&chain.get_leader(Term(0))].leader_key.as_ref().unwrap();
    assert!(!SignedProposal { data, signature: chain.sign(leader_key, &data) }.verify(chain));
}

#[test]
fn bitmap_with_unknown_missing_or_absent_signers_is_refused() {
    let fixture = Fixture::default();
    let malformed = CertificateError::MalformedSigners { validator_count: 4 };
    let cases = [
        ("17", malformed.clone()),
        ("83", malformed.clone()),
        ("0700", malformed.clone()),
        ("", malformed),
        ("03", CertificateError::TooFewSigners { signer_count: 2, threshold: 3 }),
        ("0f", CertificateError::InvalidSignature),
        ("0e", CertificateError::InvalidSignature),
    ];
    for (bitmap, expected) in cases {
        let mut certificate = create_certificate(&fixture);
        certificate.votes.signers = bitmap.parse().unwrap();
        assert_eq!(certificate.verify(&fixture.chain), Err(expected), "{bitmap}");
    }
}

#[test]
fn repeated_share_does_not_count_as_a_quorum() {
    let fixture = Fixture::default();
    let mut certificate = create_certificate(&fixture);
    let key = fixture.node_keys[&ValidatorIndex(0).into()].voting_key.as_ref().unwrap();
    let shares = [fixture.chain.sign_share(key, &certificate.data); 3];
    certificate.votes.signature = fixture.chain.scheme().aggregate_shares(&shares).unwrap();
    assert_eq!(certificate.verify(&fixture.chain), Err(CertificateError::InvalidSignature));
}

#[test]
fn only_the_exact_genesis_certificate_needs_no_signature() {
    let chain = Fixture::default().chain;
    let certificate = QuorumCertificate::for_genesis(&chain);
    assert_eq!(certificate.get_finalized_block(), None);
    assert_every_field_is_bound(&certificate, |certificate| certificate.verify(&chain).is_ok());
}
