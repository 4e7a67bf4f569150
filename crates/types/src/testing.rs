//! Deterministic keys, genesis files and certificates for tests and simulations. Every key here
//! is derived from a public seed.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::*;

/// The start of slot 0 in a fixture: 2030-01-01T00:00:00Z.
pub const FIXTURE_GENESIS_TIME: Timestamp = Timestamp(1_893_456_000_000);

#[derive(Debug, Clone)]
pub struct FixtureConfig {
    pub seed: u64,
    pub validator_count: u16,
    pub producer_count: u16,
    pub leader_count: u16,
    pub archive_count: u16,
    pub participant_count: u16,
    /// Without operators the ledger has no expiry hold, so a test can skip slots to reach a gate.
    pub has_operators: bool,
    pub credit_limit: Amount,
    pub genesis_time: Timestamp,
    pub parameters: Parameters,
}

impl Default for FixtureConfig {
    fn default() -> Self {
        Self {
            seed: 0,
            validator_count: 4,
            producer_count: 3,
            leader_count: 2,
            archive_count: 0,
            participant_count: 4,
            has_operators: true,
            credit_limit: Amount(10i128.pow(14)),
            genesis_time: FIXTURE_GENESIS_TIME,
            parameters: Parameters::default(),
        }
    }
}

/// A chain with all its secret keys. The participants are `utility-000` and so on, and their agent
/// `exchange`. The auditor is `auditor`, and the zones are `zone-0` to `zone-7`. Two of the
/// operators `operator-0` to `operator-2` sign a transaction.
#[derive(Clone)]
pub struct Fixture {
    pub chain: Arc<Chain>,
    pub node_keys: BTreeMap<NodeId, NodeKeys>,
    /// The keys of the participants, the auditor and the operators.
    pub member_keys: BTreeMap<Name, SigningKey>,
}

pub fn parse_name(text: &str) -> Name {
    text.parse().expect("a fixture name is valid")
}

pub fn get_utility_name(index: u16) -> Name {
    parse_name(&format!("utility-{index:03}"))
}

pub fn get_operator_name(index: u16) -> Name {
    parse_name(&format!("operator-{index}"))
}

impl Default for Fixture {
    fn default() -> Self {
        Self::new(&FixtureConfig::default())
    }
}

impl Fixture {
    pub fn new(config: &FixtureConfig) -> Self {
        let mut key_index = 0u64;
        let mut next_seed = || {
            key_index += 1;
            Hash::of_value("hinterland/fixture", &(config.seed, key_index))
        };
        let mut node_keys = BTreeMap::new();
        let mut create_nodes = |role, count| {
            let create_node = |index| {
                let keys = NodeKeys::from_seeds(role, &mut next_seed);
                let public_keys = keys.public_keys();
                node_keys.insert(NodeId::new(role, index), keys);
                GenesisNode { address: String::new(), api_url: String::new(), keys: public_keys }
            };
            (0..count).map(create_node).collect()
        };
        let leaders = create_nodes(Role::Leader, config.leader_count);
        let producers = create_nodes(Role::Producer, config.producer_count);
        let validators = create_nodes(Role::Validator, config.validator_count);
        let archives = create_nodes(Role::Archive, config.archive_count);

        let exchange = parse_name("exchange");
        let auditor = parse_name("auditor");
        let names = (0..config.participant_count).map(get_utility_name).chain([exchange]);
        let operators = [0, 1, 2].map(get_operator_name);
        let member_keys: BTreeMap<Name, SigningKey> = names
            .clone()
            .chain([auditor])
            .chain(operators)
            .map(|name| (name, next_seed().into()))
            .collect();
        let create_participant = |name| Participant {
            name,
            public_key: member_keys[&name].public_key(),
            credit_limit: config.credit_limit,
            agents: if name == exchange { vec![] } else { vec![exchange] },
        };
        let genesis = Genesis {
            format_version: GENESIS_FORMAT_VERSION,
            development: true,
            genesis_time_ms: config.genesis_time,
            parameters: config.parameters.clone(),
            zones: (0..8).map(|index| parse_name(&format!("zone-{index}"))).collect(),
            participants: names.map(create_participant).collect(),
            auditors: vec![Auditor {
                name: auditor,
                public_key: member_keys[&auditor].public_key(),
            }],
            operators: operators
                .into_iter()
                .filter(|_| config.has_operators)
                .map(|name| Operator { name, public_key: member_keys[&name].public_key() })
                .collect(),
            operator_threshold: if config.has_operators { 2 } else { 0 },
            leaders,
            producers,
            validators,
            archives,
            moved_nodes: Default::default(),
        };
        let chain_id = genesis.compute_chain_id();
        let chain = Chain::from_validated(genesis, chain_id).expect("the fixture is valid");
        Self { chain: Arc::new(chain), node_keys, member_keys }
    }

    /// Returns a trade of 1 MWh at 50.00 between two utilities, for delivery one day after genesis.
    pub fn create_trade(&self, trade_id: &str, buyer_index: u16, seller_index: u16) -> Trade {
        Trade {
            trade_id: trade_id.parse().expect("a fixture trade_id is valid"),
            buyer: get_utility_name(buyer_index),
            seller: get_utility_name(seller_index),
            zone: parse_name("zone-0"),
            delivery_start: QuarterHour(
                QuarterHour::containing(self.chain.genesis().genesis_time_ms).0 + 96,
            ),
            duration_min: 15,
            quantity_mwh: Quantity(1_000),
            price_per_mwh: Price(5_000),
        }
    }

    pub fn sign_batch(&self, signer: Name, expiry_slot: Slot, trades: Vec<Trade>) -> Arc<Batch> {
        let content = BatchContent { signer, nonce: Nonce::ZERO, expiry_slot, trades };
        Arc::new(Batch::sign(&self.chain, &self.member_keys[&signer], content))
    }

    /// Signs `action` for its authority. The transaction expires one hour after `slot` starts, and
    /// its nonce is the slot.
    pub fn sign_transaction(&self, action: AdminAction, slot: Slot) -> SignedTransaction {
        let mut signers = match action.get_authority() {
            Authority::Operators => vec![get_operator_name(0), get_operator_name(1)],
            Authority::Participant(name) => vec![name],
        };
        signers.extend(action.get_cosigner());
        let mut signed = SignedTransaction::new(Transaction {
            chain_id: self.chain.id(),
            nonce: Nonce(u128::from(slot.0).to_le_bytes()),
            expires_at: DateTime(
                self.chain.get_slot_start(slot) + MAX_PARTICIPANT_TRANSACTION_LIFETIME,
            ),
            action,
        });
        for signer in signers {
            signed.add_signature(&self.chain, signer, &self.member_keys[&signer]);
        }
        signed
    }

    /// Signs for each node of the next epoch that has its keys in `node_keys` or `new_keys`.
    pub fn sign_readiness(
        &self,
        change: &NodeChange,
        slot: Slot,
        new_keys: &[NodeKeys],
    ) -> Vec<crate::ReadinessSignature> {
        let (chain, digest) = (&self.chain, change.compute_digest());
        let sign = |node| {
            let expected = change.find_next_keys(chain, node)?;
            let keys = self
                .node_keys
                .get(&node)
                .into_iter()
                .chain(new_keys)
                .find(|keys| keys.matches(expected))?;
            Some(crate::ReadinessSignature::sign(chain, &keys.network_key, digest, node, slot))
        };
        change.list_next_nodes(chain).into_iter().filter_map(sign).collect()
    }

    /// Returns the batches that make `change` pending in the block of `slot`, and activate it in the next slot.
    pub fn create_change_batches(
        &self,
        change: &NodeChange,
        slot: Slot,
        new_keys: &[NodeKeys],
    ) -> [Arc<Batch>; 2] {
        let signatures = self.sign_readiness(change, slot, new_keys);
        let activation = AdminAction::ActivateChange { change: change.clone(), signatures };
        [AdminAction::ChangeNodes(change.clone()), activation].map(|action| {
            let batch =
                Batch::from_transaction(self.sign_transaction(action, slot), Slot(slot.0 + 20));
            Arc::new(batch.expect("the transaction is signed"))
        })
    }

    /// Returns a write set with `outcomes`, and without expiries or transactions.
    pub fn create_results(&self, outcomes: Vec<Outcome>) -> BlockResults {
        BlockResults {
            salt_seed: Hash::ZERO,
            expired: Vec::new(),
            outcomes,
            participant_count: self.chain.genesis().participants.len() as u32,
            transaction_outcomes: Vec::new(),
            clearing: Default::default(),
        }
    }

    /// Signs `header` with the key of its producer. Its `payload_root` must match `batches`.
    pub fn sign_block(&self, header: BlockHeader, batches: Vec<Arc<Batch>>) -> Arc<Block> {
        let key = self.node_keys[&header.producer.into()].producer_key.as_ref();
        let signature = self.chain.sign(key.expect("a producer has a producer_key"), &header);
        let block = Block::new(SignedHeader { header, signature }, batches);
        Arc::new(block.expect("payload_root matches the batches"))
    }

    /// Aggregates the signatures on `message` of the first `signer_count` validators.
    pub fn sign_aggregate(
        &self,
        message: &impl Signable,
        signer_count: usize,
    ) -> AggregateSignature {
        let keys = self.node_keys.values().filter_map(|keys| keys.voting_key.as_ref());
        let shares: Vec<_> =
            keys.take(signer_count).map(|key| self.chain.sign_share(key, message)).collect();
        AggregateSignature {
            signers: SignerSet::new(&self.chain, (0..signer_count as u16).map(ValidatorIndex)),
            signature: self.chain.scheme().aggregate_shares(&shares).expect("a signer exists"),
        }
    }

    pub fn certify(&self, data: VoteData) -> QuorumCertificate {
        QuorumCertificate { data, votes: self.sign_aggregate(&data, self.chain.quorum_threshold()) }
    }

    /// Proves `block` final with the certificate of a commit round.
    pub fn prove_finality(&self, block: &Block) -> FinalityProof {
        self.prove_header(block.header().clone())
    }

    pub fn prove_header(&self, header: BlockHeader) -> FinalityProof {
        let block = header.to_ref();
        let create_view = |round| View { term: Term(0), round: Round(round) };
        let certificate = self.certify(VoteData {
            epoch: self.chain.epoch(),
            view: create_view(2 * block.height.0),
            block,
            justify_view: create_view(2 * block.height.0 - 1),
            justify_block: block,
        });
        FinalityProof { certificate, headers: vec![header] }
    }

    /// Returns the fixture in the next epoch, which starts one block after this one. No ledger can
    /// execute that block.
    pub fn change_nodes(&self, removals: Vec<NodeId>, updates: Vec<NodeUpdate>) -> Self {
        let (epoch, parent) = (self.chain.epoch(), self.chain.start_block());
        let change = NodeChange::new(epoch, removals, updates);
        let finality_proof = self.prove_header(BlockHeader {
            epoch,
            height: parent.height.next(),
            slot: parent.slot.next(),
            parent_id: parent.id,
            producer: ProducerIndex(0),
            attempt: 0,
            confirmation_count: 0,
            trade_count: 0,
            leaf_count: 0,
            payload_root: Hash::ZERO,
            results_root: Hash::ZERO,
            state_root: Hash::ZERO,
            node_change: Some(change.compute_digest()),
        });
        self.enter_epoch(&Arc::new(EpochProof::for_change(change, finality_proof)))
    }

    /// Returns a restore of this epoch to `start_block`, whose ancestors are all known to be final.
    pub fn create_restore(&self, start_block: BlockRef, next_epoch: Epoch) -> Restore {
        let (epoch, epoch_start_id) = (self.chain.epoch(), self.chain.start_block().id);
        let common_height = Height(start_block.height.0.saturating_sub(1));
        Restore {
            epoch,
            epoch_start_id,
            start_block,
            ancestors: Vec::new(),
            common_height,
            next_epoch,
        }
    }

    pub fn certify_restore(&self, restore: Restore) -> Arc<EpochProof> {
        let signatures = self.sign_aggregate(&restore, self.chain.quorum_threshold());
        let commit_votes = self.certify(restore.create_commit_vote(restore.epoch)).votes;
        Arc::new(EpochProof::Restore(RestoreCertificate { restore, signatures, commit_votes }))
    }

    /// Returns the fixture in `next_epoch`, after a restore to `start_block`.
    pub fn restore(&self, start_block: BlockRef, next_epoch: Epoch) -> Self {
        self.enter_epoch(&self.certify_restore(self.create_restore(start_block, next_epoch)))
    }

    fn enter_epoch(&self, proof: &Arc<EpochProof>) -> Self {
        let chain = self.chain.with_epoch(proof).expect("the proof is valid");
        Self { chain: Arc::new(chain), ..self.clone() }
    }
}

/// An index that never drops an entry, like that of an archive.
#[derive(Default)]
pub struct UnprunedIndex<I>(I);

impl<I: TradeIndex> TradeIndex for UnprunedIndex<I> {
    fn find_entry(&self, identity: IdentityDigest) -> Option<IndexEntry> {
        self.0.find_entry(identity)
    }

    fn insert_entries(&self, height: Height, entries: &[IndexEntry], _: QuarterHour) {
        self.0.insert_entries(height, entries, QuarterHour(0));
    }

    fn visit_entries(&self, visit: &mut dyn FnMut(IndexEntry)) {
        self.0.visit_entries(visit);
    }
}
