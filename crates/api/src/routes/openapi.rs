//! The OpenAPI description: what the handlers declare, and what all routes have in common.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use hinterland_api_types::ErrorResponse;
use serde_json::{Value, json};
use utoipa::openapi::path::{Operation, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, Required, ResponseBuilder};
use utoipa::{OpenApi as _, PartialSchema, ToSchema};

use super::JSON_MEDIA_TYPE;

#[derive(utoipa::OpenApi)]
#[openapi(
    info(
        title = "Hinterland",
        description = "docs/reference/api.md specifies the signatures and proofs."
    ),
    components(schemas(ErrorResponse))
)]
struct CommonParts;

/// Serves the description of `routes`.
pub fn create_router<S: Clone + Send + Sync + 'static>(routes: OpenApi) -> Router<S> {
    let mut description = CommonParts::openapi().merge_from(routes);
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    for (path, mut item) in std::mem::take(&mut description.paths.paths) {
        for operation in item.get.iter_mut().chain(&mut item.post) {
            complete_operation(operation, path.starts_with("/v1/"));
        }
        // OpenAPI has no syntax for a parameter that takes the rest of the path.
        description.paths.paths.insert(path.replace("{*", "{"), item);
    }
    let description = Arc::new(adapt_for_generators(&description));
    Router::new().route("/openapi.json", get(async move || Json(description)))
}

/// Returns `description` in a form from which client generators produce working code.
pub fn adapt_for_generators(description: &OpenApi) -> Value {
    let mut description = json!(description);
    let schemas = &mut description["components"]["schemas"];
    restructure_outcome(schemas);
    if let Some(setting) = schemas.get_mut("Setting") {
        restructure_setting(setting);
    }
    widen_integers(&mut description);
    description
}

/// Replaces the derived schema, which has one alternative per variant, with one enumeration and one
/// object. A generated Java client cannot tell several alternatives of type string apart.
fn restructure_outcome(schemas: &mut Value) {
    let variants = schemas["Outcome"]["oneOf"].take();
    let variants = variants.as_array().expect("the derived schema lists the variants");
    let names = Vec::from_iter(variants.iter().filter_map(|variant| variant["enum"].get(0)));
    schemas["OutcomeName"] = json!({"type": "string", "enum": names});
    schemas["DuplicateOutcome"] =
        json!(variants.iter().find(|variant| variant["type"] == "object"));
    schemas["Outcome"]["oneOf"] =
        json!(["OutcomeName", "DuplicateOutcome"].map(Ref::from_schema_name));
}

/// Replaces the alternatives with one object that has exactly one of their properties. A generated
/// Java client ignores `required`, so every alternative would match.
fn restructure_setting(schema: &mut Value) {
    let variants = schema["oneOf"].as_array().expect("the derived schema lists the variants");
    let properties =
        variants.iter().filter_map(|variant| variant["properties"].as_object().cloned());
    let properties = serde_json::Map::from_iter(properties.flatten());
    *schema = json!({
        "type": "object",
        "description": schema["description"],
        "properties": properties,
        "minProperties": 1,
        "maxProperties": 1,
    });
}

/// Replaces the format `int32`, which is signed, because a `round` or an `attempt` can exceed 2³¹.
fn widen_integers(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            if fields.get("format").is_some_and(|format| format == "int32") {
                fields["format"] = json!("int64");
            }
            fields.values_mut().for_each(widen_integers);
        }
        Value::Array(items) => items.iter_mut().for_each(widen_integers),
        _ => {}
    }
}

fn complete_operation(operation: &mut Operation, has_min_height: bool) {
    // OpenAPI requires a description of every response.
    for (status, response) in &mut operation.responses.responses {
        if let (RefOr::T(response), Ok(status)) = (response, status.parse::<StatusCode>())
            && response.description.is_empty()
        {
            response.description = status.to_string();
        }
    }
    let content = Content::new(Some(Ref::from_schema_name(ErrorResponse::name())));
    let error = ResponseBuilder::new().description("An error").content(JSON_MEDIA_TYPE, content);
    operation.responses.responses.insert("default".into(), error.into());
    if has_min_height {
        let min_height = ParameterBuilder::new()
            .name("min_height")
            .description(Some("The node waits up to 2 s for this height before it answers."))
            .parameter_in(ParameterIn::Query)
            .required(Required::False)
            .schema(Some(u64::schema()));
        operation.parameters.get_or_insert_default().push(min_height.build().into());
    }
}
