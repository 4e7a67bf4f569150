//! Recovery, which every start runs because a node cannot tell an old disk from a current one.
//!
//! The node sends a fresh nonce to the leaders, and one of them returns the aggregated statuses of
//! n − f − 1 other validators (n − f, if the node is no validator). Together with the node those
//! are a quorum. It shares f + 1 members with the quorum that finalized any block, so unless more
//! than f validators are faulty or have lost data, one status reports a lock on that block.

use std::collections::BTreeSet;

use hinterland_types::merkle::{LeafKind, compute_root_from_path, hash_leaf};
use hinterland_types::{
    CertificateError, Chain, Hash, Height, NodeId, Nonce, ValidatorIndex, View,
};

use super::Certificates;
use crate::context::{Context, PeerError, Ticker};
use crate::{Message, RecoveryCertificate, StatusData};

pub(crate) fn hash_nonce(node: NodeId, nonce: Nonce) -> Hash {
    hash_leaf(LeafKind::RecoveryNonce, &(node, nonce))
}

/// Checks that the statuses of `signers` suffice for the recovery of `node`.
pub(crate) fn check_status_quorum(
    chain: &Chain,
    node: NodeId,
    signers: &BTreeSet<ValidatorIndex>,
) -> Result<(), CertificateError> {
    let is_absent_validator = node.as_validator().is_some_and(|index| !signers.contains(&index));
    let signer_count = signers.len() + usize::from(is_absent_validator);
    let threshold = chain.quorum_threshold();
    if signer_count < threshold {
        return Err(CertificateError::TooFewSigners { signer_count, threshold });
    }
    Ok(())
}

pub(super) enum Recovery {
    Collecting {
        nonce: Nonce,
        resend: Ticker,
    },
    Complete {
        /// The node votes only once it has finalized this height.
        final_height: Height,
    },
}

impl Recovery {
    pub fn poll_requests(&mut self, context: &mut Context) {
        if let Self::Collecting { nonce, resend } = self
            && resend.poll_tick(context, context.timing.heartbeat_interval * 2)
        {
            context.send_to_leaders(Message::RecoveryRequest(*nonce));
        }
    }

    pub fn handle_certificate(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        certificate: &RecoveryCertificate,
    ) -> Result<(), PeerError> {
        let RecoveryCertificate { nonce, nonce_count, nonce_index, nonce_path, statuses, progress } =
            certificate;
        // An honest leader may answer the nonce of this node's previous start.
        if !matches!(self, Self::Collecting { nonce: own_nonce, .. } if own_nonce == nonce) {
            return Ok(());
        }
        let chain = context.chain;
        let leaf = hash_nonce(context.node, *nonce);
        let nonce_root = compute_root_from_path(*nonce_count, *nonce_index, leaf, nonce_path)?;
        certificates.merge(chain, progress)?;

        if !statuses.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(PeerError::Unverifiable { message: "recovery certificate" });
        }
        let mut signers = BTreeSet::new();
        for &(high_view, ref aggregate) in statuses {
            if high_view > certificates.high_qc().view() {
                return Err(PeerError::Unverifiable { message: "recovery certificate" });
            }
            let status = StatusData { epoch: chain.epoch(), nonce_root, high_view };
            aggregate.verify(chain, &status, 1)?;
            signers.extend(aggregate.signers.iter());
        }
        check_status_quorum(chain, context.node, &signers)?;
        *self = Self::Complete { final_height: certificates.final_block().height };
        Ok(())
    }
}

/// Whether a vote that the node sent before its start, and may have forgotten, can still complete a
/// certificate. Until it cannot, a validator that has lost data counts as faulty.
///
/// Recovery finds the justification of every certificate that existed at the start. So no such
/// certificate is above a finalizing one that is justified by a later view, and the next finalizing
/// certificate locks a quorum above all of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum EarlierVotes {
    AwaitingRecovery,
    AwaitingCertificate { recovered_view: View },
    AwaitingBlock { height: Height },
    Obsolete,
}

impl EarlierVotes {
    /// The earlier votes may be of any epoch up to the current one.
    pub fn enter_epoch(&mut self) {
        if *self != Self::Obsolete {
            *self = Self::AwaitingRecovery;
        }
    }

    /// Requires a complete recovery.
    pub fn update_phase(&mut self, certificates: &Certificates, published_height: Height) {
        let justify_view = certificates.finalizing_qc().map(|qc| qc.data.justify_view);
        *self = match *self {
            Self::AwaitingRecovery => {
                Self::AwaitingCertificate { recovered_view: certificates.high_qc().view() }
            }
            Self::AwaitingCertificate { recovered_view } if justify_view > Some(recovered_view) => {
                Self::AwaitingBlock { height: certificates.final_block().height.next() }
            }
            Self::AwaitingBlock { height } if published_height >= height => Self::Obsolete,
            unchanged => unchanged,
        };
    }
}
