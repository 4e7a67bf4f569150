//! Block execution, which a driver runs apart from the protocol so that it delays no timer.

use std::sync::Arc;

use hinterland_ledger::{BlockTemplate, ExecutionError, Ledger, LedgerView};
use hinterland_types::{
    Batch, Block, BlockHeader, BlockId, Chain, Draft, FinalityProof, FinalizedBlock, IndexEntry,
    ResultTree, SigningKey,
};

use crate::history::import_chunk_answer;
use crate::snapshot::Import;
use crate::{
    Event, ImportOutput, ImportTask, SnapshotPart, SnapshotRequest, SnapshotStore, SyncedBlock,
};

#[derive(Debug, Clone)]
pub enum Task {
    /// Checks a block against every rule.
    Replay(Arc<Block>),
    /// Executes the draft of a block, so that the replay of that block need not.
    ExecuteDraft(Draft),
    /// Applies the write set of a block that is proven final. `held_block` is that block, if the node
    /// has it already.
    Apply {
        synced: Arc<SyncedBlock>,
        held_block: Option<Arc<Block>>,
        /// See [`Task::is_background`].
        is_background: bool,
    },
    Build {
        template: BlockTemplate,
        candidates: Vec<Arc<Batch>>,
    },
    /// Forgets an executed block.
    Discard(BlockId),
    /// Finalizes the executed block that the proof ends in.
    Finalize(FinalityProof),
    SetProducerKey(SigningKey),
    /// Precedes every block of the epoch of the chain.
    EnterEpoch(Arc<Chain>),
}

impl Task {
    /// Returns whether the task executes batches that may never be final, or is a background task. The driver runs it on a
    /// [fork](Executor::fork), beside the later tasks, so that no fallback block waits for it.
    pub fn is_concurrent(&self) -> bool {
        match self {
            Self::Replay(block) => !block.batches().is_empty(),
            Self::Build { candidates, .. } => !candidates.is_empty(),
            Self::ExecuteDraft(_) => true,
            _ => self.is_background(),
        }
    }

    /// Returns whether the chain advances without the task. It then takes one thread at low priority, so
    /// that a node which catches up leaves a shared machine to the nodes that vote.
    pub fn is_background(&self) -> bool {
        matches!(self, Self::Apply { is_background: true, .. })
    }
}

#[derive(Debug, Clone)]
pub enum ExecutionReport {
    /// `has_old_rules` is set if the block is valid under a rules version before the latest.
    Replayed {
        block: Arc<Block>,
        result: Result<(), ExecutionError>,
        has_old_rules: bool,
        /// Whether the replay has only taken the execution of the block's draft.
        has_taken_draft: bool,
    },
    /// The header is that of the block that an honest producer builds from `draft`.
    DraftExecuted {
        draft: Draft,
        result: Result<Box<BlockHeader>, ExecutionError>,
    },
    Applied {
        block: Arc<Block>,
        result: Result<(), ExecutionError>,
    },
    /// The block of a [`Task::Apply`] does not decode.
    Undecodable {
        reason: String,
    },
    Built {
        template: BlockTemplate,
        result: Result<Arc<Block>, ExecutionError>,
        /// Whether the parent was only a draft. The block then still has to be replayed.
        is_on_draft: bool,
    },
}

impl ExecutionReport {
    /// Returns the header of the block whose rules the task has checked, in a replay or in its draft.
    pub fn find_replayed_header(&self) -> Option<&BlockHeader> {
        match self {
            Self::Replayed { block, has_taken_draft: false, .. } => Some(block.header()),
            Self::DraftExecuted { result, .. } => result.as_deref().ok(),
            _ => None,
        }
    }

    pub fn is_fallback_build(&self) -> bool {
        matches!(self, Self::Built { template, .. } if template.attempt == BlockHeader::FALLBACK_ATTEMPT)
    }
}

/// A final block with what readers need.
#[derive(Clone)]
pub struct Publication {
    pub finalized: FinalizedBlock,
    pub tree: Arc<ResultTree>,
    pub view: LedgerView,
    /// The index entries that the block adds to the previous publication.
    pub entries: Vec<IndexEntry>,
}

impl Publication {
    /// Returns the event that reports this block as durable and readable.
    pub fn create_event(&self) -> Event {
        Event::Published {
            height: self.view.block().height,
            directory: self.view.directory().clone(),
        }
    }
}

pub enum TaskOutput {
    /// To be delivered as [`Event::Executed`].
    Report(ExecutionReport),
    /// To be stored, synced, shown to readers and reported as [`Event::Published`].
    Finalized(Box<Publication>),
}

pub struct Executor {
    ledger: Ledger,
    producer_key: Option<SigningKey>,
    import: Option<Import>,
}

impl Executor {
    pub fn new(ledger: Ledger, producer_key: Option<SigningKey>) -> Self {
        Self { ledger, producer_key, import: None }
    }

    pub fn get_view(&self) -> LedgerView {
        self.ledger.get_view()
    }

    /// See [`Ledger::set_min_parallel_size`]. The installation of a snapshot resets it.
    pub fn set_min_parallel_size(&mut self, confirmation_count: usize) {
        self.ledger.set_min_parallel_size(confirmation_count);
    }

    /// Returns an executor of the current state, for one task that [`Task::is_concurrent`].
    pub fn fork(&self) -> Self {
        Self::new(self.ledger.clone(), self.producer_key.clone())
    }

    /// Keeps the block that `fork` has executed, and returns `report` for delivery. A build fails if
    /// its parent has been superseded in the meantime.
    pub fn merge_fork(&mut self, fork: Self, mut report: ExecutionReport) -> ExecutionReport {
        match &mut report {
            ExecutionReport::Replayed { block, .. } | ExecutionReport::Applied { block, .. } => {
                self.ledger.merge_execution(fork.ledger, block.id());
            }
            ExecutionReport::DraftExecuted { .. } => self.ledger.merge_draft(fork.ledger),
            ExecutionReport::Built { template, result, is_on_draft: false } => {
                if result.as_ref().is_ok_and(|b| !self.ledger.merge_execution(fork.ledger, b.id()))
                {
                    *result = Err(ExecutionError::UnknownParent { parent_id: template.parent.id });
                }
            }
            ExecutionReport::Built { .. } | ExecutionReport::Undecodable { .. } => {}
        }
        report
    }

    /// Returns the results of the block that `report` says is ready for votes.
    pub fn find_result_tree(&self, report: &ExecutionReport) -> Option<&Arc<ResultTree>> {
        match report {
            ExecutionReport::Replayed { block, result: Ok(()), .. }
            | ExecutionReport::Built { result: Ok(block), .. } => {
                self.ledger.find_result_tree(block.id())
            }
            _ => None,
        }
    }

    /// Applies the next final block from the node's own store, before the protocol starts.
    pub fn restore_block(&mut self, stored: FinalizedBlock) -> Result<Publication, ExecutionError> {
        self.ledger.apply_block(&stored.block, stored.results)?;
        Ok(self.finalize_block(stored.proof))
    }

    pub fn run_task(&mut self, task: Task) -> Option<TaskOutput> {
        if task.is_background() {
            self.ledger.set_min_parallel_size(usize::MAX);
        }
        let report = match task {
            Task::Replay(block) => {
                let has_taken_draft = self.ledger.has_executed_draft(&block);
                let result = self.ledger.replay_block(&block);
                let has_old_rules = self.ledger.has_old_rules(block.id());
                ExecutionReport::Replayed { block, result, has_old_rules, has_taken_draft }
            }
            Task::ExecuteDraft(draft) => {
                let result = self.ledger.execute_draft(&draft).map(Box::new);
                ExecutionReport::DraftExecuted { draft, result }
            }
            Task::Apply { synced, held_block, .. } => match synced.decode(held_block) {
                Ok(FinalizedBlock { block, results, .. }) => {
                    let result = self.ledger.apply_block(&block, results);
                    ExecutionReport::Applied { block, result }
                }
                Err(error) => ExecutionReport::Undecodable { reason: error.to_string() },
            },
            Task::Build { template, candidates } => {
                let key = self.producer_key.as_ref().expect("only a producer builds blocks");
                let is_on_draft = self.ledger.is_only_drafted(template.parent.id);
                let ledger = if is_on_draft { &mut self.ledger.clone() } else { &mut self.ledger };
                let result = ledger.build_block(&template, &candidates, key);
                ExecutionReport::Built { template, result, is_on_draft }
            }
            Task::Discard(block_id) => {
                self.ledger.discard_block(block_id);
                return None;
            }
            Task::SetProducerKey(key) => {
                self.producer_key = Some(key);
                return None;
            }
            Task::EnterEpoch(chain) => {
                self.ledger.set_chain(chain);
                return None;
            }
            Task::Finalize(proof) => {
                return Some(TaskOutput::Finalized(Box::new(self.finalize_block(proof))));
            }
        };
        Some(TaskOutput::Report(report))
    }

    /// Fails only if `store` does.
    pub fn run_import<S: SnapshotStore>(
        &mut self,
        task: ImportTask,
        store: &mut S,
    ) -> Result<Option<ImportOutput>, S::Error> {
        let (request, part) = match task {
            ImportTask::Verify(request, part) => (request, part),
            ImportTask::Install => {
                let import = self.import.take().expect("a manifest precedes the installation");
                let chain = self.get_view().chain().clone();
                let publication;
                (self.ledger, publication) = import.finish(store.build_index()?);
                // An epoch may have started during the import.
                self.ledger.set_chain(chain);
                return Ok(Some(ImportOutput::Installed(Box::new(publication))));
            }
            ImportTask::Discard => {
                self.import = None;
                return store.discard_import().map(|()| None);
            }
        };
        let result = match &*part {
            SnapshotPart::Manifest { finalized, manifest } => {
                self.run_import(ImportTask::Discard, store)?;
                match Import::start(self.get_view().chain(), finalized, manifest) {
                    Ok(import) => {
                        store.start_import(finalized.block.header().height)?;
                        Ok(self.import.insert(import).list_next_chunk_ids())
                    }
                    Err(error) => Err(error),
                }
            }
            SnapshotPart::Chunk(bytes) => {
                let import = self.import.as_mut().expect("a manifest precedes its chunks");
                let SnapshotRequest::Chunk { chunk_id, .. } = request else {
                    unreachable!("a chunk is verified only if it was requested")
                };
                match import_chunk_answer(&mut import.importer, chunk_id, bytes) {
                    Ok(chunks) => {
                        store.store_chunks(chunks)?;
                        Ok(import.list_next_chunk_ids())
                    }
                    Err(error) => Err(error.into()),
                }
            }
        };
        Ok(Some(ImportOutput::Verified(request, result)))
    }

    fn finalize_block(&mut self, proof: FinalityProof) -> Publication {
        let finalization = self.ledger.finalize_block(proof.header().compute_id());
        let results = finalization.tree.results().clone();
        Publication {
            finalized: FinalizedBlock { block: finalization.block, results, proof },
            tree: finalization.tree,
            view: finalization.view,
            entries: finalization.entries,
        }
    }
}
