//! P3 for rotated keys: a key signs and reads only while it is its participant's current key.

use std::collections::{HashMap, HashSet};

use hinterland_types::{AdminAction, Height, Name, PublicKey, Trade};

use super::ledger::FinalResult;
use super::{Check, Violations};
use crate::history::{History, KeyRequest, KeyUse};

pub fn check_key_uses(
    history: &History,
    results: &[FinalResult],
    actions: &[(Height, &AdminAction)],
    violations: &mut Violations,
) {
    // Returns the key of `name` after the block at `height`.
    let find_key = |name: Name, height: Height| {
        let earlier_actions = actions.iter().filter(|(action_height, _)| *action_height <= height);
        let rotated_key = earlier_actions.rev().find_map(|(_, action)| match **action {
            AdminAction::RotateKey { participant, public_key } if participant == name => {
                Some(public_key)
            }
            _ => None,
        });
        let mut participants = history.chain.genesis().participants.iter();
        rotated_key.or_else(|| participants.find(|p| p.name == name).map(|p| p.public_key))
    };
    let mut signing_keys: HashMap<&Trade, Vec<PublicKey>> = HashMap::new();
    for key_use in &history.key_uses {
        if let Some(trade) = key_use.get_trade() {
            signing_keys.entry(trade).or_default().push(key_use.public_key);
        }
    }
    let mut final_trades = HashSet::new();
    for &(height, result) in results {
        let Some(keys) = signing_keys.get(&result.trade) else { continue };
        final_trades.insert((height, &result.trade));
        let current_key = find_key(result.submitter, Height(height.0 - 1));
        if !current_key.is_some_and(|key| keys.contains(&key)) {
            let identity = result.trade.to_identity();
            let signer = result.submitter;
            let description =
                format!("{identity} is final at height {height} under another key of {signer}");
            violations.add(Check::OnlyCurrentKey, description);
        }
    }
    for KeyUse { signer, public_key, request } in &history.key_uses {
        match *request {
            KeyRequest::Batch { ref trade, receipt_height: Some(height) }
                if !final_trades.contains(&(height, trade)) =>
            {
                let identity = trade.to_identity();
                let description = format!("the chain lacks {identity} at height {height}");
                violations.add(Check::ReceiptIsKept, description);
            }
            KeyRequest::Read { node, height, is_answered }
                if is_answered != (find_key(*signer, height) == Some(*public_key)) =>
            {
                let verb = if is_answered { "accepted a retired" } else { "refused the current" };
                let description = format!("{node} {verb} key of {signer} at height {height}");
                violations.add(Check::OnlyCurrentKey, description);
            }
            _ => {}
        }
    }
}
