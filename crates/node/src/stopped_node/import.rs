//! Gives a node the blocks of another node's data directory, which it cannot use as its own.

use std::path::Path;

use hinterland_storage::{StateDirectory, Store, ignore_corruption, load_epochs, store_epochs};
use hinterland_types::NodeId;

use super::StoppedNode;
use crate::NodeError;

impl StoppedNode {
    /// Appends the later blocks of the log of `source_node` in `source_directory`. If those do not lead
    /// to the source's checkpoint, it also takes that. Returns the number of final blocks.
    pub fn import_blocks(
        mut self,
        source_directory: &Path,
        source_node: NodeId,
    ) -> Result<u64, NodeError> {
        let (source, contents) = Store::open(source_directory, self.chain.id(), source_node)?;
        let source_chain = load_epochs(source_directory, &self.chain.to_genesis())?;
        let chain = self.chain.import_epochs(&source_chain.list_epoch_proofs(source_chain.epoch()));
        let create_error = |cause| NodeError::ForeignBlocks {
            path: source_directory.into(),
            cause: Box::new(cause),
        };
        let chain = chain.map_err(create_error)?;
        store_epochs(&self.config.data_directory, &chain)?;

        let (source_log, store) = (source.create_reader(), &mut self.restored.store);
        let own_log = store.create_reader();
        let mut last = self.restored.executor.get_view().block();
        let (own_height, mut base, mut block_count) = (last.height, last.height, 0);
        while let Some(height) = source_log.find_next_height(base) {
            base = height;
            let Some(finalized) = ignore_corruption(source_log.read_finalized(height))? else {
                continue;
            };
            let header = finalized.proof.verify(&chain).map_err(create_error)?;
            let is_adjacent = height == last.height.next();
            if header.to_ref().excludes_block(last) || is_adjacent && header.parent_id != last.id {
                return Err(NodeError::ForeignBranch { path: source_directory.into(), height });
            }
            last = header.to_ref();
            block_count += u64::from(!own_log.has_height(height));
            store.append_finalized(&finalized)?;
        }
        let mut unfinalized = contents.unfinalized_blocks.iter();
        unfinalized.try_for_each(|block| store.append_block(block))?;
        store.sync()?;
        let state = self.config.get_state_directory();
        let name = state.path.file_name().expect("the state is a subdirectory");
        let source_state = StateDirectory { path: source_directory.join(name), ..state.clone() };
        state.copy_checkpoint(&source_state, own_log.get_contiguous_height(own_height).next())?;
        Ok(block_count)
    }
}
