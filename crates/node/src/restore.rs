//! Opens the data directory, and restores the epochs and the ledger from it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::{Executor, RestoreError, RestoredExecutor, restore_executor};
use hinterland_network::fetch_later_epochs;
use hinterland_storage::{
    CheckpointWriter, StorageError, Store, StoreContents, StoreReader, load_epochs,
    read_last_epoch, rebuild_epoch_proof, store_epochs,
};
use hinterland_types::{
    Block, Chain, Epoch, FinalityProof, NodeKeys, ProofError, Role, SafetyRecord,
};
use tokio::runtime::Handle;

use crate::epoch_files::{abandons_epochs, load_floor};
use crate::epochs::AddressRotation;
use crate::execution::StopSignal;
use crate::history::DiskHistory;
use crate::{NodeConfig, NodeError};

const EPOCH_QUERY_INTERVAL: Duration = Duration::from_millis(100);

/// The state that the data directory holds.
pub(crate) struct Restored {
    /// In the latest epoch that the stored data needs or the stored proofs show.
    pub chain: Arc<Chain>,
    pub keys: NodeKeys,
    pub store: Store,
    pub contents: StoreContents,
    pub executor: Executor,
    pub checkpoints: CheckpointWriter,
    pub finalized: Option<FinalityProof>,
}

/// Returns `None` if `stop` interrupts it.
pub(crate) fn restore_ledger(
    config: &NodeConfig,
    chain: &Arc<Chain>,
    keys: NodeKeys,
    runtime: &Handle,
    stop: &StopSignal,
) -> Result<Option<Restored>, NodeError> {
    let mut stored_epoch = chain.epoch();
    let is_abandoning = abandons_epochs(config);
    let mut chain = Arc::new(if is_abandoning {
        load_epochs(&config.data_directory, chain)?
    } else {
        load_floor(config, chain)?
    });
    let state = config.get_state_directory();
    let checkpoint_epoch = state.inspect_checkpoints(&chain)?;
    let (mut store, mut contents) = Store::open(&config.data_directory, chain.id(), config.node)?;
    store.set_segment_length(config.history.segment_bytes);
    let reader = store.create_reader();
    let block_epoch = checkpoint_epoch.max(read_last_epoch(&reader)?);
    if is_abandoning {
        chain = abandon_epochs(config, &chain, block_epoch, &mut store, &mut contents)?.into();
        stored_epoch = chain.epoch();
    }
    let voting_epoch = contents.safety_record.as_ref().map(SafetyRecord::get_epoch);
    let epoch = block_epoch.max(voting_epoch.unwrap_or(Epoch(0)));
    let Some(chain) = recover_epochs(&chain, epoch, &reader, runtime, stop)? else {
        return Ok(None);
    };
    contents.unfinalized_blocks.retain(|block| block.header().epoch <= chain.epoch());
    let keys = config.get_key_files().find_keys(&chain).unwrap_or(keys);
    let history = DiskHistory::new(reader, state);
    let is_stopping = || stop.wait_timeout(Duration::ZERO);
    let restored = restore_executor(&history, &chain, keys.producer_key.clone(), is_stopping)
        .map_err(convert_restore_error)?;
    let Some(RestoredExecutor {
        executor,
        finalized,
        checkpoint_writer: checkpoints,
        checkpoint_height,
    }) = restored
    else {
        return Ok(None);
    };
    if let Some(proof) = finalized.as_ref().filter(|proof| proof.get_epoch() < chain.epoch())
        && let Err(ProofError::AfterEpochEnd { .. }) = proof.verify(&chain)
    {
        return Err(NodeError::Fork { height: proof.header().height });
    }
    if let Some(proof) = finalized.as_ref().filter(|proof| proof.get_epoch() == chain.epoch())
        && lacks_descendants(proof, &contents.unfinalized_blocks)
    {
        tracing::warn!(
            certified_height = %proof.certificate.block().height,
            "the last finality proof names a later block that data_directory lacks; in a restore of \
             the whole network, use this backup only if another reaches certified_height"
        );
    }
    if chain.epoch() > stored_epoch {
        tracing::warn!(%stored_epoch, epoch = %chain.epoch(), "data_directory lacked epoch proofs");
        store_epochs(&config.data_directory, &chain)?;
    }
    if contents.safety_record.is_none() && chain.iter_node_ids(Role::Validator).eq([config.node]) {
        tracing::warn!("the only validator has no safety record, and waits for a later epoch");
    }
    // The node may have stopped between the checkpoint of a snapshot and its block.
    store.raise_greatest_height(checkpoint_height);
    tracing::info!(
        node = %config.node,
        %checkpoint_height,
        finalized_height = %executor.get_view().block().height,
        has_safety_record = contents.safety_record.is_some(),
        fault = config.fault.map(tracing::field::display),
        "restored the ledger"
    );
    Ok(Some(Restored { chain, keys, store, contents, executor, checkpoints, finalized }))
}

/// Returns whether `proof` names a block above its own that is not stored.
fn lacks_descendants(proof: &FinalityProof, stored_blocks: &[Arc<Block>]) -> bool {
    let stored_ids = BTreeSet::from_iter(stored_blocks.iter().map(|block| block.id()));
    let own_id = proof.header().compute_id();
    let ids = proof.headers.iter().map(|header| header.compute_id());
    ids.chain([proof.certificate.block().id]).any(|id| id != own_id && !stored_ids.contains(&id))
}

/// Removes the proofs and the safety record of the epochs that start above the stored blocks, whose last is
/// of `block_epoch`. A node stores a proof before the blocks up to it, which no backup may hold.
fn abandon_epochs(
    config: &NodeConfig,
    chain: &Chain,
    block_epoch: Epoch,
    store: &mut Store,
    contents: &mut StoreContents,
) -> Result<Chain, StorageError> {
    let height = store.create_reader().get_greatest_height();
    let is_reached =
        |chain: &Chain| chain.epoch() <= block_epoch || chain.start_block().height <= height;
    let reached = chain.iter_epochs().take_while(is_reached).last().expect("epoch 0 is reached");
    if reached.epoch() < chain.epoch() {
        tracing::warn!(epoch = %reached.epoch(), %height, "abandoning the later epochs");
        if let Some(record) = &mut contents.safety_record
            && record.get_epoch() > reached.epoch()
        {
            *record = SafetyRecord::for_genesis(&reached);
            store.append_safety_record(record)?;
            store.sync()?;
        }
        store_epochs(&config.data_directory, &reached)?;
    }
    Ok(reached)
}

/// A checkpoint beyond the end of its epoch shows a fork, as such a block does.
fn convert_restore_error(error: RestoreError<StorageError>) -> NodeError {
    if let RestoreError::Store(StorageError::UnverifiableCheckpoint { cause, .. }) = &error
        && let ProofError::AfterEpochEnd { last_height, .. } = **cause
    {
        return NodeError::Fork { height: last_height };
    }
    error.into()
}

/// Returns `chain` in `epoch` or a later one. The proofs that the file `epochs` has lost come from
/// the log, or else from other nodes. Returns `None` if `stop` interrupts it.
fn recover_epochs(
    chain: &Chain,
    epoch: Epoch,
    log: &StoreReader,
    runtime: &Handle,
    stop: &StopSignal,
) -> Result<Option<Arc<Chain>>, StorageError> {
    let mut chain = chain.clone();
    let mut addresses = AddressRotation::default();
    while chain.epoch() < epoch {
        let ended_epoch = chain.epoch();
        tracing::warn!(epoch = %ended_epoch, "recovering the lost proof that ends an epoch");
        let proof = rebuild_epoch_proof(log, ended_epoch)?.map(Arc::new);
        chain = proof.and_then(|proof| chain.with_epoch(&proof).ok()).unwrap_or(chain);
        while chain.epoch() == ended_epoch {
            if stop.wait_timeout(EPOCH_QUERY_INTERVAL) {
                return Ok(None);
            }
            chain = runtime.block_on(fetch_later_epochs(&addresses.select_address(&chain), chain));
        }
    }
    Ok(Some(Arc::new(chain)))
}

#[cfg(test)]
mod tests {
    use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
    use hinterland_types::testing::Fixture;
    use hinterland_types::{NodeId, ProducerIndex, Slot};

    use super::*;

    #[test]
    fn proof_lacks_a_final_or_certified_descendant_unless_that_is_stored() {
        let fixture = Fixture::default();
        let mut ledger = Ledger::new(fixture.chain.clone(), Arc::new(MemoryIndex::default()));
        let producer = ProducerIndex(0);
        let key = fixture.node_keys[&NodeId::from(producer)].producer_key.as_ref().unwrap();
        let mut parent = fixture.chain.genesis_block();
        let [block, child] = [1, 2].map(Slot).map(|slot| {
            let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 0 };
            let block = ledger.build_block(&template, &[], key).unwrap();
            parent = block.to_ref();
            block
        });
        let mut with_certified_child = fixture.prove_finality(&block);
        assert!(!lacks_descendants(&with_certified_child, &[]));
        with_certified_child.certificate.data.block = child.to_ref();
        let mut with_final_child = fixture.prove_finality(&child);
        with_final_child.headers.push(block.header().clone());
        for proof in [with_certified_child, with_final_child] {
            assert!(lacks_descendants(&proof, &[]));
            assert!(!lacks_descendants(&proof, std::slice::from_ref(&child)));
        }
    }
}
