//! Offline replay of an exported chain.

use std::io::BufRead;
use std::sync::mpsc;
use std::thread;

use hinterland_ledger::{ExecutionError, Finalization, Ledger};
use hinterland_types::{BlockRef, EpochRegistry, FinalityProof, Height};
use rayon::prelude::*;

use crate::{ExportError, ExportRecord};

/// The certificates of a group of records are verified in parallel, while the previous group
/// is replayed.
const MAX_GROUP_LENGTH: usize = 64;
const MAX_GROUP_BYTES: usize = 4 * 1024 * 1024;

type ReadResult = Result<ExportRecord, ExportError>;

#[derive(Debug, thiserror::Error)]
#[error("the first bad block is at height {height}: {reason}")]
pub struct BadBlock {
    pub height: Height,
    pub reason: Box<BlockDefect>,
}

#[derive(Debug, thiserror::Error)]
pub enum BlockDefect {
    #[error(transparent)]
    Record(#[from] ExportError),
    #[error("it is certified and fails replay: {0}")]
    Replay(#[from] ExecutionError),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AuditSummary {
    /// The counts cover the blocks above this height.
    pub start_height: Height,
    pub last_block: BlockRef,
    pub confirmation_count: u64,
    pub trade_count: u64,
}

/// Checks every certificate, signature, rule and root of `records`, which follow the finalized
/// block of `ledger`. `visit_block` follows each block.
pub fn replay_chain<E: From<BadBlock>>(
    ledger: &mut Ledger,
    mut records: impl BufRead + Send,
    mut visit_block: impl FnMut(&mut Ledger, Finalization, FinalityProof) -> Result<(), E>,
) -> Result<AuditSummary, E> {
    let view = ledger.get_view();
    let mut summary = AuditSummary {
        start_height: view.block().height,
        last_block: view.block(),
        confirmation_count: 0,
        trade_count: 0,
    };
    let epochs = &EpochRegistry::new(view.chain().clone());
    thread::scope(|scope| {
        let (sender, groups) = mpsc::sync_channel(1);
        scope.spawn(move || {
            while let Some(group) = read_verified_group(epochs, &mut records)
                && sender.send(group).is_ok()
            {}
        });
        for record in groups.into_iter().flatten() {
            let height = summary.last_block.height.next();
            ledger.set_chain(epochs.get_chain());
            let replayed = replay_record(ledger, &mut summary, record);
            let (finalization, proof) =
                replayed.map_err(|reason| BadBlock { height, reason: reason.into() })?;
            visit_block(ledger, finalization, proof)?;
        }
        Ok(summary)
    })
}

/// Returns `None` at the end of `records`. A read error is the last item of its group.
fn read_verified_group(
    epochs: &EpochRegistry,
    records: &mut impl BufRead,
) -> Option<Vec<ReadResult>> {
    let mut group = Vec::new();
    let mut byte_count = 0;
    while group.len() < MAX_GROUP_LENGTH
        && byte_count < MAX_GROUP_BYTES
        && let Some(record) = ExportRecord::read_from(records).transpose()
    {
        byte_count += record.as_ref().map_or(MAX_GROUP_BYTES, |r| r.block.count_payload_bytes());
        // The records after the last of an epoch verify under the next one.
        let ends_epoch = record.as_ref().is_ok_and(|r| r.block.header().node_change.is_some());
        group.push(record);
        if ends_epoch {
            break;
        }
    }
    let verify = |record: ExportRecord| record.verify_signatures(epochs).map(|()| record);
    (!group.is_empty()).then(|| group.into_par_iter().map(|read| read.and_then(verify)).collect())
}

fn replay_record(
    ledger: &mut Ledger,
    summary: &mut AuditSummary,
    record: ReadResult,
) -> Result<(Finalization, FinalityProof), BlockDefect> {
    let record = record?;
    record.check_parent(summary.last_block)?;
    ledger.replay_block(&record.block)?;
    summary.last_block = record.block.to_ref();
    summary.confirmation_count += u64::from(record.block.header().confirmation_count);
    summary.trade_count += u64::from(record.block.header().trade_count);
    Ok((ledger.finalize_block(record.block.id()), record.proof))
}
