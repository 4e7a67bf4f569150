//! Evidence of misbehaviour, without the trades unless an auditor asks.

use std::io::{self, Write};

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use hinterland_api_types::{EvidenceDetail, EvidenceRecord, EvidenceResponse};
use hinterland_storage::EvidenceSummary;
use hinterland_types::{Chain, Evidence, Height, Reader};

use super::{JSON_MEDIA_TYPE, SharedState};
use crate::budget::Connection;
use crate::error::ApiResult;
use crate::extract::{Caller, QueryParameters};
use crate::scan::{CHUNK_BYTES, ScanOutput, stream_scan};
use crate::state::ServerState;

/// Lists signed proof of misbehaviour.
#[utoipa::path(
    get, path = "/v1/evidence",
    security((), ("token" = [])),
    responses((status = 200, body = EvidenceResponse)),
)]
pub async fn list_evidence(
    State(state): SharedState,
    query: QueryParameters,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let caller = match headers.contains_key(header::AUTHORIZATION) {
        true => Some(Caller::authenticate(&state, &headers, query.min_height).await?),
        false => None,
    };
    let view = match &caller {
        Some(caller) => caller.get_readable_view(&state, query.min_height).await?,
        None => state.get_readable_view(query.min_height).await?,
    };
    let height = view.block().height;
    if let Some(auditor @ Caller { reader: Reader::Auditor(_), .. }) = &caller {
        let write_output = move |state: &ServerState, output: &mut ScanOutput| {
            write_private_response(state, height, output)
        };
        return stream_scan(state, auditor, JSON_MEDIA_TYPE, write_output).await;
    }
    let chain = state.epochs.get_chain();
    let store = state.blocks.get_store();
    let read_records = move || {
        let summaries = store.list_evidence()?;
        Ok(summaries.iter().filter_map(|summary| create_public_record(&chain, summary)).collect())
    };
    let evidence = state.blocks.evidence_reads.run_task(read_records).await?;
    Ok(Json(EvidenceResponse { height, evidence }).into_response())
}

/// Returns `None` for a damaged header, which no checksum has covered.
fn create_public_record(chain: &Chain, summary: &EvidenceSummary) -> Option<EvidenceRecord> {
    let evidence = match summary {
        EvidenceSummary::Conflict(evidence) => evidence,
        EvidenceSummary::InvalidBlock(stored) => {
            let header = stored.signed_header.clone();
            let offender = header.header.producer.into();
            let is_intact = header.verify(&chain.find_epoch(header.header.epoch)?);
            let detail = EvidenceDetail::InvalidBlock { header, reason: None, block: None };
            return is_intact.then_some(EvidenceRecord { offender, detail });
        }
    };
    let detail = match evidence.clone() {
        Evidence::ConflictingBlocks(headers) => EvidenceDetail::ConflictingBlocks { headers },
        Evidence::ConflictingProposals(proposals) => {
            EvidenceDetail::ConflictingProposals { proposals }
        }
        Evidence::ConflictingVotes { votes, .. } => EvidenceDetail::ConflictingVotes { votes },
        Evidence::InvalidBlock { .. } => return None,
    };
    Some(EvidenceRecord { offender: evidence.get_offender(chain), detail })
}

/// Writes an [`EvidenceResponse`] while holding one encoded block at a time.
fn write_private_response(
    state: &ServerState,
    height: Height,
    output: &mut ScanOutput,
) -> ApiResult<()> {
    let store = state.blocks.get_store();
    let connection = Connection::get_current();
    write!(output, r#"{{"height":{height},"evidence":["#)?;
    let mut separator = "";
    for summary in store.list_evidence()? {
        let Some(mut record) = create_public_record(&state.epochs.get_chain(), &summary) else {
            continue;
        };
        output.get_ref().wait_for_capacity()?;
        let mut block_bytes = None;
        if let EvidenceSummary::InvalidBlock(stored) = &summary
            && let EvidenceDetail::InvalidBlock { reason, .. } = &mut record.detail
        {
            let reservation = connection.reserve_memory(stored.byte_count);
            connection.get_account().disk_read_bytes.charge_amount(stored.byte_count as u64);
            let Some((bytes, text)) = store.read_invalid_block(stored)? else { continue };
            (block_bytes, *reason) = (Some((bytes, reservation)), Some(text));
        }
        output.write_all(std::mem::replace(&mut separator, ",").as_bytes())?;
        write_record(&record, block_bytes.as_ref().map(|(bytes, _)| &bytes[..]), output)?;
    }
    Ok(output.write_all(b"]}")?)
}

/// Writes `record`, with the hex of `block_bytes` as its field `block`.
fn write_record(
    record: &EvidenceRecord,
    block_bytes: Option<&[u8]>,
    output: &mut ScanOutput,
) -> io::Result<()> {
    let json = serde_json::to_string(record)?;
    let Some(block_bytes) = block_bytes else { return output.write_all(json.as_bytes()) };
    let prefix = json.strip_suffix("null}").expect("block is the last field, and is null");
    write!(output, "{prefix}\"")?;
    for chunk in block_bytes.chunks(CHUNK_BYTES) {
        output.get_ref().wait_for_capacity()?;
        output.write_all(hex::encode(chunk).as_bytes())?;
    }
    output.write_all(b"\"}")
}
