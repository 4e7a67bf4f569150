//! Checks that a change activates only when its nodes have been ready, and that no binary votes under
//! another release.

use std::collections::BTreeSet;
use std::time::Duration;

use hinterland_types::{Block, Chain, Epoch, Hash, NodeId, Role, Slot, compute_fault_threshold};

use super::{Checker, Violation};
use crate::host::Host;

/// The promised age of a readiness signature, for the parameters of every simulation with changes.
const MAX_READINESS_AGE: Duration = Duration::from_secs(10);

impl Checker {
    pub fn record_readiness(&mut self, node: NodeId, change_digest: Hash, slot: Slot) {
        self.readiness.entry((change_digest, node)).or_default().insert(slot);
    }

    /// Compares the epochs before and after `block` with what the nodes have signed.
    pub(super) fn check_activation(&self, block: &Block) -> Result<(), Violation> {
        let header = block.header();
        let Some(change_digest) = header.node_change else { return Ok(()) };
        let chain = self.chain.find_epoch(header.epoch).expect("the block has been replayed");
        let Some(next) = self.chain.find_next_epoch(header.epoch) else { return Ok(()) };
        let Some(proof) = next.start_proof().and_then(|proof| proof.as_node_change()) else {
            return Ok(());
        };
        let was_ready = |node: NodeId| {
            let mut slots = self.readiness.get(&(change_digest, node)).into_iter().flatten();
            let is_recent = |&slot| {
                chain.get_slot_start(slot) + MAX_READINESS_AGE >= chain.get_slot_start(header.slot)
            };
            slots.any(is_recent) || self.histories[&node].was_byzantine
        };
        let nodes = next.nodes().iter().map(|(node, _)| node);
        let unready_nodes = BTreeSet::from_iter(nodes.filter(|&node| !was_ready(node)));
        let get_keys = |chain: &Chain, node| chain.get_node(node).map(|entry| entry.keys.clone());
        let is_required = |&node: &NodeId| {
            (proof.change.release.is_some() || get_keys(&chain, node) != get_keys(&next, node))
                && !proof.change.absent_nodes.contains(&node)
        };
        let count_unready = |role| unready_nodes.iter().filter(|node| node.role == role).count();
        if unready_nodes.iter().any(is_required)
            || count_unready(Role::Validator)
                > compute_fault_threshold(next.count_nodes(Role::Validator))
            || count_unready(Role::Producer) == next.count_nodes(Role::Producer)
        {
            return Err(Violation::UnreadyActivation { epoch: header.epoch, unready_nodes });
        }
        Ok(())
    }

    pub(super) fn check_release(&self, host: &Host, epoch: Epoch) -> Result<(), Violation> {
        let own = host.process.as_ref().map(|process| process.release);
        let expected = self.chain.find_epoch(epoch).and_then(|chain| chain.release());
        if expected.is_some() && own != expected {
            return Err(Violation::VoteUnderOtherRelease { node: host.id.node, epoch });
        }
        Ok(())
    }
}
