//! Which term follows which.
//!
//! A rotation has a term for every dedicated leader and every standby, but rotation r uses only the
//! standby of producer r mod `producer_count`. A timeout skips no standby that is responsive. Those
//! therefore follow each other in order, even if a faulty leader withholds a timeout certificate and
//! reveals it later, and at most six faulty ones of seven precede an honest one.

use std::iter::successors;

use hinterland_types::{Chain, Height, Role, Term};

/// Returns the term of the standby that follows `term`.
pub(super) fn get_next_standby_term(chain: &Chain, term: Term) -> Term {
    let is_standby = chain.get_leader(term).role == Role::Producer;
    let rotation = term.get_offset() / chain.rotation_length() + u64::from(is_standby);
    let dedicated_count = chain.count_nodes(Role::Leader) as u64;
    let standby_index = rotation % chain.count_nodes(Role::Producer) as u64;
    let offset = rotation * chain.rotation_length() + dedicated_count + standby_index;
    Term::from_offset(term.get_height(), offset)
}

/// Returns the term of the next dedicated leader, or of a standby after the last of them.
pub(super) fn get_next_leader_term(chain: &Chain, term: Term) -> Term {
    match chain.get_leader(term.next()).role {
        Role::Leader => term.next(),
        _ => get_next_standby_term(chain, term),
    }
}

/// Iterates over `first` and the regular terms that follow if each leader fails, for one cycle of standbys.
pub(super) fn iter_leader_terms(chain: &Chain, first: Term) -> impl Iterator<Item = Term> {
    successors(Some(first), |&term| Some(get_next_leader_term(chain, term)))
        .take_while(move |term| !term.is_attempt() && term.0 < first.0 + get_cycle_length(chain))
}

/// Returns the number of terms in which every standby leads once.
fn get_cycle_length(chain: &Chain) -> u64 {
    chain.rotation_length() * chain.count_nodes(Role::Producer) as u64
}

/// Returns the standby's term that follows an attempt. It is in the range of `final_height`, and
/// continues the rotation from `regular_term`. A standby that is not suspected leads again.
pub(super) fn get_handover_term(
    chain: &Chain,
    regular_term: Term,
    final_height: Height,
    is_leader_suspected: bool,
) -> Term {
    // A multiple of the cycle of standbys that leaves about half of the regular terms unused.
    let modulus = (Term::FIRST_ATTEMPT_OFFSET / 2).next_multiple_of(get_cycle_length(chain));
    let term = Term::from_offset(final_height, regular_term.get_offset() % modulus);
    match chain.get_leader(term).role {
        Role::Producer if !is_leader_suspected => term,
        _ => get_next_standby_term(chain, term),
    }
}

#[cfg(test)]
mod tests;
