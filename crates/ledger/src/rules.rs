//! The settlement rules. They decide the outcome of one confirmation and change no value
//! of the state.

use hinterland_types::{Amount, Intent, Outcome, TradeIndexes, TradeRef};

use crate::clearing::get_max_increase;
use crate::request::Request;
use crate::transition::Transition;

/// Decides `request` on the state that `transition` has reached. The first rule that applies gives
/// the outcome.
#[inline]
pub(crate) fn decide_outcome(transition: &mut Transition, request: &Request) -> Outcome {
    let trade = &request.trade;
    let cutoffs = &transition.cutoffs;
    let directory = &*transition.parent.directory;
    let [buyer, seller, signer] =
        [request.indexes.buyer, request.indexes.seller, request.submitter]
            .map(|index| &directory.participants()[index]);

    // 1. An agent has the authority of both parties. Without it, it learns nothing of the trade.
    let is_agent = request.is_from_agent();
    if is_agent && !(buyer.agents.contains(&signer.name) && seller.agents.contains(&signer.name)) {
        return Outcome::Unauthorised;
    }

    // 2. A final result stands for as long as it is retained.
    let earlier = transition.entries.find_entry(request.identity_index);
    let earlier = earlier.filter(|entry| entry.delivery_start >= cutoffs.oldest_result);
    if let Some(earlier) = earlier {
        let own_digests = [request.trade_digest.truncate(), request.get_withdrawal_digest()];
        if own_digests.contains(&earlier.terms_digest) {
            return Outcome::Duplicate(earlier.location);
        }
        if earlier.delivery_start >= transition.oldest_superseding {
            return Outcome::Conflict;
        }
    }

    // 3. The gate is open, and delivery is within the horizon.
    if !(cutoffs.first_open..=cutoffs.last_open).contains(&trade.delivery_start) {
        return Outcome::OutsideWindow;
    }

    // 4. A party withdraws its own confirmation, even during a suspension.
    let intent = request.batch.intent();
    let pending = transition.pending.find_confirmation(request.identity_index);
    if intent == Intent::Withdraw {
        return match pending.filter(|pending| pending.submitter == request.submitter) {
            Some(own) if own.trade_digest == request.trade_digest => Outcome::Withdrawn,
            Some(_) => Outcome::Mismatch,
            None => Outcome::NotPending,
        };
    }

    // 5. Terms that an earlier result has superseded start no new trade.
    if pending.as_ref().is_none_or(|pending| pending.trade_digest != request.trade_digest)
        && transition.is_superseded(request)
    {
        return Outcome::Conflict;
    }

    // 6. No participant and no zone is suspended, and the terms are within the current limits.
    // A result that only a hold retains suspends its identity, because its gate may still reopen.
    if earlier.is_some()
        || buyer.is_suspended
        || seller.is_suspended
        || signer.is_suspended
        || directory.is_zone_suspended(request.indexes.zone)
    {
        return Outcome::Suspended;
    }
    if !directory.settings().is_within_limits(trade.quantity_mwh, trade.price_per_mwh) {
        return Outcome::OutsideLimits;
    }

    // 7. Both parties agree.
    match pending {
        // Its gate has closed, so it can only expire.
        Some(pending) if pending.delivery_start < cutoffs.first_open => Outcome::Mismatch,
        // An agent confirms both sides, which replaces either party's pending confirmation.
        _ if is_agent => check_credit(transition, request),
        Some(pending) if pending.submitter == request.submitter => {
            let may_replace = (intent.is_correction() && !transition.has_later_terms(request))
                || !transition.rules.has_intents;
            if may_replace || pending.trade_digest == request.trade_digest {
                Outcome::Pending
            } else {
                Outcome::Mismatch
            }
        }
        Some(pending)
            if pending.trade_digest == request.trade_digest
                && !transition.has_later_refusal(request) =>
        {
            check_credit(transition, request)
        }
        Some(_) => Outcome::Mismatch,
        None if transition.has_pending_quota(request.submitter) => Outcome::Pending,
        None => Outcome::QuotaExceeded,
    }
}

/// 8. No party's exposure rises above its credit limit plus its collateral.
fn check_credit(transition: &mut Transition, request: &Request) -> Outcome {
    let Request { trade, indexes, .. } = request;
    let is_overexposed = |&party: &usize| !is_trade_covered(transition, trade, *indexes, party);
    match [indexes.buyer, indexes.seller].into_iter().find(is_overexposed) {
        None => Outcome::Settled,
        // The trade may be within the limit that the operators are about to set.
        Some(party) if transition.is_credit_limit_unset(party) => Outcome::Suspended,
        Some(_) => Outcome::CreditRejected,
    }
}

/// Returns whether the headroom of the buyer or seller with the index `party` covers `trade`.
#[inline(always)]
pub(crate) fn is_trade_covered(
    transition: &mut Transition,
    trade: &TradeRef,
    indexes: TradeIndexes,
    party: usize,
) -> bool {
    let Amount(amount) = trade.compute_amount();
    let is_seller = party == indexes.seller;
    let payment = if is_seller { -amount } else { amount };
    // The first check uses bounds, which spare a party that is far from its limit the lookup of its positions.
    let Some(risk_price) = transition.clearing.find_risk_price(indexes.zone) else {
        let is_payer = is_seller == (amount < 0);
        if !is_payer || payment <= transition.get_headroom(party).0 {
            return true;
        }
        transition.clearing.apply_deferred(party);
        return payment <= transition.get_headroom(party).0;
    };
    let change = trade.list_position_changes(indexes.zone)[usize::from(is_seller)];
    if payment + get_max_increase(&change, risk_price).0 <= transition.get_headroom(party).0.max(0)
    {
        return true;
    }
    transition.clearing.apply_deferred(party);
    let Amount(increase) = transition.clearing.predict_exposure_change(party, &change);
    payment + increase <= transition.get_headroom(party).0.max(0)
}
