//! A participant's pending confirmations, in both directions.

use axum::Json;
use axum::extract::State;
use hinterland_api_types::ErrorCode;
use hinterland_types::{Name, OpenItemCursor, OpenItemsResponse};

use super::SharedState;
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, PathParameters, QueryParameters};

/// Returns the confirmations that a participant has signed or awaits, with their mismatches.
#[utoipa::path(
    get, path = "/v1/accounts/{participant}/open-items",
    params(("participant" = Name, Path), ("cursor" = Option<OpenItemCursor>, Query)),
    security(("token" = [])),
    responses((status = 200, body = OpenItemsResponse)),
)]
pub async fn list_open_items(
    State(state): SharedState,
    caller: Caller,
    path: PathParameters,
    query: QueryParameters,
) -> ApiResult<Json<OpenItemsResponse>> {
    let participant: Name = path.parse("participant")?;
    let resource = format!("the open items of {participant}");
    caller.authorise(resource, |subject| subject == participant)?;
    let view = caller.get_readable_view(&state, query.min_height).await?;
    if view.directory().find_participant(participant).is_none() {
        let message = format_args!("participant {participant} does not exist");
        return Err(ApiError::new(ErrorCode::UnknownParticipant, message));
    }
    let read_page = move || Ok(view.list_open_items(participant, query.cursor));
    Ok(Json(state.blocks.lookups.run_task(read_page).await?))
}
