use std::fs::File;
use std::io::{BufReader, BufWriter, Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use hinterland_api_types::FeedCursor;
use hinterland_reports::{
    AuditSummary, ExportError, ExportRecord, read_export_header, write_export_header,
};
use hinterland_types::{BlockRef, Chain, DateTime, EpochRegistry, Height, ProofError};

use super::replay::{replay_file, replay_from_checkpoint};
use crate::identity::load_chain;
use crate::session::SessionArgs;
use crate::terminal::{create_progress_bar, print_line};

/// An export leaves a slower node. A slow link looks the same, so this halves each time.
const INITIAL_MIN_BYTES_PER_S: f64 = 100_000.0;
const RATE_SAMPLES_PER_TIMEOUT: u32 = 6;

/// Exports the chain, and replays an export offline.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Appends the final blocks that the file lacks. It needs an auditor's key.
    ///
    /// Running the command again continues an interrupted or earlier export.
    Export {
        #[command(flatten)]
        session: SessionArgs,
        /// The export, which holds every member's trades
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Replays an export, and checks every certificate, signature and root.
    ///
    /// It needs no network. It names the first bad block and exits 1 if there is one.
    Replay {
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// Keeps the replayed state in this directory, and continues from it if it has one
        #[arg(long, value_name = "DIRECTORY")]
        checkpoint: Option<PathBuf>,
        /// The file from `hinterland audit export`
        #[arg(value_name = "FILE")]
        chain: PathBuf,
    },
}

pub fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Export { session, output } => export_chain(&session, &output),
        Command::Replay { genesis, checkpoint, chain: path } => {
            let chain = Arc::new(load_chain(&genesis)?);
            let AuditSummary { start_height, last_block, confirmation_count, trade_count } =
                match checkpoint {
                    Some(directory) => replay_from_checkpoint(&chain, &path, &directory)?,
                    None => replay_file(&chain, &path, |_| {})?,
                };
            let start = match start_height {
                Height(0) => String::new(),
                height => format!(" after the checkpoint at height {height}"),
            };
            print_line(format_args!(
                "valid: {confirmation_count} confirmations and {trade_count} final results{start} up to {}",
                describe_block(&chain, last_block)
            ))?;
            Ok(())
        }
    }
}

fn describe_block(chain: &Chain, BlockRef { height, slot, id }: BlockRef) -> String {
    format!("height {height}, {}, block_id {id}", DateTime(chain.get_slot_start(slot)))
}

fn export_chain(session: &SessionArgs, path: &Path) -> Result<()> {
    let session = session.open()?;
    session.require_auditor()?;
    let chain = &*session.chain;
    let (file, mut last_block) = open_export(&session.reader.chain(), path)
        .with_context(|| format!("cannot continue {}", path.display()))?;
    let start_height = last_block.height;
    let mut writer = BufWriter::new(&file);
    // A verified height keeps a node from ending the export early.
    let min_height = session.reader.get_verified_height();
    let progress_bar = create_progress_bar(min_height.0).with_message("blocks exported");
    let mut min_bytes_per_s = INITIAL_MIN_BYTES_PER_S;
    let result = session.try_nodes(|node| {
        // Only the reader may register an epoch, because it compares that with the trust file.
        let epochs = &EpochRegistry::new(session.reader.chain());
        let (mut sampled_at, mut sampled_length) = (Instant::now(), writer.stream_position()?);
        let from_height = last_block.height.next();
        let path = format!("/v1/chain?from_height={from_height}&min_height={min_height}");
        let mut records = session.download(node, &path)?;
        read_export_header(&mut records, chain)?;
        while let Some(record) = ExportRecord::read_from(&mut records)? {
            record.check_parent(last_block)?;
            record.verify_signatures(epochs)?;
            record.write_to(&mut writer)?;
            last_block = record.block.to_ref();
            progress_bar.set_position(last_block.height.0);
            let elapsed = sampled_at.elapsed();
            if elapsed > session.timeout / RATE_SAMPLES_PER_TIMEOUT
                && last_block.height < min_height
            {
                let length = writer.stream_position()?;
                let bytes_per_s = (length - sampled_length) as f64 / elapsed.as_secs_f64();
                if bytes_per_s < min_bytes_per_s {
                    min_bytes_per_s /= 2.0;
                    session.record_interruption();
                    bail!("the export arrives at only {bytes_per_s:.0} bytes/s");
                }
                (sampled_at, sampled_length) = (Instant::now(), length);
            }
        }
        ensure!(last_block.height >= min_height, "the export ends below height {min_height}");
        Ok(())
    });
    progress_bar.finish_and_clear();
    writer.flush()?;
    file.sync_all()?;
    result.with_context(|| {
        format!("{} is incomplete, and ends at height {}", path.display(), last_block.height)
    })?;
    let block_count = last_block.height.0 - start_height.0;
    // Otherwise the first appended block has proven that the chain contains the earlier ones.
    if block_count == 0 {
        let cursor =
            FeedCursor::for_block(&session.reader.chain(), last_block.height, Some(last_block.id));
        session.runtime.block_on(session.reader.verify_cursor(cursor)).with_context(|| {
            format!(
                "no node has the last block of {}, as after a restore of the network from an \
                 earlier backup",
                path.display()
            )
        })?;
    }
    print_line(format_args!(
        "appended {block_count} blocks up to {}",
        describe_block(chain, last_block)
    ))?;
    Ok(())
}

/// Opens or creates an export, positioned after its last whole record, and returns that block.
fn open_export(chain: &Chain, path: &Path) -> Result<(File, BlockRef)> {
    // The network may have abandoned the epochs of the file.
    let epochs = &EpochRegistry::new(Arc::new(chain.to_genesis()));
    let mut file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    ensure!(
        file.metadata()?.is_file(),
        "an export needs a regular file, which a later run continues"
    );
    file.try_lock().context("another export is writing to it")?;
    let zero_offset = find_trailing_zeros(&file)?;
    complete_header(&file, zero_offset, chain)?;
    let mut reader = BufReader::new(&file);
    let mut last_block = chain.genesis_block();
    read_export_header(&mut reader, chain)?;
    let length = loop {
        let length = reader.stream_position()?;
        let height = last_block.height.next();
        let record = match ExportRecord::read_from(&mut reader) {
            Ok(None) | Err(ExportError::Truncated) => break length,
            Ok(Some(record)) => record.check_parent(last_block).map(|()| record),
            Err(error) => Err(error),
        };
        // After a power loss, the part that was not synced can read as zeros.
        let may_be_torn = reader.stream_position()? > zero_offset;
        let record = record.and_then(|record| {
            if may_be_torn || record.adds_epochs() {
                record.verify_signatures(epochs)?;
            }
            Ok(record)
        });
        if may_be_torn && record.is_err() {
            break length;
        }
        let describe = || format!("the record of height {height} at byte {length} is damaged");
        let block = record.with_context(describe)?.block;
        last_block = block.to_ref();
        if let Err(ProofError::Abandoned { .. }) =
            chain.check_block(block.header().epoch, last_block)
        {
            bail!(
                "a restore of the network has abandoned its blocks from height {height}. Keep it as \
                 their record, and continue a copy of its first {length} bytes (`head -c {length}`), \
                 or export to a new file"
            );
        }
    };
    file.set_len(length)?;
    file.seek(SeekFrom::Start(length))?;
    Ok((file, last_block))
}

/// Writes the header if the bytes of `file` before `zero_offset` are a proper prefix of it.
fn complete_header(file: &File, zero_offset: u64, chain: &Chain) -> Result<()> {
    let mut header = Vec::new();
    write_export_header(&mut header, chain)?;
    if zero_offset < header.len() as u64 {
        let mut prefix = vec![0; zero_offset as usize];
        file.read_exact_at(&mut prefix, 0)?;
        if header.starts_with(&prefix) {
            file.write_all_at(&header, 0)?;
        }
    }
    Ok(())
}

/// Returns the offset from which `file` holds only zeros.
fn find_trailing_zeros(file: &File) -> Result<u64> {
    let mut buffer = [0; 64 * 1024];
    let mut end = file.metadata()?.len();
    while end > 0 {
        let start = end.saturating_sub(buffer.len() as u64);
        let bytes = &mut buffer[..(end - start) as usize];
        file.read_exact_at(bytes, start)?;
        if let Some(index) = bytes.iter().rposition(|&byte| byte != 0) {
            return Ok(start + index as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}
