//! Execution of one block on its parent's state, shared by building, replaying and applying.

use std::collections::BTreeMap;
use std::iter;
use std::sync::Arc;

use hinterland_types::{
    Batch, Block, BlockHeader, BlockResults, Chain, IdentityDigest, IndexEntry, Intent, ResultTree,
    RulesVersion, Slot, compute_payload_root, iter_transactions,
};

use crate::administration::{BookingContext, get_booking_submitter};
use crate::entries::BlockEntries;
use crate::identity_table::IdentityTable;
use crate::parallel::Parallelism;
use crate::request::{RequestGroup, ResolvedBatch, iter_groups};
use crate::rules::decide_outcome;
use crate::state::State;
use crate::transition::Transition;
use crate::validation::{check_header, find_child_epoch, find_release_rules};
use crate::{BlockTemplate, InvalidBlock, LedgerView};

/// The final results of the ancestors of a block.
pub(crate) struct History<'a> {
    /// The unfinalized ancestors, newest first.
    pub ancestors: Vec<&'a Execution>,
    pub finalized: &'a LedgerView,
}

impl History<'_> {
    /// Returns entries with their indexes in `identities`. The last one of an index is the latest.
    pub fn find_entries(&self, identities: &[IdentityDigest]) -> Vec<(usize, IndexEntry)> {
        let mut entries = self.finalized.find_entries(identities);
        for ancestor in self.ancestors.iter().rev() {
            let find_entry = |(index, found)| Some((index, *ancestor.entries.find_entry(found)?));
            let matches = ancestor.identities.find_matches(identities);
            entries.extend(matches.into_iter().filter_map(find_entry));
        }
        entries
    }

    /// Returns the indexes of those `keys` that have a tombstone in the trade index, in any order.
    pub fn find_tombstones(&self, keys: &[IdentityDigest]) -> Vec<usize> {
        let is_unfinalized = |key| {
            self.ancestors.iter().any(|ancestor| ancestor.entries.tombstone_keys.contains(key))
        };
        let finalized = self.finalized.find_entries(keys).into_iter().map(|(index, _)| index);
        finalized.chain((0..keys.len()).filter(|&index| is_unfinalized(&keys[index]))).collect()
    }
}

pub(crate) enum OutcomeSource<'a> {
    /// The rules decide.
    Rules(History<'a>),
    /// Its outcomes are unverified.
    WriteSet(&'a BlockResults),
}

pub(crate) struct Execution {
    pub header: BlockHeader,
    pub state: Arc<State>,
    pub tree: Arc<ResultTree>,
    pub entries: BlockEntries,
    identities: IdentityTable<IdentityDigest>,
}

/// Returns the versions that a child of `parent` in `slot` may have, the most likely one first.
fn list_child_versions(
    chain: &Chain,
    parent: &State,
    slot: Slot,
) -> Result<Vec<RulesVersion>, InvalidBlock> {
    if let Some(release_rules) = find_release_rules(chain, parent)? {
        return Ok(vec![release_rules]);
    }
    let mut versions =
        Vec::from_iter(iter::successors(Some(parent.rules.version), |v| v.get_next()));
    // A common restart raises the version, and the earlier ones do not bound the work after an outage.
    if chain.is_outage(parent.fixed_state.slot, slot) {
        versions.rotate_right(1);
    }
    Ok(versions)
}

/// Executes `block` under the rules of its epoch's release. Before the first release, it tries the parent's
/// version and each later one, until one reproduces the header, whose `state_root` commits to it. If none
/// does, the error is that of the latest version.
pub(crate) fn reproduce_block(
    chain: &Chain,
    parent: &State,
    template: &BlockTemplate,
    block: &Block,
    source: &OutcomeSource,
    min_parallel_size: usize,
) -> Result<Execution, InvalidBlock> {
    let mut errors = BTreeMap::new();
    for rules_version in list_child_versions(chain, parent, template.slot)? {
        let result = execute_block(
            chain,
            parent,
            template,
            rules_version,
            block.batches(),
            source,
            min_parallel_size,
        )
        .and_then(|execution| check_header(block.header(), &execution.header).map(|()| execution));
        match result {
            Ok(execution) => return Ok(execution),
            Err(error) => errors.insert(rules_version, error),
        };
    }
    Err(errors.pop_last().expect("a child has at least one possible version").1)
}

/// Executes `batches`, which a `PayloadValidator` has admitted, and derives the block's header.
pub(crate) fn execute_block(
    chain: &Chain,
    parent: &State,
    template: &BlockTemplate,
    rules_version: RulesVersion,
    batches: &[Arc<Batch>],
    source: &OutcomeSource,
    min_parallel_size: usize,
) -> Result<Execution, InvalidBlock> {
    let confirmation_count: usize = batches.iter().map(|batch| batch.trade_count()).sum();
    if matches!(source, OutcomeSource::WriteSet(results) if results.outcomes.len() != confirmation_count)
    {
        return Err(InvalidBlock::WrongWriteSet { field: "the length of outcomes" });
    }
    let rules = rules_version.get_rules();
    let is_supported = |intent| match intent {
        Intent::Confirm => true,
        Intent::Replace | Intent::Withdraw => rules.has_intents,
        Intent::RepeatReplace(_) | Intent::RepeatConfirm(_) => rules.has_repeat_intents,
    };
    if !batches.iter().all(|batch| is_supported(batch.intent())) {
        return Err(InvalidBlock::UnsupportedIntent { rules_version });
    }
    for transaction in iter_transactions(batches) {
        parent.check_action(chain, template.slot, rules, &transaction.action)?;
    }
    let chain = &find_child_epoch(chain, parent)?;
    let trade_batches = batches.iter().filter(|batch| batch.transaction().is_none());
    let trade_batches = trade_batches.map(|batch| ResolvedBatch::new(chain, parent, batch));
    let trade_batches = trade_batches.collect::<Result<Vec<_>, _>>()?;
    let mut transition =
        Transition::begin(chain, parent, template.slot, rules, batches, min_parallel_size);
    let expired = &transition.entries.added;
    let booked_count: usize =
        iter_transactions(batches).map(|t| t.action.get_booked_trades().len()).sum();
    let mut identities =
        IdentityTable::with_capacity(expired.len() + confirmation_count + booked_count);
    expired.iter().for_each(|entry| identities.push_item(entry.identity));
    let (history, mut given_outcomes) = match source {
        OutcomeSource::Rules(history) => (Some(history), [].iter()),
        OutcomeSource::WriteSet(results) => (None, results.outcomes.iter()),
    };
    let groups = iter_groups(&trade_batches)
        .map(|segments| RequestGroup::new(parent, history, &mut identities, segments));
    let parallelism = Parallelism::for_work(confirmation_count, min_parallel_size);
    parallelism.run_pipeline(groups, |group| {
        transition.prepare_group(&group);
        group.visit_requests(|_, request| {
            transition.remove_cancelled_confirmation(request.identity_index);
            let outcome = given_outcomes.next().copied();
            let outcome = outcome.unwrap_or_else(|| decide_outcome(&mut transition, request));
            transition.apply_outcome(request, outcome);
        });
    });
    for batch in batches {
        let Some(transaction) = batch.transaction() else { continue };
        let signer = get_booking_submitter(batch, rules);
        transition.clearing.apply_all_deferred();
        let context = &mut BookingContext { identities: &mut identities, source, signer };
        transition.execute_transaction(transaction, context);
    }
    transition.complete_rotations(batches);

    let node_change = transition.governance.node_change;
    let (state, tree, entries) = transition.commit(batches, parallelism);
    let header = BlockHeader {
        epoch: chain.epoch(),
        height: state.fixed_state.height,
        slot: template.slot,
        parent_id: template.parent.id,
        producer: template.producer,
        attempt: template.attempt,
        confirmation_count: confirmation_count as u32,
        trade_count: entries.count_results() as u32,
        leaf_count: tree.leaf_count(),
        payload_root: compute_payload_root(batches),
        results_root: tree.root(),
        state_root: state.compute_root(),
        node_change,
    };
    Ok(Execution { header, state: Arc::new(state), tree: Arc::new(tree), entries, identities })
}
