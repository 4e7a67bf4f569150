//! The rules of the names, keys and agents of the members.

use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{
    Amount, DirectoryEntry, MAX_AGENT_COUNT, MAX_PARTICIPANT_COUNT, Name, PublicKey,
};

use super::{ActionResult, require};
use crate::records::{Record, get_retirement_key};
use crate::transition::Transition;

/// The total of all participants' `revoked_agents` from which they count toward `MAX_AGENT_COUNT`.
/// It keeps the directory within the size that clients accept.
const MAX_EXEMPT_REVOKED_AGENT_COUNT: usize = 500_000;

impl Transition<'_> {
    pub(super) fn admit_participant(
        &mut self,
        name: Name,
        public_key: PublicKey,
        credit_limit: Amount,
    ) -> ActionResult {
        self.require_unused_name(name, false)?;
        self.require_unused_key(name, public_key)?;
        require(
            self.governance.directory.participants.len() < MAX_PARTICIPANT_COUNT,
            Outcome::LimitReached,
        )?;
        let entry = DirectoryEntry::new(name, public_key, self.get_transaction_location().height);
        if self.rules.has_clearing {
            self.clearing.open_book(self.governance.directory.participants.len(), name);
        }
        self.governance.directory.to_mut().participants.push(entry);
        self.accounts.open_account(credit_limit);
        Ok(())
    }

    pub(super) fn authorise_agent(&mut self, participant: Name, agent: Name) -> ActionResult {
        self.find_participant_index(agent)?;
        let participants = &self.governance.directory.participants;
        let count_revoked = || participants.iter().map(|entry| entry.revoked_agents.len()).sum();
        let revoked_count = *self.governance.revoked_agent_count.get_or_insert_with(count_revoked);
        let counts_revoked =
            !self.rules.exempts_revoked_agents || revoked_count >= MAX_EXEMPT_REVOKED_AGENT_COUNT;
        let entry = self.edit_participant(participant)?;
        let revoked_agents = entry.revoked_agents.iter().filter(|_| counts_revoked);
        let mut counted = entry.agents.iter().chain(revoked_agents);
        let has_capacity = counted.clone().count() < MAX_AGENT_COUNT;
        require(has_capacity || counted.any(|&name| name == agent), Outcome::LimitReached)?;
        let old_count = entry.revoked_agents.len();
        move_name(agent, &mut entry.revoked_agents, &mut entry.agents);
        let removed_count = old_count - entry.revoked_agents.len();
        self.governance.revoked_agent_count = Some(revoked_count - removed_count);
        Ok(())
    }

    pub(super) fn revoke_agent(&mut self, participant: Name, agent: Name) -> ActionResult {
        let entry = self.edit_participant(participant)?;
        require(entry.has_ever_authorised(agent), Outcome::UnknownAgent)?;
        let old_count = entry.revoked_agents.len();
        move_name(agent, &mut entry.agents, &mut entry.revoked_agents);
        let added_count = entry.revoked_agents.len() - old_count;
        self.governance.revoked_agent_count.iter_mut().for_each(|count| *count += added_count);
        Ok(())
    }

    /// Keeps `public_key` from being used again, which would revive its tokens and signatures.
    pub fn retire_key(&mut self, public_key: PublicKey) {
        if self.rules.retires_keys {
            let location = self.get_transaction_location();
            self.records
                .insert_entry(Record::create_permanent(get_retirement_key(public_key), location));
        }
    }

    /// From version 3 it omits the participants that this block has admitted. They have no summary
    /// in it, so their feeds could not show a transaction.
    pub(super) fn find_participant_index(&self, name: Name) -> ActionResult<usize> {
        let index = self.find_entry_index(name)?;
        let has_summary = index < self.parent.directory.participants().len();
        require(has_summary || !self.rules.defers_admissions, Outcome::UnknownParticipant)?;
        Ok(index)
    }

    /// Also finds the participants that this block has admitted.
    fn find_entry_index(&self, name: Name) -> ActionResult<usize> {
        let inherited = &self.parent.directory;
        let entries = &self.governance.directory.participants;
        let mut admitted = inherited.participants().len()..entries.len();
        let index = inherited.find_participant_index(name);
        let index = index.or_else(|| admitted.find(|&index| entries[index].name == name));
        index.ok_or(Outcome::UnknownParticipant)
    }

    pub(super) fn edit_participant(&mut self, name: Name) -> ActionResult<&mut DirectoryEntry> {
        let index = self.find_participant_index(name)?;
        Ok(&mut self.governance.directory.to_mut().participants[index])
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
            let was_used = self.records.find_entry(get_retirement_key(public_key)).is_some()
                || genesis.iter_readers().any(|reader| reader.public_key == public_key)
                || genesis.participants.iter().any(|entry| entry.public_key == public_key);
            require(!was_used, Outcome::KeyInUse)?;
        }
        let settings = self.get_settings();
        let reserved = self.chain.genesis().iter_readers().filter(|reader| reader.name != name);
        let reader_keys = settings.iter_readers().chain(reserved).map(|reader| reader.public_key);
        let participant_keys =
            self.governance.directory.participants.iter().map(|entry| entry.public_key);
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
