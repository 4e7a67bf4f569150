//! Backups, and the operators' steps in a restore of the whole network.

use std::time::Duration;

use hinterland_consensus::{HistoryStore, restore_executor};
use hinterland_types::testing::FIXTURE_GENESIS_TIME;
use hinterland_types::{
    Chain, NodeId, Nonce, RestorePlan, RestorePlanError, RestoreReport, Role, SafetyRecord,
    create_outline,
};
use rand::RngExt;

use crate::disk::{Disk, Record};
use crate::epochs::derive_keys;
use crate::host::Input;
use crate::{Cluster, HostId, Violation};

/// The time within which an operator installs a certificate on a node that cannot follow it.
const MAX_INSTALLATION_DELAY: Duration = Duration::from_secs(3);

/// A copy of the synced records of a disk. The default is an empty disk.
#[derive(Clone, Default)]
pub struct Backup(Vec<Record>);

impl Cluster {
    pub fn back_up_disk(&self, host: impl Into<HostId>) -> Backup {
        Backup(self.hosts[self.find_host(host.into())].disk.copy_synced_records())
    }

    /// Returns whether a validator has stored a lock on a block that no node has published.
    pub fn has_unpublished_lock(&self) -> bool {
        let mut records = self.hosts.iter().filter_map(|host| host.disk.safety_record.as_ref());
        records.any(|record| record.locked_qc.block().height > self.get_final_height())
    }

    /// Kills the process and replaces its disk. A validator detects that it is rolled back.
    pub fn restore_disk(&mut self, host: impl Into<HostId>, backup: &Backup) {
        let id = host.into();
        self.wipe_disk(id);
        let index = self.begin_disruption("restore disk of", id);
        self.hosts[index].disk = Disk::from_records(backup.0.clone());
        self.hosts[index].is_rolled_back = id.node.role == Role::Validator;
    }

    /// Kills every process, creates a plan from the disks of all nodes but `lost_nodes`, and lets their
    /// validators sign it. No node has the certificate until [`Cluster::install_restore`].
    pub fn certify_restore(&mut self, lost_nodes: &[NodeId]) -> Result<Chain, Violation> {
        let hosts = Vec::from_iter(self.hosts.iter().map(|host| host.id));
        hosts.iter().for_each(|&host| self.kill_process(host));
        // The clock selects the epoch, and no operator restores a network within seconds.
        let epoch_time = Duration::from_secs(u64::from(self.checker.chain.epoch().0) + 2);
        self.run_for(epoch_time.saturating_sub(self.now()))?;
        let is_reporting = |id: HostId| !id.is_twin && !lost_nodes.contains(&id.node);
        let indexes = Vec::from_iter((0..hosts.len()).filter(|&index| is_reporting(hosts[index])));
        let chain = self.sign_plan(&indexes, lost_nodes).map_err(Violation::RestoreFailed)?;
        let sources = Vec::from_iter(indexes.iter().map(|&index| &self.hosts[index]));
        let abandoned_trades = self.checker.record_restore(&chain, &sources)?;
        for host in &mut self.hosts {
            host.lacks_restore = true;
            // The operators initialize a spare validator again, or it would join as a rolled-back one.
            if host.id.node.role == Role::Validator && chain.get_node(host.id.node).is_none() {
                host.disk.store_record(Record::Safety(SafetyRecord::for_genesis(&chain).into()));
                host.is_rolled_back = false;
            }
        }
        self.resubmit_trades(&abandoned_trades);
        Ok(chain)
    }

    /// Returns the chain in the epoch that a plan with the reports of the hosts at `indexes` starts.
    fn sign_plan(
        &mut self,
        indexes: &[usize],
        lost_nodes: &[NodeId],
    ) -> Result<Chain, RestorePlanError> {
        let reports = Vec::from_iter(indexes.iter().map(|&index| self.create_report(index)));
        let (genesis, now) = (&self.fixture.chain, FIXTURE_GENESIS_TIME + self.now());
        let mut plan = RestorePlan::new(genesis, reports.clone(), lost_nodes.into(), now)?;
        // The operators keep the latest release, although `genesis` is that of the first binary.
        plan.undoes_release = false;
        let selection = plan.evaluate(genesis)?;
        self.trace_disruption(format_args!("certify {:?}", selection.restore));
        for (mechanism, is_reached) in [
            ("restore: unproven change of the nodes", selection.unproven_change.is_some()),
            (
                "restore: unfinalized ancestors",
                selection.restore.common_height.next() < selection.restore.start_block.height,
            ),
            ("restore: reported final block abandoned", !selection.abandoned_blocks.is_empty()),
            ("restore: epoch abandoned", selection.chain.epoch() != self.checker.chain.epoch()),
        ] {
            self.stopped_coverage.add_count(mechanism, is_reached.into());
        }

        let next_nodes = selection.list_next_nodes().expect("the plan is valid");
        let mut signatures = Vec::new();
        for (&index, report) in indexes.iter().zip(&reports) {
            let node = report.node;
            let is_member = selection.chain.get_node(node).is_some()
                || next_nodes.iter().any(|(member, _)| member == node);
            if node.role != Role::Validator || !is_member {
                continue;
            }
            let staged_keys = derive_keys(node, selection.chain.epoch().next());
            let keys = [self.get_keys(&selection.chain, node), staged_keys];
            let keys = Vec::from_iter(keys.into_iter().filter_map(|keys| keys.voting_key));
            let now = self.now();
            let host = &mut self.hosts[index];
            let (signature, record) =
                plan.sign(genesis, report, &keys, host.disk.safety_record.as_ref())?;
            host.disk.store_record(Record::Safety(Box::new(record)));
            (host.is_rolled_back, host.has_record_since) = (false, now);
            signatures.push(signature);
        }
        plan.certify(genesis, &signatures)
    }

    /// Kills the process, stores the latest certificate, and removes the blocks that it abandons.
    pub fn install_restore(&mut self, host: impl Into<HostId>) {
        let id = host.into();
        self.kill_process(id);
        let index = self.begin_disruption("install the restore on", id);
        let restored = self.checker.chain.find_epoch(self.checker.chain.get_restore_epoch());
        let restored = restored.expect("the chain has the epoch of its restore");
        let chain =
            self.load_chain(index).import_epochs(&restored.list_epoch_proofs(restored.epoch()));
        let host = &mut self.hosts[index];
        host.disk.replace_epochs(&chain.expect("the latest restore replaces every other branch"));
        host.lacks_restore = false;
    }

    pub(crate) fn load_chain(&self, index: usize) -> Chain {
        let chain = self.fixture.chain.with_epochs(&self.hosts[index].disk.epoch_proofs);
        chain.expect("a stored epoch proof verifies")
    }

    /// Notes that a process has started in the epoch of `chain`, or entered it. If a restore has
    /// abandoned that epoch, only the operator can help the node.
    pub(crate) fn observe_epoch(&mut self, index: usize, chain: &Chain) {
        let now = self.now();
        let host = &mut self.hosts[index];
        let lacks_restore = chain.get_restore_epoch() < self.checker.chain.get_restore_epoch();
        if std::mem::replace(&mut host.lacks_restore, lacks_restore) && !lacks_restore {
            host.undisturbed_since = now;
        }
        let proofs = chain.list_epoch_proofs(chain.epoch());
        if lacks_restore && self.checker.chain.with_epochs(&proofs).is_err() {
            self.schedule_installation(index);
        }
    }

    pub(crate) fn schedule_installation(&mut self, index: usize) {
        let time = self.now() + self.sample_duration(Duration::ZERO, MAX_INSTALLATION_DELAY);
        self.schedule_input(time, index, Input::InstallRestore);
    }

    fn create_report(&mut self, index: usize) -> RestoreReport {
        let chain = self.load_chain(index).into();
        let host = &self.hosts[index];
        let restored = restore_executor(&host.disk, &chain, None, || false);
        let restored = restored.expect("a stored final block applies").expect("nothing cancels it");
        let blocks = host.disk.list_unfinalized_blocks(restored.executor.get_view().block().height);
        let (nonce, record) = (Nonce(self.random.random()), host.disk.safety_record.as_ref());
        let read_proof =
            |height| host.disk.read_finalized(height).map(|stored| Some(stored?.proof));
        let outline = restored.finalized.as_ref().map(|last| create_outline(last, read_proof));
        let Ok(outline) = outline.unwrap_or(Ok(Vec::new()));
        let report =
            RestoreReport::new(&chain, host.id.node, nonce, restored.finalized, &blocks, record);
        RestoreReport { outline, ..report }
    }
}
