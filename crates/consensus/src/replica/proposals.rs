//! The latest proposal of the current term, and the block that it stands for.

use std::sync::Arc;

use hinterland_types::{BlockRef, Evidence, NodeId, View, VoteData};

use super::{BlockState, BlockTree, Replica, VerifiedQc};
use crate::Proposal;
use crate::context::{Context, PeerError};

/// A proposal whose leader signature and justification are valid.
pub(crate) struct VerifiedProposal {
    pub message: Arc<Proposal>,
    pub justify: VerifiedQc,
    /// The assigned producer's block as the leader has received it.
    leader_block: Option<BlockRef>,
}

impl VerifiedProposal {
    pub fn new(message: Arc<Proposal>, justify: VerifiedQc) -> Self {
        Self { message, justify, leader_block: None }
    }

    pub fn data(&self) -> VoteData {
        self.message.signed.data
    }

    pub fn is_ahead(&self) -> bool {
        self.message.find_assigned_producer().is_some()
    }

    /// Returns the block that the proposal names, or else one of the assigned producer that has not
    /// failed replay. Only in that case, and on the leader's word, can it be absent.
    pub fn find_block(&self, tree: &BlockTree) -> Option<BlockRef> {
        let VoteData { block, justify_block, .. } = self.data();
        let Some(producer) = self.message.find_assigned_producer() else { return Some(block) };
        let blocks = tree.iter_regular_children(justify_block, block.slot);
        let blocks = blocks.filter(|entry| entry.block.header().producer == producer);
        let first = blocks.min_by_key(|entry| entry.state == BlockState::Received);
        first.map(|entry| entry.block.to_ref()).or(self.leader_block)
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

    pub(super) fn find_proposed_block(&self) -> Option<BlockRef> {
        self.get_proposal()?.find_block(&self.tree)
    }

    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        proposal: &Arc<Proposal>,
    ) -> Result<(), PeerError> {
        let signed = &proposal.signed;
        let latest = self.proposal.as_ref().map(|latest| &latest.message.signed);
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
            self.proposal = Some(VerifiedProposal::new(proposal.clone(), justify));
        }
        Ok(())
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
