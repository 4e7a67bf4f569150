//! The binary encoding (Borsh) and the text encoding of fixed-size byte strings.

use borsh::BorshSerialize;

/// Returns the canonical binary encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// Appends the canonical binary encoding of `value` to `output`.
#[inline(always)]
pub fn append_encoding(output: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(output).expect("writing to a Vec cannot fail");
}

/// A text value that does not have the format of its type.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{value:?} is not {expected}")]
pub struct ParseError {
    pub value: String,
    pub expected: String,
}

impl ParseError {
    const MAX_QUOTED_CHARACTERS: usize = 120;

    pub fn new(value: &str, expected: impl Into<String>) -> Self {
        let value = value.chars().take(Self::MAX_QUOTED_CHARACTERS).collect();
        Self { value, expected: expected.into() }
    }
}

/// Decodes lowercase hex. Uppercase is rejected so that every value has one spelling.
pub fn decode_hex(text: &str) -> Result<Vec<u8>, ParseError> {
    let bytes = hex::decode(text).ok().filter(|_| !text.contains(char::is_uppercase));
    bytes.ok_or_else(|| ParseError::new(text, "lowercase hex"))
}

/// Implements `Serialize` and `Deserialize` through `Display` and `FromStr`.
#[macro_export]
macro_rules! impl_serde_as_text {
    ($type:ty) => {
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text: String = serde::Deserialize::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

/// Describes a type in OpenAPI as a string that matches the regular expression `$pattern`, if the
/// calling crate has enabled its feature `openapi`.
#[macro_export]
macro_rules! impl_text_schema {
    ($type:ty, $pattern:expr) => {
        #[cfg(feature = "openapi")]
        impl utoipa::ToSchema for $type {}

        #[cfg(feature = "openapi")]
        impl utoipa::PartialSchema for $type {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                let string =
                    utoipa::openapi::Object::builder().schema_type(utoipa::openapi::Type::String);
                string.pattern(Some(format!("^(?:{})$", $pattern))).into()
            }
        }
    };
}

/// Defines a fixed-size byte string whose text form is lowercase hex.
#[macro_export]
macro_rules! define_byte_string {
    ($(#[$attribute:meta])* $name:ident, $length:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $length]);

        impl $name {
            pub const ZERO: Self = Self([0; $length]);
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut text = [0; 2 * $length];
                hex::encode_to_slice(self.0, &mut text).expect("text has two bytes per byte");
                formatter.write_str(str::from_utf8(&text).expect("hex is ASCII"))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(formatter, "{}…", hex::encode(&self.0[..6]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let bytes = $crate::decode_hex(text)?.try_into();
                let expected = concat!($length, " bytes of lowercase hex");
                bytes.map(Self).map_err(|_| $crate::ParseError::new(text, expected))
            }
        }

        $crate::impl_serde_as_text!($name);
        $crate::impl_text_schema!($name, format!("[0-9a-f]{{{}}}", 2 * $length));
    };
}

/// Defines an integer newtype that is encoded as its integer.
#[macro_export]
macro_rules! define_counter {
    ($(#[$attribute:meta])* $name:ident, $integer:ty) => {
        $(#[$attribute])*
        #[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(derive_more::Display, serde::Serialize, serde::Deserialize)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the successor. It saturates, because a peer may send the maximum value.
            pub fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }
    };
}
