//! Submits each trade at its scheduled time. It runs on its own thread, because the timers of the
//! async runtime have a resolution of 1 ms and share their threads with proof verification.

use std::thread;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use hinterland_client::{BulkSubmitter, SubmitError};
use hinterland_types::{Name, Trade};
use tokio::sync::mpsc::UnboundedSender;

use crate::ScheduledTrade;
use crate::workload::Schedule;

const MAX_GROUP_SIZE: usize = 256;
/// The longest sleep, which bounds the time that the pacer takes to notice the end of a run.
const MAX_SLEEP: Duration = Duration::from_millis(50);
const QUEUE_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// Returns the sequence number of the row and the signer index of the confirmation with `tag`.
pub(crate) fn decode_tag(tag: u64) -> (u64, usize) {
    (tag / 2, (tag % 2) as usize)
}

fn encode_tag(sequence: u64, signer_index: usize) -> u64 {
    sequence * 2 + signer_index as u64
}

pub(crate) struct Pacer {
    pub start: Instant,
    pub submitters: HashMap<Name, BulkSubmitter>,
    /// The participant that confirms both sides of every trade.
    pub agent: Option<Name>,
    /// Whether only the buyer confirms.
    pub is_one_sided: bool,
    /// Gets every row before it is submitted. Closing the channel stops the pacer.
    pub row_sender: UnboundedSender<Vec<ScheduledTrade>>,
}

impl Pacer {
    /// Submits `schedule`. Returns the rows that did not reach `row_sender`.
    pub fn submit_schedule(&self, schedule: Schedule) -> Schedule {
        let mut schedule = schedule.peekable();
        let mut sequence = 0;
        while let Some(offset) = schedule.peek().map(|row| row.offset) {
            let rows = std::iter::from_fn(|| schedule.next_if(|row| row.offset == offset));
            let group: Vec<_> = rows.take(MAX_GROUP_SIZE).collect();
            let tracked_rows = group.clone();
            self.sleep_until(self.start + offset);
            if self.row_sender.send(tracked_rows).is_err() {
                return Box::new(group.into_iter().chain(schedule));
            }
            for ScheduledTrade { trade, .. } in group {
                let parties = &[trade.buyer, trade.seller][..if self.is_one_sided { 1 } else { 2 }];
                let signers = if self.agent.is_some() { self.agent.as_slice() } else { parties };
                for (signer_index, &signer) in signers.iter().enumerate() {
                    self.submit_confirmation(signer, &trade, encode_tag(sequence, signer_index));
                }
                sequence += 1;
            }
        }
        Box::new(schedule)
    }

    fn sleep_until(&self, time: Instant) {
        while let Some(remaining) = time.checked_duration_since(Instant::now())
            && !self.row_sender.is_closed()
        {
            thread::sleep(remaining.min(MAX_SLEEP));
        }
    }

    /// Waits while the client's queue is full. Latency counts from the scheduled time, so it
    /// includes that wait for this trade and for those behind it.
    fn submit_confirmation(&self, signer: Name, trade: &Trade, tag: u64) {
        loop {
            match self.submitters[&signer].submit(trade.clone(), tag) {
                // After a rotation or a restore the trade is reported as missing.
                Ok(()) | Err(SubmitError::KeyRotated { .. } | SubmitError::ChainRestored) => return,
                Err(SubmitError::QueueFull { .. }) if self.row_sender.is_closed() => return,
                Err(SubmitError::QueueFull { .. }) => thread::sleep(QUEUE_RETRY_INTERVAL),
                Err(error) => panic!("the checked trade {trade:?} is invalid: {error}"),
            }
        }
    }
}
