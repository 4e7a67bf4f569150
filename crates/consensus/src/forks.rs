//! Spreads the proof that the epoch has forked, which halts every node of both branches.
//!
//! No node can tell which branch is right, so the operators select one with a restore. A halted node
//! still follows the proof that ends its epoch. Otherwise retired keys could halt a node that lags.

use std::sync::Arc;
use std::time::Duration;

use hinterland_types::{Epoch, ForkProof};

use crate::context::{Context, Ticker};
use crate::{Action, Message};

/// A peer drops the proof while it is in another epoch, or penalizes the sender.
const RESEND_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ForkAnnouncer {
    stored_epoch: Option<Epoch>,
    resend: Ticker,
}

impl ForkAnnouncer {
    pub fn announce_proof(&mut self, context: &mut Context, proof: &Arc<ForkProof>) {
        let epoch = context.chain.epoch();
        if self.stored_epoch.replace(epoch) != Some(epoch) {
            tracing::error!(
                %epoch, block = ?proof.find_excluded_block(),
                "a verified proof contradicts the final block, so the chain has forked; the node halts \
                 until the network is restored"
            );
            context.emit(Action::StoreForkProof(proof.clone()));
        }
        if self.resend.poll_tick(context, RESEND_INTERVAL) {
            context.broadcast(Message::ForkProof(proof.clone()));
        }
    }
}
