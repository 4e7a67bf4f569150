use super::*;

#[test]
fn early_certificate_gets_a_commit_round_only_if_it_is_accepted_before_the_close() {
    let term = Term(Term::FIRST_ATTEMPT_OFFSET);
    let cases = [
        (AttemptPhase::Open, 0, 0, AttemptRound::Early),
        (AttemptPhase::Open, 0, 1, AttemptRound::Early),
        (AttemptPhase::Open, 1, 1, AttemptRound::EarlyCommit),
        (AttemptPhase::Open, 0, 3, AttemptRound::AgreedCommit),
        (AttemptPhase::Closed, 1, 1, AttemptRound::Agreed),
        (AttemptPhase::Expired, 0, 0, AttemptRound::Agreed),
        (AttemptPhase::Expired, 0, 3, AttemptRound::AgreedCommit),
    ];
    for case @ (phase, accepted_round, high_round, expected) in cases {
        let [accepted, high] = [accepted_round, high_round].map(|r| View { term, round: Round(r) });
        assert_eq!(choose_round(term, phase, accepted, high), expected, "{case:?}");
    }
}
