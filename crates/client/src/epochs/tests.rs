use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name};
use hinterland_types::{Epoch, Height, Role, Timestamp, Token};

use super::*;
use crate::ClientOptions;
use crate::dispatcher::tests::epochs::replace_producers;
use crate::mock_node::connect_to_nodes;

/// Returns a reader in epoch 0 of a chain in epoch 1. Only `live_node` answers, and only with that.
async fn connect_to_live_node(fixture: &Fixture, live_node: NodeId) -> ChainReader {
    let epoch_proofs = replace_producers(fixture).list_epoch_proofs(Epoch(1));
    let epochs = EpochsResponse { height: Some(Height(1)), epoch: Epoch(1), epoch_proofs };
    let respond = move |node, path: &str| match node == live_node && path.starts_with("/v1/epochs")
    {
        true => (200, serde_json::to_vec(&epochs).unwrap()),
        false => (502, Vec::new()),
    };
    connect_to_nodes(fixture.chain.clone(), Duration::ZERO, ClientOptions::default(), respond).await
}

#[tokio::test]
async fn a_failed_round_finds_the_epoch_through_any_one_node() {
    let config = FixtureConfig { validator_count: 20, archive_count: 1, ..Default::default() };
    let fixture = Fixture::new(&config);
    for (role, index) in [(Role::Leader, 0), (Role::Validator, 19), (Role::Archive, 0)] {
        let reader = connect_to_live_node(&fixture, NodeId::new(role, index)).await;
        let query = |node| reader.fetch_status(node);
        let answer = reader.query_roles(&[Role::Producer], 0, Duration::from_secs(20), query).await;
        assert_eq!(reader.chain().epoch(), Epoch(1), "{role:?}: {answer:?}");
    }
}

#[tokio::test]
async fn a_removed_node_gets_no_token() {
    let (fixture, node, name) =
        (Fixture::default(), NodeId::new(Role::Producer, 0), get_utility_name(0));
    let reader = connect_to_live_node(&fixture, node).await;
    let token = Token::sign(&fixture.chain, &fixture.member_keys[&name], name, Timestamp::now());
    let send_token =
        || reader.transport().send_request(node, "/v1/epochs", Some(&token), Payload::None);
    assert!(send_token().await.is_ok());
    reader.fetch_epochs(node).await.unwrap();
    assert!(send_token().await.is_err());
}
