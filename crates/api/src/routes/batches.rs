//! Submission of a batch, and waiting for its results.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hinterland_api_types::{
    BatchAcknowledgement, BatchRequest, BatchResponse, ErrorCode, TradeOutcome,
};
use hinterland_types::{
    Batch, BatchError, BatchId, Chain, Height, Name, Outcome, ResultLocation, SubmissionError,
};

use super::SharedState;
use crate::blocks::ProvableBlock;
use crate::budget::{Connection, admit_signed_request};
use crate::error::{ApiError, ApiResult};
use crate::extract::{Caller, QueryParameters, RequestBody, has_binary_media_type};
use crate::state::ServerState;

/// A new batch is almost always in one of this many next blocks. Only if it is not are the earlier
/// blocks searched, which may have executed it before this request.
const EXPECTED_BLOCK_COUNT: u64 = 3;
/// An estimate of what a decoded batch holds per trade beside its encoding: a record and two digests.
const DECODED_TRADE_BYTES: usize = 128;

/// Submits a signed batch. With `wait=true` it returns the results.
#[utoipa::path(
    post, path = "/v1/batches",
    params(("wait" = Option<bool>, Query), ("first_epoch" = Option<u32>, Query)),
    security((), ("token" = [])),
    request_body(content((BatchRequest = "application/json"), ("application/octet-stream"))),
    responses((status = 200, body = BatchResponse), (status = 202, body = BatchAcknowledgement)),
)]
pub async fn submit_batch(
    State(state): SharedState,
    query: QueryParameters,
    headers: HeaderMap,
    body: RequestBody,
) -> ApiResult<Response> {
    let sender = Connection::get_current().get_account();
    let is_binary = has_binary_media_type(&headers, header::CONTENT_TYPE);
    let claimed_signer = match is_binary {
        true => body.peek_borsh::<(u32, Name)>().map(|(_content_length, signer)| signer),
        false => sender.client.as_member(),
    };
    if let Some(signer) = claimed_signer.filter(|&signer| sender.is_signer_refused(signer)) {
        return Err(SubmissionError::Overloaded { signer, queued_count: 0 }.into());
    }
    let batch = Arc::new(if is_binary {
        body.parse_borsh()?
    } else {
        let BatchRequest { content, intent, signature } = body.parse_json()?;
        Batch::with_intent(content, intent, signature)
    });
    if batch.transaction().is_some() {
        return Err(BatchError::InvalidTradeCount { count: 0 }.into());
    }
    let directory = state.get_directory(query.min_height).await?;
    batch.verify(&state.chain, &directory).map_err(|error| {
        // The other errors describe the directory, which only members may read.
        let signer = batch.signer();
        let is_signed = |key| state.chain.verify(key, &batch.id(), batch.signature());
        match directory.find_member_key(signer).is_some_and(is_signed) {
            true => error,
            false => BatchError::InvalidSignature { signer },
        }
    })?;
    let batch_id = batch.id();
    let signer = batch.signer();
    if batch.expiry_slot() >= state.chain.get_slot_at(state.get_block_timestamp()) {
        admit_signed_request(signer, batch_id).await?;
    }
    batch.compute_hint();
    let record_refusal = |error: &ApiError| {
        if error.code() == ErrorCode::Overloaded {
            sender.refuse_signer(signer, state.limits.batch_refusal_time);
        }
    };
    if !query.wait {
        state.submit_batch(batch).await.inspect_err(record_refusal)?;
        return Ok((StatusCode::ACCEPTED, Json(BatchAcknowledgement { batch_id })).into_response());
    }

    // The signature does not authenticate the sender: whoever has seen the batch can send it.
    let caller = Caller::authenticate(&state, &headers, query.min_height).await?;
    caller.authorise(format!("the results of signer {signer}"), |subject| subject == signer)?;
    let start_height = state.get_readable_view(query.min_height).await?.block().height;
    drop(body);
    let connection = Connection::get_current();
    connection.check_memory()?;
    let reservation = connection
        .reserve_memory(batch.encoded_length() + batch.trade_count() * DECODED_TRADE_BYTES);
    state.submit_batch(batch.clone()).await.inspect_err(record_refusal)?;
    let timeout = state.limits.batch_timeout;
    let block = tokio::time::timeout(timeout, find_block(&state, &batch, start_height)).await.map_err(|_| {
        let message = format_args!("batch {batch_id} was not final within {timeout:?}; it may execute until its expiry_slot");
        ApiError::new(ErrorCode::WaitTimeout, message)
    })??;
    // The response needs free memory, so requests that held theirs would block each other.
    drop((batch, reservation));
    let _permit = connection.acquire_response_permit().await?;
    let mut chain = Chain::clone(&state.epochs.get_chain());
    let mut epoch_proofs = Vec::new();
    if let Some(first_epoch) = query.first_epoch {
        epoch_proofs = chain.list_epoch_proofs(block.proof.get_epoch());
        epoch_proofs.retain(|proof| proof.get_next_epoch().0 > first_epoch);
        chain = chain.to_genesis();
    }
    let results = collect_results(&state, &chain, &block, batch_id).await?;
    Ok(Json(BatchResponse { batch_id, height: block.height(), results, epoch_proofs })
        .into_response())
}

/// Returns the final block that executes `batch`, which was submitted at `start_height`.
async fn find_block(
    state: &ServerState,
    batch: &Batch,
    start_height: Height,
) -> ApiResult<Arc<ProvableBlock>> {
    let earlier_search = async {
        state.wait_for_height(Height(start_height.0 + EXPECTED_BLOCK_COUNT)).await;
        find_earlier_block(state, batch, start_height).await
    };
    tokio::select! {
        Ok(Some(block)) = earlier_search => Ok(block),
        result = wait_for_later_block(state, batch, start_height) => match result {
            Err(error) if error.code() == ErrorCode::BatchExpired => {
                find_earlier_block(state, batch, start_height).await?.ok_or(error)
            }
            result => result,
        },
    }
}

/// Follows the blocks after `start_height` until one executes `batch` or the batch expires.
async fn wait_for_later_block(
    state: &ServerState,
    batch: &Batch,
    start_height: Height,
) -> ApiResult<Arc<ProvableBlock>> {
    let mut height = start_height;
    loop {
        height = height.next();
        state.wait_for_height(height).await;
        let block = state.blocks.load_block(height).await?;
        if contains_batch(&block, batch) {
            return Ok(block);
        }
        let expiry_slot = batch.expiry_slot();
        let slot = block.block.header().slot;
        if slot > expiry_slot {
            return Err(BatchError::Expired { expiry_slot, slot }.into());
        }
    }
}

/// Searches the blocks up to `last_height` whose slots are within the batch's lifetime.
async fn find_earlier_block(
    state: &ServerState,
    batch: &Batch,
    last_height: Height,
) -> ApiResult<Option<Arc<ProvableBlock>>> {
    for height in (1..=last_height.0).rev().map(Height) {
        let block = state.blocks.load_block(height).await?;
        if contains_batch(&block, batch) {
            return Ok(Some(block));
        }
        let expiry_check = batch.check_expiry(&state.chain, block.block.header().slot);
        if matches!(expiry_check, Err(BatchError::ExpiryTooLate { .. })) {
            break;
        }
    }
    Ok(None)
}

fn contains_batch(block: &ProvableBlock, batch: &Batch) -> bool {
    block.block.batches().iter().any(|executed| executed.id() == batch.id())
}

/// Each receipt has those of its epoch proofs that `chain` lists.
async fn collect_results(
    state: &ServerState,
    chain: &Chain,
    block: &ProvableBlock,
    batch_id: BatchId,
) -> ApiResult<Vec<TradeOutcome>> {
    let mut batches = block.tree.results().iter_batch_leaves(block.block.batches());
    let (batch, outcomes, leaves) =
        batches.find(|(other, ..)| other.id() == batch_id).expect("block contains batch");
    let mut leaf_index = leaves.start;

    let view = state.wait_for_height(block.height()).await;
    let mut results = Vec::new();
    let mut originals = Vec::<(ResultLocation, usize)>::new();
    for (trade, &outcome) in batch.iter_trades().zip(outcomes) {
        let mut cancellation = None;
        if let Outcome::Duplicate(location) = outcome {
            let buyer_index = view.directory().find_participant_index(*trade.buyer);
            cancellation = buyer_index.and_then(|index| view.find_cancellation(index, location));
            originals.push((location, results.len()));
        }
        let receipt = outcome.is_final().then(|| block.create_receipt(chain, leaf_index));
        results.push(TradeOutcome {
            trade_id: trade.to_trade_id(),
            outcome,
            receipt: receipt.flatten(),
            cancellation_height: cancellation.map(|cancellation| cancellation.height),
        });
        leaf_index += u32::from(outcome.has_leaf());
    }
    drop(view);
    // In order of height, each earlier block is rebuilt once.
    originals.sort_unstable();
    // The batch has executed, so an original that this node cannot load costs only its receipt.
    for group in originals.chunk_by(|left, right| left.0.height() == right.0.height()) {
        match state.blocks.load_block(group[0].0.height).await {
            Ok(original) => {
                for &(location, index) in group {
                    results[index].receipt = original.create_receipt(chain, location.leaf_index);
                }
            }
            Err(error) if error.code() == ErrorCode::Overloaded => break,
            Err(_) => {}
        }
    }
    Ok(results)
}
