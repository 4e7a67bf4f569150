//! The checks that make a block valid, apart from signatures and the outcomes of its confirmations.

use foldhash::{HashMap, HashSet};
use hinterland_types::{
    AdminAction, Authority, Batch, BatchError, BlockHeader, BlockResults, Chain, MAX_BLOCK_BYTES,
    MAX_ROW_COUNT, PaymentRow, ProducerIndex, ReferenceMatching, Rules, RulesVersion, Slot,
    Transaction, check_payment_reference,
};

use crate::records::get_transaction_key;
use crate::state::{BatchEntry, State};
use crate::trie::Entry;
use crate::{InvalidBlock, LedgerView};

const MAX_OPERATOR_TRANSACTIONS_PER_BLOCK: usize = 100;
/// It bounds the time that a block's transactions take, and the length of one summary.
const MAX_ROWS_PER_BLOCK: usize = 2 * MAX_ROW_COUNT;
const MAX_TRANSACTIONS_PER_PARTICIPANT_AND_BLOCK: usize = 1;

/// Admits the batches of one block, one at a time.
pub(crate) struct PayloadValidator<'a> {
    chain: &'a Chain,
    parent: &'a State,
    slot: Slot,
    size_limit: usize,
    confirmation_count: usize,
    byte_count: usize,
    row_count: usize,
    batch_keys: HashSet<u128>,
    transaction_keys: HashMap<Authority, Vec<u128>>,
    has_activation: bool,
}

impl<'a> PayloadValidator<'a> {
    /// Checks that `producer` may build a child of `parent` in `slot`.
    pub fn new(
        chain: &'a Chain,
        parent: &'a State,
        slot: Slot,
        producer: ProducerIndex,
    ) -> Result<Self, InvalidBlock> {
        let parent_slot = parent.fixed_state.slot;
        if slot <= parent_slot {
            return Err(InvalidBlock::SlotNotAfterParent { slot, parent_slot });
        }
        if find_child_epoch(chain, parent)?.get_node(producer.into()).is_none() {
            return Err(InvalidBlock::UnknownProducer { producer });
        }
        let size_limit =
            chain.parameters().get_block_size_limit(parent.fixed_state.recent_sizes) as usize;
        Ok(Self {
            chain,
            parent,
            slot,
            size_limit,
            confirmation_count: 0,
            byte_count: 0,
            row_count: 0,
            batch_keys: HashSet::default(),
            transaction_keys: HashMap::default(),
            has_activation: false,
        })
    }

    pub fn confirmation_count(&self) -> usize {
        self.confirmation_count
    }

    /// Checks that `batch` fits, has not expired and has not executed. An error changes nothing.
    pub fn admit_batch(&mut self, batch: &Batch) -> Result<(), InvalidBlock> {
        let confirmation_count = self.confirmation_count + batch.trade_count();
        if confirmation_count > self.size_limit {
            let limit = self.size_limit;
            return Err(InvalidBlock::TooManyConfirmations { confirmation_count, limit });
        }
        let length = self.byte_count + batch.encoded_length();
        if length > MAX_BLOCK_BYTES {
            return Err(InvalidBlock::TooManyBytes { length });
        }
        batch.check_expiry(self.chain, self.slot)?;
        let key = BatchEntry::new(batch).get_key();
        if self.parent.batches.find_entry(key).is_some() || self.batch_keys.contains(&key) {
            return Err(InvalidBlock::RepeatedBatch { batch_id: batch.id() });
        }
        if let Some(transaction) = batch.transaction() {
            self.admit_transaction(transaction)?;
        }
        self.batch_keys.insert(key);
        (self.confirmation_count, self.byte_count) = (confirmation_count, length);
        Ok(())
    }

    /// Each authority has its own limit, so that no participant can displace another's transaction.
    fn admit_transaction(&mut self, transaction: &Transaction) -> Result<(), InvalidBlock> {
        let transaction_id = transaction.compute_id();
        let authority = transaction.action.get_authority();
        let key = get_transaction_key(transaction_id);
        let admitted_keys = self.transaction_keys.entry(authority).or_default();
        if self.parent.records.find_entry(key).is_some() || admitted_keys.contains(&key) {
            return Err(InvalidBlock::RepeatedTransaction { transaction_id });
        }
        let limit = match authority {
            Authority::Operators => MAX_OPERATOR_TRANSACTIONS_PER_BLOCK,
            Authority::Participant(_) => MAX_TRANSACTIONS_PER_PARTICIPANT_AND_BLOCK,
        };
        if admitted_keys.len() == limit {
            return Err(InvalidBlock::TooManyTransactions { authority, limit });
        }
        let row_count = self.row_count + count_rows(&transaction.action);
        if row_count > MAX_ROWS_PER_BLOCK {
            return Err(InvalidBlock::TooManyRows { row_count, limit: MAX_ROWS_PER_BLOCK });
        }
        let is_activation = matches!(transaction.action, AdminAction::ActivateChange { .. });
        if is_activation && std::mem::replace(&mut self.has_activation, true) {
            return Err(InvalidBlock::RepeatedActivation);
        }
        self.row_count = row_count;
        admitted_keys.push(key);
        Ok(())
    }
}

/// A block closes at most one cycle, because that counts as more than half of its rows.
fn count_rows(action: &AdminAction) -> usize {
    match action {
        AdminAction::CloseCycle { .. } => MAX_ROW_COUNT + 1,
        AdminAction::PostEntries { entries, .. } => entries.len(),
        _ => action.count_row_outcomes(),
    }
}

impl State {
    /// Checks that a child in `slot` under `rules` may hold a transaction with `action`.
    pub fn check_action(
        &self,
        chain: &Chain,
        slot: Slot,
        rules: Rules,
        action: &AdminAction,
    ) -> Result<(), InvalidBlock> {
        let is_supported = match action {
            AdminAction::DeclareLostBlocks(_) => rules.has_lost_blocks,
            _ if action.get_payment_rows().iter().any(PaymentRow::has_extension) => {
                rules.has_payment_extensions
            }
            _ if action.is_clearing() => rules.has_clearing,
            AdminAction::ChangeNodes(change) if change.has_extension() => rules.has_pending_changes,
            AdminAction::ActivateChange { .. } | AdminAction::CancelChange { .. } => {
                rules.has_pending_changes
            }
            _ => rules.has_settings || !action.changes_settings(),
        };
        if !is_supported {
            return Err(InvalidBlock::UnsupportedAction { rules_version: rules.version });
        }
        if let Some((_, reference)) = action.as_payment()
            && rules.reference_matching == ReferenceMatching::NormalizedAscii
        {
            check_payment_reference(reference).map_err(BatchError::from)?;
        }
        if let AdminAction::ActivateChange { change, signatures } = action {
            self.check_activation(chain, slot, change, signatures)?;
        }
        self.check_references(chain, rules, action)
    }
}

impl LedgerView {
    /// Checks that the next block may hold a transaction with `action`.
    pub fn check_action(&self, action: &AdminAction) -> Result<(), InvalidBlock> {
        let rules = self.state.rules.version.max(RulesVersion::WITHOUT_RELEASE).get_rules();
        self.state.check_action(&self.chain, self.block.slot.next(), rules, action)
    }
}

/// Returns the chain in the epoch of a child of `parent`. A block that ends its epoch has no child
/// until its epoch proof is known.
pub(crate) fn find_child_epoch(chain: &Chain, parent: &State) -> Result<Chain, InvalidBlock> {
    let epoch = parent.fixed_state.epoch;
    chain
        .find_child_epoch(epoch, parent.fixed_state.height)
        .ok_or(InvalidBlock::EpochNotStarted { epoch })
}

/// Returns the rules version of a child of `parent`, if the release of its epoch fixes one.
pub(crate) fn find_release_rules(
    chain: &Chain,
    parent: &State,
) -> Result<Option<RulesVersion>, InvalidBlock> {
    let Some(release) = find_child_epoch(chain, parent)?.release() else { return Ok(None) };
    let rules_version = RulesVersion::from_number(release.rules_version);
    rules_version.map(Some).ok_or(InvalidBlock::UnknownRules { release })
}

/// Checks a block's `header` against the one that execution `expected`.
pub(crate) fn check_header(
    header: &BlockHeader,
    expected: &BlockHeader,
) -> Result<(), InvalidBlock> {
    check_field("epoch", header.epoch, expected.epoch)?;
    check_field("height", header.height, expected.height)?;
    check_field("confirmation_count", header.confirmation_count, expected.confirmation_count)?;
    check_field("trade_count", header.trade_count, expected.trade_count)?;
    check_field("leaf_count", header.leaf_count, expected.leaf_count)?;
    check_field("results_root", header.results_root, expected.results_root)?;
    check_field("state_root", header.state_root, expected.state_root)?;
    let format_change = |h: &BlockHeader| h.node_change.map_or("absent".into(), |c| c.to_string());
    check_field("node_change", format_change(header), format_change(expected))?;
    assert_eq!(header, expected, "the other fields are inputs of execution");
    Ok(())
}

/// Checks the fields of a write set that execution derives itself. `outcomes` are its input.
pub(crate) fn check_write_set(
    actual: &BlockResults,
    expected: &BlockResults,
) -> Result<(), InvalidBlock> {
    let require =
        |field, is_equal: bool| is_equal.then_some(()).ok_or(InvalidBlock::WrongWriteSet { field });
    require("salt_seed", actual.salt_seed == expected.salt_seed)?;
    require("expired", actual.expired == expected.expired)?;
    require("participant_count", actual.participant_count == expected.participant_count)?;
    require("clearing", actual.clearing == expected.clearing)?;
    require("transaction_outcomes", actual.transaction_outcomes == expected.transaction_outcomes)
}

fn check_field<T>(field: &'static str, actual: T, expected: T) -> Result<(), InvalidBlock>
where
    T: PartialEq + ToString,
{
    if actual == expected {
        return Ok(());
    }
    let actual = actual.to_string();
    let expected = expected.to_string();
    Err(InvalidBlock::WrongHeaderField { field, actual, expected })
}
