//! Keys in the genesis file, Ed25519 edge cases, and tokens.

use blst::min_sig::{AggregatePublicKey, PublicKey as BlsKey};
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name, parse_name};
use hinterland_types::*;

/// The eight points of small order, then two non-canonical encodings of such points.
const SMALL_ORDER_POINTS: [&str; 10] = [
    "0100000000000000000000000000000000000000000000000000000000000000",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "0000000000000000000000000000000000000000000000000000000000000000",
    "0000000000000000000000000000000000000000000000000000000000000080",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc85",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa",
    "0100000000000000000000000000000000000000000000000000000000000080",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

fn validate_genesis(mutate: impl FnOnce(&mut Genesis)) -> Option<GenesisError> {
    let mut genesis = Fixture::default().chain.genesis().clone();
    mutate(&mut genesis);
    Chain::new(genesis).err()
}

#[test]
fn rogue_voting_key_is_refused_at_genesis() {
    assert_eq!(validate_genesis(|_| {}), None);
    let expected = Some(GenesisError::InvalidProofOfPossession { node: ValidatorIndex(3).into() });
    let own_key = VotingKey::from(Hash([1; 32]));
    let error = validate_genesis(|genesis| {
        // Its own key minus two honest keys: the three would verify what `own_key` alone signs.
        let mut keys = vec![BlsKey::uncompress(&own_key.public_key().0).unwrap()];
        for validator in &genesis.validators[..2] {
            let mut negated = validator.keys.voting_key.unwrap().0;
            negated[0] ^= 0x20;
            keys.push(BlsKey::uncompress(&negated).unwrap());
        }
        let sum = AggregatePublicKey::aggregate(&keys.iter().collect::<Vec<_>>(), true).unwrap();
        genesis.validators[3].keys.voting_key =
            Some(VotingPublicKey(sum.to_public_key().compress()));
        genesis.validators[3].keys.proof_of_possession = Some(own_key.prove_possession());
    });
    assert_eq!(error, expected);

    let error = validate_genesis(|genesis| {
        let mut identity_key = VotingPublicKey::ZERO;
        let mut identity_proof = CompressedSignature::ZERO;
        (identity_key.0[0], identity_proof.0[0]) = (0xc0, 0xc0);
        genesis.validators[3].keys.voting_key = Some(identity_key);
        genesis.validators[3].keys.proof_of_possession = Some(identity_proof);
    });
    assert_eq!(error, expected);
}

#[test]
fn duplicate_key_is_refused_at_genesis() {
    let mutations: [fn(&mut Genesis); 5] = [
        |g| {
            g.validators[1].keys = NodePublicKeys {
                network_key: g.validators[1].keys.network_key,
                ..g.validators[0].keys
            }
        },
        |g| g.producers[0].keys.leader_key = g.producers[0].keys.producer_key,
        |g| g.leaders[0].keys.network_key = g.validators[0].keys.network_key,
        |g| g.participants[0].public_key = g.participants[1].public_key,
        |g| g.auditors[0].public_key = g.leaders[0].keys.network_key,
    ];
    for mutate in mutations {
        assert!(matches!(validate_genesis(mutate), Some(GenesisError::DuplicateKey { .. })));
    }
}

/// Anyone can sign under such a key, so a placeholder of zeros would give an account away.
#[test]
fn small_order_signing_key_is_refused_at_genesis() {
    for point in SMALL_ORDER_POINTS {
        let error =
            validate_genesis(|genesis| genesis.participants[0].public_key = point.parse().unwrap());
        assert!(matches!(error, Some(GenesisError::SmallOrderKey { .. })), "{point}: {error:?}");
    }
}

#[test]
fn small_order_vectors_have_one_verdict_singly_and_in_a_batch() {
    let fixture = Fixture::default();
    let scheme = fixture.chain.scheme();
    let key = SigningKey::from(Hash([1; 32]));
    let digest = Hash([2; 32]);
    let honest = SignatureClaim {
        hint: None,
        public_key: key.public_key(),
        digest,
        signature: scheme.sign(&key, &digest),
    };
    for public_key in SMALL_ORDER_POINTS {
        for commitment in SMALL_ORDER_POINTS {
            for (scalar, expected) in [("00", true), ("01", false), ("ff", false)] {
                let signature = format!("{commitment}{}", scalar.repeat(32)).parse().unwrap();
                let claim = SignatureClaim::new(public_key.parse().unwrap(), digest, signature);
                let verdicts = [&[claim][..], &[honest, claim], &[claim, claim]]
                    .map(|claims| scheme.verify_all(claims));
                assert_eq!(verdicts, [expected; 3], "{claim:?}");
            }
        }
    }
}

#[test]
fn token_is_bound_to_its_subject_expiry_and_chain() {
    let fixture = Fixture::default();
    let chain = &*fixture.chain;
    let utility = get_utility_name(0);
    let auditor = parse_name("auditor");
    let now = Timestamp(999);
    let expiry = Timestamp(1_000);
    let sign_token =
        |signer, subject| Token::sign(chain, &fixture.member_keys[&signer], subject, expiry);
    let token = sign_token(utility, utility);
    assert_eq!(
        token.to_string().parse::<Token>().unwrap().verify(chain, chain.genesis_directory(), now),
        Ok(Reader::Participant(utility))
    );
    assert_eq!(
        sign_token(auditor, auditor).verify(chain, chain.genesis_directory(), now),
        Ok(Reader::Auditor(auditor))
    );
    assert_eq!(
        token.verify(chain, chain.genesis_directory(), expiry),
        Err(TokenError::Expired { expiry, now: expiry })
    );
    assert_eq!(
        sign_token(utility, auditor).verify(chain, chain.genesis_directory(), now),
        Err(TokenError::InvalidSignature { subject: auditor })
    );
    let subject = parse_name("nobody");
    assert_eq!(
        sign_token(utility, subject).verify(chain, chain.genesis_directory(), now),
        Err(TokenError::UnknownSubject { subject })
    );
    let same_keys = Fixture::new(&FixtureConfig { credit_limit: Amount(1), ..Default::default() });
    assert_eq!(
        token.verify(&same_keys.chain, chain.genesis_directory(), now),
        Err(TokenError::InvalidSignature { subject: utility })
    );
    for offset in 0..encode(&token).len() {
        let mut bytes = encode(&token);
        bytes[offset] ^= 1;
        let altered = hex::encode(bytes).parse::<Token>().ok();
        assert!(
            altered.is_none_or(|token| token
                .verify(chain, chain.genesis_directory(), Timestamp(0))
                .is_err()),
            "byte {offset}"
        );
    }
}

#[test]
fn token_is_absent_from_debug_output_and_parse_errors() {
    let fixture = Fixture::default();
    let subject = get_utility_name(0);
    let token = Token::sign(&fixture.chain, &fixture.member_keys[&subject], subject, Timestamp(1));
    assert_eq!(format!("{token:?}"), "Token(utility-000)");
    let error = format!("{token}00").parse::<Token>().unwrap_err();
    assert_eq!(error.to_string(), "\"<redacted>\" is not a token");
}

#[test]
fn a_token_that_expires_too_late_is_refused() {
    let fixture = Fixture::default();
    let genesis = Genesis { development: false, ..fixture.chain.genesis().clone() };
    let consortium = Chain::new(genesis).unwrap();
    for (chain, subject, max_hours) in [
        (&consortium, "utility-000", 24),
        (&consortium, "operator-0", 24),
        (&consortium, "auditor", 24),
        (&*fixture.chain, "operator-0", 24),
        (&*fixture.chain, "auditor", 365 * 24),
    ] {
        let subject = parse_name(subject);
        let verify_token = |hours: u64| {
            let expiry = Timestamp(hours * 3_600_000);
            let token = Token::sign(chain, &fixture.member_keys[&subject], subject, expiry);
            token.verify(chain, chain.genesis_directory(), Timestamp(0))
        };
        verify_token(max_hours).unwrap();
        assert!(matches!(verify_token(max_hours + 1), Err(TokenError::ExpiryTooLate { .. })));
    }
}
