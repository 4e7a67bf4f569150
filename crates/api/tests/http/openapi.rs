use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::harness::*;

/// The operations whose success is not tested here: an endless stream, and those of transactions.
const ERROR_PATHS: [&str; 3] =
    ["/v1/feed", "/v1/transactions", "/v1/transactions/{transaction_id}"];

#[track_caller]
fn assert_conformance(description: &Value, schema: &Value, instance: &Value) {
    let root = json!({"allOf": [schema], "components": description["components"]});
    if let Err(error) = jsonschema::validator_for(&root).unwrap().validate(instance) {
        panic!("{error} under {schema}");
    }
}

fn fill_path(template: &str) -> String {
    let values = [
        ("{participant}", "utility-000"),
        ("{buyer}", "utility-000"),
        ("{seller}/{trade_id}", "utility-001/t"),
        ("{seller}", "utility-001?trade_id=t"),
        ("{height}", "1"),
        (
            "/settlements",
            "/settlements?first_day=2030-01-02&last_day=2030-01-02&from_height=1&to_height=2",
        ),
        ("{day}", "2030-01-02?time_zone=UTC"),
    ];
    values.iter().fold(template.to_owned(), |path, (name, value)| path.replace(name, value))
}

#[tokio::test]
async fn every_described_operation_answers_as_described() {
    let mut server = TestServer::start().await;
    let block = server.confirm_trade("exchange", "t");
    server.confirm_trade("utility-001", "pending");
    let description: Value = server.get("/openapi.json", "").await.parse();
    let mut error_paths = BTreeSet::new();
    for (path, item) in description["paths"].as_object().unwrap() {
        let (method, operation) = item.as_object().unwrap().iter().next().unwrap();
        let body = match path.as_str() {
            "/v1/batches" => to_json(&block.batches()[0]),
            "/v1/results" => json!({"height": 1, "leaf_indexes": [block.header().leaf_count - 1]}),
            "/v1/results/search" => {
                let trade =
                    json!({"buyer": "utility-000", "seller": "utility-001", "trade_id": "t"});
                json!({"trades": [trade], "from_height": 1, "end_height": 3})
            }
            "/v1/results/lookup" => {
                json!({"groups": [{"buyer": "utility-000", "seller": "utility-001", "trade_ids": ["t"]}]})
            }
            "/v1/clearing/payments/lookup" => {
                json!({"payments": [{"participant": "utility-000", "direction": "from_participant", "amount": "1.00000", "reference": "B"}]})
            }
            _ => Value::Null,
        };
        if !body.is_null() {
            let schema = &operation["requestBody"]["content"]["application/json"]["schema"];
            assert_conformance(&description, schema, &body);
        }
        let subject = match operation.get("security") {
            Some(_) if path == "/v1/feed/page" => "utility-000",
            Some(_) => "auditor",
            None => "",
        };
        let request = server.create_request(&method.to_uppercase(), &fill_path(path), subject);
        let answer = server.send(request, body.to_string()).await;
        let status = if answer.status < 400 { answer.status.to_string() } else { "default".into() };
        error_paths.extend((answer.status >= 400).then_some(path.as_str()));
        let media_type = answer.headers["content-type"].to_str().unwrap();
        let media_type = media_type.split(';').next().unwrap();
        let content = &operation["responses"][status]["content"][media_type];
        assert!(content.is_object(), "{path}: {answer:?}");
        if media_type == "application/json" {
            let instance = serde_json::from_slice(&answer.body).unwrap();
            assert_conformance(&description, &content["schema"], &instance);
        }
    }
    assert_eq!(error_paths, BTreeSet::from(ERROR_PATHS));
}

#[tokio::test]
async fn every_reference_in_the_description_resolves() {
    let answer = TestServer::start().await.get("/openapi.json", "").await;
    let description = answer.parse::<Value>();
    let text = str::from_utf8(&answer.body).unwrap();
    let references = text.split("\"$ref\":\"#").skip(1).map(|rest| rest.split('"').next().unwrap());
    let references = BTreeSet::from_iter(references);
    assert!(references.contains("/components/schemas/Receipt"));
    for pointer in references {
        assert!(description.pointer(pointer).is_some(), "{pointer}");
    }
}
