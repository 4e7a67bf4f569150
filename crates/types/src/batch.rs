//! Signed batches of confirmations, the unit that participants submit.
//!
//! A transaction travels in a batch of its own, so streams and blocks hold one kind of item.

use std::borrow::Cow;
use std::io;
use std::sync::OnceLock;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::packed_trades::{PackedTrades, append_packed_trades};
use crate::{
    BatchId, Chain, ChainId, Directory, Hash, Intent, Name, Nonce, PublicKey, ResolvedTrades,
    SessionId, Signable, Signature, SignatureClaim, SignatureHint, SignedTransaction, SigningKey,
    Slot, Trade, TradeDigests, TradeError, TradeRef, Transaction, TransactionError, encode,
};

pub const MAX_BATCH_CONFIRMATIONS: usize = 1_000;
pub const MAX_BATCH_BYTES: usize = 128 * 1024;
/// How far the start of a batch's `expiry_slot` may be after the block that executes the batch.
pub const MAX_BATCH_LIFETIME: Duration = Duration::from_secs(60);
/// The lifetime that the libraries give to every batch, so that `expiry_slot` orders them.
pub const BATCH_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct BatchContent {
    pub signer: Name,
    /// Random. It makes the batch id unique and unpredictable.
    pub nonce: Nonce,
    /// The last slot whose block may execute the batch.
    pub expiry_slot: Slot,
    pub trades: Vec<Trade>,
}

impl BatchContent {
    /// Returns the bytes that the batch id covers.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = encode(&(self.signer, self.nonce, self.expiry_slot));
        append_packed_trades(&mut output, self.trades.iter().map(Trade::to_ref));
        output
    }
}

impl Signable for BatchId {
    const DOMAIN: &'static str = "hinterland/batch";
}

/// A batch with its signature. It is encoded as the length-prefixed content, then the signature.
/// The suffix of its [`Intent`], or its transaction, follows the content within that length.
#[derive(Debug, Clone)]
pub struct Batch {
    id: BatchId,
    signer: Name,
    nonce: Nonce,
    expiry_slot: Slot,
    trades: PackedTrades,
    intent: Intent,
    transaction: Option<Box<SignedTransaction>>,
    encoded_content: Vec<u8>,
    signature: Signature,
    /// No encoding of the batch includes it.
    hint: OnceLock<SignatureHint>,
    pub(crate) digests: OnceLock<TradeDigests>,
    /// Set once [`Batch::verify_all`] has accepted this value, so that the work is done once.
    verdict: OnceLock<Verdict>,
}

/// What a successful verification depended on.
#[derive(Debug, Clone)]
struct Verdict {
    chain_id: ChainId,
    /// The content is valid under this directory.
    directory_digest: Hash,
    trades: ResolvedTrades,
    /// The signature of a batch of trades is valid while the signer has this key.
    signer_key: Option<PublicKey>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("trades has {count} entries; a batch holds 1 to {MAX_BATCH_CONFIRMATIONS}")]
    InvalidTradeCount { count: usize },
    #[error("the batch is encoded in {length} bytes; the limit is {MAX_BATCH_BYTES}")]
    TooLarge { length: usize },
    #[error("signer {signer} is not a participant")]
    UnknownSigner { signer: Name },
    #[error("trades[{index}]: {source}")]
    InvalidTrade { index: usize, source: TradeError },
    #[error("signature does not verify under the key of signer {signer} on this chain")]
    InvalidSignature { signer: Name },
    #[error("expiry_slot {expiry_slot} is before slot {slot}")]
    Expired { expiry_slot: Slot, slot: Slot },
    #[error("expiry_slot {expiry_slot} is more than {MAX_BATCH_LIFETIME:?} after slot {slot}")]
    ExpiryTooLate { expiry_slot: Slot, slot: Slot },
    #[error(transparent)]
    InvalidTransaction(#[from] TransactionError),
}

impl Batch {
    pub fn new(content: BatchContent, signature: Signature) -> Self {
        Self::with_intent(content, Intent::Confirm, signature)
    }

    pub fn with_intent(content: BatchContent, intent: Intent, signature: Signature) -> Self {
        let mut encoded_content = content.encode();
        encoded_content.extend(intent.encode_suffix());
        Self::from_encoded(encoded_content, signature).expect("an encoded content decodes")
    }

    pub fn sign(chain: &Chain, key: &SigningKey, content: BatchContent) -> Self {
        Self::sign_with_intent(chain, key, content, Intent::Confirm)
    }

    pub fn sign_with_intent(
        chain: &Chain,
        key: &SigningKey,
        content: BatchContent,
        intent: Intent,
    ) -> Self {
        let mut batch = Self::with_intent(content, intent, Signature::ZERO);
        batch.signature = chain.sign(key, &batch.id);
        batch
    }

    /// Wraps `transaction`, whose own signatures authorise it, so anyone may choose `expiry_slot`.
    pub fn from_transaction(
        mut transaction: SignedTransaction,
        expiry_slot: Slot,
    ) -> Result<Self, TransactionError> {
        transaction.signatures.sort_by_key(|entry| entry.signer);
        let signer = transaction.signatures.first().ok_or(TransactionError::Unsigned)?.signer;
        Ok(Self::wrap_transaction(&transaction, signer, expiry_slot))
    }

    /// Like [`Batch::from_transaction`], but also for a transaction that needs no signature. Flow
    /// control charges the batch to `signer`.
    pub fn wrap_transaction(
        transaction: &SignedTransaction,
        signer: Name,
        expiry_slot: Slot,
    ) -> Self {
        let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot, trades: Vec::new() };
        let encoded_content = [content.encode(), encode(transaction)].concat();
        Self::from_encoded(encoded_content, Signature::ZERO).expect("a transaction decodes")
    }

    fn from_encoded(encoded_content: Vec<u8>, signature: Signature) -> io::Result<Self> {
        Self::from_parsed(encoded_content, None, signature)
    }

    /// `trades` must be what [`PackedTrades::read`] would return for `encoded_content`.
    pub(crate) fn from_parsed(
        encoded_content: Vec<u8>,
        trades: Option<PackedTrades>,
        signature: Signature,
    ) -> io::Result<Self> {
        let mut input = &encoded_content[..];
        let (signer, nonce, expiry_slot) = BorshDeserialize::deserialize_reader(&mut input)?;
        let trades = trades.map_or_else(|| PackedTrades::read(&encoded_content, input), Ok)?;
        let input = &input[trades.encoded_length..];
        let intent = Intent::from_suffix(input);
        Ok(Self {
            id: BatchId(blake3::hash(&encoded_content).into()),
            signer,
            nonce,
            expiry_slot,
            trades,
            intent: intent.unwrap_or_default(),
            transaction: intent.is_none().then(|| borsh::from_slice(input)).transpose()?,
            encoded_content,
            signature,
            hint: OnceLock::new(),
            digests: OnceLock::new(),
            verdict: OnceLock::new(),
        })
    }

    pub fn id(&self) -> BatchId {
        self.id
    }

    pub fn signer(&self) -> Name {
        self.signer
    }

    /// Returns the `expiry_slot` of the first attempt, by which the ledger orders a signer's batches.
    #[inline]
    pub fn get_first_expiry(&self) -> Slot {
        match self.intent {
            Intent::RepeatReplace(slot) | Intent::RepeatConfirm(slot) => slot.min(self.expiry_slot),
            _ => self.expiry_slot,
        }
    }

    pub fn intent(&self) -> Intent {
        self.intent
    }

    pub fn has_session(&self, session: SessionId) -> bool {
        self.nonce.0.starts_with(&session.0)
    }

    pub fn nonce(&self) -> Nonce {
        self.nonce
    }

    pub fn expiry_slot(&self) -> Slot {
        self.expiry_slot
    }

    #[inline]
    pub fn trade_count(&self) -> usize {
        self.trades.records.len()
    }

    /// Returns the number of names in the encoded trades. An encoding may repeat a name.
    pub fn name_count(&self) -> usize {
        self.trades.names.len()
    }

    /// Panics unless `index` is less than `trade_count`.
    #[inline]
    pub fn get_trade(&self, index: usize) -> TradeRef<'_> {
        self.trades.get_trade(&self.encoded_content, &self.trades.records[index])
    }

    pub fn iter_trades(&self) -> impl Iterator<Item = TradeRef<'_>> + Clone {
        (0..self.trade_count()).map(|index| self.get_trade(index))
    }

    /// Copies the content, with one allocation per trade.
    pub fn to_content(&self) -> BatchContent {
        let &Self { signer, nonce, expiry_slot, .. } = self;
        let trades = self.iter_trades().map(|trade| trade.to_trade()).collect();
        BatchContent { signer, nonce, expiry_slot, trades }
    }

    /// Returns an unsigned batch that confirms the trades at `trade_indexes`, with a nonce of zeros
    /// and the same first expiry.
    pub fn copy_trades(&self, trade_indexes: &[usize]) -> Self {
        let mut content = encode(&(self.signer, Nonce::ZERO, self.get_first_expiry()));
        let trades = trade_indexes.iter().map(|&index| self.get_trade(index));
        let trades = append_packed_trades(&mut content, trades);
        // A copy, because an allocator may keep the spare capacity of a vector that shrinks.
        Self::from_parsed(content.to_vec(), Some(trades), Signature::ZERO)
            .expect("a content decodes")
    }

    /// Returns the digests of the trades. Verification computes them, so that execution need not.
    #[inline]
    pub fn get_digests(&self) -> &TradeDigests {
        self.digests.get_or_init(|| TradeDigests::new(self.iter_trades()))
    }

    pub(crate) fn get_signer_ref(&self) -> &Name {
        &self.signer
    }

    /// Returns the signed bytes after the signer, the nonce and `expiry_slot`.
    pub(crate) fn get_encoded_body(&self) -> &[u8] {
        let signer_length = 1 + usize::from(self.signer.length);
        &self.encoded_content[signer_length + size_of::<Nonce>() + size_of::<Slot>()..]
    }

    pub(crate) fn packed_trades(&self) -> &PackedTrades {
        &self.trades
    }

    /// Applies [`Directory::check_trade`] to each trade, with one lookup per distinct name.
    fn check_trades(&self, directory: &Directory) -> Result<ResolvedTrades, BatchError> {
        let signer = self.signer;
        let signer_index =
            directory.find_participant_index(signer).ok_or(BatchError::UnknownSigner { signer })?;
        let resolve_name = |&name| directory.resolve_name(signer, name);
        let names: Vec<_> = self.trades.names.iter().map(resolve_name).collect();
        let mut trades = ResolvedTrades::with_capacity(signer_index, self.trade_count());
        for (index, record) in self.trades.records.iter().enumerate() {
            let trade = self.trades.get_trade(&self.encoded_content, record);
            let names = record.name_indexes.map(|name_index| &names[name_index as usize]);
            let checked = directory.check_resolved_trade(&signer, &trade, names);
            trades.push_indexes(
                checked.map_err(|source| BatchError::InvalidTrade { index, source })?,
            );
        }
        Ok(trades)
    }

    /// Returns the indexes of the signer and of the names of the trades in `directory`. It checks the
    /// trades and looks the names up, unless the batch was first verified under that directory.
    pub fn resolve_trades(
        &self,
        chain: &Chain,
        directory: &Directory,
    ) -> Result<Cow<'_, ResolvedTrades>, BatchError> {
        match self.verdict.get().filter(|_| self.is_verified(chain, directory)) {
            Some(verdict) => Ok(Cow::Borrowed(&verdict.trades)),
            None => self.check_trades(directory).map(Cow::Owned),
        }
    }

    pub(crate) fn find_resolved_trades(&self, directory_digest: Hash) -> Option<&ResolvedTrades> {
        let verdict = self.verdict.get().filter(|v| v.directory_digest == directory_digest)?;
        Some(&verdict.trades)
    }

    /// Returns whether [`Batch::verify`] has nothing left to do.
    pub fn is_verified(&self, chain: &Chain, directory: &Directory) -> bool {
        let expected = (chain.id(), directory.digest());
        self.verdict.get().is_some_and(|v| (v.chain_id, v.directory_digest) == expected)
    }

    pub fn signed_transaction(&self) -> Option<&SignedTransaction> {
        self.transaction.as_deref()
    }

    pub fn transaction(&self) -> Option<&Transaction> {
        self.transaction.as_ref().map(|signed| &signed.transaction)
    }

    pub fn signature(&self) -> Signature {
        self.signature
    }

    pub fn get_hint(&self) -> Option<SignatureHint> {
        self.hint.get().copied()
    }

    /// Keeps an earlier hint. The hint may be wrong.
    pub fn set_hint(&self, hint: SignatureHint) {
        self.hint.get_or_init(|| hint);
    }

    /// Does once, for all nodes, the part of the signature's verification that a hint saves.
    pub fn compute_hint(&self) {
        SignatureHint::compute(&self.signature).into_iter().for_each(|hint| self.set_hint(hint));
    }

    pub fn encoded_length(&self) -> usize {
        size_of::<u32>() + self.encoded_content.len() + size_of::<Signature>()
    }

    /// Checks that a block of `slot` may execute the batch.
    pub fn check_expiry(&self, chain: &Chain, slot: Slot) -> Result<(), BatchError> {
        let expiry_slot = self.expiry_slot;
        if expiry_slot < slot {
            return Err(BatchError::Expired { expiry_slot, slot });
        }
        if chain.get_slot_start(expiry_slot) > chain.get_slot_start(slot) + MAX_BATCH_LIFETIME {
            return Err(BatchError::ExpiryTooLate { expiry_slot, slot });
        }
        if let Some(transaction) = self.transaction() {
            transaction.check_expiry(chain.get_slot_start(slot))?;
        }
        Ok(())
    }

    /// Checks the batch's size, its content, and its signer's authority and signature under
    /// `directory`.
    pub fn verify(&self, chain: &Chain, directory: &Directory) -> Result<(), BatchError> {
        Self::verify_all(chain, directory, [self])
    }

    /// Applies [`Batch::verify`] to `batches`, with one batched signature verification.
    pub fn verify_all<'a>(
        chain: &Chain,
        directory: &Directory,
        batches: impl IntoIterator<Item = &'a Self>,
    ) -> Result<(), BatchError> {
        let chain_id = chain.id();
        let directory_digest = directory.digest();
        let mut verdicts = Vec::new();
        let mut signed_claims = Vec::new();
        for batch in batches.into_iter().filter(|batch| !batch.is_verified(chain, directory)) {
            let earlier = batch.verdict.get().filter(|verdict| verdict.chain_id == chain_id);
            let (claims, trades) = batch.list_claims(chain, directory)?;
            let signer_key = directory.find_member_key(batch.signer());
            // The key of any further signer of a transaction may have changed.
            if claims.len() > 1 || earlier.is_none_or(|verdict| verdict.signer_key != signer_key) {
                signed_claims.extend(claims);
                verdicts.push((batch, Verdict { chain_id, directory_digest, trades, signer_key }));
            }
        }
        let (signers, claims): (Vec<_>, Vec<_>) = signed_claims.into_iter().unzip();
        if !chain.scheme().verify_all(&claims) {
            let index = claims.iter().position(|&claim| !chain.scheme().verify_all(&[claim]));
            let index = index.expect("single and batched verification give the same verdict");
            return Err(BatchError::InvalidSignature { signer: signers[index] });
        }
        Self::compute_digests(verdicts.iter().map(|&(batch, _)| batch));
        for (batch, verdict) in verdicts {
            batch.verdict.get_or_init(|| verdict);
        }
        Ok(())
    }

    /// Checks everything except the signatures, which it returns with their signers and the trades.
    fn list_claims(
        &self,
        chain: &Chain,
        directory: &Directory,
    ) -> Result<(Vec<(Name, SignatureClaim)>, ResolvedTrades), BatchError> {
        let signer = self.signer();
        let count = self.trade_count();
        let length = self.encoded_length();
        if let Some(transaction) = &self.transaction {
            let claims = transaction.list_claims(chain, directory)?;
            let actual = (signer, count, self.nonce, self.signature);
            let first_signer = claims.first().map_or(signer, |claim| claim.0);
            if actual != (first_signer, 0, Nonce::ZERO, Signature::ZERO) {
                return Err(TransactionError::MalformedBatch.into());
            }
            return Ok((claims, ResolvedTrades::default()));
        }
        if !(1..=MAX_BATCH_CONFIRMATIONS).contains(&count) {
            return Err(BatchError::InvalidTradeCount { count });
        }
        if length > MAX_BATCH_BYTES {
            return Err(BatchError::TooLarge { length });
        }
        let trades = self.check_trades(directory)?;
        let public_key = directory.participants()[trades.get_signer_index()].public_key;
        let digest = chain.compute_digest(&self.id);
        Ok((
            vec![(
                signer,
                SignatureClaim {
                    public_key,
                    digest,
                    signature: self.signature,
                    hint: self.get_hint(),
                },
            )],
            trades,
        ))
    }
}

impl PartialEq for Batch {
    fn eq(&self, other: &Self) -> bool {
        (self.id, self.signature) == (other.id, other.signature)
    }
}

impl Eq for Batch {}

impl BorshSerialize for Batch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.encoded_content, self.signature), writer)
    }
}

impl BorshDeserialize for Batch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (encoded_content, signature) = <(Vec<u8>, Signature)>::deserialize_reader(reader)?;
        Self::from_encoded(encoded_content, signature)
    }
}

/// Why a producer does not accept a batch.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SubmissionError {
    #[error(transparent)]
    Invalid(#[from] BatchError),
    #[error("signer {signer} has {queued_count} confirmations queued, which is its current share")]
    Overloaded { signer: Name, queued_count: usize },
    #[error("no block has been finalized for {duration_ms} ms")]
    Stalled { duration_ms: u64 },
    #[error("the disks of the nodes have no space for trades")]
    NoSpaceForTrades,
    #[error("the producer is catching up with the chain")]
    Syncing,
    #[error("only a producer accepts batches")]
    NotProducer,
}
