//! Lookup of the latest trade with an identity.
//!
//! A receipt proves a result, but not that it is the latest: an identity can be reused once the
//! ledger no longer retains its result. Only a retained result is therefore accepted from one node.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::join_all;
use hinterland_api_types::{ErrorCode, TradeResponse};
use hinterland_types::{NodeId, ProofError, QuarterHour, Receipt, Role, Trade, TradeIdentity};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::time::{Instant, timeout};

use super::{ChainReader, convert_answer};
use crate::ReadError;
use crate::failover::{Answer, REQUEST_TIMEOUT};
use crate::transport::NodeError;

/// The state of the latest trade with an identity. Only `Final` has a proof.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TradeLookup {
    /// Neither f + 1 validators nor the archives know the trade.
    Unknown,
    /// f + 1 validators report a pending confirmation.
    Pending,
    Final(Box<Receipt>),
}

/// The verified results that may be past their retention.
#[derive(Default)]
struct OldResults {
    latest: Option<Box<Receipt>>,
    /// The validators that have returned such a result.
    validators: BTreeSet<NodeId>,
}

impl OldResults {
    fn insert_receipt(&mut self, node: NodeId, receipt: Box<Receipt>) {
        self.validators.extend((node.role == Role::Validator).then_some(node));
        if self.latest.as_ref().is_none_or(|latest| latest.height < receipt.height) {
            self.latest = Some(receipt);
        }
    }
}

impl ChainReader {
    /// Fails if only an archive can know the trade and none answers.
    pub async fn find_trade(&self, identity: &TradeIdentity) -> Result<TradeLookup, ReadError> {
        let TradeIdentity { buyer, seller, trade_id } = identity;
        let trade_id = utf8_percent_encode(trade_id.as_str(), NON_ALPHANUMERIC);
        let min_height = self.select_min_height().await?;
        let path = format!("/v1/trades/{buyer}/{seller}/{trade_id}?min_height={min_height}");
        let deadline = Instant::now() + self.read_timeout();
        let old_results = Mutex::new(OldResults::default());
        let lock_results = || old_results.lock().expect("no holder of the results panics");

        let query_current = async |node| {
            match self.fetch_trade(node, &path, identity).await {
                Ok(TradeLookup::Final(receipt)) if self.is_retained(&receipt.trade) => {
                    return Ok(TradeLookup::Final(receipt));
                }
                Ok(TradeLookup::Final(receipt)) => lock_results().insert_receipt(node, receipt),
                Ok(TradeLookup::Pending) => return Err(NodeError::Pending),
                Ok(TradeLookup::Unknown) => {}
                Err(error) if error.is_pruned() && !self.list_archives().is_empty() => {}
                Err(error) => return Err(error),
            }
            // An archive may have been added since the latest known epoch.
            self.fetch_epochs(node).await?;
            Err(NodeError::NoCurrentTrade)
        };
        match self.query_read_nodes(query_current).await {
            (_, Err(NodeError::Pending)) => return Ok(TradeLookup::Pending),
            (_, Err(NodeError::NoCurrentTrade)) => {}
            answer => return convert_answer(&path, answer),
        }

        // One of f + 1 results is an honest validator's, which is the latest.
        let fault_threshold = self.chain().fault_threshold();
        if lock_results().validators.len() <= fault_threshold {
            let query_archive = async |node| {
                if let TradeLookup::Final(receipt) = self.fetch_trade(node, &path, identity).await?
                {
                    lock_results().insert_receipt(node, receipt);
                }
                Ok(())
            };
            if let Some(answer) = self.query_archives(deadline, query_archive).await {
                convert_answer(&path, answer)?;
            }
        }
        Ok(lock_results().latest.take().map_or(TradeLookup::Unknown, TradeLookup::Final))
    }

    /// Returns the answer of one node.
    async fn fetch_trade(
        &self,
        node: NodeId,
        path: &str,
        identity: &TradeIdentity,
    ) -> Result<TradeLookup, NodeError> {
        let token = self.create_token();
        let receipt = match self.transport().get_json(node, path, token.as_ref()).await {
            Ok(TradeResponse { receipt: Some(receipt), .. }) => receipt,
            Ok(_) => return Ok(TradeLookup::Pending),
            Err(NodeError::Refused(error)) if error.code == ErrorCode::UnknownTrade => {
                return Ok(TradeLookup::Unknown);
            }
            Err(error) => return Err(error),
        };
        receipt.verify(&self.chain())?;
        ProofError::check_field("the identity", &receipt.trade.to_identity(), identity)?;
        ProofError::check_field("the finality of result", receipt.result.is_final(), true)?;
        self.observe_header(receipt.finality_proof.header());
        Ok(TradeLookup::Final(Box::new(receipt)))
    }

    /// Returns whether the ledger retains the result of `trade` until a new token expires. That
    /// time is ahead of the chain's, or else honest nodes refuse this client's tokens.
    fn is_retained(&self, trade: &Trade) -> bool {
        let gate_closure = Duration::from_mins(self.chain().parameters().gate_closure_min.into());
        let end = trade.delivery_start.0.saturating_add(QuarterHour::RESULT_RETENTION);
        self.get_token_expiry() + gate_closure < QuarterHour(end).start()
    }

    fn list_archives(&self) -> Vec<NodeId> {
        self.transport().list_nodes(&[Role::Archive], 0)
    }

    /// Waits for every archive's answer or failure. If all fail, repeats `query` until one succeeds
    /// or `deadline` passes, and returns that answer.
    async fn query_archives<F: Future<Output = Result<(), NodeError>>>(
        &self,
        deadline: Instant,
        query: impl Fn(NodeId) -> F,
    ) -> Option<Answer<()>> {
        let request_timeout = REQUEST_TIMEOUT.min(self.read_timeout());
        let archives = self.list_archives().into_iter();
        let results = join_all(archives.map(|node| timeout(request_timeout, query(node)))).await;
        if results.is_empty() || results.iter().any(|result| matches!(result, Ok(Ok(())))) {
            return None;
        }
        let total_timeout = deadline.saturating_duration_since(Instant::now());
        Some(self.query_roles(&[Role::Archive], 0, total_timeout, query).await)
    }
}

#[cfg(test)]
mod tests;
