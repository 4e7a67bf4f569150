//! Decides whether refused terms are pending nevertheless.
//!
//! The ledger answers `suspended`, `outside_limits` and `outside_window` without a look at the
//! pending confirmation, which an earlier batch of any process with this key may have stored.

use std::time::Duration;

use foldhash::HashMap;
use hinterland_types::{Chain, GateExtension, Height, Intent, Name, Outcome, ProvenResult, Trade};

use crate::resolution::ResultHandle;
use crate::submission::EntryKey;

/// A refusal whose terms may be pending: the ledger gives it before it looks at the signer's pending
/// confirmation, or it may be another process's. Or a withdrawal's, which needs the pending terms.
pub struct Refusal {
    pub(crate) key: EntryKey,
    pub intent: Intent,
    pub result: ResultHandle,
    /// Set by [`CheckedRefusals::new`].
    pub(crate) pending_terms: Option<Trade>,
}

/// What the validators have answered about the terms of refusals, at heights up to `height`.
pub struct CheckedRefusals {
    pub(crate) pending: Vec<Refusal>,
    pub(crate) absent: Vec<Refusal>,
    pub(crate) height: Height,
}

impl CheckedRefusals {
    /// `pending_trades` has the signer's pending terms for the identities of `refusals`.
    pub fn new(
        gates: (&Chain, &[GateExtension]),
        mut refusals: Vec<Refusal>,
        pending_trades: &[Trade],
        height: Height,
    ) -> Self {
        let trades = HashMap::from_iter(pending_trades.iter().map(|t| (t.to_identity(), t)));
        for refusal in &mut refusals {
            let terms = trades.get(&refusal.result.trade().to_identity()).copied();
            refusal.result.is_superseded =
                terms.is_some_and(|trade| has_later_replacement(gates, refusal, trade));
            refusal.pending_terms = terms.cloned();
        }
        let (pending, absent) = refusals.into_iter().partition(|refusal| {
            refusal.intent != Intent::Withdraw
                && refusal.pending_terms.as_ref() == Some(refusal.result.trade())
        });
        Self { pending, absent, height }
    }
}

/// Returns whether `signer` gets `result` even while its confirmation of the terms is pending.
pub fn may_hide_pending(result: &ProvenResult, signer: Name) -> bool {
    matches!(result.outcome, Outcome::Suspended | Outcome::OutsideLimits | Outcome::OutsideWindow)
        && result.trade.has_party(signer)
}

/// Returns whether the signer's `pending` terms are those of a later replacement. Terms whose gate
/// has closed cause a `mismatch` too.
fn has_later_replacement(
    (chain, extensions): (&Chain, &[GateExtension]),
    Refusal { intent, result, .. }: &Refusal,
    pending: &Trade,
) -> bool {
    let gate_closure = Duration::from_mins(chain.parameters().gate_closure_min.into());
    let refused_at = chain.get_slot_start(result.header().slot);
    let is_extended = |extension: &GateExtension| {
        extension.first_delivery <= pending.delivery_start && refused_at < extension.closes_at.0
    };
    intent.is_correction()
        && result.outcome() == Outcome::Mismatch
        && (refused_at + gate_closure < pending.delivery_start.start()
            || extensions.iter().any(is_extended))
}

#[cfg(test)]
mod tests {
    use hinterland_types::{DateTime, QuarterHour, Slot};

    use super::*;
    use crate::testing::contract::TradeState;
    use crate::testing::network::{FIXTURE, Network, SentBatch, create_trade};

    #[test]
    fn pending_terms_supersede_a_replacement_while_their_gate_is_extended() {
        let mut network = Network::new(TradeState::Pending(0));
        let (id, trades) = (network.create_batch_id(), vec![create_trade(1)]);
        network.batches.push(SentBatch {
            id,
            expiry_slot: Slot(9),
            intent: Intent::Confirm,
            trades,
        });
        network.finalize_block();
        let result = ResultHandle::new(network.blocks.pop().unwrap().results, 0);
        let refused_at = FIXTURE.chain.get_slot_start(result.header().slot);
        let first_delivery = QuarterHour::containing(refused_at);
        let pending = [Trade { delivery_start: first_delivery, ..create_trade(0) }];
        for (closes_at, expected) in
            [(refused_at, false), (refused_at + Duration::from_secs(1), true)]
        {
            let (key, result) = (EntryKey::default(), result.clone());
            let refusal = Refusal { key, intent: Intent::Replace, result, pending_terms: None };
            let extensions = [GateExtension { first_delivery, closes_at: DateTime(closes_at) }];
            let gates = (&*FIXTURE.chain, &extensions[..]);
            let checked = CheckedRefusals::new(gates, vec![refusal], &pending, Height(0));
            assert_eq!(checked.absent[0].result.is_superseded, expected);
        }
    }
}
