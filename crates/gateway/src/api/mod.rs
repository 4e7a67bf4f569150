//! The JSON API. Each handler declares its path, which the router and the OpenAPI description share.

mod accounts;
mod admission;
mod cancellations;
mod csv;
mod error;
mod extract;
mod page;
mod statement;
mod submissions;
mod trades;
mod writes;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::{Method, Uri};
use axum::routing::get;
use axum::{Json, Router, middleware};
use hinterland_client::ChainReader;
use hinterland_types::Name;
use tokio::sync::Semaphore;
use utoipa::openapi::path::{ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, Required, ResponseBuilder, Schema};
use utoipa::{OpenApi as _, PartialSchema, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::admission::{Admission, admit_request};
use self::error::{ApiError, ApiResult, ErrorCode};
use crate::data_directory::Tokens;
use crate::mirror::Mirror;
use crate::outbox::Outbox;

const MAX_CONCURRENT_READS: usize = 16;

type SharedState = State<Arc<GatewayState>>;

pub struct GatewayState {
    name: Name,
    reader: ChainReader,
    /// Absent for an auditor or an operator.
    outbox: Option<Outbox>,
    mirror: Arc<Mirror>,
    temporary_directory: PathBuf,
    read_permits: Arc<Semaphore>,
}

impl GatewayState {
    pub fn new(
        name: Name,
        reader: ChainReader,
        outbox: Option<Outbox>,
        mirror: Arc<Mirror>,
        temporary_directory: PathBuf,
    ) -> Self {
        let read_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_READS));
        Self { name, reader, outbox, mirror, temporary_directory, read_permits }
    }

    fn get_outbox(&self) -> ApiResult<&Outbox> {
        self.outbox.as_ref().ok_or_else(|| {
            let name = self.name;
            let message = format!("{name} is an auditor or an operator, which cannot trade");
            ErrorCode::Forbidden.with_message(message)
        })
    }

    /// Returns `participant`, or else the member itself.
    fn select_participant(&self, participant: Option<Name>) -> ApiResult<Name> {
        participant.or(self.outbox.as_ref().map(|_| self.name)).ok_or_else(|| {
            let message = format!("{} has no account, so participant is required", self.name);
            ErrorCode::InvalidRequest.with_message(message)
        })
    }
}

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "Hinterland gateway", description = "docs/reference/gateway.md describes its use."),
    components(schemas(ApiError)),
    security(("token" = [])),
)]
struct CommonParts;

pub fn create_router(
    state: GatewayState,
    tokens: Tokens,
    max_requests_per_s: NonZeroU32,
) -> Router {
    let (router, description) = OpenApiRouter::with_openapi(CommonParts::openapi())
        .routes(routes!(
            trades::get_trade,
            writes::submit_trade,
            writes::replace_trade,
            writes::withdraw_trade
        ))
        .routes(routes!(writes::submit_bulk))
        .routes(routes!(submissions::list_submissions))
        .routes(routes!(submissions::get_submission))
        .routes(routes!(submissions::get_submission_receipt))
        .routes(routes!(trades::list_results))
        .routes(routes!(trades::get_receipt))
        .routes(routes!(trades::verify_receipt))
        .routes(routes!(accounts::get_status))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::get_headroom))
        .routes(routes!(accounts::list_obligations))
        .routes(routes!(accounts::list_positions))
        .routes(routes!(accounts::list_open_items))
        .routes(routes!(statement::get_statement))
        .split_for_parts();
    let description =
        Arc::new(hinterland_api::adapt_for_generators(&complete_description(description)));
    let admission = Arc::new(Admission::new(tokens, max_requests_per_s));
    router
        .layer(DefaultBodyLimit::disable())
        .route_layer(middleware::from_fn_with_state(admission, admit_request))
        .route("/openapi.json", get(async move || Json(description)))
        .merge(page::create_router())
        .method_not_allowed_fallback(async |method: Method, uri: Uri| {
            ErrorCode::MethodNotAllowed.with_message(format!("{} has no {method}", uri.path()))
        })
        .fallback(async |uri: Uri| {
            ErrorCode::NotFound.with_message(format!("{} is not in /openapi.json", uri.path()))
        })
        .with_state(Arc::new(state))
}

/// Adds what the routes have in common.
fn complete_description(mut description: OpenApi) -> OpenApi {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    let components = description.components.get_or_insert_default();
    components.add_security_scheme("token", bearer);
    // `ObligationReport` adds properties to it.
    if let Some(RefOr::T(Schema::Object(obligation))) = components.schemas.get_mut("Obligation") {
        obligation.additional_properties = None;
    }
    for (path, item) in &mut description.paths.paths {
        let reads = item.get.iter_mut().map(|operation| (operation, false));
        let others = item.post.iter_mut().chain(&mut item.put).chain(&mut item.delete);
        for (operation, is_write) in
            reads.chain(others.map(|o| (o, path.starts_with("/v1/trades"))))
        {
            let content = Content::new(Some(Ref::from_schema_name(ApiError::name())));
            let error =
                ResponseBuilder::new().description("An error").content("application/json", content);
            operation.responses.responses.insert("default".into(), error.into());
            if is_write {
                let key = ParameterBuilder::new()
                    .name("Idempotency-Key")
                    .description(Some("A request repeats only an earlier one with this key."))
                    .parameter_in(ParameterIn::Header)
                    .required(Required::False)
                    .schema(Some(String::schema()));
                operation.parameters.get_or_insert_default().push(key.build().into());
            }
        }
    }
    description
}
