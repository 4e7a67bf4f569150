//! The final blocks with their proofs, for an auditor.

use std::io::Write;

use axum::extract::State;
use axum::response::Response;
use hinterland_api_types::BINARY_MEDIA_TYPE;
use hinterland_reports::{ExportRecord, write_export_header};
use hinterland_types::{FinalizedBlock, Height};

use super::SharedState;
use crate::error::ApiResult;
use crate::extract::{Caller, QueryParameters};
use crate::scan::stream_scan;

/// Streams final blocks with their proofs, for an auditor.
#[utoipa::path(
    get, path = "/v1/chain",
    params(("from_height" = Option<u64>, Query)),
    security(("token" = [])),
    responses((status = 200, content(("application/octet-stream")))),
)]
pub async fn export_chain(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
) -> ApiResult<Response> {
    caller.authorise("the chain", |_| false)?;
    let last_height = caller.get_readable_view(&state, query.min_height).await?.block().height;
    let first_height = query.from_height.unwrap_or_default().max(Height(1));
    let response = stream_scan(state, &caller, BINARY_MEDIA_TYPE, move |state, output| {
        write_export_header(output, &state.chain)?;
        for height in (first_height.0..=last_height.0).map(Height) {
            output.get_ref().wait_for_capacity()?;
            let finalized = state.blocks.read_finalized(height);
            // Otherwise no request would get the buffered blocks before a missing one.
            if finalized.is_err() && height > first_height {
                output.flush()?;
            }
            let FinalizedBlock { block, proof, .. } = finalized?;
            ExportRecord::new(&state.epochs.get_chain(), block, proof).write_to(output)?;
        }
        Ok(())
    });
    response.await
}
