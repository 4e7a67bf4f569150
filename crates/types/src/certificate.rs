//! What validators sign, and the certificates that aggregate their signatures.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AggregateSignature, BlockRef, CertificateError, Chain, CompressedSignature, Epoch, Signable,
    Signature, SignatureShare, SignerSet, SigningKey, Term, ValidatorIndex, View,
};

fn check_epoch(chain: &Chain, epoch: Epoch) -> Result<(), CertificateError> {
    let expected = chain.epoch();
    if epoch == expected { Ok(()) } else { Err(CertificateError::WrongEpoch { epoch, expected }) }
}

/// What a leader proposes and a validator votes for.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct VoteData {
    pub epoch: Epoch,
    pub view: View,
    /// A child of `justify_block`, or `justify_block` itself in a commit round.
    pub block: BlockRef,
    pub justify_view: View,
    pub justify_block: BlockRef,
}

impl VoteData {
    /// The finality rule: a certificate of view `(t, r + 1)` that is justified by view `(t, r)`
    /// finalizes the block of that justification, with its ancestors.
    pub fn get_finalized_block(&self) -> Option<BlockRef> {
        let Self { view, justify_view, justify_block, .. } = *self;
        let is_consecutive = view.term == justify_view.term
            && justify_view.round.0.checked_add(1) == Some(view.round.0);
        is_consecutive.then_some(justify_block)
    }
}

impl Signable for VoteData {
    const DOMAIN: &'static str = "hinterland/vote";
}

/// One validator's vote.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Vote {
    pub data: VoteData,
    pub share: SignatureShare,
}

impl Vote {
    pub fn verify(&self, chain: &Chain, voter: ValidatorIndex) -> bool {
        chain.verify_share(voter, &self.data, self.share)
    }
}

#[derive(BorshSerialize)]
struct ProposalStatement(VoteData);

impl Signable for ProposalStatement {
    const DOMAIN: &'static str = "hinterland/proposal";
}

/// The part of a proposal that its leader signs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct SignedProposal {
    pub data: VoteData,
    pub signature: Signature,
}

impl SignedProposal {
    pub fn sign(chain: &Chain, leader_key: &SigningKey, data: VoteData) -> Self {
        Self { data, signature: chain.sign(leader_key, &ProposalStatement(data)) }
    }

    /// Returns whether the leader of the proposal's term signed it.
    pub fn verify(&self, chain: &Chain) -> bool {
        let leader_key = chain.get_leader_key(self.data.view.term);
        chain.verify(leader_key, &ProposalStatement(self.data), self.signature)
    }
}

/// The votes of a quorum for one [`VoteData`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct QuorumCertificate {
    pub data: VoteData,
    pub votes: AggregateSignature,
}

impl QuorumCertificate {
    /// Returns the unsigned certificate of the block that starts the epoch of `chain`, which
    /// justifies the first proposal.
    pub fn for_genesis(chain: &Chain) -> Self {
        let epoch = chain.epoch();
        let view = View::default();
        let block = chain.start_block();
        Self {
            data: VoteData { epoch, view, block, justify_view: view, justify_block: block },
            votes: AggregateSignature {
                signers: SignerSet::new(chain, []),
                signature: CompressedSignature::ZERO,
            },
        }
    }

    pub fn view(&self) -> View {
        self.data.view
    }

    pub fn block(&self) -> BlockRef {
        self.data.block
    }

    pub fn verify(&self, chain: &Chain) -> Result<(), CertificateError> {
        if self.view() == View::default() && *self == Self::for_genesis(chain) {
            return Ok(());
        }
        check_epoch(chain, self.data.epoch)?;
        self.votes.verify(chain, &self.data, chain.quorum_threshold())
    }

    pub fn get_finalized_block(&self) -> Option<BlockRef> {
        self.data.get_finalized_block()
    }

    /// Returns the content of a vote for `block` in `view` that this certificate justifies.
    pub fn create_vote_data(&self, view: View, block: BlockRef) -> VoteData {
        let VoteData { epoch, view: justify_view, block: justify_block, .. } = self.data;
        VoteData { epoch, view, block, justify_view, justify_block }
    }
}

/// A request to enter `term`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeoutData {
    pub epoch: Epoch,
    pub term: Term,
}

impl Signable for TimeoutData {
    const DOMAIN: &'static str = "hinterland/timeout";
}

/// Aggregated timeouts. With f + 1 signers it makes validators join, and with a quorum it starts
/// its term.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeoutCertificate {
    pub data: TimeoutData,
    pub timeouts: AggregateSignature,
}

impl TimeoutCertificate {
    pub fn verify(&self, chain: &Chain, threshold: usize) -> Result<(), CertificateError> {
        check_epoch(chain, self.data.epoch)?;
        self.timeouts.verify(chain, &self.data, threshold)
    }
}

/// A validator's durable voting state.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SafetyRecord {
    pub last_vote: Option<VoteData>,
    pub locked_qc: QuorumCertificate,
    /// Proves the term of `last_vote` to other nodes after a restart of the whole cluster.
    pub timeout_certificate: Option<TimeoutCertificate>,
}

impl SafetyRecord {
    /// Returns the earliest epoch in which the validator may still sign. It is later than that of the
    /// lock once the validator has signed a restore.
    pub fn get_epoch(&self) -> Epoch {
        self.last_vote.map_or(Epoch(0), |vote| vote.epoch).max(self.locked_qc.data.epoch)
    }

    /// Returns whether the validator has voted or locked in `epoch`, and in no later one.
    pub fn is_of_epoch(&self, epoch: Epoch) -> bool {
        self.locked_qc.data.epoch == epoch && self.get_epoch() == epoch
    }

    /// Returns the record of a validator that has never voted in the epoch of `chain`.
    pub fn for_genesis(chain: &Chain) -> Self {
        let locked_qc = QuorumCertificate::for_genesis(chain);
        Self { last_vote: None, locked_qc, timeout_certificate: None }
    }
}
