//! A validated genesis file, with its nodes, its quorum sizes and the signatures bound to it. The
//! modules `epoch`, `schedule` and `topology` have the other methods of [`Chain`].
//!
//! A [`Chain`] is immutable. It answers for one epoch, and verifies proofs of that epoch and of earlier
//! ones. Tasks that follow later epochs together share an [`crate::EpochRegistry`].

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::certificate_cache::{CertificateCache, DEFAULT_CERTIFICATE_COUNT};
use crate::epoch::EpochState;
use crate::genesis_validation::check_network_delay;
use crate::{
    BlockId, BlockRef, ChainId, Directory, Epoch, Genesis, GenesisError, GenesisNode, Hash, Height,
    NodeId, NodeSet, Parameters, PublicKey, Release, Role, Settings, Signable, Signature,
    SignatureClaim, SignatureScheme, SignatureShare, SigningKey, Slot, StandardScheme,
    ValidatorIndex, VotingKey,
};

#[derive(Clone)]
pub struct Chain {
    pub(crate) id: ChainId,
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) parameters: Arc<Parameters>,
    pub(crate) min_network_delay_ms: u64,
    pub(crate) own_release: Release,
    pub(crate) trust_file: Option<Arc<Path>>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) current: Arc<EpochState>,
    /// Ordered by epoch. The entries after `current` belong to a later chain that shares the list.
    pub(crate) epochs: Arc<[Arc<EpochState>]>,
    pub(crate) certificates: Arc<CertificateCache>,
}

impl fmt::Debug for Chain {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Chain({}, epoch {})", self.id, self.epoch())
    }
}

impl Chain {
    /// Validates `genesis` in full. The proofs of possession take about 1 ms per validator.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        genesis.verify_proofs_of_possession()?;
        genesis.reject_small_order_keys()?;
        let id = genesis.compute_chain_id();
        Self::from_validated(genesis, id)
    }

    /// Opens a genesis file that [`Chain::new`] accepted earlier under the id `expected`, without
    /// verifying the proofs of possession again.
    pub fn from_validated(genesis: Genesis, expected: ChainId) -> Result<Self, GenesisError> {
        let voting_keys = genesis.validators.iter().map(|node| node.keys.voting_key);
        let scheme = StandardScheme::new(voting_keys).ok_or(GenesisError::MalformedVotingKey)?;
        let chain = Self::with_scheme(genesis, Box::new(scheme))?;
        if chain.id != expected {
            return Err(GenesisError::WrongChainId { actual: chain.id, expected });
        }
        Ok(chain)
    }

    pub fn with_scheme(
        genesis: Genesis,
        scheme: Box<dyn SignatureScheme>,
    ) -> Result<Self, GenesisError> {
        genesis.validate_structure()?;
        let id = genesis.compute_chain_id();
        let directory = Arc::new(Directory::new(&genesis));
        let current = Arc::new(EpochState {
            epoch: Epoch(0),
            nodes: NodeSet::for_genesis(&genesis),
            scheme: scheme.into(),
            start_block: get_genesis_block(id),
            release: None,
            start_proof: None,
        });
        let epochs = Arc::from([current.clone()]);
        let parameters = Arc::new(genesis.parameters.clone());
        Ok(Self {
            id,
            genesis: Arc::new(genesis),
            parameters,
            min_network_delay_ms: 0,
            own_release: Release::OWN,
            trust_file: None,
            directory,
            current,
            epochs,
            certificates: CertificateCache::new(DEFAULT_CERTIFICATE_COUNT),
        })
    }

    pub fn id(&self) -> ChainId {
        self.id
    }

    pub fn nodes(&self) -> &NodeSet {
        &self.current.nodes
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Those of the genesis file, apart from [`Chain::adopt_network_delay`]. The current limits and
    /// quota are in the [`Settings`].
    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns this chain with the file in which its clients keep their epochs and their latest block.
    pub fn with_trust_file(self, path: PathBuf) -> Self {
        Self { trust_file: Some(path.into()), ..self }
    }

    /// Returns this chain with a new cache for the verdicts on `capacity` finality certificates. The
    /// clones and later epochs of a chain share its cache, so they verify each certificate once.
    pub fn with_certificate_cache(self, capacity: usize) -> Self {
        Self { certificates: CertificateCache::new(capacity), ..self }
    }

    pub fn trust_file(&self) -> Option<&Path> {
        self.trust_file.as_deref()
    }

    /// Returns this chain with a lower bound on its own delay and on every one that it adopts.
    pub fn with_min_network_delay(self, min_network_delay_ms: u64) -> Result<Self, GenesisError> {
        check_network_delay(min_network_delay_ms)?;
        let network_delay_ms = self.parameters.network_delay_ms.max(min_network_delay_ms);
        Ok(Self { min_network_delay_ms, ..self.with_network_delay(network_delay_ms) })
    }

    /// Returns the `network_delay_ms` of `settings`, or the lower bound if that is greater.
    pub fn select_network_delay_ms(&self, settings: &Settings) -> u64 {
        settings.network_delay_ms.max(self.min_network_delay_ms)
    }

    /// Returns this chain with the delay for `settings`, unless it has that value.
    pub fn adopt_network_delay(&self, settings: &Settings) -> Option<Self> {
        let network_delay_ms = self.select_network_delay_ms(settings);
        (network_delay_ms != self.parameters.network_delay_ms)
            .then(|| self.with_network_delay(network_delay_ms))
    }

    fn with_network_delay(&self, network_delay_ms: u64) -> Self {
        let parameters = Arc::new(Parameters { network_delay_ms, ..*self.parameters });
        Self { parameters, ..self.clone() }
    }

    /// The directory at height 0. The current members and settings are ledger state.
    pub fn genesis_directory(&self) -> &Arc<Directory> {
        &self.directory
    }

    pub fn scheme(&self) -> &dyn SignatureScheme {
        &*self.current.scheme
    }

    /// The block at height 0, whose id is the chain id.
    pub fn genesis_block(&self) -> BlockRef {
        get_genesis_block(self.id)
    }

    pub fn get_node(&self, node: NodeId) -> Option<&GenesisNode> {
        Some(&self.nodes().get_role(node.role)[self.nodes().find_offset(node).ok()?].1)
    }

    pub fn count_nodes(&self, role: Role) -> usize {
        self.nodes().get_role(role).len()
    }

    pub fn iter_node_ids(&self, role: Role) -> impl Iterator<Item = NodeId> + use<> {
        let state = self.current.clone();
        (0..self.count_nodes(role)).map(move |offset| state.nodes.get_role(role)[offset].0)
    }

    /// A node outside this epoch has the offset at which it would join.
    pub(crate) fn get_offset(&self, node: NodeId) -> usize {
        self.nodes().find_offset(node).unwrap_or_else(|offset| offset)
    }

    /// The number f of faulty validators that the protocol tolerates.
    pub fn fault_threshold(&self) -> usize {
        crate::compute_fault_threshold(self.count_nodes(Role::Validator))
    }

    /// n − f.
    pub fn quorum_threshold(&self) -> usize {
        self.count_nodes(Role::Validator) - self.fault_threshold()
    }

    /// Returns the digest that a signature on `message` covers.
    pub fn compute_digest<M: Signable>(&self, message: &M) -> Hash {
        Hash::of_value(M::DOMAIN, &(self.id, message))
    }

    pub fn sign(&self, key: &SigningKey, message: &impl Signable) -> Signature {
        self.scheme().sign(key, &self.compute_digest(message))
    }

    pub fn verify(&self, key: PublicKey, message: &impl Signable, signature: Signature) -> bool {
        let digest = self.compute_digest(message);
        self.scheme().verify_all(&[SignatureClaim::new(key, digest, signature)])
    }

    pub fn sign_share(&self, key: &VotingKey, message: &impl Signable) -> SignatureShare {
        self.scheme().sign_share(key, &self.compute_digest(message))
    }

    pub fn verify_share(
        &self,
        signer: ValidatorIndex,
        message: &impl Signable,
        share: SignatureShare,
    ) -> bool {
        let (scheme, digest) = (self.scheme(), self.compute_digest(message));
        let signature = scheme.aggregate_shares(&[share]);
        signature.is_some_and(|signature| scheme.verify_aggregate(&[signer], &digest, &signature))
    }
}

fn get_genesis_block(id: ChainId) -> BlockRef {
    BlockRef { id: BlockId(id.0), height: Height(0), slot: Slot(0) }
}
