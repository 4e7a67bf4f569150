//! The epoch proofs. They are public and verify by themselves, so a node serves them in any state.

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{ChangeResponse, EpochsResponse, MAX_EPOCH_PROOFS_PER_RESPONSE};
use hinterland_types::{Epoch, Height, Release};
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
    let status = state.get_status();
    let chain = state.epochs.get_chain();
    // A removed node refuses reads, but has its last height once its last epoch has ended.
    let last_chain = chain.iter_epochs().rfind(|chain| chain.get_node(status.name).is_some());
    let next_chain = last_chain.and_then(|last| chain.find_next_epoch(last.epoch()));
    let is_removed = next_chain.is_some_and(|c| c.start_block().height <= status.finalized_height);
    let height = status.find_readable_height().or(is_removed.then_some(status.finalized_height));
    let epoch = chain.epoch();
    let proofs = chain.list_proofs_after(Epoch(query.first_epoch)).into_iter();
    Json(EpochsResponse {
        height,
        epoch,
        epoch_proofs: proofs.take(MAX_EPOCH_PROOFS_PER_RESPONSE).collect(),
    })
}

/// Returns the node's release, the pending change, and whether the node is ready for it.
#[utoipa::path(get, path = "/v1/change", responses((status = 200, body = ChangeResponse)))]
pub async fn get_change(State(state): SharedState) -> Json<ChangeResponse> {
    let epoch = state.epochs.get_chain().epoch();
    let rules_version = state.get_rules_version().map(|version| version as u32);
    let readiness = state.node.get_readiness();
    Json(ChangeResponse { epoch, release: Release::OWN, rules_version, readiness })
}
