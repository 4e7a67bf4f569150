//! Finds the packs of the chain that the manifest does not name. They are left by a copy of a running
//! store, by a backup that is copied over an older one, and by a crash before a manifest is written.

use std::ops::Range;
use std::sync::Arc;

use hinterland_types::{BlockHeader, BlockId, Chain, Epoch, EpochProof, FinalityProof, Height};

use super::listing::{ListedPack, PackListing};
use super::manifest::Manifest;
use super::pack::FoundPack;
use super::tree::{GROUP_LENGTH, Leaf};
use super::{ObjectHistory, intersect_ranges};
use crate::abandoned::is_abandoned;
use crate::error::Result;

/// Consecutive intact blocks of one pack.
pub struct PackRun {
    pub heights: Range<u64>,
    leaf: Leaf,
    first: BlockHeader,
    last: FinalityProof,
}

impl PackRun {
    pub fn add_to_manifest(&self, manifest: &mut Manifest) {
        let (first_height, last) = (self.heights.start, self.last.header());
        tracing::info!(first_height, last_height = %last.height, "found a pack that the manifest lacks");
        manifest.packs.expose_leaf(self.heights.clone(), self.leaf);
        manifest.damaged.remove(self.heights.clone());
        if manifest.last_block.is_none_or(|(_, block)| block.height <= last.height) {
            manifest.last_block = Some((last.epoch, last.to_ref()));
        }
    }
}

/// Lists the runs of `pack` within `heights` that `chain` does not abandon.
fn list_runs(pack: &FoundPack, chain: &Chain, heights: &Range<u64>) -> Vec<PackRun> {
    let mut headers = pack.proofs.iter().map(FinalityProof::header);
    let abandoned = headers.find(|header| is_abandoned(chain, header.epoch, header.to_ref()));
    let kept =
        intersect_ranges(heights, &(0..abandoned.map_or(u64::MAX, |header| header.height.0)));
    let get_proof = |height: u64| &pack.proofs[(height - pack.leaf.first.0) as usize];
    let runs = pack.intact_heights.iter().map(|intact| intersect_ranges(intact, &kept));
    let create_run = |heights: Range<u64>| PackRun {
        leaf: pack.leaf,
        first: get_proof(heights.start).header().clone(),
        last: get_proof(heights.end - 1).clone(),
        heights,
    };
    runs.filter(|heights| !heights.is_empty()).map(create_run).collect()
}

impl ObjectHistory {
    /// Returns blocks at one end of `gap` that are linked by their ids to the block beside it.
    /// `read_header` returns a block of the chain.
    pub(super) fn find_linked_run(
        &self,
        listing: &mut PackListing,
        chain: &Chain,
        gap: &Range<u64>,
        read_header: impl Fn(Height) -> Result<Option<BlockHeader>>,
    ) -> Result<Option<PackRun>> {
        let mut packs = [listing.find_packs(gap.end - 1)?, listing.find_packs(gap.start)?].concat();
        packs.dedup();
        if packs.is_empty() {
            return Ok(None);
        }
        let last_block = self.manifest.read().last_block.map(|(_, block)| block);
        let last_id = match last_block.filter(|block| block.height.next().0 == gap.end) {
            Some(block) => Some(block.id),
            None => read_header(Height(gap.end))?.map(|child| child.parent_id),
        };
        let parent_id = match Height(gap.start - 1) {
            Height(0) => Some(chain.genesis_block().id),
            height => read_header(height)?.map(|parent| parent.compute_id()),
        };
        let is_linked = |run: &PackRun| {
            let compare_ids = |is_adjacent: bool, expected: Option<BlockId>, actual| {
                expected.filter(|_| is_adjacent).map(|expected| expected == actual)
            };
            let links = [
                compare_ids(run.heights.start == gap.start, parent_id, run.first.parent_id),
                compare_ids(run.heights.end == gap.end, last_id, run.last.header().compute_id()),
            ];
            links.contains(&Some(true)) && !links.contains(&Some(false))
        };
        for listed in packs {
            let pack = FoundPack::read(&self.objects, listed)?;
            let mut runs = pack.iter().flat_map(|pack| list_runs(pack, chain, gap));
            if let Some(run) = runs.find(is_linked) {
                return Ok(Some(run));
            }
        }
        Ok(None)
    }

    /// Fills the gaps below the last block, before the uploader has started.
    pub(super) fn adopt_earlier_packs(&self) -> Result<()> {
        let mut listing = PackListing::new(self.get_client());
        let read_header = |height: Height| {
            let is_intact = self.get_heights().contains(&height.0);
            let bytes = if is_intact { self.read_proof(height)? } else { None };
            let proof = bytes.and_then(|bytes| borsh::from_slice::<FinalityProof>(&bytes).ok());
            Ok(proof.map(|proof| proof.header().clone()))
        };
        let mut rest = 1..self.get_last_height().next().0;
        while let Some(gap) = self.get_heights().gaps(&rest).next() {
            match self.find_linked_run(&mut listing, &self.chain, &gap, read_header)? {
                Some(run) => run.add_to_manifest(&mut self.manifest.write()),
                None => rest.start = gap.end,
            }
        }
        Ok(())
    }

    /// Removes the blocks that `self.chain` abandons, and adds those above the last one, before the
    /// uploader has started. Above a gap they need a valid finality proof. `known_chain`
    /// has epochs that a pack may add to `self.chain`. Returns the latest epoch of a pack that it has read.
    pub(super) fn adopt_later_packs(&mut self, known_chain: &Chain) -> Result<Epoch> {
        let (mut stored_chain, mut latest_epoch) = (None, Epoch(0));
        // The proofs of a later epoch may abandon blocks that an earlier attempt has added.
        'attempt: loop {
            self.remove_abandoned_blocks()?;
            let (mut manifest, mut has_fork) = (self.manifest.get_mut().clone(), false);
            for listed in self.list_later_packs()? {
                let Some(pack) = FoundPack::read(&self.objects, listed)? else { continue };
                let epoch = pack.proofs.last().expect("a pack has a block").header().epoch;
                latest_epoch = latest_epoch.max(epoch);
                if epoch > self.chain.epoch() {
                    if stored_chain.is_none() {
                        stored_chain = Some(self.search_epoch_proofs(known_chain)?);
                    }
                    let chain = stored_chain.as_ref().and_then(|chain| chain.find_epoch(epoch));
                    if let Some(chain) = chain {
                        self.chain = chain;
                        continue 'attempt;
                    }
                }
                // A known restore may have skipped the pack's epoch.
                let is_skipped = (self.chain.epoch().next()..known_chain.epoch()).contains(&epoch);
                let chain = if is_skipped { known_chain } else { &self.chain };
                let get_last = |manifest: &Manifest| {
                    manifest.last_block.map_or(known_chain.genesis_block(), |(_, block)| block)
                };
                for run in list_runs(&pack, chain, &(get_last(&manifest).height.next().0..u64::MAX))
                {
                    let last = get_last(&manifest);
                    let is_adjacent = run.first.height == last.height.next();
                    has_fork |= is_adjacent && run.first.parent_id != last.id;
                    let is_on_chain = match is_adjacent {
                        true => run.first.parent_id == last.id,
                        false => {
                            !has_fork
                                && !run.first.to_ref().excludes_block(last)
                                && run.last.verify(&self.chain).is_ok()
                        }
                    };
                    if is_on_chain {
                        run.add_to_manifest(&mut manifest);
                    }
                }
            }
            *self.manifest.get_mut() = manifest;
            return Ok(latest_epoch);
        }
    }

    /// Lists in ascending order the packs with a block above the last one, up to an empty group.
    fn list_later_packs(&self) -> Result<Vec<ListedPack>> {
        let (mut listing, last_height) =
            (PackListing::new(self.get_client()), self.get_last_height());
        let mut packs = listing.find_packs(last_height.next().0)?;
        for height in (last_height.next().0..).step_by(GROUP_LENGTH as usize) {
            let group = listing.list_group(height)?;
            if group.is_empty() {
                break;
            }
            packs.extend(group.iter().filter(|pack| pack.first > last_height.next()));
        }
        Ok(packs)
    }

    /// Returns `chain` with the epochs that any pages prove. Of two proofs that end one epoch, the one that
    /// leads to the later restore prevails.
    fn search_epoch_proofs(&self, chain: &Chain) -> Result<Chain> {
        let proofs = self.objects.read_all_pages::<Arc<EpochProof>>()?;
        let (mut latest, mut pending) = (chain.clone(), vec![chain.to_genesis()]);
        while let Some(ended) = pending.pop() {
            let successors = proofs.iter().filter(|proof| proof.get_epoch() == ended.epoch());
            pending.extend(successors.filter_map(|proof| ended.with_epoch(proof).ok()));
            let get_rank = |chain: &Chain| (chain.get_restore_epoch(), chain.epoch());
            if get_rank(&ended) > get_rank(&latest) {
                latest = ended;
            }
        }
        Ok(latest)
    }
}
