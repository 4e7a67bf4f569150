//! The pending confirmations of a participant's trades.

use std::str::FromStr;

use derive_more::Display;
use hinterland_encoding::impl_text_schema;
use serde::{Deserialize, Serialize};

use crate::{Height, Name, ParseError, Trade, impl_serde_as_text};

pub const MAX_OPEN_ITEMS_PER_PAGE: usize = 1_000;

/// A pending confirmation, as a node reports it. It has no proof.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OpenItem {
    /// The party that has confirmed `trade`.
    pub submitter: Name,
    pub trade: Trade,
    /// The other party's latest terms that got `mismatch`. The ledger never settles them by itself.
    pub refused_trade: Option<Trade>,
    /// The fields in which `refused_trade` differs from `trade`.
    pub differing_fields: Vec<String>,
    /// The other party, or both parties while they disagree.
    pub action_required_by: Vec<Name>,
}

impl OpenItem {
    pub fn new(submitter: Name, trade: Trade, refused_trade: Option<Trade>) -> Self {
        let differences = refused_trade.iter().flat_map(|other| trade.list_differences(other));
        let differing_fields = Vec::from_iter(differences.map(|found| found.field.to_owned()));
        let mut action_required_by = vec![trade.get_other_party(submitter)];
        action_required_by.extend((!differing_fields.is_empty()).then_some(submitter));
        Self { submitter, trade, refused_trade, differing_fields, action_required_by }
    }
}

/// A position in the order of execution of all confirmations. It is the same on every node.
#[derive(Debug, Display, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[display("{height}-{confirmation_index}")]
pub struct OpenItemCursor {
    pub height: Height,
    /// The index of the first confirmation of a batch among those of the block.
    pub confirmation_index: u32,
}

impl FromStr for OpenItemCursor {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse_parts = |(height, index): (&str, &str)| {
            let height = Height(height.parse().ok()?);
            Some(Self { height, confirmation_index: index.parse().ok()? })
        };
        let cursor = text.split_once('-').and_then(parse_parts);
        cursor.ok_or_else(|| ParseError::new(text, "a next_cursor such as 120-3"))
    }
}
impl_serde_as_text!(OpenItemCursor);
impl_text_schema!(OpenItemCursor, "[0-9]+-[0-9]+");

/// One page, for that participant or an auditor.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct OpenItemsResponse {
    pub height: Height,
    /// At most [`MAX_OPEN_ITEMS_PER_PAGE`], in order of execution. A page can be empty.
    pub open_items: Vec<OpenItem>,
    /// The parameter `cursor` of the next page, or null after the last page.
    pub next_cursor: Option<OpenItemCursor>,
}
