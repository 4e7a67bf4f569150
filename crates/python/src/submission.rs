//! The outcomes of the trades of one call.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hinterland_client::{Client, Resolution, Updates};
use hinterland_types::{Directory, Intent, Outcome, Trade};
use pyo3::prelude::*;
use pyo3::types::PyString;
use tokio::sync::{Notify, mpsc};

use crate::failure::{Exception, Failure};
use crate::notifier::lock_mutex;
use crate::reply::{ProvenResult, Reply};
use crate::session::{Session, convert_submit_error};
use crate::trades::{check_trades, find_first_indexes};

/// The limit on the read of the open items after a wait.
const OPEN_ITEMS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
enum TradeState {
    Unknown,
    Pending,
    Superseded,
    Resolved(Resolution),
}

impl TradeState {
    fn format_outcome(&self) -> String {
        match self {
            Self::Unknown => "unknown".to_owned(),
            Self::Pending => "pending".to_owned(),
            Self::Superseded => "superseded".to_owned(),
            Self::Resolved(resolution) if resolution.is_cancelled() => "cancelled".to_owned(),
            Self::Resolved(resolution) => resolution.outcome().to_string(),
        }
    }
}

#[derive(Default)]
struct State {
    /// For each trade of the call, the index of its first occurrence, which has its state.
    first_indexes: Vec<usize>,
    trades: Vec<TradeState>,
    unknown_count: usize,
    pending_count: usize,
    /// Why the client reports no further outcome.
    stop_cause: Option<Failure>,
}

impl State {
    fn set_trade_state(&mut self, tag: u64, state: TradeState) {
        let is_pending = matches!(state, TradeState::Pending);
        let current = &mut self.trades[tag as usize];
        match current {
            TradeState::Unknown => self.unknown_count -= 1,
            TradeState::Pending => self.pending_count -= 1,
            TradeState::Superseded | TradeState::Resolved(_) => return,
        }
        *current = state;
        self.pending_count += usize::from(is_pending);
    }

    fn apply_updates(&mut self, updates: Updates) {
        for tag in updates.pending_tags {
            self.set_trade_state(tag, TradeState::Pending);
        }
        for tag in updates.superseded_tags {
            self.set_trade_state(tag, TradeState::Superseded);
        }
        for (tag, resolution) in updates.resolutions {
            let is_superseded = resolution.is_superseded();
            let state = if is_superseded {
                TradeState::Superseded
            } else {
                TradeState::Resolved(resolution)
            };
            self.set_trade_state(tag, state);
        }
    }

    /// A rotation cancels the pending confirmations, and a restore may have removed them.
    fn record_stop(&mut self, cause: Failure) {
        let pending = self.trades.iter_mut().filter(|state| matches!(state, TradeState::Pending));
        pending.for_each(|state| *state = TradeState::Unknown);
        self.unknown_count += std::mem::take(&mut self.pending_count);
        self.stop_cause = Some(cause);
    }

    fn has_outcomes(&self, until_resolved: bool) -> bool {
        self.unknown_count == 0 && !(until_resolved && self.pending_count > 0)
    }

    fn has_open_item(&self) -> bool {
        self.trades.iter().any(|state| match state {
            TradeState::Resolved(resolution) => resolution.outcome() == Outcome::Mismatch,
            state => matches!(state, TradeState::Pending),
        })
    }
}

#[pyclass(frozen, module = "hinterland._native")]
#[derive(Clone, Default)]
pub struct Submission {
    state: Arc<Mutex<State>>,
    changes: Arc<Notify>,
}

#[pymethods]
impl Submission {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    /// Returns the outcome of each trade, the indexes of those with a final result, and the results.
    fn list_outcomes<'py>(
        &self,
        py: Python<'py>,
    ) -> (Vec<Bound<'py, PyString>>, Vec<usize>, Vec<ProvenResult>) {
        let state = self.lock_state();
        let (mut outcomes, mut indexes, mut results) = (Vec::new(), Vec::new(), Vec::new());
        for (index, &first_index) in state.first_indexes.iter().enumerate() {
            let trade = &state.trades[first_index];
            outcomes.push(trade.format_outcome());
            if let TradeState::Resolved(Resolution::Final(result)) = trade {
                indexes.push(index);
                results.push(result.clone().into());
            }
        }
        drop(state);
        (outcomes.iter().map(|outcome| PyString::intern(py, outcome)).collect(), indexes, results)
    }

    /// Returns whether no trade is `unknown`, nor with `until_resolved` `pending`.
    fn has_outcomes(&self, until_resolved: bool) -> bool {
        self.lock_state().has_outcomes(until_resolved)
    }

    /// Returns whether a thread holds the lock. In a forked child, it never releases it.
    fn is_locked(&self) -> bool {
        self.state.try_lock().is_err()
    }
}

impl Submission {
    /// Queues all `trades` or none, even if the future is dropped.
    pub async fn queue_trades(
        &self,
        session: &Session,
        trades: Vec<Trade>,
        intent: Intent,
        called_at: Instant,
    ) -> Result<(), Failure> {
        let first_indexes = find_first_indexes(&trades, intent)?;
        let client = session.connect_client().await?;
        let check = |directory: &Directory| check_trades(directory, session.get_name(), &trades);
        if check(&client.reader().get_directory()).is_err() {
            client.reader().check_directory(check).await??;
        }
        let (sender, updates) = mpsc::unbounded_channel();
        let submitter = client.create_bulk_submitter(sender).with_intent(intent).with_superseding();
        let submitter = submitter.with_call_time(called_at);
        let mut state =
            State { trades: vec![TradeState::Unknown; trades.len()], ..State::default() };
        for (index, trade) in trades.into_iter().enumerate() {
            if first_indexes[index] == index {
                // Once the client has stopped, `record_updates` reports that to the queued trades.
                match submitter.submit(trade, index as u64) {
                    Err(error) if index == 0 => return Err(convert_submit_error(client, error)),
                    _ => state.unknown_count += 1,
                }
            }
        }
        *self.lock_state() = State { first_indexes, ..state };
        tokio::spawn(self.clone().record_updates(client.clone(), updates));
        Ok(())
    }

    async fn record_updates(self, client: Client, mut receiver: mpsc::UnboundedReceiver<Updates>) {
        // The channel closes when the client has resolved or dropped every trade.
        while let Some(updates) = receiver.recv().await {
            self.lock_state().apply_updates(updates);
            self.changes.notify_waiters();
        }
        if !self.has_outcomes(true) {
            let cause = convert_submit_error(&client, client.wait_until_stopped().await);
            self.lock_state().record_stop(cause);
            self.changes.notify_waiters();
        }
    }

    /// Replies with the failure that explains an `unknown` outcome, and after `until_resolved`
    /// with the signer's open items, if a trade can have one.
    pub async fn wait_for_outcomes(
        &self,
        session: &Session,
        until_resolved: bool,
        timeout: Duration,
    ) -> Result<Reply, Failure> {
        let started_at = Instant::now();
        let _ = tokio::time::timeout(timeout, self.wait_for_end(until_resolved)).await;
        let (mut failure, has_unknown, has_open_item) = {
            let state = self.lock_state();
            (state.stop_cause.clone(), state.unknown_count > 0, state.has_open_item())
        };
        let mut open_items = Vec::new();
        if failure.is_none() && until_resolved && has_open_item && !timeout.is_zero() {
            let read = session.connect_client().await?.list_open_items();
            match tokio::time::timeout(timeout.min(OPEN_ITEMS_TIMEOUT), read).await {
                Ok(Ok(items)) => open_items = items,
                Ok(Err(error)) => failure = Some(error.into()),
                Err(_) => {
                    let message = "the read of the open items timed out";
                    failure = Some(Failure::new(Exception::Unavailable, message));
                }
            }
        }
        let node_errors = session.node_errors.list_errors_since(started_at);
        if failure.is_none() && has_unknown && !node_errors.is_empty() {
            let message = "requests to nodes have failed";
            failure =
                Some(Failure { node_errors, ..Failure::new(Exception::Unavailable, message) });
        }
        Ok(Reply::new((failure, open_items)))
    }

    async fn wait_for_end(&self, until_resolved: bool) {
        loop {
            let change = self.changes.notified();
            if self.has_outcomes(until_resolved) || self.lock_state().stop_cause.is_some() {
                return;
            }
            change.await;
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        lock_mutex(&self.state)
    }
}
