//! P4: a node that answers never falls below a height that it has reported, not even after a
//! restart on an old or empty disk.

use std::collections::HashMap;

use hinterland_api_types::ErrorCode;
use hinterland_types::{Height, NodeId, NodeState};

use super::{Check, Violations};
use crate::history::{History, Observation, Response};

#[derive(Default)]
struct NodeView {
    /// The greatest height that the node has reported while it answered reads.
    height: Height,
    is_stalled: bool,
    /// Set if the node has refused a read since its last status.
    has_refused: bool,
}

pub fn check_reads(history: &History, violations: &mut Violations) {
    let mut views: HashMap<NodeId, NodeView> = HashMap::new();
    for Observation { node, response, response_unix_ms, .. } in history.iter_honest_observations() {
        let view = views.entry(*node).or_default();
        let mut report_refusal = |cause: String| {
            let description = format!("{node} refused a read at {response_unix_ms}: {cause}");
            violations.add(Check::ReadIsAnswered, description);
        };
        let height = match response {
            Response::Status(status) => {
                let is_stalled = status.state == NodeState::Stalled;
                if view.is_stalled && view.has_refused && is_stalled {
                    report_refusal("it was stalled before and after".to_owned());
                }
                (view.is_stalled, view.has_refused) = (is_stalled, false);
                status.state.may_answer_reads().then_some(status.finalized_height)
            }
            Response::Account(account) => Some(account.height),
            Response::RefusedRead(refusal) => {
                view.has_refused = true;
                // Before height 1 there is no header that could prove an account.
                let is_allowed = matches!(refusal.code, ErrorCode::Syncing | ErrorCode::Overloaded)
                    || view.height == Height(0);
                if !is_allowed || !refusal.has_retry_after {
                    report_refusal(format!("{refusal:?}"));
                }
                None
            }
            Response::Lookup { answer, .. } => answer.as_ref().ok().map(|lookup| lookup.height),
            Response::Block { .. } | Response::Write { .. } => None,
        };
        match height {
            Some(height) if height < view.height => violations.add(
                Check::MonotonicHeight,
                format!(
                    "{node} answered at height {height} at {response_unix_ms}, after {}",
                    view.height
                ),
            ),
            Some(height) => view.height = height,
            None => {}
        }
    }
    for (node, failure) in &history.audit.failures {
        violations.add(Check::ReadIsAnswered, format!("{node} failed the audit at {failure}"));
    }
}
