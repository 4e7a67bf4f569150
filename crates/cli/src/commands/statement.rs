use std::collections::HashSet;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use hinterland_client::{ReadError, SettlementError, SettlementQuery};
use hinterland_provisioning::output_file::OutputTarget;
use hinterland_reports::{LocalDay, StatementFormat, StatementScope, StatementWriter};
use hinterland_types::{Height, Name};
use tempfile::SpooledTempFile;

use super::UsageError;
use crate::session::SessionArgs;
use crate::terminal::open_standard_output;

/// Unverified trades wait in memory up to this size, which holds about 2.5 million, and then in
/// a temporary file.
const MAX_BUFFERED_BYTES: usize = 256 << 20;

/// Writes a member's settled trades, cancellations, net positions and cash for one delivery day.
///
/// It writes nothing until it has proven that no trade is false or missing.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    session: SessionArgs,
    /// The delivery day, such as 2030-01-31
    #[arg(long, value_name = "DATE")]
    day: String,
    /// The IANA time zone of the day, such as Europe/Berlin
    #[arg(long, value_name = "NAME")]
    time_zone: String,
    /// The last block that the statement covers [default: the latest]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    height: Option<u64>,
    /// csv or json
    #[arg(long, default_value = "csv")]
    format: StatementFormat,
    /// Whose statement an auditor reads [default: the member of --as]
    #[arg(long, value_name = "NAME")]
    participant: Option<Name>,
    /// The file to replace, or the pipe or device to write to [default: standard output]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let day = LocalDay::parse(&args.day, &args.time_zone);
    let day = day.map_err(|error| UsageError(error.to_string()))?;
    let target = args.output.as_deref().map(OutputTarget::resolve).transpose()?;
    let height = args.height.map(Height);
    let session = match height {
        // A final block fixes the statement, so it needs no quorum to tell the current height.
        Some(height) => {
            let session = args.session.connect()?;
            session.runtime.block_on(session.reader.get_block(height))?;
            session.reader.set_min_height(height);
            session
        }
        None => args.session.open()?,
    };
    let participant = session.select_participant(args.participant)?;
    let deliveries = day.get_possible_starts();
    let query = SettlementQuery { participant, deliveries, height, identity: None };
    let storage = match target.as_ref().and_then(OutputTarget::get_directory) {
        Some(directory) => SpooledTempFile::new_in(MAX_BUFFERED_BYTES, directory),
        None => SpooledTempFile::new(MAX_BUFFERED_BYTES),
    };
    let mut warnings = HashSet::new();
    let print_warning = |ReadError { node, reason, .. }: &ReadError| {
        if warnings.insert((*node, reason.clone())) {
            eprintln!("warning: {node}: {reason}");
        }
    };
    let request = session.reader.read_trade_events(&query, storage, print_warning);
    let trades = session.runtime.block_on(request).map_err(|error| {
        let context = match error {
            SettlementError::Storage(_) => {
                "a large statement needs space beside the file of --output, or else in TMPDIR"
            }
            _ => "no statement was written",
        };
        anyhow!(error).context(context)
    })?;

    let scope = StatementScope { participant, day, header: trades.header().clone() };
    let write_statement = |output: &mut dyn Write| {
        let mut writer = StatementWriter::new(&session.chain, scope, args.format, output)?;
        for item in trades {
            writer.add_event(item?)?;
        }
        Ok(writer.finish()?)
    };
    let summary = match target {
        Some(target) => target.write(write_statement)?,
        None => write_statement(&mut open_standard_output())?,
    };
    eprintln!(
        "{} trades in {} quarter-hours, net cash {}, at height {} of {}",
        summary.trade_count,
        summary.quarter_hour_count,
        summary.net_cash,
        summary.height,
        summary.block_time
    );
    Ok(())
}
