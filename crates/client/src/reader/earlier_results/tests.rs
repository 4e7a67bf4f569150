use std::sync::atomic::{AtomicUsize, Ordering};

use hinterland_api_types::ErrorCode;
use hinterland_client_core::testing::create_ledger;
use hinterland_ledger::BlockTemplate;
use hinterland_types::testing::{Fixture, FixtureConfig, parse_name};
use hinterland_types::{ProvenResults, QuarterHour, Role, Slot, encode};

use super::*;
use crate::ClientOptions;
use crate::mock_node::{connect_to_nodes, encode_status};

#[derive(Debug, Clone, Copy)]
enum Reply {
    Absent,
    /// Shows and proves this result of [`settle_trades`].
    Shows(usize),
    /// Likewise, but the first two requests for the proof fail.
    ProvesLate(usize),
    /// Claims a later result than all, which it cannot prove.
    Invents,
    Fails,
}
use Reply::*;

const FIRST_USE: usize = 0;
const OTHER_IDENTITY: usize = 1;
const SECOND_USE: usize = 2;

/// Settles the trades `a` and `b`, and `a` again for the next day.
fn settle_trades(fixture: &Fixture) -> Vec<ProvenResults> {
    let mut ledger = create_ledger(fixture);
    let next_day = fixture
        .chain
        .get_slot_at(QuarterHour(fixture.create_trade("a", 0, 1).delivery_start.0 + 12).start());
    let settle_trade = |(trade_id, slot, offset): (&str, Slot, u32)| {
        let mut trade = fixture.create_trade(trade_id, 0, 1);
        trade.delivery_start.0 += offset;
        let batch = fixture.sign_batch(parse_name("exchange"), slot, vec![trade]);
        let (parent, producer) = (ledger.get_view().block(), fixture.chain.get_producer(slot, 0));
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 9 };
        let key = fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let block = ledger.build_block(&template, &[batch], key).unwrap();
        let tree = ledger.finalize_block(block.id()).tree;
        tree.prove_results(&[tree.leaf_count() - 1], fixture.prove_finality(&block))
    };
    [("a", Slot(1), 0), ("b", Slot(2), 0), ("a", next_day, 96)].map(settle_trade).into()
}

/// Looks up the terms of the second use of `a`, and returns the height of the earlier result.
async fn look_up(replies: &[Reply]) -> Result<Option<u64>, ReadError> {
    let archive_count = replies.len() as u16;
    let fixture =
        Fixture::new(&FixtureConfig { archive_count, has_operators: false, ..Default::default() });
    let proofs = settle_trades(&fixture);
    let trade = proofs[SECOND_USE].results[0].trade.clone();
    let replies = replies.to_vec();
    let proof_request_count = Arc::new(AtomicUsize::new(0));
    let respond = move |node: NodeId, path: &str| {
        let create_claim = |proof: &ProvenResults| RecordedResult {
            index: 0,
            delivery_start: proof.results[0].trade.delivery_start,
            height: proof.finality_proof.header().height,
            leaf_index: proof.results[0].leaf_index,
        };
        let reply =
            if node.role == Role::Archive { replies[usize::from(node.index)] } else { Fails };
        let results = match (reply, path.starts_with(PATH)) {
            (Absent, true) => Vec::new(),
            (Shows(index) | ProvesLate(index), true) => vec![create_claim(&proofs[index])],
            (Invents, true) => {
                vec![RecordedResult { height: Height(9), ..create_claim(&proofs[SECOND_USE]) }]
            }
            (Shows(index), false) if path == "/v1/results" => return (200, encode(&proofs[index])),
            (ProvesLate(index), false)
                if path == "/v1/results"
                    && proof_request_count.fetch_add(1, Ordering::Relaxed) >= 2 =>
            {
                return (200, encode(&proofs[index]));
            }
            _ => return (ErrorCode::StorageUnavailable.get_http_status(), Vec::new()),
        };
        (200, serde_json::to_vec(&LookupResponse { height: Height(9), results }).unwrap())
    };
    let options = ClientOptions { read_timeout: Duration::from_secs(5), ..Default::default() };
    let reader = connect_to_nodes(fixture.chain.clone(), Duration::ZERO, options, respond).await;
    let results = reader.find_earlier_results(&[&trade]).await?;
    Ok(results[0].as_ref().map(|result| result.height().0))
}

#[tokio::test]
async fn one_faulty_archive_neither_hides_nor_invents_an_earlier_result() {
    for faulty in [Absent, Shows(FIRST_USE), Shows(OTHER_IDENTITY), Invents, Fails] {
        for (honest, expected) in [(Shows(FIRST_USE), Some(1)), (Shows(SECOND_USE), None)] {
            for replies in [[faulty, honest], [honest, faulty]] {
                assert_eq!(look_up(&replies).await.unwrap(), expected, "{replies:?}");
            }
        }
    }
    assert_eq!(look_up(&[Absent, Shows(OTHER_IDENTITY)]).await.unwrap(), None);
}

#[tokio::test]
async fn failed_request_for_a_proof_does_not_let_the_other_archive_hide_the_result() {
    assert_eq!(look_up(&[Absent, ProvesLate(FIRST_USE)]).await.unwrap(), Some(1));
}

#[tokio::test]
async fn failed_archive_is_replaced_as_the_second_source() {
    for _ in 0..10 {
        assert_eq!(look_up(&[Absent, Fails, Shows(FIRST_USE)]).await.unwrap(), Some(1));
    }
}

#[tokio::test]
async fn lookup_fails_without_an_answer_whose_claims_are_proven() {
    assert!(look_up(&[Fails, Shows(OTHER_IDENTITY)]).await.is_err());
}

#[test]
fn requests_with_the_longest_ids_stay_below_the_limit_on_a_body() {
    let trade = Fixture::default().create_trade(&"𝔸".repeat(100), 0, 1);
    let (request, count) = create_request(&vec![&trade; MAX_LOOKUP_IDENTITIES], usize::MAX);
    assert_eq!(request.groups[0].trade_ids.len(), count);
    assert!(serde_json::to_vec(&request).unwrap().len() < 1 << 20);
}

#[tokio::test]
async fn silent_archive_counts_again_once_it_answers() {
    let fixture = Fixture::new(&FixtureConfig { archive_count: 2, ..Default::default() });
    let chain = fixture.chain.clone();
    let respond = move |_, _: &str| (200, encode_status(&chain, Height(9)));
    let reader =
        connect_to_nodes(fixture.chain.clone(), Duration::ZERO, Default::default(), respond).await;
    let mut nodes = RecordNodes::new(&reader);
    let deadline = || Instant::now() + Duration::from_secs(60);
    let query_with_silence = |node: NodeId| async move {
        if node.index == 1 { std::future::pending().await } else { Ok(()) }
    };
    assert_eq!(nodes.collect_answers(deadline(), query_with_silence).await.len(), 1);
    assert!(nodes.has_silent_node());

    // The second archive now answers, but always after the first.
    let query_with_delay = |node: NodeId| async move {
        sleep(Duration::from_millis(20) * node.index.into()).await;
        Ok(())
    };
    let end = deadline();
    while nodes.collect_answers(end, query_with_delay).await.len() < 2 {
        assert!(Instant::now() < end, "the lookups never wait for the archive again");
    }
}
