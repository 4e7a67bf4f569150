//! The versions on which all nodes of an epoch must agree.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::RulesVersion;

/// Binaries of one release replace each other host by host. Any other takes a scheduled change. The
/// fields are plain numbers, so that a binary can name a release that it does not know.
#[derive(
    Debug,
    Display,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
#[display("rules-{rules_version}-protocol-{protocol_version}")]
pub struct Release {
    pub rules_version: u32,
    /// Changes whenever nodes of the previous version could not decode a message or execute a block.
    pub protocol_version: u32,
}

impl Release {
    /// The release of this binary.
    pub const OWN: Self = Self {
        rules_version: RulesVersion::LATEST as u32,
        protocol_version: 10 + cfg!(feature = "next-release") as u32,
    };

    /// Returns whether the release may follow a block of `rules_version`.
    pub fn may_follow_rules(self, rules_version: RulesVersion) -> bool {
        self.rules_version >= rules_version as u32
    }
}

impl std::str::FromStr for Release {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let versions = text.strip_prefix("rules-").and_then(|rest| rest.split_once("-protocol-"));
        let release = versions.and_then(|(rules, protocol)| {
            Some(Self {
                rules_version: rules.parse().ok()?,
                protocol_version: protocol.parse().ok()?,
            })
        });
        release
            .ok_or_else(|| format!("{text:?} is not the name of a release, such as {}", Self::OWN))
    }
}
