use std::path::PathBuf;

use anyhow::Result;
use hinterland_client::{ChainReader, ClientOptions, Credentials};
use hinterland_devnet::Devnet;
use hinterland_types::{AdminAction, NodeChange, NodeId};

use super::status::fetch_latest_epoch;
use super::transaction::apply_on_devnet;

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct Args {
    /// The devnet directory
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Creates, starts and adds nodes, such as validator-4
    #[arg(long = "add", value_name = "NODE", num_args = 1.., group = "change")]
    additions: Vec<NodeId>,
    /// Removes nodes. Their processes keep running
    #[arg(long = "remove", value_name = "NODE", num_args = 1.., group = "change")]
    removals: Vec<NodeId>,
    /// Gives nodes new keys. The change waits for those that run
    #[arg(long = "rekey", value_name = "NODE", num_args = 1.., group = "change")]
    rekeyings: Vec<NodeId>,
    /// Does not wait for these added or rekeyed nodes
    #[arg(long = "absent", value_name = "NODE", num_args = 1..)]
    absent_nodes: Vec<NodeId>,
}

pub fn run(Args { dir, additions, removals, rekeyings, mut absent_nodes }: Args) -> Result<()> {
    let mut devnet = Devnet::open(&dir)?;
    let executable = std::env::current_exe()?;
    let mut updates = Vec::new();
    for node in additions {
        updates.push(devnet.prepare_addition(&executable, node)?);
    }
    for &node in &rekeyings {
        updates.push(devnet.prepare_rekeying(node)?);
    }
    absent_nodes.extend(devnet.list_stopped_nodes(&rekeyings)?);
    absent_nodes.sort_unstable();
    absent_nodes.dedup();
    let chain = devnet.chain();
    let reader =
        ChainReader::new(chain.clone(), Credentials::Anonymous, &ClientOptions::default())?;
    tokio::runtime::Runtime::new()?.block_on(fetch_latest_epoch(&reader));
    let change =
        NodeChange { absent_nodes, ..NodeChange::new(reader.chain().epoch(), removals, updates) };
    apply_on_devnet(&devnet, AdminAction::ChangeNodes(change))
}
