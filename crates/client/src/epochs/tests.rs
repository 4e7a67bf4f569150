use hinterland_client_core::testing::{change_nodes, replace_producers};
use hinterland_client_core::testing::{create_ledger, create_session, finalize_results};
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name};
use hinterland_types::{Epoch, Height, Role, Slot, Timestamp, Token};

use super::*;
use crate::ClientOptions;
use crate::mock_node::{connect_to_nodes, encode_block, encode_status};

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

#[tokio::test]
#[should_panic(expected = "the removed node got the token")]
async fn a_removed_node_gets_no_token_before_the_client_learns_of_it() {
    let (fixture, name) = (Fixture::default(), get_utility_name(0));
    let node = NodeId::new(Role::Producer, 0);
    let reader = connect_to_live_node(&fixture, node).await;
    let token = Token::sign(&fixture.chain, &fixture.member_keys[&name], name, Timestamp::now());
    let request = reader.transport().send_request(node, "/v1/epochs", Some(&token), Payload::None);
    assert!(request.await.is_err(), "the removed node got the token");
}

#[tokio::test]
async fn validators_that_lack_the_start_of_their_epoch_do_not_give_the_current_height() {
    let fixture = Fixture::new(&FixtureConfig { validator_count: 10, ..Default::default() });
    let mut ledger = create_ledger(&fixture);
    let session = (get_utility_name(0), create_session().id, false);
    let first_block = finalize_results(&fixture, &mut ledger, (Slot(1), 0, 0), &[], session);
    // Validators 3 to 9 finalize the change at height 2. The other three are a quorum of epoch 1.
    let removals = fixture.chain.iter_node_ids(Role::Validator).skip(4).collect();
    let next_chain = change_nodes(&fixture, &mut ledger, removals, NodeId::new(Role::Archive, 0));
    let status = String::from_utf8(encode_status(&next_chain, Height(1))).unwrap();
    let respond = move |node: NodeId, path: &str| match path {
        "/v1/status" if node.index < 3 => {
            (200, status.replace("producer-0", &node.to_string()).into())
        }
        "/v1/blocks/1?min_height=1" => (200, encode_block(&first_block.finality_proof)),
        _ => (502, Vec::new()),
    };
    let options = ClientOptions { read_timeout: Duration::from_secs(2), ..Default::default() };
    let reader = connect_to_nodes(fixture.chain.clone(), Duration::ZERO, options, respond).await;
    reader.epochs().advance_to(next_chain);
    let error = reader.synchronize_height().await.unwrap_err();
    assert!(error.reason.contains("the current height is unknown"), "{error}");
}

/// Returns a reader of a restored chain. validator-0 has missed the restore.
async fn connect_beside_stale_validator() -> ChainReader {
    let fixture = Fixture::default();
    let mut ledger = create_ledger(&fixture);
    let session = (get_utility_name(0), create_session().id, false);
    let block = finalize_results(&fixture, &mut ledger, (Slot(1), 0, 0), &[], session);
    let restored = fixture.restore(block.finality_proof.header().to_ref(), Epoch(1_000)).chain;
    let abandoned = change_nodes(&fixture, &mut ledger, vec![], NodeId::new(Role::Archive, 0));
    let respond = move |node: NodeId, path: &str| {
        let chain = if node == NodeId::new(Role::Validator, 0) { &abandoned } else { &restored };
        if path == "/v1/status" {
            let status = String::from_utf8(encode_status(chain, Height(1))).unwrap();
            (200, status.replace("producer-0", &node.to_string()).into())
        } else if path.starts_with("/v1/epochs") {
            let (epoch, epoch_proofs) = (chain.epoch(), chain.list_epoch_proofs(chain.epoch()));
            (
                200,
                serde_json::to_vec(&EpochsResponse { height: None, epoch, epoch_proofs }).unwrap(),
            )
        } else {
            (200, encode_block(&block.finality_proof))
        }
    };
    connect_to_nodes(fixture.chain.clone(), Duration::ZERO, ClientOptions::default(), respond).await
}

#[tokio::test]
async fn validator_that_missed_a_restore_does_not_give_the_epoch() {
    // The order of the requests is random.
    for _ in 0..8 {
        let reader = connect_beside_stale_validator().await;
        reader.synchronize_height().await.unwrap();
        assert_eq!(reader.chain().epoch(), Epoch(1_000));
        let reader = connect_beside_stale_validator().await;
        reader.refresh_epochs(Duration::from_secs(60)).await;
        assert_eq!((reader.chain().epoch(), reader.find_contradiction()), (Epoch(1_000), None));
    }
}
