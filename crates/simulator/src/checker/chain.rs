//! Compares each finalized block with a reference chain, which it extends by its own replay.

use std::collections::BTreeMap;
use std::sync::Arc;

use hinterland_types::{
    Amount, Block, BlockHeader, FinalizedBlock, Name, NodeId, Outcome, Role, encode,
};

use super::{Checker, Violation};
use crate::host::Host;

impl Checker {
    /// Checks a block that `host` has finalized or repaired. Faulty nodes are checked too: a fault
    /// alters only their messages, and one that restarts without it continues from its own blocks.
    pub fn check_final_block(
        &mut self,
        host: &Host,
        finalized: &FinalizedBlock,
    ) -> Result<(), Violation> {
        if self.is_abandoned_unknowingly(host, finalized.block.header()) {
            return Ok(());
        }
        let node = host.id.node;
        let height = finalized.block.header().height;
        let actual = finalized.block.id();
        let to_violation = |reason| Violation::InvalidFinalBlock { node, height, reason };
        if finalized.proof.verify(&self.chain) != Ok(finalized.block.header()) {
            return Err(to_violation("the finality proof does not prove the block".into()));
        }
        if height.0 as usize > self.reference_blocks.len() {
            let reference = self.replay_block(finalized).map_err(to_violation)?;
            self.check_activation(&reference.block)?;
            self.append_reference_block(reference)?;
        }
        let (reference, _) = &self.reference_blocks[height.0 as usize - 1];
        if actual != reference.block.id() {
            return Err(Violation::Fork { node, height, actual, expected: reference.block.id() });
        }
        if finalized.results != reference.results {
            return Err(to_violation("the results differ from the reference replay".into()));
        }
        Ok(())
    }

    /// Checks that a block that `host` sends from its log is on the reference chain.
    pub fn check_served_block(&self, host: &Host, header: &BlockHeader) -> Result<(), Violation> {
        if self.is_abandoned_unknowingly(host, header) {
            return Ok(());
        }
        match self.is_reference_block(header) {
            true => Ok(()),
            false => {
                Err(Violation::OtherBranchServed { node: host.id.node, height: header.height })
            }
        }
    }

    pub(super) fn is_reference_block(&self, header: &BlockHeader) -> bool {
        let reference = self.reference_blocks.get(header.height.0 as usize - 1);
        reference.is_some_and(|(reference, _)| reference.block.header() == header)
    }

    /// Returns `finalized` with the results of the reference ledger, or why it is invalid.
    fn replay_block(&mut self, finalized: &FinalizedBlock) -> Result<FinalizedBlock, String> {
        // Decoding discards the verdicts on signatures that the nodes have cached in the batches.
        let block: Arc<Block> =
            borsh::from_slice(&encode(&finalized.block)).map_err(|error| error.to_string())?;
        if !block.signed_header().verify(&self.chain) {
            return Err("the producer's signature does not verify".into());
        }
        let chain = self.chain.find_epoch(block.header().epoch).expect("the signature verifies");
        let validators = chain.iter_node_ids(Role::Validator);
        let honest_voters = self.honest_voters.remove(&block.id()).unwrap_or_default();
        let may_have_voted =
            |node: &NodeId| honest_voters.contains(node) || self.histories[node].was_byzantine;
        let voter_count = validators.filter(may_have_voted).count();
        if voter_count < chain.quorum_threshold() {
            return Err(format!("at most {voter_count} validators replayed it and voted for it"));
        }
        self.reference_ledger.set_min_parallel_size(usize::MAX);
        self.reference_ledger.replay_block(&block).map_err(|error| error.to_string())?;
        let results = self.reference_ledger.finalize_block(block.id()).tree.results().clone();
        Ok(FinalizedBlock { results, ..finalized.clone() })
    }

    pub(super) fn append_reference_block(
        &mut self,
        reference: FinalizedBlock,
    ) -> Result<(), Violation> {
        let results = reference.results.iter_results(reference.block.batches());
        let settled = results.filter(|result| result.outcome == Outcome::Settled);
        let trade_ids: Vec<_> = settled.map(|result| result.trade.to_trade_id()).collect();
        if let Some(trade_id) = trade_ids.iter().find(|&id| !self.settled_trades.insert(id.clone()))
        {
            let trade_id = trade_id.clone();
            let height = reference.block.header().height;
            return Err(Violation::SettledTwice { trade_id, height });
        }
        self.reference_blocks.push((reference, trade_ids));
        Ok(())
    }

    /// Compares the final cash balances with those that the clients computed from their trades.
    pub fn check_balances(&self, balances: &BTreeMap<Name, Amount>) -> Result<(), Violation> {
        let view = self.reference_ledger.get_view();
        for (&participant, &expected) in balances {
            let actual = view.prove_account(participant).map(|(account, _)| account.cash_balance);
            if actual != Some(expected) {
                return Err(Violation::WrongBalance { participant, actual, expected });
            }
        }
        Ok(())
    }
}
