//! Decides which payment references are the same to a person who reads or retypes them.
//!
//! `state_root` depends on the canonical form, so it uses only Unicode tables of pinned versions,
//! and not those of the standard library.

use std::collections::BTreeSet;

use unicode_general_category::{GeneralCategory, get_general_category};
use unicode_normalization::UnicodeNormalization;

/// Letters and symbols that are displayed as blanks.
const BLANK_CHARACTERS: [char; 3] = ['\u{115f}', '\u{1160}', '\u{2800}'];
/// Each combination of a reference is a permanent record.
const MAX_COMBINATION_COUNT: usize = 1_024;
/// The skeletons of common Greek and Cyrillic letters in lower case that are no ASCII letter, each
/// with the form of the upper case. Equating them saves combinations.
const EQUIVALENT_FORMS: [(char, &str); 10] = [
    ('\u{138}', "K"),
    ('\u{278}', "\u{3a6}"),
    ('\u{28d}', "RN"),
    ('\u{299}', "B"),
    ('\u{29c}', "H"),
    ('\u{1d0e}', "\u{418}"),
    ('\u{1d19}', "\u{42f}"),
    ('\u{1d1b}', "T"),
    ('\u{1e9f}', "\u{394}"),
    ('\u{a792}', "E"),
];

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

/// Like [`canonicalize_reference`], but first replaces characters as they are written by their
/// skeletons: none, those whose skeleton is ASCII, and all. One form for both case and appearance
/// would equate `N` and `V`, through the two cases of the Greek nu.
pub(crate) fn list_appearances(reference: &str) -> [String; 3] {
    let replace_ascii_look_alike = |character: char| {
        let skeleton = compute_skeleton(&character.to_string());
        if skeleton.is_ascii() { skeleton } else { character.to_string() }
    };
    let partly_replaced = String::from_iter(reference.nfd().map(replace_ascii_look_alike));
    [reference, &partly_replaced, &compute_skeleton(reference)].map(compute_appearance)
}

/// Returns every appearance that results from choosing one form for each character, or `None` if there
/// are more than `MAX_COMBINATION_COUNT`.
pub(crate) fn list_combinations(reference: &str) -> Option<Vec<String>> {
    if reference.is_ascii() {
        return Some(vec![compute_form(reference)]);
    }
    let mut combinations = vec![String::new()];
    for forms in reference.chars().map(list_character_forms) {
        let prefix_count = combinations.len();
        if prefix_count * forms.len() > MAX_COMBINATION_COUNT {
            return None;
        }
        (1..forms.len()).for_each(|_| combinations.extend_from_within(..prefix_count));
        for (prefixes, form) in combinations.chunks_mut(prefix_count).zip(&forms) {
            prefixes.iter_mut().for_each(|prefix| prefix.push_str(form));
        }
    }
    Some(combinations)
}

/// Returns the appearances of `character`, of its cases and of their skeletons: `N` and `V` for a nu.
fn list_character_forms(character: char) -> BTreeSet<String> {
    let text = character.to_string();
    let lowercase = unicode_case_mapping::to_lowercase(character);
    let cases = [decode_mapping(character, lowercase).collect(), convert_to_uppercase(&text), text];
    let skeletons = cases.each_ref().map(|case| compute_skeleton(case));
    let variants = BTreeSet::from_iter(cases.iter().chain(&skeletons).map(String::as_str));
    variants.into_iter().map(compute_form).collect()
}

/// The upper case of a skeleton can have another skeleton, so one pass is not enough.
fn compute_form(text: &str) -> String {
    let appearance = compute_appearance(&compute_appearance(text));
    EQUIVALENT_FORMS.iter().fold(appearance, |form, &(from, to)| form.replace(from, to))
}

fn compute_skeleton(text: &str) -> String {
    unicode_security::skeleton(text).collect()
}

/// The skeleton of `m` is `rn`, and `M` must equal `m`.
fn compute_appearance(text: &str) -> String {
    canonicalize_reference(text).replace('M', "RN")
}

fn simplify_character(character: char) -> Option<char> {
    use GeneralCategory::*;
    match get_general_category(character) {
        SpaceSeparator | LineSeparator | ParagraphSeparator | Format | NonspacingMark => None,
        DashPunctuation => Some('-'),
        _ => (!BLANK_CHARACTERS.contains(&character)).then_some(character),
    }
}

fn convert_to_uppercase(text: &str) -> String {
    let convert =
        |character| decode_mapping(character, unicode_case_mapping::to_uppercase(character));
    text.chars().flat_map(convert).collect()
}

/// `mapping` is padded with zeros, and has only zeros if `character` maps to itself.
fn decode_mapping<const N: usize>(
    character: char,
    mapping: [u32; N],
) -> impl Iterator<Item = char> {
    let mapped = mapping.into_iter().filter(|&code| code != 0).filter_map(char::from_u32);
    mapped.chain((mapping[0] == 0).then_some(character))
}

/// Rules version 1 kept only the hash of the exact text, so its records are found by looking up the
/// common spellings of `reference`.
pub(crate) fn list_common_spellings(reference: &str) -> Vec<String> {
    let words: Vec<_> = reference.split([' ', '\u{a0}']).filter(|word| !word.is_empty()).collect();
    let mut spellings = vec![reference.to_owned()];
    for text in [words.join(" "), words.concat()] {
        for text in [text.to_ascii_uppercase(), text.to_ascii_lowercase(), text] {
            spellings.extend([format!("{text} "), format!(" {text}"), text]);
        }
    }
    spellings
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two references then share a combination, however they mix such variants.
    #[test]
    fn every_character_shares_a_form_with_its_cases_and_their_look_alikes() {
        let mut pair_count = 0;
        for character in '!'..=char::MAX {
            let text = character.to_string();
            let lowercase =
                decode_mapping(character, unicode_case_mapping::to_lowercase(character));
            let cases = [lowercase.collect(), convert_to_uppercase(&text), text.clone()];
            let skeletons = cases.each_ref().map(|case| compute_skeleton(case));
            let mut variants = BTreeSet::from_iter(cases.into_iter().chain(skeletons));
            variants.insert(text.nfkd().collect());
            for variant in variants.iter().filter(|&variant| *variant != text) {
                let forms = list_character_forms(character);
                let combinations = list_combinations(variant).unwrap();
                assert!(combinations.iter().any(|c| forms.contains(c)), "{text:?} and {variant:?}");
                pair_count += 1;
            }
        }
        assert!(pair_count > 20_000, "{pair_count} pairs");
    }

    #[test]
    fn an_ascii_character_has_one_form() {
        for character in ' '..='~' {
            let expected = BTreeSet::from([compute_form(&character.to_string())]);
            assert_eq!(list_character_forms(character), expected);
        }
    }
}
