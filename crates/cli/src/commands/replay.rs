//! Replays an export from genesis, or from the checkpoint of an earlier replay.

use std::fs::File;
use std::io::BufReader;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use hinterland_ledger::{Finalization, Ledger};
use hinterland_provisioning::files::{create_private_directory, read_json, replace_json};
use hinterland_reports::{
    AuditSummary, VerifiedPrefix, read_export_header, replay_chain, verify_prefix,
};
use hinterland_storage::{
    RestoredState, StateDirectory, create_trade_index, load_epochs, store_epochs,
};
use hinterland_trust::{TrustedBlock, read_trust_state};
use hinterland_types::{BlockRef, Chain, FinalityProof};

use crate::terminal::create_progress_bar;

/// An interrupted replay repeats at most this many blocks.
const CHECKPOINT_INTERVAL: NonZeroU32 = NonZeroU32::new(10_000).unwrap();

/// Replays the export at `path` from genesis. `visit_state` sees the ledger there and after each
/// block. The trade index is on disk, so that memory stays bounded.
pub fn replay_file(
    chain: &Arc<Chain>,
    path: &Path,
    mut visit_state: impl FnMut(&mut Ledger),
) -> Result<AuditSummary> {
    let index_directory = tempfile::tempdir()?;
    let (index, index_failure) = create_trade_index(index_directory.path())?;
    let mut ledger = Ledger::new(chain.clone(), index);
    visit_state(&mut ledger);
    continue_replay(&mut ledger, path, None, |ledger, _, _| {
        visit_state(ledger);
        index_failure.take_error().map_or(Ok(()), |error| Err(error.into()))
    })
}

/// Replays the blocks after the checkpoint in `directory`, if it has one, and moves that checkpoint
/// to the last valid block.
pub fn replay_from_checkpoint(
    chain: &Chain,
    path: &Path,
    directory: &Path,
) -> Result<AuditSummary> {
    // A node's data directory is not taken for a checkpoint, since the node may not have replayed it.
    let directory = &directory.join("replay");
    create_private_directory(directory)?;
    let state =
        StateDirectory { path: directory.join("state"), checkpoint_interval: CHECKPOINT_INTERVAL };
    let chain = Arc::new(load_epochs(directory, chain)?);
    let RestoredState { mut ledger, mut writer, .. } = state.restore_without_log(&chain)?;
    // A replay learns of epochs ahead of its block, and a restore may have abandoned those since.
    // A change comes with the last block of its epoch, and a restore with the block after its start.
    let block = ledger.get_view().block();
    let reached = chain.iter_epochs().rfind(|chain| {
        let is_change = chain.start_proof().is_some_and(|proof| proof.as_restore().is_none());
        chain.start_block().height < block.height || (is_change && chain.start_block() == block)
    });
    let chain = Arc::new(reached.unwrap_or_else(|| chain.to_genesis()));
    ledger.set_chain(chain.clone());
    let mut stored_epoch = chain.epoch();
    let mut last_proof = None;
    let prefix_path = directory.join("verified-prefix.json");
    let result = continue_replay(
        &mut ledger,
        path,
        Some(&prefix_path),
        |_, Finalization { view, entries, .. }, proof| {
            if view.chain().epoch() > stored_epoch {
                store_epochs(directory, view.chain())?;
                stored_epoch = view.chain().epoch();
            }
            last_proof = None;
            writer.append_block(&view, &proof, &entries)?;
            last_proof = Some(proof);
            Ok(())
        },
    );
    last_proof.map(|proof| writer.write_checkpoint(&proof)).transpose()?;
    result
}

fn continue_replay(
    ledger: &mut Ledger,
    path: &Path,
    prefix_path: Option<&Path>,
    mut visit_block: impl FnMut(&mut Ledger, Finalization, FinalityProof) -> Result<()>,
) -> Result<AuditSummary> {
    let view = ledger.get_view();
    let trust = read_trust_state(&Arc::new(view.chain().to_genesis()))?;
    let epoch =
        view.chain().iter_epochs().rfind(|chain| chain.start_block().height < view.block().height);
    if let Some(epoch) = epoch.map(|chain| chain.epoch()) {
        let BlockRef { height, slot, id } = view.block();
        let result =
            trust.check_proven_block(view.chain(), TrustedBlock { epoch, height, slot, id });
        result
            .context("the checkpoint contradicts the trust file; use a new checkpoint directory")?;
    }
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let progress_bar = create_progress_bar(file.metadata()?.len()).with_message("bytes replayed");
    let mut reader = BufReader::new(progress_bar.wrap_read(file));
    read_export_header(&mut reader, ledger.get_view().chain())
        .with_context(|| path.display().to_string())?;
    if let Some(prefix_path) = prefix_path {
        // The file only saves work, so a missing or damaged one is no error.
        let known_prefix = read_json(prefix_path).unwrap_or(VerifiedPrefix::EMPTY);
        replace_json(prefix_path, &verify_prefix(ledger, &mut reader, known_prefix)?)?;
    }
    let result = replay_chain(ledger, reader, |ledger, finalization, proof| {
        let header = proof.header();
        trust.check_proven_block(finalization.view.chain(), header.into()).with_context(|| {
            format!("the export's block at height {} contradicts the trust file", header.height)
        })?;
        visit_block(ledger, finalization, proof)
    });
    progress_bar.finish_and_clear();
    result
}
