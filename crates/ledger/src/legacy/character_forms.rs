//! Decides which payment references are the same to a person who reads or retypes them.
//!
//! `state_root` depends on these forms, so they use only Unicode tables of pinned versions,
//! and not those of the standard library.

use std::ops::RangeInclusive;

use unicode_general_category::{GeneralCategory, get_general_category};
use unicode_normalization::UnicodeNormalization;

/// Letters and symbols that are displayed as blanks.
const BLANK_CHARACTERS: [char; 3] = ['\u{115f}', '\u{1160}', '\u{2800}'];
/// The Greek and the Russian alphabet, in upper case.
const ALPHABETS: [RangeInclusive<char>; 2] = ['\u{391}'..='\u{3a9}', '\u{410}'..='\u{42f}'];

/// Returns a form that is equal for references that differ only in whitespace, invisible
/// characters, letter case, accents, the kind of dash, or characters whose upper cases are
/// confusable (UTS #39).
pub fn canonicalize_reference(reference: &str) -> String {
    let simplified: String = reference.nfkd().filter_map(simplify_character).collect();
    let uppercase = convert_to_uppercase(&simplified);
    let skeleton: String =
        unicode_security::skeleton(&uppercase).filter_map(simplify_character).collect();
    convert_to_uppercase(&skeleton)
}

/// A text that a character can stand for.
pub(super) struct CharacterForm {
    pub text: String,
    /// Whether only the character's lower case has this form, as `6` for the Cyrillic capital be.
    pub needs_case_change: bool,
}

/// How one character of a reference compares with those of another.
pub(super) struct CharacterForms {
    /// `N` and `V` for a nu. One form for both would equate those two letters.
    pub forms: Vec<CharacterForm>,
    category: GeneralCategory,
    /// The index in `ALPHABETS`, and the letter in upper case without accents.
    letter: Option<(usize, char)>,
}

impl CharacterForms {
    pub fn new(character: char) -> Self {
        let text = character.to_string();
        let uppercase = convert_to_uppercase(&text);
        let lowercase = unicode_case_mapping::to_lowercase(character);
        let lowercase = String::from_iter(decode_mapping(character, lowercase));
        let mut forms = Vec::<CharacterForm>::new();
        for (case, needs_case_change) in [(&text, false), (&uppercase, false), (&lowercase, true)] {
            for text in [compute_form(case), compute_form(&compute_skeleton(case))] {
                if forms.iter().all(|form| form.text != text) {
                    forms.push(CharacterForm { text, needs_case_change });
                }
            }
        }
        let letter = uppercase.nfd().next().and_then(|letter| {
            Some((ALPHABETS.iter().position(|alphabet| alphabet.contains(&letter))?, letter))
        });
        Self { forms, category: get_general_category(character), letter }
    }

    pub fn is_invisible(&self) -> bool {
        self.forms.iter().all(|form| form.text.is_empty())
    }

    /// Two letters of one alphabet differ for its readers, even if both resemble one Latin letter.
    pub fn is_other_letter(&self, other: &Self) -> bool {
        self.letter.zip(other.letter).is_some_and(|(a, b)| a.0 == b.0 && a.1 != b.1)
    }

    pub fn has_other_case(&self, other: &Self) -> bool {
        use GeneralCategory::{LowercaseLetter, UppercaseLetter};
        matches!(
            (self.category, other.category),
            (LowercaseLetter, UppercaseLetter) | (UppercaseLetter, LowercaseLetter)
        )
    }
}

/// The upper case of a skeleton can have another skeleton, so one pass is not enough.
fn compute_form(text: &str) -> String {
    canonicalize_reference(&canonicalize_reference(text))
}

pub(super) fn compute_skeleton(text: &str) -> String {
    unicode_security::skeleton(text).collect()
}

fn simplify_character(character: char) -> Option<char> {
    use GeneralCategory::*;
    match get_general_category(character) {
        SpaceSeparator | LineSeparator | ParagraphSeparator | Format | NonspacingMark => None,
        DashPunctuation => Some('-'),
        _ => (!BLANK_CHARACTERS.contains(&character)).then_some(character),
    }
}

pub(super) fn convert_to_uppercase(text: &str) -> String {
    let convert =
        |character| decode_mapping(character, unicode_case_mapping::to_uppercase(character));
    text.chars().flat_map(convert).collect()
}

/// `mapping` is padded with zeros, and has only zeros if `character` maps to itself.
pub(super) fn decode_mapping<const N: usize>(
    character: char,
    mapping: [u32; N],
) -> impl Iterator<Item = char> {
    let mapped = mapping.into_iter().filter(|&code| code != 0).filter_map(char::from_u32);
    mapped.chain((mapping[0] == 0).then_some(character))
}
