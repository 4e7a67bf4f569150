//! The results of a block, and the leaves that commit to them.

use std::borrow::Borrow;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::bulk_hash::hash_values;
use crate::extension::{flag_count, read_extension, write_extension};
use crate::merkle::{LeafHasher, LeafKind};
use crate::{
    BatchId, ClearingEntry, ClearingResults, Hash, Height, MAX_BLOCK_CONFIRMATIONS, Name, Salt,
    Trade, TradeDigests, TradeRef, Transaction, TransactionOutcome, append_encoding,
};

/// The leaf that holds a final result.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    Serialize,
    Deserialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
// Without padding an `IndexEntry` takes 48 bytes instead of 64, and an `Outcome` 16 instead of 24.
#[repr(Rust, packed(4))]
pub struct ResultLocation {
    pub height: Height,
    pub leaf_index: u32,
}

impl ResultLocation {
    /// A comparison needs this copy, because a packed field cannot be borrowed.
    pub fn height(self) -> Height {
        self.height
    }

    /// Returns an integer of at most 96 bits that has the order of the locations.
    pub fn to_key(self) -> u128 {
        u128::from(self.height().0) << u32::BITS | u128::from(self.leaf_index)
    }
}

impl BorshSerialize for ResultLocation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.height, self.leaf_index), writer)
    }
}

/// What the ledger decided about a confirmation.
#[derive(
    Debug,
    Display,
    Clone,
    Copy,
    PartialEq,
    Eq,
    std::hash::Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Outcome {
    /// The confirmation awaits the other party's. It is the only outcome without a leaf.
    Pending,
    Settled,
    /// Settlement would have taken the payer beyond its credit limit.
    CreditRejected,
    /// The gate closed on a pending confirmation.
    Expired,
    /// The same trade has a final result at this location.
    #[display("duplicate")]
    Duplicate(ResultLocation),
    /// The identity has a final result with other terms, or another participant has withdrawn it. Terms
    /// that were replaced or refused under it also get this outcome after the result's retention.
    Conflict,
    /// The pending confirmation has other terms. It is the other party's or the signer's own.
    Mismatch,
    QuotaExceeded,
    /// The gate has closed, or delivery is beyond the horizon.
    OutsideWindow,
    /// A party has revoked the signer's authority as its agent.
    Unauthorised,
    /// The signer, a party or the zone is suspended, the payer has no credit limit yet, or the hold
    /// after an outage still retains the identity's previous result.
    Suspended,
    /// The signer has withdrawn its pending confirmation, so the trade never settles.
    Withdrawn,
    /// The signer of a withdrawal has no pending confirmation with the identity.
    NotPending,
    /// The operators have lowered `price_limit` or `quantity_limit` below the trade's terms.
    OutsideLimits,
}

impl Outcome {
    /// Returns whether the outcome permanently decides the trade's identity.
    #[inline]
    pub fn is_final(self) -> bool {
        self.is_for_both_parties() | (self == Self::Withdrawn)
    }

    /// Returns whether both parties receive the result. `Withdrawn` goes to its submitter alone.
    #[inline]
    pub fn is_for_both_parties(self) -> bool {
        matches!(self, Self::Settled | Self::CreditRejected | Self::Expired)
    }
}

/// A pending confirmation with its sender.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Confirmation {
    pub submitter: Name,
    pub trade: Trade,
}

/// Every decision that execution made in a block. With the block it is the write set: applying
/// it needs no signature check, no rule and no index lookup.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockResults {
    /// The secret from which the salts of the leaves are derived.
    pub salt_seed: Hash,
    /// The confirmations that expired before the block's batches executed.
    pub expired: Vec<Confirmation>,
    /// One outcome per confirmation of the block, in order.
    pub outcomes: Vec<Outcome>,
    /// The number of participants before the block, each of which has a summary.
    pub participant_count: u32,
    /// One outcome per transaction of the block, in order.
    pub transaction_outcomes: Vec<TransactionOutcome>,
    pub clearing: ClearingResults,
}

impl BorshSerialize for BlockResults {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { salt_seed, expired, outcomes, transaction_outcomes, clearing, .. } = self;
        let count = flag_count(self.participant_count, clearing);
        borsh::to_writer(&mut *writer, &(salt_seed, expired))?;
        writer.write_all(&encode_outcomes(outcomes))?;
        borsh::to_writer(&mut *writer, &(count, transaction_outcomes))?;
        write_extension(clearing, writer)
    }
}

impl BorshDeserialize for BlockResults {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (salt_seed, expired) = BorshDeserialize::deserialize_reader(reader)?;
        let outcomes = read_outcomes(reader)?;
        let (count, transaction_outcomes) = BorshDeserialize::deserialize_reader(reader)?;
        let (participant_count, clearing) = read_extension(count, reader)?;
        Ok(Self { salt_seed, expired, outcomes, participant_count, transaction_outcomes, clearing })
    }
}

/// Checks the length first, because an outcome takes 1 byte in a message and 16 in memory.
fn read_outcomes(reader: &mut impl io::Read) -> io::Result<Vec<Outcome>> {
    let count = u32::deserialize_reader(reader)?;
    if count > MAX_BLOCK_CONFIRMATIONS {
        let message =
            format!("outcomes has {count} entries; the limit is {MAX_BLOCK_CONFIRMATIONS}");
        return Err(io::Error::other(message));
    }
    (0..count).map(|_| Outcome::deserialize_reader(reader)).collect()
}

/// The content of a result leaf.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ResultRef<'a> {
    pub submitter: Name,
    pub outcome: Outcome,
    pub trade: TradeRef<'a>,
}

impl ResultRef<'_> {
    /// Iterates over the participants that receive this result: its submitter and, if
    /// [`Outcome::is_for_both_parties`], both parties.
    pub fn iter_recipients(&self) -> impl Iterator<Item = Name> + use<> {
        let parties = [*self.trade.buyer, *self.trade.seller];
        let candidates = flag_recipients(self.submitter, self.outcome, parties).into_iter();
        candidates.filter_map(|(name, is_recipient)| is_recipient.then_some(name))
    }
}

/// Pairs both `parties` and the `submitter` with whether they receive the result in that role.
#[inline]
pub(crate) fn flag_recipients<T: Copy + Eq>(
    submitter: T,
    outcome: Outcome,
    parties: [T; 2],
) -> [(T, bool); 3] {
    let [buyer, seller] =
        parties.map(|party| (party, outcome.is_for_both_parties() & (party != submitter)));
    [buyer, seller, (submitter, true)]
}

/// Returns the digests of the leaves of `results`.
pub fn hash_results<'a>(results: impl Iterator<Item = (Salt, ResultRef<'a>)> + Clone) -> Vec<Hash> {
    let digests = TradeDigests::new(results.clone().map(|(_, result)| result.trade)).trades;
    let leaves =
        results.zip(&digests).map(|((salt, r), digest)| (salt, (digest, r.outcome, r.submitter)));
    hash_result_leaves(leaves).flatten().collect()
}

/// Hashes results, each of which is a salt with the digest of a trade, an outcome and a submitter. Each
/// item has the digests of one group.
pub(crate) fn hash_result_leaves<'a>(
    leaves: impl Iterator<
        Item = (impl Borrow<Salt>, (&'a Hash, impl Borrow<Outcome>, impl Borrow<Name>)),
    >,
) -> impl Iterator<Item = Vec<Hash>> {
    hash_values(LeafKind::TradeResult, leaves, |writer, (salt, result)| {
        let (trade_digest, outcome, submitter) = result;
        writer.write_value(&(salt.borrow(), trade_digest));
        writer.write_value(&CommonOutcome(outcome.borrow()));
        writer.write_name(submitter.borrow());
    })
}

/// Has the encoding of its outcome, with a shorter path for the two that make up nearly all.
struct CommonOutcome<'a>(&'a Outcome);

impl BorshSerialize for CommonOutcome<'_> {
    #[inline(always)]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.0 {
            Outcome::Pending | Outcome::Settled => writer.write_all(&[self.0.has_leaf().into()]),
            outcome => BorshSerialize::serialize(outcome, writer),
        }
    }
}

/// Has the result of [`crate::encode`].
pub(crate) fn encode_outcomes(outcomes: &[Outcome]) -> Vec<u8> {
    let mut output = Vec::with_capacity(size_of::<u32>() + outcomes.len());
    append_encoding(&mut output, &(outcomes.len() as u32));
    outcomes.iter().for_each(|outcome| append_encoding(&mut output, &CommonOutcome(outcome)));
    output
}

impl Confirmation {
    pub(crate) fn to_result(&self, outcome: Outcome) -> ResultRef<'_> {
        ResultRef { submitter: self.submitter, outcome, trade: self.trade.to_ref() }
    }
}

/// What a block did for one participant.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct ParticipantSummary {
    pub participant: Name,
    /// The number of results that the participant receives.
    pub result_count: u32,
    /// The participant's batches that the block executed.
    pub batch_ids: Vec<BatchId>,
    /// The transactions that the block applied to the participant, such as its payments.
    pub transactions: Vec<Transaction>,
    /// What the block's clearing actions did to the participant, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub entries: Vec<ClearingEntry>,
}

impl BorshSerialize for ParticipantSummary {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { participant, result_count, batch_ids, transactions, entries } = self;
        let count = flag_count(*result_count, entries);
        borsh::to_writer(&mut *writer, &(participant, count, batch_ids, transactions))?;
        write_extension(entries, writer)
    }
}

impl BorshDeserialize for ParticipantSummary {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (participant, count, batch_ids, transactions) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (result_count, entries) = read_extension(count, reader)?;
        Ok(Self { participant, result_count, batch_ids, transactions, entries })
    }
}

impl ParticipantSummary {
    pub fn create_empty(participant: Name) -> Self {
        Self {
            participant,
            result_count: 0,
            batch_ids: Vec::new(),
            transactions: Vec::new(),
            entries: Vec::new(),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.result_count == 0
            && self.batch_ids.is_empty()
            && self.transactions.is_empty()
            && self.entries.is_empty()
    }

    pub(crate) fn hash_leaf(&self, hasher: &mut LeafHasher, salt: Salt) -> Hash {
        hasher.hash_leaf(LeafKind::ParticipantSummary, &(salt, self))
    }
}
