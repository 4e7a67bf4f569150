use hinterland_api_types::{ErrorCode, ErrorResponse};
use hinterland_types::testing::{Fixture, FixtureConfig};

use super::*;
use crate::received_bytes::record_received_bytes;

const ARCHIVE: NodeId = NodeId::new(Role::Archive, 0);

fn create_quorum(validator_count: u16) -> Quorum {
    let fixture = Fixture::new(&FixtureConfig { validator_count, ..Default::default() });
    Quorum::with_honest_validator(&fixture.chain)
}

/// The validators refuse with `codes` in order, and the archive answers later.
async fn query_cluster(codes: [ErrorCode; 4]) -> Answer<()> {
    let validators = (0..4).map(|index| NodeId::new(Role::Validator, index));
    let nodes: Vec<_> = validators.chain([ARCHIVE]).collect();
    let query = |node: NodeId| async move {
        if node == ARCHIVE {
            sleep(Duration::from_millis(20)).await;
            return Ok(());
        }
        let code = codes[usize::from(node.index)];
        Err(NodeError::Refused(ErrorResponse { code, message: String::new(), height: None }))
    };
    query_nodes(&nodes, create_quorum(4), Duration::from_secs(60), query).await
}

#[tokio::test]
async fn archive_answers_for_pruned_blocks() {
    assert!(matches!(query_cluster([ErrorCode::Pruned; 4]).await, (ARCHIVE, Ok(()))));
}

#[tokio::test]
async fn refusal_of_one_validator_is_not_confirmed_by_other_refusals() {
    for faulty_index in 0..4 {
        let mut codes = [ErrorCode::Forbidden; 4];
        codes[faulty_index] = ErrorCode::UnknownTransaction;
        let (_, result) = query_cluster(codes).await;
        assert!(matches!(result, Err(NodeError::Refused(e)) if e.code == ErrorCode::Forbidden));
    }
}

#[tokio::test]
async fn trade_is_not_unknown_if_one_validator_says_so_and_the_others_time_out() {
    let nodes = Vec::from_iter((0..4).map(|index| NodeId::new(Role::Validator, index)));
    let query = async |node: NodeId| {
        if node.index > 0 {
            return std::future::pending().await;
        }
        let code = ErrorCode::UnknownTrade;
        let message = String::new();
        Err::<(), _>(NodeError::Refused(ErrorResponse { code, message, height: None }))
    };
    let (_, result) = query_nodes(&nodes, create_quorum(4), Duration::from_millis(50), query).await;
    assert!(result.is_err_and(|error| !is_negative(&error)));
}

#[tokio::test]
async fn fails_if_no_node_has_an_endpoint() {
    let (_, result) =
        query_nodes(&[], create_quorum(4), Duration::from_secs(60), async |_| Ok(())).await;
    assert!(result.unwrap_err().to_string().contains("api_url"));
}

/// Reads from 100 validators over a link of 100 kB/s, which the honest ones share equally. The
/// first `faulty_count` send 4 kB/s for ever. Returns whether the read succeeds, and its seconds.
async fn download_response(length: Option<usize>, faulty_count: u16) -> (bool, u64) {
    let nodes = Vec::from_iter((0..100).map(|index| NodeId::new(Role::Validator, index)));
    let link = std::sync::Arc::new(());
    let query = async |node: NodeId| {
        if node.index < faulty_count {
            loop {
                sleep(Duration::from_millis(100)).await;
                record_received_bytes(400);
            }
        }
        let mut remaining_bytes = length.ok_or(NodeError::Timeout)?;
        let share = link.clone();
        while remaining_bytes > 0 {
            sleep(Duration::from_millis(100)).await;
            let byte_count = 10_000 / (std::sync::Arc::strong_count(&share) - 1);
            record_received_bytes(byte_count);
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
        }
        Ok(())
    };
    let started_at = Instant::now();
    let (_, result) = query_nodes(&nodes, create_quorum(100), Duration::from_secs(10), query).await;
    (result.is_ok(), started_at.elapsed().as_secs())
}

#[tokio::test(start_paused = true)]
async fn a_response_that_needs_100_s_of_the_link_gets_most_of_it() {
    let result = download_response(Some(10_000_000), 0).await;
    assert!(matches!(result, (true, 100..125)), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_trickle_neither_delay_a_read_nor_prevent_its_timeout() {
    let result = download_response(Some(1_000), 1).await;
    assert!(matches!(result, (true, 0)), "{result:?}");
    let result = download_response(Some(1_000_000), 3).await;
    assert!(matches!(result, (true, 10..20)), "{result:?}");
    let result = download_response(None, 1).await;
    assert!(matches!(result, (false, 10..25)), "{result:?}");
}
