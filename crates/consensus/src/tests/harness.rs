//! A node with its executor, and constructors of valid messages.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
pub use std::time::Duration;

pub use hinterland_dissemination::DataMessage;
use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_types::merkle::MerkleTree;
use hinterland_types::testing::{FIXTURE_GENESIS_TIME, Fixture};
pub use hinterland_types::*;

use crate::replica::hash_nonce;
pub use crate::*;

/// Four validators, three producers and two leaders.
pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::default);
pub const LEADER: NodeId = NodeId::new(Role::Leader, 0);
pub const PRODUCER: NodeId = NodeId::new(Role::Producer, 0);
pub const VALIDATOR: NodeId = NodeId::new(Role::Validator, 0);
pub const NONCE: Nonce = Nonce::ZERO;

/// Returns the time `elapsed` after the start of slot 3, at which every test node starts.
pub fn read_time(elapsed: Duration) -> Time {
    let wall = FIXTURE_GENESIS_TIME + Duration::from_millis(1_500) + elapsed;
    Time { wall, monotonic: Instant(elapsed) }
}

pub fn create_view(round: u64) -> View {
    View { term: Term(0), round: Round(round) }
}

pub fn create_genesis_qc() -> QuorumCertificate {
    QuorumCertificate::for_genesis(&FIXTURE.chain)
}

pub fn get_voting_key(index: u16) -> &'static VotingKey {
    FIXTURE.node_keys[&ValidatorIndex(index).into()].voting_key.as_ref().unwrap()
}

fn create_ledger() -> Ledger {
    Ledger::new(FIXTURE.chain.clone(), Arc::new(MemoryIndex::default()))
}

/// Returns a valid chain of empty blocks of `PRODUCER` in slots 1 to `length`.
pub fn build_chain(length: u64, attempt: u32) -> Vec<FinalizedBlock> {
    build_chain_of_batches(length, attempt, |_| Vec::new())
}

/// Likewise, with as many of the batches that `create_batches` returns for a slot as its block may hold.
pub fn build_chain_of_batches(
    length: u64,
    attempt: u32,
    create_batches: impl Fn(Slot) -> Vec<Arc<Batch>>,
) -> Vec<FinalizedBlock> {
    let mut ledger = create_ledger();
    let mut parent = FIXTURE.chain.genesis_block();
    let key = FIXTURE.node_keys[&PRODUCER].producer_key.as_ref().unwrap();
    let build_block = |slot| {
        let producer = ProducerIndex(0);
        let template = BlockTemplate { parent, slot, producer, attempt, size_limit: u32::MAX };
        let block = ledger.build_block(&template, &create_batches(slot), key).unwrap();
        parent = block.to_ref();
        let results = ledger.finalize_block(block.id()).tree.results().clone();
        FinalizedBlock { proof: FIXTURE.prove_finality(&block), block, results }
    };
    (1..=length).map(Slot).map(build_block).collect()
}

/// Returns a valid child of the genesis block.
pub fn build_block(attempt: u32) -> Arc<Block> {
    build_chain(1, attempt).remove(0).block
}

pub fn create_vote_data(round: u64, block: BlockRef, justify: &QuorumCertificate) -> VoteData {
    let justify_view = justify.view();
    let justify_block = justify.block();
    VoteData { epoch: Epoch(0), view: create_view(round), block, justify_view, justify_block }
}

pub fn create_proposal(round: u64, block: BlockRef, justify: &QuorumCertificate) -> Message {
    let key = FIXTURE.node_keys[&LEADER].leader_key.as_ref().unwrap();
    let signed = SignedProposal::sign(&FIXTURE.chain, key, create_vote_data(round, block, justify));
    Message::Proposal(Arc::new(Proposal { signed, justify: justify.clone() }))
}

pub fn create_progress(high_qc: QuorumCertificate) -> Progress {
    Progress { high_qc, finalizing_qc: None, timeout_certificate: None }
}

/// Returns the statuses of `signers` for the `nonce` of `node`, with the genesis view.
pub fn create_recovery_certificate(
    node: NodeId,
    nonce: Nonce,
    signers: &[u16],
) -> RecoveryCertificate {
    create_epoch_recovery_certificate(&FIXTURE.chain, node, nonce, signers)
}

/// Like [`create_recovery_certificate`], in the epoch of `chain`.
pub fn create_epoch_recovery_certificate(
    chain: &Chain,
    node: NodeId,
    nonce: Nonce,
    signers: &[u16],
) -> RecoveryCertificate {
    let nonce_root = MerkleTree::new(vec![hash_nonce(node, nonce)]).root();
    let data = StatusData { epoch: chain.epoch(), nonce_root, high_view: View::default() };
    let shares: Vec<_> =
        signers.iter().map(|&index| chain.sign_share(get_voting_key(index), &data)).collect();
    let aggregate = AggregateSignature {
        signers: SignerSet::new(chain, signers.iter().copied().map(ValidatorIndex)),
        signature: chain.scheme().aggregate_shares(&shares).unwrap(),
    };
    RecoveryCertificate {
        nonce,
        nonce_count: 1,
        nonce_index: 0,
        nonce_path: Vec::new(),
        statuses: vec![(View::default(), aggregate)],
        progress: create_progress(QuorumCertificate::for_genesis(chain)),
    }
}

pub fn create_setup(fixture: &Fixture, node: NodeId) -> NodeSetup {
    let chain = &fixture.chain;
    NodeSetup {
        chain: chain.clone(),
        node,
        regions: Arc::default(),
        topology_scale: Default::default(),
        keys: fixture.node_keys[&node].clone(),
        compresses_runs: false,
        is_rolled_back: false,
        recovery_nonce: NONCE,
        finalized: None,
        directory: chain.genesis_directory().clone(),
        safety_record: node.as_validator().map(|_| SafetyRecord::for_genesis(chain)),
        unfinalized_blocks: Vec::new(),
        snapshot_threshold: None,
    }
}

/// A node that is connected to every other node. Its tasks complete at once.
pub struct TestNode {
    node: Node,
    executor: Executor,
    elapsed: Duration,
    submission_result: Option<Result<(), SubmissionError>>,
    /// Whether writes complete. If not, they collect in `pending_writes`.
    pub is_disk_responsive: bool,
    pub pending_writes: Vec<Event>,
    pub sent_messages: Vec<(Vec<NodeId>, Message)>,
    /// The blocks of each `Action::StoreBlock`, `Action::AppendDescendant` and `Action::Persist`, in order.
    pub stored_block_ids: Vec<BlockId>,
    /// Each proof has the length that `stored_block_ids` had before it.
    pub stored_proofs: Vec<(FinalityProof, usize)>,
}

impl TestNode {
    pub fn start(id: NodeId, edit_setup: impl FnOnce(&mut NodeSetup)) -> Self {
        let mut setup = create_setup(&FIXTURE, id);
        let executor = Executor::new(create_ledger(), setup.keys.producer_key.clone());
        edit_setup(&mut setup);
        let mut node = Self {
            node: Node::new(setup, read_time(Duration::ZERO)),
            executor,
            elapsed: Duration::ZERO,
            submission_result: None,
            is_disk_responsive: true,
            pending_writes: Vec::new(),
            sent_messages: Vec::new(),
            stored_block_ids: Vec::new(),
            stored_proofs: Vec::new(),
        };
        let peers = FIXTURE.node_keys.keys().filter(|&&peer| peer != id);
        peers.for_each(|&peer| node.deliver_event(Event::PeerConnected(peer)));
        node
    }

    pub fn start_recovered(id: NodeId) -> Self {
        let mut node = Self::start(id, |_| {});
        let certificate = create_recovery_certificate(id, NONCE, &[1, 2, 3]);
        node.deliver_message(LEADER, Message::RecoveryCertificate(certificate.into()));
        node
    }

    pub fn get_status(&self) -> NodeStatus {
        self.node.get_status(read_time(self.elapsed))
    }

    pub fn get_current_slot(&self) -> Slot {
        FIXTURE.chain.get_slot_at(read_time(self.elapsed).wall)
    }

    pub fn advance_time_ms(&mut self, duration_ms: u64) {
        self.elapsed += Duration::from_millis(duration_ms);
        self.deliver_event(Event::Tick);
    }

    pub fn deliver_message(&mut self, sender: NodeId, message: Message) {
        self.deliver_event(Event::MessageReceived { sender, message });
    }

    /// Removes the requests for final blocks from `sent_messages`, and returns each one's recipient
    /// and the indexes of its blocks in a chain.
    pub fn take_sync_requests(&mut self) -> Vec<(NodeId, Range<usize>)> {
        let mut requests = Vec::new();
        self.sent_messages.retain(|(recipients, message)| {
            let Message::SyncRequest { first_height, max_count, .. } = *message else {
                return true;
            };
            let start = first_height.0 as usize - 1;
            requests
                .extend(recipients.iter().map(|&peer| (peer, start..start + max_count as usize)));
            false
        });
        requests
    }

    /// Answers each request for final blocks with those that `chain` has, until no further one comes.
    pub fn serve_blocks(&mut self, chain: &[FinalizedBlock]) {
        while let requests = self.take_sync_requests()
            && !requests.is_empty()
        {
            for (peer, indexes) in requests {
                let blocks = chain.iter().take(indexes.end).skip(indexes.start);
                let blocks = blocks.map(|finalized| Arc::new(finalized.into()));
                self.deliver_message(peer, Message::FinalizedBlocks(blocks.collect()));
            }
        }
    }

    pub fn submit_batch(&mut self, batch: Arc<Batch>) -> Result<(), SubmissionError> {
        self.deliver_event(Event::BatchSubmitted { request_id: 0, batch });
        self.submission_result.take().expect("a submission is answered at once")
    }

    pub fn count_sent(&self, is_counted: impl Fn(&Message) -> bool) -> usize {
        self.sent_messages.iter().filter(|(_, message)| is_counted(message)).count()
    }

    pub fn complete_writes(&mut self) {
        self.is_disk_responsive = true;
        std::mem::take(&mut self.pending_writes).into_iter().for_each(|e| self.deliver_event(e));
    }

    /// Returns the actions that `event` causes, without performing them.
    pub fn list_actions(&mut self, event: Event) -> Vec<Action> {
        self.node.handle_event(read_time(self.elapsed), event).actions
    }

    pub fn deliver_event(&mut self, event: Event) {
        let mut events = VecDeque::from([event]);
        while let Some(event) = events.pop_front() {
            for action in self.list_actions(event) {
                events.extend(self.perform_action(action));
            }
            if self.is_disk_responsive {
                events.extend(self.pending_writes.drain(..));
            }
        }
    }

    fn perform_action(&mut self, action: Action) -> Option<Event> {
        match action {
            Action::Send { recipients, message } => self.sent_messages.push((recipients, message)),
            Action::AnswerSubmission { result, .. } => self.submission_result = Some(result),
            Action::VerifyBatches(task) => return Some(Event::BatchesVerified(task.run())),
            Action::StoreBlock(block) | Action::AppendDescendant(block) => {
                self.stored_block_ids.push(block.id());
            }
            Action::Persist { sequence, blocks, .. } => {
                self.stored_block_ids.extend(blocks.iter().map(|block| block.id()));
                self.pending_writes.push(Event::Persisted { sequence });
            }
            Action::Execute(task) => match self.executor.run_task(task)? {
                TaskOutput::Report(report) => return Some(Event::Executed(report)),
                TaskOutput::Finalized(publication) => {
                    let proof = publication.finalized.proof.clone();
                    self.stored_proofs.push((proof, self.stored_block_ids.len()));
                    self.pending_writes.push(publication.create_event());
                }
            },
            _ => {}
        }
        None
    }
}

pub fn pack_blocks(blocks: &[FinalizedBlock]) -> Vec<Arc<SyncedBlock>> {
    blocks.iter().map(|finalized| Arc::new(finalized.into())).collect()
}
