//! The encoding of batches by column restores their signed bytes, and decodes any input within its limit.

use std::sync::Arc;

use hinterland_types::testing::{Fixture, get_utility_name, parse_name};
use hinterland_types::*;
use proptest::collection::vec;
use proptest::prelude::*;
use rand::distr::{Alphanumeric, SampleString};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn encode_columns(batches: &[Arc<Batch>]) -> Vec<u8> {
    let mut columns = Vec::new();
    append_columns(&mut columns, batches);
    columns
}

fn count_encoded_bytes(batches: &[Arc<Batch>]) -> usize {
    batches.iter().map(|batch| batch.encoded_length()).sum()
}

/// Compares every field, which `PartialEq` does not, with what the parser reads from the bytes.
fn assert_parsed_fields(batches: &[Arc<Batch>]) {
    for batch in batches {
        let parsed: Batch = borsh::from_slice(&encode(batch)).unwrap();
        Batch::compute_digests([batch, &parsed].into_iter());
        assert_eq!(format!("{batch:?}"), format!("{parsed:?}"));
    }
}

fn assert_round_trip(batches: &[Arc<Batch>]) {
    let (columns, length) = (encode_columns(batches), count_encoded_bytes(batches));
    let decoded = decode_columns(&columns, length).unwrap();
    assert_eq!(encode(&decoded), encode(&batches));
    assert_parsed_fields(&decoded);
    assert!(length == 0 || decode_columns(&columns, length - 1).is_err());
}

fn generate_name() -> impl Strategy<Value = Name> {
    prop_oneof!["[abc]", "utility-[0-9]{1,3}", "[A-Za-z0-9][A-Za-z0-9._-]{0,27}"]
        .prop_map(|text| parse_name(&text))
}

fn generate_trade_id() -> impl Strategy<Value = TradeId> {
    prop_oneof![
        "[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}",
        "[0-9A-F]{8}(-[0-9A-F]{4}){3}-[0-9A-F]{12}",
        "[0-9a-fA.-]{8}(-[0-9a-f]{4}){3}[0-][0-9a-f]{12}",
        "[0-9A-Za-z]{42}001",
        "EPEX-[01]{1,6}-[0-9]{0,2}END",
        "[0-9a-f]{14,34}[ -~][0-9a-f]{0,20}",
        "[a]{1,7}",
        "[ -~]{1,100}",
        "\\PC{1,100}",
        "𝄞{100}",
    ]
    .prop_map(|text| text.parse().unwrap())
}

fn generate_amount() -> impl Strategy<Value = i64> {
    let lots = (-50..50i64).prop_map(|count| count * 100);
    prop_oneof![20 => lots, 1 => any::<i64>(), 1 => Just(i64::MIN), 1 => Just(i64::MAX)]
}

prop_compose! {
    fn generate_trade()(
        trade_id in generate_trade_id(),
        [buyer, seller, zone] in [generate_name(), generate_name(), generate_name()],
        (delivery_start, duration_min) in any::<(u32, u8)>(),
        [quantity, price] in [generate_amount(), generate_amount()],
    ) -> Trade {
        Trade {
            trade_id,
            buyer,
            seller,
            zone,
            delivery_start: QuarterHour(delivery_start),
            duration_min,
            quantity_mwh: Quantity(quantity),
            price_per_mwh: Price(price),
        }
    }
}

/// The batches draw from one list of trades, so some trades repeat, and some only with another price.
fn generate_batches() -> impl Strategy<Value = Vec<Arc<Batch>>> {
    let selection = (any::<prop::sample::Index>(), prop::bool::weighted(0.1));
    let intent = prop::sample::select(&[Intent::Confirm, Intent::Replace, Intent::Withdraw][..]);
    let header = (generate_name(), intent, any::<([u8; 16], u64, u8)>());
    let batches = vec((header, vec(selection, 0..100)), 0..8);
    (vec(generate_trade(), 1..200), batches).prop_map(|(all_trades, batches)| {
        let create_batch =
            |((signer, intent, (nonce, slot, signature)), selection): (_, Vec<_>)| {
                let select_trade = |(index, has_other_price): (prop::sample::Index, bool)| {
                    let trade = index.get(&all_trades).clone();
                    if has_other_price { Trade { price_per_mwh: Price(1), ..trade } } else { trade }
                };
                let trades = selection.into_iter().map(select_trade).collect();
                let content =
                    BatchContent { signer, nonce: Nonce(nonce), expiry_slot: Slot(slot), trades };
                Arc::new(Batch::with_intent(content, intent, Signature([signature; 64])))
            };
        batches.into_iter().map(create_batch).collect()
    })
}

proptest! {
    #[test]
    fn any_batches_are_restored_exactly(batches in generate_batches()) {
        assert_round_trip(&batches);
    }

    #[test]
    fn edited_columns_decode_within_the_limit_to_what_their_bytes_parse_as(
        batches in generate_batches(),
        edits in vec(any::<(prop::sample::Index, u8)>(), 32),
    ) {
        let (columns, max_bytes) = (encode_columns(&batches), 2 * count_encoded_bytes(&batches));
        for (index, byte) in edits {
            let mut edited = columns.clone();
            *index.get_mut(&mut edited) = byte;
            if let Ok(decoded) = decode_columns(&edited, max_bytes) {
                assert!(count_encoded_bytes(&decoded) <= max_bytes);
                assert_parsed_fields(&decoded);
            }
        }
    }
}

#[test]
fn transactions_and_batches_with_padded_integers_or_repeated_names_are_restored_exactly() {
    let fixture = Fixture::default();
    let parse_batch = |trade: &[&[u8]]| {
        let header = encode(&(parse_name("a"), Nonce::ZERO, Slot(1), 1u32));
        let content = [header, trade.concat()].concat();
        Arc::new(borsh::from_slice::<Batch>(&encode(&(content, Signature::ZERO))).unwrap())
    };
    let (names, delivery) = (b"\x00\x01a\x01\x01b\x02\x01z", b"\x01\0\0\0\x0f");
    let canonical = parse_batch(&[b"\x01t", names, delivery, b"\x02\x02"]);
    let action = AdminAction::SuspendParticipant { participant: get_utility_name(0) };
    let transaction = Batch::from_transaction(fixture.sign_transaction(action, Slot(1)), Slot(1));
    for batch in [
        parse_batch(&[b"\x81\x00t", names, delivery, b"\x02\x02"]),
        parse_batch(&[b"\x01t", b"\x80\x00\x01a\x01\x01b\x02\x01z", delivery, b"\x02\x02"]),
        parse_batch(&[b"\x01t", names, delivery, b"\x82\x00\x02"]),
        parse_batch(&[b"\x01t", names, delivery, b"\x02\x82\x80\x00"]),
        parse_batch(&[b"\x01t", b"\x00\x01b\x01\x01c\x02\x01c", delivery, b"\x02\x02"]),
        transaction.unwrap().into(),
    ] {
        assert_round_trip(&[batch.clone(), canonical.clone(), batch]);
    }
}

#[test]
fn counts_beyond_the_input_fail_without_an_allocation_of_their_size() {
    let fixture = Fixture::default();
    let trades = vec![fixture.create_trade("t", 0, 1)];
    let columns = encode_columns(&[fixture.sign_batch(get_utility_name(0), Slot(1), trades)]);
    let huge_varint = [0xfe, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f];
    // The first three columns each have a length and one group header of three bytes.
    let (start, rest) = columns.split_at(9);
    assert_eq!(rest[..4], [3, 2, 1, 0], "trade_counts has the minimum 1");
    let huge_trade_count = [start, &[10], &huge_varint, &rest[2..]].concat();
    let error = decode_columns(&huge_trade_count, 1 << 20).unwrap_err();
    assert_eq!(error.to_string(), "the batches exceed max_bytes 1048576");
    let huge_batch_count = [&huge_varint, &columns[1..]].concat();
    assert!(decode_columns(&huge_batch_count, 1 << 20).is_err());
}

/// Returns the bytes per trade of 1,000 trades that `signer_count` of the two parties confirm.
fn measure_trade_bytes(
    signer_count: u16,
    create_id: fn(&mut ChaCha8Rng, usize) -> String,
) -> usize {
    let (fixture, mut rng) = (Fixture::default(), ChaCha8Rng::seed_from_u64(0));
    let create_trade = |index| fixture.create_trade(&create_id(&mut rng, index), 0, 1);
    let trades = Vec::from_iter((0..1_000).map(create_trade));
    let sign_batch = |index| fixture.sign_batch(get_utility_name(index), Slot(1), trades.clone());
    encode_columns(&Vec::from_iter((0..signer_count).map(sign_batch))).len() / trades.len()
}

#[test]
fn ids_take_their_binary_length_and_the_second_confirmation_takes_little() {
    let create_uuid = |rng: &mut ChaCha8Rng, _| {
        let fields =
            [8, 4, 4, 4, 12].map(|n| format!("{:0n$x}", rng.random::<u64>() >> (64 - 4 * n)));
        fields.join("-")
    };
    assert_eq!(measure_trade_bytes(1, create_uuid), 16);
    assert_eq!(measure_trade_bytes(1, |rng, _| Alphanumeric.sample_string(rng, 42) + "001"), 32);
    assert_eq!(measure_trade_bytes(1, |_, index| format!("EPEX/2030-01-02/{index:09}")), 1);
    assert!(measure_trade_bytes(2, create_uuid) <= 21);
}
