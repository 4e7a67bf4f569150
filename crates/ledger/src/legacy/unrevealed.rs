//! The payments from before rules version 3.
//!
//! The state has hashes of their references, from which the prefix tree of version 3 does not
//! follow. A `RevealReferences` transaction supplies the texts. No new payment executes until
//! each of them is revealed.

use hinterland_types::{AdminAction, Chain, Height, PaymentReference, ResultLocation, Rules};

use super::references::get_exact_key;
use crate::markers::MarkerKind;
use crate::records::Record;
use crate::state::State;
use crate::transition::Transition;
use crate::{InvalidBlock, LedgerView};

impl State {
    fn find_payment_marker(&self, reference: &PaymentReference) -> Option<&Record> {
        let location = self.records.find_entry(get_exact_key(reference.as_str()))?.location;
        self.records.find_entry(MarkerKind::UnrevealedPayment.get_key(location))
    }

    /// Checks that the unrevealed references allow `action` in a child under `rules`.
    pub fn check_references(
        &self,
        chain: &Chain,
        rules: Rules,
        action: &AdminAction,
    ) -> Result<(), InvalidBlock> {
        match action {
            AdminAction::RecordPayment { .. } | AdminAction::RecordPayments { .. } => {
                let kind = MarkerKind::UnrevealedPayment;
                let new_markers = self.list_new_markers(chain, rules);
                let new_marker =
                    new_markers.iter().find(|marker| marker.key == kind.get_key(marker.location));
                let location =
                    self.iter_markers(kind).next().or(new_marker.map(|marker| marker.location));
                location.map_or(Ok(()), |location| {
                    Err(InvalidBlock::UnrevealedReference { height: location.height })
                })
            }
            AdminAction::RevealReferences { references }
                if references
                    .iter()
                    .all(|reference| self.find_payment_marker(reference).is_none()) =>
            {
                Err(InvalidBlock::NoUnrevealedReference)
            }
            _ => Ok(()),
        }
    }
}

impl Transition<'_> {
    /// Ignores a reference that is not that of an unrevealed payment.
    pub fn reveal_reference(&mut self, reference: &PaymentReference) {
        if let Some(marker) = self.parent.find_payment_marker(reference)
            && self.records.find_entry(marker.key).is_some()
        {
            self.records.remove_entry(marker.key);
            self.record_legacy_reference(reference, marker.location);
        }
    }
}

impl LedgerView {
    /// Iterates over the heights of the payments whose references are not revealed, in order.
    pub fn iter_unrevealed_heights(&self) -> impl Iterator<Item = Height> {
        self.state.iter_markers(MarkerKind::UnrevealedPayment).map(ResultLocation::height)
    }

    pub fn is_reference_unrevealed(&self, reference: &PaymentReference) -> bool {
        self.state.find_payment_marker(reference).is_some()
    }
}
