//! The rules of administrative transactions. They execute after the confirmations of their block,
//! so a change affects confirmations and signatures from the next block. Only a gate extension also
//! covers its own block.

mod booked_trades;
mod collateral;
mod cycles;
mod epoch_change;
mod governance;
mod lost_blocks;
mod members;
mod payments;
mod transfers;

use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{
    AdminAction, Amount, ClearingEntry, ClearingEvent, GateExtension, PaymentTerms, Transaction,
};

pub(crate) use self::booked_trades::{BookingContext, get_booking_submitter};
use self::governance::ReaderRole;
use crate::cutoffs::is_in_retention;
use crate::markers::create_credit_limit_marker;
use crate::records::Record;
use crate::transition::{CashAccount, Posting, Transition};

/// An error is the outcome of an action that has moved no cash and no energy.
pub(crate) type ActionResult<T = ()> = Result<T, Outcome>;

pub(crate) fn require(condition: bool, refusal: Outcome) -> ActionResult {
    if condition { Ok(()) } else { Err(refusal) }
}

impl Transition<'_> {
    /// Decides and applies the block's next transaction, which has been verified.
    pub fn execute_transaction(&mut self, transaction: &Transaction, context: &mut BookingContext) {
        self.transaction_id = transaction.compute_id();
        let outcome = self.execute_action(transaction, context).err().unwrap_or(Outcome::Applied);
        self.records
            .insert_entry(Record::for_transaction(transaction, self.get_transaction_location()));
        self.results.transaction_outcomes.push(outcome);
    }

    fn execute_action(
        &mut self,
        transaction: &Transaction,
        context: &mut BookingContext,
    ) -> ActionResult {
        match transaction.action {
            AdminAction::AdmitParticipant { participant, public_key, credit_limit } => {
                self.admit_participant(participant, public_key, credit_limit)?;
            }
            AdminAction::SuspendParticipant { participant } => {
                self.edit_participant(participant)?.is_suspended = true;
            }
            AdminAction::ReinstateParticipant { participant } => {
                self.edit_participant(participant)?.is_suspended = false;
            }
            AdminAction::SetCreditLimit { participant, credit_limit } => {
                let index = self.find_participant_index(participant)?;
                self.accounts.edit_account(index).credit_limit = credit_limit;
                self.records.remove_entry(create_credit_limit_marker(index).key);
            }
            AdminAction::RotateKey { participant, public_key } => {
                self.find_participant_index(participant)?;
                self.require_unused_key(participant, public_key)?;
                let entry = self.edit_participant(participant)?;
                let old_key = std::mem::replace(&mut entry.public_key, public_key);
                self.retire_key(old_key);
            }
            AdminAction::ExtendGate(extension) => self.extend_gate(extension)?,
            AdminAction::RecordPayment { participant, direction, amount, ref reference } => {
                self.record_payment(PaymentTerms { participant, direction, amount }, reference)?;
            }
            AdminAction::ChangeNodes(ref change) => {
                self.change_nodes(change, transaction.expires_at)?;
            }
            AdminAction::ActivateChange { ref change, .. } => self.activate_change(change)?,
            AdminAction::CancelChange { epoch } => self.cancel_change(epoch)?,
            AdminAction::AddOperator { operator, public_key } => {
                self.add_reader(ReaderRole::Operator, operator, public_key)?;
            }
            AdminAction::RemoveOperator { operator } => {
                self.remove_reader(ReaderRole::Operator, operator)?;
            }
            AdminAction::SetOperatorThreshold { operator_threshold } => {
                self.set_settings(|settings| settings.operator_threshold = operator_threshold)?;
            }
            AdminAction::AddZone { zone } => self.add_zone(zone)?,
            AdminAction::SuspendZone { zone } => self.set_zone_suspension(zone, true)?,
            AdminAction::ReinstateZone { zone } => self.set_zone_suspension(zone, false)?,
            AdminAction::SetPriceLimit { price_limit } => self.set_settings(|settings| {
                settings.price_limit = price_limit;
                settings.peak_price_limit = settings.peak_price_limit.max(price_limit);
            })?,
            AdminAction::SetQuantityLimit { quantity_limit } => self.set_settings(|settings| {
                settings.quantity_limit = quantity_limit;
                settings.peak_quantity_limit = settings.peak_quantity_limit.max(quantity_limit);
            })?,
            AdminAction::SetPendingQuota { pending_quota } => {
                self.set_settings(|settings| settings.pending_quota = pending_quota)?;
            }
            AdminAction::SetNetworkDelay { network_delay_ms } => {
                self.set_settings(|settings| settings.network_delay_ms = network_delay_ms)?;
            }
            AdminAction::RevealReferences { ref references } => {
                references.iter().for_each(|reference| self.reveal_reference(reference));
            }
            AdminAction::DeclareLostBlocks(declared) => self.declare_lost_blocks(declared)?,
            AdminAction::SetCollateral { participant, collateral } => {
                self.set_collateral(participant, collateral)?;
            }
            AdminAction::SetRiskPrice(price) => self.set_risk_price(price)?,
            AdminAction::SetCurrency { currency } => self.set_currency(currency)?,
            AdminAction::CloseCycle { cycle, value_date } => self.close_cycle(cycle, value_date)?,
            AdminAction::RecordPayments { ref payments } => self.record_payments(payments),
            AdminAction::ReversePayment { participant, direction, amount, ref reference } => {
                self.reverse_payment(PaymentTerms { participant, direction, amount }, reference)?;
            }
            AdminAction::CancelTrade { ref trade, location, restore_epoch, ref replacement } => {
                self.cancel_trade(context, trade, location, restore_epoch, replacement.as_deref())?;
            }
            AdminAction::OpenHouseAccount { participant, public_key, credit_limit } => {
                self.open_house_account(participant, public_key, credit_limit)?;
            }
            AdminAction::PostEntries { ref reference, ref entries } => {
                self.post_entries(reference, entries)?
            }
            AdminAction::CloseOut { participant, confirmed_by, ref trades } => {
                self.close_out(context, participant, confirmed_by, trades);
            }
            AdminAction::AddAuditor { auditor, public_key } => {
                self.add_reader(ReaderRole::Auditor, auditor, public_key)?;
            }
            AdminAction::RemoveAuditor { auditor } => {
                self.remove_reader(ReaderRole::Auditor, auditor)?;
            }
            AdminAction::AuthoriseAgent { participant, agent } => {
                self.authorise_agent(participant, agent)?;
            }
            AdminAction::RevokeAgent { participant, agent } => {
                self.revoke_agent(participant, agent)?;
            }
        }
        Ok(())
    }

    /// Moves `cash_change` from the clearing account to the participant.
    fn post_cash(&mut self, participant_index: usize, cash_change: Amount) {
        if cash_change != Amount(0) {
            let credit = CashAccount::Participant(participant_index);
            self.accounts.post(Posting {
                debit: CashAccount::Clearing,
                credit,
                amount: cash_change,
            });
        }
    }

    /// Like `post_cash`, and adds an entry to the participant's summary.
    fn post_entry(&mut self, participant_index: usize, cash_change: Amount, event: ClearingEvent) {
        self.post_cash(participant_index, cash_change);
        self.add_entry(participant_index, cash_change, event);
    }

    fn add_entry(&mut self, participant_index: usize, cash_change: Amount, event: ClearingEvent) {
        let entries = self.clearing.results.entries.entry(participant_index as u32).or_default();
        entries.push(ClearingEntry { transaction_id: self.transaction_id, cash_change, event });
    }

    fn extend_gate(&mut self, extension: GateExtension) -> ActionResult {
        let timestamp = self.chain.get_slot_start(self.slot);
        require(self.cutoffs.allows_extension(&extension, timestamp), Outcome::TooLate)?;
        let timestamp = self.chain.get_slot_start(self.expiry_hold.map_or(self.slot, |h| h.slot));
        let extensions = &mut self.governance.directory.to_mut().gate_extensions;
        extensions.retain(|earlier| is_in_retention(earlier, timestamp));
        extensions.push(extension);
        Ok(())
    }
}
