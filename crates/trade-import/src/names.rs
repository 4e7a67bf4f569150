//! The names of a chain's participants and zones, which a file may spell in any letter case.

use std::cell::Cell;

use anyhow::{Result, bail};
use hinterland_types::{Directory, Name, ParseError};

/// Looks names up, and records whether one that is added later could change an answer.
pub struct Names<'a> {
    pub directory: &'a Directory,
    has_miss: Cell<bool>,
}

impl<'a> Names<'a> {
    pub fn new(directory: &'a Directory) -> Self {
        Self { directory, has_miss: Cell::new(false) }
    }

    /// Returns whether an answer relied on the absence of a name from `directory`.
    pub fn has_miss(&self) -> bool {
        self.has_miss.get()
    }

    pub fn find_participant(&self, text: &str) -> Result<Name> {
        let names = self.directory.participants().iter().map(|participant| participant.name);
        let exact_match = text.parse().ok().and_then(|name| self.directory.find_participant(name));
        exact_match.map_or_else(|| self.find_name(text, names, "participant"), |p| Ok(p.name))
    }

    pub fn find_zone(&self, text: &str) -> Result<Name> {
        self.find_name(text, self.directory.zones().iter().copied(), "zone")
    }

    /// Returns the name that equals `text`, or else the only one that differs from it in letter case.
    fn find_name(&self, text: &str, names: impl Iterator<Item = Name>, kind: &str) -> Result<Name> {
        let matches = Vec::from_iter(names.filter(|name| name.as_str().eq_ignore_ascii_case(text)));
        let exact_match = matches.iter().find(|name| name.as_str() == text);
        self.has_miss.set(self.has_miss() || exact_match.is_none());
        match (exact_match, &matches[..]) {
            (Some(&name), _) | (None, &[name]) => Ok(name),
            _ => bail!(ParseError::new(text, format!("a {kind} of this chain"))),
        }
    }

    pub fn is_name(&self, text: &str) -> bool {
        self.has_name(|name| name.eq_ignore_ascii_case(text))
    }

    pub fn is_name_prefix(&self, text: &str) -> bool {
        self.has_name(|name| name.get(..text.len()).is_some_and(|s| s.eq_ignore_ascii_case(text)))
    }

    fn has_name(&self, predicate: impl Fn(&str) -> bool) -> bool {
        let participants = self.directory.participants().iter().map(|entry| &entry.name);
        let is_found = participants.chain(self.directory.zones()).any(|n| predicate(n.as_str()));
        self.has_miss.set(self.has_miss() || !is_found);
        is_found
    }
}
