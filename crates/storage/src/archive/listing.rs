//! Compares the packs that the store lists with those that the manifest names.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::thread;

use hinterland_objects::ObjectClient;
use hinterland_types::{Hash, Height};
use rangemap::RangeSet;

use super::objects::Source;
use super::pack::{MAX_BLOCK_COUNT, PACK_DIRECTORY};
use super::tree::{GROUP_LENGTH, Leaf, format_group_name};
use super::{ObjectHistory, intersect_ranges};
use crate::error::Result;

/// The number of groups that one call of [`ObjectHistory::check_pack_names`] lists, all at once.
const CONCURRENT_GROUP_COUNT: u64 = 16;

/// What the name and the length of a pack say.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedPack {
    pub first: Height,
    pub last: Height,
    pub head_hash: Hash,
    pub length: u64,
}

impl ListedPack {
    fn parse((name, length): (String, u64)) -> Option<Self> {
        let mut fields = name.splitn(3, '-');
        let mut parse_height = || Some(Height(fields.next()?.parse().ok()?));
        let (first, last) = (parse_height()?, parse_height()?);
        let head_hash = fields.next()?.parse().ok()?;
        let is_valid =
            first.0 > 0 && (first.0..first.0.checked_add(MAX_BLOCK_COUNT)?).contains(&last.0);
        is_valid.then_some(Self { first, last, head_hash, length })
    }
}

/// Lists each group once, when it is first needed.
pub struct PackListing<'a> {
    client: &'a ObjectClient,
    groups: BTreeMap<u64, Vec<ListedPack>>,
}

impl<'a> PackListing<'a> {
    pub fn new(client: &'a ObjectClient) -> Self {
        Self { client, groups: BTreeMap::new() }
    }

    /// Lists in ascending order the packs that start in the group of `height`.
    pub fn list_group(&mut self, height: u64) -> Result<&[ListedPack]> {
        Ok(match self.groups.entry(height / GROUP_LENGTH) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let name = format_group_name(PACK_DIRECTORY, Height(height));
                let objects = self.client.list_objects(&name)?.into_iter();
                entry.insert(objects.filter_map(ListedPack::parse).collect())
            }
        })
    }

    /// Lists the packs whose names include `height`.
    pub fn find_packs(&mut self, height: u64) -> Result<Vec<ListedPack>> {
        let mut packs = Vec::new();
        for first in [height.saturating_sub(MAX_BLOCK_COUNT), height] {
            let has_height = |pack: &&ListedPack| (pack.first.0..=pack.last.0).contains(&height);
            packs.extend(self.list_group(first)?.iter().filter(has_height));
        }
        packs.sort();
        packs.dedup();
        Ok(packs)
    }

    /// Returns whether the store lists the pack of `leaf`, with more than its head.
    fn has_pack(&mut self, leaf: Leaf) -> Result<bool> {
        let packs = self.list_group(leaf.first.0)?;
        let key = (leaf.first, leaf.last, leaf.content.hash);
        let index =
            packs.binary_search_by_key(&key, |pack| (pack.first, pack.last, pack.head_hash));
        Ok(index.is_ok_and(|index| packs[index].length > leaf.content.length.into()))
    }
}

impl ObjectHistory {
    /// Returns those of `heights` whose pack, or a page that leads to it, the store lacks.
    fn find_absent_heights(&self, heights: &RangeSet<u64>) -> Result<RangeSet<u64>> {
        // The listing is later than this tree, so it has every pack that the tree names.
        let tree = self.manifest.read().packs.clone();
        let (mut listing, mut absent) = (PackListing::new(self.get_client()), RangeSet::new());
        for range in heights.iter() {
            let mut height = Height(range.start);
            while let Some(branch) = tree.find_branch(height).filter(|_| height.0 < range.end) {
                let (leaf_heights, leaf) =
                    branch.find_leaf(&self.objects, height, Source::Cache)?;
                if !leaf.map_or(Ok(false), |leaf| listing.has_pack(leaf))? {
                    absent.insert(intersect_ranges(&leaf_heights, range));
                }
                height = Height(leaf_heights.end);
            }
        }
        Ok(absent)
    }

    /// Records the absent packs of some groups from the height `start` on, without reading a pack. Returns
    /// the height at which the next call continues, unless that is above the last block.
    pub(super) fn check_pack_names(&self, start: u64) -> Result<Option<u64>> {
        let intact = self.get_heights();
        let end = (start + CONCURRENT_GROUP_COUNT * GROUP_LENGTH).min(self.get_last_height().0 + 1);
        let groups = split_into_groups(start..end).map(|group| &intact & &[group].into());
        let results = thread::scope(|scope| {
            let spawn_check = |heights| scope.spawn(move || self.find_absent_heights(&heights));
            let threads = Vec::from_iter(groups.map(spawn_check)).into_iter();
            Vec::from_iter(threads.map(|thread| thread.join().expect("no thread panics")))
        });
        for absent in results {
            absent?.into_iter().for_each(|heights| self.record_damage(heights));
        }
        Ok(Some(end).filter(|&end| end == start + CONCURRENT_GROUP_COUNT * GROUP_LENGTH))
    }

    /// Reads every damaged pack that the store lists, because an operator may have put it back.
    pub(super) fn recheck_listed_packs(&self) -> Result<()> {
        let damaged = self.get_damaged_heights();
        for group in split_into_groups(0..self.get_last_height().0 + 1) {
            let heights = &damaged & &[group.clone()].into();
            let absent = self.find_absent_heights(&heights)?;
            for listed in heights.iter().flat_map(|range| absent.gaps(range)) {
                let mut height = listed.start;
                while height < listed.end {
                    height = self.verify_pack(Height(height))?.0.end;
                }
            }
        }
        Ok(())
    }
}

/// `heights` starts with a group.
fn split_into_groups(heights: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = heights.end;
    heights.step_by(GROUP_LENGTH as usize).map(move |start| start..end.min(start + GROUP_LENGTH))
}
