//! A restore to the last of [`BLOCKS`], and a change of the nodes after it.

use std::sync::{Arc, LazyLock};

use hinterland_types::{Chain, Epoch, NodeId, Nonce, RestorePlan, RestoreReport, Role};

use crate::{BLOCKS, FIXTURE};

const NEXT_EPOCH: Epoch = Epoch(1_000);

pub static RESTORED_CHAIN: LazyLock<Arc<Chain>> = LazyLock::new(|| {
    let restored = FIXTURE.restore(BLOCKS[2].0.block.to_ref(), NEXT_EPOCH);
    restored.change_nodes(vec![NodeId::new(Role::Producer, 2)], Vec::new()).chain
});

/// The validators report different heights, and all other nodes are lost.
pub fn create_valid_plan() -> RestorePlan {
    let chain = &FIXTURE.chain;
    let (validators, lost_nodes): (Vec<_>, _) =
        chain.nodes().iter().map(|(node, _)| node).partition(|node| node.role == Role::Validator);
    let create_report = |node: NodeId| {
        let (finalized, unfinalized) = BLOCKS.split_at(node.index.into());
        let mut outline = Vec::from_iter(finalized.iter().map(|(block, _)| block.proof.clone()));
        let blocks = Vec::from_iter(unfinalized.iter().map(|(block, _)| block.block.clone()));
        let report = RestoreReport::new(chain, node, Nonce::ZERO, outline.pop(), &blocks, None);
        RestoreReport { outline, ..report }
    };
    let reports = validators.into_iter().map(create_report).collect();
    RestorePlan { next_epoch: NEXT_EPOCH, lost_nodes, reports, undoes_release: false }
}

/// Panics if `chain` has an epoch that [`RESTORED_CHAIN`] lacks.
pub fn assert_genuine_epochs(chain: &Chain) {
    let genuine =
        RESTORED_CHAIN.iter_epochs().find(|genuine| genuine.epoch() == chain.epoch()).unwrap();
    assert_eq!(chain.start_block(), genuine.start_block());
    assert!(chain.nodes().iter().eq(genuine.nodes().iter()));
}
