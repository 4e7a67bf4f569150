//! Changes of the node set: the operators' transactions, and each host's proofs and keys.

use std::sync::Arc;
use std::time::Duration;

use hinterland_consensus::Event;
use hinterland_types::{
    AdminAction, Batch, Chain, Epoch, Hash, NodeChange, NodeId, NodeKeys, NodeUpdate, Role, Slot,
};

use crate::disk::Record;
use crate::host::Input;
use crate::{Cluster, Violation};

const RESUBMISSION_INTERVAL: Duration = Duration::from_millis(500);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the keys that a change gives `node` when `epoch` starts.
pub(crate) fn derive_keys(node: NodeId, epoch: Epoch) -> NodeKeys {
    let mut key_index = 0u8;
    NodeKeys::from_seeds(node.role, || {
        key_index += 1;
        Hash::of_value("hinterland/simulated-keys", &(node, epoch, key_index))
    })
}

impl Cluster {
    /// The chain in the latest epoch that an honest node has entered or finalized the start of.
    pub fn get_current_epoch(&self) -> Chain {
        Chain::clone(&self.checker.chain)
    }

    /// Offers every producer a change that removes `removals`, and adds or rekeys `updates`. It names
    /// those that are stopped as absent, if it may.
    pub fn submit_node_change(&mut self, epoch: Epoch, removals: &[NodeId], updates: &[NodeId]) {
        self.trace_disruption(format_args!("end epoch {epoch}: -{removals:?} +{updates:?}"));
        let create_update = |&node| {
            let keys = derive_keys(node, epoch.next()).public_keys();
            NodeUpdate { node, address: String::new(), api_url: String::new(), keys }
        };
        let is_stopped =
            |&&node: &&NodeId| !self.hosts[self.find_host(node.into())].is_responsive();
        let absent_nodes = Vec::from_iter(updates.iter().filter(is_stopped).copied());
        let updates = updates.iter().map(create_update).collect();
        let mut change =
            NodeChange { absent_nodes, ..NodeChange::new(epoch, removals.into(), updates) };
        if !change.absent_nodes.is_empty() && self.checker.chain.check_node_change(&change).is_err()
        {
            change.absent_nodes.clear();
        }
        self.submit_action(AdminAction::ChangeNodes(change), 20);
    }

    /// Offers every producer a transaction of the operators that expires after `slot_count` slots.
    pub fn submit_action(&mut self, action: AdminAction, slot_count: u64) {
        let slot = self.get_current_slot();
        let signed = self.fixture.sign_transaction(action, slot);
        let batch =
            Batch::from_transaction(signed, Slot(slot.0 + slot_count)).expect("it is signed");
        let batch = Arc::new(batch);
        for index in 0..self.hosts.len() {
            if self.hosts[index].id.node.role == Role::Producer {
                let arrival = self.now() + self.sample_delay();
                let event = Event::BatchSubmitted { request_id: 0, batch: batch.clone() };
                self.schedule_input(arrival, index, Input::Event(event));
            }
        }
    }

    /// Submits a change until the epoch has ended, and returns at that event.
    pub fn change_nodes(
        &mut self,
        removals: &[NodeId],
        updates: &[NodeId],
    ) -> Result<(), Violation> {
        let epoch = self.get_current_epoch().epoch();
        let deadline = self.now() + CHANGE_TIMEOUT;
        while self.now() < deadline {
            self.submit_node_change(epoch, removals, updates);
            let has_ended = |cluster: &Self| cluster.get_current_epoch().epoch() > epoch;
            if self.run_until(RESUBMISSION_INTERVAL, has_ended)? {
                return Ok(());
            }
        }
        Err(Violation::EpochNotEnded { epoch })
    }

    /// Returns the keys of `node` in the epoch of `chain`, or its last ones if it is no member.
    pub(crate) fn get_keys(&self, chain: &Chain, node: NodeId) -> NodeKeys {
        let proofs = chain.list_epoch_proofs(chain.epoch());
        let mut changes = proofs.iter().filter_map(|proof| Some(&proof.as_node_change()?.change));
        match changes.rfind(|change| change.updates.iter().any(|update| update.node == node)) {
            Some(change) => derive_keys(node, change.epoch.next()),
            None => self
                .fixture
                .node_keys
                .get(&node)
                .cloned()
                .unwrap_or_else(|| derive_keys(node, Epoch(0))),
        }
    }

    pub(crate) fn enter_epoch(&mut self, index: usize, chain: &Arc<Chain>) {
        self.hosts[index].get_process().chain = chain.clone();
        self.observe_epoch(index, chain);
        let node = self.hosts[index].id.node;
        let proof = chain.start_proof().expect("an epoch ended");
        self.hosts[index].disk.append_record(Record::Epoch(proof.clone()));
        self.sync_disk(index, None);
        self.schedule_release_switch(index);
        let updates = proof.as_node_change().map_or(&[][..], |proof| &proof.change.updates);
        if updates.iter().any(|update| update.node == node) {
            let event = Event::KeysLoaded(Box::new(self.get_keys(chain, node)));
            self.schedule_input(self.now(), index, Input::Event(event));
        }
    }
}
