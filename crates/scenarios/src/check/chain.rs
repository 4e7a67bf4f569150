//! P2, and the proofs of P3: everything that any honest node served belongs to one chain.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use hinterland_types::{BlockHeader, BlockId, Chain, Epoch, FinalityProof, Height, Slot, encode};
use rayon::prelude::*;

use super::{Check, Violations};
use crate::history::{History, Response, Window};

/// The headers that have a valid finality proof.
#[derive(Default)]
pub struct FinalChain {
    blocks: BTreeMap<Height, (BlockId, BlockHeader)>,
}

impl FinalChain {
    pub fn get_block_id(&self, height: Height) -> Option<BlockId> {
        self.blocks.get(&height).map(|(block_id, _)| *block_id)
    }

    pub fn iter_headers(&self) -> impl Iterator<Item = &BlockHeader> {
        self.blocks.values().map(|(_, header)| header)
    }

    /// Lists the headers whose slots start in `window`.
    pub fn list_headers(&self, chain: &Chain, window: Window) -> Vec<&BlockHeader> {
        self.iter_headers().filter(|h| window.contains(chain.get_slot_start(h.slot))).collect()
    }

    /// Lists the slots that start in `window` and have no block.
    pub fn list_missed_slots(&self, chain: &Chain, window: Window) -> Vec<Slot> {
        let regular_headers = self.iter_headers().filter(|header| !header.is_fallback());
        let filled_slots: BTreeSet<Slot> = regular_headers.map(|header| header.slot).collect();
        let [first, last] =
            [window.start_unix_ms, window.end_unix_ms].map(|t| chain.get_slot_at(t));
        let is_missed = |slot: &Slot| {
            window.contains(chain.get_slot_start(*slot)) && !filled_slots.contains(slot)
        };
        (first.0..=last.0).map(Slot).filter(is_missed).collect()
    }

    /// Lists the slots that start in `window` and have the block of a backup.
    pub fn list_backup_slots(&self, chain: &Chain, window: Window) -> Vec<Slot> {
        let headers = self.list_headers(chain, window).into_iter();
        let backups = headers.filter(|h| chain.get_header_rank(h) > 0);
        backups.map(|header| header.slot).collect()
    }
}

pub fn check_chain(history: &History, violations: &mut Violations) -> FinalChain {
    for proof in &history.audit.epoch_proofs {
        if let Err(error) = history.chain.with_epoch(proof) {
            let description =
                format!("the proof of epoch {} is invalid: {error}", proof.get_epoch());
            violations.add(Check::ValidProof, description);
        }
    }
    let final_chain = verify_proofs(history, violations);
    let mut parent = history.chain.genesis_block();
    let mut epoch = Epoch(0);
    for (&height, (id, header)) in &final_chain.blocks {
        for restore in history.chain.iter_restores() {
            if (restore.epoch, restore.start_block) == (epoch, parent) {
                epoch = restore.next_epoch;
            }
        }
        if (height, header.parent_id) != (parent.height.next(), parent.id)
            || header.slot <= parent.slot
            || header.epoch != epoch
        {
            let description = format!(
                "block {id} at height {height} does not extend {parent:?} in epoch {epoch}"
            );
            violations.add(Check::OneBlockPerHeight, description);
        }
        parent = hinterland_types::BlockRef { height, slot: header.slot, id: *id };
        epoch = if header.node_change.is_some() { header.epoch.next() } else { header.epoch };
    }

    let polled_blocks = history.iter_honest_observations().filter_map(|o| match o.response {
        Response::Block { height, block_id } => Some((o.node, height, block_id)),
        _ => None,
    });
    let audited_blocks = history.audit.chains.iter().flat_map(|(&node, block_ids)| {
        let blocks = block_ids.iter().zip(1..);
        blocks.filter_map(move |(&block_id, height)| Some((node, Height(height), block_id?)))
    });
    for (node, height, block_id) in polled_blocks.chain(audited_blocks) {
        let expected = final_chain.get_block_id(height);
        if expected != Some(block_id) {
            let description =
                format!("{node} served block {block_id} at height {height}; expected {expected:?}");
            violations.add(Check::OneBlockPerHeight, description);
        }
    }
    final_chain
}

fn verify_proofs(history: &History, violations: &mut Violations) -> FinalChain {
    let audit = &history.audit;
    let receipts = audit.lookups.iter().filter_map(|(_, lookup)| lookup.receipt.as_ref());
    let mut proofs: Vec<&FinalityProof> = (audit.proofs.iter())
        .chain(audit.accounts.iter().map(|account| &account.proven_account.finality_proof))
        .chain(history.results.iter().map(|results| &results.finality_proof))
        .chain(
            audit
                .epoch_proofs
                .iter()
                .filter_map(|proof| Some(&proof.as_node_change()?.finality_proof)),
        )
        .chain(history.transactions.iter().map(|receipt| &receipt.result.finality_proof))
        .chain(receipts.map(|receipt| &receipt.finality_proof))
        .chain(history.iter_honest_accounts().map(|(_, account)| &account.finality_proof))
        .collect();
    let mut encodings = HashSet::new();
    proofs.retain(|proof| encodings.insert(encode(*proof)));
    let verify_proof = |proof: &FinalityProof| match proof.verify(&history.chain) {
        Ok(_) => Ok(proof.headers.clone()),
        Err(error) => {
            Err(format!("the proof of view {} is invalid: {error}", proof.certificate.view()))
        }
    };
    let mut final_chain = FinalChain::default();
    for result in proofs.into_par_iter().map(verify_proof).collect::<Vec<_>>() {
        let headers = result.unwrap_or_else(|description| {
            violations.add(Check::ValidProof, description);
            Vec::new()
        });
        for header in headers {
            let height = header.height;
            let id = header.compute_id();
            let (other_id, _) = final_chain.blocks.entry(height).or_insert((id, header));
            if *other_id != id {
                let description = format!("{id} and {other_id} are both final at height {height}");
                violations.add(Check::OneBlockPerHeight, description);
            }
        }
    }
    final_chain
}
