//! Reads a participant's open items, page by page.

use std::collections::BTreeMap;
use std::time::Instant;

use hinterland_types::api::{MAX_OPEN_ITEMS_PER_PAGE, OpenItem, OpenItemCursor, OpenItemsResponse};
use hinterland_types::{Chain, Name};

use crate::limits::JsonResponse;
use crate::reader::check_min_height;
use crate::transport::NodeError;
use crate::{ChainReader, ReadError};

/// Exceeds an item whose two trades have the longest `trade_id` and names.
const MAX_ITEM_JSON_BYTES: usize = 4 * 1024;

impl JsonResponse for OpenItemsResponse {
    fn get_max_bytes(_: &Chain) -> usize {
        MAX_OPEN_ITEMS_PER_PAGE * MAX_ITEM_JSON_BYTES
    }
}

impl ChainReader {
    /// Returns the pending confirmations that `participant` has signed or awaits, ordered by
    /// identity. They have no proof. All pages must arrive within `read_timeout`.
    pub async fn list_open_items(&self, participant: Name) -> Result<Vec<OpenItem>, ReadError> {
        let deadline = Instant::now() + self.read_timeout();
        let (mut items, mut next_cursor) = (BTreeMap::new(), Some(OpenItemCursor::default()));
        while let Some(cursor) = next_cursor {
            let check_page = |page: OpenItemsResponse, min_height| {
                check_min_height(page.height, min_height)?;
                if page.next_cursor.is_some_and(|next| next <= cursor || Instant::now() > deadline)
                {
                    return Err(NodeError::from_malformed("the pages of open items do not end"));
                }
                Ok(page)
            };
            let path = format!("/v1/accounts/{participant}/open-items?cursor={cursor}");
            let page = self.read_json(&path, check_page).await?;
            // A confirmation that is replaced between two pages is in both.
            for OpenItem { submitter, trade, refused_trade, .. } in page.open_items {
                items.insert(trade.to_identity(), OpenItem::new(submitter, trade, refused_trade));
            }
            next_cursor = page.next_cursor;
        }
        Ok(items.into_values().collect())
    }
}
