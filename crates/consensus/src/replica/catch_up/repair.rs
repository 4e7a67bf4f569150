//! Which stored blocks to fetch again: the highest part of the gap that the driver reports.

use std::ops::RangeInclusive;
use std::time::Duration;

use hinterland_types::{Height, NodeId, Role};

use super::blocks::MAX_BLOCKS_PER_RESPONSE;
use super::downloader::{Demand, Downloader, Source};
use super::{SyncItem, SyncKind};
use crate::context::Context;
use crate::{Instant, SYNC_RESPONSE_BYTES};

/// The driver repeats its report more often than this.
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// An answer that has not shortened the gap by then was false.
const STORE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Repair {
    /// The missing blocks, and when their report expires.
    gap: Option<(SyncItem, Instant)>,
    /// The latest answer, its sender, and when the driver should have stored it.
    answer: Option<(SyncItem, NodeId, Instant)>,
}

impl Repair {
    pub fn handle_gap(
        &mut self,
        context: &Context,
        downloader: &mut Downloader,
        gap: RangeInclusive<Height>,
    ) {
        let ((first, last), now) = (gap.into_inner(), context.now.monotonic);
        let max_count = (last.0 - first.0 + 1).min(MAX_BLOCKS_PER_RESPONSE) as u32;
        let item = SyncItem::Blocks { first_height: last, max_count, kind: SyncKind::Descending };
        match self.answer {
            Some((answered, _, deadline)) if answered.has_same_start(item) && now < deadline => {
                return;
            }
            Some((answered, sender, _)) if answered.has_same_start(item) => {
                downloader.suspect_peer(context, sender)
            }
            _ => {}
        }
        self.gap = Some((item, now + REPORT_LIFETIME));
        self.answer = None;
    }

    pub fn record_answer(&mut self, context: &Context, sender: NodeId, item: SyncItem) {
        self.gap.take_if(|(missing, _)| missing.has_same_start(item));
        self.answer = Some((item, sender, context.now.monotonic + STORE_TIMEOUT));
    }

    pub fn get_demand(&self, context: &Context) -> Option<Demand> {
        let (item, _) = self.gap.filter(|&(_, expiry)| context.now.monotonic < expiry)?;
        let source =
            if context.node.role == Role::Archive { Source::Archives } else { Source::Any };
        Some(Demand { item, source, expected_bytes: SYNC_RESPONSE_BYTES as u64 })
    }
}
