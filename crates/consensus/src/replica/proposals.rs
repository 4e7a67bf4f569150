//! The latest proposal of the current term, and the block that it stands for.

use std::sync::Arc;

use hinterland_types::{BlockRef, Evidence, NodeId, View, VoteData};

use super::{BlockState, Replica, VerifiedQc};
use crate::Proposal;
use crate::context::{Context, PeerError};

/// A proposal whose leader signature and justification are valid.
pub(crate) struct VerifiedProposal {
    pub proposal: Arc<Proposal>,
    pub justify: VerifiedQc,
    /// The assigned producer's block as the leader has received it.
    leader_block: Option<BlockRef>,
}

impl VerifiedProposal {
    pub fn data(&self) -> VoteData {
        self.proposal.signed.data
    }

    pub fn is_ahead(&self) -> bool {
        self.proposal.find_assigned_producer().is_some()
    }
}

impl Replica {
    /// Returns the latest proposal of the current term, unless a later view is certified.
    pub fn get_proposal(&self) -> Option<&VerifiedProposal> {
        self.proposal.as_ref().filter(|proposal| {
            let view = proposal.data().view;
            view.term == self.certificates.term() && view >= self.certificates.high_qc().view()
        })
    }

    /// Returns the block that the proposal names, or else one of the assigned producer that has not
    /// failed replay. Only in that case, and on the leader's word, can it be absent.
    pub fn find_proposed_block(&self) -> Option<BlockRef> {
        let proposal = self.get_proposal()?;
        let VoteData { block, justify_block, .. } = proposal.data();
        let Some(producer) = proposal.proposal.find_assigned_producer() else { return Some(block) };
        let blocks = self.tree.iter_children(justify_block).filter(|entry| {
            let header = entry.block.header();
            (header.producer, header.slot) == (producer, block.slot)
                && entry.state != BlockState::Invalid
                && !header.is_fallback()
        });
        let first = blocks.min_by_key(|entry| entry.state == BlockState::Received);
        first.map(|entry| entry.block.to_ref()).or(proposal.leader_block)
    }

    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        proposal: &Arc<Proposal>,
    ) -> Result<(), PeerError> {
        let signed = &proposal.signed;
        let latest = self.proposal.as_ref().map(|latest| &latest.proposal.signed);
        // A proposal of a later term counts only if its justification proves that term.
        if signed.data.view.term != self.certificates.term().max(proposal.justify.view().term)
            || latest.is_some_and(|l| signed.data.view < l.data.view || signed.data == l.data)
        {
            return Ok(());
        }
        if !signed.verify(context.chain) {
            return Err(PeerError::Unverifiable { message: "proposal" });
        }
        if let Some(latest) = latest.filter(|latest| latest.data.view == signed.data.view) {
            let proposals = Box::new([latest.clone(), signed.clone()]);
            return self.evidence.report(context, Evidence::ConflictingProposals(proposals));
        }
        let justify = self.certificates.resolve_qc(context.chain, &proposal.justify)?;
        if justify.create_vote_data(signed.data.view, signed.data.block) == signed.data {
            self.set_proposal(proposal.clone(), justify);
        }
        Ok(())
    }

    pub fn set_proposal(&mut self, proposal: Arc<Proposal>, justify: VerifiedQc) {
        self.proposal = Some(VerifiedProposal { proposal, justify, leader_block: None });
    }

    pub fn handle_proposed_block(
        &mut self,
        context: &Context,
        sender: NodeId,
        view: View,
        block: BlockRef,
    ) {
        if let Some(proposal) = &mut self.proposal
            && proposal.data().view == view
            && context.chain.is_leader(sender, view.term)
        {
            proposal.leader_block.get_or_insert(block);
        }
    }
}
