use hinterland_types::api::ErrorResponse;

use super::*;

const ARCHIVE: NodeId = NodeId::new(Role::Archive, 0);

/// Every validator refuses with `code` at once, and the archive answers later.
async fn query_cluster(code: ErrorCode, is_archived: bool) -> Answer<()> {
    let validators = (0..4).map(|index| NodeId::new(Role::Validator, index));
    let nodes: Vec<_> = validators.chain([ARCHIVE]).collect();
    let query = |node| async move {
        if node == ARCHIVE {
            sleep(Duration::from_millis(20)).await;
            if is_archived {
                return Ok(());
            }
        }
        Err(NodeError::Refused(ErrorResponse { code, message: String::new(), height: None }))
    };
    query_nodes(&nodes, 1, Duration::from_secs(60), query).await
}

#[tokio::test]
async fn archive_answers_for_pruned_blocks_and_expired_trades() {
    for code in [ErrorCode::Pruned, ErrorCode::UnknownTrade] {
        assert!(matches!(query_cluster(code, true).await, (ARCHIVE, Ok(()))), "{code:?}");
    }
}

#[tokio::test]
async fn trade_is_unknown_once_the_archive_agrees() {
    let (node, result) = query_cluster(ErrorCode::UnknownTrade, false).await;
    assert_eq!(node.role, Role::Validator);
    assert!(result.is_err_and(|error| is_negative(&error)));
}

#[tokio::test]
async fn trade_is_not_unknown_if_one_validator_says_so_and_the_others_time_out() {
    let nodes = Vec::from_iter((0..4).map(|index| NodeId::new(Role::Validator, index)));
    let query = async |node: NodeId| {
        if node.index > 0 {
            return std::future::pending().await;
        }
        let (code, message) = (ErrorCode::UnknownTrade, String::new());
        Err::<(), _>(NodeError::Refused(ErrorResponse { code, message, height: None }))
    };
    let (_, result) = query_nodes(&nodes, 1, Duration::from_millis(50), query).await;
    assert!(result.is_err_and(|error| !is_negative(&error)));
}

#[tokio::test]
async fn fails_if_no_node_has_an_endpoint() {
    let (_, result) = query_nodes(&[], 1, Duration::from_secs(60), async |_| Ok(())).await;
    assert!(result.unwrap_err().to_string().contains("api_url"));
}
