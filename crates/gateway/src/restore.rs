//! Decides whether a restore of the network has abandoned a stored block.

use anyhow::Result;
use hinterland_api_types::{ErrorCode, FeedCursor};
use hinterland_client::{ChainReader, FeedError, ReadErrorKind};

/// Returns whether the chain still contains the block of `cursor`. Fails if no node answers.
pub async fn is_block_kept(reader: &ChainReader, cursor: FeedCursor) -> Result<bool> {
    match reader.verify_cursor(cursor).await {
        Ok(_) => Ok(true),
        Err(FeedError::CursorMismatch(_)) => Ok(false),
        // The certificates keep this height, and nothing else is known about it.
        Err(FeedError::Read(error)) if error.kind == ReadErrorKind::Refused(ErrorCode::Pruned) => {
            Ok(true)
        }
        Err(error) => Err(error.into()),
    }
}
