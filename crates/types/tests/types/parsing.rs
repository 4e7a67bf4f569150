//! Text and binary forms of values.

use std::fmt::Display;
use std::str::FromStr;

use hinterland_types::testing::Fixture;
use hinterland_types::*;

/// Asserts that each of `accepted` parses to its canonical form and that none of `rejected` parses.
fn check_parser<T: FromStr + Display>(accepted: &[(&str, &str)], rejected: &[&str]) {
    let normalize = |text: &str| text.parse::<T>().ok().map(|value| value.to_string());
    for (text, expected) in accepted {
        assert_eq!(normalize(text).as_deref(), Some(*expected), "{text:?}");
        assert_eq!(normalize(expected).as_deref(), Some(*expected));
    }
    for text in rejected {
        assert_eq!(normalize(text), None, "{text:?}");
    }
}

#[test]
fn decimals_are_exact_and_never_rounded() {
    check_parser::<Price>(
        &[
            ("5", "5.00"),
            ("-0.5", "-0.50"),
            ("+.25", "0.25"),
            ("-0", "0.00"),
            ("7.", "7.00"),
            ("01.2300", "1.23"),
        ],
        &[
            "",
            ".",
            "-",
            "--1",
            "+-1",
            "1.234",
            "1e3",
            "1,5",
            " 1",
            "1.2.3",
            "1.-2",
            "NaN",
            "٣",
            "92233720368547758.08",
        ],
    );
    check_parser::<Quantity>(
        &[("0.001", "0.001"), ("-9223372036854775.808", "-9223372036854775.808")],
        &["0.0005"],
    );
    check_parser::<Amount>(&[("-0.00001", "-0.00001")], &["0.000001", &"9".repeat(40)]);
    let trade = Fixture::default().create_trade("a", 0, 1);
    let trade = Trade { quantity_mwh: Quantity(1), price_per_mwh: Price(-1), ..trade };
    assert_eq!(trade.compute_amount().to_string(), "-0.00001");
}

#[test]
fn quarter_hours_need_an_offset_and_alignment() {
    check_parser::<QuarterHour>(
        &[
            ("2030-01-31T15:15:00+01:00", "2030-01-31T14:15:00Z"),
            ("2030-01-31 14:15Z", "2030-01-31T14:15:00Z"),
        ],
        &[
            "2030-01-31T14:15:00",
            "2030-01-31T14:16:00Z",
            "2030-01-31T14:15:00.001Z",
            "1969-12-31T23:45:00Z",
            "2030-02-30T00:00:00Z",
        ],
    );
}

#[test]
fn identifiers_enforce_length_and_alphabet() {
    let name = "n".repeat(28);
    let trade_id = "é".repeat(100);
    check_parser::<Name>(
        &[("A-b_c.1", "A-b_c.1"), (&name, &name)],
        &["", "-a", "..", "a b", "a/b", "é", &"n".repeat(29)],
    );
    check_parser::<TradeId>(
        &[(" a/B ", " a/B "), (&trade_id, &trade_id)],
        &["", "a\n", "a\u{7f}", "a\u{85}", &"a".repeat(101)],
    );
    check_parser::<NodeId>(
        &[("validator-7", "validator-7")],
        &["validator", "voter-1", "leader-65536", "leader--1"],
    );
    let salt = "ab".repeat(16);
    check_parser::<Salt>(
        &[(&salt, &salt)],
        &["ab", &"AB".repeat(16), &"ab".repeat(17), &"zz".repeat(16)],
    );
}

#[test]
fn binary_decoding_enforces_the_same_rules_as_parsing() {
    for bytes in [&b"\x00"[..], b"\x01-", b"\x02a ", b"\x02a\xff", b"\x03ab", &[29; 30]] {
        assert!(borsh::from_slice::<Name>(bytes).is_err(), "{bytes:?}");
    }
    for text in ["", "a\n", &"a".repeat(101)] {
        assert!(borsh::from_slice::<TradeId>(&encode(text)).is_err(), "{text:?}");
    }
}

#[test]
fn altered_or_truncated_batch_never_verifies() {
    let fixture = Fixture::default();
    let trade = fixture.create_trade("a", 0, 1);
    let bytes = encode(&fixture.sign_batch(trade.buyer, Slot(1), vec![trade]));
    let is_valid = |bytes: &[u8]| {
        borsh::from_slice::<Batch>(bytes).is_ok_and(|batch| {
            batch.verify(&fixture.chain, fixture.chain.genesis_directory()).is_ok()
        })
    };
    assert!(is_valid(&bytes));
    for offset in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[offset] ^= 1;
        assert!(!is_valid(&altered) && !is_valid(&bytes[..offset]), "byte {offset}");
    }
}

#[test]
fn malformed_trade_is_refused_with_the_name_of_its_field() {
    let fixture = Fixture::default();
    type Mutation = fn(&mut Trade);
    let cases: &[(&str, Mutation)] = &[
        ("buyer auditor", |trade| trade.buyer = testing::parse_name("auditor")),
        ("seller nobody", |trade| trade.seller = testing::parse_name("nobody")),
        ("zone zone-8", |trade| trade.zone = testing::parse_name("zone-8")),
        ("buyer and seller", |trade| trade.seller = trade.buyer),
        ("duration_min 45", |trade| trade.duration_min = 45),
        ("quantity_mwh 0.000", |trade| trade.quantity_mwh = Quantity(0)),
        ("quantity_mwh 1000000.001", |trade| trade.quantity_mwh = Quantity(1_000_000_001)),
        ("price_per_mwh 9999.01", |trade| trade.price_per_mwh = Price(999_901)),
        ("price_per_mwh -9999.01", |trade| trade.price_per_mwh = Price(-999_901)),
        ("signer utility-000", |trade| trade.buyer = testing::get_utility_name(2)),
    ];
    for (expected, mutate) in cases {
        let mut trade = fixture.create_trade("a", 0, 1);
        mutate(&mut trade);
        let error = fixture
            .chain
            .genesis_directory()
            .check_trade(testing::get_utility_name(0), &trade)
            .unwrap_err();
        assert!(error.to_string().starts_with(expected), "{error}");
    }
}

#[test]
fn every_time_that_a_block_can_hold_survives_json() {
    for (index, expected) in [
        (0, "1970-01-01T00:00:00Z"),
        (281_558_016, "9999-12-31T00:00:00Z"),
        (281_558_111, "9999-12-31T23:45:00Z"),
        (281_558_112, "quarter-hour 281558112"),
        (u32::MAX, "quarter-hour 4294967295"),
    ] {
        assert_eq!(QuarterHour(index).to_string(), expected);
        assert_eq!(expected.parse(), Ok(QuarterHour(index)));
    }
    for (time_ms, expected) in [
        (1_500, "1970-01-01T00:00:01.5Z"),
        (253_402_300_799_999, "9999-12-31T23:59:59.999Z"),
        (253_402_300_800_000, "253402300800000 ms"),
        (u64::MAX, "18446744073709551615 ms"),
    ] {
        assert_eq!(DateTime(Timestamp(time_ms)).to_string(), expected);
        assert_eq!(expected.parse(), Ok(DateTime(Timestamp(time_ms))));
    }
    assert_eq!("9999-12-31T01:00:00+01:00".parse(), Ok(QuarterHour(281_558_016)));
    assert!("quarter-hour 57".parse::<QuarterHour>().is_err());
    assert!("500 ms".parse::<DateTime>().is_err());
}

#[test]
fn malformed_secret_key_is_not_quoted() {
    let secret = "AB".repeat(32);
    for field in ["network_key", "voting_key"] {
        let mut keys = serde_json::to_value(NodeKeys::generate(Role::Validator)).unwrap();
        keys[field] = secret.clone().into();
        let error = serde_json::from_value::<NodeKeys>(keys).err().unwrap().to_string();
        assert!(error.contains("lowercase hex") && !error.contains("ABAB"), "{error}");
    }
}
