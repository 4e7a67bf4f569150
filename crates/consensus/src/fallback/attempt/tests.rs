//! The fixture has three producers, and a step is 210 ms.

use super::{Attempt, AttemptPhase, VerifiedItem};
use crate::replica::Certificates;
use crate::tests::harness::*;

fn create_instant(time_ms: u64) -> Instant {
    Instant(Duration::from_millis(time_ms))
}

fn create_attempt(number: u64) -> Attempt {
    let chain = &FIXTURE.chain;
    let term = Term(Term::for_first_attempt(Height(0)).0 + number);
    let high_qc = Certificates::new(chain).high_qc().clone();
    Attempt::new(&Timing::new(chain), create_instant(0), term, chain.genesis_block(), high_qc)
}

#[test]
fn only_the_first_attempt_starts_late_and_only_odd_ones_grow() {
    let cases = [
        (0, 840, 1_830),
        (1, 630, 1_620),
        (2, 630, 1_620),
        (3, 1_260, 3_090),
        (4, 630, 1_620),
        (5, 1_890, 4_560),
    ];
    for (number, close_ms, expiry_ms) in cases {
        let get_phase = |time_ms| create_attempt(number).get_phase(create_instant(time_ms)).0;
        assert_eq!(
            [close_ms - 1, close_ms, expiry_ms - 1, expiry_ms].map(get_phase),
            [AttemptPhase::Open, AttemptPhase::Closed, AttemptPhase::Closed, AttemptPhase::Expired],
            "attempt {number}"
        );
    }
}

#[test]
fn each_endorsement_adds_a_step_and_a_standby_has_half_a_step_more() {
    let cases = [
        (Role::Validator, 0, 210),
        (Role::Validator, 2, 630),
        (Role::Producer, 0, 315),
        (Role::Producer, 2, 735),
    ];
    for (role, count, deadline_ms) in cases {
        let is_in_time = |ms| create_attempt(0).is_in_time(create_instant(ms), role, count);
        assert_eq!([deadline_ms - 1, deadline_ms].map(is_in_time), [true, false], "{role} {count}");
    }
}

#[test]
fn choice_is_the_certified_block_or_the_first_that_is_unique_and_valid() {
    let create_block = |(producer, attempt)| {
        let producer = ProducerIndex(producer);
        FIXTURE.sign_block(
            BlockHeader { producer, attempt, ..build_block(0).header().clone() },
            vec![],
        )
    };
    let blocks = [(0, 0), (0, 1), (1, 0), (2, 0)].map(create_block);
    // The indexes of the accepted blocks, the invalid one, the certified one, and the choice.
    let cases = [
        (&[][..], None, None, None),
        (&[3, 2], None, None, Some(2)),
        (&[0, 1, 3], None, None, Some(3)),
        (&[0, 2], Some(0), None, Some(2)),
        (&[0, 1], Some(0), None, None),
        (&[0], None, Some(3), Some(3)),
    ];
    for (accepted, invalid, certified, expected) in cases {
        let find_block = |index: Option<usize>| Some(blocks[index?].to_ref());
        let mut attempt = create_attempt(0);
        for &index in accepted {
            let block: &std::sync::Arc<Block> = &blocks[index];
            attempt.insert_item(&VerifiedItem::Block(block.clone()));
        }
        if let Some(block) = find_block(certified) {
            let qc = FIXTURE.certify(create_vote_data(2, block, &create_genesis_qc()));
            let qc = Certificates::new(&FIXTURE.chain).insert_verified_qc(qc);
            attempt.insert_item(&VerifiedItem::Qc(qc));
        }
        let choice =
            attempt.choose_block([].into_iter(), |block| Some(block) == find_block(invalid));
        assert_eq!(choice, find_block(expected), "accepted {accepted:?}");
    }
}
