//! Finds the results of a revoked agent's submissions in its own feed, which is all that it may read.

use foldhash::HashMap;
use hinterland_client::{ChainReader, FeedError};
use hinterland_types::{BATCH_LIFETIME, Height, Name, Outcome, Slot, Timestamp, Trade};

use super::sequencer::Answer;
use super::submission::{Status, SubmissionId};

/// Returns the answer to each of `submissions`, none of which has a first expiry below `first_expiry`.
pub async fn search_feed(
    reader: &ChainReader,
    signer: Name,
    submissions: &[(SubmissionId, Trade)],
    first_expiry: Slot,
) -> Result<Vec<(SubmissionId, Answer)>, FeedError> {
    reader.synchronize_height().await?;
    let (chain, last_height) = (reader.chain(), reader.get_verified_height());
    // One more lifetime covers the slots that earlier submissions have added to `first_expiry`.
    let margin_ms = 2 * BATCH_LIFETIME.as_millis() as u64;
    let start_time = Timestamp(chain.get_slot_start(first_expiry).0.saturating_sub(margin_ms));
    // A slot has at most one block.
    let last_slot = reader.get_block(last_height).await?.slot;
    let slot_count = last_slot.0.saturating_sub(chain.get_slot_at(start_time).0);
    let admission_height =
        reader.get_directory().find_participant(signer).map(|entry| entry.admission_height);
    let start_height = Height(last_height.0.saturating_sub(slot_count + 1));
    let mut cursor = reader.create_cursor(start_height.max(admission_height.unwrap_or_default()));
    let mut results =
        HashMap::from_iter(submissions.iter().map(|(_, t)| (t, (Status::Unauthorised, None))));
    while cursor.height < last_height {
        for block in reader.read_feed_page_with_receipts(signer, cursor).await? {
            cursor = block.activity.cursor();
            for handle in block.handles {
                let Some(result) = results.get_mut(handle.trade()) else { continue };
                match handle.outcome() {
                    outcome if outcome.is_final() => *result = (outcome.into(), Some(handle)),
                    // The result precedes the submission, and the agent may no longer fetch it.
                    Outcome::Duplicate(_) if result.1.is_none() => result.0 = Status::Unknown,
                    _ => {}
                }
            }
        }
    }
    let create_answer = |(id, trade): &(SubmissionId, Trade)| {
        let (status, result) = results[trade].clone();
        (*id, Answer::FeedResult(status, result))
    };
    Ok(submissions.iter().map(create_answer).collect())
}
