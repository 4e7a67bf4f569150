//! Changes of the operators, the auditors and the threshold.

use hinterland_types::AdminAction::*;
use hinterland_types::TransactionOutcome::*;
use hinterland_types::testing::parse_name;
use hinterland_types::*;

use crate::administration::{create_key, wrap_transaction};
use crate::harness::Harness;

fn add_operator(name: &str, seed: u8) -> AdminAction {
    AddOperator { operator: parse_name(name), public_key: create_key(seed).public_key() }
}

fn add_auditor(name: &str, seed: u8) -> AdminAction {
    AddAuditor { auditor: parse_name(name), public_key: create_key(seed).public_key() }
}

fn remove_operator(name: &str) -> AdminAction {
    RemoveOperator { operator: parse_name(name) }
}

fn sign_suspension(harness: &Harness, signers: &[(&str, &SigningKey)]) -> std::sync::Arc<Batch> {
    let action = SuspendParticipant { participant: parse_name("exchange") };
    let transaction = harness.fixture.sign_transaction(action, Slot(9)).transaction;
    let mut signed = SignedTransaction::new(transaction);
    for (signer, key) in signers {
        signed.add_signature(&harness.fixture.chain, parse_name(signer), key);
    }
    wrap_transaction(signed, 9)
}

#[test]
fn each_change_sees_the_earlier_ones_of_its_block() {
    let mut harness = Harness::default();
    let operator = parse_name("dora");
    let public_key = create_key(3).public_key();
    let auditor_key = harness.fixture.member_keys[&parse_name("auditor")].public_key();
    let (actions, expected): (Vec<_>, Vec<_>) = [
        (SetOperatorThreshold { operator_threshold: 4 }, TooFewOperators),
        (remove_operator("operator-2"), Applied),
        (remove_operator("operator-1"), TooFewOperators),
        (remove_operator("auditor"), UnknownMember),
        (RemoveAuditor { auditor: parse_name("operator-0") }, UnknownMember),
        (RemoveAuditor { auditor: parse_name("auditor") }, Applied),
        (add_operator("auditor", 1), NameInUse),
        (AddOperator { operator, public_key: auditor_key }, KeyInUse),
        (add_operator("exchange", 1), NameInUse),
        (add_operator("dora", 1), Applied),
        (add_auditor("dora", 2), NameInUse),
        (add_auditor("erik", 1), KeyInUse),
        (
            AdmitParticipant { participant: operator, public_key, credit_limit: Amount(0) },
            NameInUse,
        ),
        (add_auditor("auditor", 2), Applied),
        (SetOperatorThreshold { operator_threshold: 3 }, Applied),
    ]
    .into_iter()
    .unzip();
    assert_eq!(harness.submit_actions(1, &actions), expected);

    let view = harness.get_view();
    let settings = view.directory().settings();
    let names = Vec::from_iter(settings.iter_readers().map(|reader| reader.name.to_string()));
    assert_eq!(names, ["auditor", "operator-0", "operator-1", "dora"]);
    assert_eq!(settings.auditors[0].public_key, create_key(2).public_key());
    assert_eq!(settings.operator_threshold, 3);
}

#[test]
fn signatures_count_under_the_current_operators_even_if_they_were_verified_before() {
    let mut harness = Harness::default();
    let chain = harness.fixture.chain.clone();
    let [first, third] = ["operator-0", "operator-2"]
        .map(|name| (name, harness.fixture.member_keys[&parse_name(name)].clone()));
    let first = (first.0, &first.1);
    let third = (third.0, &third.1);
    let new_key = create_key(1);
    let old = sign_suspension(&harness, &[first, third]);
    old.verify(&chain, chain.genesis_directory()).unwrap();
    let get_error = |harness: &Harness, batch: &Batch| {
        batch.verify(&chain, harness.get_view().directory()).unwrap_err().to_string()
    };

    harness.submit_actions(1, &[remove_operator("operator-2")]);
    assert!(get_error(&harness, &old).contains("operator-2 may not sign"));
    harness.submit_actions(2, &[add_operator("operator-2", 1)]);
    assert!(get_error(&harness, &old).contains("does not verify"));
    let new = sign_suspension(&harness, &[first, ("operator-2", &new_key)]);
    new.verify(&chain, harness.get_view().directory()).unwrap();
    harness.submit_actions(3, &[SetOperatorThreshold { operator_threshold: 3 }]);
    assert!(get_error(&harness, &new).contains("requires 3"));
}

#[test]
fn a_directory_with_changed_settings_verifies_as_in_the_first_release() {
    let mut harness = Harness::default();
    let latest = harness.append_block(1, &harness.wrap_actions(1, &[add_auditor("dora", 1)]));
    let header = latest.block.header();
    let state = latest.view.directory().state();
    let (proof, settings) = latest.view.prove_directory();
    let digest =
        Hash::of_value("hinterland/directory", &(&state.participants, &state.gate_extensions));
    let internal_digest = merkle::hash_node(&digest, &proof.private_digest);
    assert_eq!(merkle::hash_node(&proof.accounts_root, &internal_digest), header.state_root);

    // A node cannot conceal the change from a current client.
    let genesis = harness.fixture.chain.genesis();
    let settings = settings.unwrap();
    let verify = |settings| {
        let finality_proof = harness.fixture.prove_finality(&latest.block);
        let height = header.height;
        let directory = state.clone();
        hinterland_api_types::DirectoryResponse {
            height,
            directory,
            proof,
            settings,
            finality_proof,
        }
        .verify(genesis, header)
    };
    assert_eq!(verify(Some(settings.clone())).unwrap().settings().auditors.len(), 2);
    assert!(verify(None).is_err());
    assert!(verify(Some(SettingsProof { overrides: Vec::new(), ..settings })).is_err());
}
