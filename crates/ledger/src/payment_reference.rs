//! Decides which payment references are the same to a person who reads or retypes them.
//!
//! `state_root` depends on the canonical form, so it uses only Unicode tables of pinned versions,
//! and not those of the standard library.

use unicode_general_category::{GeneralCategory, get_general_category};
use unicode_normalization::UnicodeNormalization;

/// Letters and symbols that are displayed as blanks.
const BLANK_CHARACTERS: [char; 3] = ['\u{115f}', '\u{1160}', '\u{2800}'];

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
    let compute_skeleton = |text: &str| String::from_iter(unicode_security::skeleton(text));
    let replace_ascii_look_alike = |character: char| {
        let skeleton = compute_skeleton(&character.to_string());
        if skeleton.is_ascii() { skeleton } else { character.to_string() }
    };
    let partly_replaced = String::from_iter(reference.nfd().map(replace_ascii_look_alike));
    // The skeleton of `m` is `rn`, and `M` must equal `m`.
    [reference, &partly_replaced, &compute_skeleton(reference)]
        .map(|text| canonicalize_reference(text).replace('M', "RN"))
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
    let convert = |character| {
        let mapping = unicode_case_mapping::to_uppercase(character);
        let mapping = if mapping[0] == 0 { [character.into(), 0, 0] } else { mapping };
        mapping.into_iter().filter(|&code| code != 0).filter_map(char::from_u32)
    };
    text.chars().flat_map(convert).collect()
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
