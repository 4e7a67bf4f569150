//! The effect of each action.

use std::sync::Arc;

use hinterland_types::AdminAction::*;
use hinterland_types::PaymentDirection::{FromParticipant, ToParticipant};
use hinterland_types::TransactionOutcome::*;
use hinterland_types::testing::{Fixture, FixtureConfig, get_utility_name, parse_name};
use hinterland_types::*;

use crate::harness::{AGENT, GATE_SLOT, Harness, QUARTER_HOUR};

/// The amount of a trade from `Fixture::create_trade`.
const TRADE_AMOUNT: i128 = 5_000_000;

pub fn create_key(seed: u8) -> SigningKey {
    Hash([seed; 32]).into()
}

pub fn wrap_transaction(signed: SignedTransaction, expiry_slot: u64) -> Arc<Batch> {
    Arc::new(Batch::from_transaction(signed, Slot(expiry_slot)).unwrap())
}

pub fn create_payment(
    utility: u16,
    direction: PaymentDirection,
    amount: i128,
    reference: &str,
) -> AdminAction {
    let participant = get_utility_name(utility);
    let amount = Amount(amount);
    RecordPayment { participant, direction, amount, reference: reference.parse().unwrap() }
}

/// Admits the utility with the key `create_key(seed)`.
pub fn create_admission(utility: u16, seed: u8) -> AdminAction {
    let participant = get_utility_name(utility);
    let public_key = create_key(seed).public_key();
    AdmitParticipant { participant, public_key, credit_limit: Amount(TRADE_AMOUNT) }
}

impl Harness {
    pub fn wrap_actions(&self, slot: u64, actions: &[AdminAction]) -> Vec<Arc<Batch>> {
        let sign = |action: &AdminAction| self.fixture.sign_transaction(action.clone(), Slot(slot));
        actions.iter().map(|action| wrap_transaction(sign(action), slot)).collect()
    }

    /// Finalizes a block of `actions`, and returns their outcomes after verifying their proofs.
    pub fn submit_actions(
        &mut self,
        slot: u64,
        actions: &[AdminAction],
    ) -> Vec<TransactionOutcome> {
        let finalization = self.append_block(slot, &self.wrap_actions(slot, actions));
        let proof = self.fixture.prove_finality(&finalization.block);
        let verify_outcome = |transaction: &Transaction| {
            let location = finalization.view.find_transaction(transaction.compute_id()).unwrap();
            let result =
                finalization.tree.prove_transaction(location.leaf_index, proof.clone()).unwrap();
            result.verify(&self.fixture.chain, transaction.compute_id()).unwrap();
            result.outcome
        };
        iter_transactions(finalization.block.batches()).map(verify_outcome).collect()
    }

    /// Extends the gate of `Fixture::create_trade`, and of the later deliveries, to `closing_slot`.
    pub fn create_extension(&self, closing_slot: u64) -> AdminAction {
        ExtendGate(GateExtension {
            first_delivery: self.fixture.create_trade("t", 0, 1).delivery_start,
            closes_at: DateTime(self.fixture.chain.get_slot_start(Slot(closing_slot))),
        })
    }
}

#[test]
fn a_refused_action_changes_neither_the_directory_nor_an_account() {
    let mut harness = Harness::new(Parameters::default(), Amount(100));
    let known = get_utility_name(0);
    let participant = get_utility_name(9);
    let public_key = create_key(1).public_key();
    let credit_limit = Amount(1);
    let get_key = |name| harness.fixture.member_keys[&parse_name(name)].public_key();
    let admit_as =
        |name| AdmitParticipant { participant: parse_name(name), public_key, credit_limit };
    let cases = [
        (admit_as("utility-000"), NameInUse),
        (admit_as("auditor"), NameInUse),
        (admit_as("operator-2"), NameInUse),
        (AdmitParticipant { participant, public_key: get_key("exchange"), credit_limit }, KeyInUse),
        (RotateKey { participant: known, public_key: get_key("operator-0") }, KeyInUse),
        (RotateKey { participant, public_key }, UnknownParticipant),
        (SuspendParticipant { participant }, UnknownParticipant),
        (ReinstateParticipant { participant }, UnknownParticipant),
        (SetCreditLimit { participant, credit_limit }, UnknownParticipant),
        (create_payment(9, FromParticipant, 1, "a"), UnknownParticipant),
        (create_payment(0, ToParticipant, 101, "a"), CreditExceeded),
        (AuthoriseAgent { participant: known, agent: participant }, UnknownParticipant),
        (RevokeAgent { participant: known, agent: get_utility_name(1) }, UnknownAgent),
        (harness.create_extension(1), TooLate),
    ];
    let before = harness.get_view();
    for ((action, expected), slot) in cases.into_iter().zip(1..) {
        assert_eq!(
            harness.submit_actions(slot, std::slice::from_ref(&action)),
            [expected],
            "{action:?}"
        );
        let after = harness.get_view();
        assert_eq!(after.directory().state(), before.directory().state());
        assert_eq!(
            after.prove_directory().0.accounts_root,
            before.prove_directory().0.accounts_root
        );
    }
}

#[test]
fn an_admitted_participant_trades_from_the_next_block_and_old_trees_keep_their_roots() {
    check_admission(RulesVersion::V2, Applied, 7);
    check_admission(RulesVersion::LATEST, UnknownParticipant, 0);
}

fn check_admission(
    rules_version: RulesVersion,
    payment_outcome: TransactionOutcome,
    deposit: i128,
) {
    let mut harness = Harness::default();
    harness.producer.set_build_version(rules_version);
    let participant = get_utility_name(9);
    let trade = harness.fixture.create_trade("t", 9, 1);
    harness.fixture.member_keys.insert(participant, create_key(1));
    let actions = [
        create_admission(9, 1),
        create_admission(9, 2),
        create_admission(8, 1),
        create_payment(9, FromParticipant, 7, "a"),
    ];
    let early = harness.sign_batches(9, 1, std::slice::from_ref(&trade));
    let settled = harness.sign_batches(AGENT, 1, &harness.create_trades("s", 1));
    let old =
        harness.append_block(1, &[harness.wrap_actions(1, &actions), early, settled].concat());
    assert_eq!(
        old.tree.results().transaction_outcomes,
        [Applied, NameInUse, KeyInUse, payment_outcome]
    );
    assert_eq!(old.tree.results().outcomes, [Outcome::Settled]);
    let hinterland_ledger::TradeStatus::Final(location) =
        old.view.find_trade(&harness.create_trades("s", 1)[0].to_identity())
    else {
        panic!("the trade is not final")
    };
    assert_eq!(
        old.tree.get_result(location.leaf_index).unwrap().trade.to_trade_id().as_str(),
        "s0"
    );

    let outcomes = harness.submit_confirmations(2, &[(9, &trade), (1, &trade)]);
    assert_eq!(outcomes, [Outcome::Pending, Outcome::Settled]);
    assert_eq!(harness.get_balance(9), deposit - TRADE_AMOUNT);
    let latest = harness.append_block(3, &[]);
    let (account, proof) = latest.view.prove_account(participant).unwrap();
    proof.verify_account(latest.block.header(), &account).unwrap();
    let directory = latest.view.directory();
    let (proof, settings) = latest.view.prove_directory();
    let secret_digest = settings.unwrap().secret_digest;
    proof.verify(latest.block.header(), directory, secret_digest).unwrap();
    assert!(
        proof
            .verify(latest.block.header(), harness.fixture.chain.genesis_directory(), secret_digest)
            .is_err()
    );
    let rebuilt = ResultTree::new(directory, old.block.batches(), old.tree.results().clone());
    assert_eq!(rebuilt.root(), old.block.header().results_root);
}

#[test]
fn a_suspension_refuses_only_the_new_confirmations_that_involve_the_participant() {
    for name in ["utility-000", "utility-001", "exchange"] {
        let mut harness = Harness::default();
        let participant = parse_name(name);
        let [old, new] = ["old", "new"].map(|id| harness.fixture.create_trade(id, 0, 1));
        let unrelated = harness.fixture.create_trade("unrelated", 2, 3);
        harness.submit_confirmations(1, &[(AGENT, &old)]);
        assert_eq!(harness.submit_actions(2, &[SuspendParticipant { participant }]), [Applied]);
        let outcomes =
            harness.submit_confirmations(3, &[(AGENT, &old), (AGENT, &new), (2, &unrelated)]);
        assert!(
            matches!(outcomes[..], [Outcome::Duplicate(_), Outcome::Suspended, Outcome::Pending]),
            "{name}: {outcomes:?}"
        );
        harness.submit_actions(4, &[ReinstateParticipant { participant }]);
        assert_eq!(harness.submit_confirmations(5, &[(AGENT, &new)]), [Outcome::Settled]);
    }
}

#[test]
fn a_revocation_hides_earlier_results_and_does_not_invalidate_the_agents_batch() {
    let mut harness = Harness::default();
    let participant = get_utility_name(0);
    let agent = parse_name("exchange");
    let trades = [("old", 0), ("new", 0), ("other", 2)]
        .map(|(id, buyer)| harness.fixture.create_trade(id, buyer, 1));
    harness.submit_confirmations(1, &[(AGENT, &trades[0])]);
    assert_eq!(harness.submit_actions(2, &[RevokeAgent { participant, agent }]), [Applied]);
    let tree = harness.append_block(3, &harness.sign_batches(AGENT, 3, &trades)).tree;
    assert_eq!(
        tree.results().outcomes,
        [Outcome::Unauthorised, Outcome::Unauthorised, Outcome::Settled]
    );
    harness.submit_actions(4, &[AuthoriseAgent { participant, agent }]);
    assert_eq!(harness.submit_confirmations(5, &[(AGENT, &trades[1])]), [Outcome::Settled]);
}

/// Returns a chain on which utility 0 has 100 agents: the exchange, and utilities 100 to 198.
fn authorise_100_agents(rules_version: RulesVersion) -> Harness {
    let mut harness = Harness::default();
    harness.producer.set_build_version(rules_version);
    let admissions: Vec<_> = (100..200).map(|index| create_admission(index, index as u8)).collect();
    harness.append_block(1, &harness.wrap_actions(1, &admissions));
    for index in 100..199 {
        assert_eq!(harness.submit_actions(index.into(), &[authorise_agent(index)]), [Applied]);
    }
    harness
}

fn authorise_agent(utility: u16) -> AdminAction {
    AuthoriseAgent { participant: get_utility_name(0), agent: get_utility_name(utility) }
}

#[test]
fn a_participant_has_at_most_100_agents_and_only_version_1_counts_revoked_ones() {
    for (rules_version, expected) in
        [(RulesVersion::V1, [LimitReached, Applied]), (RulesVersion::V2, [Applied, LimitReached])]
    {
        let mut harness = authorise_100_agents(rules_version);
        assert_eq!(harness.submit_actions(200, &[authorise_agent(199)]), [LimitReached]);
        assert_eq!(harness.submit_actions(201, &[authorise_agent(198)]), [Applied]);
        let revocation =
            RevokeAgent { participant: get_utility_name(0), agent: get_utility_name(198) };
        assert_eq!(harness.submit_actions(202, &[revocation]), [Applied]);
        assert_eq!(harness.submit_actions(203, &[authorise_agent(199)]), [expected[0]]);
        assert_eq!(harness.submit_actions(204, &[authorise_agent(198)]), [expected[1]]);
    }
}

/// A genesis file may exceed the limit.
#[test]
fn version_1_authorises_a_revoked_agent_again_above_the_limit() {
    let fixture = Fixture::new(&FixtureConfig { participant_count: 102, ..Default::default() });
    let mut genesis = fixture.chain.genesis().clone();
    genesis.participants[0].agents = (1..102).map(get_utility_name).collect();
    let chain = Chain::new(genesis).unwrap().into();
    let mut harness = Harness::from_fixture(Fixture { chain, ..fixture });
    harness.producer.set_build_version(RulesVersion::V1);
    let revocation = RevokeAgent { participant: get_utility_name(0), agent: get_utility_name(1) };
    assert_eq!(harness.submit_actions(1, &[revocation]), [Applied]);
    assert_eq!(harness.submit_actions(2, &[authorise_agent(1)]), [Applied]);
}

#[test]
fn a_rotation_frees_the_agent_slots_that_a_stolen_key_has_filled() {
    let mut harness = authorise_100_agents(RulesVersion::LATEST);
    let participant = get_utility_name(0);
    let key = SigningKey::from(Hash([7; 32]));
    let rotation = RotateKey { participant, public_key: key.public_key() };
    assert_eq!(harness.submit_actions(200, &[rotation]), [Applied]);
    harness.fixture.member_keys.insert(participant, key);
    assert_eq!(harness.submit_actions(201, &[authorise_agent(199)]), [Applied]);
}

#[test]
fn revoked_agents_count_toward_the_limit_once_the_directory_holds_500_000() {
    let fixture = Fixture::new(&FixtureConfig { participant_count: 1_002, ..Default::default() });
    let mut genesis = fixture.chain.genesis().clone();
    for (participant, own_index) in genesis.participants.iter_mut().zip(0..500) {
        let agent_indexes = (0..=1_000).filter(|&index| index != own_index);
        participant.agents = agent_indexes.map(get_utility_name).collect();
    }
    let chain = Chain::new(genesis).unwrap().into();
    let mut harness = Harness::from_fixture(Fixture { chain, ..fixture });
    let mut rotations = Vec::new();
    for participant in (0..500).map(get_utility_name) {
        let key = SigningKey::from(Hash::of_value("rotated key", &participant));
        rotations.push(RotateKey { participant, public_key: key.public_key() });
        harness.fixture.member_keys.insert(participant, key);
    }
    let agent = get_utility_name(1_001);
    let authorise_for = |utility| AuthoriseAgent { participant: get_utility_name(utility), agent };

    for (actions, slot) in rotations[..499].chunks(100).zip(1..) {
        harness.append_block(slot, &harness.wrap_actions(slot, actions));
    }
    assert_eq!(harness.submit_actions(6, &[authorise_for(0)]), [Applied]);
    assert_eq!(harness.submit_actions(7, &rotations[499..]), [Applied]);
    assert_eq!(harness.submit_actions(8, &[authorise_for(1)]), [LimitReached]);
    assert_eq!(harness.submit_actions(9, &[authorise_for(500)]), [Applied]);
}

#[test]
fn a_credit_limit_applies_from_the_next_block_even_below_the_debt() {
    let mut harness = Harness::default();
    let participant = get_utility_name(0);
    let trades = harness.create_trades("t", 3);
    let set_limit = |amount| SetCreditLimit { participant, credit_limit: Amount(amount) };
    let batches =
        [harness.wrap_actions(1, &[set_limit(0)]), harness.sign_batches(AGENT, 1, &trades[..1])];
    assert_eq!(
        harness.append_block(1, &batches.concat()).tree.results().outcomes,
        [Outcome::Settled]
    );
    assert_eq!(harness.submit_confirmations(2, &[(AGENT, &trades[1])]), [Outcome::CreditRejected]);
    harness.submit_actions(3, &[set_limit(2 * TRADE_AMOUNT)]);
    assert_eq!(harness.submit_confirmations(4, &[(AGENT, &trades[2])]), [Outcome::Settled]);
}

#[test]
fn payments_clear_balances_once_per_reference_and_cash_sums_to_zero() {
    let mut harness = Harness::new(Parameters::default(), Amount(TRADE_AMOUNT));
    harness.submit_confirmations(1, &[(AGENT, &harness.create_trades("t", 1)[0])]);
    let later = 400 * 96 * QUARTER_HOUR;
    let incoming = create_payment(0, FromParticipant, TRADE_AMOUNT, "in");
    let steps = [
        (
            2,
            vec![incoming.clone(), create_payment(1, FromParticipant, 1, "in")],
            vec![Applied, DuplicateReference],
            [0, TRADE_AMOUNT],
        ),
        (
            3,
            vec![create_payment(1, ToParticipant, 2 * TRADE_AMOUNT + 1, "out")],
            vec![CreditExceeded],
            [0, TRADE_AMOUNT],
        ),
        (later, vec![create_payment(1, ToParticipant, TRADE_AMOUNT, "out")], vec![Applied], [0, 0]),
        (later + 1, vec![incoming], vec![DuplicateReference], [0, 0]),
    ];
    for (slot, actions, outcomes, balances) in steps {
        assert_eq!(harness.submit_actions(slot, &actions), outcomes);
        assert_eq!([0, 1].map(|utility| harness.get_balance(utility)), balances);
        assert_eq!(harness.get_view().clearing_balance().0, -balances.iter().sum::<i128>());
    }
}

#[test]
fn a_summary_lists_exactly_the_transactions_applied_to_its_participant() {
    let mut harness = Harness::default();
    let actions =
        [create_payment(0, FromParticipant, 1, "a"), create_payment(1, FromParticipant, 1, "a")];
    let finalization = harness.append_block(1, &harness.wrap_actions(1, &actions));
    for (index, expected) in [(0, &actions[..1]), (1, &[])] {
        let proven = finalization
            .tree
            .prove_participant(index, harness.fixture.prove_finality(&finalization.block));
        let verified = proven.verify(&harness.fixture.chain).unwrap();
        let summary = verified.summary().unwrap();
        assert!(summary.transactions.iter().map(|transaction| &transaction.action).eq(expected));
    }
}

#[test]
fn an_extension_delays_closure_expiry_and_the_end_of_retention() {
    let mut harness = Harness::default();
    let [early, pending, late, refused] =
        ["a", "b", "c", "d"].map(|id| harness.fixture.create_trade(id, 0, 1));
    let mut uncovered = harness.fixture.create_trade("e", 0, 1);
    uncovered.delivery_start.0 -= 1;
    let closing_slot = GATE_SLOT + 12 * QUARTER_HOUR + 7;
    harness.submit_confirmations(1, &[(AGENT, &early), (0, &pending)]);
    assert_eq!(harness.submit_actions(2, &[harness.create_extension(closing_slot)]), [Applied]);
    // A shorter extension does not shorten an earlier one.
    assert_eq!(harness.submit_actions(3, &[harness.create_extension(GATE_SLOT + 1)]), [Applied]);

    harness.run_until(closing_slot - 2);
    assert_eq!(harness.append_block(closing_slot - 2, &[]).tree.results().expired, []);
    let outcomes = harness.submit_confirmations(
        closing_slot - 1,
        &[(AGENT, &early), (AGENT, &late), (AGENT, &uncovered)],
    );
    assert!(
        matches!(outcomes[..], [Outcome::Duplicate(_), Outcome::Settled, Outcome::OutsideWindow]),
        "{outcomes:?}"
    );
    let tree = harness
        .append_block(closing_slot, &harness.sign_batches(AGENT, closing_slot, &[refused]))
        .tree;
    assert_eq!(
        (tree.results().expired.len(), &tree.results().outcomes[..]),
        (1, &[Outcome::OutsideWindow][..])
    );
    let retention_end = closing_slot + 4 * QUARTER_HOUR;
    harness.run_until(retention_end - 1);
    let outcomes = harness.submit_confirmations(retention_end - 1, &[(AGENT, &early)]);
    assert!(matches!(outcomes[..], [Outcome::Duplicate(_)]), "{outcomes:?}");
    assert_eq!(
        harness.submit_confirmations(retention_end, &[(AGENT, &early)]),
        [Outcome::OutsideWindow]
    );
}

#[test]
fn a_gate_reopens_only_while_its_results_are_retained_so_no_trade_settles_twice() {
    let retention_end = GATE_SLOT + 4 * QUARTER_HOUR;
    for (slot, expected, settled_count) in
        [(retention_end - 1, Applied, 2), (retention_end, TooLate, 1)]
    {
        let mut harness = Harness::default();
        let [old, new] = ["old", "new"].map(|id| harness.fixture.create_trade(id, 0, 1));
        harness.submit_confirmations(1, &[(AGENT, &old)]);
        let extension = harness.create_extension(slot + 9 * QUARTER_HOUR);
        harness.run_until(slot);
        assert_eq!(harness.submit_actions(slot, &[extension]), [expected]);
        harness.run_until(slot + 8 * QUARTER_HOUR + 1);
        harness.submit_confirmations(slot + 8 * QUARTER_HOUR + 1, &[(AGENT, &old), (AGENT, &new)]);
        assert_eq!(harness.get_balance(1), settled_count * TRADE_AMOUNT);
    }
}

#[test]
fn no_action_finds_a_participant_in_the_block_of_its_admission_from_version_3() {
    let participant = get_utility_name(9);
    let payment = create_payment(9, FromParticipant, 1, "P-1");
    let actions = [
        create_admission(9, 1),
        payment.clone(),
        SetCreditLimit { participant, credit_limit: Amount(1) },
        create_admission(9, 2),
    ];
    for (version, expected, expected_later) in [
        (RulesVersion::V2, Applied, DuplicateReference),
        (RulesVersion::LATEST, UnknownParticipant, Applied),
    ] {
        let mut harness = Harness::default();
        harness.producer.set_build_version(version);
        assert_eq!(harness.submit_actions(1, &actions), [Applied, expected, expected, NameInUse]);
        assert_eq!(harness.submit_actions(2, std::slice::from_ref(&payment)), [expected_later]);
    }
}
