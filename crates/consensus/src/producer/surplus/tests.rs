use super::*;

#[test]
fn only_confirmations_that_became_pending_during_an_overload_count() {
    let (mut surplus, at) = (PendingSurplus::default(), |s| Instant(Duration::from_secs(s)));
    let list_ahead = |surplus: &PendingSurplus| [0, 1].map(|index| surplus.is_ahead(index, 4_000));
    surplus.record_pending_counts(at(0), &[50_000, 0]);
    surplus.record_refusal(at(0));
    surplus.record_pending_counts(at(1), &[52_000, 2_001]);
    assert_eq!(list_ahead(&surplus), [false, true]);
    surplus.record_pending_counts(at(5), &[90_000, 90_000]);
    assert_eq!(list_ahead(&surplus), [false, false]);
}
