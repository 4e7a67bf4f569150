//! The rules of the transactions that schedule, cancel and activate the change that ends an epoch.

use std::sync::Arc;

use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{
    Chain, DateTime, Epoch, NodeChange, PendingChange, ReadinessError, ReadinessSignature, Slot,
};

use super::{ActionResult, require};
use crate::state::State;
use crate::transition::Transition;
use crate::validation::find_child_epoch;
use crate::{InvalidBlock, LedgerView};

/// Returns whether the block of `slot` in the epoch of `chain` could activate `pending`.
fn is_in_effect(pending: &PendingChange, chain: &Chain, slot: Slot) -> bool {
    pending.change.epoch == chain.epoch() && chain.get_slot_start(slot) < pending.expires_at.0
}

impl State {
    /// Checks that a child in `slot` may hold the activation of `change`. A block with any other is
    /// invalid, because it would leave a permanent record that no operator has signed.
    pub fn check_activation(
        &self,
        chain: &Chain,
        slot: Slot,
        change: &NodeChange,
        signatures: &[ReadinessSignature],
    ) -> Result<(), InvalidBlock> {
        let chain = &find_child_epoch(chain, self)?;
        let pending = self.pending_change.as_ref();
        if !pending.is_some_and(|p| p.change == *change && is_in_effect(p, chain, slot)) {
            return Err(ReadinessError::NotPending.into());
        }
        Ok(change.check_activation(chain, self.directory.settings(), slot, signatures)?)
    }
}

impl Transition<'_> {
    pub fn change_nodes(&mut self, change: &NodeChange, expires_at: DateTime) -> ActionResult {
        require(self.governance.node_change.is_none(), Outcome::InvalidNodeChange)?;
        if self.rules.has_pending_changes {
            let is_valid = self.chain.check_node_change(change).is_ok()
                && change.release.is_none_or(|next| next.may_follow_rules(self.rules.version));
            require(is_valid, Outcome::InvalidNodeChange)?;
            let pending = PendingChange { change: change.clone(), expires_at };
            self.governance.pending_change = Some(Arc::new(pending));
        } else {
            let is_valid = self.chain.apply_node_change(change).is_ok()
                && (!self.rules.retires_keys || self.chain.check_retired_keys(change).is_ok());
            require(is_valid, Outcome::InvalidNodeChange)?;
            self.governance.node_change = Some(change.compute_digest());
        }
        Ok(())
    }

    /// [`State::check_activation`] has passed, but an earlier transaction of the block may have
    /// cancelled or replaced the change.
    pub fn activate_change(&mut self, change: &NodeChange) -> ActionResult {
        let pending = self.governance.pending_change.take_if(|pending| pending.change == *change);
        require(pending.is_some(), Outcome::InvalidNodeChange)?;
        self.governance.node_change = Some(change.compute_digest());
        Ok(())
    }

    pub fn cancel_change(&mut self, epoch: Epoch) -> ActionResult {
        let pending = self.governance.pending_change.take_if(|pending| {
            pending.change.epoch == epoch && is_in_effect(pending, self.chain, self.slot)
        });
        require(pending.is_some(), Outcome::InvalidNodeChange)
    }
}

impl LedgerView {
    /// Returns the change that a block of the next slot could activate in the epoch of `chain`.
    pub fn find_pending_change(&self, chain: &Chain) -> Option<&Arc<PendingChange>> {
        let pending = self.state.pending_change.as_ref();
        pending.filter(|pending| is_in_effect(pending, chain, self.block.slot.next()))
    }
}
