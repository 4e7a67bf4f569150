//! The pending confirmations of one participant's trades, in pages.

use hinterland_types::{
    Confirmation, MAX_OPEN_ITEMS_PER_PAGE, Name, OpenItem, OpenItemCursor, OpenItemsResponse,
};

use crate::LedgerView;

/// A page ends once it has examined this many confirmations of all participants, which bounds the
/// time of a request.
const MAX_EXAMINED_PER_PAGE: usize = 20_000;

impl LedgerView {
    /// Returns the page at `cursor` of the confirmations that `participant` has signed or awaits.
    pub fn list_open_items(&self, participant: Name, cursor: OpenItemCursor) -> OpenItemsResponse {
        let mut open_items = Vec::new();
        let mut examined_count = 0;
        let mut next_cursor = None;
        for group in self.state.pending.iter_groups(cursor) {
            let confirmations = if self.state.is_cancelled(group.origin()) {
                Vec::new()
            } else {
                group.list_party_confirmations(participant)
            };
            // A group has at most as many confirmations as a page, so the first one fits.
            let is_full = open_items.len() + confirmations.len() > MAX_OPEN_ITEMS_PER_PAGE;
            if is_full || examined_count >= MAX_EXAMINED_PER_PAGE {
                next_cursor = Some(group.origin().to_cursor());
                break;
            }
            examined_count += group.count_pending();
            open_items.extend(confirmations.into_iter().map(|found| self.create_open_item(found)));
        }
        OpenItemsResponse { height: self.block.height, open_items, next_cursor }
    }

    fn create_open_item(&self, Confirmation { submitter, trade }: Confirmation) -> OpenItem {
        let refused_trade = self.state.find_refused_trade(&trade);
        OpenItem::new(submitter, trade, refused_trade)
    }
}
