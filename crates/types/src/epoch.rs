//! The methods of [`Chain`] that move between epochs. A change of the nodes adds 1 to the epoch, and
//! a restore skips the numbers that an abandoned branch may have used.

use std::cmp::Ordering;
use std::sync::Arc;

use crate::{
    BlockRef, Chain, Epoch, EpochProof, FinalityProof, GenesisError, Height, NodeChange,
    NodeChangeError, NodeId, NodePublicKeys, NodeSet, NodeUpdate, ProofError, Release, Restore,
    RulesVersion, SignatureScheme,
};

/// What is constant within one epoch.
pub(crate) struct EpochState {
    pub epoch: Epoch,
    pub nodes: NodeSet,
    pub scheme: Arc<dyn SignatureScheme>,
    pub start_block: BlockRef,
    pub release: Option<Release>,
    /// `None` for epoch 0.
    pub start_proof: Option<Arc<EpochProof>>,
}

impl EpochState {
    fn find_restore(&self) -> Option<&Restore> {
        self.start_proof.as_ref()?.as_restore()
    }
}

impl Chain {
    pub fn epoch(&self) -> Epoch {
        self.current.epoch
    }

    /// The block from which this epoch starts: the last of the previous epoch, or genesis.
    pub fn start_block(&self) -> BlockRef {
        self.current.start_block
    }

    /// The proof that ended the previous epoch.
    pub fn start_proof(&self) -> Option<&Arc<EpochProof>> {
        self.current.start_proof.as_ref()
    }

    /// The release that the latest change with one has activated.
    pub fn release(&self) -> Option<Release> {
        self.current.release
    }

    /// Returns the release of this epoch, if that is not the release of this binary.
    pub fn find_other_release(&self) -> Option<Release> {
        self.release().filter(|&release| release != self.own_release)
    }

    /// Returns this chain as a binary of `own_release` sees it, for simulations.
    pub fn with_own_release(self, own_release: Release) -> Self {
        Self { own_release, ..self }
    }

    /// Returns the chain in `epoch`, unless that is abandoned or later than the epoch of `self`.
    pub fn find_epoch(&self, epoch: Epoch) -> Option<Self> {
        let states = self.list_states();
        let index = states.binary_search_by_key(&epoch, |state| state.epoch).ok()?;
        Some(self.select_state(&states[index]))
    }

    /// Returns the chain in the first epoch that has a greater number than `epoch`.
    pub fn find_next_epoch(&self, epoch: Epoch) -> Option<Self> {
        self.list_states_after(epoch).first().map(|state| self.select_state(state))
    }

    /// Returns the chain in the epoch of a child of the block at `height`, whose state names `epoch`.
    /// The epochs differ if a restore starts from that block.
    pub fn find_child_epoch(&self, epoch: Epoch, height: Height) -> Option<Self> {
        let chain = self.find_epoch(epoch)?;
        let restored = (self.list_states_after(epoch).iter()).take_while(|state| {
            state.find_restore().is_some() && state.start_block.height <= height
        });
        Some(restored.last().map_or(chain, |state| self.select_state(state)))
    }

    /// Lists the proofs that lead from the genesis file to `epoch`, or to the epoch of `self` if
    /// that is earlier.
    pub fn list_epoch_proofs(&self, epoch: Epoch) -> Vec<Arc<EpochProof>> {
        let states = self.list_states().iter().take_while(|state| state.epoch <= epoch);
        states.filter_map(|state| state.start_proof.clone()).collect()
    }

    /// Lists the proofs that start an epoch with a greater number than `epoch`.
    pub fn list_proofs_after(&self, epoch: Epoch) -> Vec<Arc<EpochProof>> {
        let states = self.list_states_after(epoch).iter();
        states.filter_map(|state| state.start_proof.clone()).collect()
    }

    /// Iterates over the chain in each epoch from 0 to that of `self`.
    pub fn iter_epochs(&self) -> impl DoubleEndedIterator<Item = Self> + ExactSizeIterator {
        self.list_states().iter().map(|state| self.select_state(state))
    }

    /// Iterates over the restores that lead to the epoch of `self`, oldest first.
    pub fn iter_restores(&self) -> impl DoubleEndedIterator<Item = &Restore> {
        self.list_states().iter().filter_map(|state| state.find_restore())
    }

    /// Returns the height of the latest block that removed `node`.
    pub fn find_removal_height(&self, node: NodeId) -> Option<Height> {
        let removal = self.list_states().iter().rfind(|state| {
            let proof = state.start_proof.as_ref().and_then(|proof| proof.as_node_change());
            proof.is_some_and(|proof| proof.change.removals.contains(&node))
        });
        removal.map(|state| state.start_block.height)
    }

    /// Checks that neither a restore nor the end of `epoch` excludes `block`, which is of that epoch.
    /// The validators of an epoch that has ended are no longer assumed to be honest.
    pub fn check_block(&self, epoch: Epoch, block: BlockRef) -> Result<(), ProofError> {
        let Some(next) = self.list_states_after(epoch).first() else {
            let is_current = epoch == self.epoch();
            return if is_current { Ok(()) } else { Err(ProofError::UnknownEpoch { epoch }) };
        };
        let is_skipped = next.start_proof.as_ref().is_some_and(|proof| proof.get_epoch() != epoch);
        match self.find_restore_after(epoch) {
            Some(restore) if is_skipped || restore.abandons_block(block) => {
                Err(restore.create_abandonment_error())
            }
            _ if next.start_block.excludes_block(block) => {
                Err(ProofError::AfterEpochEnd { epoch, last_height: next.start_block.height })
            }
            _ => Ok(()),
        }
    }

    /// Returns the chain in epoch 0.
    pub fn to_genesis(&self) -> Self {
        self.select_state(&self.epochs[0])
    }

    fn select_state(&self, state: &Arc<EpochState>) -> Self {
        Self { current: state.clone(), ..self.clone() }
    }

    fn list_states(&self) -> &[Arc<EpochState>] {
        &self.epochs[..self.epochs.partition_point(|state| state.epoch <= self.epoch())]
    }

    fn list_states_after(&self, epoch: Epoch) -> &[Arc<EpochState>] {
        let states = self.list_states();
        &states[states.partition_point(|state| state.epoch <= epoch)..]
    }

    fn find_restore_after(&self, epoch: Epoch) -> Option<&Restore> {
        self.list_states_after(epoch).iter().find_map(|state| state.find_restore())
    }

    /// Returns the epoch that the latest restore has started, or 0.
    pub fn get_restore_epoch(&self) -> Epoch {
        self.iter_restores().next_back().map_or(Epoch(0), |restore| restore.next_epoch)
    }

    /// Returns the nodes that follow those of this epoch if `change` applies.
    pub fn apply_node_change(&self, change: &NodeChange) -> Result<NodeSet, NodeChangeError> {
        if change.epoch != self.epoch() {
            let epoch = change.epoch;
            let expected = self.epoch();
            return Err(NodeChangeError::WrongEpoch { epoch, expected });
        }
        self.nodes().apply_change(self.genesis(), self.scheme(), self.epoch(), change)
    }

    /// Checks every rule for a `change` that is to become pending.
    pub fn check_node_change(&self, change: &NodeChange) -> Result<(), NodeChangeError> {
        self.apply_node_change(change)?;
        self.check_retired_keys(change)?;
        // Before the first release, only the state has the version. No earlier one knows releases.
        let rules_version = self.release().map_or(RulesVersion::V4 as u32, |own| own.rules_version);
        if let Some(release) = change.release.filter(|next| next.rules_version < rules_version) {
            return Err(NodeChangeError::EarlierRules { release, rules_version });
        }
        let mut present_nodes = change.list_next_nodes(self);
        if let Some(&node) = change.absent_nodes.iter().find(|node| !present_nodes.remove(node)) {
            return Err(NodeChangeError::InvalidAbsentNode { node });
        }
        change.check_ready_nodes(self, &present_nodes).map_err(NodeChangeError::TooManyAbsentNodes)
    }

    /// Checks that `change` sets no key that only earlier epochs list, which its node may have erased, and
    /// none of another node, whose name its data directory and the genesis file are bound to.
    pub fn check_retired_keys(&self, change: &NodeChange) -> Result<(), NodeChangeError> {
        let find_last_owner = |has_key: &dyn Fn(&NodePublicKeys) -> bool| {
            self.list_states().iter().rev().find_map(|state| {
                let (owner, _) = state.nodes.iter().find(|(_, node)| has_key(&node.keys))?;
                Some((state.epoch, owner))
            })
        };
        for &NodeUpdate { node, ref keys, .. } in &change.updates {
            let voting_owner = keys
                .voting_key
                .and_then(|key| find_last_owner(&|other| other.voting_key == Some(key)));
            let signing_owners = keys.iter_signing_keys().filter_map(|key| {
                find_last_owner(&|other| other.iter_signing_keys().any(|other| other == key))
            });
            for (epoch, owner) in signing_owners.chain(voting_owner) {
                if epoch < self.epoch() {
                    return Err(NodeChangeError::RetiredKey { node, epoch });
                } else if owner != node {
                    return Err(NodeChangeError::ForeignKey { node, owner });
                }
            }
        }
        Ok(())
    }

    /// Verifies `proof` under the epoch that it ends. Returns the chain in the next epoch, or `self`
    /// if it already contains that epoch. It never replaces an epoch, or retired keys could revert a
    /// running chain.
    pub fn with_epoch(&self, proof: &Arc<EpochProof>) -> Result<Self, ProofError> {
        let epoch = proof.get_epoch();
        let ended = self.get_epoch(epoch)?;
        if let Some(next) = self.list_states_after(epoch).first() {
            if next.start_proof.as_ref() != Some(proof)
                && (proof.verify(&ended)? != next.start_block
                    || proof.get_next_epoch() != next.epoch)
            {
                return Err(self.create_conflict_error(proof));
            }
            return Ok(self.clone());
        }
        let start_block = proof.verify(self)?;
        let current = Arc::new(self.create_next_state(proof, start_block).map_err(Box::new)?);
        let epochs = self.list_states().iter().chain([&current]).cloned().collect();
        Ok(Self { current, epochs, ..self.clone() })
    }

    /// Applies [`Chain::with_epoch`] to each of `proofs` in order.
    pub fn with_epochs(&self, proofs: &[Arc<EpochProof>]) -> Result<Self, ProofError> {
        proofs.iter().try_fold(self.clone(), |chain, proof| chain.with_epoch(proof))
    }

    /// Like [`Chain::with_epochs`], for `proofs` that start at epoch 0 and that a person has chosen to
    /// trust. Where they contradict `self`, it returns the epochs that have the later restore.
    pub fn import_epochs(&self, proofs: &[Arc<EpochProof>]) -> Result<Self, ProofError> {
        self.with_epochs(proofs).or_else(|error| {
            let imported = self.to_genesis().with_epochs(proofs)?;
            match imported.get_restore_epoch().cmp(&self.get_restore_epoch()) {
                Ordering::Greater => Ok(imported),
                Ordering::Less => Ok(self.clone()),
                Ordering::Equal => Err(error),
            }
        })
    }

    /// Like [`Chain::find_epoch`], with an error that says whether `epoch` is unknown or abandoned.
    pub(crate) fn get_epoch(&self, epoch: Epoch) -> Result<Self, ProofError> {
        self.find_epoch(epoch).ok_or_else(|| match self.find_restore_after(epoch) {
            Some(restore) => restore.create_abandonment_error(),
            None => ProofError::UnknownEpoch { epoch },
        })
    }

    /// Requires a verified `proof` that ends an epoch differently than `self` does.
    fn create_conflict_error(&self, proof: &EpochProof) -> ProofError {
        let epoch = proof.get_epoch();
        match (proof.as_restore(), self.find_restore_after(epoch)) {
            (Some(&Restore { next_epoch, start_block, .. }), _)
                if next_epoch > self.get_restore_epoch() =>
            {
                ProofError::UnimportedRestore { next_epoch, start_height: start_block.height }
            }
            (_, Some(restore)) => restore.create_abandonment_error(),
            (_, None) => ProofError::ConflictingEpochEnd { epoch },
        }
    }

    /// Verifies `proofs`, which must lead from epoch 0 to that of `finality_proof`.
    pub(crate) fn with_receipt_epochs(
        &self,
        proofs: &[Arc<EpochProof>],
        finality_proof: &FinalityProof,
    ) -> Result<Self, ProofError> {
        let mut epoch = Epoch(0);
        for proof in proofs {
            ProofError::check_field("the epoch that a proof ends", proof.get_epoch(), epoch)?;
            epoch = proof.get_next_epoch();
        }
        let expected = finality_proof.get_epoch();
        ProofError::check_field("the epoch that epoch_proofs lead to", epoch, expected)?;
        self.with_epochs(proofs)
    }

    fn create_next_state(
        &self,
        proof: &Arc<EpochProof>,
        start_block: BlockRef,
    ) -> Result<EpochState, NodeChangeError> {
        let (mut nodes, mut scheme) = (self.nodes().clone(), self.current.scheme.clone());
        // A restore continues under the release of its start block, which undoes one that has no block.
        let start_state =
            self.list_states().iter().rfind(|s| s.start_block.height < start_block.height);
        let mut release = start_state.and_then(|state| state.release);
        if let Some(proof) = proof.as_node_change() {
            release = proof.change.release.or(release);
            nodes = self.apply_node_change(&proof.change)?;
            let next_scheme = scheme.with_voting_keys(&nodes.list_voting_keys());
            scheme = next_scheme.ok_or(GenesisError::MalformedVotingKey)?.into();
        }
        let (epoch, start_proof) = (proof.get_next_epoch(), Some(proof.clone()));
        Ok(EpochState { epoch, nodes, scheme, start_block, release, start_proof })
    }
}
