//! The kinds of records about corrections, and their common encoding.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, LeafKind};
use hinterland_types::{Hash, Price, Quantity, QuarterHour, Slot};

use crate::trie::Entry;

/// Values of `duration_min` that no trade has.
const HISTORY_TAG: u8 = 0;
const PROVISIONAL_TAG: u8 = 1;
const ACTIVE_TAG: u8 = 2;
const COUNTER_TAG: u8 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct CorrectionEntry {
    pub key: u128,
    /// The participant index of the signer that the record belongs to. In refused terms, the high 16
    /// bits count the rotations of its key.
    pub submitter: u32,
    pub record: CorrectionRecord,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum CorrectionRecord {
    RefusedTerms(RefusedTerms),
    History(CorrectionHistory),
    Tombstone(Tombstone),
    /// The number of the signer's tombstones in the state.
    TombstoneCount(i64),
}

/// The latest terms that got `mismatch` against the other party's pending confirmation. Both parties
/// read them, and no rule does. Every kind of record is encoded in these fields.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RefusedTerms {
    pub zone_index: u16,
    pub delivery_start: QuarterHour,
    pub duration_min: u8,
    pub quantity_mwh: Quantity,
    pub price_per_mwh: Price,
}

/// What has happened under an identity while it had a pending confirmation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct CorrectionHistory {
    /// The latest `delivery_start` of the replaced or refused terms that have no tombstone.
    pub latest_delivery: QuarterHour,
    /// The greatest first expiry of the replacements that have executed.
    pub replacement_expiry: Slot,
    /// The greatest first expiry of the other party's replacements that got `mismatch`.
    pub refusal_expiry: Slot,
}

/// Terms that were replaced or refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Tombstone {
    pub delivery_start: QuarterHour,
    /// A provisional tombstone refuses nothing until its identity has a final result.
    pub is_active: bool,
    pub replace_refusal: ReplaceRefusal,
}

/// Whether an active tombstone also refuses the intent `replace`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReplaceRefusal {
    /// The terms were only refused with the intent `confirm`.
    Never = 0,
    /// The terms were pending, or were refused with the intent `replace`.
    Always = 1,
    /// That happened after the tombstone became active.
    FromNextResult = 2,
}

impl CorrectionRecord {
    fn to_fields(self) -> RefusedTerms {
        let create_fields = |duration_min, delivery_start, quantity, price| RefusedTerms {
            zone_index: 0,
            delivery_start,
            duration_min,
            quantity_mwh: Quantity(quantity),
            price_per_mwh: Price(price),
        };
        match self {
            Self::RefusedTerms(terms) => terms,
            Self::History(history) => create_fields(
                HISTORY_TAG,
                history.latest_delivery,
                history.refusal_expiry.0.cast_signed(),
                history.replacement_expiry.0.cast_signed(),
            ),
            Self::Tombstone(Tombstone { delivery_start, is_active, replace_refusal }) => {
                let tag = if is_active { ACTIVE_TAG } else { PROVISIONAL_TAG };
                create_fields(tag, delivery_start, replace_refusal as i64, 0)
            }
            Self::TombstoneCount(count) => create_fields(COUNTER_TAG, QuarterHour(0), count, 0),
        }
    }

    /// Returns `None` unless `fields` are the encoding of a record.
    fn from_fields(fields: RefusedTerms) -> Option<Self> {
        let RefusedTerms { delivery_start, quantity_mwh, price_per_mwh, .. } = fields;
        let record = match fields.duration_min {
            HISTORY_TAG => Self::History(CorrectionHistory {
                latest_delivery: delivery_start,
                replacement_expiry: Slot(price_per_mwh.0.cast_unsigned()),
                refusal_expiry: Slot(quantity_mwh.0.cast_unsigned()),
            }),
            tag @ (PROVISIONAL_TAG | ACTIVE_TAG) => Self::Tombstone(Tombstone {
                delivery_start,
                is_active: tag == ACTIVE_TAG,
                replace_refusal: match quantity_mwh.0 {
                    0 => ReplaceRefusal::Never,
                    1 => ReplaceRefusal::Always,
                    _ => ReplaceRefusal::FromNextResult,
                },
            }),
            COUNTER_TAG => Self::TombstoneCount(quantity_mwh.0),
            _ => Self::RefusedTerms(fields),
        };
        (record.to_fields() == fields).then_some(record)
    }
}

impl BorshSerialize for CorrectionEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.key, self.submitter, self.record.to_fields()).serialize(writer)
    }
}

impl BorshDeserialize for CorrectionEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (key, submitter, fields) = BorshDeserialize::deserialize_reader(reader)?;
        let record = CorrectionRecord::from_fields(fields)
            .ok_or_else(|| io::Error::other("the fields are those of no correction record"))?;
        Ok(Self { key, submitter, record })
    }
}

impl Entry for CorrectionEntry {
    const BUCKET_SIZE: usize = 8;

    fn get_key(&self) -> u128 {
        self.key
    }

    /// Only a tombstone leaves the state by age.
    fn get_expiry(&self) -> u64 {
        match self.record {
            CorrectionRecord::Tombstone(tombstone) => tombstone.delivery_start.0.into(),
            _ => u64::MAX,
        }
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        hasher.hash_leaf(LeafKind::InternalState, &entries)
    }
}
