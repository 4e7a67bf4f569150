//! Passes submissions from the callers' threads to the driver.

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex, MutexGuard};

use hinterland_types::Intent;
use tokio::sync::Notify;

use crate::delivery::{QueuedTrade, TradeStop};
use crate::{ScreeningBacklog, SubmitError};

/// Wakes the driver only when it has something to do.
#[derive(Default)]
pub(crate) struct Inbox {
    state: Mutex<InboxState>,
    notify: Notify,
    pub queued_bytes: Arc<AtomicUsize>,
}

#[derive(Default)]
struct InboxState {
    trades: Vec<QueuedTrade>,
    stops: Vec<TradeStop>,
    wake_threshold: usize,
    screening_backlog: ScreeningBacklog,
    /// Why the driver has stopped.
    stop_cause: Option<SubmitError>,
}

impl Inbox {
    /// Fails if the driver has stopped.
    pub fn push_trade(&self, queued: QueuedTrade) -> Result<(), SubmitError> {
        let mut state = self.lock_state();
        if let Some(cause) = &state.stop_cause {
            return Err(cause.clone());
        }
        let is_withdrawal = queued.intent == Intent::Withdraw;
        state.trades.push(queued);
        // A withdrawal waits for no lookup of ids.
        if state.trades.len() == state.wake_threshold || is_withdrawal {
            drop(state);
            self.notify.notify_one();
        }
        Ok(())
    }

    pub fn push_stop(&self, stop: TradeStop) {
        self.lock_state().stops.push(stop);
        self.notify.notify_one();
    }

    pub fn find_stop_cause(&self) -> Option<SubmitError> {
        self.lock_state().stop_cause.clone()
    }

    /// Exchanges the queued trades for the empty `trades`, whose allocation is reused. Returns the stops,
    /// which apply after those trades.
    pub fn take_trades(&self, trades: &mut Vec<QueuedTrade>) -> Vec<TradeStop> {
        let mut state = self.lock_state();
        std::mem::swap(trades, &mut state.trades);
        std::mem::take(&mut state.stops)
    }

    /// Drops the queued trades. With a `stop_cause`, later ones are refused.
    pub fn close(&self, stop_cause: Option<SubmitError>) {
        *self.lock_state() = InboxState { stop_cause, ..InboxState::default() };
    }

    pub async fn wait_for_trades(&self) {
        self.notify.notified().await;
    }

    pub fn set_wake_threshold(&self, wake_threshold: usize) {
        let mut state = self.lock_state();
        state.wake_threshold = wake_threshold;
        if state.trades.len() >= wake_threshold {
            self.notify.notify_one();
        }
    }

    pub fn set_screening_backlog(&self, backlog: ScreeningBacklog) {
        self.lock_state().screening_backlog = backlog;
    }

    pub fn get_screening_backlog(&self) -> ScreeningBacklog {
        self.lock_state().screening_backlog.clone()
    }

    fn lock_state(&self) -> MutexGuard<'_, InboxState> {
        self.state.lock().expect("no holder of the inbox panics")
    }
}
