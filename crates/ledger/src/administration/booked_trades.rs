//! The rules of cancellations, and of the trades that the operators book: replacements and close-outs.
//!
//! A booked trade gets a result leaf and an index entry, so it is an ordinary settled trade to every reader.

use std::iter;

use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{
    Amount, Batch, Cancellation, CancellationDetails, ClearingEvent, Confirmation, DateTime, Epoch,
    Hash, HeadEvent, Height, IdentityDigest, Name, Quantity, ResultLocation, Rules, Trade,
    TradeDigests, TradeIndexes,
};

use super::{ActionResult, require};
use crate::clearing::{CancellationEntry, get_cancellation_key};
use crate::execution::OutcomeSource;
use crate::identity_table::IdentityTable;
use crate::records::Record;
use crate::rules::is_trade_covered;
use crate::transition::Transition;

/// What the decision on a booked trade needs besides the state.
pub(crate) struct BookingContext<'a, 'b> {
    pub identities: &'a mut IdentityTable<IdentityDigest>,
    pub source: &'a OutcomeSource<'b>,
    /// The `submitter` of the trade's result.
    pub signer: Name,
}

/// Returns the first operator that has signed the transaction of `batch`. A participant as the `submitter`
/// would receive the results of the close-out's trades with house accounts.
pub(crate) fn get_booking_submitter(batch: &Batch, rules: Rules) -> Name {
    let signed = batch.signed_transaction().filter(|_| rules.operator_submits_bookings);
    let operator = signed.and_then(|signed| {
        let mut signers = signed.signatures.iter().map(|entry| entry.signer);
        signers.find(|&signer| Some(signer) != signed.transaction.action.get_cosigner())
    });
    operator.unwrap_or(batch.signer())
}

/// A trade that has passed the checks of its terms and its identity.
struct Booking<'a> {
    trade: &'a Trade,
    indexes: TradeIndexes,
    identity: IdentityDigest,
    identity_index: usize,
    trade_digest: Hash,
}

/// Returns the key of the record that a trade with `identity` has been booked. Unlike an index entry,
/// that record is permanent, which it must be because no gate limits a booking.
fn get_booking_key(identity: IdentityDigest) -> u128 {
    Hash::of_value("hinterland/booked-identity", &identity).truncate()
}

impl crate::LedgerView {
    /// Returns the height at which the operators have booked a trade with `identity`.
    pub fn find_booking_height(&self, identity: IdentityDigest) -> Option<Height> {
        Some(self.state.records.find_entry(get_booking_key(identity))?.location.height())
    }
}

impl Transition<'_> {
    pub(super) fn cancel_trade(
        &mut self,
        context: &mut BookingContext,
        trade: &Trade,
        location: ResultLocation,
        restore_epoch: Epoch,
        replacement: Option<&Trade>,
    ) -> ActionResult {
        let indexes = self.check_terms(trade)?;
        let transaction_location = self.get_transaction_location();
        let height = transaction_location.height();
        require((Height(1)..height).contains(&location.height()), Outcome::InvalidTrade)?;
        require(restore_epoch == self.chain.get_restore_epoch(), Outcome::InvalidTrade)?;
        let record_key = get_cancellation_key(location);
        require(self.records.find_entry(record_key).is_none(), Outcome::AlreadyCancelled)?;
        let replacement = replacement
            .map(|trade| self.check_identity(context, trade, self.check_terms(trade)?))
            .transpose()?;

        self.records.insert_entry(Record::create_permanent(record_key, transaction_location));
        let mut reversal = trade.to_ref();
        reversal.quantity_mwh = Quantity(-trade.quantity_mwh.0);
        self.transfer_cash_and_energy(&reversal, indexes, None);
        let details =
            CancellationDetails { transaction_id: self.transaction_id, trade: trade.clone() };
        let cancellation = Cancellation {
            location,
            height,
            block_time: DateTime(self.chain.get_slot_start(self.slot)),
            details_digest: details.compute_digest(),
            details: Some(details),
        };
        let Amount(amount) = trade.compute_amount();
        for (index, cash_change) in [(indexes.buyer, amount), (indexes.seller, -amount)] {
            let head = &mut self.clearing.edit_book(index).book.cancellations_head;
            *head = cancellation.extend_head(*head);
            self.clearing.cancellations.insert_entry(CancellationEntry {
                participant_index: index as u32,
                transaction_location,
                cancellation: cancellation.clone(),
            });
            let event = ClearingEvent::Cancellation { trade: trade.clone(), location };
            self.add_entry(index, Amount(cash_change), event);
        }
        self.clearing.last_cancellation_height = height;
        replacement.into_iter().for_each(|booking| self.book_trade(context.signer, &booking));
        Ok(())
    }

    pub(super) fn close_out(
        &mut self,
        context: &mut BookingContext,
        participant: Name,
        confirmed_by: Option<Name>,
        trades: &[Trade],
    ) {
        for trade in trades {
            let booking = self.check_close_out(context, participant, confirmed_by, trade);
            let outcome = booking.map(|booking| self.book_trade(context.signer, &booking));
            self.clearing.results.row_outcomes.push(outcome.err().unwrap_or(Outcome::Applied));
        }
    }

    fn check_close_out<'t>(
        &mut self,
        context: &mut BookingContext,
        participant: Name,
        confirmed_by: Option<Name>,
        trade: &'t Trade,
    ) -> ActionResult<Booking<'t>> {
        let indexes = self.check_terms(trade)?;
        let counterparty = trade.get_other_party(participant);
        let [index, counterparty_index] =
            [participant, counterparty].map(|name| self.find_participant_index(name));
        let counterparty_index = counterparty_index?;
        require(
            self.governance.directory.participants[index?].is_suspended,
            Outcome::NotSuspended,
        )?;
        let is_house_account = self.clearing.get_book(counterparty_index).book.is_house_account;
        require(is_house_account || confirmed_by == Some(counterparty), Outcome::NotConfirmed)?;
        let booking = self.check_identity(context, trade, indexes);
        let is_covered = is_trade_covered(self, &trade.to_ref(), indexes, counterparty_index);
        // Without the index, a write set shows only whether the trade is booked, so the credit decides first.
        require(is_covered, Outcome::CreditExceeded).and(booking)
    }

    fn check_terms(&self, trade: &Trade) -> ActionResult<TradeIndexes> {
        let indexes = self.parent.directory.check_trade(trade.buyer, trade).ok();
        indexes
            .filter(|_| trade.delivery_start <= self.cutoffs.last_open)
            .ok_or(Outcome::InvalidTrade)
    }

    /// Refuses an identity that is pending, has a retained result, or has ever been booked.
    fn check_identity<'t>(
        &mut self,
        context: &mut BookingContext,
        trade: &'t Trade,
        indexes: TradeIndexes,
    ) -> ActionResult<Booking<'t>> {
        let digests = TradeDigests::new(iter::once(trade.to_ref()));
        let (identity, trade_digest) = (digests.identities[0], digests.trades[0]);
        let known_count = context.identities.items().len();
        let identity_index = context.identities.intern_identities(&[identity])[0] as usize;
        self.add_identities(&context.identities.items()[known_count..]);
        self.remove_cancelled_confirmation(identity_index);
        let has_result = match context.source {
            OutcomeSource::Rules(history) => {
                let inherited = history.find_entries(&[identity]).pop().map(|(_, entry)| entry);
                let latest = self.entries.find_entry(identity_index).copied().or(inherited);
                latest.is_some_and(|entry| entry.delivery_start >= self.cutoffs.oldest_result)
            }
            OutcomeSource::WriteSet(results) => {
                let given =
                    results.clearing.booked_trades.get(self.clearing.results.booked_trades.len());
                given.is_none_or(|given| given.trade != *trade)
            }
        };
        let is_in_use = has_result
            || self.pending.find_confirmation(identity_index).is_some()
            || self.records.find_entry(get_booking_key(identity)).is_some();
        require(!is_in_use, Outcome::TradeIdInUse)?;
        Ok(Booking { trade, indexes, identity, identity_index, trade_digest })
    }

    fn book_trade(&mut self, submitter: Name, booking: &Booking) {
        let &Booking { trade, indexes, identity, identity_index, trade_digest } = booking;
        let location = self.get_transaction_location();
        self.records.insert_entry(Record::create_permanent(get_booking_key(identity), location));
        self.transfer_cash_and_energy(
            &trade.to_ref(),
            indexes,
            Some(HeadEvent::Settlement(trade_digest)),
        );
        // The entry of a past delivery would expire at once, and leave the identity free.
        let retained_delivery = trade.delivery_start.max(self.cutoffs.first_open);
        self.record_booked_result(
            identity_index,
            identity,
            trade_digest.truncate(),
            retained_delivery,
        );
        self.clearing.results.booked_trades.push(Confirmation { submitter, trade: trade.clone() });
    }
}
