//! The tree of executed blocks above the finalized one.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::sync::Arc;

use hinterland_types::{
    Batch, BatchError, Block, BlockHeader, BlockId, BlockRef, BlockResults, Chain, Draft,
    IndexEntry, ProducerIndex, ResultTree, RulesVersion, SignedHeader, SigningKey, Slot,
    TradeIndex,
};

use crate::execution::{Execution, History, OutcomeSource, execute_block, reproduce_block};
use crate::parallel::{MIN_PARALLEL_SIZE, Parallelism};
use crate::state::State;
use crate::validation::{PayloadValidator, check_write_set, find_release_rules};
use crate::{ExecutionError, InvalidBlock, LedgerView};

/// The verification of a transaction takes as long as this many confirmations.
const WORK_PER_TRANSACTION: usize = 32;

/// What a producer decides about a block before it is executed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockTemplate {
    pub parent: BlockRef,
    pub slot: Slot,
    pub producer: ProducerIndex,
    pub attempt: u32,
    /// The leader's limit on `confirmation_count`. The first batch may exceed it.
    pub size_limit: u32,
}

pub struct Finalization {
    pub block: Arc<Block>,
    pub tree: Arc<ResultTree>,
    pub view: LedgerView,
    /// The index entries that the block adds.
    pub entries: Vec<IndexEntry>,
}

/// The finalized state and the states of the executed blocks that descend from it.
///
/// A clone shares them, so that another thread can execute a block for [`Ledger::merge_execution`].
/// It shares the index too, so only the original may finalize.
#[derive(Clone)]
pub struct Ledger {
    finalized: LedgerView,
    executed: BTreeMap<BlockId, (Arc<Block>, Arc<Execution>)>,
    /// The execution of the latest draft. Its parent is executed.
    draft: Option<Arc<Execution>>,
    build_version: RulesVersion,
    min_parallel_size: usize,
}

impl Ledger {
    /// Creates the ledger at genesis. `index` may already hold entries of later heights.
    pub fn new(chain: Arc<Chain>, index: Arc<dyn TradeIndex>) -> Self {
        let block = chain.genesis_block();
        let state = Arc::new(State::for_genesis(&chain));
        Self::from_view(LedgerView { chain, index, block, state })
    }

    pub(crate) fn from_view(finalized: LedgerView) -> Self {
        Self {
            finalized,
            executed: BTreeMap::new(),
            draft: None,
            build_version: RulesVersion::WITHOUT_RELEASE,
            min_parallel_size: MIN_PARALLEL_SIZE,
        }
    }

    /// Builds blocks as an earlier release did, for tests of the chains that it has stored.
    pub fn set_build_version(&mut self, rules_version: RulesVersion) {
        self.build_version = rules_version;
    }

    /// Sets the `confirmation_count` from which a block, or equal work on the state, uses several threads.
    pub fn set_min_parallel_size(&mut self, confirmation_count: usize) {
        self.min_parallel_size = confirmation_count;
    }

    /// Checks every rule, batch signature and root of `block`, whose producer signature the caller
    /// has verified. Replaying an executed block again succeeds at once.
    pub fn replay_block(&mut self, block: &Arc<Block>) -> Result<(), ExecutionError> {
        if self.is_executed(block.id()) {
            return Ok(());
        }
        let execution = match self.draft.take_if(|draft| draft.header == *block.header()) {
            Some(execution) => execution,
            None => {
                let (template, parent) = self.verify_payload(block)?;
                let source = OutcomeSource::Rules(self.get_history(template.parent.id));
                reproduce_block(
                    &self.finalized.chain,
                    parent,
                    &template,
                    block,
                    &source,
                    self.min_parallel_size,
                )?
                .into()
            }
        };
        self.executed.insert(block.id(), (block.clone(), execution));
        Ok(())
    }

    /// Checks every rule and batch signature of `draft`, and returns the header that it yields. The
    /// replay of a block with exactly that header then takes this execution.
    pub fn execute_draft(&mut self, draft: &Draft) -> Result<BlockHeader, ExecutionError> {
        let (template, parent) = self.verify_payload(draft.as_block())?;
        let (chain, batches) = (&self.finalized.chain, draft.as_block().batches());
        let rules_version = self.select_build_version(parent)?;
        let source = OutcomeSource::Rules(self.get_history(template.parent.id));
        let execution = execute_block(
            chain,
            parent,
            &template,
            rules_version,
            batches,
            &source,
            self.min_parallel_size,
        )?;
        Ok(self.draft.insert(execution.into()).header.clone())
    }

    /// Returns whether only the execution of its draft stands for the block.
    pub fn is_only_drafted(&self, block_id: BlockId) -> bool {
        !self.is_executed(block_id) && self.find_execution(block_id).is_some()
    }

    pub fn has_executed_draft(&self, block: &Block) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.header == *block.header())
    }

    /// Applies the write set of a block that is proven final, and checks it against both roots.
    /// If the block has been executed, that execution stands and `results` is ignored.
    pub fn apply_block(
        &mut self,
        block: &Arc<Block>,
        results: Arc<BlockResults>,
    ) -> Result<(), ExecutionError> {
        if self.is_executed(block.id()) {
            return Ok(());
        }
        let (template, parent) = self.validate_payload(block)?;
        let chain = &self.finalized.chain;
        let source = OutcomeSource::WriteSet(&results);
        let execution =
            reproduce_block(chain, parent, &template, block, &source, self.min_parallel_size)?;
        check_write_set(&results, execution.tree.results())?;
        self.executed.insert(block.id(), (block.clone(), execution.into()));
        Ok(())
    }

    /// Executes and signs a block of those `candidates` that are valid in it and fit, in order.
    pub fn build_block(
        &mut self,
        template: &BlockTemplate,
        candidates: &[Arc<Batch>],
        producer_key: &SigningKey,
    ) -> Result<Arc<Block>, ExecutionError> {
        let chain = &*self.finalized.chain;
        let (_, parent) = self.get_parent(template.parent.id)?;
        let mut validator = PayloadValidator::new(chain, parent, template.slot, template.producer)?;
        let are_all_valid = self.verify_batches(parent, candidates).is_ok();
        let rules_version = self.select_build_version(parent)?;
        let is_admitted = |batch: &&Arc<Batch>| {
            let size = validator.confirmation_count();
            (size == 0 || size + batch.trade_count() <= template.size_limit as usize)
                && (are_all_valid || batch.verify(chain, &parent.directory).is_ok())
                && batch.transaction().is_none_or(|transaction| {
                    parent
                        .check_action(
                            chain,
                            template.slot,
                            rules_version.get_rules(),
                            &transaction.action,
                        )
                        .is_ok()
                })
                && validator.admit_batch(batch).is_ok()
        };
        let batches: Vec<_> = candidates.iter().filter(is_admitted).cloned().collect();
        let source = OutcomeSource::Rules(self.get_history(template.parent.id));
        let execution = execute_block(
            chain,
            parent,
            template,
            rules_version,
            &batches,
            &source,
            self.min_parallel_size,
        )?;
        let header = execution.header.clone();
        let signed_header = SignedHeader { signature: chain.sign(producer_key, &header), header };
        let block =
            Block::new(signed_header, batches).expect("payload_root is that of the batches");
        let block = Arc::new(block);
        self.executed.insert(block.id(), (block.clone(), execution.into()));
        Ok(block)
    }

    /// Takes the execution of `block_id` from `clone`. Returns false if this ledger has discarded the
    /// parent, or finalized a child of it. The execution may then have read later index entries.
    pub fn merge_execution(&mut self, mut clone: Self, block_id: BlockId) -> bool {
        self.draft.take_if(|draft| draft.header.compute_id() == block_id);
        let entry = clone.executed.remove(&block_id);
        let entry = entry.filter(|(block, _)| self.is_executed(block.header().parent_id));
        entry.map(|entry| self.executed.insert(block_id, entry)).is_some()
    }

    /// Takes the draft that `clone` has executed, under the condition of [`Self::merge_execution`] and
    /// unless an epoch has started since.
    pub fn merge_draft(&mut self, clone: Self) {
        let is_same_chain = Arc::ptr_eq(&self.finalized.chain, &clone.finalized.chain);
        self.draft = clone.draft.filter(|d| is_same_chain && self.is_executed(d.header.parent_id));
    }

    /// Forgets an executed, unfinalized block, and its executed descendants if it has any.
    pub fn discard_block(&mut self, block_id: BlockId) {
        if self.executed.remove(&block_id).is_some() {
            self.discard_orphans();
        }
    }

    /// Finalizes an executed child of the finalized block and discards the other forks.
    pub fn finalize_block(&mut self, block_id: BlockId) -> Finalization {
        let (block, execution) =
            self.executed.remove(&block_id).expect("a block is executed before it is finalized");
        let header = block.header();
        assert_eq!(header.parent_id, self.finalized.block.id, "blocks are finalized in order");
        self.finalized.block = block.to_ref();
        self.finalized.state = execution.state.clone();
        let tree = execution.tree.clone();
        let entries = Arc::try_unwrap(execution)
            .map_or_else(|shared| shared.entries.added.clone(), |owned| owned.entries.added);
        let oldest_retained = self.finalized.get_oldest_retained();
        self.finalized.index.insert_entries(header.height, &entries, oldest_retained);
        self.discard_orphans();
        Finalization { block, tree, view: self.get_view(), entries }
    }

    /// Replaces the chain by `chain`, its extension, so that blocks of its later epochs can execute.
    pub fn set_chain(&mut self, chain: Arc<Chain>) {
        self.finalized.chain = chain;
        self.draft = None;
    }

    pub fn get_view(&self) -> LedgerView {
        self.finalized.clone()
    }

    /// Returns `None` unless the block is executed and not yet finalized.
    pub fn find_result_tree(&self, block_id: BlockId) -> Option<&Arc<ResultTree>> {
        self.executed.get(&block_id).map(|(_, execution)| &execution.tree)
    }

    /// Returns whether an executed, unfinalized block has an earlier rules version than producers use.
    pub fn has_old_rules(&self, block_id: BlockId) -> bool {
        let entry = self.executed.get(&block_id);
        entry.is_some_and(|(_, execution)| {
            execution.state.rules.version < RulesVersion::WITHOUT_RELEASE
        })
    }

    fn is_executed(&self, block_id: BlockId) -> bool {
        block_id == self.finalized.block.id || self.executed.contains_key(&block_id)
    }

    fn get_parent(&self, parent_id: BlockId) -> Result<(BlockRef, &State), ExecutionError> {
        match self.find_execution(parent_id) {
            Some(Execution { header, state, .. }) => {
                Ok((BlockRef { height: header.height, slot: header.slot, id: parent_id }, state))
            }
            None if parent_id == self.finalized.block.id => {
                Ok((self.finalized.block, &self.finalized.state))
            }
            None => Err(ExecutionError::UnknownParent { parent_id }),
        }
    }

    fn get_history(&self, parent_id: BlockId) -> History<'_> {
        let ancestors = iter::successors(self.find_execution(parent_id), |child| {
            self.find_execution(child.header.parent_id)
        });
        History { ancestors: ancestors.collect(), finalized: &self.finalized }
    }

    /// Also finds the draft, so that a producer can build a child before that block has arrived.
    fn find_execution(&self, block_id: BlockId) -> Option<&Execution> {
        let executed = self.executed.get(&block_id).map(|(_, execution)| &**execution);
        executed
            .or_else(|| self.draft.as_deref().filter(|draft| draft.header.compute_id() == block_id))
    }

    /// Admits every batch of `block`, and returns the block's template and its parent's state.
    fn validate_payload(&self, block: &Block) -> Result<(BlockTemplate, &State), ExecutionError> {
        let &BlockHeader { parent_id, slot, producer, attempt, .. } = block.header();
        let (parent, state) = self.get_parent(parent_id)?;
        let mut validator = PayloadValidator::new(&self.finalized.chain, state, slot, producer)?;
        block.batches().iter().try_for_each(|batch| validator.admit_batch(batch))?;
        Ok((BlockTemplate { parent, slot, producer, attempt, size_limit: u32::MAX }, state))
    }

    /// Like `validate_payload`, and also verifies the batches.
    fn verify_payload(&self, block: &Block) -> Result<(BlockTemplate, &State), ExecutionError> {
        let (template, parent) = self.validate_payload(block)?;
        self.verify_batches(parent, block.batches()).map_err(InvalidBlock::from)?;
        Ok((template, parent))
    }

    /// Verifies those of `batches` that were not verified on their arrival.
    fn verify_batches(&self, parent: &State, batches: &[Arc<Batch>]) -> Result<(), BatchError> {
        let (chain, directory) = (&*self.finalized.chain, &*parent.directory);
        let confirmation_count: usize = batches.iter().map(|batch| batch.trade_count()).sum();
        let batches = batches.iter().map(Arc::as_ref);
        let unverified = Vec::from_iter(batches.filter(|b| !b.is_verified(chain, directory)));
        let transaction_count = unverified.iter().filter(|b| b.transaction().is_some()).count();
        let work = confirmation_count + WORK_PER_TRANSACTION * transaction_count;
        let parallelism = Parallelism::for_work(work, self.min_parallel_size);
        // Larger groups of signatures are cheaper to verify.
        let group_length = unverified.len().div_ceil(parallelism.count_threads()).max(1);
        let verify_group = |group: &[&Batch]| Batch::verify_all(chain, directory, group.to_vec());
        parallelism.map_chunks(&unverified, group_length, verify_group).into_iter().collect()
    }

    fn select_build_version(&self, parent: &State) -> Result<RulesVersion, InvalidBlock> {
        let release_rules = find_release_rules(&self.finalized.chain, parent)?;
        Ok(release_rules.unwrap_or(self.build_version.max(parent.rules.version)))
    }

    /// Forgets the executed blocks that do not descend from the finalized block.
    fn discard_orphans(&mut self) {
        let mut blocks: Vec<_> = self.executed.values().map(|(block, _)| block).collect();
        blocks.sort_unstable_by_key(|block| block.header().height);
        let mut connected = BTreeSet::from([self.finalized.block.id]);
        for block in blocks {
            if connected.contains(&block.header().parent_id) {
                connected.insert(block.id());
            }
        }
        self.executed.retain(|block_id, _| connected.contains(block_id));
        self.draft.take_if(|draft| !connected.contains(&draft.header.parent_id));
    }
}
