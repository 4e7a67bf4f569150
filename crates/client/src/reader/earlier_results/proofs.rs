//! Fetches the proofs of the results that the nodes claim in a lookup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hinterland_api_types::{MAX_LEAF_INDEXES, RecordedResult, ResultsRequest};
use hinterland_types::{NodeId, ProofError, ResultLocation, Trade};
use tokio::time::{Instant, sleep, timeout};

use super::record_nodes::{GRACE_PERIOD, PROMPT_DURATION, RESPONSIVE_GRACE_PERIOD};
use crate::transport::NodeError;
use crate::{ChainReader, ResultHandle};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The latest proven result of each trade of a request, by its index.
pub type ProvenIndexes = BTreeMap<usize, ResultHandle>;

impl ChainReader {
    /// Adds those of `claims` to `proven` that are later than what it holds. If `is_disputed`, another
    /// node's denial counts once this returns, so it retries within the budget of `node`.
    pub(super) async fn prove_claims(
        &self,
        node: NodeId,
        claims: &[RecordedResult],
        is_disputed: bool,
        trades: &[&Trade],
        proven: &mut ProvenIndexes,
    ) -> Result<(), NodeError> {
        let nodes = &self.0.record_nodes;
        let has_budget = nodes.proof_budgets.get_state(node).has_budget();
        let request_timeout = match (is_disputed, has_budget) {
            (false, _) => self.read_timeout(),
            (true, true) => RESPONSIVE_GRACE_PERIOD,
            (true, false) => PROMPT_DURATION,
        };
        let mut failed_duration = Duration::ZERO;
        let result = loop {
            let mut locations = Vec::from_iter(claims.iter().filter_map(|claim| {
                let location = claim.get_location()?;
                let is_later = proven.get(&claim.index).is_none_or(|r| r.location() < location);
                is_later.then_some((location, claim.index))
            }));
            locations.sort();
            let blocks = locations.chunk_by(|a, b| a.0.height() == b.0.height());
            let mut result = Ok(());
            // An unreadable block does not keep the node from proving the others.
            for locations in blocks.flat_map(|locations| locations.chunks(MAX_LEAF_INDEXES)) {
                let started_at = Instant::now();
                let proof =
                    timeout(request_timeout, self.prove_block(node, locations, trades, proven));
                if let Err(error) = proof.await.unwrap_or(Err(NodeError::Timeout)) {
                    result = Err(error);
                    failed_duration += started_at.elapsed();
                    if failed_duration >= GRACE_PERIOD.min(request_timeout) {
                        break;
                    }
                }
            }
            if result.is_ok() || !(is_disputed && has_budget) || failed_duration >= GRACE_PERIOD {
                break result;
            }
            sleep(RETRY_DELAY).await;
            failed_duration += RETRY_DELAY;
        };
        if is_disputed && has_budget {
            nodes.proof_budgets.charge_wait(node, failed_duration, result.is_ok());
        }
        result.inspect_err(|error| nodes.record_failure(node, error))
    }

    /// Proves the results at `locations`, which are of one block, each with the index of its trade.
    async fn prove_block(
        &self,
        node: NodeId,
        locations: &[(ResultLocation, usize)],
        trades: &[&Trade],
        proven: &mut ProvenIndexes,
    ) -> Result<(), NodeError> {
        let mut leaf_indexes = Vec::from_iter(locations.iter().map(|entry| entry.0.leaf_index));
        leaf_indexes.dedup();
        let request = ResultsRequest { height: locations[0].0.height(), leaf_indexes };
        let results = Arc::new(self.fetch_node_results(node, &request).await?);
        for &(location, trade_index) in locations {
            let index = request.leaf_indexes.partition_point(|&leaf| leaf < location.leaf_index);
            let result = ResultHandle::new(results.clone(), index);
            let (actual, expected) =
                (result.trade().to_identity(), trades[trade_index].to_identity());
            ProofError::check_field("the identity", &actual, &expected)?;
            ProofError::check_field("the finality of result", result.outcome().is_final(), true)?;
            proven.insert(trade_index, result);
        }
        Ok(())
    }
}
