//! Exact payment references, and the earlier payments that a new one repeats or resembles.

use hinterland_ledger::{Finalization, InvalidBlock};
use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::TransactionOutcome::*;
use hinterland_types::testing::get_utility_name;
use hinterland_types::*;

use crate::administration::create_payment;
use crate::harness::Harness;
use crate::legacy_payments::{submit_payments, wrap_unsigned_reference};
use crate::snapshots::{export_snapshot, import_snapshot};

/// Those of `submit_payments`.
fn create_terms() -> PaymentTerms {
    PaymentTerms { participant: get_utility_name(0), direction: FromParticipant, amount: Amount(1) }
}

fn find_similar_reference(
    harness: &Harness,
    terms: PaymentTerms,
    reference: &str,
) -> Option<String> {
    Some(harness.get_view().find_similar_payment(terms, &reference.parse().unwrap())?.reference)
}

#[test]
fn only_letter_case_and_spaces_do_not_distinguish_references_in_version_4() {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V4);
    let references = ["Bank 7-1", "BANK7-1", " b a n k 7 - 1 "];
    let outcomes = submit_payments(&mut harness, 1, &references);
    assert_eq!(outcomes, [Applied, DuplicateReference, DuplicateReference]);
    assert_eq!(submit_payments(&mut harness, 2, &references), [DuplicateReference; 3]);
    let distinct = ["BANK7-I", "BANK7-l", "BANK71", "BANK7-10", "BANK7-1O"];
    assert_eq!(submit_payments(&mut harness, 3, &distinct), [Applied; 5]);
    assert_eq!(harness.get_balance(0), 6);
    assert_eq!(harness.get_view().clearing_balance(), Amount(-6));
}

#[test]
fn look_alike_of_an_equal_payment_is_refused_in_its_own_block_and_after_one_of_version_4() {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V4);
    assert_eq!(submit_payments(&mut harness, 1, &["OLD-1"]), [Applied]);
    let allowed = [create_payment(0, FromParticipant, 1, "BANK7I").allow_similar_references()];
    assert_eq!(harness.submit_actions(2, &allowed), []);
    harness.reload_validator();
    harness.producer.set_build_version(RulesVersion::V5);
    let outcomes = submit_payments(&mut harness, 3, &["BANK71", "BANK7I", "0ld-l", "BANK72"]);
    assert_eq!(outcomes, [Applied, DuplicateReference, DuplicateReference, Applied]);
    assert_eq!(
        harness.submit_actions(4, &[create_payment(0, FromParticipant, 2, "0LD-1")]),
        [Applied]
    );
    assert_eq!(harness.get_balance(0), 5);
    harness.submit_actions(5, &allowed);
    assert_eq!(harness.get_balance(0), 6);
}

#[test]
fn duplicate_of_any_terms_names_the_earlier_payment_after_a_snapshot_too() {
    let mut harness = Harness::default();
    submit_payments(&mut harness, 1, &["Bank 7", "Bank 8"]);
    let other = [create_payment(1, ToParticipant, 9, "BANK7")];
    assert_eq!(harness.submit_actions(2, &other), [DuplicateReference]);
    let Finalization { view, block, .. } = harness.append_block(3, &[]);
    let snapshot = export_snapshot(&harness, (&view, block.header()), Height(0));
    let view = import_snapshot(&harness, block.header(), &snapshot).unwrap().get_view();
    let reference = "Bank 7".to_owned();
    let expected = EarlierPayment { height: Height(1), reference, terms: Some(create_terms()) };
    assert_eq!(view.find_duplicated_payment(&"BANK7".parse().unwrap()), Some(expected));
    assert_eq!(view.find_duplicated_payment(&"BANK9".parse().unwrap()), None);
}

#[test]
fn refused_payment_does_not_use_up_its_reference() {
    let mut harness = Harness::new(Parameters::default(), Amount(0));
    let payments = [ToParticipant, FromParticipant].map(|way| create_payment(0, way, 1, "P"));
    assert_eq!(harness.submit_actions(1, &payments), [CreditExceeded, Applied]);
}

#[test]
fn no_block_holds_a_reference_that_is_not_printable_ascii() {
    let mut harness = Harness::default();
    for (reference, expected) in [
        ("INV-20\u{202e}10", TransactionError::NonAsciiReference { character: '\u{202e}' }),
        ("INV-2010\u{1ad0}", TransactionError::NonAsciiReference { character: '\u{1ad0}' }),
        ("Müller", TransactionError::NonAsciiReference { character: 'ü' }),
        ("  ", TransactionError::BlankReference),
    ] {
        let batches = harness.wrap_actions(1, &[create_payment(0, FromParticipant, 1, reference)]);
        assert_eq!(harness.build_block(harness.get_view().block(), 1, &batches).batches(), []);
        let action = &batches[0].transaction().unwrap().action;
        assert_eq!(harness.get_view().check_action(action), Err(BatchError::from(expected).into()));
    }
    harness.append_block(1, &[]);
    let batches = harness.wrap_actions(2, &[create_payment(0, FromParticipant, 1, "é")]);
    assert!(matches!(harness.reject_last_batch(2, &batches), InvalidBlock::Batch(_)));
}

#[test]
fn look_alike_is_similar_only_with_the_same_participant_direction_and_amount() {
    let mut harness = Harness::default();
    submit_payments(&mut harness, 1, &["Bern-2010", "Bern-2011"]);
    let terms = create_terms();
    for reference in ["BERN-2O1O", "bem-20l0", "Bern - 20I0"] {
        assert_eq!(find_similar_reference(&harness, terms, reference).unwrap(), "Bern-2010");
    }
    for reference in ["Bern-2012", "Bern2010", "BERN-2010"] {
        assert_eq!(find_similar_reference(&harness, terms, reference), None, "{reference}");
    }
    for terms in [
        PaymentTerms { participant: get_utility_name(1), ..terms },
        PaymentTerms { direction: ToParticipant, ..terms },
        PaymentTerms { amount: Amount(2), ..terms },
    ] {
        assert_eq!(find_similar_reference(&harness, terms, "BERN-2O1O"), None, "{terms:?}");
    }
}

#[test]
fn references_of_every_earlier_version_stay_duplicates() {
    let earlier = ["Bank 71", "B\u{410}NK\u{2013}2", "Müller\u{a0}3"];
    for version in [RulesVersion::V1, RulesVersion::V2, RulesVersion::V3] {
        let mut harness = Harness::default();
        harness.producer.set_build_version(version);
        assert_eq!(submit_payments(&mut harness, 1, &earlier), [Applied; 3]);
        harness.producer.set_build_version(RulesVersion::LATEST);
        if version < RulesVersion::V3 {
            for (slot, reference) in (2..).step_by(2).zip(earlier) {
                assert_eq!(submit_payments(&mut harness, slot, &["BANK71"]), []);
                let batch = wrap_unsigned_reference(&harness, slot + 1, reference);
                harness.append_block(slot + 1, &[batch]);
            }
        }
        let repeated = ["Bank 71", "BANK71", "bank-2", "Muller 3"];
        assert_eq!(submit_payments(&mut harness, 10, &repeated), [DuplicateReference; 4]);
        let expected =
            EarlierPayment { height: Height(1), reference: "Bank71".into(), terms: None };
        let view = harness.get_view();
        assert_eq!(view.find_duplicated_payment(&"BANK71".parse().unwrap()), Some(expected));

        // The state does not know the terms of the earlier payment.
        let terms = PaymentTerms { amount: Amount(5), ..create_terms() };
        assert_eq!(find_similar_reference(&harness, terms, "BANK7I").unwrap(), "Bank71");
        assert_eq!(submit_payments(&mut harness, 11, &["BANK7I"]), [DuplicateReference]);
        let allowed = create_payment(0, FromParticipant, 1, "BANK7I").allow_similar_references();
        harness.submit_actions(12, &[allowed]);
        assert_eq!(harness.get_balance(0), 4);
    }
}
