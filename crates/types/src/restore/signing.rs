//! The rule by which a validator signs a restore, and the aggregation of the signatures.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    AggregateSignature, CertificateError, Chain, EpochProof, FinalityProof, NodeId, NodeSet,
    QuorumCertificate, Restore, RestoreCertificate, RestorePlan, RestorePlanError, RestoreReport,
    RestoreSelection, SafetyRecord, Signable, SignatureShare, SignerSet, View, VoteData, VotingKey,
};

/// One validator's part of a restore. It has the shares of the epochs that list the validator's keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestoreSignature {
    pub node: NodeId,
    /// Covers the [`Restore`].
    pub restore_share: Option<SignatureShare>,
    /// Covers its commit vote.
    pub commit_share: Option<SignatureShare>,
    /// Covers the commit vote that finalizes [`RestoreSelection::unproven_change`].
    pub change_share: Option<SignatureShare>,
}

impl RestorePlan {
    /// Signs the plan as the validator of `report`, which describes its current data. The caller must
    /// make the returned record durable before it releases the signature. With that record the validator
    /// signs nothing in an epoch before `next_epoch`. A repeated request returns the same signature.
    pub fn sign(
        &self,
        chain: &Chain,
        report: &RestoreReport,
        voting_keys: &[VotingKey],
        safety_record: Option<&SafetyRecord>,
    ) -> Result<(RestoreSignature, SafetyRecord), RestorePlanError> {
        let selection = self.evaluate(chain)?;
        let next_nodes = selection.list_next_nodes()?;
        let RestoreSelection { restore, chain, unproven_change, .. } = selection;
        let node = report.node;
        let mut record =
            safety_record.cloned().unwrap_or_else(|| SafetyRecord::for_genesis(&chain));
        let first_vote = Some(create_first_vote(&restore));
        let is_repeated = record.last_vote == first_vote;
        self.check_own_report(report, is_repeated)?;
        // The lock stays, because it may be the only certificate of the start block for another plan.
        record.last_vote = first_vote;

        let find_key = |nodes: &NodeSet| {
            let (_, member) = nodes.iter().find(|&(id, _)| id == node)?;
            voting_keys.iter().find(|key| member.keys.voting_key == Some(key.public_key()))
        };
        let change_key = unproven_change.and_then(|_| find_key(chain.nodes()));
        let restore_key = find_key(&next_nodes);
        if change_key.or(restore_key).is_none() {
            return Err(RestorePlanError::NoVotingKey { node, epoch: restore.epoch });
        }
        let vote = |key, epoch| chain.sign_share(key, &restore.create_commit_vote(epoch));
        let signature = RestoreSignature {
            node,
            restore_share: restore_key.map(|key| chain.sign_share(key, &restore)),
            commit_share: restore_key.map(|key| vote(key, restore.epoch)),
            change_share: change_key.map(|key| vote(key, chain.epoch())),
        };
        Ok((signature, record))
    }

    /// The plan must account for every vote of the validator, and `next_epoch` for all its epochs.
    fn check_own_report(
        &self,
        report: &RestoreReport,
        is_repeated: bool,
    ) -> Result<(), RestorePlanError> {
        let node = report.node;
        let is_current = |planned: &RestoreReport| {
            planned == report
                || is_repeated && (planned.node, planned.nonce) == (node, report.nonce)
        };
        if self.reports.iter().any(is_current) {
            return Ok(());
        }
        Err(RestorePlanError::OutdatedReport { node })
    }

    /// Returns `chain` in `next_epoch`, without the epochs that the plan abandons.
    pub fn certify(
        &self,
        chain: &Chain,
        signatures: &[RestoreSignature],
    ) -> Result<Chain, RestorePlanError> {
        let RestoreSelection { restore, mut chain, unproven_change, .. } = self.evaluate(chain)?;
        if let Some((header, change)) = unproven_change {
            let data = restore.create_commit_vote(chain.epoch());
            let votes = aggregate_shares(&chain, &data, signatures, |s| s.change_share)?;
            let certificate = QuorumCertificate { data, votes };
            let finality_proof = FinalityProof { certificate, headers: vec![header] };
            chain = chain.with_epoch(&Arc::new(EpochProof::for_change(change, finality_proof)))?;
        }
        let commit_vote = restore.create_commit_vote(restore.epoch);
        let certificate = RestoreCertificate {
            signatures: aggregate_shares(&chain, &restore, signatures, |s| s.restore_share)?,
            commit_votes: aggregate_shares(&chain, &commit_vote, signatures, |s| s.commit_share)?,
            restore,
        };
        Ok(chain.with_epoch(&Arc::new(EpochProof::Restore(certificate)))?)
    }
}

/// Returns the content of the unsigned certificate that starts `next_epoch`.
fn create_first_vote(restore: &Restore) -> VoteData {
    let (view, block) = (View::default(), restore.start_block);
    VoteData { epoch: restore.next_epoch, view, block, justify_view: view, justify_block: block }
}

/// Verifies each share by itself, so that an error names the validator.
fn aggregate_shares(
    chain: &Chain,
    message: &impl Signable,
    signatures: &[RestoreSignature],
    find_share: impl Fn(&RestoreSignature) -> Option<SignatureShare>,
) -> Result<AggregateSignature, RestorePlanError> {
    let mut shares = BTreeMap::new();
    for signature in signatures {
        let Some(share) = find_share(signature) else { continue };
        let node = signature.node;
        let signer = node.as_validator().filter(|&index| chain.verify_share(index, message, share));
        shares.insert(signer.ok_or(RestorePlanError::InvalidSignature { node })?, share);
    }
    let (signer_count, threshold) = (shares.len(), chain.quorum_threshold());
    if signer_count < threshold {
        let cause = CertificateError::TooFewSigners { signer_count, threshold };
        return Err(RestorePlanError::NoQuorum { epoch: chain.epoch(), cause });
    }
    let signature = chain.scheme().aggregate_shares(&Vec::from_iter(shares.values().copied()));
    Ok(AggregateSignature {
        signers: SignerSet::new(chain, shares.into_keys()),
        signature: signature.expect("the shares are verified"),
    })
}
