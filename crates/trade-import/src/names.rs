//! The names of a chain's participants and zones, which a file may spell in any letter case.

use std::cell::{Cell, RefCell};

use anyhow::{Result, bail};
use foldhash::HashMap;
use hinterland_types::{Directory, Name, ParseError};

/// Looks names up, and records whether one that is added later could change an answer.
pub struct Names<'a> {
    pub directory: &'a Directory,
    has_miss: Cell<bool>,
    /// The participants that a file spells in another letter case, each of which takes a search.
    respelled_participants: RefCell<HashMap<Box<str>, Name>>,
}

impl<'a> Names<'a> {
    pub fn new(directory: &'a Directory) -> Self {
        Self { directory, has_miss: Cell::new(false), respelled_participants: RefCell::default() }
    }

    /// Returns whether an answer relied on the absence of a name from `directory`.
    pub fn has_miss(&self) -> bool {
        self.has_miss.get()
    }

    pub fn find_participant(&self, text: &str) -> Result<Name> {
        let exact_match = text.parse().ok().and_then(|name| self.directory.find_participant(name));
        let mut respelled = self.respelled_participants.borrow_mut();
        if let Some(name) = exact_match.map(|p| p.name).or_else(|| respelled.get(text).copied()) {
            return Ok(name);
        }
        let names = self.directory.participants().iter().map(|participant| participant.name);
        let name = self.find_respelled_name(text, names, "participant")?;
        respelled.insert(text.into(), name);
        Ok(name)
    }

    pub fn find_zone(&self, text: &str) -> Result<Name> {
        let exact_match =
            text.parse().ok().filter(|&z| self.directory.find_zone_index(z).is_some());
        let zones = self.directory.zones().iter().copied();
        exact_match.map_or_else(|| self.find_respelled_name(text, zones, "zone"), Ok)
    }

    /// Returns the only one of `names` that differs from `text` in letter case alone.
    fn find_respelled_name(
        &self,
        text: &str,
        names: impl Iterator<Item = Name>,
        kind: &str,
    ) -> Result<Name> {
        self.has_miss.set(true);
        match Vec::from_iter(names.filter(|name| name.as_str().eq_ignore_ascii_case(text)))[..] {
            [name] => Ok(name),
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
