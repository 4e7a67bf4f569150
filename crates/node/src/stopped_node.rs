//! The steps of a restore of the whole network that read or write the files of one stopped node.

mod import;
mod refinalize;
mod survey;

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use hinterland_api_types::DirectoryResponse;
use hinterland_storage::{
    ObjectHistory, ReportRecord, VoteMark, Watermark, WatermarkMarker, download_checkpoint,
    ignore_corruption, inspect_objects, load_epochs, set_aside_forked_snapshot,
};
use hinterland_types::{
    BlockState, Chain, Directory, FinalityProof, Height, NodeKeys, Nonce, ProofError, RestorePlan,
    RestorePlanError, RestoreReport, RestoreSignature, Role, Timestamp, create_outline,
};
use nix::unistd::Uid;

use crate::archive::{create_object_client, import_epochs};
use crate::known_epochs::load_known_epochs;
use crate::releases::check_data_release;
use crate::restore::{OpenedStore, Restored};
use crate::{NodeConfig, NodeError};

/// Holds the nonce of the latest report, so that a replaced data directory matches no plan. A backup may
/// have this file, so a validator also needs its [`ReportRecord`].
const NONCE_FILE_NAME: &str = "restore-nonce";

fn get_nonce_path(config: &NodeConfig) -> PathBuf {
    config.data_directory.join(NONCE_FILE_NAME)
}

/// Invalidates the node's report. The caller holds the lock of the data directory.
pub(crate) fn invalidate_report(config: &NodeConfig) -> Result<(), NodeError> {
    ReportRecord::remove(&config.get_watermark_path())?;
    let path = get_nonce_path(config);
    match fs::remove_file(&path) {
        Err(cause) if cause.kind() != ErrorKind::NotFound => Err(NodeError::File { path, cause }),
        _ => Ok(()),
    }
}

/// Opens the objects of an archive for reading, and copies their epochs and their checkpoint.
fn load_objects(
    config: &NodeConfig,
    chain: &Arc<Chain>,
) -> Result<Option<ObjectHistory>, NodeError> {
    let Some(client) = create_object_client(config, chain)? else { return Ok(None) };
    let logged_epoch = OpenedStore::open(config, chain, None)?.block_epoch;
    let objects = inspect_objects(client, &config.data_directory, chain, logged_epoch)?;
    import_epochs(config, &objects, chain)?;
    // A snapshot needs its block, or the next one for a later checkpoint.
    let has_block =
        |height: Height| Ok(objects.verify_block(height)? || objects.verify_block(height.next())?);
    let (state, max_lag) = (config.get_state_directory(), config.history.snapshot_threshold_blocks);
    download_checkpoint(&objects, &state, objects.get_chain(), max_lag, has_block)?;
    Ok(Some(objects))
}

/// A node whose ledger is loaded. It holds the lock of the data directory, so the node cannot start.
pub struct StoppedNode {
    config: NodeConfig,
    /// In the latest known epoch, unless that abandons the node's last final block.
    chain: Chain,
    restored: Restored,
    watermark: Watermark,
    /// The greatest kept height, if this process has set aside a snapshot of the other branch of a fork.
    own_branch_height: Option<Height>,
}

impl StoppedNode {
    /// Loads the ledger as a start does, but asks no other node and writes no object. It sets blocks aside
    /// only if they follow a snapshot of the other branch of a fork.
    pub fn open(config: &NodeConfig) -> Result<Self, NodeError> {
        let owner = fs::metadata(&config.data_directory).map_or(0, |metadata| metadata.uid());
        if Uid::effective().is_root() && owner != 0 {
            return Err(NodeError::ForeignDataDirectory { owner });
        }
        check_data_release(config)?;
        let chain = load_known_epochs(config, &config.load_chain_and_keys()?.0)?;
        let state = config.get_state_directory();
        // Loading deletes the checkpoints from before a snapshot, so this precedes it.
        let own_branch_height =
            set_aside_forked_snapshot(&config.data_directory, &state, &chain, config.node)?;
        let mut node = Self::load(config)?;
        if node.download_later_checkpoint()? {
            drop(node);
            node = Self::load(config)?;
        }
        let mut height = None;
        while height.replace(node.get_ledger_height()) < height && node.refinalize_blocks()? {
            drop(node);
            node = Self::load(config)?;
        }
        Ok(Self { own_branch_height, ..node })
    }

    fn get_ledger_height(&self) -> Height {
        self.restored.executor.get_view().block().height
    }

    /// Returns whether the objects have a checkpoint that keeps blocks above a gap, at which the ledger ends.
    fn download_later_checkpoint(&self) -> Result<bool, NodeError> {
        let log = self.restored.store.create_reader();
        let next_height = log.find_next_height(self.get_ledger_height());
        let Some((objects, next_height)) = log.get_objects().zip(next_height) else {
            return Ok(false);
        };
        let keeps_block = |height: Height| Ok(height.next() >= next_height);
        let state = self.config.get_state_directory();
        Ok(download_checkpoint(objects, &state, objects.get_chain(), 0, keeps_block)?.is_some())
    }

    fn load(config: &NodeConfig) -> Result<Self, NodeError> {
        let (genesis_chain, keys) = config.load_chain_and_keys()?;
        let known_chain = Arc::new(load_known_epochs(config, &genesis_chain)?);
        let objects = load_objects(config, &known_chain)?;
        let object_chain = objects.as_ref().map(|objects| objects.get_chain().clone());
        let stored_chain = load_epochs(&config.data_directory, &genesis_chain)?;
        let known_chain = load_known_epochs(config, &genesis_chain)?;
        let opened = OpenedStore::open(config, &Arc::new(known_chain.clone()), objects)?;
        let block_epoch = opened.block_epoch;
        let is_usable = |chain: &Chain| {
            let verdict = opened.last_proof.as_ref().map(|proof| proof.verify(chain));
            chain.epoch() >= block_epoch
                && !matches!(verdict, Some(Err(ProofError::Abandoned { .. })))
        };
        let mut chains = [stored_chain, known_chain.clone()].into_iter().chain(object_chain);
        let mut chain = chains.find(is_usable).unwrap_or_else(|| known_chain.clone());
        while chain.epoch() < block_epoch {
            chain = opened
                .rebuild_next_epoch(&chain)?
                .ok_or(NodeError::LostEpochProof { epoch: chain.epoch() })?;
        }
        let restored = opened.load_ledger(config, Arc::new(chain.clone()), keys, || false)?;
        let restored = restored.expect("nothing stops the loading");
        if restored.finalized.as_ref().is_none_or(|proof| proof.verify(&known_chain).is_ok()) {
            chain = known_chain;
        }
        let (watermark, _) = Watermark::load(&config.get_watermark_path())?;
        Ok(Self { config: config.clone(), chain, restored, watermark, own_branch_height: None })
    }

    /// Opens the node, and describes its data. Only a plan with its latest report can be signed.
    pub fn create_report(config: &NodeConfig) -> Result<(Self, RestoreReport), NodeError> {
        let mut node = Self::open(config)?;
        let mut served = node.survey_blocks()?;
        // The next start scans a segment with damage again, and may then find less than this process has.
        if node.restored.store.create_reader().has_found_damage() {
            let own_branch_height = node.own_branch_height;
            drop(node);
            node = Self { own_branch_height, ..Self::open(config)? };
            served = node.survey_blocks()?;
        }
        let (path, nonce) = (get_nonce_path(config), Nonce(rand::random()));
        fs::write(&path, nonce.0).map_err(|cause| NodeError::File { path, cause })?;
        let mut report = RestoreReport { served, ..node.describe_data(nonce) };
        if let Some(last) = &report.finalized {
            let log = node.restored.store.create_reader();
            report.outline = create_outline(last, |height| match log.get_block_state(height) {
                BlockState::Linked => ignore_corruption(log.read_proof(height)),
                _ => Ok(None),
            })?;
        }
        if config.node.role == Role::Validator {
            let (report_digest, reported_at) = (report.compute_digest(), Timestamp::now());
            let record = ReportRecord { report_digest, reported_at, plan_digest: None };
            record.store(&config.get_watermark_path())?;
        }
        Ok((node, report))
    }

    /// Leaves out the fields that describe older blocks, in which each read may find more damage.
    fn describe_data(&self, nonce: Nonce) -> RestoreReport {
        let Restored { contents, finalized, .. } = &self.restored;
        let mut report = RestoreReport::new(
            &self.chain,
            self.config.node,
            nonce,
            finalized.clone(),
            &contents.unfinalized_blocks,
            contents.safety_record.as_ref(),
        );
        let watermark_epoch = self.watermark.get_latest_vote().map(|vote| vote.epoch);
        report.signing_epoch = report.signing_epoch.max(watermark_epoch.unwrap_or_default());
        report
    }

    /// Returns a warning if the node is an archive whose store lacks blocks that it has uploaded.
    pub fn describe_damaged_objects(&self) -> Option<String> {
        let log = self.restored.store.create_reader();
        let (count, location) =
            (log.count_damaged_blocks(), log.get_objects()?.get_client().describe_location());
        (count > 0).then(|| {
            format!(
                "the objects of {count} blocks of {} are absent or corrupt in {location}, so its report \
                 may end too early; check that this is the right store, and that it is complete",
                self.config.node
            )
        })
    }

    /// Returns a warning if opening the node has set aside a snapshot of the other branch of a fork.
    pub fn describe_forked_snapshot(&self) -> Option<String> {
        let (node, kept_height) = (self.config.node, self.own_branch_height?);
        let mut warning = format!(
            "{node} loaded a snapshot that may be of the other branch of the fork, so its report ends with \
             its own blocks at height {kept_height}, and the later ones are in the subdirectory \
             `abandoned` of its data_directory"
        );
        if self.get_ledger_height() < kept_height {
            warning += "; it lacks the state before those blocks, so to keep them, give the other nodes \
                        their latest backups from before the fork instead of empty data directories";
        }
        Some(warning)
    }

    /// Returns the height of the last vote that the watermark records.
    pub fn find_last_voted_height(&self) -> Option<Height> {
        self.watermark.get_latest_vote().map(|vote| vote.height)
    }

    /// Returns the proof of the last final block, or `None` at genesis.
    pub fn get_finality_proof(&self) -> Option<&FinalityProof> {
        self.restored.finalized.as_ref()
    }

    /// Returns the directory after the last final block.
    pub fn get_directory(&self) -> Arc<Directory> {
        self.restored.executor.get_view().directory().clone()
    }

    /// Proves [`Self::get_directory`]. Returns `None` at genesis, and under rules without settings.
    pub fn prove_directory(&self) -> Option<DirectoryResponse> {
        let view = self.restored.executor.get_view();
        let (proof, settings) = view.prove_directory();
        Some(DirectoryResponse {
            height: view.block().height,
            directory: view.directory().state().clone(),
            proof,
            settings: Some(settings?),
            finality_proof: self.restored.finalized.clone()?,
        })
    }

    /// Returns the node's report in `plan`, and the record that binds that report to `plan` alone.
    fn check_report_record<'a>(
        &self,
        plan: &'a RestorePlan,
    ) -> Result<(&'a RestoreReport, ReportRecord), NodeError> {
        let (node, plan_digest) = (self.config.node, self.chain.compute_digest(plan));
        let planned = plan.reports.iter().find(|report| report.node == node);
        let (planned, record) = planned
            .zip(ReportRecord::load(&self.config.get_watermark_path())?)
            .filter(|(planned, record)| planned.compute_digest() == record.report_digest)
            .ok_or(Box::new(RestorePlanError::OutdatedReport { node }))?;
        if record.plan_digest.is_some_and(|signed| signed != plan_digest) {
            return Err(Box::new(RestorePlanError::ReportUsed { node }).into());
        }
        plan.check_clock(&self.chain, record.reported_at, Timestamp::now()).map_err(Box::new)?;
        Ok((planned, ReportRecord { plan_digest: Some(plan_digest), ..record }))
    }

    /// Signs `plan` as a validator, whose rollback this ends: it has never voted in the next epoch.
    /// The caller has checked the operators' approval.
    pub fn sign_plan(&mut self, plan: &RestorePlan) -> Result<RestoreSignature, NodeError> {
        // Without the file, the report matches no plan.
        let bytes = fs::read(get_nonce_path(&self.config)).unwrap_or_default();
        let nonce = Nonce(bytes.try_into().unwrap_or_else(|_| rand::random()));
        let all_keys = self.config.get_key_files().read_all_keys();
        let voting_keys = Vec::from_iter(all_keys.filter_map(|keys: NodeKeys| keys.voting_key));
        let stored_record = self.restored.contents.safety_record.as_ref();
        let (planned, report_record) = self.check_report_record(plan)?;
        let RestoreReport { outline, served, .. } = planned.clone();
        let mut report = RestoreReport { outline, served, ..self.describe_data(nonce) };
        // An interrupted signing has raised the watermark, and left the safety record as it was.
        if self.watermark.last_vote.is_some_and(|vote| vote.is_start_of(plan.next_epoch)) {
            report.signing_epoch = planned.signing_epoch;
        }
        let (signature, record) =
            plan.sign(&self.chain, &report, &voting_keys, stored_record).map_err(Box::new)?;
        report_record.store(&self.config.get_watermark_path())?;
        // A repetition leaves the watermark, or it would end the rollback of a copy of the signed files.
        if stored_record != Some(&record) {
            let proofs = self.chain.list_epoch_proofs(self.chain.epoch());
            let mut mark = VoteMark::from_record(&record);
            // A later plan still has to say how far the abandoned votes reach.
            mark.height = mark.height.max(self.find_last_voted_height().unwrap_or_default());
            self.watermark = Watermark { proofs, last_vote: Some(mark), latest_record: None };
            self.watermark.store(&self.config.get_watermark_path())?;
            WatermarkMarker::store(&self.config.data_directory)?;
            self.restored.store.append_safety_record(&record)?;
            self.restored.store.sync()?;
            self.restored.contents.safety_record = Some(record);
        }
        Ok(signature)
    }
}
