//! `hinterland bench`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hinterland_bench::{
    Event, Options, Pattern, Report, Signing, Workload, fetch_directory, parse_workload, run_bench,
};
use hinterland_client::{ClientOptions, Credentials};
use hinterland_devnet::Devnet;
use hinterland_provisioning::key_files::{KeyFiles, read_member_secret_key};
use hinterland_trade_import::TableOptions;
use hinterland_types::{Directory, Name, SigningKey, Timestamp};

use crate::identity::{TlsArgs, load_chain};
use crate::terminal::print_line;

/// Sends open-loop load to a network, verifies every result, and measures latency and throughput.
///
/// Latency runs from a trade's scheduled time to its verified receipt. The exit status is 1 if a
/// result is missing, a receipt fails to verify or a final balance is wrong.
#[derive(clap::Args)]
pub struct Args {
    /// The devnet directory.
    #[arg(long, value_name = "DIR", required_unless_present = "genesis")]
    #[arg(conflicts_with_all = ["genesis", "keys"])]
    dir: Option<PathBuf>,
    /// The genesis file of a network on other hosts.
    #[arg(long, value_name = "FILE", requires = "keys")]
    genesis: Option<PathBuf>,
    /// The directory with NAME.secret.json for each participant that is to trade.
    #[arg(long, value_name = "DIR", requires = "genesis")]
    keys: Option<PathBuf>,
    #[command(flatten)]
    tls: TlsArgs,
    /// Trades only among every COUNT-th party from INDEX on, so that COUNT runs can share a network.
    #[arg(long, value_name = "INDEX/COUNT", value_parser = parse_shard, conflicts_with = "workload")]
    shard: Option<(usize, usize)>,
    /// Starts the schedule at this Unix time, so that runs on several machines coincide.
    #[arg(long, value_name = "MS")]
    start_unix_ms: Option<u64>,
    /// Generates this many trades per second on average.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    #[arg(requires = "duration_s", required_unless_present = "workload")]
    rate: Option<u32>,
    /// Generates trades for this many seconds.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    #[arg(requires = "rate")]
    duration_s: Option<u32>,
    /// Sends the rows of a CSV file with the columns offset_ms, trade_id, buyer, seller, zone,
    /// delivery_offset_min, duration_min, quantity_mwh and price_per_mwh.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rate", "duration_s"])]
    workload: Option<PathBuf>,
    #[command(flatten)]
    table_options: TableOptions,
    /// Selects the generated traffic. Trade ids are new in every run, whatever the seed.
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// Who trades with whom in the generated traffic.
    #[arg(long, value_enum, default_value_t = PatternArg::Zipf, conflicts_with = "workload")]
    pattern: PatternArg,
    /// Who signs the confirmations.
    #[arg(long, value_enum, default_value_t = SigningArg::TwoSided)]
    signing: SigningArg,
    /// How long results may take after the end of the schedule.
    #[arg(long, value_name = "N", default_value_t = 30)]
    drain_timeout_s: u32,
    /// Looks up every trade_id before it is sent, as members' clients do by default.
    #[arg(long)]
    check_ids: bool,
    /// Leaves the trades of the first N seconds out of the overall latency and throughput.
    #[arg(long, value_name = "N", default_value_t = 0)]
    warm_up_s: u32,
    /// Writes the measurements as one JSON object.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Writes one JSON line per trade.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SigningArg {
    /// Each party confirms in its own batches.
    TwoSided,
    /// The exchange confirms both sides.
    Agent,
    /// Each party signs every confirmation alone.
    PerTrade,
    /// Only the buyer confirms, and a trade's result is that it is pending.
    Buyer,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PatternArg {
    /// A few members are far busier than the rest.
    Zipf,
    /// One member is a party to half of the trades.
    Hub,
    /// Up to 5,000 trades between the same two members arrive at once.
    Bursts,
}

impl From<PatternArg> for Pattern {
    fn from(argument: PatternArg) -> Self {
        match argument {
            PatternArg::Zipf => Self::Zipf,
            PatternArg::Hub => Self::Hub,
            PatternArg::Bursts => Self::Bursts,
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    let (chain, key_directory) = match (&args.dir, args.genesis.zip(args.keys)) {
        (Some(directory), _) => {
            let devnet = Devnet::open(directory)?;
            (devnet.chain().clone(), devnet.key_directory())
        }
        (None, remote) => {
            let (genesis_file, key_directory) = remote.expect("clap requires --genesis and --keys");
            (Arc::new(load_chain(&genesis_file)?), key_directory)
        }
    };
    let client_options = args.tls.create_options()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let genesis_keys = read_participant_keys(chain.genesis_directory(), &key_directory)?;
    let (name, key) = genesis_keys.into_iter().next().expect("there is a key");
    let credentials = Credentials::Key { name, key };
    let directory = runtime.block_on(fetch_directory(&chain, credentials, &client_options))?;
    let workload = match (&args.workload, args.rate.zip(args.duration_s)) {
        (Some(path), _) => {
            let context = || format!("cannot read the workload file {}", path.display());
            let text = std::fs::read_to_string(path).with_context(context)?;
            let (workload, notices) =
                parse_workload(&directory, &text, &args.table_options).with_context(context)?;
            notices.iter().for_each(|notice| eprintln!("{notice}"));
            workload
        }
        (None, generated) => {
            let (rate, duration_s) = generated.expect("clap requires --rate and --duration-s");
            Workload::Generated { rate, duration_s, seed: args.seed, pattern: args.pattern.into() }
        }
    };
    let mut keys = read_participant_keys(&directory, &key_directory)?;
    if let Some((shard_index, shard_count)) = args.shard {
        // No other run trades with the remaining parties, so their balances are predictable.
        let parties = workload.list_parties(&directory, |_| true).into_iter().enumerate();
        for (_, party) in parties.filter(|(index, _)| index % shard_count != shard_index) {
            keys.remove(&party);
        }
    }
    let options = Options {
        signing: match args.signing {
            SigningArg::TwoSided => Signing::TwoSided,
            SigningArg::Agent => Signing::Agent,
            SigningArg::PerTrade => Signing::PerTrade,
            SigningArg::Buyer => Signing::Buyer,
        },
        drain_timeout: Duration::from_secs(args.drain_timeout_s.into()),
        warm_up: Duration::from_secs(args.warm_up_s.into()),
        history_file: args.history,
        start_time: args.start_unix_ms.map(Timestamp),
        client: ClientOptions { allow_id_reuse: !args.check_ids, ..client_options },
    };
    // The file is created first, so that a wrong path does not cost a whole run.
    let report_file = create_report_file(args.report)?;

    let report =
        runtime.block_on(run_bench(chain, &directory, keys, workload, options, |event| {
            if let Event::Started { unix_ms } = event {
                // The run continues without its output. Printing the report returns the same error.
                print_line(format_args!(r#"{{"event": "started", "unix_ms": {unix_ms}}}"#)).ok();
            }
        }))?;
    publish_report(&report, report_file)
}

pub(super) fn create_report_file(path: Option<PathBuf>) -> Result<Option<File>> {
    let create_file = |path: PathBuf| {
        File::create(&path)
            .with_context(|| format!("cannot create the report file {}", path.display()))
    };
    path.map(create_file).transpose()
}

/// Saves and prints `report`, and fails if one of its checks has failed.
pub(super) fn publish_report(report: &Report, report_file: Option<File>) -> Result<()> {
    if let Some(mut file) = report_file {
        let json = serde_json::to_string_pretty(report)? + "\n";
        file.write_all(json.as_bytes()).context("cannot write the report file")?;
    }
    print_line(report)?;
    ensure!(report.failures.is_empty(), "{}", report.failures.join("\n"));
    Ok(())
}

/// Reads the keys of those participants that have a file in `key_directory`.
fn read_participant_keys(
    directory: &Directory,
    key_directory: &Path,
) -> Result<BTreeMap<Name, SigningKey>> {
    let mut keys = BTreeMap::new();
    for name in directory.participants().iter().map(|participant| participant.name) {
        let path = KeyFiles::from_prefix(&key_directory.join(name.to_string())).secret_file;
        if path.exists() {
            keys.insert(name, read_member_secret_key(&path)?);
        }
    }
    ensure!(!keys.is_empty(), "{} has no participant's NAME.secret.json", key_directory.display());
    Ok(keys)
}

fn parse_shard(text: &str) -> Result<(usize, usize)> {
    let (index, count) = text.split_once('/').context("expected INDEX/COUNT, such as 0/4")?;
    let index = index.parse()?;
    let count = count.parse()?;
    ensure!(index < count, "INDEX {index} must be less than COUNT {count}");
    Ok((index, count))
}
