//! Times the stages of a producer's own blocks, from sealing to the finality proof. All readings
//! come from one clock, so they need no synchronisation between nodes.

use std::collections::BTreeMap;
use std::time::SystemTime;

use hinterland_api_types::BlockTiming;
use hinterland_consensus::{Event, ExecutionReport, Message, Task};
use hinterland_types::{BlockHeader, BlockId, Slot};

/// Bounds the memory while builds continue and nothing becomes final.
const MAX_TRACKED_BLOCKS: usize = 64;

pub(crate) fn read_unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

#[derive(Default)]
pub(crate) struct BlockTimer {
    /// When the latest build started. An earlier one runs beside it only once its block is lost.
    sealed_unix_us: u64,
    /// A stage that has not ended has the time 0.
    timings: BTreeMap<(Slot, BlockId), BlockTiming>,
}

impl BlockTimer {
    pub fn record_event(&mut self, event: &Event) {
        match event {
            Event::Executed(ExecutionReport::Built { result: Ok(block), .. })
                if !block.header().is_fallback() =>
            {
                let sealed_unix_us = self.sealed_unix_us;
                let built_unix_us = read_unix_us();
                let timing = BlockTiming { sealed_unix_us, built_unix_us, ..Default::default() };
                self.timings.insert((block.header().slot, block.id()), timing);
                if self.timings.len() > MAX_TRACKED_BLOCKS {
                    self.timings.pop_first();
                }
            }
            Event::MessageReceived { message, .. } => self.record_message(message),
            _ => {}
        }
    }

    /// Records a message that the node has received or, as a standby leader, sent.
    pub fn record_message(&mut self, message: &Message) {
        let (proposed, certified) = match message {
            Message::Proposal(proposal) => {
                (Some(proposal.signed.data.block), proposal.justify.block())
            }
            Message::Progress(progress) => (None, progress.high_qc.block()),
            _ => return,
        };
        if let Some(timing) = self.timings.get_mut(&(certified.slot, certified.id)) {
            record_certificate(timing);
        }
        if let Some(timing) = proposed.and_then(|b| self.timings.get_mut(&(b.slot, b.id))) {
            set_once(&mut timing.proposed_unix_us);
        }
    }

    /// Returns the timing if `task` finalizes a block that an earlier task built.
    pub fn record_task(&mut self, task: &Task) -> Option<BlockTiming> {
        match task {
            Task::Build { template, .. } if template.attempt != BlockHeader::FALLBACK_ATTEMPT => {
                self.sealed_unix_us = read_unix_us();
            }
            Task::Finalize(proof) => {
                let key = (proof.header().slot, proof.header().compute_id());
                let mut timing = self.timings.remove(&key)?;
                // A collector may have withheld the first certificate from this node.
                record_certificate(&mut timing);
                set_once(&mut timing.finalized_unix_us);
                return Some(timing);
            }
            _ => {}
        }
        None
    }
}

/// A block that no proposal has named was proposed ahead, so it has not waited for that.
fn record_certificate(timing: &mut BlockTiming) {
    if timing.proposed_unix_us == 0 {
        timing.proposed_unix_us = timing.built_unix_us;
    }
    set_once(&mut timing.certified_unix_us);
}

fn set_once(unix_us: &mut u64) {
    if *unix_us == 0 {
        *unix_us = read_unix_us();
    }
}
