//! Offline replay of an exported chain.

use std::io::{BufRead, Seek, SeekFrom};
use std::sync::mpsc;
use std::thread;

use hinterland_ledger::{ExecutionError, Finalization, InvalidBlock, Ledger};
use hinterland_types::{BlockRef, EpochRegistry, FinalityProof, Hash, Height, Release};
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
    Replay(ExecutionError),
    #[error("this program cannot replay it, because it lacks the rules of release {0}")]
    UnknownRules(Release),
}

impl From<ExecutionError> for BlockDefect {
    fn from(error: ExecutionError) -> Self {
        match error {
            ExecutionError::Invalid(InvalidBlock::UnknownRules { release }) => {
                Self::UnknownRules(release)
            }
            error => Self::Replay(error),
        }
    }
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
            while let Some(group) = read_verified_group(epochs, &mut records, MAX_GROUP_LENGTH)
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

/// The digest of an export's records up to `height`, whose links and signatures are verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VerifiedPrefix {
    height: Height,
    digest: Hash,
}

impl VerifiedPrefix {
    pub const EMPTY: Self = Self { height: Height(0), digest: Hash::ZERO };

    fn add_record(&mut self, record: &ExportRecord) {
        self.height = self.height.next();
        self.digest = Hash::of_value("hinterland/export-prefix", &(self.digest, record));
    }
}

/// Moves `records` from the first record to the one after the finalized block of `ledger`, and
/// checks that they are the chain which leads to that block. It checks the links and signatures of
/// all but those that `known_prefix` covers, and replays none.
pub fn verify_prefix(
    ledger: &Ledger,
    records: &mut (impl BufRead + Seek),
    known_prefix: VerifiedPrefix,
) -> Result<VerifiedPrefix, BadBlock> {
    let view = ledger.get_view();
    let BlockRef { height, id, .. } = view.block();
    let epochs = EpochRegistry::new(view.chain().clone());
    let start = (VerifiedPrefix::EMPTY, view.chain().to_genesis().genesis_block());
    let (mut prefix, mut parent) = start;
    let mut verify_records = || {
        let offset = records.stream_position()?;
        while prefix.height < known_prefix.height.min(height)
            && let Ok(Some(record)) = ExportRecord::read_from(records)
        {
            prefix.add_record(&record);
            parent = record.block.to_ref();
        }
        // Another export of the same chain can have other proofs, and so another digest.
        if prefix != known_prefix {
            (prefix, parent) = start;
            records.seek(SeekFrom::Start(offset))?;
        }
        while let length = MAX_GROUP_LENGTH.min((height.0 - prefix.height.0) as usize)
            && let Some(group) = read_verified_group(&epochs, records, length)
        {
            for record in group {
                let record = record?;
                record.check_parent(parent)?;
                prefix.add_record(&record);
                parent = record.block.to_ref();
            }
        }
        (parent.id == id).then_some(prefix).ok_or(ExportError::MissingBlock { height, id })
    };
    verify_records().map_err(|error| BadBlock {
        height: prefix.height.next().min(height),
        reason: Box::new(error.into()),
    })
}

/// Returns `None` at the end of `records`. A read error is the last item of its group.
fn read_verified_group(
    epochs: &EpochRegistry,
    records: &mut impl BufRead,
    max_length: usize,
) -> Option<Vec<ReadResult>> {
    let mut group = Vec::new();
    let mut byte_count = 0;
    while group.len() < max_length
        && byte_count < MAX_GROUP_BYTES
        && let Some(record) = ExportRecord::read_from(records).transpose()
    {
        byte_count += record.as_ref().map_or(MAX_GROUP_BYTES, |r| r.block.count_payload_bytes());
        let adds_epochs = record.as_ref().is_ok_and(ExportRecord::adds_epochs);
        group.push(record);
        if adds_epochs {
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
