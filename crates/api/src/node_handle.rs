//! The interface through which the server reads its node.

use std::pin::Pin;
use std::sync::Arc;

use hinterland_api_types::{Diagnosis, NodeReadiness};
use hinterland_types::{Batch, NodeStatus, SubmissionError, Timestamp};

pub type SubmissionFuture<'a> =
    Pin<Box<dyn Future<Output = Result<(), SubmissionError>> + Send + 'a>>;

/// What the server needs from its node. No method may block.
pub trait NodeHandle: Send + Sync {
    /// Called for every read, so it should only copy a value. The node reports a
    /// `finalized_height` only after it has restored or published that height.
    fn get_status(&self) -> NodeStatus;

    /// Offers a batch that has passed [`Batch::verify`]. A batch that the node already holds or has
    /// executed is accepted again.
    fn submit_batch(&self, batch: Arc<Batch>) -> SubmissionFuture<'_>;

    /// Returns the metrics in the OpenMetrics text format.
    fn encode_metrics(&self) -> String;

    fn get_diagnosis(&self) -> Arc<Diagnosis> {
        Arc::default()
    }

    /// Returns whether the node has yet to read its whole log since its start.
    fn is_first_scrub_pending(&self) -> bool {
        false
    }

    /// Returns whether the disk has no space for some missing blocks.
    fn is_backfill_paused(&self) -> bool {
        false
    }

    /// Returns whether pruning waits at a stored block that is declared lost.
    fn holds_lost_blocks(&self) -> bool {
        false
    }

    fn get_readiness(&self) -> NodeReadiness {
        NodeReadiness::default()
    }

    /// Returns the time that the node's slots follow.
    fn read_time(&self) -> Timestamp {
        Timestamp::now()
    }
}
