//! The proven statement of a delivery day.

use std::io::{BufWriter, Read, Seek};

use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use hinterland_client::{ReadError, SettlementQuery};
use hinterland_reports::{
    JsonStatement, LocalDay, StatementFormat, StatementScope, StatementWriter,
};
use hinterland_types::{Height, Name};
use serde::Deserialize;
use tempfile::SpooledTempFile;
use tokio::task::block_in_place;
use utoipa::IntoParams;

use super::SharedState;
use super::error::{ApiResult, ErrorCode};
use super::extract::{Path, Query, ReadPermit};

/// Beyond this size, the unverified trades and the statement each move to a temporary file.
const MAX_BUFFERED_BYTES: usize = 4 << 20;
const CHUNK_BYTES: u64 = 64 << 10;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementParameters {
    /// The IANA time zone of the day, such as Europe/Berlin.
    time_zone: String,
    /// `json`, which is the default, or `csv`.
    format: Option<String>,
    /// The last block to cover. The default is the latest.
    height: Option<u64>,
    participant: Option<Name>,
}

/// Returns the settled trades, positions and cash of a delivery day, once it is proven that no trade
/// is false or missing.
#[utoipa::path(
    get, path = "/v1/statements/{day}",
    params(("day" = String, Path, description = "Such as 2030-01-31"), StatementParameters),
    responses((
        status = 200, description = "The statement",
        content((JsonStatement = "application/json"), (String = "text/csv")),
    )),
)]
pub async fn get_statement(
    State(state): SharedState,
    _: ReadPermit,
    Path(day): Path<String>,
    Query(parameters): Query<StatementParameters>,
) -> ApiResult<Response> {
    let refuse = |error| ErrorCode::InvalidRequest.with_message(error);
    let day = LocalDay::parse(&day, &parameters.time_zone).map_err(refuse)?;
    let format = parameters.format.as_deref().unwrap_or("json").parse().map_err(refuse)?;
    let participant = state.select_participant(parameters.participant)?;
    let (deliveries, height) = (day.get_possible_starts(), parameters.height.map(Height));
    let query = SettlementQuery { participant, deliveries, height, identity: None };
    let create_storage = || SpooledTempFile::new_in(MAX_BUFFERED_BYTES, &state.temporary_directory);
    let log_failure = |error: &ReadError| tracing::warn!("a statement skips a node: {error}");
    let trades = state.reader.read_trade_events(&query, create_storage(), log_failure).await?;

    let scope = StatementScope { participant, day, header: trades.header().clone() };
    let mut output = create_storage();
    let byte_count = block_in_place(|| {
        let buffered = BufWriter::new(&mut output);
        let mut writer = StatementWriter::new(&state.reader.chain(), scope, format, buffered)?;
        for item in trades {
            writer.add_event(item?)?;
        }
        writer.finish()?;
        let byte_count = output.stream_position()?;
        output.rewind()?;
        anyhow::Ok(byte_count)
    })?;
    let chunks = std::iter::from_fn(move || {
        let mut chunk = Vec::new();
        let result = (&mut output).take(CHUNK_BYTES).read_to_end(&mut chunk);
        result.map(|count| (count > 0).then_some(chunk)).transpose()
    });
    let media_type = match format {
        StatementFormat::Csv => "text/csv; charset=utf-8",
        StatementFormat::Json => "application/json",
    };
    let headers = [
        (header::CONTENT_TYPE, media_type.into()),
        (header::CONTENT_LENGTH, byte_count.to_string()),
    ];
    Ok((headers, Body::from_stream(futures_util::stream::iter(chunks))).into_response())
}
