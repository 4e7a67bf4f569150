//! Stores and spreads evidence, within a limit per offender.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::{Evidence, Hash, NodeId};

use crate::context::{Context, PeerError};
use crate::{Action, Message};

/// Further evidence against one node would prove nothing new and fill the disk. An invalid block is
/// proof only if its parent becomes final, so one record is not enough.
const MAX_RECORDS_PER_OFFENDER: usize = 8;

#[derive(Default)]
pub(crate) struct EvidenceLog {
    digests_by_offender: BTreeMap<NodeId, BTreeSet<Hash>>,
    /// The offenders against which a conflict is stored.
    equivocators: BTreeSet<NodeId>,
}

impl EvidenceLog {
    /// Stores `evidence` if it is new and valid. Peers can check a conflict by its signatures
    /// alone, so they receive it too.
    pub fn report(&mut self, context: &mut Context, evidence: Evidence) -> Result<(), PeerError> {
        if self.insert(context, &evidence)? && !matches!(evidence, Evidence::InvalidBlock { .. }) {
            context.broadcast(Message::Evidence(evidence));
        }
        Ok(())
    }

    pub fn is_offender(&self, node: NodeId) -> bool {
        self.digests_by_offender.contains_key(&node)
    }

    pub fn handle_evidence(
        &mut self,
        context: &mut Context,
        evidence: &Evidence,
    ) -> Result<(), PeerError> {
        if matches!(evidence, Evidence::InvalidBlock { .. }) {
            return Err(PeerError::Unverifiable { message: "evidence of an invalid block" });
        }
        self.insert(context, evidence).map(drop)
    }

    fn insert(&mut self, context: &mut Context, evidence: &Evidence) -> Result<bool, PeerError> {
        let offender = evidence.get_offender(context.chain);
        // One conflict is proof, and every node would verify each further one during an attack.
        let is_conflict = !matches!(evidence, Evidence::InvalidBlock { .. });
        if is_conflict && self.equivocators.contains(&offender) {
            return Ok(false);
        }
        let known_digests = self.digests_by_offender.get(&offender);
        if known_digests.is_some_and(|digests| digests.len() >= MAX_RECORDS_PER_OFFENDER) {
            return Ok(false);
        }
        let digest = Hash::of_value("hinterland/evidence", evidence);
        if known_digests.is_some_and(|digests| digests.contains(&digest)) {
            return Ok(false);
        }
        if !evidence.verify(context.chain) {
            return Err(PeerError::Unverifiable { message: "evidence" });
        }
        tracing::warn!(%offender, "storing evidence of misbehaviour");
        self.digests_by_offender.entry(offender).or_default().insert(digest);
        self.equivocators.extend(is_conflict.then_some(offender));
        context.emit(Action::StoreEvidence(evidence.clone()));
        Ok(true)
    }
}
