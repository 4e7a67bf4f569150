//! Histories with admissions, payments, credit limits and changes of the node set.

use hinterland_types::PaymentDirection::{self, *};
use hinterland_types::testing::parse_name;
use hinterland_types::{AdminAction, Epoch, Name, NodeChange, NodeId, Role, SigningKey};

use super::*;

fn create_payment(participant: Name, direction: PaymentDirection, units: i128) -> AdminAction {
    let reference = format!("P-{units}").parse().unwrap();
    AdminAction::RecordPayment { participant, direction, amount: Amount(units), reference }
}

fn create_admission(participant: Name) -> AdminAction {
    let public_key = SigningKey::generate().public_key();
    AdminAction::AdmitParticipant { participant, public_key, credit_limit: Amount(0) }
}

fn create_node_change() -> AdminAction {
    let removals = vec![NodeId::new(Role::Producer, 0)];
    AdminAction::ChangeNodes(NodeChange::new(Epoch(0), removals, Vec::new()))
}

/// Each action has what the chain adds to the balance of `utility-000` for it.
fn build_with_actions(actions: impl IntoIterator<Item = (AdminAction, i128)>) -> History {
    build_history(|b| actions.into_iter().for_each(|(action, change)| b.add_action(action, change)))
}

#[test]
fn true_history_with_a_node_change_an_admission_and_payments_passes() {
    let mut history = build_with_actions([
        (create_node_change(), 0),
        (create_admission(parse_name("new")), 0),
        (create_payment(parse_name("new"), FromParticipant, 1), 0),
        (create_payment(get_utility_name(0), ToParticipant, 2), -2),
    ]);
    history.conditions.primary_slots = Some(create_window(500, 2_500));
    assert_failures(&history, &[]);
}

#[test]
fn detects_payment_that_is_lost_or_repeated() {
    let payment = || create_payment(get_utility_name(0), FromParticipant, 7);
    assert_failures(&build_with_actions([(payment(), 7)]), &[]);
    assert_failures(&build_with_actions([(payment(), 0)]), &[CorrectAccounts]);
    assert_failures(&build_with_actions([(payment(), 7), (payment(), 7)]), &[ExactlyOnce]);
}

#[test]
fn detects_payment_before_the_admission_or_beyond_the_credit_limit() {
    let name = parse_name("new");
    for actions in [
        [create_payment(name, FromParticipant, 1), create_admission(name)],
        [create_admission(name), create_payment(name, ToParticipant, 1)],
    ] {
        assert_failures(&build_with_actions(actions.map(|a| (a, 0))), &[CorrectAccounts]);
    }
}

#[test]
fn credit_limit_applies_to_the_trades_of_later_blocks() {
    for (units, expected) in [(20_000_000, &[][..]), (19_999_999, &[CorrectAccounts])] {
        let participant = get_utility_name(0);
        let credit_limit = Amount(units);
        let action = AdminAction::SetCreditLimit { participant, credit_limit };
        assert_failures(&build_with_actions([(action, 0)]), expected);
    }
}

#[test]
fn detects_transaction_that_no_client_submitted() {
    let payment = create_payment(get_utility_name(1), FromParticipant, 1);
    for action in [payment, create_admission(parse_name("new")), create_node_change()] {
        let mut history = build_with_actions([(action, 0)]);
        history.transactions.clear();
        assert_failures(&history, &[SubmittedTerms]);
    }
}

#[test]
fn detects_receipt_of_another_transaction() {
    let mut history = build_with_actions([(create_admission(parse_name("new")), 0)]);
    history.transactions[0].transaction.action = create_admission(parse_name("other"));
    assert_failures(&history, &[ValidProof, SubmittedTerms]);
}

#[test]
fn detects_blocks_that_stay_in_an_ended_epoch() {
    let history = build_history(|builder| {
        builder.add_action(create_node_change(), 0);
        builder.follows_epochs = false;
    });
    assert_failures(&history, &[OneBlockPerHeight]);
}

#[test]
fn detects_false_epoch_proof() {
    let mut history = build_history(|_| {});
    history.audit.epoch_proofs = build_with_actions([(create_node_change(), 0)]).audit.epoch_proofs;
    let change = history.audit.epoch_proofs[0].as_node_change().unwrap().change.clone();
    let proof = hinterland_types::EpochProof::for_change(change, history.audit.proofs[0].clone());
    history.audit.epoch_proofs[0] = proof.into();
    assert_failures(&history, &[ValidProof]);
}
