use axum::body::Body;
use hinterland_api_types::*;
use hinterland_types::encode;
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn unknown_route_and_method_are_json_errors() {
    let server = TestServer::start().await;
    server.get("/v2/status", "").await.assert_error(404, "unknown_route", "/v2/status");
    let answer = server.get("/v1/batches", "").await;
    answer.assert_error(405, "method_not_allowed", "GET");
    assert_eq!(answer.headers["allow"], "POST");
}

#[tokio::test]
async fn invalid_parameter_is_named_with_its_value() {
    let server = TestServer::start().await;
    let long_trade_path = format!("/v1/trades/a/b/{}", "x".repeat(101));
    let cases = [
        ("/v1/blocks/latest", r#"height is "latest""#),
        ("/v1/blocks/18446744073709551616", r#"height is "18446744073709551616""#),
        ("/v1/blocks/1?min_height=-1", r#"min_height is "-1""#),
        ("/v1/blocks/1?minheight=1", r#""minheight""#),
        ("/v1/feed?from_height=", r#"from_height is """#),
        ("/v1/accounts/a%20b", r#"participant is "a b""#),
        ("/v1/trades/a/b/%00", r#"trade_id is "\0""#),
        ("/v1/trades/a/b/%ff", "trade_id"),
        (&long_trade_path, "1 to 100 characters"),
    ];
    for (path, message_part) in cases {
        server.get(path, "auditor").await.assert_error(400, "invalid_parameter", message_part);
    }
    let answer = server.post("/v1/batches?wait=yes", "", json!({})).await;
    answer.assert_error(400, "invalid_parameter", r#"wait is "yes""#);
}

#[tokio::test]
async fn invalid_json_field_is_named_with_its_value() {
    let server = TestServer::start().await;
    let batch = server.sign_batch("exchange", vec![server.fixture.create_trade("t", 0, 1)]);
    let cases = [
        ("price_per_mwh", json!("1.005"), r#""1.005""#),
        ("quantity_mwh", json!(1.5), "invalid type: floating point `1.5`"),
        ("duration_min", json!(300), "invalid value: integer `300`"),
        ("delivery_start", json!("2030-01-02T00:07:00Z"), r#""2030-01-02T00:07:00Z""#),
        ("volume", json!("1"), "unknown field"),
    ];
    for (field, value, description) in cases {
        let mut body = to_json(&batch);
        body["content"]["trades"][0][field] = value;
        let message_part = format!("content.trades[0].{field}: {description}");
        server.post("/v1/batches", "", body).await.assert_error(400, "invalid_body", &message_part);
    }
}

#[tokio::test]
async fn malformed_body_is_refused() {
    let server = TestServer::start().await;
    let batch = server.sign_batch("exchange", vec![server.fixture.create_trade("t", 0, 1)]);
    let create_request = || server.create_request("POST", "/v1/batches", "");
    for body in [String::new(), "[".repeat(100_000), format!("{} x", to_json(&batch))] {
        server.send(create_request(), body).await.assert_error(400, "invalid_body", "JSON");
    }
    let encoded = encode(&batch);
    for body in
        [vec![0xff; 8], encoded[..encoded.len() - 1].to_vec(), [&encoded[..], &[0]].concat()]
    {
        let request = create_request().header("content-type", BINARY_MEDIA_TYPE);
        server.send(request, body).await.assert_error(400, "invalid_body", "Borsh");
    }
}

#[tokio::test]
async fn results_request_out_of_range_is_refused() {
    let mut server = TestServer::start().await;
    server.finalize_block(&[]);
    let cases = [
        (0, vec![5], "height is 0"),
        (1, vec![], "leaf_indexes has 0"),
        (1, vec![5; MAX_LEAF_INDEXES + 1], "leaf_indexes has 10001"),
        (1, vec![0], "leaf_index 0"),
        (1, vec![u32::MAX], "leaf_index 4294967295"),
    ];
    for (height, leaf_indexes, message_part) in cases {
        let answer = server
            .post("/v1/results", "auditor", json!({"height": height, "leaf_indexes": leaf_indexes}))
            .await;
        answer.assert_error(400, "invalid_body", message_part);
    }
}

#[tokio::test]
async fn oversized_body_is_refused_with_or_without_a_declared_length() {
    let server = TestServer::start().await;
    let bytes = vec![b' '; 2 * 1024 * 1024];
    let chunked = Body::from_stream(Body::from(bytes.clone()).into_data_stream());
    for body in [Body::from(bytes), chunked] {
        let answer = server.send(server.create_request("POST", "/v1/batches", ""), body).await;
        answer.assert_error(413, "body_too_large", "2097152 bytes; the limit is 1048576");
    }
}
