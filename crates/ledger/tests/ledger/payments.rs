//! Equivalent payment references.

use hinterland_ledger::canonicalize_reference;
use hinterland_types::PaymentDirection::FromParticipant;
use hinterland_types::TransactionOutcome::*;
use hinterland_types::*;

use crate::administration::create_payment;
use crate::harness::Harness;

fn submit_payments(
    harness: &mut Harness,
    slot: u64,
    references: &[&str],
) -> Vec<TransactionOutcome> {
    let create_action = |reference: &&str| create_payment(0, FromParticipant, 1, reference);
    harness.submit_actions(slot, &Vec::from_iter(references.iter().map(create_action)))
}

#[test]
fn an_equivalent_reference_is_a_duplicate_in_the_same_block_and_in_a_later_one() {
    let references = [
        "BANK-2",
        "BANK-2 ",
        "  BANK - 2",
        "bank-2",
        "Bank-2\u{a0}",
        "\u{feff}BA\u{200b}NK\u{ad}-2\u{3164}",
        "BANK\u{2013}2",
        "BANK\u{2014}2",
        "BANK\u{2212}2",
        "ＢＡＮＫ－２",
        "\u{412}\u{410}N\u{41a}-2",
        "b\u{430}nk-2",
        "BÄNK-2",
    ];
    let mut harness = Harness::default();
    let outcomes = submit_payments(&mut harness, 1, &references);
    assert_eq!(outcomes, [vec![Applied], vec![DuplicateReference; 12]].concat());
    assert_eq!(submit_payments(&mut harness, 2, &references), [DuplicateReference; 13]);
    assert_eq!(harness.get_balance(0), 1);
    let distinct = ["BANK-3", "BANK-22", "BANK2", "BANK-2/A", "1-23", "12-3"];
    assert_eq!(submit_payments(&mut harness, 3, &distinct), [Applied; 6]);
}

/// `state_root` depends on these forms.
#[test]
fn the_canonical_form_is_stable() {
    for (reference, expected) in [
        ("Bank-2 ", "BANK-2"),
        ("0O o1 Il", "OOOLLL"),
        ("Straße/7", "STRASSE/7"),
        ("ABCDEFGHJKMNPQRSTUVWXYZ23456789", "ABCDEFGHJKMNPQRSTUVWXYZ23456789"),
    ] {
        assert_eq!(canonicalize_reference(reference), expected);
    }
}

#[test]
fn version_1_keeps_its_outcomes_and_its_references_count_afterwards() {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V1);
    let outcomes = submit_payments(&mut harness, 1, &["BANK-2", "BANK-2 ", "bank-3 ", "Ünusual"]);
    assert_eq!(outcomes, [Applied; 4]);
    assert_eq!(submit_payments(&mut harness, 2, &["BANK-2"]), [DuplicateReference]);
    harness.producer.set_build_version(RulesVersion::LATEST);
    let outcomes = submit_payments(&mut harness, 3, &[" bank-2", "BANK-3", "Ünusual", "BANK-4"]);
    assert_eq!(outcomes, [DuplicateReference, DuplicateReference, DuplicateReference, Applied]);
    assert_eq!(harness.get_view().list_legacy_payment_heights(), [Height(1)].into());
}
