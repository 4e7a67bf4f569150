//! The encoding of batches and the digests of their trades.

use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;

/// Returns trades with ids of every length, many distinct names and extreme numbers.
fn create_trades() -> Vec<Trade> {
    let base = Fixture::default().create_trade("base", 0, 1);
    let numbers = [0, 1, -1, 63, 64, -65, i64::MAX, i64::MIN];
    let create_trade = |index: usize| Trade {
        trade_id: ["a", "é", "🌍"][index % 3].repeat(1 + index % 100).parse().unwrap(),
        buyer: parse_name(&format!("buyer-{}", index % 170)),
        zone: parse_name(&"z".repeat(1 + index % Name::MAX_LENGTH)),
        quantity_mwh: Quantity(numbers[index % 8]),
        price_per_mwh: Price(numbers[index / 8 % 8]),
        ..base.clone()
    };
    (0..300).map(create_trade).collect()
}

fn create_batch(trades: Vec<Trade>) -> Batch {
    let signer = parse_name("signer");
    let nonce = Nonce([7; 16]);
    Batch::new(BatchContent { signer, nonce, expiry_slot: Slot(9), trades }, Signature::ZERO)
}

fn hash_padded(key_byte: u8, mut bytes: Vec<u8>) -> Hash {
    bytes.resize(bytes.len().next_multiple_of(64), 0);
    Hash(blake3::keyed_hash(&[key_byte; 32], &bytes).into())
}

#[test]
fn digests_computed_for_many_batches_equal_those_of_each_alone() {
    let fixture = Fixture::default();
    let create_batch = |(number, trade_count): (usize, usize)| {
        let create_trade = |index| fixture.create_trade(&format!("{number}-{index}"), 0, 1);
        fixture.sign_batch(
            testing::get_utility_name(0),
            Slot(1),
            (0..trade_count).map(create_trade).collect(),
        )
    };
    let trade_counts = [3, 0, 127, 128, 1, 500, 90, 90, 7];
    let batches = Vec::from_iter(trade_counts.into_iter().enumerate().map(create_batch));
    batches[4].get_digests();
    Batch::compute_digests(batches.iter().map(|batch| &**batch));
    for batch in batches {
        let expected = TradeDigests::new(batch.iter_trades());
        assert_eq!(batch.get_digests().identities, expected.identities);
        assert_eq!(batch.get_digests().trades, expected.trades);
    }
}

#[test]
fn decoded_batch_has_the_trades_that_were_encoded() {
    let batch: Batch = borsh::from_slice(&encode(&create_batch(create_trades()))).unwrap();
    assert_eq!(batch.to_content().trades, create_trades());
    assert_eq!(encode(&Vec::from_iter(batch.iter_trades())), encode(&create_trades()));
}

#[test]
fn bulk_digests_equal_the_documented_digests() {
    let trades = create_trades();
    let batch = create_batch(create_trades());
    let salt = Salt([3; 16]);
    let submitter = batch.signer();
    let outcome = Outcome::Settled;
    let leaves = hash_results(
        batch.iter_trades().map(|trade| (salt, ResultRef { submitter, outcome, trade })),
    );
    for (index, trade) in trades.iter().enumerate() {
        let identity = hash_padded(7, encode(&(trade.buyer, trade.seller, &trade.trade_id)));
        let &Trade { zone, delivery_start, duration_min, quantity_mwh, price_per_mwh, .. } = trade;
        let terms = (identity, zone, delivery_start, duration_min, quantity_mwh, price_per_mwh);
        let digest = hash_padded(8, encode(&terms));
        assert_eq!(batch.get_digests().identities[index], IdentityDigest(identity.truncate()));
        assert_eq!(trade.to_identity().compute_digest(), IdentityDigest(identity.truncate()));
        assert_eq!(batch.get_digests().trades[index], digest);
        assert_eq!(leaves[index], hash_padded(1, encode(&(salt, digest, outcome, submitter))));
    }
}

#[test]
fn malformed_packed_trade_is_refused() {
    let decode = |trade_id: &[u8], names: &[u8], quantity: &[u8]| {
        let start = encode(&(parse_name("signer"), Nonce::ZERO, Slot(9), 1u32));
        let content = [&start, trade_id, names, &[0, 0, 0, 0, 15], quantity, &[2]].concat();
        borsh::from_slice::<Batch>(&encode(&(content, Signature::ZERO)))
    };
    let names = b"\x00\x01a\x01\x01b\x00";
    assert!(decode(b"\x01t", names, &[2]).is_ok());
    for trade_id in
        [&b"\x00"[..], b"\x01\n", b"\x01\x7f", b"\x01\xff", b"\x02\xc2\x80", &[101; 102]]
    {
        assert!(decode(trade_id, names, &[2]).is_err(), "{trade_id:?}");
    }
    for index in 1..=40 {
        let mut trade_id = [40; 41];
        assert!(decode(&trade_id, names, &[2]).is_ok());
        trade_id[index] = b'\n';
        assert!(decode(&trade_id, names, &[2]).is_err(), "{trade_id:?}");
    }
    assert!(decode(b"\x01t", b"\x00\x01a\x01\x01b\x03", &[2]).is_err());
    assert!(decode(b"\x01t", b"\x00\x01a\x01\x01 \x00", &[2]).is_err());
    assert!(decode(b"\x01t", names, &[&[0xff; 9][..], &[2]].concat()).is_err());
}

#[test]
fn second_encoding_of_a_batch_needs_a_new_signature() {
    let fixture = Fixture::default();
    let chain = &fixture.chain;
    let signer = parse_name("exchange");
    let batch = fixture.sign_batch(signer, Slot(1), vec![fixture.create_trade("t", 0, 1)]);
    batch.verify(chain, chain.genesis_directory()).unwrap();
    // The content ends in the varint of the price, which this extends with a zero group.
    let mut content = batch.to_content().encode();
    *content.last_mut().unwrap() |= 0x80;
    content.push(0);
    let padded: Batch = borsh::from_slice(&encode(&(content, batch.signature()))).unwrap();
    assert_eq!(padded.to_content(), batch.to_content());
    assert_eq!(padded.get_digests().trades, batch.get_digests().trades);
    let expected = BatchError::InvalidSignature { signer };
    assert_eq!(padded.verify(chain, chain.genesis_directory()), Err(expected));
}
