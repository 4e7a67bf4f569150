//! The equivalent payment references of rules versions 1 to 3.

use std::sync::Arc;

use hinterland_ledger::{InvalidBlock, canonicalize_reference};
use hinterland_types::PaymentDirection::FromParticipant;
use hinterland_types::TransactionOutcome::*;
use hinterland_types::*;

use crate::administration::create_payment;
use crate::harness::Harness;

fn create_harness() -> Harness {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V3);
    harness
}

pub fn submit_payments(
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
    let mut harness = create_harness();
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
    let mut harness = create_harness();
    harness.producer.set_build_version(RulesVersion::V1);
    let outcomes = submit_payments(&mut harness, 1, &["BANK-2", "BANK-2 ", "bank-3 ", "Ünusual"]);
    assert_eq!(outcomes, [Applied; 4]);
    assert_eq!(submit_payments(&mut harness, 2, &["BANK-2"]), [DuplicateReference]);
    harness.producer.set_build_version(RulesVersion::V2);
    let outcomes = submit_payments(&mut harness, 3, &[" bank-2", "BANK-3", "Ünusual", "BANK-4"]);
    assert_eq!(outcomes, [DuplicateReference, DuplicateReference, DuplicateReference, Applied]);
    harness.producer.set_build_version(RulesVersion::V3);
    let view = harness.append_block(4, &[]).view;
    assert_eq!(Vec::from_iter(view.iter_unrevealed_heights()), [1, 1, 1, 1, 3].map(Height));
    for (reference, slot) in ["BANK-2", "BANK-2 ", "bank-3 ", "Ünusual", "BANK-4"].iter().zip(5..)
    {
        harness.append_block(slot, &[wrap_unsigned_reference(&harness, slot, reference)]);
    }
    let outcomes = submit_payments(&mut harness, 10, &[" bank-2", "BANK-3", "Ünusual", "BANK-5"]);
    assert_eq!(outcomes, [DuplicateReference, DuplicateReference, DuplicateReference, Applied]);
}

#[test]
fn a_lower_case_look_alike_is_a_duplicate_from_version_3() {
    let pairs = [
        ["inv-1", "in\u{3bd}-1"],
        ["eur-2", "e\u{3c5}r-2"],
        ["ref-3", "\u{433}ef-3"],
        ["pa\u{3b3}-4", "PAY-4"],
        ["grid-5", "\u{261}rid-5"],
        ["Bern-6", "Bem-6"],
        ["PMT-INV-7", "pmt-in\u{3bd}-7"],
        ["Bern-8", "Bem\u{2014}8"],
        ["inv-9", "in\u{3bd}\u{2014}9"],
        ["ΑΘΗΝΑ-Bern", "αθηνα-Bem"],
        ["МОСКВА-inv", "москва-in\u{3bd}"],
    ];
    for (version, expected) in [(RulesVersion::V2, Applied), (RulesVersion::V3, DuplicateReference)]
    {
        let mut harness = create_harness();
        harness.producer.set_build_version(version);
        let outcomes = submit_payments(&mut harness, 1, pairs.as_flattened());
        assert_eq!(outcomes, [Applied, expected].repeat(pairs.len()));
    }
}

#[test]
fn no_block_has_a_payment_while_a_reference_of_version_1_is_unknown() {
    for version in [RulesVersion::V3, RulesVersion::LATEST] {
        let mut harness = Harness::default();
        harness.producer.set_build_version(RulesVersion::V1);
        submit_payments(&mut harness, 1, &["Bank-7"]);
        harness.producer.set_build_version(version);
        for slot in [2, 3] {
            assert_eq!(submit_payments(&mut harness, slot, &["BANK-7"]), []);
        }
        let payment = harness.wrap_actions(4, &[create_payment(0, FromParticipant, 1, "BANK-7")]);
        let expected = InvalidBlock::UnrevealedReference { height: Height(1) };
        assert_eq!(harness.reject_last_batch(4, &payment), expected);
        let guess = [wrap_unsigned_reference(&harness, 4, "bank-7")];
        assert_eq!(harness.reject_last_batch(4, &guess), InvalidBlock::NoUnrevealedReference);

        harness.append_block(4, &[wrap_unsigned_reference(&harness, 4, "Bank-7")]);
        assert_eq!(
            submit_payments(&mut harness, 5, &["BANK-7", "BANK-8"]),
            [DuplicateReference, Applied]
        );
        let repetition = [wrap_unsigned_reference(&harness, 6, "Bank-7")];
        assert_eq!(harness.reject_last_batch(6, &repetition), InvalidBlock::NoUnrevealedReference);
    }
}

#[test]
fn a_look_alike_of_a_reference_of_version_2_waits_until_that_is_revealed() {
    for version in [RulesVersion::V3, RulesVersion::LATEST] {
        let mut harness = Harness::default();
        harness.producer.set_build_version(RulesVersion::V2);
        submit_payments(&mut harness, 1, &["in\u{3bd}-1"]);
        harness.producer.set_build_version(version);
        assert_eq!(submit_payments(&mut harness, 2, &["inv-1"]), []);
        harness.append_block(3, &[wrap_unsigned_reference(&harness, 3, "in\u{3bd}-1")]);
        assert_eq!(submit_payments(&mut harness, 4, &["inv-1"]), [DuplicateReference]);
        assert_eq!(harness.get_view().iter_unrevealed_heights().next(), None);
    }
}

#[test]
fn no_other_action_executes_without_signatures() {
    for version in [RulesVersion::V3, RulesVersion::LATEST] {
        let mut harness = Harness::default();
        harness.producer.set_build_version(version);
        let batch = wrap_unsigned_action(&harness, 1, create_payment(0, FromParticipant, 1, "P-1"));
        let expected =
            BatchError::from(TransactionError::TooFewSignatures { count: 0, threshold: 2 });
        assert_eq!(harness.reject_last_batch(1, &[batch]), expected.into());
    }
}

pub fn wrap_unsigned_reference(harness: &Harness, slot: u64, reference: &str) -> Arc<Batch> {
    let references = vec![reference.parse().unwrap()];
    wrap_unsigned_action(harness, slot, AdminAction::RevealReferences { references })
}

fn wrap_unsigned_action(harness: &Harness, slot: u64, action: AdminAction) -> Arc<Batch> {
    let signed = harness.fixture.sign_transaction(action, Slot(slot));
    let unsigned = SignedTransaction::new(signed.transaction);
    Arc::new(Batch::wrap_transaction(&unsigned, signed.signatures[0].signer, Slot(slot)))
}

/// One nu must equal `N` and the other `V`.
#[test]
fn a_reference_with_one_letter_as_a_case_variant_and_as_a_look_alike_is_a_duplicate() {
    for [first, second] in
        [["ΑΘΗΝΑ-inv", "αθηνα-in\u{3bd}"], ["ΑΘΗΝΑ", "αθηvα"], ["ГОРОД-ref", "город-\u{433}ef"]]
    {
        for references in [[first, second], [second, first]] {
            let outcomes = submit_payments(&mut create_harness(), 1, &references);
            assert_eq!(outcomes, [Applied, DuplicateReference], "{references:?}");
        }
    }
}

#[test]
fn references_with_any_number_of_ambiguous_letters_stay_distinct() {
    let mut harness = create_harness();
    let references = [
        "Πληρωμή τιμολογίου Ιανουαρίου N-10",
        "Πληρωμή τιμολογίου Ιανουαρίου V-10",
        "Оплата электроэнергии по договору поставки за декабрь, без НДС, счёт 10",
        "Оплата электроэнергии по договору поставки за декабрь, без НДС, счёт 16",
        "ΕΚΚΑΘΑΡΙΣΗ ΣΥΝΑΛΛΑΓΩΝ ΜΗΝΟΣ ΙΟΥΝΙΟΥ",
        &"\u{3bd}".repeat(10),
        &"\u{3bd}".repeat(11),
        &"\u{3bd}".repeat(100),
    ];
    assert_eq!(submit_payments(&mut harness, 1, &references), [Applied; 8]);
    let references = ["NVNVVNNVNV", &"nv".repeat(50), "Εκκαθάριση συναλλαγών μηvός Ιουνίoυ"];
    assert_eq!(submit_payments(&mut harness, 2, &references), [DuplicateReference; 3]);
    assert_eq!(harness.get_balance(0), 8);
}

#[test]
fn references_that_differ_in_one_letter_of_an_alphabet_are_distinct() {
    let mut harness = create_harness();
    let series = [
        ("ΤΠΥ", "ΑΒΓΔΕΖΗΘΙΚΛΜΝΞΟΠΡΣΤΥΦΧΨΩ"),
        ("τπυ", "αβγδεζηθικλμνξοπρστυφχψω"),
        ("Счет", "46АБВГДЕЖЗИКЛМНОПРСТУФХЦЧШЩЪЫЬЭЮЯ"),
        ("счет", "абвгдежзиклмнопрстуфхцчшщъыьэюя"),
    ];
    for (slot, (prefix, letters)) in (1..).zip(series) {
        let references = Vec::from_iter(letters.chars().map(|c| format!("{prefix} {c}-{slot}")));
        let references = Vec::from_iter(references.iter().map(String::as_str));
        let outcomes = submit_payments(&mut harness, slot, &references);
        assert_eq!(outcomes, vec![Applied; references.len()], "{letters}");
    }
}

#[test]
fn a_letter_is_a_duplicate_of_two_characters_that_start_with_another_letter() {
    for second in ["ВЬIПЛАТА 17", "Вьiплата 17", "ВЬ1ПЛАТА 17"] {
        for references in [["ВЫПЛАТА 17", second], [second, "ВЫПЛАТА 17"]] {
            let outcomes = submit_payments(&mut create_harness(), 1, &references);
            assert_eq!(outcomes, [Applied, DuplicateReference], "{references:?}");
        }
    }
}

#[test]
fn a_look_alike_of_the_lower_case_counts_only_if_the_case_has_changed() {
    for (first, second, expected) in [
        ("ДОГОВОР 12Б", "ДОГОВОР 126", Applied),
        ("ДОГОВОР 12Б", "договор 126", DuplicateReference),
        ("договор 12б", "договор 126", DuplicateReference),
        ("M-1", "RN-1", Applied),
        ("M-1", "rn-1", DuplicateReference),
    ] {
        for references in [[first, second], [second, first]] {
            let outcomes = submit_payments(&mut create_harness(), 1, &references);
            assert_eq!(outcomes, [Applied, expected], "{references:?}");
        }
    }
}

#[test]
fn a_mix_of_the_forms_of_a_revealed_reference_is_a_duplicate() {
    let mut harness = create_harness();
    let reference = "\u{3bd}".repeat(11);
    harness.producer.set_build_version(RulesVersion::V2);
    assert_eq!(submit_payments(&mut harness, 1, &[&reference]), [Applied]);
    harness.producer.set_build_version(RulesVersion::V3);
    harness.append_block(2, &[]);
    harness.append_block(3, &[wrap_unsigned_reference(&harness, 3, &reference)]);
    let outcomes = submit_payments(&mut harness, 4, &["VVVVVVVVVVV", "NVNVNVNVNVN"]);
    assert_eq!(outcomes, [DuplicateReference; 2], "the payment is credited twice");
}

/// The records bound the time of the block's replay.
#[test]
fn a_revealed_reference_adds_at_most_one_record_per_character() {
    let mut harness = create_harness();
    let references =
        Vec::from_iter((0..100).map(|index| format!("{index}{}", "\u{3bd}".repeat(10))));
    harness.producer.set_build_version(RulesVersion::V2);
    submit_payments(&mut harness, 1, &Vec::from_iter(references.iter().map(String::as_str)));
    harness.producer.set_build_version(RulesVersion::V3);
    harness.append_block(2, &[]);
    let references = references.iter().map(|reference| reference.parse().unwrap()).collect();
    let batch = wrap_unsigned_action(&harness, 3, AdminAction::RevealReferences { references });
    let memory = allocation_counter::measure(|| {
        let block = harness.build_block(harness.get_view().block(), 3, &[batch]);
        harness.producer.finalize_block(block.id());
    });
    assert_eq!(harness.get_view().iter_unrevealed_heights().next(), None);
    assert!(memory.bytes_current < 100 * 13 * 200, "{} bytes", memory.bytes_current);
}

/// The second reference is displayed like the first, and the last like the one before it.
#[test]
fn version_3_misses_a_direction_override_and_a_mark_of_a_later_unicode_version() {
    let references = ["INV-3001", "INV-30\u{202e}10", "INV-2010", "INV-2010\u{1ad0}"];
    assert_eq!(submit_payments(&mut create_harness(), 1, &references), [Applied; 4]);
}
