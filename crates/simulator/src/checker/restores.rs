//! Checks the start block of a restore, and moves the reference chain to it.

use std::iter::successors;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use hinterland_consensus::HistoryStore;
use hinterland_ledger::{Ledger, MemoryIndex};
use hinterland_types::{
    BlockHeader, BlockId, BlockRef, Chain, Epoch, FinalityProof, FinalizedBlock, Height, NodeId,
    ProofError, QuorumCertificate, TradeId, View,
};

use super::{Checker, Violation};
use crate::disk::Disk;
use crate::host::Host;

fn is_abandoned(chain: &Chain, header: &BlockHeader) -> bool {
    matches!(chain.check_block(header.epoch, header.to_ref()), Err(ProofError::Abandoned { .. }))
}

/// Returns the proof of the last block of `disk` that follows its checkpoint without a gap.
fn find_last_proof(disk: &Disk) -> Option<&FinalityProof> {
    let checkpoint = disk.checkpoints.last().map(|stored| &stored.proof);
    let height =
        disk.get_contiguous_height(checkpoint.map_or(Height(0), |proof| proof.header().height));
    disk.finalized.get(&height).map(|stored| &stored.proof).or(checkpoint)
}

/// Iterates over the certificates of `disk` that validators have formed while they were running.
fn iter_certificates(disk: &Disk) -> impl Iterator<Item = &QuorumCertificate> {
    let locks = disk.safety_record.iter().map(|record| &record.locked_qc);
    let certificates = locks.chain(disk.finalized.values().map(|stored| &stored.proof.certificate));
    certificates.filter(|qc| qc.view() > View::default() && !qc.view().is_of_restore())
}

fn has_certificate(disk: &Disk, epoch: Epoch) -> bool {
    iter_certificates(disk).any(|qc| qc.data.epoch == epoch)
}

/// Returns whether `disk` has the state of `block`, or the blocks that lead to it.
fn can_rebuild_block(disk: &Disk, genesis: BlockRef, block: BlockRef) -> bool {
    let final_id = find_last_proof(disk).map_or(genesis.id, |proof| proof.header().compute_id());
    let find_parent = |id: &BlockId| {
        let child = disk.blocks.values().find(|stored| stored.id() == *id)?;
        Some(child.header().parent_id)
    };
    successors(Some(block.id), find_parent).any(|id| id == final_id)
}

impl Checker {
    /// Returns whether `host` cannot know that a restore has abandoned the block of `header`. It
    /// may then catch up to that block and serve it to peers, but never answers reads with it.
    pub fn is_abandoned_unknowingly(&self, host: &Host, header: &BlockHeader) -> bool {
        host.lacks_restore && is_abandoned(&self.chain, header)
    }

    /// Returns whether the commit vote of a restore has started the epoch of `chain`.
    pub(super) fn is_finalized_by_restore(&self, chain: &Chain) -> bool {
        let Some(proof) = chain.start_proof() else { return false };
        let vote = proof.get_commit_certificate().data;
        self.chain.iter_restores().any(|restore| restore.create_commit_vote(vote.epoch) == vote)
    }

    /// Continues from the restore that starts the epoch of `chain`, whose plan has the reports of
    /// `sources`. Returns the trades that it abandons.
    pub fn record_restore(
        &mut self,
        chain: &Chain,
        sources: &[&Host],
    ) -> Result<Vec<TradeId>, Violation> {
        let blocks = self.reference_blocks.iter().map(|(finalized, _)| finalized);
        self.earlier_blocks
            .extend(blocks.map(|finalized| (finalized.block.id(), finalized.clone())));
        let mut parent_ids = HashMap::default();
        for disk in sources.iter().map(|host| &host.disk) {
            let blocks = disk.blocks.values().chain(disk.finalized.values().map(|f| &f.block));
            parent_ids.extend(blocks.map(|block| (block.id(), block.header().parent_id)));
        }
        parent_ids
            .extend(self.earlier_blocks.iter().map(|(&id, f)| (id, f.block.header().parent_id)));
        let start_block = chain.start_block();
        let mut branch =
            Vec::from_iter(successors(Some(start_block.id), |id| parent_ids.get(id).copied()));
        check_start_block(chain, &branch, sources)?;
        branch.pop();
        branch.reverse();

        let holds_start =
            |host: &&&Host| can_rebuild_block(&host.disk, chain.genesis_block(), start_block);
        self.restore_sources = sources.iter().filter(holds_start).map(|host| host.id).collect();
        if self.restore_sources.is_empty() {
            return Err(Violation::StartBlockMissing { height: start_block.height });
        }
        self.chain = Arc::new(chain.clone());
        self.record_term(chain.epoch(), Default::default());
        self.replace_reference_chain(&branch)
    }

    /// Keeps the published blocks that are in `branch`, and replays its other blocks that were ever final.
    fn replace_reference_chain(&mut self, branch: &[BlockId]) -> Result<Vec<TradeId>, Violation> {
        let published = self.final_blocks.iter().zip(branch);
        let kept_count = published.take_while(|(entry, id)| entry.block.id() == **id).count();
        self.final_blocks.truncate(kept_count);
        for history in self.histories.values_mut() {
            history.reported_height = history.reported_height.min(Height(kept_count as u64));
        }
        let mut abandoned_trades = std::mem::take(&mut self.settled_trades);
        self.reference_blocks.clear();
        self.reference_ledger = Ledger::new(self.chain.clone(), Arc::new(MemoryIndex::default()));
        for id in branch {
            let Some(finalized) = self.earlier_blocks.get(id).cloned() else { break };
            self.reference_ledger.replay_block(&finalized.block).expect("the block has replayed");
            self.reference_ledger.finalize_block(*id);
            self.append_reference_block(finalized)?;
        }
        for trade_id in self.reference_blocks[..kept_count].iter().flat_map(|(_, trades)| trades) {
            abandoned_trades.remove(trade_id);
        }
        Ok(abandoned_trades.into_iter().collect())
    }

    /// No node answers reads from a block that a restore has abandoned. The reference chain also
    /// shows a block that the certificate fails to exclude.
    pub fn check_readable_block(&self, host: &Host, height: Height) -> Result<(), Violation> {
        if self.chain.get_restore_epoch() > Epoch(0)
            && let Some(FinalizedBlock { block, .. }) =
                host.disk.finalized.get(&height).map(Arc::as_ref)
            && (is_abandoned(&self.chain, block.header())
                || !self.is_reference_block(block.header()))
        {
            return Err(Violation::AbandonedBlockRead { node: host.id.node, height });
        }
        Ok(())
    }
}

/// Requires that `branch`, which leads from the start block of `chain` to genesis, has every final block
/// of `sources`, and the block of their highest lock if one of them can rebuild it.
fn check_start_block(
    chain: &Chain,
    branch: &[BlockId],
    sources: &[&Host],
) -> Result<(), Violation> {
    let branch = HashSet::from_iter(branch);
    let previous = chain.iter_epochs().nth_back(1).expect("a restore ends an epoch");
    let create_violation = |node: NodeId, block: BlockRef| Violation::ReportedBlockLost {
        node,
        height: block.height,
        start_height: chain.start_block().height,
    };
    // An earlier restore stands if its epoch has a certificate, and yields to a newer backup otherwise.
    let is_superseded = |proof: &FinalityProof| {
        let is_older = proof.header().slot <= chain.start_block().slot;
        let has_continued =
            sources.iter().any(|host| has_certificate(&host.disk, previous.epoch()));
        let is_abandoned = is_abandoned(&previous, proof.header());
        (is_abandoned && (is_older || has_continued))
            || (is_older && proof.certificate.view().is_of_restore())
    };
    // Nobody can verify the lock of an epoch whose proof is in no report.
    let is_reported = |epoch| {
        let mut proofs = sources.iter().flat_map(|host| &host.disk.epoch_proofs);
        epoch == Epoch(0) || proofs.any(|proof| proof.get_next_epoch() == epoch)
    };
    let mut highest = ((previous.epoch(), View::default()), None);
    for &Host { id, disk, .. } in sources {
        if let Some(proof) = find_last_proof(disk)
            && let header = proof.header()
            && !branch.contains(&header.compute_id())
            && !is_superseded(proof)
        {
            return Err(create_violation(id.node, header.to_ref()));
        }
        for qc in iter_certificates(disk).filter(|qc| is_reported(qc.data.epoch)) {
            if (qc.data.epoch, qc.view()) > highest.0 {
                highest = ((qc.data.epoch, qc.view()), Some((id.node, qc.block())));
            }
        }
    }
    let Some((node, block)) = highest.1 else { return Ok(()) };
    let is_held = |host: &&Host| can_rebuild_block(&host.disk, chain.genesis_block(), block);
    if block != chain.start_block() && sources.iter().any(is_held) {
        return Err(create_violation(node, block));
    }
    Ok(())
}
