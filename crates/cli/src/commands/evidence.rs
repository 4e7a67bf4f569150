use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use hinterland_api_types::{EvidenceDetail, EvidenceRecord, EvidenceResponse};
use hinterland_ledger::{ExecutionError, InvalidBlock, Ledger};
use hinterland_provisioning::files::{create_json, read_json};
use hinterland_types::{
    Block, BlockId, Chain, ChainId, EpochProof, Evidence, Hash, NodeId, ProofError,
};
use serde::{Deserialize, Serialize};

use super::replay::replay_file;
use crate::identity::load_chain;
use crate::session::{Session, SessionArgs};
use crate::terminal::print_line;

const EVIDENCE_FORMAT_VERSION: u32 = 1;
const MAX_CONCURRENT_REQUESTS: usize = 16;
const MAX_RESPONSE_BYTES: usize = 512 * 1024 * 1024;

/// Exports signed proof of misbehaviour, and verifies it offline.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Collects the evidence of all nodes in a new JSON file. It needs an auditor's key.
    Export {
        #[command(flatten)]
        session: SessionArgs,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Prints a verdict on each record, and exits 1 unless all are proven. It needs no network.
    Verify {
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// The file from `hinterland audit export`, on which an invalid block is replayed
        #[arg(long, value_name = "FILE")]
        chain: Option<PathBuf>,
        /// The file from `hinterland evidence export`
        #[arg(value_name = "FILE")]
        evidence: PathBuf,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EvidenceFile {
    format_version: u32,
    chain_id: ChainId,
    evidence: Vec<EvidenceRecord>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    epoch_proofs: Vec<Arc<EpochProof>>,
}

pub fn run(args: Args) -> Result<()> {
    match args.command {
        Command::Export { session, output } => export_evidence(&session.open()?, &output),
        Command::Verify { genesis, chain, evidence } => {
            verify_file(&Arc::new(load_chain(&genesis)?), chain.as_deref(), &evidence)
        }
    }
}

/// Checks the signatures of `record`, and that they are those of its `offender`.
fn verify_record(chain: &Chain, record: &EvidenceRecord) -> Result<Evidence> {
    let evidence = match record.detail.clone() {
        EvidenceDetail::ConflictingBlocks { headers } => Evidence::ConflictingBlocks(headers),
        EvidenceDetail::ConflictingProposals { proposals } => {
            Evidence::ConflictingProposals(proposals)
        }
        EvidenceDetail::ConflictingVotes { votes } => {
            let voter = record.offender.as_validator().context("offender is not a validator")?;
            Evidence::ConflictingVotes { voter, votes }
        }
        EvidenceDetail::InvalidBlock { header, block, .. } => {
            let bytes = hex::decode(block.context("block is absent")?)?;
            let block: Arc<Block> = borsh::from_slice(&bytes)?;
            ensure!(*block.signed_header() == *header, "header is not that of block");
            Evidence::InvalidBlock { block, reason: String::new() }
        }
    };
    ProofError::check_field("offender", record.offender, evidence.get_offender(chain))?;
    ensure!(evidence.verify(chain), "a signature is invalid, or the messages do not conflict");
    Ok(evidence)
}

async fn fetch_records(session: &Session, node: NodeId) -> Result<Vec<EvidenceRecord>> {
    let mut download = session.reader.start_download(node, "/v1/evidence", session.timeout).await?;
    let mut body = Vec::new();
    while let Some(chunk) = download.read_chunk().await? {
        body.extend(chunk);
        ensure!(body.len() <= MAX_RESPONSE_BYTES, "the body exceeds {MAX_RESPONSE_BYTES} bytes");
    }
    Ok(serde_json::from_slice::<EvidenceResponse>(&body)?.evidence)
}

fn export_evidence(session: &Session, output: &Path) -> Result<()> {
    session.require_auditor()?;
    let nodes = session.reader.list_history_nodes();
    let requests = stream::iter(&nodes).map(async |&n| (n, fetch_records(session, n).await));
    let mut answers = requests.buffer_unordered(MAX_CONCURRENT_REQUESTS);
    let mut records = BTreeMap::new();
    let mut seen_digests = BTreeSet::new();
    let mut answer_count = 0;
    while let Some((node, answer)) = session.runtime.block_on(answers.next()) {
        let result = answer.and_then(|answer| {
            for record in answer {
                let text = serde_json::to_string(&record)?;
                if seen_digests.insert(Hash::of_value("hinterland/evidence", &text)) {
                    let evidence = verify_record(&session.reader.chain(), &record)?;
                    let digest = Hash::of_value("hinterland/evidence", &evidence);
                    records.insert((record.offender, digest), record);
                }
            }
            Ok(())
        });
        match result {
            Ok(()) => answer_count += 1,
            Err(error) => eprintln!("warning: {node}: {error:#}"),
        }
    }
    ensure!(answer_count > 0, "none of the {} nodes answered", nodes.len());
    let chain_id = session.chain.id();
    let evidence = Vec::from_iter(records.into_values());
    let chain = session.reader.chain();
    let epoch_proofs = chain.list_epoch_proofs(chain.epoch());
    let file =
        EvidenceFile { format_version: EVIDENCE_FORMAT_VERSION, chain_id, evidence, epoch_proofs };
    create_json(output, &file, 0o600)?;
    print_line(format_args!(
        "{} records from {answer_count} of {} nodes",
        file.evidence.len(),
        nodes.len()
    ))?;
    Ok(())
}

/// The defect of each accused block whose parent is in the exported chain, or else why none is proven.
type Replays = BTreeMap<BlockId, Result<InvalidBlock, String>>;

fn verify_file(chain: &Arc<Chain>, chain_file: Option<&Path>, path: &Path) -> Result<()> {
    let file: EvidenceFile = read_json(path)?;
    ProofError::check_field("format_version", file.format_version, EVIDENCE_FORMAT_VERSION)?;
    ProofError::check_field("chain_id", file.chain_id, chain.id())?;
    let chain = &Arc::new(chain.with_epochs(&file.epoch_proofs)?);
    let checked: Vec<_> = file.evidence.iter().map(|record| verify_record(chain, record)).collect();
    let replays =
        chain_file.map(|path| replay_accused_blocks(chain, path, &checked)).transpose()?;
    let mut failure_count = 0;
    for (record, evidence) in file.evidence.iter().zip(checked) {
        match evidence.and_then(|evidence| describe_offence(&evidence, replays.as_ref())) {
            Ok(offence) => print_line(format_args!("proven\t{}\t{offence}", record.offender))?,
            Err(error) => {
                print_line(format_args!("UNPROVEN\t{}\t{error:#}", record.offender))?;
                failure_count += 1;
            }
        }
    }
    let record_count = file.evidence.len();
    ensure!(failure_count == 0, "{failure_count} of {record_count} records are not proven");
    eprintln!("{record_count} records are proven");
    Ok(())
}

fn replay_accused_blocks(
    chain: &Arc<Chain>,
    chain_file: &Path,
    checked: &[Result<Evidence>],
) -> Result<Replays> {
    let mut blocks_by_parent = BTreeMap::<_, Vec<_>>::new();
    let mut replays = Replays::new();
    for evidence in checked {
        if let Ok(Evidence::InvalidBlock { block, .. }) = evidence {
            blocks_by_parent.entry(block.header().parent_id).or_default().push(block);
        }
    }
    replay_file(chain, chain_file, |ledger| {
        for block in blocks_by_parent.remove(&ledger.get_view().block().id).unwrap_or_default() {
            replays.insert(block.id(), find_defect(ledger, block));
        }
    })?;
    Ok(replays)
}

/// Replays a child of the final block of `ledger`. Only the rules under which it was signed can convict it.
fn find_defect(ledger: &mut Ledger, block: &Arc<Block>) -> Result<InvalidBlock, String> {
    let (view, header) = (ledger.get_view(), block.header());
    let epoch =
        view.chain().iter_epochs().rfind(|chain| chain.start_block().height <= view.block().height);
    if epoch.is_none_or(|chain| chain.epoch() != header.epoch) {
        return Err(format!(
            "the exported chain does not continue its parent in epoch {}",
            header.epoch
        ));
    }
    match ledger.replay_block(block) {
        Ok(()) => Err(format!("the block for slot {} is valid", header.slot)),
        Err(ExecutionError::Invalid(defect))
            if !matches!(
                defect,
                InvalidBlock::EpochNotStarted { .. } | InvalidBlock::UnknownRules { .. }
            ) =>
        {
            Ok(defect)
        }
        Err(error) => Err(format!("the block cannot be replayed: {error}")),
    }
}

fn describe_offence(evidence: &Evidence, replays: Option<&Replays>) -> Result<String> {
    Ok(match evidence {
        Evidence::ConflictingBlocks(headers) => {
            format!("signed two blocks for slot {}", headers[0].header.slot)
        }
        Evidence::ConflictingProposals(proposals) => {
            format!("signed two proposals in view {}", proposals[0].data.view)
        }
        Evidence::ConflictingVotes { votes, .. } => {
            format!("signed two votes in view {}", votes[0].data.view)
        }
        Evidence::InvalidBlock { block, .. } => {
            let slot = block.header().slot;
            let parent_id = block.header().parent_id;
            match replays.context("an invalid block needs --chain")?.get(&block.id()) {
                Some(Ok(defect)) => format!("signed an invalid block for slot {slot}: {defect}"),
                Some(Err(reason)) => bail!("{reason}"),
                None => bail!("parent_id {parent_id} is not in the exported chain"),
            }
        }
    })
}
