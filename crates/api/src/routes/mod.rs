//! The table of routes. Each handler declares its path, which the router and the OpenAPI
//! description share.

mod accounts;
mod admission;
mod batches;
mod block_ranges;
mod books;
mod dashboard;
mod epochs;
mod evidence;
mod export;
mod feed;
mod feed_page;
mod house_feed;
mod lookup;
mod monitoring;
mod open_items;
pub mod openapi;
mod parameters;
mod payments;
mod public;
mod search;
mod settlements;
mod statement;
mod trades;
mod transactions;

use std::sync::Arc;

use axum::extract::State;
use axum::http::{Method, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::{Router, middleware};
use hinterland_api_types::{BINARY_MEDIA_TYPE, ErrorCode};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::admission::admit_request;
use crate::error::ApiError;
use crate::state::ServerState;

const JSON_MEDIA_TYPE: &str = "application/json";

type SharedState = State<Arc<ServerState>>;

pub fn create_router(state: Arc<ServerState>) -> Router {
    let (router, description) = OpenApiRouter::new()
        .routes(routes!(public::get_metrics))
        .routes(routes!(public::get_status))
        .routes(routes!(public::get_block))
        .routes(routes!(block_ranges::list_block_ranges))
        .routes(routes!(epochs::list_epochs))
        .routes(routes!(epochs::get_change))
        .routes(routes!(public::list_timings))
        .routes(routes!(evidence::list_evidence))
        .routes(routes!(accounts::list_accounts))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::list_positions))
        .routes(routes!(books::get_book))
        .routes(routes!(books::get_house_books))
        .routes(routes!(payments::look_up_payments))
        .routes(routes!(house_feed::get_house_feed_page))
        .routes(routes!(open_items::list_open_items))
        .routes(routes!(settlements::get_heads))
        .routes(routes!(settlements::list_settlements))
        .routes(routes!(statement::get_statement))
        .routes(routes!(trades::get_trade))
        .routes(routes!(trades::get_trade_by_query))
        .routes(routes!(trades::prove_results))
        .routes(routes!(search::search_results))
        .routes(routes!(lookup::look_up_results))
        .routes(routes!(batches::submit_batch))
        .routes(routes!(feed::open_feed))
        .routes(routes!(feed_page::get_feed_page))
        .routes(routes!(export::export_chain))
        .routes(routes!(transactions::submit_transaction))
        .routes(routes!(transactions::get_transaction))
        .routes(routes!(transactions::get_directory))
        .routes(routes!(transactions::get_clearing_account))
        .routes(routes!(monitoring::get_overview))
        .routes(routes!(monitoring::get_diagnosis))
        .routes(routes!(monitoring::check_liveness))
        .routes(routes!(monitoring::check_readiness))
        .split_for_parts();
    let parameters = Arc::new(parameters::RouteParameters::new(&description));
    router
        .route_layer(middleware::from_fn_with_state(parameters, parameters::check_parameters))
        .merge(openapi::create_router(description))
        .merge(dashboard::create_router())
        .method_not_allowed_fallback(refuse_method)
        .fallback(refuse_path)
        .layer(middleware::from_fn_with_state(state.clone(), admit_request))
        .with_state(state)
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    ApiError::new(
        ErrorCode::MethodNotAllowed,
        format_args!("method {method} is not allowed on path {}", uri.path()),
    )
}

async fn refuse_path(uri: Uri) -> ApiError {
    ApiError::new(ErrorCode::UnknownRoute, format_args!("path {} does not exist", uri.path()))
}

/// Tells nginx to forward each part of a streamed body at once, which it otherwise buffers.
pub(crate) const NO_PROXY_BUFFERING: [(&str, &str); 1] = [("x-accel-buffering", "no")];

fn create_binary_response(body: impl IntoResponse) -> Response {
    ([(header::CONTENT_TYPE, BINARY_MEDIA_TYPE)], body).into_response()
}
