//! Rebuilds the results and the proof of a final block from the block and its final descendant.

use std::iter::successors;

use hinterland_consensus::{ExecutionReport, Task, TaskOutput};
use hinterland_storage::{StorageError, ignore_corruption};

use super::StoppedNode;

impl StoppedNode {
    /// Stores the blocks of the gap at which the ledger ends as final ones, if the log has them without
    /// their finalizations. Returns whether it has stored any. The node must then be loaded again.
    pub(super) fn refinalize_blocks(&mut self) -> Result<bool, StorageError> {
        let restored = &mut self.restored;
        let (log, base) = (restored.store.create_reader(), restored.executor.get_view().block());
        let Some(height) = log.find_next_height(base.height) else { return Ok(false) };
        let Some(mut proof) = ignore_corruption(log.read_proof(height))? else { return Ok(false) };
        let find_block = |id| restored.contents.unfinalized_blocks.iter().find(|b| b.id() == id);
        let ancestors = successors(find_block(proof.header().parent_id), |child| {
            find_block(child.header().parent_id).filter(|_| child.header().parent_id != base.id)
        });
        let ancestors = Vec::from_iter(ancestors);
        proof.headers.extend(ancestors.iter().map(|block| block.header().clone()));
        if proof.header().parent_id != base.id || proof.verify(&self.chain).is_err() {
            return Ok(false);
        }
        let mut has_stored = false;
        for block in ancestors.into_iter().rev() {
            let Some(TaskOutput::Report(ExecutionReport::Replayed { result: Ok(()), .. })) =
                restored.executor.run_task(Task::Replay(block.clone()))
            else {
                break;
            };
            let output = restored.executor.run_task(Task::Finalize(proof.clone()));
            let Some(TaskOutput::Finalized(publication)) = output else { break };
            restored.store.append_finalized(&publication.finalized)?;
            proof.headers.pop();
            has_stored = true;
        }
        restored.store.sync()?;
        Ok(has_stored)
    }
}
