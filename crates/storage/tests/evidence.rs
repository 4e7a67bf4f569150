//! The budget of disk space for invalid blocks.

mod common;

use common::*;
use hinterland_types::*;

fn create_invalid_block(producer: u16, height: u64, reason_length: usize) -> Evidence {
    let block = create_finalized(height, 1).block;
    let header = BlockHeader { producer: ProducerIndex(producer), ..block.header().clone() };
    let block = FIXTURE.sign_block(header, block.batches().to_vec());
    Evidence::InvalidBlock { block, reason: "x".repeat(reason_length) }
}

#[test]
fn budget_of_each_producer_outlasts_restarts_and_pruning() {
    let directory = create_directory();
    let mut expected = Vec::new();
    for height in 1..=10 {
        let (mut store, _) = open_store(&directory);
        store.set_segment_length(2_000);
        let long = create_invalid_block(0, height, 9 << 20);
        let short = create_invalid_block(1, height, 1);
        for evidence in [&long, &long, &short] {
            store.append_evidence(evidence).unwrap();
        }
        expected.extend((height == 1).then_some(long));
        expected.extend((height <= 8).then_some(short));
        store.append_finalized(&create_finalized(height, 30)).unwrap();
        store.sync().unwrap();
        store.prune_segment(Height(height)).unwrap();
        let stored = read_evidence(&store.create_reader());
        assert_eq!(stored.len(), expected.len());
        assert!(expected.iter().all(|evidence| stored.contains(evidence)));
    }
}
