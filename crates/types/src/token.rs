//! Bearer tokens for private data.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_encoding::decode_hex;

use crate::{
    Chain, Directory, Name, ParseError, Signable, Signature, SigningKey, Timestamp, encode,
    impl_serde_as_text,
};

pub const MAX_TOKEN_LIFETIME: Duration = Duration::from_hours(24);
/// The limit for an auditor of a development chain, such as the token in `devnet.json`.
pub const MAX_DEVELOPMENT_AUDITOR_TOKEN_LIFETIME: Duration = Duration::from_hours(365 * 24);
/// How far the clock of a token's subject may be ahead of the verifier's.
const MAX_CLOCK_SKEW: Duration = Duration::from_mins(5);

#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct TokenClaims {
    subject: Name,
    expiry: Timestamp,
}

impl Signable for TokenClaims {
    const DOMAIN: &'static str = "hinterland/token";
}

/// A participant's or an auditor's permission to read on one chain until an expiry time. Its text
/// form is the hex of its encoding.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Token {
    claims: TokenClaims,
    signature: Signature,
}

/// The subject of a verified token.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    Participant(Name),
    /// An auditor or an operator.
    Auditor(Name),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// Its message is that of a wrong signature, so that a forged token reveals no member.
    #[error("{}", Self::InvalidSignature { subject: *subject })]
    UnknownSubject { subject: Name },
    #[error("the token expired at {expiry} ms; the time is {now} ms")]
    Expired { expiry: Timestamp, now: Timestamp },
    #[error("the token's expiry {expiry} ms is more than {max_lifetime:?} after the time {now} ms")]
    ExpiryTooLate { expiry: Timestamp, now: Timestamp, max_lifetime: Duration },
    #[error(
        "the token's subject {subject} is not a participant or another member, or the token's signature does not verify under the key of {subject} on this chain"
    )]
    InvalidSignature { subject: Name },
}

impl TokenError {
    /// Returns whether every token of the same subject and key fails under the same directory.
    pub fn is_caused_by_key(&self) -> bool {
        matches!(self, Self::UnknownSubject { .. } | Self::InvalidSignature { .. })
    }
}

impl Token {
    pub fn sign(chain: &Chain, key: &SigningKey, subject: Name, expiry: Timestamp) -> Self {
        let claims = TokenClaims { subject, expiry };
        Self { signature: chain.sign(key, &claims), claims }
    }

    pub fn subject(&self) -> Name {
        self.claims.subject
    }

    pub fn expiry(&self) -> Timestamp {
        self.claims.expiry
    }

    /// Verifies the token under the key that its subject has in `directory`.
    pub fn verify(
        &self,
        chain: &Chain,
        directory: &Directory,
        now: Timestamp,
    ) -> Result<Reader, TokenError> {
        let TokenClaims { subject, expiry } = self.claims;
        let key =
            directory.find_member_key(subject).ok_or(TokenError::UnknownSubject { subject })?;
        if !chain.verify(key, &self.claims, self.signature) {
            return Err(TokenError::InvalidSignature { subject });
        }
        if now >= expiry {
            return Err(TokenError::Expired { expiry, now });
        }
        let is_auditor = || directory.settings().auditors.iter().any(|a| a.name == subject);
        let max_lifetime = match chain.genesis().development && is_auditor() {
            true => MAX_DEVELOPMENT_AUDITOR_TOKEN_LIFETIME,
            false => MAX_TOKEN_LIFETIME,
        };
        if expiry > now + max_lifetime + MAX_CLOCK_SKEW {
            return Err(TokenError::ExpiryTooLate { expiry, now, max_lifetime });
        }
        Ok(match directory.find_participant(subject) {
            Some(_) => Reader::Participant(subject),
            None => Reader::Auditor(subject),
        })
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(encode(self)))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Token({})", self.claims.subject)
    }
}

impl FromStr for Token {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let token = decode_hex(text).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        token.ok_or_else(|| ParseError::new("<redacted>", "a token"))
    }
}
impl_serde_as_text!(Token);
