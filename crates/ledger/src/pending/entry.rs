//! One pending confirmation, as the state stores it and commits to it.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{
    Confirmation, Directory, Hash, Height, IdentityDigest, QuarterHour, Trade, TradeDigests,
    append_encoding, encode,
};

use crate::identity_table::Identified;
use crate::trie::Entry;

/// All of a pending confirmation but its trade.
#[derive(Clone, Copy)]
pub(crate) struct PendingRecord {
    pub identity: IdentityDigest,
    pub height: Height,
    /// The index among the confirmations of the block at `height`.
    pub confirmation_index: u32,
    /// The participant index of the signer.
    pub submitter: u32,
    pub delivery_start: QuarterHour,
    pub trade_digest: Hash,
}

impl PendingRecord {
    pub fn get_key(&self) -> u128 {
        u128::from(self.height.0) << u32::BITS | u128::from(self.confirmation_index)
    }

    fn get_origin(&self) -> (Height, u32, u32) {
        (self.height, self.confirmation_index, self.submitter)
    }
}

impl Identified for PendingRecord {
    fn identity(&self) -> IdentityDigest {
        self.identity
    }
}

#[derive(Clone)]
pub(crate) struct PendingEntry {
    pub record: PendingRecord,
    /// Only an expiry and a read decode it.
    pub encoded_trade: Arc<[u8]>,
}

impl PendingEntry {
    pub fn to_confirmation(&self, directory: &Directory) -> Confirmation {
        Confirmation {
            submitter: directory.participants()[self.record.submitter as usize].name,
            trade: borsh::from_slice(&self.encoded_trade).expect("an encoded trade decodes"),
        }
    }
}

impl BorshSerialize for PendingEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.record.get_origin().serialize(writer)?;
        writer.write_all(&self.encoded_trade)
    }
}

impl BorshDeserialize for PendingEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (height, confirmation_index, submitter) = BorshDeserialize::deserialize_reader(reader)?;
        let trade = Trade::deserialize_reader(reader)?;
        let digests = TradeDigests::new([trade.to_ref()].into_iter());
        let record = PendingRecord {
            identity: digests.identities[0],
            height,
            confirmation_index,
            submitter,
            delivery_start: trade.delivery_start,
            trade_digest: digests.trades[0],
        };
        Ok(Self { record, encoded_trade: encode(&trade).into() })
    }
}

impl Entry for PendingEntry {
    const BUCKET_SIZE: usize = 32;

    fn get_key(&self) -> u128 {
        self.record.get_key()
    }

    fn get_expiry(&self) -> u64 {
        self.record.delivery_start.0.into()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_with(LeafKind::InternalState, |output| {
            for Self { record, .. } in entries {
                append_encoding(output, &(record.get_origin(), &record.trade_digest));
            }
        })
    }
}
