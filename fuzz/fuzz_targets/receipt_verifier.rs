//! A receipt or a frame of the feed verifies only if the chain contains each of its results. Compact
//! results also hide no result of the participant's own batches.
#![no_main]

use hinterland_api_types::FeedFrame;
use hinterland_fuzz::{BLOCKS, FIXTURE};
use hinterland_types::{BatchId, CompactResults, Receipt, ResultRef, VerifiedResults};

fn assert_genuine(receipt: &Receipt) {
    let (finalized, tree) = &BLOCKS[receipt.height.0 as usize - 1];
    let Receipt { submitter, result: outcome, ref trade, .. } = *receipt;
    assert_eq!(receipt.block_id, finalized.block.id());
    let trade = trade.to_ref();
    assert_eq!(tree.get_result(receipt.leaf_index), Some(ResultRef { submitter, outcome, trade }));
}

fn assert_all_genuine(verified: &VerifiedResults) {
    (0..verified.results().len()).for_each(|i| assert_genuine(&verified.create_receipt(i)));
}

fn check_compact_results(compact: CompactResults) {
    let find_batch = |id: &BatchId| {
        let mut batches = BLOCKS.iter().flat_map(|(finalized, _)| finalized.block.batches());
        batches.find(|batch| batch.id() == *id).cloned()
    };
    let Ok(verified) = compact.verify(&FIXTURE.chain, find_batch) else { return };
    assert_all_genuine(&verified);
    let (finalized, _) = &BLOCKS[verified.header().height.0 as usize - 1];
    let is_own = |result: &ResultRef| result.submitter == verified.summary().unwrap().participant;
    let actual = verified.results().iter().map(|result| result.as_result());
    let expected = finalized.results.iter_results(finalized.block.batches());
    assert!(actual.filter(is_own).eq(expected.filter(is_own)), "a result is hidden");
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(receipt) = serde_json::from_slice::<Receipt>(bytes)
        && receipt.verify(&FIXTURE.chain).is_ok()
    {
        assert_genuine(&receipt);
    }
    match borsh::from_slice(bytes) {
        Ok(FeedFrame::Results(proven)) => {
            proven.verify(&FIXTURE.chain).iter().for_each(assert_all_genuine)
        }
        Ok(FeedFrame::Compact(compact)) => check_compact_results(*compact),
        Ok(_) | Err(_) => {}
    }
});
