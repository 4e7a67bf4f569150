use std::sync::Arc;

use super::{SafetyError, SafetyRules};
use crate::replica::{BlockState, BlockTree, Certificates, VerifiedQc};
use crate::tests::harness::*;

fn verify_qc(qc: &QuorumCertificate) -> VerifiedQc {
    Certificates::new(&FIXTURE.chain).insert_qc(&FIXTURE.chain, qc).unwrap()
}

/// A validator that has executed X and Y, two children of the genesis block. X is certified in
/// round 5.
struct Setup {
    rules: SafetyRules,
    tree: BlockTree,
    x: BlockRef,
    y: BlockRef,
    x_qc: QuorumCertificate,
}

impl Setup {
    fn new(record: Option<SafetyRecord>) -> Self {
        let mut tree = BlockTree::new(FIXTURE.chain.genesis_block());
        let [x, y] = [0, 1].map(build_block).map(|block| {
            tree.insert_block(Arc::clone(&block));
            tree.set_state(&block, BlockState::Executed);
            block.to_ref()
        });
        let x_qc = FIXTURE.certify(create_vote_data(5, x, &create_genesis_qc()));
        Self { rules: SafetyRules::new(get_voting_key(0).clone(), record), tree, x, y, x_qc }
    }

    /// Returns a validator that has cast its commit vote for X in round 6.
    fn with_lock_on_x() -> Self {
        let mut setup = Self::new(Some(SafetyRecord::for_genesis(&FIXTURE.chain)));
        setup.request_vote(6, setup.x, setup.x_qc.clone()).unwrap();
        setup
    }

    fn request_vote(
        &mut self,
        round: u64,
        block: BlockRef,
        justify: QuorumCertificate,
    ) -> Result<Vote, SafetyError> {
        self.sign_vote(create_vote_data(round, block, &justify), &justify, block)
    }

    /// Also asserts that a refusal leaves the record unchanged.
    fn sign_vote(
        &mut self,
        data: VoteData,
        justify: &QuorumCertificate,
        executed: BlockRef,
    ) -> Result<Vote, SafetyError> {
        let previous_record = self.rules.record().cloned();
        let executed = self.tree.find_executed(executed).unwrap();
        let result = self.rules.sign_vote(&FIXTURE.chain, data, &verify_qc(justify), executed);
        assert!(result.is_ok() || self.rules.record() == previous_record.as_ref());
        result
    }
}

#[test]
fn vote_is_recorded_with_its_lock_and_may_be_repeated() {
    let mut setup = Setup::with_lock_on_x();
    let vote = setup.request_vote(6, setup.x, setup.x_qc.clone()).unwrap();
    assert!(vote.verify(&FIXTURE.chain, ValidatorIndex(0)));
    let record = setup.rules.record().unwrap();
    assert_eq!((record.last_vote, &record.locked_qc), (Some(vote.data), &setup.x_qc));
}

#[test]
fn validator_without_a_record_votes_only_after_recovery() {
    let mut setup = Setup::new(None);
    assert_eq!(setup.request_vote(6, setup.x, setup.x_qc.clone()), Err(SafetyError::NoRecord));
    setup.rules.raise_lock(&FIXTURE.chain, &verify_qc(&setup.x_qc));
    let result = setup.request_vote(6, setup.y, create_genesis_qc());
    assert!(matches!(result, Err(SafetyError::BelowLock { .. })), "result is {result:?}");
    assert!(setup.request_vote(6, setup.x, setup.x_qc.clone()).is_ok());
}

#[test]
fn vote_must_name_the_epoch_view_and_block_of_its_justify() {
    let mut setup = Setup::with_lock_on_x();
    let valid = create_vote_data(9, setup.x, &setup.x_qc);
    for data in [
        VoteData { epoch: Epoch(1), ..valid },
        VoteData { justify_view: create_view(8), ..valid },
        VoteData { justify_block: FIXTURE.chain.genesis_block(), ..valid },
    ] {
        let VoteData { epoch, justify_view, .. } = data;
        let result = setup.sign_vote(data, &setup.x_qc.clone(), setup.x);
        assert_eq!(result, Err(SafetyError::WrongJustify { epoch, justify_view }));
    }
}

#[test]
fn justify_must_be_from_an_earlier_view() {
    let mut setup = Setup::new(Some(SafetyRecord::for_genesis(&FIXTURE.chain)));
    for round in [4, 5] {
        let justify_view = create_view(5);
        let view = create_view(round);
        let result = setup.request_vote(round, setup.x, setup.x_qc.clone());
        assert_eq!(result, Err(SafetyError::JustifyNotEarlier { justify_view, view }));
    }
}

#[test]
fn sibling_or_parent_of_the_justified_block_is_refused() {
    let mut setup = Setup::with_lock_on_x();
    for block in [setup.y, FIXTURE.chain.genesis_block()] {
        let result = setup.request_vote(7, block, setup.x_qc.clone());
        assert_eq!(result, Err(SafetyError::NotExtension { block, justify_block: setup.x }));
    }
}

#[test]
fn second_vote_in_a_view_or_in_an_earlier_one_is_refused() {
    let mut setup = Setup::new(Some(SafetyRecord::for_genesis(&FIXTURE.chain)));
    setup.request_vote(2, setup.x, create_genesis_qc()).unwrap();
    for round in [1, 2] {
        let view = create_view(round);
        let last_voted_view = create_view(2);
        let result = setup.request_vote(round, setup.y, create_genesis_qc());
        assert_eq!(result, Err(SafetyError::AlreadyVoted { view, last_voted_view }));
    }
}

#[test]
fn only_a_justify_at_or_above_the_lock_is_accepted() {
    let mut setup = Setup::with_lock_on_x();
    // Recovery never lowers the lock.
    setup.rules.raise_lock(&FIXTURE.chain, &verify_qc(&create_genesis_qc()));
    let certify_y = |round| FIXTURE.certify(create_vote_data(round, setup.y, &create_genesis_qc()));
    let lower_qc = certify_y(4);
    let higher_qc = certify_y(7);
    let expected =
        SafetyError::BelowLock { justify_view: create_view(4), locked_view: create_view(5) };
    assert_eq!(setup.request_vote(8, setup.y, lower_qc), Err(expected));
    assert!(setup.request_vote(8, setup.x, setup.x_qc.clone()).is_ok());
    assert!(setup.request_vote(9, setup.y, higher_qc).is_ok());
}

#[test]
fn vote_must_name_the_id_height_and_slot_of_the_executed_block() {
    let mut setup = Setup::new(Some(SafetyRecord::for_genesis(&FIXTURE.chain)));
    let x = setup.x;
    let justify = create_genesis_qc();
    for block in [setup.y, BlockRef { height: Height(2), ..x }, BlockRef { slot: Slot(2), ..x }] {
        let result = setup.sign_vote(create_vote_data(1, block, &justify), &justify, x);
        assert_eq!(result, Err(SafetyError::NotExecuted { block }));
    }
}

#[test]
fn status_never_understates_the_lock() {
    let setup = Setup::with_lock_on_x();
    let signs_status = |round| {
        let high_view = create_view(round);
        let data = StatusData { epoch: Epoch(0), nonce_root: Hash::ZERO, high_view };
        setup.rules.sign_status(&FIXTURE.chain, data).is_some()
    };
    assert_eq!([4, 5, 6].map(signs_status), [false, true, true]);
}

#[test]
fn child_in_the_next_epoch_gets_no_vote() {
    let mut setup = Setup::with_lock_on_x();
    let height = setup.x.height.next();
    let slot = setup.x.slot.next();
    let parent_id = setup.x.id;
    let header =
        BlockHeader { epoch: Epoch(1), height, slot, parent_id, ..build_block(0).header().clone() };
    let child = FIXTURE.sign_block(header, vec![]);
    setup.tree.insert_block(Arc::clone(&child));
    setup.tree.set_state(&child, BlockState::Executed);
    let result = setup.request_vote(7, child.to_ref(), setup.x_qc.clone());
    assert_eq!(result, Err(SafetyError::OutsideEpoch { block: child.to_ref(), epoch: Epoch(0) }));
}
