//! The state of the model. It has no leaders, producers or Byzantine validators, because they can
//! send anything at any time and therefore need no memory.

use std::fmt;

use borsh::BorshSerialize;
use derive_more::Display;

use crate::Config;

#[derive(Debug, Display, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
#[display("({term}, {round})")]
pub struct View {
    pub term: u8,
    pub round: u8,
}

/// A node of a ternary tree in breadth-first order. Each block has the valid children `A` and `B`
/// and the invalid child `X`, and is written as its path from genesis.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Block(u8);

impl Block {
    pub const GENESIS: Self = Self(0);
    /// The 121 blocks up to this height fit a [`BlockSet`].
    pub const MAX_HEIGHT: u8 = 4;

    /// Iterates over the blocks up to `max_height`.
    pub fn iter_all(max_height: u8) -> impl Iterator<Item = Self> {
        (0..).map(Self).take_while(move |block| block.compute_height() <= max_height)
    }

    pub fn get_parent(self) -> Option<Self> {
        self.0.checked_sub(1).map(|index| Self(index / 3))
    }

    pub fn list_children(self) -> [Self; 3] {
        [1, 2, 3].map(|offset| Self(self.0 * 3 + offset))
    }

    /// Returns the sibling `A` of a block `B`.
    pub fn get_left_sibling(self) -> Option<Self> {
        (self.0 % 3 == 2).then(|| Self(self.0 - 1))
    }

    pub fn compute_height(self) -> u8 {
        self.iter_ancestors().count() as u8 - 1
    }

    /// Returns whether replaying the chain up to this block succeeds.
    pub fn is_valid(self) -> bool {
        self.iter_ancestors().all(|block| block == Self::GENESIS || block.0 % 3 != 0)
    }

    /// Returns whether this block is `ancestor` or one of its descendants.
    pub fn extends(self, ancestor: Self) -> bool {
        self.iter_ancestors().any(|block| block == ancestor)
    }

    /// Replaces this final block by the final `block` if that is higher. Fails if they conflict.
    pub fn advance_to(&mut self, block: Self) -> Result<(), Violation> {
        if block.extends(*self) {
            *self = block;
        } else if !self.extends(block) {
            return Err(Violation::ConflictingBlocks { first: *self, second: block });
        }
        Ok(())
    }

    /// Iterates from this block back to genesis.
    pub fn iter_ancestors(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(self), |block| block.get_parent())
    }
}

impl fmt::Display for Block {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.get_parent() {
            Some(parent) => write!(formatter, "{parent}/{}", ["X", "A", "B"][self.0 as usize % 3]),
            None => write!(formatter, "G"),
        }
    }
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct BlockSet(u128);

impl BlockSet {
    pub fn contains(self, block: Block) -> bool {
        self.0 >> block.0 & 1 == 1
    }
}

impl FromIterator<Block> for BlockSet {
    fn from_iter<I: IntoIterator<Item = Block>>(blocks: I) -> Self {
        Self(blocks.into_iter().fold(0, |bits, block| bits | 1 << block.0))
    }
}

/// A quorum certificate. The default is the genesis certificate.
#[derive(Debug, Display, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
#[display("{view} {block}")]
pub struct Certificate {
    pub view: View,
    pub block: Block,
}

/// A proposal, which is also what a vote signs.
#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
#[display("{view} {block} with justify {justify}")]
pub struct Proposal {
    pub view: View,
    pub block: Block,
    pub justify: Certificate,
}

/// What a validator stores before each vote. The default is the record that `init` creates.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct SafetyRecord {
    pub last_voted_view: View,
    pub locked_view: View,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Recovery {
    /// One bit that no other recovery uses.
    pub nonce: u16,
    pub highest_reported_view: View,
    /// Whether the validator has yet to finish its first recovery since a loss.
    pub follows_loss: bool,
}

/// An honest validator.
#[derive(Debug, Default, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Validator {
    /// The record in memory.
    pub record: SafetyRecord,
    /// Whether a recovery has raised the lock only in memory, so that the disk still has the initial
    /// record. It is kept only while a further restart is possible.
    pub has_unstored_lock: bool,
    /// Whether the validator counts toward a.
    pub has_lost_data: bool,
    pub recovery: Option<Recovery>,
    /// The highest view that its finished recovery found, while it counts toward a.
    pub recovered_view: Option<View>,
    /// The nonces of the recoveries in progress that hold this validator's status.
    pub answered_nonces: u16,
    /// Its votes that are not yet part of a certificate, sorted. They outlive its data.
    pub open_votes: Vec<Proposal>,
}

#[derive(Debug, Display, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub enum Violation {
    #[display("the conflicting blocks {first} and {second} are both final")]
    ConflictingBlocks { first: Block, second: Block },
    #[display("the invalid block {block} is final")]
    InvalidBlock { block: Block },
    #[display("{block} is certified in an epoch that a restore has ended")]
    CertificateAfterRestore { block: Block },
    #[display("a validator that is locked on the final block {block} signs a plan without it")]
    LostBlock { block: Block },
    #[display("the abandoned block {block} verifies under the latest restore certificate")]
    AbandonedBlock { block: Block },
    #[display("a change activates that is not pending")]
    UnscheduledActivation,
    #[display(
        "a change activates although its added validator or a quorum has not just been prepared"
    )]
    UnreadyActivation,
    #[display("a validator that has forgotten a sent vote does not count as rolled back")]
    ForgottenVote,
    #[display("a power loss counts as a rollback")]
    FalseRollback,
}

#[derive(Debug, Clone, BorshSerialize)]
pub struct State {
    pub validators: Vec<Validator>,
    /// Every certificate that exists, sorted, whether or not an honest node has seen it.
    pub certificates: Vec<Certificate>,
    /// The highest block for which a finalizing certificate exists.
    pub final_block: Block,
    /// The `justify` views of the two highest finalizing certificates, in ascending order. They are
    /// kept only while a further loss is possible.
    pub finalized_views: [View; 2],
    pub loss_count: u8,
    pub restart_count: u8,
    /// The blocks that had a vote when the last recovery from a loss finished.
    pub blocks_before_recovery: BlockSet,
    pub violation: Option<Violation>,
}

impl State {
    pub fn new(config: &Config) -> Self {
        let honest_count = config.validator_count - config.byzantine_count;
        Self {
            validators: vec![Validator::default(); honest_count.into()],
            certificates: vec![Certificate::default()],
            final_block: Block::GENESIS,
            finalized_views: Default::default(),
            loss_count: 0,
            restart_count: 0,
            blocks_before_recovery: BlockSet::default(),
            violation: None,
        }
    }

    /// Returns the blocks that have an honest vote, and genesis.
    pub fn collect_voted_blocks(&self) -> BlockSet {
        let votes = self.validators.iter().flat_map(|validator| &validator.open_votes);
        let certified = self.certificates.iter().map(|certificate| certificate.block);
        certified.chain(votes.map(|vote| vote.block)).collect()
    }

    /// Records that `block` and its ancestors are final, and checks the two safety properties.
    pub fn finalize_block(&mut self, block: Block) {
        if !block.is_valid() {
            self.violation = Some(Violation::InvalidBlock { block });
        } else {
            self.violation = self.final_block.advance_to(block).err();
        }
    }
}
