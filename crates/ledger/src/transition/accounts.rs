//! The accounts during one block. All cash moves through [`AccountDrafts::post`].

use hinterland_types::{Amount, DirectoryState, Hash, QuarterHour};

use super::merge_plan::MergePlan;
use crate::member_table::MemberTable;
use crate::parallel::Parallelism;
use crate::settlements::PartySettlements;
use crate::state::{AccountEntry, State, derive_salt};

#[derive(Debug, Clone, Copy)]
pub(crate) enum CashAccount {
    /// By participant index.
    Participant(usize),
    Clearing,
}

/// Lowers the balance of `debit` by `amount`, and raises that of `credit`, so the sum of all balances
/// stays zero. A negative `amount` moves the other way.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Posting {
    pub debit: CashAccount,
    pub credit: CashAccount,
    pub amount: Amount,
}

/// An account that the block has changed.
#[derive(Clone, Default)]
pub(crate) struct AccountDraft {
    cash_balance: Amount,
    pub credit_limit: Amount,
    pub pending_count: u64,
    /// The greatest `pending_count` since the end of the parent block.
    pub peak_pending_count: u64,
}

pub(crate) struct AccountDrafts<'a> {
    parent: &'a State,
    /// Indexed by participant.
    drafts: Vec<Option<AccountDraft>>,
    clearing_balance: Amount,
}

impl<'a> AccountDrafts<'a> {
    pub fn new(parent: &'a State) -> Self {
        let drafts = vec![None; parent.directory.participants().len()];
        Self { parent, drafts, clearing_balance: parent.fixed_state.clearing_balance }
    }

    pub fn clearing_balance(&self) -> Amount {
        self.clearing_balance
    }

    pub fn get_pending_count(&self, participant_index: usize) -> u64 {
        match &self.drafts[participant_index] {
            Some(draft) => draft.pending_count,
            None => self.parent.get_account(participant_index).pending_count,
        }
    }

    pub fn get_cash_balance(&self, participant_index: usize) -> Amount {
        match &self.drafts[participant_index] {
            Some(draft) => draft.cash_balance,
            None => self.parent.get_account(participant_index).account.cash_balance,
        }
    }

    /// Returns the participant's cash balance plus its credit limit.
    pub fn get_available_credit(&self, participant_index: usize) -> Amount {
        if let Some(draft) = &self.drafts[participant_index] {
            return Amount(draft.cash_balance.0 + draft.credit_limit.0);
        }
        let account = &self.parent.get_account(participant_index).account;
        Amount(account.cash_balance.0 + account.credit_limit.0)
    }

    /// The caller has checked any credit limit.
    #[inline]
    pub fn post(&mut self, Posting { debit, credit, amount }: Posting) {
        self.edit_balance(debit).0 -= amount.0;
        self.edit_balance(credit).0 += amount.0;
    }

    #[inline]
    fn edit_balance(&mut self, account: CashAccount) -> &mut Amount {
        match account {
            CashAccount::Participant(index) => &mut self.edit_account(index).cash_balance,
            CashAccount::Clearing => &mut self.clearing_balance,
        }
    }

    /// Adds the account of the participant that has just been appended to the directory.
    pub fn open_account(&mut self, credit_limit: Amount) {
        self.drafts.push(Some(AccountDraft { credit_limit, ..AccountDraft::default() }));
    }

    #[inline]
    pub fn edit_account(&mut self, participant_index: usize) -> &mut AccountDraft {
        self.drafts[participant_index].get_or_insert_with(|| {
            let AccountEntry { account, pending_count, .. } =
                self.parent.get_account(participant_index);
            AccountDraft {
                cash_balance: account.cash_balance,
                credit_limit: account.credit_limit,
                pending_count: *pending_count,
                peak_pending_count: *pending_count,
            }
        })
    }

    /// Loads the parent's accounts of those participants that have no draft into the processor's cache.
    pub fn prefetch_accounts(&self, participant_indexes: impl Iterator<Item = usize>) {
        let indexes = Vec::from_iter(participant_indexes.filter(|&i| self.drafts[i].is_none()));
        self.parent.accounts.prefetch_entries(&indexes, 1);
    }

    /// Returns the accounts after the block. Those of `plan` lose their positions before `oldest_position`.
    pub(super) fn commit(
        mut self,
        directory: &DirectoryState,
        settlements: &PartySettlements,
        plan: &MergePlan,
        salt_seed: Hash,
        oldest_position: QuarterHour,
        parallelism: Parallelism,
    ) -> MemberTable<AccountEntry> {
        let stored = &self.parent.accounts;
        let parties = (0..self.drafts.len()).filter(|&index| settlements.has_party(index));
        for index in plan.accounts.ones().chain(parties) {
            self.edit_account(index);
        }
        let indexes = Vec::from_iter((0..self.drafts.len()).filter(|&i| self.drafts[i].is_some()));
        stored.update(&indexes, parallelism, |hasher, index, old| {
            let draft = self.drafts[index].as_ref().expect("indexes lists the drafts");
            let create_entry =
                || AccountEntry::new(index, directory.participants[index].name, Amount(0));
            let mut entry = old.cloned().unwrap_or_else(create_entry);
            entry.salt = derive_salt("hinterland/account-salt", salt_seed, index);
            entry.account.cash_balance = draft.cash_balance;
            entry.account.credit_limit = draft.credit_limit;
            entry.pending_count = draft.pending_count;
            let changes = settlements.list_changes(index);
            entry.positions.update(
                hasher,
                &changes,
                oldest_position,
                plan.accounts.contains(index),
            );
            entry
        })
    }
}
