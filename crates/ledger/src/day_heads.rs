//! The heads of the hash chains per participant and delivery day, as the state holds them.

use std::hint::black_box;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::merkle::{LeafHasher, TrieEntry};
use hinterland_types::{
    Chain, DayHead, DeliveryDay, DirectoryState, Hash, HeadCoverage, HeadLink, HeadsProof, Height,
    Name, Salt, Timestamp, hash_member_heads,
};

use crate::LedgerView;
use crate::cutoffs::Cutoffs;
use crate::member_table::{MemberEntry, MemberTable};
use crate::parallel::Parallelism;
use crate::settlements::PartySettlements;
use crate::state::{State, derive_salt};
use crate::trie::{Entry, Trie};

/// The heads of one participant.
#[derive(Clone)]
pub(crate) struct MemberHeads {
    participant_index: u32,
    participant: Name,
    /// Renewed whenever a head changes.
    salt: Salt,
    days: Trie<DayHead>,
}

/// Adds one link per party and day of `settlements`, and a leaf for each participant that `stored` lacks.
pub(crate) fn extend_heads(
    stored: &MemberTable<MemberHeads>,
    settlements: &PartySettlements,
    directory: &DirectoryState,
    (salt_seed, height, timestamp): (Hash, Height, Timestamp),
    parallelism: Parallelism,
) -> MemberTable<MemberHeads> {
    let is_changed = |&index: &usize| settlements.has_party(index) || index >= stored.entry_count();
    let indexes = Vec::from_iter((0..directory.participants.len()).filter(is_changed));
    stored.update(&indexes, parallelism, |hasher, index, old| {
        let empty = Trie::EMPTY;
        let days = old.map_or(&empty, |old| &old.days);
        let mut heads = Vec::new();
        settlements.visit_days(index, |day, events| {
            let key = day.0.into();
            let link = HeadLink { height, timestamp, events };
            heads.push((key, link.extend_head(hasher, day, days.find_entry(key))));
        });
        MemberHeads {
            participant_index: index as u32,
            participant: old.map_or_else(|| directory.participants[index].name, |o| o.participant),
            salt: derive_salt("hinterland/heads-salt", salt_seed, index),
            days: days.update(hasher, &heads, &|_, head| Some(*head)),
        }
    })
}

impl MemberEntry for MemberHeads {
    const PREFETCH_DEPTH: usize = 3;

    #[inline]
    fn prefetch(&self, depth: usize) {
        match depth.checked_sub(1) {
            None => _ = black_box((self.participant, self.participant_index)),
            Some(trie_depth) => self.days.prefetch_root(trie_depth),
        }
    }
}

/// With consecutive keys and one entry per bucket, the trie has the shape of a `MerkleTree`.
impl Entry for MemberHeads {
    const BUCKET_SIZE: usize = 1;

    fn get_key(&self) -> u128 {
        self.participant_index.into()
    }

    fn get_weight(&self) -> usize {
        1 + self.days.entry_count()
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        let Self { salt, participant_index, participant, ref days } = entries[0];
        hash_member_heads(hasher, salt, participant_index, participant, days.root())
    }
}

impl Entry for DayHead {
    const BUCKET_SIZE: usize = <Self as TrieEntry>::BUCKET_SIZE;

    fn get_key(&self) -> u128 {
        TrieEntry::get_key(self)
    }

    fn hash_bucket(hasher: &mut LeafHasher, entries: &[Self]) -> Hash {
        TrieEntry::hash_bucket(hasher, entries)
    }
}

impl BorshSerialize for MemberHeads {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.participant_index, self.participant, self.salt, self.days.list_entries())
            .serialize(writer)
    }
}

impl BorshDeserialize for MemberHeads {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (participant_index, participant, salt, heads) =
            BorshDeserialize::deserialize_reader(reader)?;
        let days = Trie::try_from_sorted(&mut LeafHasher::default(), heads)
            .ok_or_else(|| io::Error::other("the days of the heads are not increasing"))?;
        Ok(Self { participant_index, participant, salt, days })
    }
}

impl State {
    /// Returns the coverage of heads that start with the child of this state.
    pub fn compute_head_coverage(&self, chain: &Chain) -> HeadCoverage {
        // Each settled delivery has an accumulator until its gate has closed.
        let first_open = Cutoffs::new(chain, &self.directory, self.fixed_state.slot).first_open;
        let deliveries = self.accumulators.iter_from(0).map(|entry| entry.delivery_start);
        let last_day = DeliveryDay::containing(deliveries.fold(first_open, Ord::max));
        let is_genesis = self.fixed_state.height == Height(0);
        HeadCoverage {
            first_height: self.fixed_state.height.next(),
            first_complete_day: DeliveryDay(if is_genesis { 0 } else { last_day.0 + 1 }),
        }
    }
}

impl LedgerView {
    /// Returns `None` if `participant` is unknown, or if the block's rules have no heads.
    pub fn prove_heads(&self, participant: Name) -> Option<HeadsProof> {
        let State { member_heads, directory, .. } = &*self.state;
        let index = directory.find_participant_index(participant)?;
        let member = member_heads.find_entry(index)?;
        Some(HeadsProof {
            coverage: self.state.head_coverage?,
            heads: member.days.list_entries(),
            salt: member.salt,
            leaf_index: member.participant_index,
            leaf_count: member_heads.entry_count() as u32,
            merkle_path: member_heads.prove_entry(index),
            accounts_root: self.state.accounts.root(),
            directory_digest: directory.state_digest(),
            settings_digest: directory.settings_digest(),
            hidden_digest: self.state.compute_hidden_digest(&self.state.get_roots()),
        })
    }
}
