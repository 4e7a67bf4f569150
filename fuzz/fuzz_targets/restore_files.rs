//! Edited reports select only a block of the chain, and an edited certificate starts no other epoch.
//! A restore that a quorum has signed, whatever its content, causes no panic.
#![no_main]

use std::sync::Arc;

use hinterland_fuzz::restore::assert_genuine_epochs;
use hinterland_fuzz::{BLOCKS, FIXTURE};
use hinterland_types::{EpochProof, Restore, RestorePlan, RestoreSignature, Slot};

fn check_plan(plan: RestorePlan) {
    let chain = &FIXTURE.chain;
    if let Ok(selection) = plan.evaluate(chain) {
        let blocks = BLOCKS.iter().map(|(finalized, _)| finalized.block.to_ref());
        let start_block = selection.restore.start_block;
        assert!(blocks.chain([chain.genesis_block()]).any(|block| block == start_block));
    }
    drop(RestorePlan::new(chain, plan.reports, plan.lost_nodes, chain.get_slot_start(Slot(9))));
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let chain = &FIXTURE.chain;
    if let Ok(plan) = serde_json::from_slice(bytes) {
        check_plan(plan);
    }
    drop(serde_json::from_slice::<RestoreSignature>(bytes));
    if let Ok(proofs) = borsh::from_slice::<Vec<Arc<EpochProof>>>(bytes) {
        chain.import_epochs(&proofs).iter().for_each(assert_genuine_epochs);
    }
    if let Ok(restore) = borsh::from_slice::<Restore>(bytes)
        && let Ok(restored) = chain.with_epoch(&FIXTURE.certify_restore(restore))
    {
        BLOCKS.iter().for_each(|(finalized, _)| drop(finalized.proof.verify(&restored)));
    }
});
