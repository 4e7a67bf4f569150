//! The map from heights to objects. Its root has a bounded size, and its other nodes are pages in the store.
//!
//! An entry may expose only some heights of its node. Replacing or removing heights therefore changes
//! only the root, and reads nothing.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::Height;
use rangemap::{RangeMap, RangeSet};

use super::intersect_ranges;
use super::objects::{ContentId, Objects, Source};
use crate::error::Result;

/// This many adjacent entries of one level move to a page.
const PAGE_ENTRY_COUNT: usize = 128;
/// The objects that start within this many heights form a group.
pub const GROUP_LENGTH: u64 = 100_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaf {
    pub first: Height,
    pub last: Height,
    pub content: ContentId,
}

impl Leaf {
    pub fn format_name(&self, directory: &str) -> String {
        let (first, last) = (self.first.0, self.last.0);
        let group = format_group_name(directory, self.first);
        format!("{group}/{first:012}-{last:012}-{}", self.content.hash)
    }
}

/// The groups bound the size of a directory.
pub fn format_group_name(directory: &str, first: Height) -> String {
    format!("{directory}/{:07}", first.0 / GROUP_LENGTH)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Node {
    Leaf(Leaf),
    /// A list of [`Branch`] values in ascending order, without a gap.
    Page {
        level: u8,
        content: ContentId,
    },
}

impl Node {
    fn get_level(&self) -> u8 {
        match *self {
            Self::Leaf(_) => 0,
            Self::Page { level, .. } => level,
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Branch {
    heights: Range<u64>,
    node: Node,
}

impl Branch {
    pub fn get_last_height(&self) -> Height {
        Height(self.heights.end - 1)
    }

    /// Returns the leaf of `height` and the heights that it serves, or else those of a damaged page.
    /// With [`Source::Store`], it checks the pages whose last height is `height`.
    pub fn find_leaf(
        mut self,
        objects: &Objects,
        height: Height,
        source: Source,
    ) -> Result<(Range<u64>, Option<Leaf>)> {
        loop {
            let content = match self.node {
                Node::Leaf(leaf) => return Ok((self.heights, Some(leaf))),
                Node::Page { content, .. } => content,
            };
            let is_last = height.next().0 == self.heights.end;
            let source = if is_last { source } else { Source::Cache };
            let page: Vec<Self> = objects.read_page(content, source)?.unwrap_or_default();
            let Some(child) = page.into_iter().find(|child| child.heights.contains(&height.0))
            else {
                return Ok((self.heights, None));
            };
            self = Self { heights: intersect_ranges(&self.heights, &child.heights), ..child };
        }
    }
}

#[derive(Debug, Default, Clone, PartialEq)]
pub struct HeightTree(RangeMap<u64, Node>);

impl HeightTree {
    pub fn get_heights(&self) -> RangeSet<u64> {
        self.0.iter().map(|(heights, _)| heights.clone()).collect()
    }

    /// Adds the entries of `other` at the heights that this tree lacks, and returns those.
    pub fn fill_gaps(&mut self, other: &Self) -> RangeSet<u64> {
        let mut added = other.0.clone();
        self.0.iter().for_each(|(heights, _)| added.remove(heights.clone()));
        self.0.extend(added.clone());
        Self(added).get_heights()
    }

    pub fn find_branch(&self, height: Height) -> Option<Branch> {
        let (heights, &node) = self.0.get_key_value(&height.0)?;
        Some(Branch { heights: heights.clone(), node })
    }

    pub fn remove_heights(&mut self, heights: Range<u64>) {
        self.0.remove(heights);
    }

    /// Replaces whatever has served `heights`, which `leaf` holds.
    pub fn expose_leaf(&mut self, heights: Range<u64>, leaf: Leaf) {
        self.0.insert(heights, Node::Leaf(leaf));
    }

    /// Replaces whatever has served the heights of `leaf`, and writes the pages that have become full.
    pub fn insert_leaf(&mut self, objects: &Objects, leaf: Leaf) -> Result<()> {
        self.expose_leaf(leaf.first.0..leaf.last.next().0, leaf);
        self.write_full_pages(objects)
    }

    pub fn write_full_pages(&mut self, objects: &Objects) -> Result<()> {
        while let pages @ [_, ..] = &self.list_full_pages()[..] {
            for page in pages {
                let heights = page[0].heights.start..page[PAGE_ENTRY_COUNT - 1].heights.end;
                let level = page[0].node.get_level() + 1;
                self.0.insert(heights, Node::Page { level, content: objects.write_page(page)? });
            }
        }
        Ok(())
    }

    fn list_full_pages(&self) -> Vec<Vec<Branch>> {
        let branches = self.list_branches();
        let are_siblings = |first: &Branch, second: &Branch| {
            first.heights.end == second.heights.start
                && first.node.get_level() == second.node.get_level()
        };
        let runs = branches.chunk_by(are_siblings);
        runs.flat_map(|run| run.as_chunks::<PAGE_ENTRY_COUNT>().0).map(Vec::from).collect()
    }

    fn list_branches(&self) -> Vec<Branch> {
        self.0.iter().map(|(heights, &node)| Branch { heights: heights.clone(), node }).collect()
    }
}

impl BorshSerialize for HeightTree {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.list_branches().serialize(writer)
    }
}

impl BorshDeserialize for HeightTree {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let branches = Vec::<Branch>::deserialize_reader(reader)?.into_iter();
        let branches = branches.filter(|branch| !branch.heights.is_empty());
        Ok(Self(branches.map(|branch| (branch.heights, branch.node)).collect()))
    }
}
