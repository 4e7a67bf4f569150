//! Decides a read whose answer has no proof from the answers of enough nodes.

use std::collections::{BTreeMap, BTreeSet};

use hinterland_types::{Chain, MIN_ARCHIVE_COUNT, NodeId, Role};

/// The nodes whose answers count, and how many of them decide a read.
#[derive(Debug, Clone)]
pub struct Quorum {
    voters: BTreeSet<NodeId>,
    size: usize,
}

impl Quorum {
    /// f + 1 validators of the epoch of `chain`, which include an honest one.
    pub fn with_honest_validator(chain: &Chain) -> Self {
        Self::of_validators(chain, chain.fault_threshold() + 1)
    }

    /// n − f validators of the epoch of `chain`, which include an honest signer of every certificate.
    pub fn with_honest_signer(chain: &Chain) -> Self {
        Self::of_validators(chain, chain.quorum_threshold())
    }

    /// All `archives`, because any number of them may be faulty, and at least `MIN_ARCHIVE_COUNT`.
    pub fn of_archives(archives: impl IntoIterator<Item = NodeId>) -> Self {
        let voters = BTreeSet::from_iter(archives);
        Self { size: voters.len().max(MIN_ARCHIVE_COUNT), voters }
    }

    fn of_validators(chain: &Chain, size: usize) -> Self {
        Self { voters: chain.iter_node_ids(Role::Validator).collect(), size }
    }

    pub fn size(&self) -> usize {
        self.size
    }
}

/// The latest answer of each voter of a [`Quorum`] to one question.
#[derive(Debug, Clone)]
pub struct QuorumRead<T> {
    quorum: Quorum,
    answers: BTreeMap<NodeId, T>,
}

impl<T> QuorumRead<T> {
    pub fn new(quorum: Quorum) -> Self {
        Self { quorum, answers: BTreeMap::new() }
    }

    /// For answers that were collected across epochs. Those of former voters do not count.
    pub fn from_answers(quorum: Quorum, answers: impl IntoIterator<Item = (NodeId, T)>) -> Self {
        let mut read = Self::new(quorum);
        answers.into_iter().for_each(|(node, answer)| _ = read.record_answer(node, answer));
        read
    }

    pub fn quorum(&self) -> &Quorum {
        &self.quorum
    }

    /// Ignores a `node` that is not a voter. Returns whether this is the first answer of a voter.
    pub fn record_answer(&mut self, node: NodeId, answer: T) -> bool {
        self.quorum.voters.contains(&node) && self.answers.insert(node, answer).is_none()
    }

    pub fn count_answers(&self) -> usize {
        self.answers.len()
    }

    /// Returns whether a quorum has answered, whatever the answers are.
    pub fn is_complete(&self) -> bool {
        self.count_missing(self.answers.len()) == 0
    }

    /// Returns how many further voters must give an answer that `agreeing_count` have given.
    pub fn count_missing(&self, agreeing_count: usize) -> usize {
        self.quorum.size.saturating_sub(agreeing_count)
    }

    /// Returns whether a quorum has given `answer`.
    pub fn is_confirmed(&self, answer: &T) -> bool
    where
        T: PartialEq,
    {
        self.count_missing(self.answers.values().filter(|&other| other == answer).count()) == 0
    }

    /// Returns the least answer that no answer of some quorum exceeds, and the node that gave it.
    pub fn find_upper_bound(&self) -> Option<(T, NodeId)>
    where
        T: Ord + Copy,
    {
        self.find_ranked_answer(self.quorum.size - 1)
    }

    /// Returns the median of a complete read. It lies between two honest answers if most voters of a
    /// quorum are honest, as in [`Quorum::with_honest_signer`].
    pub fn find_median(&self) -> Option<T>
    where
        T: Ord + Copy,
    {
        let median = self.find_ranked_answer(self.answers.len() / 2);
        median.filter(|_| self.is_complete()).map(|(answer, _)| answer)
    }

    fn find_ranked_answer(&self, rank: usize) -> Option<(T, NodeId)>
    where
        T: Ord + Copy,
    {
        let mut answers =
            Vec::from_iter(self.answers.iter().map(|(&node, &answer)| (answer, node)));
        (rank < answers.len()).then(|| *answers.select_nth_unstable(rank).1)
    }
}

#[cfg(test)]
mod tests {
    use hinterland_types::testing::{Fixture, FixtureConfig};

    use super::*;

    fn get_validator(index: u16) -> NodeId {
        NodeId::new(Role::Validator, index)
    }

    /// f is 2.
    fn create_fixture() -> Fixture {
        Fixture::new(&FixtureConfig { validator_count: 7, ..Default::default() })
    }

    #[test]
    fn only_equal_answers_of_distinct_validators_of_the_epoch_confirm_each_other() {
        let mut read = QuorumRead::new(Quorum::with_honest_validator(&create_fixture().chain));
        let others = [get_validator(7), NodeId::new(Role::Producer, 2)];
        for node in [0, 1, 1].map(get_validator).into_iter().chain(others) {
            read.record_answer(node, "absent");
        }
        read.record_answer(get_validator(2), "pending");
        assert!(read.is_complete() && !read.is_confirmed(&"absent"));
        read.record_answer(get_validator(3), "absent");
        assert!(read.is_confirmed(&"absent") && !read.is_confirmed(&"pending"));
        read.record_answer(get_validator(3), "pending");
        assert!(!read.is_confirmed(&"absent"));
    }

    #[test]
    fn faulty_validators_cannot_lower_the_bound_and_honest_ones_outvote_a_raised_one() {
        let mut read = QuorumRead::new(Quorum::with_honest_signer(&create_fixture().chain));
        let heights = [0, u64::MAX, 9, 9, 10, 9, 9];
        let results = Vec::from_iter((0..).zip(heights).map(|(index, height)| {
            read.record_answer(get_validator(index), height);
            read.find_upper_bound().map(|(bound, _)| bound).zip(read.find_median())
        }));
        assert_eq!(results[..4], [None; 4]);
        assert_eq!(results[4..], [Some((u64::MAX, 9)), Some((10, 9)), Some((9, 9))]);
    }

    #[test]
    fn a_read_from_the_archives_needs_all_and_at_least_two() {
        for (archive_count, answer_count, expected) in
            [(0, 0, None), (1, 1, None), (2, 2, Some(1)), (3, 2, None), (3, 3, Some(2))]
        {
            let archives = (0..archive_count).map(|index| NodeId::new(Role::Archive, index));
            let answers = archives.clone().take(answer_count).map(|node| (node, node.index));
            let read = QuorumRead::from_answers(Quorum::of_archives(archives), answers);
            assert_eq!(read.find_upper_bound().map(|(bound, _)| bound), expected);
        }
    }
}
