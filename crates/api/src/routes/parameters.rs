//! Refuses a query parameter that the route does not declare, or that is repeated. An ignored one
//! could allow a stale read, or skip a part of a feed.

use std::collections::HashMap;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::path::ParameterIn;
use utoipa::openapi::{OpenApi, RefOr};

use crate::error::ApiResult;
use crate::extract::{TypedQuery, create_parameter_error};

/// The names of the query parameters of each path.
pub struct RouteParameters(HashMap<String, Vec<String>>);

impl RouteParameters {
    pub fn new(description: &OpenApi) -> Self {
        let paths = description.paths.paths.iter().map(|(path, item)| {
            let operations = item.get.iter().chain(&item.post);
            let parameters = operations.flat_map(|operation| operation.parameters.iter().flatten());
            let declared = parameters.filter_map(|parameter| match parameter {
                RefOr::T(p) if p.parameter_in == ParameterIn::Query => Some(p.name.clone()),
                _ => None,
            });
            let common = path.starts_with("/v1/").then(|| "min_height".to_owned());
            (path.clone(), declared.chain(common).collect())
        });
        Self(paths.collect())
    }
}

pub async fn check_parameters(
    State(parameters): State<Arc<RouteParameters>>,
    path: MatchedPath,
    TypedQuery(pairs): TypedQuery<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let path = path.as_str();
    for (index, (name, _)) in pairs.iter().enumerate() {
        if !parameters.0[path].contains(name) {
            let message = format_args!("the query parameter {name:?} does not exist on {path}");
            return Err(create_parameter_error(message));
        }
        if pairs[..index].iter().any(|(other, _)| other == name) {
            let message = format_args!("the query parameter {name:?} is repeated");
            return Err(create_parameter_error(message));
        }
    }
    Ok(next.run(request).await)
}
