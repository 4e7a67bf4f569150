//! Which term follows which.
//!
//! A rotation has a term for every dedicated leader and every standby, but rotation r uses only the
//! standby of producer r mod `producer_count`. A timeout never targets a term beyond the next
//! standby's. The standbys therefore follow each other in order, even if a faulty leader withholds a
//! timeout certificate and reveals it later, and at most six faulty ones of seven precede an honest
//! one.

use hinterland_types::{Chain, Role, Term};

/// Returns the term of the standby that follows `term`.
pub(super) fn get_next_standby_term(chain: &Chain, term: Term) -> Term {
    let is_standby = chain.get_leader(term).role == Role::Producer;
    let rotation = term.0 / chain.rotation_length() + u64::from(is_standby);
    let dedicated_count = chain.count_nodes(Role::Leader) as u64;
    let standby_index = rotation % chain.count_nodes(Role::Producer) as u64;
    Term(rotation * chain.rotation_length() + dedicated_count + standby_index)
}

/// Returns the term of the next dedicated leader, or of a standby after the last of them.
pub(super) fn get_next_leader_term(chain: &Chain, term: Term) -> Term {
    match chain.get_leader(term.next()).role {
        Role::Leader => term.next(),
        _ => get_next_standby_term(chain, term),
    }
}

/// Returns the term that follows `term` once every standby has failed. A dedicated leader then gets
/// a turn, because it may be the only leader that is not overloaded. Which one changes with each
/// cycle of the standbys.
pub(super) fn get_next_retry_term(chain: &Chain, term: Term) -> Term {
    if chain.get_leader(term).role == Role::Leader {
        return get_next_standby_term(chain, term);
    }
    let rotation = term.0 / chain.rotation_length() + 1;
    let cycle = rotation / chain.count_nodes(Role::Producer) as u64;
    Term(rotation * chain.rotation_length() + cycle % chain.count_nodes(Role::Leader) as u64)
}

#[cfg(test)]
mod tests;
