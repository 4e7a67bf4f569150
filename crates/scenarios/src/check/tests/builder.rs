//! Builds a history with genuine proofs, as a quorum that signs anything would produce it.

use std::sync::Arc;
use std::time::Duration;

use hinterland_api_types::{AccountResponse, PositionsResponse, TradeResponse, TradeState};
use hinterland_types::merkle::{LeafKind, hash_leaf, hash_node};
use hinterland_types::testing::{
    FIXTURE_GENESIS_TIME, Fixture, FixtureConfig, get_utility_name, parse_name,
};
use hinterland_types::*;

use crate::history::*;

pub const VALIDATOR: NodeId = NodeId::new(Role::Validator, 0);
pub const PRODUCER: NodeId = NodeId::new(Role::Producer, 0);

/// The true history has one block per slot, from slot 1, and each settles one trade of 50.00 that
/// `utility-000` buys.
pub struct Builder {
    pub fixture: Fixture,
    /// The slot, the producer's rank and the settled trade of each block.
    pub blocks: Vec<(Slot, u16, Trade)>,
    /// The applied transaction of each of the first blocks, and what it adds to the balance of
    /// `utility-000`. A change of the nodes must keep the validators.
    pub transactions: Vec<(SignedTransaction, i128)>,
    /// Whether the blocks after a change of the nodes belong to the next epoch.
    pub follows_epochs: bool,
    /// The result of every trade.
    pub outcome: Outcome,
    /// What the chain debits for a trade, in units of 0.00001.
    pub cash_per_trade: i128,
    /// What the chain adds to the buyer's position for a trade, in units of 0.00001.
    pub energy_per_trade: i128,
}

pub fn get_time(offset_ms: u64) -> Timestamp {
    FIXTURE_GENESIS_TIME + Duration::from_millis(offset_ms)
}

pub fn create_window(start_ms: u64, end_ms: u64) -> Window {
    Window::new(get_time(start_ms), get_time(end_ms))
}

pub fn create_observation(node: NodeId, time: Timestamp, response: Response) -> Observation {
    Observation { node, request_unix_ms: time, response_unix_ms: time, response }
}

pub fn create_status(state: NodeState, height: u64) -> Response {
    Response::Status(NodeStatus {
        name: VALIDATOR,
        role: Role::Validator,
        state,
        term: Term(0),
        leader: NodeId::new(Role::Leader, 0),
        finalized_height: Height(height),
        known_height: Height(height),
        certified_height: Height(height),
    })
}

impl Builder {
    pub fn new(config: &FixtureConfig) -> Self {
        let fixture = Fixture::new(config);
        let create_block = |slot| (Slot(slot), 0, fixture.create_trade(&format!("T-{slot}"), 0, 1));
        let blocks = (1..=4).map(create_block).collect();
        Self {
            fixture,
            blocks,
            transactions: Vec::new(),
            follows_epochs: true,
            outcome: Outcome::Settled,
            cash_per_trade: 5_000_000,
            energy_per_trade: 100_000,
        }
    }

    pub fn add_action(&mut self, action: AdminAction, balance_change: i128) {
        let signed = self.fixture.sign_transaction(action, Slot(self.transactions.len() as u64));
        self.transactions.push((signed, balance_change));
    }

    pub fn build_history(mut self) -> History {
        let chain = &self.fixture.chain;
        let (last_slot, ..) = self.blocks.last().unwrap();
        let mut history = History {
            chain: Chain::new(chain.genesis().clone()).unwrap(),
            observations: Vec::new(),
            audit: Audit {
                format_version: FORMAT_VERSION,
                end_unix_ms: chain.get_slot_start(last_slot.next()),
                epoch_proofs: Vec::new(),
                chains: Default::default(),
                proofs: Vec::new(),
                accounts: Vec::new(),
                lookups: Vec::new(),
                offenders: Default::default(),
                failures: Vec::new(),
            },
            results: Vec::new(),
            rows: Vec::new(),
            report: BenchReport {
                started_unix_ms: get_time(0),
                trade_count: self.blocks.len(),
                failures: Vec::new(),
            },
            submitted_trades: Some(self.blocks.iter().map(|(.., trade)| trade.clone()).collect()),
            transactions: Vec::new(),
            key_uses: Vec::new(),
            conditions: Conditions::default(),
        };
        let mut parent = chain.genesis_block();
        for (slot, rank, trade) in &self.blocks {
            parent = self.append_block(&mut history, parent, *slot, *rank, trade);
            self.fixture.chain = history.chain.clone().into();
        }
        history
    }

    fn append_block(
        &self,
        history: &mut History,
        parent: BlockRef,
        slot: Slot,
        rank: u16,
        trade: &Trade,
    ) -> BlockRef {
        let (fixture, chain, height) = (&self.fixture, &self.fixture.chain, parent.height.next());
        let submitter = parse_name("exchange");
        let mut batches = vec![fixture.sign_batch(submitter, slot, vec![trade.clone()])];
        let mut results = fixture.create_results(vec![self.outcome]);
        let signed = self.transactions.get(parent.height.0 as usize).map(|(signed, _)| signed);
        // The block after that of a change activates it.
        let previous =
            parent.height.0.checked_sub(1).and_then(|index| self.transactions.get(index as usize));
        let change = previous.and_then(|(signed, _)| match &signed.transaction.action {
            AdminAction::ChangeNodes(change) => Some(change),
            _ => None,
        });
        let activation = change.cloned().map(|change| {
            fixture.sign_transaction(
                AdminAction::ActivateChange { change, signatures: Vec::new() },
                slot,
            )
        });
        for signed in activation.iter().chain(signed) {
            batches.push(Batch::from_transaction(signed.clone(), slot).unwrap().into());
            results.transaction_outcomes.push(TransactionOutcome::Applied);
        }
        let mut directory = chain.genesis_directory().state().clone();
        for (action, height) in self.iter_actions(parent.height).zip(1..) {
            if let AdminAction::AdmitParticipant { participant, public_key, .. } = *action {
                let entry = DirectoryEntry::new(participant, public_key, Height(height));
                directory.participants.push(entry);
                results.participant_count += 1;
            }
        }
        let directory = Directory::from_state(chain.genesis(), directory, Vec::new());
        let tree = ResultTree::new(&directory, &batches, results.into());
        let (state_root, account, proof, position) = self.commit_account(height, trade);
        let header = BlockHeader {
            node_change: change.map(|change| change.compute_digest()),
            epoch: chain.epoch(),
            height,
            slot,
            parent_id: parent.id,
            producer: chain.get_producer(slot, rank),
            attempt: 0,
            confirmation_count: 1,
            trade_count: 1,
            leaf_count: tree.leaf_count(),
            payload_root: compute_payload_root(&batches),
            results_root: tree.root(),
            state_root,
        };
        let block = fixture.sign_block(header, batches);
        let (block_id, finality_proof) = (block.id(), fixture.prove_finality(&block));
        let results = tree.prove_results(&[tree.leaf_count() - 1], finality_proof.clone());
        let receipt = Some(results.clone().verify(chain).unwrap().create_receipt(0));
        let lookup = TradeResponse {
            height,
            status: TradeState::Settled,
            trade: trade.clone(),
            submitter,
            receipt,
        };
        let account = AccountResponse {
            directory: None,
            height,
            account,
            proof,
            finality_proof: finality_proof.clone(),
        };
        history.transactions.extend(signed.map(|signed| TransactionReceipt {
            format_version: RECEIPT_FORMAT_VERSION,
            transaction: signed.transaction.clone(),
            result: tree.prove_transaction(tree.leaf_count() - 2, finality_proof.clone()).unwrap(),
            epoch_proofs: chain.list_epoch_proofs(chain.epoch()),
        }));
        if let Some(proof) = EpochProof::for_block(&block, &finality_proof.certificate)
            && self.follows_epochs
        {
            let proof = Arc::new(proof);
            history.chain = chain.with_epoch(&proof).unwrap();
            history.audit.epoch_proofs.push(proof);
        }

        let time = chain.get_slot_start(slot);
        let responses = [
            create_status(NodeState::Active, height.0),
            Response::Account(account.clone().into()),
            Response::Block { height, block_id },
        ];
        history
            .observations
            .extend(responses.map(|response| create_observation(VALIDATOR, time, response)));
        history.results.push(results);
        history.audit.proofs.push(finality_proof);
        history.audit.chains.entry(VALIDATOR).or_default().push(Some(block_id));
        history.audit.lookups.push((VALIDATOR, lookup));
        history.audit.accounts =
            vec![PositionsResponse { proven_account: account, positions: vec![position] }];
        history.rows.push(ClientRow {
            trade_id: trade.trade_id.clone(),
            scheduled_unix_ms: time,
            receipt_unix_ms: Some(time),
            result: Some(self.outcome),
            height: Some(height),
            block_id: Some(block_id),
        });
        block.to_ref()
    }

    fn iter_actions(&self, last_height: Height) -> impl Iterator<Item = &AdminAction> {
        let transactions = self.transactions.iter().take(last_height.0 as usize);
        transactions.map(|(signed, _)| &signed.transaction.action)
    }

    /// Returns the root of a state that holds only the account of `utility-000`, and its content.
    fn commit_account(
        &self,
        height: Height,
        trade: &Trade,
    ) -> (Hash, Account, AccountProof, Position) {
        let changes = self.transactions.iter().take(height.0 as usize).map(|(_, change)| change);
        let new_limits = self.iter_actions(height).filter_map(|action| match action {
            AdminAction::SetCreditLimit { credit_limit, .. } => Some(*credit_limit),
            _ => None,
        });
        let genesis_limit = self.fixture.chain.genesis().participants[0].credit_limit;
        let account = Account {
            participant: get_utility_name(0),
            cash_balance: Amount(
                changes.sum::<i128>() - self.cash_per_trade * i128::from(height.0),
            ),
            credit_limit: new_limits.last().unwrap_or(genesis_limit),
        };
        let net_quantity_mwh = Amount(self.energy_per_trade * i128::from(height.0));
        let delivery_start = trade.delivery_start;
        let record = PositionRecord { zone_index: 0, delivery_start, net_quantity_mwh };
        let positions_root = compute_positions_root(&[record], &[]);
        let (salt, pending_count, internal_digest) = (Salt::ZERO, 0, Hash::ZERO);
        let leaf = AccountLeaf { salt, account: &account, pending_count, positions_root };
        let state_root = hash_node(&hash_leaf(LeafKind::Account, &leaf), &internal_digest);
        let proof = AccountProof {
            salt,
            pending_count,
            positions_root,
            recent_changes: Vec::new(),
            leaf_index: 0,
            leaf_count: 1,
            merkle_path: Vec::new(),
            internal_digest,
        };
        (
            state_root,
            account,
            proof,
            Position { zone: trade.zone, delivery_start, net_quantity_mwh },
        )
    }
}
