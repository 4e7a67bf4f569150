//! Lookup of recorded payments by their references.

use axum::Json;
use axum::extract::State;
use hinterland_api_types::{
    MAX_LOOKUP_PAYMENTS, PaymentLookupRequest, PaymentLookupResponse, RecordedPayment,
};

use super::SharedState;
use crate::error::ApiResult;
use crate::extract::{Caller, QueryParameters, RequestBody, create_body_error};

/// Returns the recorded payment that has a reference of each row.
#[utoipa::path(
    post, path = "/v1/clearing/payments/lookup",
    security(("token" = [])),
    request_body = PaymentLookupRequest,
    responses((status = 200, body = PaymentLookupResponse)),
)]
pub async fn look_up_payments(
    State(state): SharedState,
    caller: Caller,
    query: QueryParameters,
    body: RequestBody,
) -> ApiResult<Json<PaymentLookupResponse>> {
    caller.authorise("the payments of all participants", |_| false)?;
    let PaymentLookupRequest { payments } = body.parse_json()?;
    if payments.len() > MAX_LOOKUP_PAYMENTS {
        let count = payments.len();
        return Err(create_body_error(format!(
            "payments has {count} rows; the limit is {MAX_LOOKUP_PAYMENTS}"
        )));
    }
    payments.iter().try_for_each(|row| row.check_values()).map_err(create_body_error)?;
    let view = caller.get_readable_view(&state, query.min_height).await?;
    let payments = payments.iter().map(|row| {
        let (payment, is_repetition, is_reversed) = view.find_recorded_payment(row)?;
        Some(RecordedPayment { payment, is_repetition, is_reversed })
    });
    Ok(Json(PaymentLookupResponse { height: view.block().height, payments: payments.collect() }))
}
