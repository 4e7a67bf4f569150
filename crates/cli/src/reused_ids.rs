//! Explains why a trade under a used `trade_id` is not sent.

use hinterland_client::{ResultHandle, ScreeningBacklog};

pub const MAX_EXPLAINED_ROWS: usize = 50;

pub fn print_earlier_result(result: &ResultHandle) {
    eprintln!(
        "trade {} is refused: its trade_id has the result {} at height {}, with delivery_start {}",
        result.trade().to_identity(),
        result.outcome(),
        result.height(),
        result.trade().delivery_start
    );
}

/// Explains the rows, out of `trade_count`, that have no verdict. `unqueued_count` others have not reached the client.
pub fn print_screening_backlog(
    backlog: ScreeningBacklog,
    trade_count: usize,
    unqueued_count: usize,
) {
    let summary = match backlog.trade_count {
        0 => return,
        count if count + unqueued_count == trade_count => "nothing was sent".to_owned(),
        count => format!("{count} trades were not sent"),
    };
    let cause = backlog.last_failure.map_or(String::new(), |error| format!(": {error}"));
    eprintln!(
        "error: {summary}, because no node with the permanent record has told whether a trade_id has been \
         used before. Try again, or pass --allow-id-reuse to send the file without this check{cause}"
    );
}
