//! Fetches the original results of resubmitted trades, in bulk per height.

mod search;

use std::sync::Arc;
use std::time::{Duration, Instant};

use hinterland_api_types::{ErrorCode, MAX_LEAF_INDEXES, ResultsRequest};
use hinterland_client_core::submission::UpdateSink;
use hinterland_types::Name;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::delivery::{Delivery, Duplicate};
use crate::inbox::Inbox;
use crate::transport::NodeError;
use crate::{ChainReader, Resolution, ResultHandle};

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
        let mut delivery = Delivery::new(Instant::now());
        for Duplicate { location, queued } in duplicates {
            let index = request.leaf_indexes.partition_point(|&leaf| leaf < location.leaf_index);
            let original = ResultHandle::new(results.clone(), index);
            let resolution = if *original.trade() == queued.trade {
                Resolution::Final(original)
            } else {
                Resolution::Conflict(original)
            };
            delivery.add_resolution(queued, resolution);
        }
        delivery.send_updates(&self.inbox.queued_bytes);
    }
}
