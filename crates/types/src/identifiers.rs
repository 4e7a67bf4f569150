//! Counters and names that identify blocks, views, nodes and participants.

use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use hinterland_encoding::{define_byte_string, define_counter, impl_text_schema};
use serde::{Deserialize, Serialize};

use crate::{ParseError, ValidatorIndex, impl_serde_as_text};

define_counter!(
    /// The index of a block in the chain. Genesis has height 0.
    Height, u64
);
define_counter!(
    /// A block production interval. Genesis occupies slot 0.
    Slot, u64
);
define_counter!(
    /// The lifetime of one set of nodes.
    Epoch, u32
);
define_counter!(
    /// The tenure of one leader.
    Term, u64
);
define_counter!(
    /// One proposal within a term.
    Round, u64
);
define_counter!(
    /// The index in a producer's name.
    ProducerIndex, u16
);

define_byte_string!(
    /// The digest of a genesis file. Every signature covers it.
    ChainId, 32
);
define_byte_string!(
    /// The digest of a block header.
    BlockId, 32
);
define_byte_string!(
    /// The digest of a batch's content, without its signature.
    BatchId, 32
);
define_byte_string!(
    /// An unpredictable value that keeps a Merkle leaf from being guessed from its digest.
    Salt, 16
);
define_byte_string!(
    /// A random value that is used once.
    Nonce, 16
);
define_byte_string!(
    /// The random prefix of the nonces of the batches that one process signs.
    SessionId, 8
);

impl Nonce {
    /// A greater difference means that the sequence numbers are random, as those of release 0.1.0 are.
    const MAX_SEQUENCE_DISTANCE: u16 = 1_024;

    /// Replaces the first ten bytes. The other six stay random, because a batch's salts derive from them.
    pub fn with_sequence_number(mut self, session: SessionId, sequence_number: u16) -> Self {
        self.0[..8].copy_from_slice(&session.0);
        self.0[8..10].copy_from_slice(&sequence_number.to_be_bytes());
        self
    }

    /// Returns how many batches after `other` the same session has signed this one, or 0 if that is unknown.
    pub fn get_sequence_distance(self, other: Self) -> i16 {
        let get_number = |nonce: Self| i16::from_be_bytes([nonce.0[8], nonce.0[9]]);
        let distance = get_number(self).wrapping_sub(get_number(other));
        let is_known =
            self.0[..8] == other.0[..8] && distance.unsigned_abs() <= Self::MAX_SEQUENCE_DISTANCE;
        if is_known { distance } else { 0 }
    }
}

/// One consensus attempt. Views are ordered by term, then by round.
#[derive(
    Debug,
    Display,
    Default,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[display("({term}, {round})")]
#[serde(deny_unknown_fields)]
pub struct View {
    pub term: Term,
    pub round: Round,
}

#[derive(
    Debug,
    Display,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Producer,
    Validator,
    Archive,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Leader, Self::Producer, Self::Validator, Self::Archive];

    /// A producer hosts a standby leader.
    pub fn can_lead(self) -> bool {
        matches!(self, Self::Leader | Self::Producer)
    }
}

/// One node process, written as `validator-0`.
#[derive(
    Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[display("{role}-{index}")]
pub struct NodeId {
    pub role: Role,
    pub index: u16,
}

impl NodeId {
    pub const fn new(role: Role, index: u16) -> Self {
        Self { role, index }
    }

    pub fn as_validator(self) -> Option<ValidatorIndex> {
        (self.role == Role::Validator).then_some(ValidatorIndex(self.index))
    }

    pub fn as_producer(self) -> Option<ProducerIndex> {
        (self.role == Role::Producer).then_some(ProducerIndex(self.index))
    }
}

impl From<ValidatorIndex> for NodeId {
    fn from(validator: ValidatorIndex) -> Self {
        Self::new(Role::Validator, validator.0)
    }
}

impl From<ProducerIndex> for NodeId {
    fn from(producer: ProducerIndex) -> Self {
        Self::new(Role::Producer, producer.0)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for NodeId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let node = text.split_once('-').and_then(|(role_name, index)| {
            let role = Role::ALL.into_iter().find(|role| role.to_string() == role_name)?;
            Some(Self::new(role, index.parse().ok()?))
        });
        node.ok_or_else(|| ParseError::new(text, "a node name such as validator-0"))
    }
}
impl_serde_as_text!(NodeId);
impl_text_schema!(NodeId, r"(leader|producer|validator|archive)-\d+");

/// The name of a participant, an auditor or a zone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    /// Padded with zeros, so that comparisons and copies have a constant length.
    pub(crate) padded_bytes: [u8; Self::MAX_LENGTH],
    pub(crate) length: u8,
}

impl Name {
    pub const MAX_LENGTH: usize = 28;

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("a name is ASCII")
    }

    #[inline]
    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.padded_bytes[..self.length.into()]
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Self, ParseError> {
        let is_allowed =
            |byte: &u8| byte.is_ascii_alphanumeric() | matches!(byte, b'-' | b'_' | b'.');
        if bytes.len() > Self::MAX_LENGTH
            || !bytes.first().is_some_and(u8::is_ascii_alphanumeric)
            || !bytes.iter().all(is_allowed)
        {
            let expected = "a name of 1 to 28 ASCII letters, digits, '-', '_' or '.' \
                            that starts with a letter or digit";
            return Err(ParseError::new(&String::from_utf8_lossy(bytes), expected));
        }
        let mut padded_bytes = [0; Self::MAX_LENGTH];
        padded_bytes[..bytes.len()].copy_from_slice(bytes);
        Ok(Self { padded_bytes, length: bytes.len() as u8 })
    }
}

/// Two overlapping integers hash faster than a slice. They determine `length`.
impl std::hash::Hash for Name {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        for half in [self.padded_bytes.first_chunk(), self.padded_bytes.last_chunk()] {
            hasher.write_u128(u128::from_le_bytes(*half.expect("MAX_LENGTH is from 16 to 32")));
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Name").field(&self.as_str()).finish()
    }
}

impl FromStr for Name {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        Self::from_bytes(text.as_bytes())
    }
}
impl_serde_as_text!(Name);
impl_text_schema!(Name, "[A-Za-z0-9][A-Za-z0-9._-]{0,27}");

/// A name is encoded as a one-byte length and its characters.
impl BorshSerialize for Name {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.length])?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for Name {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u8::deserialize_reader(reader)?;
        let mut buffer = [0; Self::MAX_LENGTH];
        let bytes = buffer.get_mut(..length.into()).ok_or_else(|| {
            io::Error::other(format!("name length {length} exceeds {}", Self::MAX_LENGTH))
        })?;
        reader.read_exact(bytes)?;
        Self::from_bytes(bytes).map_err(io::Error::other)
    }
}
