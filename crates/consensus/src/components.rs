//! Routes each event and message to the replica and the roles of one node.

use std::sync::Arc;

use hinterland_dissemination::{self as data};
use hinterland_types::{Block, EpochProof, NodeId, Role, SubmissionError};

use crate::context::{Context, PeerError};
use crate::epochs::RestoreMonitor;
use crate::fallback::Fallback;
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
    pub fallback: Fallback,
    pub validator: Option<Validator>,
    pub leader: Option<Leader>,
    pub producer: Option<Producer>,
}

impl Components {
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
            Event::PeerConnected(peer) => {
                epochs::send_start_proof(context, context.chain, peer);
                context.data.handle_connection(peer);
                self.fallback.handle_connection(context, replica, peer);
                if let Some(Leader { proposer: Some(proposer), .. }) = &mut self.leader {
                    proposer.handle_connection(context, replica, peer);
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
            Event::NextBlockRead(finalized) => replica.handle_next_block(context, *finalized),
            Event::BlocksMissing { heights } => replica.handle_missing_blocks(context, heights),
            Event::Imported(request, result) => replica.handle_imported(context, request, result),
            Event::Served { peer, byte_count } => replica.handle_served(context, peer, byte_count),
            Event::HistoryStored { heights } => {
                let final_slot = replica.certificates().final_block().slot;
                self.archives.announce_heights(context, heights, final_slot)
            }
        }
    }

    /// Ignores a message that the role of `sender` does not send, or that no role here receives.
    fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: Message,
    ) -> Result<(), PeerError> {
        if !epochs::filter_message(context, sender, &message)? {
            return Ok(());
        }
        let Self { replica, archives, restores, fallback, validator, leader, producer } = self;
        let is_from_leader = sender.role.can_lead();
        let validator = validator.as_mut().filter(|_| is_from_leader);
        let signer = sender.as_validator();
        if let Some(Leader { proposer: Some(proposer), .. }) = leader
            && let Some(header) = message.find_block_header().filter(|header| !header.is_fallback())
            && sender == header.producer.into()
        {
            proposer.scheduler.handle_header(header);
        }
        if is_from_leader
            && (matches!(message, Message::Progress(_) | Message::Proposal(_))
                || message.find_block_header().is_some())
        {
            fallback.responsiveness.record_response(context, sender);
        }
        match message {
            Message::Data(message) => {
                let find_block = |key| Some(replica.tree().get_entry(key)?.block.clone());
                context.data.handle_message(sender, message, find_block)?
            }
            Message::Block(block) => replica.handle_block(context, sender, block)?,
            Message::FallbackBlock(signed) => {
                if is_from_leader
                    && let Some(block) = fallback.blocks.verify_block(context, &signed)?
                {
                    if sender == block.header().producer.into() {
                        fallback.blocks.insert_block(block);
                    } else if replica.is_missing(&block) {
                        replica.handle_block(context, sender, block)?;
                    }
                }
            }
            Message::Item(item) => {
                fallback.handle_item(context, replica.certificates_mut(), &item)?
            }
            Message::Resume => {
                if sender.role == Role::Producer && fallback.attempt().is_some() {
                    fallback.resume.handle_request(context, sender, replica.certificates().term());
                }
            }
            Message::BuildRequest(request) => {
                if let Some(producer) = producer {
                    producer.handle_build_request(context, replica, sender, request);
                }
            }
            Message::Proposal(proposal) => {
                // The leader's signature does not cover `justify`.
                if context.chain.is_leader(sender, proposal.signed.data.view.term) {
                    if let Some(validator) = validator {
                        validator.handle_proposal(context, replica, &proposal);
                    }
                    replica.handle_proposal(context, &proposal)?;
                }
            }
            Message::ProposedBlock { view, block } => {
                replica.handle_proposed_block(context, sender, view, block);
            }
            Message::Vote(vote) => {
                if let (Some(Leader { votes, suspects, .. }), Some(signer)) = (leader, signer)
                    && let Some(evidence) =
                        votes.handle_vote(context, replica.certificates(), suspects, signer, vote)
                {
                    replica.report_evidence(context, evidence)?;
                }
            }
            Message::Lock(lock) => {
                if let (Some(Leader { proposer: Some(proposer), .. }), Some(_)) = (leader, signer) {
                    proposer.handle_lock(context, replica.certificates_mut(), &lock)?;
                }
            }
            Message::Progress(progress) => {
                replica.certificates_mut().merge(context.chain, &progress)?;
                fallback.forwarder.handle_progress(sender, &progress);
                fallback.resume.handle_progress(sender);
            }
            Message::ProgressRequest { finalized_height } => {
                if replica.certificates().final_block().height > finalized_height {
                    context.send(sender, replica.certificates().create_message());
                }
                fallback.blocks.repeat_own_block(context, sender);
            }
            Message::Heartbeat | Message::BulkHeartbeat => {
                if let Some(leader) = leader.as_mut().filter(|_| is_from_leader) {
                    leader.detector.handle_heartbeat(context, sender);
                }
            }
            Message::LeaderHeartbeat { term, handback_term } => {
                if let Some(validator) = validator {
                    validator.monitor.handle_heartbeat(context, sender, term, handback_term);
                }
            }
            Message::Timeout(timeout) => {
                if let (Some(Leader { timeouts, suspects, .. }), Some(signer)) = (leader, signer) {
                    let certificates = replica.certificates_mut();
                    timeouts.handle_timeout(context, certificates, suspects, signer, &timeout)?;
                }
            }
            Message::TimeoutJoin(certificate) => {
                if let Some(validator) = validator {
                    validator.pacemaker.handle_join(context, replica, &certificate)?;
                }
            }
            Message::Complaint => {
                if let (Some(validator), Some(index)) = (validator, sender.as_producer()) {
                    validator.monitor.suspicion.handle_complaint(context, replica, index);
                }
            }
            Message::RecoveryRequest(nonce) => {
                if let Some(leader) = leader {
                    leader.statuses.handle_request(sender, nonce);
                }
            }
            Message::StatusRequest { nonce_root, high_view } => {
                if let Some(validator) = validator {
                    validator
                        .handle_status_request(context, replica, sender, nonce_root, high_view);
                }
            }
            Message::Status(status) => {
                if let (Some(Leader { statuses, suspects, .. }), Some(signer)) = (leader, signer) {
                    let certificates = replica.certificates_mut();
                    statuses.handle_status(context, certificates, suspects, signer, &status)?;
                }
            }
            Message::RecoveryCertificate(certificate) => {
                replica.handle_recovery_certificate(context, &certificate)?;
            }
            Message::SyncRequest { .. }
            | Message::SnapshotRequest(_)
            | Message::SyncProgress(..)
            | Message::SyncStatus(_)
            | Message::FinalizedBlocks(_)
            | Message::Snapshot { .. } => replica.handle_sync_message(context, sender, message),
            Message::ArchiveStatus(status, signature) => {
                archives.handle_status(context, status, signature)?;
            }
            Message::Evidence(evidence) => replica.handle_evidence(context, &evidence)?,
            Message::EpochProof(proof) => restores.handle_proof(context.chain, &proof)?,
            // `epochs::filter_message` has handled it.
            Message::EpochRequest(_) => {}
        }
        Ok(())
    }

    /// Returns whether the data path has delivered a block.
    pub fn handle_data_outputs(&mut self, context: &mut Context) -> bool {
        let mut has_block = false;
        while let Some(output) = context.data.poll_output() {
            match output {
                data::Output::Send { recipients, message } => {
                    context.emit(Action::Send { recipients, message: Message::Data(message) });
                }
                data::Output::Verify(task) => context.emit(Action::VerifyBatches(task)),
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

    /// Lets every component act on the current state, in the order in which a block passes them.
    pub fn advance(&mut self, context: &mut Context) {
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
        fallback.advance(context, replica, &mut demand);
        if let Some(leader) = leader {
            leader.advance(context, replica, fallback, &mut demand);
        }
        if let Some(producer) = producer {
            producer.advance(context, replica, &mut demand);
        }
        if let Some(validator) = validator {
            validator.advance(context, replica, fallback);
            validator
                .voter
                .find_pending_vote()
                .into_iter()
                .for_each(|vote| replica.record_vote(vote));
        }
        replica.execute_blocks(context, demand);
    }
}
