//! Limits the uploads to all producers together once the client's own link has proven slow. On
//! such a link, concurrent and repeated uploads all time out.

use std::time::{Duration, Instant};

use hinterland_types::MAX_BATCH_CONFIRMATIONS;

use super::{OpenRequest, Reply, SMALL_BATCH_CONFIRMATIONS};

const FAST_REPLY_TIME: Duration = Duration::from_secs(1);
const SLOW_REPLY_TIME: Duration = Duration::from_secs(3);
/// A limit that grows beyond this ends.
const MAX_LIMIT: usize = 16 * MAX_BATCH_CONFIRMATIONS;
/// Lets the largest batch pass at 100 kbit/s.
const MAX_EXTRA_TIME: Duration = Duration::from_secs(6);

#[derive(Default)]
pub(super) struct Uplink {
    /// The confirmations in requests without a reply.
    open_count: usize,
    /// The `open_count` from which no further request starts.
    limit: Option<usize>,
    fast_reply_at: Option<Instant>,
}

impl Uplink {
    pub fn has_capacity(&self) -> bool {
        self.limit.is_none_or(|limit| self.open_count < limit)
    }

    /// Returns the time that the request gets in addition to its timeouts.
    pub fn record_request(&mut self, confirmation_count: usize) -> Duration {
        self.open_count += confirmation_count;
        let is_slow = self.limit.is_some() && confirmation_count >= SMALL_BATCH_CONFIRMATIONS;
        MAX_EXTRA_TIME * u32::from(is_slow)
    }

    /// A fast reply to any other request in the meantime shows that only the producer was slow.
    pub fn record_reply(
        &mut self,
        request: &OpenRequest,
        reply: Reply,
        received_at: Instant,
        producer_count: usize,
    ) {
        let duration = received_at.saturating_duration_since(request.sent_at);
        // One batch that passes from one silent producer to the next says nothing about the link.
        let has_backlog =
            self.limit.is_some() || self.open_count >= producer_count * MAX_BATCH_CONFIRMATIONS;
        if duration < FAST_REPLY_TIME && reply != Reply::Failed {
            self.fast_reply_at = Some(received_at);
            let raised = self.limit.map(|limit| limit + request.confirmation_count);
            let is_idle = self.open_count == request.confirmation_count
                && self.open_count < SMALL_BATCH_CONFIRMATIONS;
            self.limit = raised.filter(|&limit| limit <= MAX_LIMIT && !is_idle);
        } else if has_backlog
            && duration > SLOW_REPLY_TIME
            && self.fast_reply_at < Some(request.sent_at)
        {
            let lowered = self.limit.unwrap_or(self.open_count) / 2;
            self.limit = Some(lowered.max(SMALL_BATCH_CONFIRMATIONS));
        }
        self.open_count -= request.confirmation_count;
    }
}
