//! Histories in which the block at height 1 rotates the key of the agent, which signs every trade.

use hinterland_types::testing::parse_name;
use hinterland_types::{AdminAction, SigningKey};

use super::*;
use crate::history::{KeyRequest, KeyUse};

#[track_caller]
fn assert_key_use_fails(
    expected: &[Check],
    is_new_key: bool,
    create_request: impl FnOnce(&History) -> KeyRequest,
) {
    let signer = parse_name("exchange");
    let new_key = SigningKey::generate().public_key();
    let action = AdminAction::RotateKey { participant: signer, public_key: new_key };
    let mut history = build_history(|builder| builder.add_action(action, 0));
    let mut participants = history.chain.genesis().participants.iter();
    let old_key = participants.find(|p| p.name == signer).unwrap().public_key;
    let public_key = if is_new_key { new_key } else { old_key };
    history.key_uses.push(KeyUse { signer, public_key, request: create_request(&history) });
    assert_failures(&history, expected);
}

#[test]
fn rotation_applies_to_the_batches_of_later_blocks() {
    for (is_new_key, trade_index, receipt_height, expected) in [
        (false, 0, None, &[][..]),
        (false, 1, None, &[OnlyCurrentKey]),
        (true, 0, None, &[OnlyCurrentKey]),
        (true, 1, Some(Height(2)), &[]),
        (true, 1, Some(Height(3)), &[ReceiptIsKept]),
    ] {
        assert_key_use_fails(expected, is_new_key, |history| {
            let trade = history.audit.lookups[trade_index].1.trade.clone();
            KeyRequest::Batch { trade, receipt_height }
        });
    }
}

#[test]
fn only_a_token_of_the_current_key_is_answered() {
    for (is_new_key, is_answered) in [(false, false), (false, true), (true, false), (true, true)] {
        let expected = if is_new_key == is_answered { &[][..] } else { &[OnlyCurrentKey] };
        let read = KeyRequest::Read { node: VALIDATOR, height: Height(1), is_answered };
        assert_key_use_fails(expected, is_new_key, |_| read);
    }
}
