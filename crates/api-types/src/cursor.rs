//! A position in a member's feed.

use hinterland_encoding::impl_text_schema;
use hinterland_types::{BlockHeader, BlockId, Height, ParseError, impl_serde_as_text};

use std::fmt;
use std::str::FromStr;

/// The end of a block, written as `HEIGHT:BLOCK_ID` or `HEIGHT`.
///
/// A network that is restored from a backup finalizes other blocks at the heights after the backup,
/// so only a cursor with `block_id` guarantees that the feed continues without a gap.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct FeedCursor {
    pub height: Height,
    pub block_id: Option<BlockId>,
}

/// The chain has another block at the height of `cursor`, or has not reached that height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "the chain does not contain the block of cursor {cursor}: it has {} at that \
     height. The network was restored from an earlier backup, or the cursor is from another \
     chain. Continue from the latest earlier cursor that is accepted, and undo the events after it",
    block_id.map_or("no block".into(), |block_id| format!("block {block_id}"))
)]
pub struct CursorMismatch {
    pub cursor: FeedCursor,
    pub block_id: Option<BlockId>,
}

impl FeedCursor {
    /// Compares the cursor with `block_id`, which is that of the final block at its height.
    pub fn check_block(self, block_id: BlockId) -> Result<(), CursorMismatch> {
        match self.block_id {
            Some(own_id) if own_id != block_id => {
                Err(CursorMismatch { cursor: self, block_id: Some(block_id) })
            }
            _ => Ok(()),
        }
    }
}

impl From<Height> for FeedCursor {
    fn from(height: Height) -> Self {
        Self { height, block_id: None }
    }
}

impl From<&BlockHeader> for FeedCursor {
    fn from(header: &BlockHeader) -> Self {
        Self { height: header.height, block_id: Some(header.compute_id()) }
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.height)?;
        self.block_id.map_or(Ok(()), |block_id| write!(formatter, ":{block_id}"))
    }
}

impl FromStr for FeedCursor {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse_cursor = || match text.split_once(':') {
            None => Some(Height(text.parse().ok()?).into()),
            Some((height, block_id)) => Some(Self {
                height: Height(height.parse::<std::num::NonZeroU64>().ok()?.get()),
                block_id: Some(block_id.parse().ok()?),
            }),
        };
        parse_cursor().ok_or_else(|| ParseError::new(text, "a cursor HEIGHT:BLOCK_ID, or a height"))
    }
}
impl_serde_as_text!(FeedCursor);
impl_text_schema!(FeedCursor, "[0-9]+(:[0-9a-f]{64})?");
