//! Keys that a rotation or a removal has retired.

use hinterland_types::AdminAction::*;
use hinterland_types::TransactionOutcome::*;
use hinterland_types::testing::{get_utility_name, parse_name};
use hinterland_types::*;

use crate::administration::create_key;
use crate::harness::{AGENT, Harness};

fn create_rotation(key: &SigningKey) -> AdminAction {
    RotateKey { participant: get_utility_name(0), public_key: key.public_key() }
}

#[test]
fn a_participant_cannot_return_to_a_retired_key_from_version_3() {
    for (version, expected) in [(RulesVersion::V2, Applied), (RulesVersion::LATEST, KeyInUse)] {
        let mut harness = Harness::default();
        harness.producer.set_build_version(version);
        let initial = create_rotation(&harness.fixture.member_keys[&get_utility_name(0)]);
        let rotations = [1, 2, 3, 1].map(|seed| create_rotation(&create_key(seed)));
        harness.submit_actions(1, &rotations[..1]);
        assert_eq!(harness.submit_actions(2, &rotations[1..]), [Applied, Applied, expected]);
        assert_eq!(harness.submit_actions(3, &[initial, rotations[1].clone()]), [expected; 2]);
    }
}

#[test]
fn a_removed_auditor_returns_only_with_a_new_key() {
    let mut harness = Harness::default();
    let auditor = parse_name("second-auditor");
    let additions =
        [1, 2].map(|seed| AddAuditor { auditor, public_key: create_key(seed).public_key() });
    harness.submit_actions(1, &additions[..1]);
    assert_eq!(harness.submit_actions(2, &[RemoveAuditor { auditor }]), [Applied]);
    assert_eq!(harness.submit_actions(3, &additions), [KeyInUse, Applied]);
}

#[test]
fn a_confirmation_that_its_own_block_cancels_awaits_nobody() {
    let mut harness = Harness::default();
    let [cancelled, kept] = ["a", "b"].map(|id| harness.fixture.create_trade(id, 0, 1));
    let batches = [
        harness.sign_batches(0, 1, &[cancelled]),
        harness.sign_batches(1, 1, &[kept]),
        harness.wrap_actions(1, &[create_rotation(&create_key(1))]),
    ];
    let finalization = harness.append_block(1, &batches.concat());
    let count_awaiting = |utility| {
        let index = finalization.view.directory().find_participant_index(get_utility_name(utility));
        finalization.tree.list_awaiting(index.unwrap()).len()
    };
    assert_eq!([0, 1].map(count_awaiting), [1, 0]);
}

/// A known defect: the state of an earlier version has no trace of such a key.
#[test]
#[should_panic(expected = "the retired key is accepted")]
fn a_key_that_was_added_and_retired_before_version_3_stays_retired() {
    let mut harness = Harness::default();
    let rotations = [1, 2].map(|seed| create_rotation(&create_key(seed)));
    harness.producer.set_build_version(RulesVersion::V2);
    harness.submit_actions(1, &rotations);
    harness.producer.set_build_version(RulesVersion::LATEST);
    assert_eq!(
        harness.submit_actions(2, &rotations[..1]),
        [KeyInUse],
        "the retired key is accepted"
    );
}

/// A known defect: the state does not say under which key an agent was authorised.
#[test]
#[should_panic(expected = "the agent of the retired key settles")]
fn a_rotation_under_version_1_has_revoked_the_agents_after_the_upgrade() {
    let mut harness = Harness::default();
    harness.producer.set_build_version(RulesVersion::V1);
    harness.submit_actions(1, &[create_rotation(&create_key(1))]);
    harness.producer.set_build_version(RulesVersion::LATEST);
    harness.append_block(2, &[]);
    let outcomes =
        harness.submit_confirmations(3, &[(AGENT, &harness.fixture.create_trade("a", 0, 1))]);
    assert_eq!(outcomes, [Outcome::Unauthorised], "the agent of the retired key settles");
}

/// A known defect: a token has no time of issue.
#[test]
#[should_panic(expected = "the token works on its last day")]
fn a_token_that_is_refused_for_its_lifetime_stays_refused() {
    let fixture = Harness::default().fixture;
    let chain = &fixture.chain;
    let subject = get_utility_name(0);
    let issued_at = chain.genesis().genesis_time_ms;
    let last_day = issued_at + 364 * MAX_TOKEN_LIFETIME;
    let token =
        Token::sign(chain, &fixture.member_keys[&subject], subject, last_day + MAX_TOKEN_LIFETIME);
    let is_refused = |now| token.verify(chain, chain.genesis_directory(), now).is_err();
    assert!(is_refused(issued_at));
    assert!(is_refused(last_day), "the token works on its last day");
}
