//! Routes each peer message to the component that receives it.

use hinterland_types::{NodeId, Role};

use super::Components;
use crate::context::{Context, PeerError};
use crate::leader::Leader;
use crate::{Message, epochs};

impl Components {
    /// Ignores a message that the role of `sender` does not send, or that no role here receives.
    pub(super) fn handle_message(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: Message,
    ) -> Result<(), PeerError> {
        if !epochs::filter_message(context, self.activation.learners(), sender, &message)? {
            return Ok(());
        }
        if self.replica.is_halted() && !matches!(message, Message::EpochProof(_)) {
            return Ok(());
        }
        self.record_sender_activity(context, sender, &message);
        let Self { replica, archives, restores, activation, validator, producer, .. } = self;
        match message {
            Message::Data(message) => {
                let find_block = |key| Some(replica.tree().get_entry(key)?.block.clone());
                context.data.handle_message(sender, message, find_block)?
            }
            Message::Block(block) => replica.handle_block(context, sender, block)?,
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
            Message::RecoveryCertificate(certificate) => {
                replica.handle_recovery_certificate(context, &certificate)?;
            }
            Message::SyncRequest { .. }
            | Message::SnapshotRequest(_)
            | Message::SyncProgress(..)
            | Message::SyncStatus(_)
            | Message::FinalizedBlocks(_)
            | Message::Snapshot { .. } => replica.handle_sync_message(context, sender, message),
            Message::FallbackBlock(_)
            | Message::Item(_)
            | Message::Resume
            | Message::Progress(_)
            | Message::ProgressRequest { .. } => {
                self.route_to_fallback(context, sender, message)?
            }
            Message::Vote(_)
            | Message::Lock(_)
            | Message::Timeout(_)
            | Message::Status(_)
            | Message::Heartbeat
            | Message::BulkHeartbeat
            | Message::HeartbeatRequest
            | Message::RecoveryRequest(_) => self.route_to_leader(context, sender, message)?,
            Message::LeaderHeartbeat { .. }
            | Message::TimeoutJoin(_)
            | Message::Complaint
            | Message::StatusRequest { .. } => self.route_to_validator(context, sender, message)?,
            Message::SignedHeartbeat { heartbeat, must_relay } => {
                if let Some(validator) = validator {
                    validator
                        .monitor
                        .handle_signed_heartbeat(context, sender, heartbeat, must_relay)?;
                }
            }
            Message::ArchiveStatus(status, signature) => {
                archives.handle_status(context, status, signature)?;
            }
            Message::Evidence(evidence) => replica.handle_evidence(context, &evidence)?,
            Message::ForkProof(proof) => {
                if !replica.certificates_mut().insert_fork_proof(context.chain, proof) {
                    return Err(PeerError::Unverifiable { message: "fork proof" });
                }
            }
            Message::Readiness { change_digest, signature } => {
                activation.handle_signature(context, replica, sender, change_digest, signature)?;
                if producer.is_some() {
                    activation.submit_activation(context, replica);
                }
            }
            Message::EpochProof(proof) => restores.handle_proof(context.chain, &proof)?,
            // `epochs::filter_message` has handled it.
            Message::EpochRequest(_) => {}
        }
        Ok(())
    }

    /// Records that `sender` has built a block, or has responded as a leader.
    fn record_sender_activity(&mut self, context: &mut Context, sender: NodeId, message: &Message) {
        if let Some(Leader { proposer: Some(proposer), .. }) = &mut self.leader
            && let Some(header) = message.find_block_header().filter(|header| !header.is_fallback())
            && sender == header.producer.into()
        {
            proposer.scheduler.handle_header(header);
        }
        if sender.role.can_lead()
            && (matches!(message, Message::Progress(_) | Message::Proposal(_))
                || message.find_block_header().is_some())
        {
            self.fallback.responsiveness.record_response(context, sender);
        }
    }

    fn route_to_fallback(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: Message,
    ) -> Result<(), PeerError> {
        let Self { replica, fallback, .. } = self;
        match message {
            Message::FallbackBlock(signed) if sender.role.can_lead() => {
                if let Some(block) = fallback.blocks.verify_block(context, &signed)? {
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
            Message::Resume if sender.role == Role::Producer && fallback.attempt().is_some() => {
                fallback.resume.handle_request(context, sender, replica.certificates().term());
            }
            Message::Progress(progress) => {
                replica.certificates_mut().merge(context.chain, &progress)?;
                fallback.forwarder.handle_progress(context, sender, &progress);
                fallback.resume.handle_progress(sender);
            }
            Message::ProgressRequest { finalized_height } => {
                if replica.certificates().final_block().height > finalized_height {
                    context.send(sender, replica.certificates().create_message());
                }
                fallback.blocks.repeat_own_block(context, sender);
            }
            _ => {}
        }
        Ok(())
    }

    fn route_to_leader(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: Message,
    ) -> Result<(), PeerError> {
        let Self { replica, leader: Some(leader), .. } = self else { return Ok(()) };
        let Leader { proposer, votes, timeouts, statuses, suspects, detector, heartbeats, .. } =
            leader;
        match (message, sender.as_validator()) {
            (Message::Vote(vote), Some(signer)) => {
                let certificates = replica.certificates();
                let evidence = votes.handle_vote(context, certificates, suspects, signer, vote);
                if let Some(evidence) = evidence {
                    replica.report_evidence(context, evidence)?;
                }
            }
            (Message::Lock(lock), Some(_)) => {
                if let Some(proposer) = proposer {
                    proposer.handle_lock(context, replica.certificates_mut(), &lock)?;
                }
            }
            (Message::Timeout(timeout), Some(signer)) => {
                let certificates = replica.certificates_mut();
                timeouts.handle_timeout(context, certificates, suspects, signer, &timeout)?;
            }
            (Message::Status(status), Some(signer)) => {
                let certificates = replica.certificates_mut();
                statuses.handle_status(context, certificates, suspects, signer, &status)?;
            }
            (Message::Heartbeat | Message::BulkHeartbeat, _) if sender.role.can_lead() => {
                detector.handle_heartbeat(context, sender);
            }
            (Message::HeartbeatRequest, Some(_)) => {
                heartbeats.add_direct_recipient(context, sender)
            }
            (Message::RecoveryRequest(nonce), _) => statuses.handle_request(sender, nonce),
            _ => {}
        }
        Ok(())
    }

    fn route_to_validator(
        &mut self,
        context: &mut Context,
        sender: NodeId,
        message: Message,
    ) -> Result<(), PeerError> {
        let Self { replica, validator, .. } = self;
        let Some(validator) = validator.as_mut().filter(|_| sender.role.can_lead()) else {
            return Ok(());
        };
        match message {
            Message::LeaderHeartbeat { term, handback_term } => {
                validator.monitor.handle_heartbeat(context, sender, term, handback_term);
            }
            Message::TimeoutJoin(certificate) => {
                validator.pacemaker.handle_join(context, replica, &certificate)?;
            }
            Message::Complaint => {
                if let Some(index) = sender.as_producer() {
                    validator.monitor.suspicion.handle_complaint(context, replica, index);
                }
            }
            Message::StatusRequest { nonce_root, high_view } => {
                validator.handle_status_request(context, replica, sender, nonce_root, high_view);
            }
            _ => {}
        }
        Ok(())
    }
}
