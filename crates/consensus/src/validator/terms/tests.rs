//! The term schedule, with the fixture's two dedicated leaders and three standbys.

use std::collections::BTreeSet;
use std::iter::successors;

use super::{get_handover_term, get_next_leader_term, get_next_standby_term};
use crate::tests::harness::*;

fn list_terms(first: u64, count: usize, get_next_term: fn(&Chain, Term) -> Term) -> Vec<Term> {
    let get_next = |&term: &Term| Some(get_next_term(&FIXTURE.chain, term));
    successors(Some(Term(first)), get_next).skip(1).take(count).collect()
}

fn collect_leaders(terms: impl IntoIterator<Item = Term>) -> BTreeSet<NodeId> {
    terms.into_iter().map(|term| FIXTURE.chain.get_leader(term)).collect()
}

#[test]
fn stall_reaches_every_standby_once_before_any_repeats() {
    let standbys = FIXTURE.chain.iter_node_ids(Role::Producer).collect();
    for first in 0..30 {
        let terms = list_terms(first, 3, get_next_standby_term);
        assert!(Term(first) < terms[0] && terms.is_sorted(), "{first} is followed by {terms:?}");
        assert_eq!(collect_leaders(terms), standbys, "from term {first}");
    }
}

#[test]
fn next_standby_does_not_depend_on_a_handover() {
    let get_next = |term| get_next_standby_term(&FIXTURE.chain, Term(term));
    assert_eq!([2, 5, 6].map(get_next), [Term(8); 3]);
}

#[test]
fn first_standby_differs_in_each_rotation() {
    let terms = [0, 5, 10].map(|term| get_next_standby_term(&FIXTURE.chain, Term(term)));
    assert_eq!(collect_leaders(terms).len(), 3);
}

#[test]
fn dead_leaders_are_followed_by_the_dedicated_leaders_then_the_standbys() {
    assert_eq!(list_terms(0, 7, get_next_leader_term), [1, 2, 8, 14, 15, 16, 17].map(Term));
}

#[test]
fn handover_continues_the_rotation_in_the_range_of_the_final_height() {
    // The last offset is 17 beyond a multiple of the cycle of 15 terms.
    let cases = [(0, false, 2), (1, true, 2), (2, false, 2), (2, true, 8), (65_567, false, 17)];
    for (offset, is_suspected, expected) in cases {
        let term = Term::from_offset(Height(3), offset);
        let target = get_handover_term(&FIXTURE.chain, term, Height(9), is_suspected);
        assert_eq!(target, Term::from_offset(Height(9), expected), "offset {offset}");
    }
}
