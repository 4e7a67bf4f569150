//! The rules of the transactions that change the settings.

use hinterland_types::TransactionOutcome as Outcome;
use hinterland_types::{
    Auditor, MAX_AUDITOR_COUNT, MAX_OPERATOR_COUNT, MAX_ZONE_COUNT, Name, PublicKey, Settings,
};

use super::{ActionResult, require};
use crate::transition::Transition;

#[derive(Clone, Copy)]
pub(crate) enum ReaderRole {
    Auditor,
    Operator,
}

impl ReaderRole {
    fn select_members(self, settings: &mut Settings) -> &mut Vec<Auditor> {
        match self {
            Self::Auditor => &mut settings.auditors,
            Self::Operator => &mut settings.operators,
        }
    }

    fn get_max_count(self) -> usize {
        match self {
            Self::Auditor => MAX_AUDITOR_COUNT,
            Self::Operator => MAX_OPERATOR_COUNT,
        }
    }
}

impl Transition<'_> {
    /// Includes the changes of the block's earlier transactions.
    pub fn get_settings(&self) -> Settings {
        Settings::new(self.chain.genesis(), &self.governance.setting_overrides)
    }

    /// Applies `edit`, unless it leaves a threshold that the operators cannot reach.
    pub fn edit_settings(
        &mut self,
        edit: impl FnOnce(&mut Settings) -> ActionResult,
    ) -> ActionResult {
        let mut settings = self.get_settings();
        edit(&mut settings)?;
        let is_reachable = settings.operator_threshold as usize <= settings.operators.len();
        require(is_reachable, Outcome::TooFewOperators)?;
        self.governance.setting_overrides = settings.list_overrides(self.chain.genesis()).into();
        Ok(())
    }

    /// Applies an `edit` that has no refusal of its own.
    pub fn set_settings(&mut self, edit: impl FnOnce(&mut Settings)) -> ActionResult {
        self.edit_settings(|settings| {
            edit(settings);
            Ok(())
        })
    }

    pub fn add_zone(&mut self, zone: Name) -> ActionResult {
        self.edit_settings(|Settings { zones, .. }| {
            require(!zones.contains(&zone), Outcome::NameInUse)?;
            require(zones.len() < MAX_ZONE_COUNT, Outcome::LimitReached)?;
            zones.push(zone);
            Ok(())
        })
    }

    pub fn set_zone_suspension(&mut self, zone: Name, is_suspended: bool) -> ActionResult {
        self.edit_settings(|Settings { zones, suspended_zones, .. }| {
            require(zones.contains(&zone), Outcome::UnknownZone)?;
            suspended_zones.retain(|&other| other != zone);
            suspended_zones.extend(is_suspended.then_some(zone));
            Ok(())
        })
    }

    pub fn add_reader(
        &mut self,
        role: ReaderRole,
        name: Name,
        public_key: PublicKey,
    ) -> ActionResult {
        let mut initial = Settings::new(self.chain.genesis(), &[]);
        let had_role = role.select_members(&mut initial).iter().any(|member| member.name == name);
        self.require_unused_name(name, had_role)?;
        self.require_unused_key(name, public_key)?;
        self.edit_settings(|settings| {
            let members = role.select_members(settings);
            require(members.len() < role.get_max_count(), Outcome::LimitReached)?;
            members.push(Auditor { name, public_key });
            Ok(())
        })
    }

    pub fn remove_reader(&mut self, role: ReaderRole, name: Name) -> ActionResult {
        let mut settings = self.get_settings();
        let member = role.select_members(&mut settings).iter().find(|member| member.name == name);
        let public_key = member.ok_or(Outcome::UnknownMember)?.public_key;
        self.set_settings(|settings| {
            role.select_members(settings).retain(|member| member.name != name)
        })?;
        self.retire_key(public_key);
        Ok(())
    }
}
