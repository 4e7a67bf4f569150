//! Fetches the original results of resubmitted trades, in bulk per height.

mod search;

use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_api_types::{ErrorCode, MAX_LEAF_INDEXES, ResultsRequest};
use hinterland_client_core::submission::UpdateSink;
use hinterland_types::{Height, Name, Outcome};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinSet;

pub(crate) use self::search::{compute_result_heights, create_query};
use crate::delivery::{Delivery, Duplicate, QueuedTrade};
use crate::inbox::Inbox;
use crate::reader::CancellationCache;
use crate::transport::NodeError;
use crate::{ChainReader, ReadErrorKind, Resolution, ResultHandle};

const MAX_CONCURRENT_FETCHES: usize = 8;
const MAX_CONCURRENT_SEARCHES: usize = 4;
/// Their requests and results are large, and share the link.
const MAX_CONCURRENT_FIRST_PASSES: usize = 1;
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct OriginalFetcher {
    reader: ChainReader,
    signer: Name,
    inbox: Arc<Inbox>,
    permits: Semaphore,
    search_permits: Semaphore,
    first_pass_permits: Semaphore,
    /// Separate, because the confirmation of an absence can wait for a node indefinitely.
    absence_permits: Semaphore,
    /// The tasks that wait for the lock share the read of its holder.
    cancellation_cache: Mutex<CancellationCache>,
}

impl OriginalFetcher {
    pub fn new(reader: ChainReader, signer: Name, inbox: Arc<Inbox>) -> Arc<Self> {
        Arc::new(Self {
            reader,
            signer,
            inbox,
            permits: Semaphore::new(MAX_CONCURRENT_FETCHES),
            search_permits: Semaphore::new(MAX_CONCURRENT_SEARCHES),
            first_pass_permits: Semaphore::new(MAX_CONCURRENT_FIRST_PASSES),
            absence_permits: Semaphore::new(MAX_CONCURRENT_SEARCHES),
            cancellation_cache: Mutex::default(),
        })
    }

    pub fn spawn_fetches(
        self: &Arc<Self>,
        mut duplicates: Vec<Duplicate>,
        tasks: &mut JoinSet<()>,
    ) {
        duplicates.sort_by_key(|duplicate| duplicate.location);
        while let Some(last) = duplicates.last() {
            let start =
                duplicates.partition_point(|d| d.location.height() < last.location.height());
            let start = start.max(duplicates.len().saturating_sub(MAX_LEAF_INDEXES));
            tasks.spawn(self.clone().resolve_duplicates(duplicates.drain(start..).collect()));
        }
    }

    /// Resolves `duplicates`, which have one height and are ordered by leaf.
    async fn resolve_duplicates(self: Arc<Self>, duplicates: Vec<Duplicate>) {
        let min_height = self.reader.get_verified_height();
        let mut leaf_indexes = Vec::from_iter(duplicates.iter().map(|d| d.location.leaf_index));
        leaf_indexes.dedup();
        let request = ResultsRequest { height: duplicates[0].location.height, leaf_indexes };
        let results = loop {
            let permit = self.permits.acquire().await;
            match self.reader.fetch_results(&request).await {
                (_, Ok(results)) => break Arc::new(results),
                // A party has revoked this agent. The refusal has no proof, so the trades are
                // submitted again, and the ledger answers `unauthorised` or `duplicate` for each.
                (_, Err(NodeError::Refused(error))) if error.code == ErrorCode::Forbidden => {
                    for Duplicate { queued, .. } in duplicates {
                        let _ = self.inbox.push_trade(queued);
                    }
                    return;
                }
                (node, Err(error)) => {
                    tracing::warn!(%node, %error, "original results are unavailable");
                }
            }
            drop(permit);
            tokio::time::sleep(RETRY_DELAY).await;
        };
        let mut resolutions = Vec::new();
        for Duplicate { location, queued } in duplicates {
            let index = request.leaf_indexes.partition_point(|&leaf| leaf < location.leaf_index);
            let original = ResultHandle::new(results.clone(), index);
            let resolution = if *original.trade() == queued.trade {
                Resolution::Final(original)
            } else {
                Resolution::Conflict(original)
            };
            resolutions.push((queued, resolution));
        }
        self.deliver_originals(resolutions, min_height).await;
    }

    /// Adds to each settlement its cancellation up to `min_height`, which is not below the block that
    /// answered the submission.
    async fn deliver_originals(
        &self,
        resolutions: Vec<(QueuedTrade, Resolution)>,
        min_height: Height,
    ) {
        let (settled, others): (Vec<_>, Vec<_>) =
            resolutions.into_iter().partition(|(_, answer)| answer.outcome() == Outcome::Settled);
        self.deliver_resolutions(others);
        if settled.is_empty() {
            return;
        }
        let settlements = Vec::from_iter(settled.iter().map(|(queued, answer)| {
            (self.reader.select_party(&queued.trade), get_result(answer).location())
        }));
        // A feed that is catching up may have resolved the submission with a block from before its call.
        let min_height = min_height.max(self.reader.refresh_height().await);
        let cache = loop {
            let mut cache = self.cancellation_cache.lock().await;
            match cache.refresh_parties(&self.reader, settlements.clone(), min_height).await {
                Ok(()) => break cache,
                // A party has revoked this agent, which the ledger then answers for each trade.
                Err(error) if error.kind == ReadErrorKind::Refused(ErrorCode::Forbidden) => {
                    settled.into_iter().for_each(|(queued, _)| _ = self.inbox.push_trade(queued));
                    return;
                }
                Err(error) => tracing::warn!(%error, "cancellations are unavailable"),
            }
            drop(cache);
            tokio::time::sleep(RETRY_DELAY).await;
        };
        let (mut resolutions, mut late_bookings) = (Vec::new(), Vec::new());
        for (queued, mut answer) in settled {
            if let Resolution::Final(result) = &mut answer
                && let Some(cancellation) = cache.cancellations.get(&result.location())
            {
                result.set_cancellation(cancellation.clone());
                if self.reader.may_hide_result(result.header(), result.trade()) {
                    late_bookings.push((queued, result.clone()));
                    continue;
                }
            }
            resolutions.push((queued, answer));
        }
        drop(cache);
        self.deliver_resolutions(resolutions);
        for (queued, cancelled) in late_bookings {
            match self.reader.find_standing_original(&cancelled).await {
                Ok(original) => self.deliver_resolutions([(
                    queued,
                    Resolution::Final(original.unwrap_or(cancelled)),
                )]),
                Err(_) => _ = self.inbox.push_trade(queued),
            }
        }
    }

    fn deliver_resolutions(
        &self,
        resolutions: impl IntoIterator<Item = (QueuedTrade, Resolution)>,
    ) {
        let mut delivery = Delivery::new(Instant::now());
        for (queued, resolution) in resolutions {
            delivery.add_resolution(queued, resolution);
        }
        delivery.send_updates(&self.inbox.queued_bytes);
    }
}

/// Requires an answer of the ledger.
fn get_result(answer: &Resolution) -> &ResultHandle {
    answer.result().expect("the submission has executed")
}
