//! Selects the block from which a restored chain continues.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use super::outline::Outline;
use super::reach::{SyncRanges, fill_gaps};
use crate::{
    BlockHeader, BlockId, BlockRef, Chain, FinalityProof, Height, NodeChange, NodeId, NodeSet,
    ProofError, Release, Restore, RestorePlan, RestorePlanError, RestoreReport, Role, View,
};

/// Validators vote for far fewer blocks above their final one.
const MAX_UNFINALIZED_COUNT: usize = 200;

/// The outcome of a [`crate::RestorePlan`].
#[derive(Debug, Clone)]
pub struct RestoreSelection {
    pub restore: Restore,
    /// In `restore.epoch`, or in the epoch before if `unproven_change` is set.
    pub chain: Chain,
    /// Set if the start block changes the nodes and no report has its epoch proof. The previous
    /// validators then finalize it, and the next ones sign the restore.
    pub unproven_change: Option<(BlockHeader, NodeChange)>,
    /// The blocks that a node reports as final, and that the restore abandons.
    pub abandoned_blocks: Vec<(NodeId, BlockRef)>,
    /// The height of the last kept block that a node has finalized.
    pub final_height: Height,
    /// The certified block that only [`RestorePlan::undoes_release`] keeps from being the start block.
    pub undone_block: Option<BlockRef>,
    /// Whether the validators' reports leave it open that a quorum has locked `undone_block`.
    may_undo_final_block: bool,
    /// Why some node could not obtain the state of the start block.
    obstacle: Option<RestorePlanError>,
}

impl RestoreSelection {
    /// Fails unless each reporting node of the restored chain can obtain the start block from its peers.
    pub fn check_resumption(&self) -> Result<(), RestorePlanError> {
        self.obstacle.clone().map_or(Ok(()), Err)
    }

    /// Returns the release after the restore, which is that of the start block.
    pub fn find_release(&self) -> Option<Release> {
        let height = self.restore.start_block.height;
        self.chain.iter_epochs().rfind(|epoch| epoch.start_block().height < height)?.release()
    }

    /// Returns the length of the longest branch of final blocks that the restore is known to abandon.
    /// A node has had a final block at `last_final_height`.
    pub fn count_abandoned_blocks(&self, last_final_height: Height) -> u64 {
        let Restore { start_block, common_height, .. } = self.restore;
        let count_blocks = |block: &BlockRef| {
            let is_later = common_height.next() >= start_block.height && *block > start_block;
            let base = if is_later { start_block.height } else { common_height };
            block.height.0.saturating_sub(base.0).max(1)
        };
        let undone_block = self.undone_block.iter().filter(|_| self.may_undo_final_block);
        let blocks = self.abandoned_blocks.iter().map(|(_, block)| block).chain(undone_block);
        let later_count = last_final_height.0.saturating_sub(start_block.height.0);
        blocks.map(count_blocks).fold(later_count, u64::max)
    }

    /// Returns the nodes of `restore.epoch`, which are also those after the restore.
    pub fn list_next_nodes(&self) -> Result<NodeSet, ProofError> {
        let Some((_, change)) = &self.unproven_change else {
            return Ok(self.chain.nodes().clone());
        };
        Ok(self.chain.apply_node_change(change).map_err(Box::new)?)
    }
}

/// A verified report.
struct Source<'a> {
    report: &'a RestoreReport,
    /// In the latest epoch of the report.
    chain: Chain,
}

/// A certified block whose state some node can rebuild.
struct Candidate<'a> {
    block: BlockRef,
    /// In the epoch of the certificate.
    chain: Chain,
    view: View,
    /// The headers from `block` down to the nearest block that a node has finalized, without that one.
    unfinalized_headers: Vec<&'a BlockHeader>,
}

impl Candidate<'_> {
    /// Returns the id of the nearest block that a node has finalized.
    fn get_base_id(&self) -> BlockId {
        self.unfinalized_headers.last().map_or(self.block.id, |header| header.parent_id)
    }

    /// Returns whether only the commit vote of a restore, or the epoch that it starts, certifies the block.
    fn is_from_restore(&self) -> bool {
        let start_proof = self.chain.start_proof().filter(|_| self.view == View::default());
        start_proof.map_or(self.view, |proof| proof.get_commit_certificate().view()).is_of_restore()
    }

    /// Returns whether the block is of a release of which no source proves a final block.
    fn is_of_unfinalized_release(&self, sources: &[Source]) -> bool {
        let change = self.chain.start_proof().and_then(|proof| proof.as_node_change());
        let start_height = self.chain.start_block().height;
        let mut certificates = sources.iter().flat_map(|source| source.report.iter_certificates());
        change.is_some_and(|proof| proof.change.release.is_some())
            && self.block.height > start_height
            && !certificates.any(|qc| {
                qc.data.epoch == self.chain.epoch()
                    && qc.get_finalized_block().is_some_and(|block| block.height > start_height)
                    && qc.verify(&self.chain).is_ok()
            })
    }
}

pub(super) fn select_restore(
    chain: &Chain,
    plan: &RestorePlan,
) -> Result<RestoreSelection, RestorePlanError> {
    let chains = plan.reports.iter().map(|report| {
        let node = report.node;
        report.verify(chain).map_err(|cause| RestorePlanError::InvalidReport { node, cause })
    });
    let chains: Vec<Chain> = chains.collect::<Result<_, _>>()?;
    let (reports, next_epoch) = (fill_gaps(&plan.reports, &chains), plan.next_epoch);
    let sources = reports.iter().zip(chains).map(|(report, chain)| Source { report, chain });
    let sources = Vec::from_iter(sources);
    let branches = Branches::new(&sources);
    let select_candidate = |undoes_release| {
        branches.select_candidate(&sources, undoes_release).ok_or(RestorePlanError::NoReports)
    };
    let mut candidate = select_candidate(false)?;
    let mut undone_block = None;
    if plan.undoes_release && candidate.is_of_unfinalized_release(&sources) {
        undone_block = Some(std::mem::replace(&mut candidate, select_candidate(true)?).block);
    }
    let base_id = candidate.get_base_id();
    let Candidate { block: start_block, chain, unfinalized_headers, .. } = candidate;

    let (mut ancestors, fork_height) = compare_outlines(&sources, &chain, base_id);
    ancestors.extend(unfinalized_headers.iter().map(|header| header.to_ref()));
    ancestors.retain(|ancestor| ancestor.height < start_block.height);
    let certain_height =
        start_block.height.0.saturating_sub(unfinalized_headers.len().max(1) as u64);
    let mut restore = Restore {
        epoch: chain.epoch(),
        epoch_start_id: chain.start_block().id,
        start_block,
        ancestors: ancestors.into_iter().collect(),
        common_height: fork_height.into_iter().fold(Height(certain_height), Ord::min),
        next_epoch,
    };
    let header = branches.find_header(start_block.id);
    let last_header = header.filter(|h| h.epoch == chain.epoch() && h.node_change.is_some());
    let find_change = |header: &BlockHeader| {
        let mut changes = reports.iter().flat_map(|report| &report.node_changes);
        let change = changes.find(|change| header.node_change == Some(change.compute_digest()));
        let error = RestorePlanError::UnknownNodeChange { height: header.height };
        change.map(|change| (header.clone(), change.clone())).ok_or(error)
    };
    let unproven_change = last_header.map(find_change).transpose()?;
    if unproven_change.is_some() {
        (restore.epoch, restore.epoch_start_id) = (chain.epoch().next(), start_block.id);
    }
    let abandoned_blocks = list_abandoned_blocks(&sources, &chain, &restore);
    let mut selection = RestoreSelection {
        final_height: Height(start_block.height.0.saturating_sub(unfinalized_headers.len() as u64)),
        may_undo_final_block: may_be_locked_by_quorum(&reports, &chain),
        restore,
        chain,
        unproven_change,
        abandoned_blocks,
        undone_block,
        obstacle: None,
    };
    selection.obstacle = find_obstacle(&selection, &sources, &plan.reports)?;
    Ok(selection)
}

/// A block is final only after a quorum has locked it, which f + 1 validators without a lock above the
/// start of the epoch rule out.
fn may_be_locked_by_quorum(reports: &[RestoreReport], chain: &Chain) -> bool {
    let is_unlocked = |report: &&RestoreReport| {
        report.node.role == Role::Validator
            && chain.get_node(report.node).is_some()
            && report.locked_qc.as_ref().is_some_and(|qc| qc.block() <= chain.start_block())
    };
    reports.iter().filter(is_unlocked).count() <= chain.fault_threshold()
}

/// `reports` are those of `sources` before [`fill_gaps`].
fn find_obstacle(
    selection: &RestoreSelection,
    sources: &[Source],
    reports: &[RestoreReport],
) -> Result<Option<RestorePlanError>, ProofError> {
    let RestoreSelection { restore, chain, abandoned_blocks, .. } = selection;
    let next_nodes = selection.list_next_nodes()?;
    let is_member = |node| next_nodes.find_offset(node).is_ok();
    // Former nodes are peers too.
    let is_peer =
        |node| is_member(node) || chain.iter_epochs().any(|epoch| epoch.get_node(node).is_some());
    let is_kept = |report: &RestoreReport| {
        abandoned_blocks.iter().all(|&(node, _)| node != report.node)
            || report.finalized.as_ref().is_none_or(|proof| {
                proof.verify(chain).is_ok_and(|header| !restore.abandons_block(header.to_ref()))
            })
    };
    let find_holder = |is_selected: &dyn Fn(NodeId) -> bool| {
        let reports = sources.iter().map(|source| source.report);
        let reports = reports.filter(|report| is_selected(report.node) && is_kept(report));
        reports.max_by_key(|report| report.get_final_height()).map(|report| report.node)
    };

    let (start_block, epoch) = (restore.start_block, restore.epoch);
    let peers = sources.iter().filter(|source| is_peer(source.report.node));
    let Some(headers) = Branches::new(peers).list_unfinalized_headers(start_block.id) else {
        let (holder, height) = (find_holder(&|node| !is_peer(node)), start_block.height);
        return Ok(holder.map(|holder| RestorePlanError::StartOutsideEpoch {
            holder,
            height,
            epoch,
        }));
    };
    let height = Height(start_block.height.0.saturating_sub(headers.len() as u64));
    let ranges = SyncRanges::new(reports.iter().filter(|r| is_peer(r.node) && is_kept(r)));
    let lagging = reports.iter().filter(|report| is_member(report.node)).filter_map(|report| {
        let own_height = if is_kept(report) { report.get_final_height() } else { Height(0) };
        Some((report.node, ranges.find_reachable_height(own_height))).filter(|&(_, h)| h < height)
    });
    let (nodes, heights): (Vec<_>, Vec<_>) = lagging.unzip();
    let obstacle = heights.first().zip(find_holder(&is_peer));
    Ok(obstacle.map(|(&reachable_height, holder)| RestorePlanError::UnreachableStart {
        nodes,
        reachable_height,
        holder,
        height,
    }))
}

/// Returns ancestors of the final block `base_id` that exclude forks, and the lowest height at which a
/// report has forked from that block's branch.
fn compare_outlines(
    sources: &[Source],
    chain: &Chain,
    base_id: BlockId,
) -> (BTreeSet<BlockRef>, Option<Height>) {
    let (mut holders, mut outlines) = (Vec::new(), Vec::new());
    for report in sources.iter().map(|source| source.report) {
        let Some(header) = report.finalized.as_ref().map(FinalityProof::header) else { continue };
        let block = header.to_ref();
        if !matches!(chain.check_block(header.epoch, block), Err(ProofError::Abandoned { .. })) {
            let outline = Outline::new(&report.outline);
            holders.extend((block.id == base_id).then(|| outline.clone()));
            outlines.push(outline);
        }
    }
    let longest =
        holders.into_iter().max_by_key(|outline| outline.find_first_height().map(Reverse));
    let mut kept = longest.unwrap_or_default();
    kept.extend_downwards(&outlines);
    let fork_height = outlines.iter().filter_map(|other| kept.find_fork_height(other)).min();
    // A false report could otherwise abandon blocks that remain.
    let headers =
        kept.select_proofs(fork_height).into_iter().filter_map(|proof| proof.verify(chain).ok());
    (headers.map(BlockHeader::to_ref).collect(), fork_height)
}

/// Lists, for each report, the highest block that it proves final, if `restore` abandons that block.
fn list_abandoned_blocks(
    sources: &[Source],
    chain: &Chain,
    restore: &Restore,
) -> Vec<(NodeId, BlockRef)> {
    let find_abandoned_block = |Source { report, chain: own_chain }: &Source| {
        let proven_blocks = report.iter_certificates().filter_map(|qc| {
            Some((own_chain.find_epoch(qc.data.epoch)?, qc.get_finalized_block()?))
        });
        let blocks = proven_blocks.chain([(own_chain.clone(), own_chain.start_block())]);
        let abandoned_blocks = blocks.filter(|(own_chain, block)| {
            // The start block of an epoch is of an earlier one.
            let mut epochs = own_chain.iter_epochs();
            let own_epoch = epochs.rfind(|epoch| epoch.start_block().height < block.height);
            own_epoch.is_some_and(|own_epoch| {
                let kept_start = chain.find_epoch(own_epoch.epoch()).map(|c| c.start_block());
                kept_start != Some(own_epoch.start_block())
                    || chain.check_block(own_epoch.epoch(), *block).is_err()
                    || restore.abandons_block(*block)
            })
        });
        Some((report.node, abandoned_blocks.map(|(_, block)| block).max()?))
    };
    sources.iter().filter_map(find_abandoned_block).collect()
}

/// The blocks from which some node can continue.
struct Branches<'a> {
    /// The last final block of each node, with its header unless it is genesis.
    final_blocks: BTreeMap<BlockId, Option<&'a BlockHeader>>,
    /// The blocks that one node holds together with all their ancestors above its final block.
    unfinalized_blocks: BTreeMap<BlockId, &'a BlockHeader>,
}

impl<'a> Branches<'a> {
    fn new<'b>(sources: impl IntoIterator<Item = &'b Source<'a>>) -> Self
    where
        'a: 'b,
    {
        let (mut final_blocks, mut unfinalized_blocks) = (BTreeMap::new(), BTreeMap::new());
        for &Source { report, ref chain } in sources {
            let final_id = report.get_final_block(chain).id;
            final_blocks.insert(final_id, report.finalized.as_ref().map(|proof| proof.header()));
            let mut linked_ids = BTreeSet::from([final_id]);
            let mut headers = Vec::from_iter(&report.unfinalized_headers);
            headers.sort_by_key(|header| header.height);
            for header in headers {
                if linked_ids.contains(&header.parent_id) {
                    linked_ids.insert(header.compute_id());
                    unfinalized_blocks.insert(header.compute_id(), header);
                }
            }
        }
        Self { final_blocks, unfinalized_blocks }
    }

    fn find_header(&self, id: BlockId) -> Option<&'a BlockHeader> {
        self.unfinalized_blocks.get(&id).copied().or(*self.final_blocks.get(&id).unwrap_or(&None))
    }

    /// Returns `None` if no node can rebuild the state of the block `id`.
    fn list_unfinalized_headers(&self, id: BlockId) -> Option<Vec<&'a BlockHeader>> {
        let find_unfinalized = |id| {
            let header = self.unfinalized_blocks.get(&id).copied();
            header.filter(|_| !self.final_blocks.contains_key(&id))
        };
        let headers = successors(find_unfinalized(id), |child| find_unfinalized(child.parent_id));
        let headers = Vec::from_iter(headers);
        let is_linked = !headers.is_empty() || self.final_blocks.contains_key(&id);
        (is_linked && headers.len() <= MAX_UNFINALIZED_COUNT).then_some(headers)
    }

    /// The view of an earlier restore's start block says nothing about its age. Until that restore's epoch
    /// has a certificate, a newer backup replaces its start block.
    fn select_candidate(&self, sources: &[Source], undoes_release: bool) -> Option<Candidate<'a>> {
        let mut candidates =
            Vec::from_iter(sources.iter().flat_map(|source| self.list_candidates(source, sources)));
        candidates.retain(|other| !undoes_release || !other.is_of_unfinalized_release(sources));
        candidates.sort_by_key(|candidate| {
            (candidate.chain.epoch(), candidate.view, candidate.block.slot, candidate.block)
        });
        let highest = candidates.pop()?;
        let certified = candidates.into_iter().rfind(|other| !other.is_from_restore());
        let newer = certified
            .filter(|other| highest.is_from_restore() && self.is_newer(other, highest.block));
        Some(newer.unwrap_or(highest))
    }

    /// Returns whether `candidate` descends from `block`, or from a final block of a later slot.
    fn is_newer(&self, candidate: &Candidate, block: BlockRef) -> bool {
        let base = self.find_header(candidate.get_base_id());
        candidate.unfinalized_headers.iter().any(|header| header.parent_id == block.id)
            || base.is_some_and(|base| base.slot > block.slot)
    }

    /// A certificate stands for its block, the block of its justification and their ancestors. It
    /// contributes the highest of them that can be rebuilt, with the view that covers that block.
    fn list_candidates(
        &self,
        Source { report, chain }: &Source,
        sources: &[Source],
    ) -> Vec<Candidate<'a>> {
        let mut certified_blocks = Vec::new();
        for epoch in chain.iter_epochs() {
            certified_blocks.push((epoch.start_block(), View::default(), epoch));
        }
        for qc in report.iter_certificates() {
            // A lock can be of an epoch that the node has since abandoned, and that another report has.
            let mut chains = [chain].into_iter().chain(sources.iter().map(|source| &source.chain));
            let epoch = chains.find_map(|chain| chain.find_epoch(qc.data.epoch));
            let Some(epoch) = epoch.filter(|epoch| qc.verify(epoch).is_ok()) else { continue };
            certified_blocks.push((qc.block(), qc.view(), epoch.clone()));
            certified_blocks.push((qc.data.justify_block, qc.data.justify_view, epoch));
        }
        if let Some(proof) = &report.finalized {
            let epoch = chain.find_epoch(proof.get_epoch()).expect("the report is verified");
            let view = proof.certificate.data.justify_view;
            certified_blocks
                .extend(proof.headers.iter().map(|h| (h.to_ref(), view, epoch.clone())));
        }
        let candidates = certified_blocks.into_iter().filter_map(|(block, view, chain)| {
            let unfinalized_headers = self.list_unfinalized_headers(block.id)?;
            Some(Candidate { block, chain, view, unfinalized_headers })
        });
        candidates.collect()
    }
}
