//! Lookup of the latest trade with an identity.
//!
//! A receipt proves a result, but not that it is the latest: an identity can be reused once the
//! ledger no longer retains its result. Only a retained result is therefore accepted from one node.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hinterland_api_types::{ErrorCode, TradeQuery, TradeResponse};
use hinterland_client_core::quorum::{Quorum, QuorumRead};
use hinterland_types::{
    Cancellation, Confirmation, Height, Name, NodeId, ProofError, QuarterHour, Receipt, Role,
    Timestamp, Trade, TradeIdentity,
};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::search::ResultScope;
use super::{ChainReader, ResultSearch, check_min_height, convert_answer};
use crate::ReadError;
use crate::failover::{Answer, HEDGE_DELAY, REQUEST_TIMEOUT};
use crate::transport::NodeError;

const RESULT_RETENTION: Duration =
    Duration::from_millis(QuarterHour::RESULT_RETENTION as u64 * QuarterHour::LENGTH_MS);

/// The state of the latest trade with an identity. Only `Final` and `Cancelled` have a proof.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TradeLookup {
    /// Unproven: neither f + 1 validators nor any archive knows the trade. Without archives, those
    /// validators have searched all blocks. [`ChainReader::find_settled_trade`] proves an absence.
    Unknown,
    /// f + 1 validators report a pending confirmation.
    Pending,
    /// If the trade has settled, it is proven not to be cancelled.
    Final(Box<Receipt>),
    /// The trade has settled, as the receipt proves, and the operators have reversed it.
    Cancelled(Box<Receipt>, Box<Cancellation>),
}

impl TradeLookup {
    pub fn is_proven(&self) -> bool {
        matches!(self, Self::Final(_) | Self::Cancelled(..))
    }

    pub fn into_receipt(self) -> Option<Receipt> {
        match self {
            Self::Final(receipt) | Self::Cancelled(receipt, _) => Some(*receipt),
            Self::Pending | Self::Unknown => None,
        }
    }
}

/// The verified results that may be past their retention.
#[derive(Default)]
struct OldResults {
    latest: Option<Box<Receipt>>,
    /// The nodes that have returned such a result.
    nodes: BTreeSet<NodeId>,
}

impl OldResults {
    fn insert_receipt(&mut self, node: NodeId, receipt: Box<Receipt>) {
        self.nodes.insert(node);
        let get_position = |receipt: &Receipt| (receipt.height, receipt.leaf_index);
        if self.latest.as_ref().is_none_or(|latest| get_position(latest) < get_position(&receipt)) {
            self.latest = Some(receipt);
        }
    }

    fn has_quorum(&self, quorum: Quorum) -> bool {
        QuorumRead::from_answers(quorum, self.nodes.iter().map(|&node| (node, ()))).is_complete()
    }

    fn take_lookup(&mut self) -> TradeLookup {
        self.latest.take().map_or(TradeLookup::Unknown, TradeLookup::Final)
    }
}

fn format_trade_path(identity: &TradeIdentity, min_height: Height) -> String {
    let TradeIdentity { buyer, seller, trade_id } = identity;
    // A proxy may merge the slashes of a path, and remove its dot segments.
    let needs_query = trade_id.as_str().contains('/') || matches!(trade_id.as_str(), "." | "..");
    let (before, after) = if needs_query { ("?trade_id=", '&') } else { ("/", '?') };
    let trade_id = utf8_percent_encode(trade_id.as_str(), NON_ALPHANUMERIC);
    format!("/v1/trades/{buyer}/{seller}{before}{trade_id}{after}min_height={min_height}")
}

impl ChainReader {
    /// Fails if an archive that does not answer may be the only node that knows the latest trade, or
    /// if there is no archive and the search of the blocks exceeds `read_timeout`.
    pub async fn find_trade(&self, identity: &TradeIdentity) -> Result<TradeLookup, ReadError> {
        self.find_trade_in(identity, ResultScope::BothParties).await
    }

    /// Like [`Self::find_trade`], but it may omit an old trade that only the other party has confirmed and
    /// withdrawn. A party's lookup then needs no more than one archive.
    pub async fn find_own_trade(&self, identity: &TradeIdentity) -> Result<TradeLookup, ReadError> {
        self.find_trade_in(identity, ResultScope::OwnFeed).await
    }

    async fn find_trade_in(
        &self,
        identity: &TradeIdentity,
        scope: ResultScope,
    ) -> Result<TradeLookup, ReadError> {
        match self.find_latest_result(identity, scope).await? {
            TradeLookup::Final(receipt) => Ok(match self.find_cancellation(&receipt).await? {
                Some(cancellation) => TradeLookup::Cancelled(receipt, cancellation.into()),
                None => TradeLookup::Final(receipt),
            }),
            lookup => Ok(lookup),
        }
    }

    /// Returns `Final` for a cancelled trade too.
    async fn find_latest_result(
        &self,
        identity: &TradeIdentity,
        scope: ResultScope,
    ) -> Result<TradeLookup, ReadError> {
        let min_height = self.refresh_height().await;
        // A retained result is the latest at any height. Its cancellation needs the current one.
        if !self.has_min_height()
            && let Ok(TradeLookup::Final(receipt)) =
                self.query_trade(identity, scope, min_height).await
            && self.is_retained(&receipt.trade)
        {
            return Ok(TradeLookup::Final(receipt));
        }
        self.query_trade(identity, scope, self.select_min_height().await?).await
    }

    /// Asks only the archives, for terms whose result the ledger no longer retained at `min_height`.
    /// A result of `terms` needs no other archive, because the same terms become final only once.
    pub(crate) async fn find_archived_trade(
        &self,
        terms: &Trade,
        min_height: Height,
    ) -> Option<TradeLookup> {
        let identity = &terms.to_identity();
        let (old_results, is_pending) = (Mutex::new(OldResults::default()), AtomicBool::new(false));
        let lock_results = || old_results.lock().expect("no holder of the results panics");
        let query_archive = async |node| {
            match self.fetch_trade(node, identity, min_height).await?.map(|found| found.receipt) {
                Some(Some(receipt)) => lock_results().insert_receipt(node, receipt.into()),
                Some(None) => is_pending.store(true, Ordering::Relaxed),
                None => {}
            }
            Ok(())
        };
        let has_result = || lock_results().latest.as_ref().is_some_and(|r| r.trade == *terms);
        let deadline = Instant::now() + self.get_status_timeout();
        let query = self.query_archives(deadline, query_archive, has_result);
        let has_failed =
            timeout_at(deadline, query).await.map_or(true, |failure| failure.is_some());
        if has_failed || self.list_archives().is_empty() {
            return None;
        }
        let is_hidden = is_pending.load(Ordering::Relaxed) && !has_result();
        Some(if is_hidden { TradeLookup::Pending } else { lock_results().take_lookup() })
    }

    /// Returns the terms of the pending confirmation of `identity` if `signer` has signed it. The
    /// answer has no proof, and is that of f + 1 validators. Without a quorum the terms may be old,
    /// which suffices for a withdrawal, because the ledger checks them.
    pub async fn find_pending_terms(
        &self,
        signer: Name,
        identity: &TradeIdentity,
    ) -> Result<Option<Trade>, ReadError> {
        let min_height = self.refresh_height().await;
        if !self.has_min_height()
            && let Some(pending) = self.query_pending(Some(signer), identity, min_height).await?
        {
            return Ok(Some(pending.trade));
        }
        let pending = self.query_pending(Some(signer), identity, self.select_min_height().await?);
        Ok(pending.await?.map(|pending| pending.trade))
    }

    /// Returns either party's pending confirmation of `identity`, on the word of f + 1 validators.
    pub async fn find_pending_confirmation(
        &self,
        identity: &TradeIdentity,
    ) -> Result<Option<Confirmation>, ReadError> {
        let pending = self.query_pending(None, identity, self.select_min_height().await?).await;
        self.0.has_unproven_height.store(true, Ordering::Relaxed);
        pending
    }

    /// Returns whether `trade` has a final result that the ledger retains. That needs no archive.
    pub(super) async fn has_retained_result(&self, trade: &Trade) -> Result<bool, ReadError> {
        let (identity, min_height) = (&trade.to_identity(), self.select_min_height().await?);
        let query = async |node| {
            let receipt =
                self.fetch_trade(node, identity, min_height).await?.and_then(|r| r.receipt);
            receipt.filter(|receipt| receipt.trade == *trade).ok_or(NodeError::NoCurrentTrade)
        };
        match self.query_read_nodes(query).await {
            (_, Err(NodeError::NoCurrentTrade)) => Ok(false),
            answer => {
                convert_answer(&format_trade_path(identity, min_height), answer).map(|_| true)
            }
        }
    }

    async fn query_pending(
        &self,
        signer: Option<Name>,
        identity: &TradeIdentity,
        min_height: Height,
    ) -> Result<Option<Confirmation>, ReadError> {
        let query = async |node| match self.fetch_trade(node, identity, min_height).await {
            Ok(Some(TradeResponse { receipt: None, submitter, trade, .. }))
                if signer.is_none_or(|signer| signer == submitter) =>
            {
                Err(NodeError::Pending(Some(Confirmation { submitter, trade }.into())))
            }
            Err(error) if !error.is_pruned() => Err(error),
            _ => Err(NodeError::NoCurrentTrade),
        };
        match self.query_read_nodes(query).await {
            (_, Err(NodeError::Pending(pending))) => Ok(pending.map(|pending| *pending)),
            (_, Err(NodeError::NoCurrentTrade)) => Ok(None),
            answer => convert_answer(&format_trade_path(identity, min_height), answer),
        }
    }

    async fn query_trade(
        &self,
        identity: &TradeIdentity,
        scope: ResultScope,
        min_height: Height,
    ) -> Result<TradeLookup, ReadError> {
        let path = format_trade_path(identity, min_height);
        let deadline = Instant::now() + self.read_timeout();
        let old_results = Mutex::new(OldResults::default());
        let lock_results = || old_results.lock().expect("no holder of the results panics");

        let query_current = async |node| {
            match self.fetch_trade(node, identity, min_height).await {
                Ok(Some(TradeResponse { receipt: Some(receipt), .. })) => {
                    if self.is_retained(&receipt.trade) {
                        return Ok(TradeLookup::Final(receipt.into()));
                    }
                    lock_results().insert_receipt(node, receipt.into());
                }
                Ok(Some(_)) => return Err(NodeError::Pending(None)),
                Ok(None) => {}
                Err(error) if error.is_pruned() && !self.list_archives().is_empty() => {}
                Err(error) => return Err(error),
            }
            // An archive may have been added since the latest known epoch.
            self.fetch_epochs(node).await?;
            Err(NodeError::NoCurrentTrade)
        };
        match self.query_read_nodes(query_current).await {
            (_, Err(NodeError::Pending(_))) => {
                self.0.has_unproven_height.store(true, Ordering::Relaxed);
                return Ok(TradeLookup::Pending);
            }
            (_, Err(NodeError::NoCurrentTrade)) => {}
            answer => return convert_answer(&path, answer),
        }

        // One of f + 1 results is an honest validator's, which is the latest.
        if lock_results().has_quorum(Quorum::with_honest_validator(&self.chain())) {
            return Ok(lock_results().take_lookup());
        }
        let query_archive = async |node| {
            let response = self.fetch_trade(node, identity, min_height).await?;
            if let Some(receipt) = response.and_then(|response| response.receipt) {
                lock_results().insert_receipt(node, receipt.into());
            }
            Ok(())
        };
        let has_result =
            || lock_results().latest.as_ref().is_some_and(|r| self.is_retained(&r.trade));
        // A result needs no further archive if no later block has another.
        let search_later_result = async || {
            let known = lock_results().latest.clone();
            self.search_latest_result(identity, scope, known, min_height, deadline).await
        };
        if self.list_archives().is_empty() {
            return search_later_result().await;
        }
        let replace_archive = async {
            sleep(HEDGE_DELAY).await;
            while lock_results().latest.is_none() {
                sleep(HEDGE_DELAY).await;
            }
            search_later_result().await
        };
        tokio::select! {
            Ok(lookup) = replace_archive => Ok(lookup),
            answer = self.query_archives(deadline, query_archive, has_result) => {
                answer.map_or(Ok(()), |answer| convert_answer(&path, answer))?;
                Ok(lock_results().take_lookup())
            }
        }
    }

    /// Searches the blocks up to `last_height` that can have a later result than `known`.
    async fn search_latest_result(
        &self,
        identity: &TradeIdentity,
        scope: ResultScope,
        known: Option<Box<Receipt>>,
        last_height: Height,
        deadline: Instant,
    ) -> Result<TradeLookup, ReadError> {
        let (chain, now) = (self.chain(), self.get_token_expiry());
        let first_height = match &known {
            // A slot has at most one block, and an identity is reused only after the retention.
            Some(receipt) => {
                let free_slot = chain.get_slot_at(self.get_retention_end(&receipt.trade));
                let slot_count = chain.get_slot_at(now).0.saturating_sub(free_slot.0);
                last_height.0.saturating_sub(slot_count).max(receipt.height.0 + 1)
            }
            // No gate closes before the genesis, so no result has been dropped yet.
            None if now < chain.genesis().genesis_time_ms + RESULT_RETENTION => {
                return Ok(TradeLookup::Unknown);
            }
            None => 1,
        };
        let TradeIdentity { buyer, seller, trade_id } = identity.clone();
        let queries = [TradeQuery { buyer, seller, trade_id, delivery_start: None }];
        let search =
            ResultSearch::new(self, &queries, first_height..last_height.0 + 1).with_scope(scope);
        let Ok(status) = timeout_at(deadline, search.run_to_completion()).await else {
            let error = NodeError::IncompleteSearch(Height(search.get_confirmed_height()));
            let answer = (NodeId::new(Role::Validator, 0), Err(error));
            return convert_answer(&format_trade_path(identity, last_height), answer);
        };
        status?;
        let later =
            search.list_results().pop().flatten().map(|result| result.create_receipt().into());
        Ok(later.or(known).map_or(TradeLookup::Unknown, TradeLookup::Final))
    }

    /// Returns the answer of one node, with a verified receipt, or `None` for an unknown trade.
    pub(super) async fn fetch_trade(
        &self,
        node: NodeId,
        identity: &TradeIdentity,
        min_height: Height,
    ) -> Result<Option<TradeResponse>, NodeError> {
        let token = self.create_token();
        let path = format_trade_path(identity, min_height);
        let response: TradeResponse =
            match self.transport().get_json(node, &path, token.as_ref()).await {
                Err(NodeError::Refused(error)) if error.code == ErrorCode::UnknownTrade => {
                    return Ok(None);
                }
                result => result?,
            };
        let trade = response.receipt.as_ref().map_or(&response.trade, |receipt| &receipt.trade);
        ProofError::check_field("the identity", &trade.to_identity(), identity)?;
        check_min_height(response.height, min_height)?;
        if let Some(receipt) = &response.receipt {
            receipt.verify(&self.chain())?;
            ProofError::check_field("the finality of result", receipt.result.is_final(), true)?;
            self.observe_header(receipt.finality_proof.header());
        }
        Ok(Some(response))
    }

    /// Returns whether the ledger retains the result of `trade` until a new token expires. That
    /// time is ahead of the chain's, or else honest nodes refuse this client's tokens.
    fn is_retained(&self, trade: &Trade) -> bool {
        self.is_retained_at(trade, self.get_token_expiry())
    }

    /// Returns whether a result of `trade` is certain to be retained at the chain's time `timestamp`.
    pub fn is_retained_at(&self, trade: &Trade, timestamp: Timestamp) -> bool {
        timestamp < self.get_retention_end(trade)
    }

    fn get_retention_end(&self, trade: &Trade) -> Timestamp {
        let gate_closure_ms = u64::from(self.chain().parameters().gate_closure_min) * 60_000;
        let end = trade.delivery_start.start() + RESULT_RETENTION;
        Timestamp(end.0.saturating_sub(gate_closure_ms))
    }

    pub(crate) fn list_archives(&self) -> Vec<NodeId> {
        self.transport().list_nodes(&[Role::Archive], 0)
    }

    /// Repeats `query` until every archive has answered, or `has_result` holds. Any number of
    /// archives may be faulty, so the absence of a later result needs all. Returns a failure if
    /// `deadline` passes.
    async fn query_archives<F: Future<Output = Result<(), NodeError>>>(
        &self,
        deadline: Instant,
        query: impl Fn(NodeId) -> F,
        has_result: impl Fn() -> bool,
    ) -> Option<Answer<()>> {
        let mut answered = BTreeSet::new();
        loop {
            let mut archives = self.list_archives();
            archives.retain(|node| !answered.contains(node));
            let request_timeout = REQUEST_TIMEOUT.min(self.read_timeout());
            let query = &query;
            let request = |node| async move { (node, timeout(request_timeout, query(node)).await) };
            let mut requests = FuturesUnordered::from_iter(archives.into_iter().map(request));
            let mut failure = None;
            while !has_result()
                && let Some((node, result)) = requests.next().await
            {
                match result.unwrap_or(Err(NodeError::Timeout)) {
                    Ok(()) => _ = answered.insert(node),
                    Err(error) => failure = Some((node, Err(NodeError::Unconfirmed(error.into())))),
                }
            }
            if failure.is_none() || has_result() {
                return None;
            }
            if Instant::now() >= deadline {
                return failure;
            }
            sleep(HEDGE_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests;
