//! Counts the validators that report each version of an open item. A version is stored once,
//! however many lists have it.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hinterland_types::{Chain, NodeId, OpenItem, TradeIdentity};

use crate::quorum::{Quorum, QuorumRead};

/// One validator's items: the index of a version by the index of its identity.
pub type ItemList = HashMap<u32, u32>;

pub struct OpenItemTally {
    identity_indexes: BTreeMap<TradeIdentity, u32>,
    /// The versions of each identity, each with the number of complete lists that have it.
    versions: Vec<Vec<(OpenItem, usize)>>,
    /// The validators whose lists are complete.
    read: QuorumRead<()>,
}

impl OpenItemTally {
    pub fn new(chain: &Chain) -> Self {
        let read = QuorumRead::new(Quorum::with_honest_validator(chain));
        Self { identity_indexes: BTreeMap::new(), versions: Vec::new(), read }
    }

    pub fn quorum(&self) -> &Quorum {
        self.read.quorum()
    }

    /// A confirmation that is replaced between two pages is in both, and the later one counts.
    pub fn extend_list(&mut self, list: &mut ItemList, page: Vec<OpenItem>) {
        for OpenItem { submitter, trade, refused_trade, .. } in page {
            let identity_index =
                *self.identity_indexes.entry(trade.to_identity()).or_insert_with(|| {
                    self.versions.push(Vec::with_capacity(1));
                    self.versions.len() as u32 - 1
                });
            let item = OpenItem::new(submitter, trade, refused_trade);
            let versions = &mut self.versions[identity_index as usize];
            let version_index = versions.iter().position(|v| v.0 == item).unwrap_or_else(|| {
                versions.push((item, 0));
                versions.len() - 1
            });
            list.insert(identity_index, version_index as u32);
        }
    }

    pub fn add_list(&mut self, node: NodeId, list: ItemList) {
        if !self.read.record_answer(node, ()) {
            return;
        }
        for (identity_index, version_index) in list {
            self.versions[identity_index as usize][version_index as usize].1 += 1;
        }
    }

    /// Takes for each identity the version, or the absence, that a quorum of lists share. If
    /// an identity has none, returns the least number of further lists that can decide all.
    pub fn select_items(&self) -> Result<Vec<OpenItem>, usize> {
        let mut items = Vec::new();
        let list_count = self.read.count_answers();
        let mut min_count = list_count;
        for &identity_index in self.identity_indexes.values() {
            let versions = &self.versions[identity_index as usize];
            let absence_count = list_count - versions.iter().map(|v| v.1).sum::<usize>();
            let candidates = versions.iter().map(|(item, count)| (Some(item), *count));
            let candidates = [(None, absence_count)].into_iter().chain(candidates);
            let (item, count) = candidates.max_by_key(|c| c.1).expect("absence is a candidate");
            min_count = min_count.min(count);
            items.extend(item);
        }
        match self.read.count_missing(min_count) {
            0 => Ok(items.into_iter().cloned().collect()),
            missing_count => Err(missing_count),
        }
    }
}
