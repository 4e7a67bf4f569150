//! Routes each event to the replica and the roles of one node.

mod messages;

use std::sync::Arc;

use hinterland_dissemination::{self as data};
use hinterland_types::{Block, Chain, EpochProof, NodeId, Role, SubmissionError};

use crate::activation::Activation;
use crate::context::Context;
use crate::epochs::RestoreMonitor;
use crate::fallback::Fallback;
use crate::forks::ForkAnnouncer;
use crate::leader::Leader;
use crate::producer::{Producer, handle_submission};
use crate::replica::{Archives, Demand, Replica};
use crate::validator::Validator;
use crate::{Action, Event, Message, epochs};

/// A producer process has a producer and a standby leader. An archive has no role.
pub(crate) struct Components {
    pub replica: Replica,
    pub archives: Archives,
    pub restores: RestoreMonitor,
    pub forks: ForkAnnouncer,
    pub activation: Activation,
    pub fallback: Fallback,
    pub validator: Option<Validator>,
    pub leader: Option<Leader>,
    pub producer: Option<Producer>,
}

impl Components {
    /// Returns whether `event` can change what the components do next. Most events concern only the data path,
    /// and most votes complete no certificate.
    pub fn must_advance(&self, chain: &Chain, event: &Event) -> bool {
        match event {
            Event::MessageReceived { message: Message::Data(_), .. }
            | Event::BatchSubmitted { .. }
            | Event::BatchesVerified(_) => false,
            Event::MessageReceived { message: Message::Vote(vote), .. } => {
                !self.leader.as_ref().is_some_and(|leader| {
                    leader.suspects.is_empty()
                        && leader.votes.is_inconclusive(
                            chain,
                            self.replica.certificates(),
                            &vote.data,
                        )
                })
            }
            _ => true,
        }
    }

    pub fn handle_event(&mut self, context: &mut Context, event: Event) {
        let replica = &mut self.replica;
        match event {
            Event::Tick | Event::KeysLoaded(_) | Event::KeysWithheld(_) => {}
            Event::PeerDisconnected(peer) => context.data.handle_disconnection(peer),
            Event::BatchesVerified(report) => context.data.handle_verification(&report),
            Event::EpochProofFetched(proof) => {
                let result = epochs::accept_proof(context, &proof);
                if let Err(error) = result.and(self.restores.handle_proof(context.chain, &proof)) {
                    tracing::debug!(%error, "a fetched epoch proof does not verify");
                }
            }
            Event::ForkProofRead(proof) => {
                replica.certificates_mut().insert_fork_proof(context.chain, proof);
            }
            Event::ChangePending(pending) => {
                self.activation = Activation::new(context.chain, pending)
            }
            Event::Ready { change_digest, signature } => {
                Activation::send_signature(context, change_digest, signature);
            }
            Event::PeerConnected(peer) => {
                epochs::send_start_proof(context, context.chain, peer);
                if let Some(proof) = replica.certificates().fork_proof() {
                    context.send(peer, Message::ForkProof(proof.clone()));
                }
                context.data.handle_connection(peer);
                self.fallback.handle_connection(context, replica, peer);
                if let Some(Leader { proposer: Some(proposer), heartbeats, .. }) = &mut self.leader
                {
                    proposer.handle_connection(context, replica, peer);
                    if peer.role == Role::Validator {
                        heartbeats.add_direct_recipient(context, peer);
                    }
                }
                if let Some(validator) = &self.validator {
                    validator.handle_connection(context, replica, peer);
                }
            }
            Event::MessageReceived { sender, message } => {
                if !replica.is_penalized(context, sender)
                    && let Err(error) = self.handle_message(context, sender, message)
                {
                    self.replica.penalize_peer(context, sender, &error);
                }
            }
            Event::BatchSubmitted { request_id, batch } => {
                let result = match self.producer {
                    Some(_) if replica.is_halted() => Err(SubmissionError::Syncing),
                    Some(_) => handle_submission(context, replica, batch),
                    None => Err(SubmissionError::NotProducer),
                };
                context.emit(Action::AnswerSubmission { request_id, result });
            }
            Event::Executed(report) => {
                replica.handle_report(context, &report);
                if let Some(producer) = &mut self.producer {
                    producer.handle_report(context, &report);
                }
            }
            Event::Persisted { sequence } => {
                if let Some(validator) = &mut self.validator {
                    validator.voter.handle_persisted(sequence);
                }
            }
            Event::Published { height, directory } => {
                context.data.set_directory(directory.clone());
                replica.handle_published(height, directory);
            }
            Event::NextBlockRead(synced) => replica.handle_next_block(context, synced),
            Event::BlocksMissing { heights } => replica.handle_missing_blocks(context, heights),
            Event::Imported(request, result) => replica.handle_imported(context, request, result),
            Event::Served { peer, byte_count } => replica.handle_served(context, peer, byte_count),
            Event::HistoryStored { heights } => {
                let final_slot = replica.certificates().final_block().slot;
                self.archives.announce_heights(context, heights, final_slot)
            }
        }
    }

    /// Returns whether the data path has delivered a block or a draft.
    pub fn handle_data_outputs(&mut self, context: &mut Context) -> bool {
        let mut has_block = false;
        while let Some(output) = context.data.poll_output() {
            match output {
                data::Output::Send { recipients, message } => {
                    context.emit(Action::Send { recipients, message: Message::Data(message) });
                }
                data::Output::Verify(task) => context.emit(Action::VerifyBatches(task)),
                data::Output::Draft(draft) => {
                    self.replica.handle_draft(draft);
                    has_block = true;
                }
                data::Output::Block { sender, block } => {
                    self.handle_assembled_block(context, sender, block);
                    has_block = true;
                }
            }
        }
        has_block
    }

    /// A block that the node needs is taken from any sender and of any earlier epoch.
    fn handle_assembled_block(&mut self, context: &mut Context, sender: NodeId, block: Arc<Block>) {
        if self.replica.is_missing(&block)
            && let Err(error) = self.replica.handle_block(context, sender, block.clone())
        {
            self.replica.penalize_peer(context, sender, &error);
        }
        self.handle_event(
            context,
            Event::MessageReceived { sender, message: Message::Block(block) },
        );
    }

    /// Lets every component act on the current state. A halted node only announces its fork proof.
    pub fn poll_components(&mut self, context: &mut Context) {
        if !self.replica.is_halted() {
            self.poll_roles(context);
        }
        if let Some(proof) = self.replica.certificates().fork_proof() {
            self.forks.announce_proof(context, proof);
        }
    }

    /// Polls the replica and the roles in the order in which a block passes them.
    fn poll_roles(&mut self, context: &mut Context) {
        let Self { replica, fallback, validator, leader, producer, .. } = self;
        if let Some(leader) = leader {
            leader.aggregate_signatures(context, replica.certificates_mut());
        }
        replica.track_progress(context);
        for block in replica.finalize_blocks(context) {
            let certificate = replica.certificates().finalizing_qc();
            if let Some(proof) = certificate.and_then(|qc| EpochProof::for_block(&block, qc)) {
                let result = epochs::accept_proof(context, &Arc::new(proof));
                result.expect("no certificate of an epoch finalizes a child of its last block");
            }
            if let Some(producer) = producer {
                producer.handle_final_block(context, &block);
            }
            if let Some(validator) = validator {
                validator.monitor.suspicion.record_final_block(context, block.header());
            }
        }
        if context.next_chain.is_some() {
            return;
        }
        let mut demand = Demand::default();
        // A binary of another release only completes the previous epoch.
        if context.chain.find_other_release().is_some() {
            return replica.execute_blocks(context, demand);
        }
        fallback.poll_attempt(context, replica, &mut demand);
        if let Some(leader) = leader {
            leader.poll_broadcasts(context, replica, fallback, &mut demand);
        }
        if let Some(producer) = producer {
            producer.build_requested_block(context, replica, &mut demand);
        }
        if let Some(validator) = validator {
            validator.poll_votes_and_timeouts(context, replica, fallback);
            validator
                .voter
                .find_pending_vote()
                .into_iter()
                .for_each(|vote| replica.record_vote(vote));
        }
        let voter = validator.as_ref().map(|validator| &validator.voter);
        replica.observe_sync(context, voter.and_then(|voter| voter.find_pending_sequence()));
        replica.execute_blocks(context, demand);
    }
}
