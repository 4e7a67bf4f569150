//! Checks with the network whether a settled trade still stands, before an answer calls it `settled`.

use std::collections::HashMap;

use hinterland_client::ChainReader;
use hinterland_types::{Cancellation, Height, ResultLocation, Trade};

use super::error::{ApiResult, ErrorCode};
use crate::mirror::ResultRow;
use crate::outbox::{Status, Submission};

async fn find_cancellations(
    reader: &ChainReader,
    settlements: Vec<(&Trade, ResultLocation)>,
) -> ApiResult<HashMap<ResultLocation, Cancellation>> {
    let settlements = Vec::from_iter(
        settlements.into_iter().map(|(trade, location)| (reader.select_party(trade), location)),
    );
    // Unboxed, the future of this read would take memory in every waiting request.
    Box::pin(reader.find_cancellations(settlements)).await.map_err(|error| {
        ErrorCode::Unavailable.with_message(format_args!(
            "a trade has settled, and the nodes do not tell whether it is cancelled: {error}"
        ))
    })
}

/// `start_height` is the verified height at the start of the request. A later result needs no read.
pub async fn mark_cancelled_submissions(
    reader: &ChainReader,
    start_height: Height,
    submissions: &mut [Submission],
) -> ApiResult<()> {
    let find_location = |submission: &Submission| {
        let (height, leaf_index) = (submission.height?, submission.leaf_index?);
        let needs_check = submission.status == Status::Settled && height <= start_height;
        needs_check.then_some(ResultLocation { height, leaf_index })
    };
    let settlements =
        Vec::from_iter(submissions.iter().filter_map(|s| Some((&s.trade, find_location(s)?))));
    let cancellations = find_cancellations(reader, settlements).await?;
    for submission in submissions {
        if find_location(submission).is_some_and(|location| cancellations.contains_key(&location)) {
            submission.status = Status::Cancelled;
        }
    }
    Ok(())
}

/// The tables may lag behind a cancellation.
pub async fn mark_cancelled_rows(reader: &ChainReader, rows: &mut [ResultRow]) -> ApiResult<()> {
    let get_location =
        |row: &ResultRow| ResultLocation { height: row.height, leaf_index: row.leaf_index };
    let settled = rows.iter().filter(|row| row.result == "settled");
    let settlements = Vec::from_iter(settled.map(|row| (&row.trade, get_location(row))));
    let cancellations = find_cancellations(reader, settlements).await?;
    for row in rows {
        row.cancellation_height = cancellations.get(&get_location(row)).map(|found| found.height);
    }
    Ok(())
}
