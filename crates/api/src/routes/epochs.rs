//! The epoch proofs. They are public and verify by themselves, so a node serves them in any state.

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{EpochsResponse, MAX_EPOCH_PROOFS_PER_RESPONSE};
use hinterland_types::Height;
use serde::Deserialize;

use super::SharedState;
use crate::extract::TypedQuery;

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EpochsQuery {
    /// The epoch that the first proof ends.
    #[serde(default)]
    first_epoch: u32,
    #[serde(default)]
    #[param(ignore)]
    min_height: u64,
}

/// Returns the proofs of the changes of the node set.
#[utoipa::path(
    get, path = "/v1/epochs", params(EpochsQuery),
    responses((status = 200, body = EpochsResponse)),
)]
pub async fn list_epochs(
    State(state): SharedState,
    TypedQuery(query): TypedQuery<EpochsQuery>,
) -> Json<EpochsResponse> {
    if query.min_height > 0 {
        // `height` in the response tells the client whether `min_height` was reached.
        let _ = state.get_readable_view(Height(query.min_height)).await;
    }
    let height = state.get_status().finalized_height;
    let chain = state.epochs.get_chain();
    let epoch = chain.epoch();
    let proofs = chain.list_epoch_proofs(epoch).into_iter().skip(query.first_epoch as usize);
    Json(EpochsResponse {
        height,
        epoch,
        epoch_proofs: proofs.take(MAX_EPOCH_PROOFS_PER_RESPONSE).collect(),
    })
}
