//! Decides whether refused terms are pending nevertheless.
//!
//! The ledger answers `suspended`, `outside_limits` and `outside_window` without a look at the
//! pending confirmation, which an earlier batch of any process with this key may have stored.

use std::time::Duration;

use foldhash::HashMap;
use hinterland_types::{Chain, Height, Intent, Name, Outcome, ProvenResult, Trade};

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
        chain: &Chain,
        mut refusals: Vec<Refusal>,
        pending_trades: &[Trade],
        height: Height,
    ) -> Self {
        let trades = HashMap::from_iter(pending_trades.iter().map(|t| (t.to_identity(), t)));
        for refusal in &mut refusals {
            let terms = trades.get(&refusal.result.trade().to_identity()).copied();
            refusal.result.is_superseded =
                terms.is_some_and(|trade| has_later_replacement(chain, refusal, trade));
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
    chain: &Chain,
    Refusal { intent, result, .. }: &Refusal,
    pending: &Trade,
) -> bool {
    let gate_closure = Duration::from_mins(chain.parameters().gate_closure_min.into());
    let refused_at = chain.get_slot_start(result.header().slot);
    intent.is_correction()
        && result.outcome() == Outcome::Mismatch
        && refused_at + gate_closure < pending.delivery_start.start()
}
