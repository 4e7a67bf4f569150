//! Checks with the network whether a settled trade still stands, before an answer calls it `settled`.

use std::collections::HashMap;

use hinterland_api_types::ErrorCode as NodeErrorCode;
use hinterland_client::{ReadError, ReadErrorKind};
use hinterland_types::{Directory, Height, Name, ResultLocation, Trade};

use super::GatewayState;
use super::error::{ApiResult, ErrorCode};
use crate::mirror::ResultRow;
use crate::outbox::{Status, Submission};

/// The height that cancels a result, or `None` if the nodes do not tell. A result that stands has no entry.
type Cancellations = HashMap<ResultLocation, Option<Height>>;

/// Returns a party of `trade` whose book `member` may read. An agent that both have revoked has none.
fn find_readable_party(directory: &Directory, member: Name, trade: &Trade) -> Option<Name> {
    if trade.has_party(member) {
        return Some(member);
    }
    let is_auditor = directory.find_participant(member).is_none();
    [trade.buyer, trade.seller].into_iter().find(|&party| {
        is_auditor || directory.find_participant(party).is_some_and(|p| p.agents.contains(&member))
    })
}

async fn read_cancellations(
    GatewayState { reader, name, mirror, .. }: &GatewayState,
    settlements: &[(&Trade, ResultLocation)],
) -> anyhow::Result<Cancellations> {
    let list_readable = |directory: &Directory| {
        Vec::from_iter(settlements.iter().filter_map(|&(trade, location)| {
            Some((find_readable_party(directory, *name, trade)?, location))
        }))
    };
    let read_heights = |readable: Vec<(Name, ResultLocation)>| async move {
        let cancellations = reader.find_cancellations(readable).await?.into_values();
        Ok::<_, ReadError>(HashMap::from_iter(cancellations.map(|c| (c.location, Some(c.height)))))
    };
    let readable = list_readable(&reader.get_directory());
    if readable.len() == settlements.len() {
        match read_heights(readable).await {
            Err(error) if error.kind == ReadErrorKind::Refused(NodeErrorCode::Forbidden) => {}
            result => return Ok(result?),
        }
    }
    // A party may have authorised or revoked the agent since the directory was read.
    let directory = reader.refresh_directory().await?;
    let mut heights = read_heights(list_readable(&directory)).await?;
    let unreadable = settlements
        .iter()
        .filter(|(trade, _)| find_readable_party(&directory, *name, trade).is_none());
    let unreadable = Vec::from_iter(unreadable.map(|&(trade, location)| (trade.buyer, location)));
    // This needs no party's book unless some trade has been cancelled since.
    match read_heights(unreadable.clone()).await {
        Err(error) if error.kind == ReadErrorKind::Refused(NodeErrorCode::Forbidden) => {
            // The tables have what the agent has learnt while it was authorised.
            let known = HashMap::<_, _>::from_iter(mirror.list_cancellations().await?);
            heights.extend(
                unreadable.iter().map(|(_, location)| (*location, known.get(location).copied())),
            );
        }
        result => heights.extend(result?),
    }
    Ok(heights)
}

async fn find_cancellations(
    state: &GatewayState,
    settlements: Vec<(&Trade, ResultLocation)>,
) -> ApiResult<Cancellations> {
    // Unboxed, the future of this read would take memory in every waiting request.
    Box::pin(read_cancellations(state, &settlements)).await.map_err(|error| {
        ErrorCode::Unavailable.with_message(format_args!(
            "a trade has settled, and the nodes do not tell whether it is cancelled: {error}"
        ))
    })
}

/// No block above `start_height` was final at the start of the request, so a later result needs no read.
pub async fn mark_cancelled_submissions(
    state: &GatewayState,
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
    let cancellations = find_cancellations(state, settlements).await?;
    for submission in submissions {
        if let Some(height) = find_location(submission).and_then(|key| cancellations.get(&key)) {
            submission.status = if height.is_some() { Status::Cancelled } else { Status::Unknown };
        }
    }
    Ok(())
}

/// The tables may lag behind a cancellation.
pub async fn mark_cancelled_rows(state: &GatewayState, rows: &mut [ResultRow]) -> ApiResult<()> {
    let get_location =
        |row: &ResultRow| ResultLocation { height: row.height, leaf_index: row.leaf_index };
    let settled = rows.iter().filter(|row| row.result == "settled");
    let settlements = Vec::from_iter(settled.map(|row| (&row.trade, get_location(row))));
    let cancellations = find_cancellations(state, settlements).await?;
    for row in rows {
        let cancellation = cancellations.get(&get_location(row)).copied();
        row.cancellation_height = cancellation.flatten();
        if cancellation == Some(None) {
            row.result = Status::Unknown.to_string();
        }
    }
    Ok(())
}
