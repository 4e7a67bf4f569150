//! The command line of a restore of the whole network.

mod node_steps;
mod plan_file;
mod summary;

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hinterland_devnet::{Devnet, Host};
use hinterland_node::NodeConfig;
use hinterland_provisioning::files::{create_directory, lock_parent, read_json, replace_json};
use hinterland_provisioning::key_files::read_member_secret_key;
use hinterland_provisioning::output_file::OutputTarget;
use hinterland_trust::{TrustState, encode_state, read_certificate};
use hinterland_types::{Chain, Name, NodeId};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::node_steps::{create_reports, import_blocks, install_certificate, sign_plan};
use self::plan_file::PlanFile;
use self::summary::print_summary;
use crate::identity::load_chain;

/// Restores the whole network from backups, in a new epoch that the operators and validators sign.
///
/// Stop every node, and give each its newest backup or an empty data directory. Then run the steps
/// from `report` to `install` in order, and start the nodes in any order. The restore keeps the
/// newest block that any node holds, and abandons every later one.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// On each host: describes the data of each stopped node
    Report {
        #[command(flatten)]
        nodes: NodeArgs,
        /// The directory that gets NODE.json for each node
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
    },
    /// If `plan` asks for it: gives stopped nodes the later blocks of another node's data directory
    Import {
        #[command(flatten)]
        nodes: NodeArgs,
        /// The node whose data directory it is
        #[arg(long, value_name = "NODE")]
        from: NodeId,
        /// That data directory, or a copy of it
        #[arg(value_name = "DATA_DIRECTORY")]
        source: PathBuf,
    },
    /// Selects the last block that is kept, and prints what is abandoned
    Plan {
        /// The genesis file
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        #[command(flatten)]
        options: PlanArgs,
        /// The plan to write
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// The reports, or directories of them
        #[arg(value_name = "REPORT", required = true)]
        reports: Vec<PathBuf>,
    },
    /// For each operator: adds a signature to the plan
    Approve {
        /// The genesis file
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// The operator's name
        #[arg(long = "as", value_name = "NAME")]
        name: Name,
        /// The operator's secret key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Accepts the loss of this many final blocks, which must be the plan's abandoned_block_count
        #[arg(long, value_name = "COUNT", default_value_t = 0)]
        abandon_blocks: u64,
        /// The plan, which is rewritten
        plan: PathBuf,
    },
    /// On each host: signs the approved plan; its validators never vote in the old epoch again
    Sign {
        #[command(flatten)]
        nodes: NodeArgs,
        /// The directory that gets NODE.json for each validator
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        /// The approved plan
        plan: PathBuf,
    },
    /// Combines the signatures of a quorum into the certificate
    Assemble {
        /// The genesis file
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// The certificate to write, for the hosts and for `hinterland trust import`
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// The plan that the validators have signed
        plan: PathBuf,
        /// The signatures, or directories of them
        #[arg(value_name = "SIGNATURE", required = true)]
        signatures: Vec<PathBuf>,
    },
    /// On each host: adds the certificate to the trust file that the nodes read at their start
    Install {
        #[command(flatten)]
        nodes: NodeArgs,
        /// The output of `assemble`
        certificate: PathBuf,
    },
    /// Runs all steps for a stopped devnet, with the keys in its directory
    Run {
        /// The devnet directory
        #[arg(long, value_name = "DIR")]
        dir: PathBuf,
        #[command(flatten)]
        options: PlanArgs,
    },
}

#[derive(clap::Args)]
struct PlanArgs {
    /// A node that cannot report; the blocks that only it holds are abandoned
    #[arg(long = "lost", value_name = "NODE")]
    lost_nodes: Vec<NodeId>,
    /// Returns to the previous release, which is the default only for that release's binary
    #[arg(long)]
    undo_release: bool,
}

#[derive(clap::Args)]
#[group(skip)]
struct NodeArgs {
    /// A host directory from `hinterland deploy`
    #[arg(long, value_name = "DIR", required_unless_present = "config", conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// Finds each node's data in DIR/NODE instead of its configured data_directory
    #[arg(long, value_name = "DIR", conflicts_with = "config")]
    data_root: Option<PathBuf>,
    /// One node of the host [default: all]
    #[arg(long = "node", value_name = "NODE", conflicts_with = "config")]
    names: Vec<NodeId>,
    /// The TOML configuration of a single node
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Replaces the data_directory of that configuration
    #[arg(long, value_name = "DIR", conflicts_with = "dir")]
    data_directory: Option<PathBuf>,
}

impl NodeArgs {
    /// Returns at least one configuration, and the chain of the first.
    fn load_configs(self) -> Result<(Chain, Vec<NodeConfig>)> {
        let configs = match (self.dir, self.config) {
            (Some(dir), _) => {
                Host::open(&dir, &self.names, self.data_root.as_deref())?.into_configs()
            }
            (None, path) => {
                let config =
                    NodeConfig::load(&path.context("either --dir or --config is required")?)?;
                let data_directory = self.data_directory.unwrap_or(config.data_directory);
                vec![NodeConfig { data_directory, ..config }]
            }
        };
        let NodeConfig { genesis_file, chain_id, .. } = &configs[0];
        Ok((Chain::from_validated(read_json(genesis_file)?, *chain_id)?, configs))
    }
}

pub fn run(args: Args) -> Result<()> {
    match args.step {
        Step::Report { nodes, output } => {
            let (_, configs) = nodes.load_configs()?;
            // A mistyped path must not pass for a node without data.
            for NodeConfig { node, data_directory, .. } in &configs {
                ensure!(
                    data_directory.is_dir(),
                    "data_directory {} of {node} does not exist; create it if the data is lost",
                    data_directory.display()
                );
            }
            create_directory(&output)?;
            let reports = create_reports(&configs)?;
            reports.iter().try_for_each(|file| write_node_file(&output, file.report.node, file))
        }
        Step::Import { nodes, from, source } => {
            import_blocks(&nodes.load_configs()?.1, &source, from)
        }
        Step::Plan { genesis, options, output, reports } => {
            let chain = load_chain(&genesis)?;
            let plan = PlanFile::new(&chain, read_node_files(&reports)?, options)?;
            print_summary(&chain, &plan)?;
            replace_json(&output, &plan)
        }
        Step::Approve { genesis, name, key, abandon_blocks, plan: path } => {
            let (chain, key) = (load_chain(&genesis)?, read_member_secret_key(&key)?);
            let _lock = lock_parent(&path)?;
            let mut plan = PlanFile::read(&path)?;
            print_summary(&chain, &plan)?;
            plan.check_before_approval(&chain, abandon_blocks)?;
            let (count, threshold) = plan.add_approval(&chain, name, &key)?;
            replace_json(&path, &plan)?;
            eprintln!("The plan has {count} of the {threshold} approvals that it needs.");
            Ok(())
        }
        Step::Sign { nodes, output, plan } => {
            let ((chain, configs), plan) = (nodes.load_configs()?, PlanFile::read(&plan)?);
            print_summary(&chain, &plan)?;
            create_directory(&output)?;
            sign_plan(&chain, &configs, &plan)?
                .iter()
                .try_for_each(|signature| write_node_file(&output, signature.node, signature))
        }
        Step::Assemble { genesis, output, plan, signatures } => {
            let (chain, plan) = (load_chain(&genesis)?, PlanFile::read(&plan)?.plan);
            write_certificate(&output, &plan.certify(&chain, &read_node_files(&signatures)?)?)
        }
        Step::Install { nodes, certificate } => {
            let (chain, configs) = nodes.load_configs()?;
            install_certificate(&configs, &read_certificate(&certificate, &chain)?)
        }
        Step::Run { dir, options } => restore_devnet(&dir, options),
    }
}

fn restore_devnet(directory: &Path, options: PlanArgs) -> Result<()> {
    let devnet = Devnet::open(directory)?;
    let chain = devnet.chain();
    for &node in &options.lost_nodes {
        ensure!(devnet.find_node(node).is_some(), "{node} is not a node of this devnet");
    }
    let nodes = devnet.nodes().iter().filter(|node| !options.lost_nodes.contains(&node.name));
    let configs = nodes.map(|node| NodeConfig::load(&node.config_file));
    let configs = configs.collect::<Result<Vec<_>, _>>()?;
    let mut plan = PlanFile::new(chain, create_reports(&configs)?, options)?;
    print_summary(chain, &plan)?;
    for name in devnet.list_possible_operators()? {
        // The directory also has the keys of former operators. `sign_plan` counts the approvals.
        plan.add_approval(chain, name, &devnet.read_member_key(name)?).ok();
    }
    let restored = plan.plan.certify(chain, &sign_plan(chain, &configs, &plan)?)?;
    write_certificate(&directory.join(format!("restore-{}.json", restored.epoch())), &restored)?;
    install_certificate(&configs, &restored)
}

fn write_node_file(directory: &Path, node: NodeId, value: &impl Serialize) -> Result<()> {
    let path = directory.join(format!("{node}.json"));
    replace_json(&path, value)?;
    eprintln!("Wrote {}.", path.display());
    Ok(())
}

/// Reads each file of `paths`, and the JSON files in each directory.
fn read_node_files<T: DeserializeOwned>(paths: &[PathBuf]) -> Result<Vec<T>> {
    let mut files = Vec::new();
    for path in paths {
        if !path.is_dir() {
            files.push(path.clone());
            continue;
        }
        for entry in path.read_dir().with_context(|| format!("cannot list {}", path.display()))? {
            files.extend(Some(entry?.path()).filter(|p| p.extension() == Some(OsStr::new("json"))));
        }
    }
    files.iter().map(|path| read_json(path)).collect()
}

fn write_certificate(path: &Path, restored: &Chain) -> Result<()> {
    let text = encode_state(&TrustState::new(restored.clone().into()));
    OutputTarget::resolve(path)?.write(|writer| Ok(writer.write_all(text.as_bytes())?))?;
    eprintln!("Wrote the certificate of epoch {} to {}.", restored.epoch(), path.display());
    Ok(())
}
