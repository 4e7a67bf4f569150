//! The payment references of rules version 3, as a prefix tree with one record per edge.
//!
//! Resemblance is not transitive, so no hash of a reference finds all that resemble it. The search
//! compares a new reference with the stored characters instead.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use hinterland_types::Hash;
use unicode_normalization::UnicodeNormalization;

use super::character_forms::{CharacterForm, CharacterForms};

/// The low bits of an edge's key hold its character, and the others identify the node that it leaves.
const CHARACTER_MASK: u128 = (1 << 21) - 1;
const ROOT_KEY: u128 = 0;
/// The character of the edge that ends a reference. No reference has a control character.
const TERMINATOR: char = '\0';

/// Returns the first key of the edges that follow the edge `parent_key`.
fn get_first_child_key(parent_key: u128) -> u128 {
    Hash::of_value("hinterland/payment-prefix", &parent_key).truncate() & !CHARACTER_MASK
}

/// The forms of the characters that a block's payments have needed.
#[derive(Default)]
pub(crate) struct FormCache(BTreeMap<char, Arc<CharacterForms>>);

impl FormCache {
    fn get_forms(&mut self, character: char) -> Arc<CharacterForms> {
        self.0.entry(character).or_insert_with(|| CharacterForms::new(character).into()).clone()
    }

    fn list_visible_characters(&mut self, reference: &str) -> Vec<char> {
        reference.nfc().filter(|&character| !self.get_forms(character).is_invisible()).collect()
    }

    /// Returns the keys of the edges of `reference`, from the root.
    pub fn list_edge_keys(&mut self, reference: &str) -> Vec<u128> {
        let characters = self.list_visible_characters(reference).into_iter().chain([TERMINATOR]);
        let follow_edge = |key: &mut u128, character| {
            *key = get_first_child_key(*key) | u128::from(character);
            Some(*key)
        };
        characters.scan(ROOT_KEY, follow_edge).collect()
    }

    /// Returns the visible characters of each stored reference that resembles `reference`, by the key
    /// of its last edge. `list_keys` returns the stored keys within a range.
    pub fn list_resembling_references(
        &mut self,
        reference: &str,
        list_keys: impl Fn(RangeInclusive<u128>) -> Vec<u128>,
    ) -> BTreeMap<u128, String> {
        let mut matches = BTreeMap::new();
        let characters = self.list_visible_characters(reference);
        let mut visited = BTreeSet::new();
        let mut unvisited = vec![Alignment { stored_key: ROOT_KEY, ..Alignment::default() }];
        while let Some(alignment) = unvisited.pop() {
            if !visited.insert(alignment.clone()) {
                continue;
            }
            let new = characters.get(alignment.new_count).map(|&next| self.get_forms(next));
            let iter_new_forms = || new.iter().flat_map(|new| &new.forms);
            // A form can be empty, so either reference can advance alone.
            unvisited.extend(iter_new_forms().filter_map(|form| {
                let may_advance = !alignment.stored_rest.is_empty() || form.text.is_empty();
                may_advance.then(|| alignment.append_new(form))?
            }));
            if !alignment.stored_rest.is_empty() {
                continue;
            }
            let first_key = get_first_child_key(alignment.stored_key);
            for key in list_keys(first_key..=first_key | CHARACTER_MASK) {
                let Some(character) = char::from_u32((key & CHARACTER_MASK) as u32) else {
                    continue;
                };
                if character == TERMINATOR {
                    if new.is_none() && alignment.is_match() {
                        matches.insert(key, alignment.stored_text.clone());
                    }
                    continue;
                }
                let stored = self.get_forms(character);
                let mut alignment = alignment.clone();
                alignment.stored_text.push(character);
                if let Some(new) = new.as_ref().filter(|_| alignment.new_rest.is_empty()) {
                    alignment.is_other_letter = stored.is_other_letter(new);
                    alignment.has_case_change |= stored.has_other_case(new);
                }
                unvisited
                    .extend(stored.forms.iter().filter_map(|f| alignment.append_stored(key, f)));
            }
        }
        matches
    }
}

/// A prefix of a stored reference and one of the new reference, with forms of which one starts the other.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Alignment {
    /// The last edge of the stored prefix.
    stored_key: u128,
    stored_text: String,
    /// The number of characters of the new prefix.
    new_count: usize,
    /// What each prefix's form has beyond the other's. At least one is empty.
    stored_rest: String,
    new_rest: String,
    /// Whether the last stored character and the next new one start together, and are different letters.
    is_other_letter: bool,
    needs_case_change: bool,
    has_case_change: bool,
}

impl Alignment {
    fn append_stored(&self, stored_key: u128, form: &CharacterForm) -> Option<Self> {
        let stored_rest = self.stored_rest.clone() + &form.text;
        Self { stored_key, stored_rest, ..self.clone() }.remove_common_prefix(form)
    }

    fn append_new(&self, form: &CharacterForm) -> Option<Self> {
        let new_rest = self.new_rest.clone() + &form.text;
        // A letter can still match two characters that start with another letter.
        if self.is_other_letter && new_rest == self.stored_rest {
            return None;
        }
        Self { new_count: self.new_count + 1, new_rest, is_other_letter: false, ..self.clone() }
            .remove_common_prefix(form)
    }

    /// Returns `None` if the prefixes differ after the addition of `form`.
    fn remove_common_prefix(mut self, form: &CharacterForm) -> Option<Self> {
        let length = self.stored_rest.len().min(self.new_rest.len());
        if self.stored_rest.as_bytes()[..length] != self.new_rest.as_bytes()[..length] {
            return None;
        }
        self.stored_rest.drain(..length);
        self.new_rest.drain(..length);
        self.needs_case_change |= form.needs_case_change;
        Some(self)
    }

    fn is_match(&self) -> bool {
        self.stored_rest == self.new_rest && (self.has_case_change || !self.needs_case_change)
    }
}

#[cfg(test)]
mod tests {
    use super::super::character_forms::{compute_skeleton, convert_to_uppercase, decode_mapping};
    use super::*;

    fn is_duplicate(stored: &str, new: &str) -> bool {
        let mut cache = FormCache::default();
        let keys = BTreeSet::from_iter(cache.list_edge_keys(stored));
        !cache
            .list_resembling_references(new, |range| keys.range(range).copied().collect())
            .is_empty()
    }

    #[test]
    fn every_character_resembles_its_cases_and_their_look_alikes() {
        let mut pair_count = 0;
        for character in ('!'..=char::MAX).filter(|character| !character.is_control()) {
            let text = character.to_string();
            let lowercase =
                decode_mapping(character, unicode_case_mapping::to_lowercase(character));
            let cases = [lowercase.collect(), convert_to_uppercase(&text), text.clone()];
            let skeletons = cases.each_ref().map(|case| compute_skeleton(case));
            let [lowercase_skeleton, skeletons @ ..] = skeletons;
            let mut variants = BTreeSet::from_iter(cases.into_iter().chain(skeletons));
            variants.insert(text.nfkd().collect());
            let needs_case_change = variants.insert(lowercase_skeleton.clone());
            for variant in variants.iter().filter(|&variant| *variant != text) {
                let prefix =
                    if needs_case_change && *variant == lowercase_skeleton { 'a' } else { 'A' };
                let [first, second] = [format!("A{text}"), format!("{prefix}{variant}")];
                assert!(
                    is_duplicate(&first, &second) && is_duplicate(&second, &first),
                    "{text:?} and {variant:?}"
                );
                pair_count += 1;
            }
        }
        assert!(pair_count > 20_000, "{pair_count} pairs");
    }
}
