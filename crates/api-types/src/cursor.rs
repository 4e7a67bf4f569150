//! A position in a member's feed.

use hinterland_encoding::impl_text_schema;
use hinterland_types::{
    BlockHeader, BlockId, Chain, Epoch, Height, ParseError, impl_serde_as_text,
};

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

/// The end of a block, written as `HEIGHT[:BLOCK_ID][@EPOCH]`.
///
/// A restored network finalizes other blocks at the heights after its backup, so `epoch` names the
/// branch to which `height` refers.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct FeedCursor {
    pub height: Height,
    pub block_id: Option<BlockId>,
    /// The epoch that the latest restore before the block has started, or 0.
    pub epoch: Epoch,
}

/// The chain does not contain the block of `cursor`, or a restore may have abandoned that block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub struct CursorMismatch {
    pub cursor: FeedCursor,
    /// The block that the chain has at the height of `cursor`, if that is known.
    pub block_id: Option<BlockId>,
    /// After a restore, the caller continues from its latest stored cursor at or below this height.
    /// A fork can have left the chain even earlier, which only that cursor's `block_id` shows.
    pub return_height: Option<Height>,
}

impl fmt::Display for CursorMismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cursor, block_id, return_height } = self;
        if let Some(return_height) = return_height {
            return write!(
                formatter,
                "cursor {cursor} is from before a restore of the network, which may have abandoned \
                 its block. Continue from your latest stored cursor at or below height \
                 {return_height} that is accepted, or else from 0, and undo the events after it"
            );
        }
        write!(formatter, "the chain does not contain the block of cursor {cursor}")?;
        block_id.map_or(Ok(()), |id| write!(formatter, ": it has block {id} at that height"))?;
        formatter.write_str(
            ". The network was restored from an earlier backup, or the cursor is from another chain. \
             Continue from the latest earlier cursor that is accepted, and undo the events after it",
        )
    }
}

impl FeedCursor {
    /// Returns a cursor on the latest branch of `chain`.
    pub fn for_block(chain: &Chain, height: Height, block_id: Option<BlockId>) -> Self {
        let restore =
            chain.iter_restores().rfind(|restore| !restore.keeps_position(height, block_id));
        Self { height, block_id, epoch: restore.map_or(Epoch(0), |restore| restore.next_epoch) }
    }

    pub fn for_header(chain: &Chain, header: &BlockHeader) -> Self {
        Self::for_block(chain, header.height, Some(header.compute_id()))
    }

    /// Returns the query parameter with which a feed continues after this cursor's height.
    pub fn format_start_parameter(self) -> String {
        match self.epoch {
            Epoch(0) => format!("from_height={}", self.height.next()),
            _ => format!("after_cursor={}", Self { block_id: None, ..self }),
        }
    }

    /// Compares the cursor with `block_id`, which is that of the final block at its height.
    pub fn check_block(self, block_id: BlockId) -> Result<(), CursorMismatch> {
        match self.block_id {
            Some(own_id) if own_id != block_id => {
                Err(CursorMismatch { block_id: Some(block_id), ..self.create_mismatch() })
            }
            _ => Ok(()),
        }
    }

    /// Checks that no restore of `chain` may have abandoned the block of this cursor.
    pub fn check_restores(self, chain: &Chain) -> Result<(), CursorMismatch> {
        if self.epoch < chain.epoch() && chain.find_epoch(self.epoch).is_none() {
            return Err(self.create_mismatch());
        }
        let restores = chain.iter_restores().filter(|restore| {
            restore.next_epoch > self.epoch && !restore.keeps_position(self.height, self.block_id)
        });
        match restores.map(|restore| restore.common_height).min() {
            None => Ok(()),
            return_height => Err(CursorMismatch { return_height, ..self.create_mismatch() }),
        }
    }

    pub fn create_mismatch(self) -> CursorMismatch {
        CursorMismatch { cursor: self, block_id: None, return_height: None }
    }
}

/// A height alone refers to the chain before any restore.
impl From<Height> for FeedCursor {
    fn from(height: Height) -> Self {
        Self { height, ..Self::default() }
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.height)?;
        self.block_id.map_or(Ok(()), |block_id| write!(formatter, ":{block_id}"))?;
        if self.epoch == Epoch(0) { Ok(()) } else { write!(formatter, "@{}", self.epoch) }
    }
}

impl FromStr for FeedCursor {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse_cursor = || {
            let (block, epoch) = text.split_once('@').unwrap_or((text, "0"));
            let (height, block_id) = match block.split_once(':') {
                None => (block.parse().ok()?, None),
                Some((height, block_id)) => {
                    (height.parse::<NonZeroU64>().ok()?.get(), Some(block_id.parse().ok()?))
                }
            };
            Some(Self { height: Height(height), block_id, epoch: Epoch(epoch.parse().ok()?) })
        };
        let expected = "a cursor HEIGHT:BLOCK_ID, or a height, and perhaps @EPOCH";
        parse_cursor().ok_or_else(|| ParseError::new(text, expected))
    }
}
impl_serde_as_text!(FeedCursor);
impl_text_schema!(FeedCursor, "[0-9]+(:[0-9a-f]{64})?(@[0-9]+)?");
