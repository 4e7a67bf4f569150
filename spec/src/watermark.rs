//! The model of the two parallel syncs of one validator's votes, which are numbered from 1.

use borsh::BorshSerialize;
use derive_more::Display;

use crate::Mutation::*;
use crate::search::Model;
use crate::{Config, Violation};

#[derive(Debug, Default, Clone, Copy, BorshSerialize)]
struct Slot {
    /// A vote that the log held durably before this write.
    durable_vote: u8,
    latest_vote: u8,
}

#[derive(Debug, Clone, Copy, BorshSerialize)]
struct PendingVote {
    slot: Slot,
    is_in_log: bool,
    is_in_watermark: bool,
}

#[derive(Debug, Clone, BorshSerialize)]
pub struct WatermarkState {
    logged_vote: u8,
    /// The newest intact slot. A torn write destroys only the other one.
    slot: Option<Slot>,
    pending_vote: Option<PendingVote>,
    sent_vote: u8,
    /// The validator then recovers from others, which the other models cover.
    is_rolled_back: bool,
    violation: Option<Violation>,
}

#[derive(Debug, Display, Clone, Copy)]
pub enum WatermarkStep {
    #[display("the validator writes its next vote to the log and to the watermark")]
    Write,
    #[display("the log is synced")]
    SyncLog,
    #[display("the watermark is synced")]
    SyncWatermark,
    #[display("the vote leaves")]
    Send,
    #[display("a power loss tears the unsynced writes, and the validator starts")]
    LosePower,
    #[display("the log returns to vote {_0}, and the validator starts")]
    RollBack(u8),
}

impl WatermarkState {
    fn restart_validator(&mut self, config: &Config) {
        let is_torn = self.pending_vote.take().is_some_and(|vote| !vote.is_in_watermark);
        if is_torn && config.has_mutation(OverwriteNewestSlot) {
            self.slot = None;
        }
        let Some(slot) = self.slot.filter(|slot| slot.durable_vote <= self.logged_vote) else {
            self.is_rolled_back = true;
            return;
        };
        if !config.has_mutation(SkipRecordAdoption) {
            self.logged_vote = self.logged_vote.max(slot.latest_vote);
        }
        if self.logged_vote < self.sent_vote {
            self.violation = Some(Violation::ForgottenVote);
        }
    }
}

impl Model for WatermarkState {
    type Step = WatermarkStep;

    fn new(_config: &Config) -> Self {
        Self {
            logged_vote: 0,
            slot: Some(Slot::default()),
            pending_vote: None,
            sent_vote: 0,
            is_rolled_back: false,
            violation: None,
        }
    }

    fn list_steps(&self, config: &Config) -> Vec<WatermarkStep> {
        if self.is_rolled_back {
            return Vec::new();
        }
        let mut steps = vec![WatermarkStep::LosePower];
        steps.extend((0..self.logged_vote).map(WatermarkStep::RollBack));
        match self.pending_vote {
            None if self.logged_vote < config.round_count => steps.push(WatermarkStep::Write),
            None => {}
            Some(PendingVote { is_in_log, is_in_watermark, .. }) => {
                steps.extend([WatermarkStep::SyncLog, WatermarkStep::SyncWatermark]);
                if is_in_log && (is_in_watermark || config.has_mutation(SkipWatermarkSync)) {
                    steps.push(WatermarkStep::Send);
                }
            }
        }
        steps
    }

    fn apply_step(&mut self, config: &Config, step: WatermarkStep) {
        match (step, &mut self.pending_vote) {
            (WatermarkStep::Write, pending_vote) => {
                let latest_vote = self.logged_vote + 1;
                let durable_vote =
                    self.logged_vote + u8::from(config.has_mutation(MarkUnsyncedVote));
                let slot = Slot { durable_vote, latest_vote };
                *pending_vote =
                    Some(PendingVote { slot, is_in_log: false, is_in_watermark: false });
            }
            (WatermarkStep::SyncLog, Some(vote)) => {
                (self.logged_vote, vote.is_in_log) = (vote.slot.latest_vote, true);
            }
            (WatermarkStep::SyncWatermark, Some(vote)) => {
                (self.slot, vote.is_in_watermark) = (Some(vote.slot), true);
            }
            (WatermarkStep::Send, Some(vote)) => {
                (self.sent_vote, self.pending_vote) = (vote.slot.latest_vote, None);
            }
            (WatermarkStep::LosePower, _) => {
                self.restart_validator(config);
                if self.is_rolled_back {
                    self.violation = Some(Violation::FalseRollback);
                }
            }
            (WatermarkStep::RollBack(vote), _) => {
                self.logged_vote = vote;
                self.restart_validator(config);
            }
            (_, None) => unreachable!("the step needs a pending vote"),
        }
    }

    fn sort_validators(&mut self) {}

    fn get_violation(&self) -> Option<Violation> {
        self.violation
    }
}
