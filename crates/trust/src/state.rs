//! What a verifier knows of a chain, and what contradicts it.

use std::cmp::Ordering;
use std::sync::Arc;

use hinterland_types::{BlockHeader, BlockId, BlockRef, Chain, Epoch, Height, ProofError, Slot};
use serde::{Deserialize, Serialize};

/// A final block that has been verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrustedBlock {
    pub epoch: Epoch,
    pub height: Height,
    pub slot: Slot,
    pub id: BlockId,
}

impl From<&BlockHeader> for TrustedBlock {
    fn from(header: &BlockHeader) -> Self {
        let &BlockHeader { epoch, height, slot, .. } = header;
        Self { epoch, height, slot, id: header.compute_id() }
    }
}

impl TrustedBlock {
    fn to_ref(self) -> BlockRef {
        BlockRef { height: self.height, slot: self.slot, id: self.id }
    }

    /// Returns whether the heights and slots show that neither block is an ancestor of the other.
    fn conflicts_with(self, other: Self) -> bool {
        self.to_ref().excludes_block(other.to_ref()) && other.to_ref().excludes_block(self.to_ref())
    }

    /// Checks that `chain` has not ended the epoch of this block without it.
    fn check_epoch_end(
        self,
        chain: &Chain,
        create_restore_error: impl Fn(Height) -> Contradiction,
    ) -> Result<(), Contradiction> {
        let Some(next) = chain.find_next_epoch(self.epoch) else { return Ok(()) };
        chain.check_block(self.epoch, self.to_ref()).map_err(|error| match error {
            ProofError::Abandoned { start_height, .. } => create_restore_error(start_height),
            _ => Contradiction::from_fork(self.to_ref(), next.start_block()),
        })
    }
}

/// Why verified data cannot belong to the chain of a [`TrustState`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Contradiction {
    /// Retired keys can sign such a certificate too, so only the user may accept it.
    #[error(
        "a restore certificate continues the chain from height {start_height}, and abandons blocks \
         or epochs that were verified here. Confirm the restore with the operators, run `hinterland \
         trust import` with their trust file, and connect again. Earlier receipts and feed events \
         above height {start_height} are then void"
    )]
    UnimportedRestore { start_height: Height },
    #[error(
        "a restore of the network at height {start_height} has abandoned this branch, so its results \
         above that height are void. Submit their trades and transactions again, with a new client"
    )]
    AbandonedBranch { start_height: Height },
    #[error(
        "the chain has forked: block {id} at height {height} was verified here, and final block \
         {other_id} at height {other_height} excludes it. Nodes may have been started from disk \
         images. Stop submitting, keep your receipts and tell the operators. After they have run \
         `hinterland restore`, run `hinterland trust import` with their trust file"
    )]
    Fork { height: Height, id: BlockId, other_height: Height, other_id: BlockId },
}

impl Contradiction {
    fn from_fork(own: BlockRef, other: BlockRef) -> Self {
        Self::Fork {
            height: own.height,
            id: own.id,
            other_height: other.height,
            other_id: other.id,
        }
    }
}

#[derive(Debug, Clone)]
pub struct TrustState {
    /// The chain in the latest verified epoch.
    pub chain: Arc<Chain>,
    pub latest_block: Option<TrustedBlock>,
}

impl TrustState {
    pub fn new(chain: Arc<Chain>) -> Self {
        Self { chain, latest_block: None }
    }

    /// Checks that the epochs of `other` are a prefix or an extension of those of this state, and
    /// that none starts without `latest_block`.
    pub fn check_chain(&self, other: &Chain) -> Result<(), Contradiction> {
        let get_start = |chain: &Chain| (chain.epoch(), chain.start_block());
        let mut pairs = self.chain.iter_epochs().zip(other.iter_epochs());
        if let Some((own, next)) = pairs.find(|(own, next)| get_start(own) != get_start(next)) {
            // A restore numbers its epoch above those of all branches that it abandons.
            let start_height = own.start_block().height.min(next.start_block().height);
            return Err(match other.get_restore_epoch().cmp(&self.chain.get_restore_epoch()) {
                Ordering::Greater => Contradiction::UnimportedRestore { start_height },
                Ordering::Less => Contradiction::AbandonedBranch { start_height },
                Ordering::Equal => Contradiction::from_fork(own.start_block(), next.start_block()),
            });
        }
        let create_error = |start_height| Contradiction::UnimportedRestore { start_height };
        self.latest_block.map_or(Ok(()), |block| block.check_epoch_end(other, create_error))
    }

    /// Checks `block`, whose epochs pass [`TrustState::check_chain`], as far as its height and slot
    /// allow. Only the blocks between them prove that it is on one branch with `latest_block`.
    pub fn check_block(&self, block: TrustedBlock) -> Result<(), Contradiction> {
        let create_error = |start_height| Contradiction::AbandonedBranch { start_height };
        block.check_epoch_end(&self.chain, create_error)?;
        match self.latest_block.filter(|latest| latest.conflicts_with(block)) {
            Some(latest) => Err(Contradiction::from_fork(latest.to_ref(), block.to_ref())),
            None => Ok(()),
        }
    }

    /// Checks `block`, and the epochs of `chain` that lead to it.
    pub fn check_proven_block(
        &self,
        chain: &Chain,
        block: TrustedBlock,
    ) -> Result<(), Contradiction> {
        self.check_chain(chain.find_epoch(block.epoch).as_ref().unwrap_or(chain))?;
        self.check_block(block)
    }

    /// Returns the state with the later epoch and the higher block of the two.
    pub fn merge(&self, other: &Self) -> Result<Self, Contradiction> {
        self.check_chain(&other.chain)?;
        other.latest_block.map(|block| self.check_block(block)).transpose()?;
        let chain =
            if other.chain.epoch() > self.chain.epoch() { other } else { self }.chain.clone();
        let blocks = self.latest_block.into_iter().chain(other.latest_block);
        Ok(Self { chain, latest_block: blocks.max_by_key(|block| block.height) })
    }

    /// Like [`TrustState::merge`], but accepts a restore that abandons epochs or the block of this
    /// state. It never undoes a later restore.
    pub fn import(&self, other: &Arc<Chain>) -> Result<Self, Contradiction> {
        let chain = match Self::new(self.chain.clone()).merge(&Self::new(other.clone())) {
            Ok(merged) => merged.chain,
            Err(Contradiction::UnimportedRestore { .. }) => other.clone(),
            Err(contradiction) => return Err(contradiction),
        };
        // A block from before the restore is either an ancestor of its start block or abandoned.
        let latest_block = match other.iter_restores().next_back() {
            Some(restore) if self.latest_block.is_none_or(|b| b.epoch < restore.next_epoch) => {
                let BlockRef { height, slot, id } = restore.start_block;
                Some(TrustedBlock { epoch: restore.next_epoch, height, slot, id })
            }
            _ => self.latest_block,
        };
        let imported = Self { chain, latest_block };
        imported.check_chain(&imported.chain).map(|()| imported)
    }
}
