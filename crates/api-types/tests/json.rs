#[test]
fn status_of_an_older_node_still_decodes() {
    let status = serde_json::json!({
        "height": 3, "chain_id": "00".repeat(32), "name": "validator-0", "role": "validator",
        "state": "active", "term": 0, "leader": "leader-0", "finalized_height": 3, "known_height": 3,
    });
    let response: hinterland_api_types::StatusResponse = serde_json::from_value(status).unwrap();
    assert_eq!(response.status.finalized_height.0, 3);
}
