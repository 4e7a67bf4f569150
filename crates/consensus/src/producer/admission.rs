//! Which of the clients' batches a producer passes to the data path.

use std::sync::Arc;

use hinterland_types::{Batch, SubmissionError};

use crate::context::Context;
use crate::replica::Replica;

pub(crate) fn handle_submission(
    context: &mut Context,
    replica: &Replica,
    batch: Arc<Batch>,
) -> Result<(), SubmissionError> {
    let chain = context.chain;
    let stalled_for = context.now.monotonic.duration_since(replica.progress_at());
    if stalled_for >= context.timing.write_refusal_timeout {
        return Err(SubmissionError::Stalled { duration_ms: stalled_for.as_millis() as u64 });
    }
    // A producer that has finalized the previous epoch does not wait for recovery in this one.
    let is_at_epoch_start = chain.start_proof().is_some()
        && replica.tree().finalized() == chain.start_block()
        && replica.certificates().final_block() == chain.start_block();
    if !is_at_epoch_start && !replica.is_caught_up(chain, context.timing) {
        return Err(SubmissionError::Syncing);
    }
    batch.verify(chain, replica.directory())?;
    // Only a final block makes a batch expire, because this node's clock may be wrong and a client
    // acts on the refusal. The clock limits how far ahead the expiry may be.
    let next_slot = replica.certificates().final_block().slot.next();
    batch.check_expiry(
        chain,
        chain.get_slot_at(context.now.wall).min(batch.expiry_slot()).max(next_slot),
    )?;
    context.data.submit_batch(batch)
}
