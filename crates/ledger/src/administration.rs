//! The rules of administrative transactions. They execute after the confirmations of their block,
//! so a change affects confirmations and signatures from the next block. Only a gate extension also
//! covers its own block.

use foldhash::HashSet;
use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{
    AdminAction, Amount, DirectoryEntry, GateExtension, MAX_AGENT_COUNT, MAX_PARTICIPANT_COUNT,
    Name, PaymentDirection, PaymentReference, PublicKey, ReferenceMatching, ResultLocation,
    Transaction,
};

use crate::cutoffs::is_in_retention;
use crate::governance::ReaderRole;
use crate::markers::create_credit_limit_marker;
use crate::records::{Record, get_retirement_key, list_duplicate_keys};
use crate::transition::Transition;

/// The total of all participants' `revoked_agents` from which they count toward `MAX_AGENT_COUNT`.
/// It keeps the directory within the size that clients accept.
const MAX_EXEMPT_REVOKED_AGENT_COUNT: usize = 500_000;

/// An error is the outcome of an action that has changed nothing.
pub(crate) type ActionResult<T = ()> = Result<T, Outcome>;

pub(crate) fn require(condition: bool, refusal: Outcome) -> ActionResult {
    if condition { Ok(()) } else { Err(refusal) }
}

impl Transition<'_> {
    /// Decides and applies the block's next transaction, which has been verified.
    pub fn execute_transaction(&mut self, transaction: &Transaction) {
        let outcome = self.execute_action(&transaction.action).err().unwrap_or(Outcome::Applied);
        self.records.push(Record::for_transaction(transaction, self.get_transaction_location()));
        self.transaction_outcomes.push(outcome);
    }

    fn execute_action(&mut self, action: &AdminAction) -> ActionResult {
        match *action {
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
                self.edit_account(index).credit_limit = credit_limit;
                self.removed_marker_keys.push(create_credit_limit_marker(index).key);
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
                self.record_payment(participant, direction, amount, reference)?;
            }
            AdminAction::ChangeNodes(ref change) => {
                let is_valid = self.node_change.is_none()
                    && self.chain.apply_node_change(change).is_ok()
                    && (!self.rules.retires_keys || self.chain.check_retired_keys(change).is_ok());
                require(is_valid, Outcome::InvalidNodeChange)?;
                self.node_change = Some(change.compute_digest());
            }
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
                let entry = self.edit_participant(participant)?;
                require(entry.has_ever_authorised(agent), Outcome::UnknownAgent)?;
                move_name(agent, &mut entry.agents, &mut entry.revoked_agents);
            }
        }
        Ok(())
    }

    fn admit_participant(
        &mut self,
        name: Name,
        public_key: PublicKey,
        credit_limit: Amount,
    ) -> ActionResult {
        self.require_unused_name(name, false)?;
        self.require_unused_key(name, public_key)?;
        require(self.directory.participants.len() < MAX_PARTICIPANT_COUNT, Outcome::LimitReached)?;
        let entry = DirectoryEntry::new(name, public_key, self.get_transaction_location().height);
        self.directory.to_mut().participants.push(entry);
        self.open_account(credit_limit);
        Ok(())
    }

    fn authorise_agent(&mut self, participant: Name, agent: Name) -> ActionResult {
        self.find_participant_index(agent)?;
        let revoked_counts = self.directory.participants.iter().map(|p| p.revoked_agents.len());
        let counts_revoked = !self.rules.exempts_revoked_agents
            || revoked_counts.sum::<usize>() >= MAX_EXEMPT_REVOKED_AGENT_COUNT;
        let entry = self.edit_participant(participant)?;
        let revoked_agents = entry.revoked_agents.iter().filter(|_| counts_revoked);
        let mut counted = entry.agents.iter().chain(revoked_agents);
        let has_capacity = counted.clone().count() < MAX_AGENT_COUNT;
        require(has_capacity || counted.any(|&name| name == agent), Outcome::LimitReached)?;
        move_name(agent, &mut entry.revoked_agents, &mut entry.agents);
        Ok(())
    }

    fn extend_gate(&mut self, extension: GateExtension) -> ActionResult {
        let timestamp = self.chain.get_slot_start(self.slot);
        require(self.cutoffs().allows_extension(&extension, timestamp), Outcome::TooLate)?;
        let timestamp = self.chain.get_slot_start(self.expiry_hold.map_or(self.slot, |h| h.slot));
        let extensions = &mut self.directory.to_mut().gate_extensions;
        extensions.retain(|earlier| is_in_retention(earlier, timestamp));
        extensions.push(extension);
        Ok(())
    }

    fn record_payment(
        &mut self,
        participant: Name,
        direction: PaymentDirection,
        amount: Amount,
        reference: &PaymentReference,
    ) -> ActionResult {
        let index = self.find_participant_index(participant)?;
        require(!self.is_duplicate_reference(reference), Outcome::DuplicateReference)?;
        let balance_change = match direction {
            PaymentDirection::FromParticipant => amount.0,
            PaymentDirection::ToParticipant => {
                require(amount <= self.get_available_credit(index), Outcome::CreditExceeded)?;
                -amount.0
            }
        };
        self.edit_account(index).cash_balance.0 += balance_change;
        self.clearing_balance.0 -= balance_change;
        self.record_reference(reference, self.get_transaction_location());
        Ok(())
    }

    /// From version 3 the prefix tree holds every reference, because no payment executes while one is
    /// unrevealed.
    fn is_duplicate_reference(&mut self, reference: &PaymentReference) -> bool {
        if self.rules.reference_matching != ReferenceMatching::LookAlike {
            return self
                .has_any_record(list_duplicate_keys(reference, self.rules.reference_matching));
        }
        self.reference_forms.has_resembling_reference(reference.as_str(), |range| {
            let inherited = self.parent.records.iter_from(*range.start()).map(|record| record.key);
            let added = self.reference_edges.range(range.clone()).copied();
            inherited.take_while(|key| range.contains(key)).chain(added).collect()
        })
    }

    /// `location` is that of the payment.
    pub fn record_reference(&mut self, reference: &PaymentReference, location: ResultLocation) {
        if self.rules.reference_matching != ReferenceMatching::LookAlike {
            let records =
                Record::list_for_payment(reference, location, self.rules.reference_matching);
            return self.records.extend(records);
        }
        for key in self.reference_forms.list_edge_keys(reference.as_str()) {
            if self.parent.records.find_entry(key).is_none() && self.reference_edges.insert(key) {
                self.records.push(Record::create_permanent(key, location));
            }
        }
    }

    fn has_any_record(&self, keys: impl IntoIterator<Item = u128>) -> bool {
        let keys = HashSet::from_iter(keys);
        keys.iter().any(|&key| self.parent.records.find_entry(key).is_some())
            || self.records.iter().any(|record| keys.contains(&record.key))
    }

    /// Keeps `public_key` from being used again, which would revive its tokens and signatures.
    pub fn retire_key(&mut self, public_key: PublicKey) {
        if self.rules.retires_keys {
            let location = self.get_transaction_location();
            self.records.push(Record::create_permanent(get_retirement_key(public_key), location));
        }
    }

    /// From version 3 it omits the participants that this block has admitted. They have no summary
    /// in it, so their feeds could not show a transaction.
    fn find_participant_index(&self, name: Name) -> ActionResult<usize> {
        let index = self.find_entry_index(name)?;
        let has_summary = index < self.parent.directory.participants().len();
        require(has_summary || !self.rules.defers_admissions, Outcome::UnknownParticipant)?;
        Ok(index)
    }

    /// Also finds the participants that this block has admitted.
    fn find_entry_index(&self, name: Name) -> ActionResult<usize> {
        let inherited = &self.parent.directory;
        let entries = &self.directory.participants;
        let mut admitted = inherited.participants().len()..entries.len();
        let index = inherited.find_participant_index(name);
        let index = index.or_else(|| admitted.find(|&index| entries[index].name == name));
        index.ok_or(Outcome::UnknownParticipant)
    }

    fn edit_participant(&mut self, name: Name) -> ActionResult<&mut DirectoryEntry> {
        let index = self.find_participant_index(name)?;
        Ok(&mut self.directory.to_mut().participants[index])
    }

    /// A name of the genesis file keeps its role, so that a client can rely on that role offline.
    pub fn require_unused_name(&self, name: Name, is_genesis_role: bool) -> ActionResult {
        let is_reserved =
            !is_genesis_role && self.chain.genesis_directory().find_member_key(name).is_some();
        let is_reader = self.get_settings().iter_readers().any(|reader| reader.name == name);
        let is_participant = self.find_entry_index(name).is_ok();
        require(!(is_reserved || is_reader || is_participant), Outcome::NameInUse)
    }

    /// The key of an auditor or an operator of the genesis file stays reserved for its name. From
    /// version 3 no retired key returns, which includes each key of that file that is not in use.
    pub fn require_unused_key(&self, name: Name, public_key: PublicKey) -> ActionResult {
        if self.rules.retires_keys {
            let genesis = self.chain.genesis();
            let was_used = self.has_any_record([get_retirement_key(public_key)])
                || genesis.iter_readers().any(|reader| reader.public_key == public_key)
                || genesis.participants.iter().any(|entry| entry.public_key == public_key);
            require(!was_used, Outcome::KeyInUse)?;
        }
        let settings = self.get_settings();
        let reserved = self.chain.genesis().iter_readers().filter(|reader| reader.name != name);
        let reader_keys = settings.iter_readers().chain(reserved).map(|reader| reader.public_key);
        let participant_keys = self.directory.participants.iter().map(|entry| entry.public_key);
        require(participant_keys.chain(reader_keys).all(|key| key != public_key), Outcome::KeyInUse)
    }
}

/// Removes `name` from `source`, and appends it to `destination` unless it is there.
fn move_name(name: Name, source: &mut Vec<Name>, destination: &mut Vec<Name>) {
    source.retain(|&other| other != name);
    if !destination.contains(&name) {
        destination.push(name);
    }
}
