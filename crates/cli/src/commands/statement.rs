use std::fs::File;
use std::io::{self, BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hinterland_client::Verified;
use hinterland_reports::{LocalDay, StatementFormat, StatementScope, StatementWriter};
use hinterland_types::{BlockHeader, Chain, Height, Name, ProvenResults};
use rayon::prelude::*;
use tempfile::NamedTempFile;

use super::UsageError;
use super::statement_completeness::{add_feed_results, confirm_trade_count};
use super::statement_frames::FrameReader;
use crate::session::SessionArgs;
use crate::terminal::open_standard_output;

/// Writes a member's settled trades, net positions and cash for one delivery day.
///
/// Every trade is verified, their sums are checked against the proven positions, and other nodes
/// confirm that none is missing.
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
    /// csv or json
    #[arg(long, default_value = "csv")]
    format: StatementFormat,
    /// Whose statement an auditor reads [default: the member of --as]
    #[arg(long, value_name = "NAME")]
    participant: Option<Name>,
    /// The file to replace, once the whole statement is verified [default: standard output]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let day = LocalDay::parse(&args.day, &args.time_zone);
    let day = day.map_err(|error| UsageError(error.to_string()))?;
    let session = args.session.open()?;
    let participant = session.select_participant(args.participant)?;
    let Verified { height, value: positions } =
        session.runtime.block_on(session.reader.get_positions(participant))?;
    let header = session.runtime.block_on(session.reader.get_block(height))?;
    let path = format!(
        "/v1/accounts/{participant}/statements/{}?height={height}&time_zone={}",
        day.date(),
        day.time_zone_name().replace('+', "%2B")
    );
    let proven_path = format!("{path}&format=proven&header_frames=true");
    let scope = StatementScope { participant, day, header };

    let directory = args.output.as_deref().and_then(Path::parent);
    let file = directory.map_or_else(NamedTempFile::new, NamedTempFile::new_in);
    let mut file = file.context("cannot create a file for the statement")?;
    let write_statement = |add_results: &dyn Fn(&mut StatementWriter<_>) -> Result<()>| {
        let output = BufWriter::new(File::create(file.path())?);
        let mut writer = StatementWriter::new(&session.chain, scope.clone(), args.format, output)?;
        add_results(&mut writer)?;
        let are_sums_proven = writer.check_positions(&positions)?;
        anyhow::Ok((writer.finish()?, are_sums_proven))
    };
    let mut attempt_count = 0;
    let (summary, are_sums_proven) = session.try_nodes(|node| {
        attempt_count += 1;
        let (summary, are_sums_proven) = write_statement(&|writer| {
            let chain = session.reader.chain();
            let body = session.download(node, &proven_path)?;
            let frames = FrameReader::new(body, &chain, height, session.timeout, attempt_count - 1);
            add_proven_results(&chain, height, frames, writer)
        })?;
        let trade_count = summary.trade_count;
        if session.runtime.block_on(confirm_trade_count(&session, &path, height, trade_count)) {
            return Ok((summary, are_sums_proven));
        }
        eprintln!(
            "warning: {node}: too few nodes confirm that the statement has only {trade_count} \
             trades, so it is read from the feed"
        );
        write_statement(&|writer| add_feed_results(&session, &scope, writer))
    })?;
    match &args.output {
        Some(output) => {
            hinterland_storage::commit_file(file.as_file(), file.path(), output)?;
            file.disable_cleanup(true);
        }
        None => {
            let mut output = open_standard_output();
            file.rewind()?;
            io::copy(&mut file, &mut output)?;
            output.flush()?;
        }
    }
    eprintln!(
        "{} trades in {} quarter-hours, net cash {}, at height {height} of {}",
        summary.trade_count, summary.quarter_hour_count, summary.net_cash, summary.block_time
    );
    if !are_sums_proven {
        eprintln!("warning: the day is over 7 days old, so the sums have no proof");
    }
    Ok(())
}

fn add_proven_results(
    chain: &Chain,
    last_height: Height,
    mut frames: FrameReader<impl Read>,
    writer: &mut StatementWriter<impl io::Write>,
) -> Result<()> {
    let mut previous_height = Height(0);
    loop {
        let group = frames.read_group()?;
        if group.is_empty() {
            return Ok(());
        }
        let headers = Vec::from_iter(
            group.iter().map(|proven| proven.finality_proof.headers.last().cloned()),
        );
        // A block whose child is in the group needs no certificate. The last block has its own.
        let verify_block = |(index, proven): (usize, ProvenResults)| {
            let child_height =
                headers[index].as_ref().map(|header| header.height.0.saturating_add(1));
            match headers.get(index + 1) {
                Some(Some(child)) if Some(child.height.0) == child_height => {
                    proven.verify_as_parent(chain, child)
                }
                _ => proven.verify(chain).map(|v| (v.header().clone(), v.results().to_vec())),
            }
        };
        let group = group.into_par_iter().enumerate().map(verify_block);
        for (BlockHeader { height, .. }, results) in group.collect::<Result<Vec<_>, _>>()? {
            ensure!(
                previous_height < height && height <= last_height,
                "height {height} is not between {previous_height} and {last_height}"
            );
            previous_height = height;
            for result in results {
                writer.add_result(height, result.as_result())?;
            }
        }
    }
}
