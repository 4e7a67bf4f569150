//! The input is a sequence of actions, which the operators sign and the ledger executes, one per block.
//! A second ledger replays each block to the same roots, and each action survives JSON.
#![no_main]

use std::sync::Arc;

use borsh::BorshDeserialize;
use hinterland_fuzz::{BLOCKS, FIXTURE, create_ledger};
use hinterland_ledger::BlockTemplate;
use hinterland_types::{AdminAction, Authority, Batch, ProducerIndex, Slot};

const MAX_ACTION_COUNT: usize = 16;

/// Returns `None` for an action that no node admits.
fn sign_action(action: AdminAction, slot: Slot) -> Option<Arc<Batch>> {
    action.check_values().ok()?;
    let signer = match action.get_authority() {
        Authority::Participant(name) => Some(name),
        Authority::Operators => None,
    };
    let mut signers = signer.into_iter().chain(action.get_cosigner());
    signers.all(|name| FIXTURE.member_keys.contains_key(&name)).then_some(())?;
    let json = serde_json::to_vec(&action).unwrap();
    assert_eq!(serde_json::from_slice::<AdminAction>(&json).unwrap(), action);
    Batch::from_transaction(FIXTURE.sign_transaction(action, slot), slot).ok().map(Arc::new)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    drop(serde_json::from_slice::<AdminAction>(input).map(|action| action.check_values()));
    let mut remainder = input;
    let actions = std::iter::from_fn(|| AdminAction::deserialize(&mut remainder).ok());
    let [mut builder, mut replayer] = [(); 2].map(|()| {
        let mut ledger = create_ledger();
        for (finalized, _) in BLOCKS.iter() {
            ledger.replay_block(&finalized.block).unwrap();
            ledger.finalize_block(finalized.block.id());
        }
        ledger
    });
    let (mut parent, producer) = (BLOCKS[2].0.block.to_ref(), ProducerIndex(0));
    let key = FIXTURE.node_keys[&producer.into()].producer_key.as_ref().unwrap();
    for action in actions.take(MAX_ACTION_COUNT) {
        let slot = parent.slot.next();
        let Some(batch) = sign_action(action, slot) else { continue };
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 10_000 };
        let block = builder.build_block(&template, &[batch], key).unwrap();
        replayer.replay_block(&block).unwrap();
        // The next block would need the proof of the new epoch.
        if block.header().node_change.is_some() {
            return;
        }
        builder.finalize_block(block.id());
        replayer.finalize_block(block.id());
        parent = block.to_ref();
    }
});
