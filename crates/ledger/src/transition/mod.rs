//! The state transition of one block: it applies outcomes, and decides none except expiry.
//!
//! Each part of the state has a draft that collects changes over the parent's state, and `commit`
//! writes them to the tries.

mod accounts;
mod commit;
mod confirmations;
mod corrections;
mod merge_plan;
mod rotation;

use std::borrow::Cow;
use std::sync::Arc;

use hinterland_types::{
    AdminAction, Amount, Batch, Chain, Confirmation, DirectoryState, Hash, LostBlocks,
    MAX_EXPIRIES_PER_BLOCK, OpenItemCursor, Outcome, PendingChange, QuarterHour, ResultLocation,
    Rules, Setting, Slot, TransactionId, TransactionOutcome, get_first_result_index,
    iter_transactions,
};

use self::accounts::AccountDrafts;
pub(crate) use self::accounts::{CashAccount, Posting};
use crate::clearing::ClearingDraft;
use crate::corrections::CorrectionDraft;
use crate::cutoffs::Cutoffs;
use crate::entries::BlockEntries;
use crate::expiry_hold::ExpiryHold;
use crate::payments::PaymentDraft;
use crate::pending::PendingDraft;
use crate::quota::PendingQuota;
use crate::records::RecordDraft;
use crate::settlements::SettlementLog;
use crate::state::State;
use crate::trie_draft::TrieDraft;

pub(crate) struct Transition<'a> {
    pub chain: &'a Chain,
    pub parent: &'a State,
    pub slot: Slot,
    pub rules: Rules,
    pub cutoffs: Cutoffs,
    pub expiry_hold: Option<ExpiryHold>,
    /// A result or a confirmation with an earlier delivery supersedes no terms, even if a hold has
    /// kept it.
    pub oldest_superseding: QuarterHour,
    /// Present if the parent's pending confirmations may include cancelled ones.
    cancellation_cursor: Option<OpenItemCursor>,
    min_parallel_size: usize,

    pub accounts: AccountDrafts<'a>,
    pub settlements: SettlementLog,
    pub pending: PendingDraft<'a>,
    quota: PendingQuota<'a>,
    corrections: CorrectionDraft<'a>,
    pub entries: BlockEntries,
    pub records: RecordDraft<'a>,
    pub payments: PaymentDraft<'a>,
    pub clearing: ClearingDraft<'a>,
    /// That of the transaction that is executing.
    pub transaction_id: TransactionId,
    pub governance: GovernanceDraft<'a>,
    pub results: ResultDraft,
}

/// What only transactions change. Confirmations read the parent's values.
pub(crate) struct GovernanceDraft<'a> {
    pub directory: Cow<'a, DirectoryState>,
    /// The settings that differ from the genesis file.
    pub setting_overrides: Cow<'a, [Setting]>,
    pub lost_blocks: Arc<[LostBlocks]>,
    pub pending_change: Option<Arc<PendingChange>>,
    /// The digest of the change with which the block ends its epoch.
    pub node_change: Option<Hash>,
    /// The total of all participants' `revoked_agents`, once a transaction has needed it.
    pub revoked_agent_count: Option<usize>,
}

/// The results of the block so far.
pub(crate) struct ResultDraft {
    /// The leaf of the next expiry or confirmation.
    next_location: ResultLocation,
    expired: Vec<Confirmation>,
    outcomes: Vec<Outcome>,
    pub transaction_outcomes: Vec<TransactionOutcome>,
}

impl<'a> Transition<'a> {
    /// Starts the block of `slot` on `parent` by expiring confirmations whose gate has closed.
    /// Their identities are the first of the block.
    pub fn begin(
        chain: &'a Chain,
        parent: &'a State,
        slot: Slot,
        rules: Rules,
        batches: &[Arc<Batch>],
        min_parallel_size: usize,
    ) -> Self {
        let expiry_hold = ExpiryHold::find_for_child(chain, parent, slot, rules);
        let mut cutoffs = Cutoffs::with_hold(chain, &parent.directory, slot, expiry_hold);
        for transaction in iter_transactions(batches) {
            if let AdminAction::ExtendGate(extension) = &transaction.action
                && rules.extension_covers_own_block
                && cutoffs.allows_extension(extension, chain.get_slot_start(slot))
            {
                cutoffs.open_gates(extension.first_delivery);
            }
        }
        let oldest_superseding = if rules.hold_supersedes_nothing {
            Cutoffs::new(chain, &parent.directory, slot).oldest_result.min(cutoffs.first_open)
        } else {
            QuarterHour(0)
        };
        let expired = parent.pending.list_expired(cutoffs.first_unexpired, MAX_EXPIRIES_PER_BLOCK);
        let capacity = batches.iter().fold(expired.len(), |sum, batch| sum + batch.trade_count());
        let participant_count = parent.directory.participants().len();
        let next_location = ResultLocation {
            height: parent.fixed_state.height.next(),
            leaf_index: get_first_result_index(
                participant_count,
                iter_transactions(batches).count(),
            ),
        };
        let mut transition = Self {
            chain,
            parent,
            slot,
            rules,
            cutoffs,
            expiry_hold,
            oldest_superseding,
            cancellation_cursor: parent.find_cancellation_cursor(),
            min_parallel_size,
            accounts: AccountDrafts::new(parent),
            settlements: SettlementLog::with_capacity(capacity),
            pending: PendingDraft::new(&parent.pending, capacity),
            quota: PendingQuota::new(parent, rules),
            corrections: CorrectionDraft::new(parent),
            entries: BlockEntries::with_capacity(capacity),
            records: TrieDraft::new(&parent.records),
            payments: PaymentDraft::new(&parent.payments),
            clearing: ClearingDraft::new(chain, parent, slot, rules, min_parallel_size),
            transaction_id: TransactionId::ZERO,
            governance: GovernanceDraft {
                directory: Cow::Borrowed(parent.directory.state()),
                setting_overrides: Cow::Borrowed(parent.directory.overrides()),
                lost_blocks: parent.lost_blocks.clone(),
                // A common restart can raise the version above that of a pending release.
                pending_change: parent.pending_change.clone().filter(|pending| {
                    pending.change.release.is_none_or(|next| next.may_follow_rules(rules.version))
                }),
                node_change: None,
                revoked_agent_count: None,
            },
            results: ResultDraft {
                next_location,
                expired: Vec::new(),
                outcomes: Vec::with_capacity(capacity),
                transaction_outcomes: Vec::new(),
            },
        };
        for marker in parent.list_new_markers(chain, rules) {
            transition.records.insert_entry(marker);
        }
        transition.corrections.remove_expired_tombstones(cutoffs.oldest_result);
        let expired = transition.sweep_cancelled_confirmations(expired);
        transition.expire_confirmations(expired);
        transition
    }

    /// Returns how far the participant's exposure may still rise. During the confirmations it is a lower
    /// bound, until [`ClearingDraft::apply_deferred`].
    #[inline]
    pub fn get_headroom(&self, participant_index: usize) -> Amount {
        let offset = self.clearing.get_headroom_offset(participant_index);
        Amount(self.accounts.get_available_credit(participant_index).0 + offset.0)
    }

    /// Returns the location of the leaf of the block's next transaction.
    pub fn get_transaction_location(&self) -> ResultLocation {
        let leaf_index =
            self.parent.directory.participants().len() + self.results.transaction_outcomes.len();
        ResultLocation { leaf_index: leaf_index as u32, ..self.results.next_location }
    }
}
