//! What a node's driver does for a pending change: it signs its readiness, and switches its binary.

use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::Event;
use hinterland_ledger::LedgerView;
use hinterland_types::{
    AdminAction, Chain, Epoch, NodeChange, NodeId, PendingChange, ReadinessSignature, Release, Slot,
};

use crate::Cluster;
use crate::epochs::derive_keys;
use crate::host::{HostId, Input};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The range of the time from the end of a release's last epoch until the next process runs.
const SWITCH_TIMES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(600)];

/// The state of a process.
#[derive(Default)]
pub struct Readiness {
    pending_change: Option<Arc<PendingChange>>,
    /// That of the latest final block.
    slot: Slot,
    is_check_scheduled: bool,
}

impl Cluster {
    /// Offers every producer a release that ends `epoch`, and has a protocol version of its own.
    pub fn submit_release(&mut self, epoch: Epoch, absent_nodes: &[NodeId]) {
        let protocol_version = Release::OWN.protocol_version + 1 + epoch.0 % 1_000;
        let release = Release { protocol_version, ..Release::OWN };
        self.trace_disruption(format_args!(
            "end epoch {epoch}: {release} without {absent_nodes:?}"
        ));
        let (release, absent_nodes) = (Some(release), absent_nodes.into());
        let change = NodeChange { epoch, release, absent_nodes, ..NodeChange::default() };
        self.submit_action(AdminAction::ChangeNodes(change), 20);
    }

    /// Sets whether `host` has the binary of every release, as it does at first.
    pub fn set_releases_staged(&mut self, host: impl Into<HostId>, is_staged: bool) {
        let index = self.begin_disruption(if is_staged { "stage on" } else { "unstage on" }, host);
        self.hosts[index].has_staged_releases = is_staged;
        if self.hosts[index].process.is_some() {
            self.schedule_release_switch(index);
        }
    }

    /// Returns the release of the binary that the host would start in the epoch of `chain`.
    pub(crate) fn select_release(&self, index: usize, chain: &Chain) -> Release {
        chain.release().filter(|_| self.hosts[index].has_staged_releases).unwrap_or(Release::OWN)
    }

    pub(crate) fn schedule_release_switch(&mut self, index: usize) {
        let process = self.hosts[index].get_process();
        let (chain, release) = (process.chain.clone(), process.release);
        if self.select_release(index, &chain) != release {
            let time = self.now() + self.sample_duration(SWITCH_TIMES[0], SWITCH_TIMES[1]);
            self.schedule_input(time, index, Input::SwitchRelease);
        }
    }

    /// `view` is that of the latest final block of the process.
    pub(crate) fn follow_pending_change(&mut self, index: usize, view: &LedgerView) {
        let process = self.hosts[index].get_process();
        let pending = view.find_pending_change(&process.chain).cloned();
        let readiness = &mut process.readiness;
        readiness.slot = view.block().slot;
        if pending != readiness.pending_change {
            readiness.pending_change = pending.clone();
            let is_scheduled = std::mem::replace(&mut readiness.is_check_scheduled, true);
            self.schedule_input(self.now(), index, Input::Event(Event::ChangePending(pending)));
            if !is_scheduled {
                self.schedule_input(self.now(), index, Input::CheckReadiness);
            }
        }
    }

    /// Returns the event of a process that is ready.
    pub(crate) fn check_readiness(&mut self, index: usize) -> Option<Event> {
        let host = &mut self.hosts[index];
        let (node, is_rolled_back, is_staged) =
            (host.id.node, host.is_rolled_back, host.has_staged_releases);
        let process = host.get_process();
        let (chain, slot) = (process.chain.clone(), process.readiness.slot);
        let pending =
            process.readiness.pending_change.clone().filter(|p| p.change.epoch == chain.epoch());
        process.readiness.is_check_scheduled = pending.is_some();
        let change = &pending?.change;
        self.schedule_input(self.now() + CHECK_INTERVAL, index, Input::CheckReadiness);
        if is_rolled_back || (change.release.is_some() && !is_staged) {
            return None;
        }
        let next_keys = change.find_next_keys(&chain, node)?;
        let all_keys = [self.get_keys(&chain, node), derive_keys(node, chain.epoch().next())];
        let mut network_keys = all_keys.into_iter().map(|keys| keys.network_key);
        let key = network_keys.find(|key| key.public_key() == next_keys.network_key)?;
        let change_digest = change.compute_digest();
        self.checker.record_readiness(node, change_digest, slot);
        let signature = ReadinessSignature::sign(&chain, &key, change_digest, node, slot);
        Some(Event::Ready { change_digest, signature })
    }

    /// Processes of different releases exchange only epoch proofs. Returns whether the two are such.
    pub(crate) fn exchange_proofs(&mut self, first: usize, second: usize) -> bool {
        let releases = [first, second].map(|index| self.hosts[index].get_process().release);
        if releases[0] == releases[1] {
            return false;
        }
        for (sender, receiver) in [(first, second), (second, first)] {
            let epoch = self.hosts[receiver].get_process().chain.epoch();
            for proof in self.hosts[sender].get_process().chain.list_proofs_after(epoch) {
                self.schedule_input(
                    self.now(),
                    receiver,
                    Input::Event(Event::EpochProofFetched(proof)),
                );
            }
        }
        true
    }
}
