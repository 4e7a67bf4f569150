//! The blocks above the finalized one, and how far each has been executed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hinterland_dissemination::BlockKey;
use hinterland_types::{Block, BlockId, BlockRef, Epoch, Height, NodeId, Slot, View};

pub(crate) fn get_key(block: BlockRef) -> BlockKey {
    (block.height, block.id)
}

fn get_parent_key(block: &Block) -> BlockKey {
    (Height(block.header().height.0 - 1), block.header().parent_id)
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum BlockState {
    Received,
    Executing,
    Executed,
    Invalid,
}

pub(crate) struct Entry {
    pub block: Arc<Block>,
    pub state: BlockState,
    /// The last view in which this node voted for the block or a descendant, and so stored it.
    pub voted_view: Option<View>,
    /// Whether a certificate has proven the block final. It may still lack ancestors.
    pub is_final: bool,
    /// Whether replay has shown a rules version before the latest.
    has_old_rules: bool,
}

/// Proof that a block has been executed on verified state. Only [`BlockTree`] constructs it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ExecutedBlock {
    block: BlockRef,
    parent_id: Option<BlockId>,
    epoch: Option<Epoch>,
}

impl ExecutedBlock {
    pub fn block(self) -> BlockRef {
        self.block
    }

    /// `None` for the finalized block, which may be certified again but not proposed as new.
    pub fn parent_id(self) -> Option<BlockId> {
        self.parent_id
    }

    /// `None` for the finalized block. Execution has checked that the epoch is that of the parent,
    /// or the next one if the parent ends its epoch.
    pub fn epoch(self) -> Option<Epoch> {
        self.epoch
    }
}

/// What separates a block from the finalized one.
pub(crate) enum Branch<'a> {
    /// The block and its unfinalized ancestors, highest first.
    Complete(Vec<&'a Entry>),
    /// The highest of those blocks that the tree lacks.
    Missing(BlockKey),
    /// The block does not descend from the finalized block.
    Abandoned,
}

pub(crate) struct BlockTree {
    finalized: BlockRef,
    entries: BTreeMap<BlockKey, Entry>,
}

impl BlockTree {
    pub fn new(finalized: BlockRef) -> Self {
        Self { finalized, entries: BTreeMap::new() }
    }

    pub fn finalized(&self) -> BlockRef {
        self.finalized
    }

    pub fn get_entry(&self, key: BlockKey) -> Option<&Entry> {
        self.entries.get(&key)
    }

    pub fn find_block(&self, block: BlockRef) -> Option<&Arc<Block>> {
        Some(&self.get_entry(get_key(block))?.block)
    }

    pub fn is_regular_block_of(&self, block: BlockRef, producer: NodeId) -> bool {
        let header = self.find_block(block).map(|block| block.header());
        header.is_some_and(|header| !header.is_fallback() && producer == header.producer.into())
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    pub fn iter_children(&self, parent: BlockRef) -> impl Iterator<Item = &Entry> {
        let height = parent.height.next();
        let entries = self.entries.range((height, BlockId::ZERO)..).map(|(_, entry)| entry);
        entries
            .take_while(move |entry| entry.block.header().height == height)
            .filter(move |entry| entry.block.header().parent_id == parent.id)
    }

    /// Iterates over the children of `parent` in `slot` that are neither invalid nor fallback blocks.
    pub fn iter_regular_children(
        &self,
        parent: BlockRef,
        slot: Slot,
    ) -> impl Iterator<Item = &Entry> {
        self.iter_children(parent).filter(move |Entry { block, state, .. }| {
            block.header().slot == slot
                && !block.header().is_fallback()
                && *state != BlockState::Invalid
        })
    }

    /// Iterates over the block at `key` and its ancestors, as far as the tree holds them.
    pub fn iter_ancestors(&self, key: BlockKey) -> impl Iterator<Item = &Entry> {
        let get_parent = |entry: &&Entry| self.entries.get(&get_parent_key(&entry.block));
        std::iter::successors(self.entries.get(&key), get_parent)
    }

    pub fn get_branch(&self, tip: BlockRef) -> Branch<'_> {
        let entries: Vec<&Entry> = self.iter_ancestors(get_key(tip)).collect();
        match entries.last().map_or(get_key(tip), |entry| get_parent_key(&entry.block)) {
            base if base == get_key(self.finalized) => Branch::Complete(entries),
            base if base.0 > self.finalized.height => Branch::Missing(base),
            _ => Branch::Abandoned,
        }
    }

    pub fn find_executed(&self, block: BlockRef) -> Option<ExecutedBlock> {
        if block == self.finalized {
            return Some(ExecutedBlock { block, parent_id: None, epoch: None });
        }
        let entry = self.entries.get(&get_key(block))?;
        (entry.state == BlockState::Executed).then(|| ExecutedBlock {
            block: entry.block.to_ref(),
            parent_id: Some(entry.block.header().parent_id),
            epoch: Some(entry.block.header().epoch),
        })
    }

    /// Returns whether `block` is unfinalized and ends `epoch`, so that it has no child there.
    pub fn ends_epoch(&self, block: BlockRef, epoch: Epoch) -> bool {
        let header = self.find_block(block).map(|block| block.header());
        header.is_some_and(|header| header.node_change.is_some() && header.epoch == epoch)
    }

    pub fn is_executed(&self, block: BlockRef) -> bool {
        self.find_executed(block).is_some()
    }

    /// Returns whether `block` has failed replay.
    pub fn is_invalid(&self, block: BlockRef) -> bool {
        self.get_entry(get_key(block)).is_some_and(|entry| entry.state == BlockState::Invalid)
    }

    /// Returns whether `block` is absent and could still become final.
    pub fn is_new(&self, block: &Block) -> bool {
        let header = block.header();
        header.height > self.finalized.height
            && header.slot > self.finalized.slot
            && (header.height != self.finalized.height.next()
                || header.parent_id == self.finalized.id)
            && !self.entries.contains_key(&get_key(block.to_ref()))
    }

    pub fn insert_block(&mut self, block: Arc<Block>) {
        if self.is_new(&block) {
            let entry = Entry {
                block,
                state: BlockState::Received,
                voted_view: None,
                is_final: false,
                has_old_rules: false,
            };
            self.entries.insert(get_key(entry.block.to_ref()), entry);
        }
    }

    /// Sets the state of `block`. Returns `false` if finalization has abandoned it, in which case
    /// the executor has forgotten it too.
    pub fn set_state(&mut self, block: &Block, state: BlockState) -> bool {
        let is_live = matches!(self.get_branch(block.to_ref()), Branch::Complete(_));
        let entry = self.entries.get_mut(&get_key(block.to_ref())).filter(|_| is_live);
        entry.map(|entry| entry.state = state).is_some()
    }

    pub fn set_old_rules(&mut self, block: &Block, has_old_rules: bool) {
        self.entries
            .entry(get_key(block.to_ref()))
            .and_modify(|entry| entry.has_old_rules = has_old_rules);
    }

    pub fn has_old_rules(&self, block: BlockRef) -> bool {
        self.get_entry(get_key(block)).is_some_and(|entry| entry.has_old_rules)
    }

    /// Returns the blocks of the branch of `tip` that no vote has stored, lowest first.
    pub fn list_unstored_blocks(&self, tip: BlockRef) -> Vec<Arc<Block>> {
        let entries = self.iter_ancestors(get_key(tip)).filter(|entry| entry.voted_view.is_none());
        let mut blocks = Vec::from_iter(entries.map(|entry| entry.block.clone()));
        blocks.reverse();
        blocks
    }

    pub fn record_vote(&mut self, tip: BlockRef, view: View) {
        let mut key = get_key(tip);
        while let Some(entry) = self.entries.get_mut(&key) {
            entry.voted_view = Some(view);
            key = get_parent_key(&entry.block);
        }
    }

    /// Marks `final_block` and its ancestors, as far as the tree holds them.
    pub fn mark_final_blocks(&mut self, final_block: BlockRef) {
        let mut key = get_key(final_block);
        while let Some(entry) = self.entries.get_mut(&key) {
            entry.is_final = true;
            key = get_parent_key(&entry.block);
        }
    }

    /// Returns the heights of the held blocks that are marked as final.
    pub fn list_final_heights(&self) -> BTreeSet<Height> {
        self.entries.iter().filter(|(_, entry)| entry.is_final).map(|(key, _)| key.0).collect()
    }

    /// Removes and returns the blocks that satisfy `is_root`, with their descendants.
    pub fn remove_branches(&mut self, is_root: impl Fn(&Entry) -> bool) -> Vec<Entry> {
        let mut removed_keys = BTreeSet::new();
        let removed = self.entries.extract_if(.., |&key, entry| {
            (removed_keys.contains(&get_parent_key(&entry.block)) || is_root(entry))
                && removed_keys.insert(key)
        });
        removed.map(|(_, entry)| entry).collect()
    }

    /// Makes an executed child of the finalized block final, and removes the other forks.
    pub fn finalize_block(&mut self, block: &Block) {
        assert_eq!(get_parent_key(block), get_key(self.finalized), "parent must be finalized");
        assert!(self.is_executed(block.to_ref()), "{:?} must be executed", block.to_ref());
        self.set_finalized(block.to_ref());
    }

    /// Makes the block of a snapshot final. The executor forgets every executed block.
    pub fn skip_to_block(&mut self, block: BlockRef) {
        self.set_finalized(block);
        for entry in self.entries.values_mut().filter(|entry| entry.state == BlockState::Executed) {
            entry.state = BlockState::Received;
        }
    }

    fn set_finalized(&mut self, finalized: BlockRef) {
        self.entries.retain(|&(height, _), _| height > finalized.height);
        self.remove_branches(|entry| {
            let parent_key = get_parent_key(&entry.block);
            parent_key.0 <= finalized.height && parent_key != get_key(finalized)
        });
        self.finalized = finalized;
    }
}
