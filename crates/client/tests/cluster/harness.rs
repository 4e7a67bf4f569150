//! Real HTTP servers on loopback over one real ledger. A task takes the place of consensus.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hinterland_api::{Api, ApiConfig, IdentityRecorder, NodeHandle, SubmissionFuture};
use hinterland_api_types::BlockTiming;
use hinterland_client::{Client, ClientOptions, Resolution};
use hinterland_ledger::{BlockTemplate, Ledger, MemoryIndex};
use hinterland_storage::Store;
use hinterland_types::testing::{Fixture, FixtureConfig, UnprunedIndex, parse_name};
use hinterland_types::*;
use hinterland_types::{EpochRegistry, NodeState, NodeStatus};
use tokio::task::JoinHandle;

const BLOCK_INTERVAL_MS: u64 = 50;

pub const fn get_producer(index: u16) -> NodeId {
    NodeId::new(Role::Producer, index)
}

/// Fails the test if `future` takes far longer than it does on a busy machine.
pub async fn wait_for<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("no result within 60 s")
}

pub async fn resolve_trade(client: &Client, trade: Trade) -> Resolution {
    wait_for(client.submit(trade).unwrap()).await.unwrap()
}

#[derive(Default)]
pub struct Behaviour {
    pub refusal: Option<SubmissionError>,
    pub is_censoring: bool,
    /// The node publishes no further block, but still gets the certificates to vote on.
    pub is_stale: bool,
    pub reported_certified_height: Option<Height>,
    certified_height: Height,
    pub refused_count: usize,
    accepted_count: usize,
    height: Height,
}

struct MockNode {
    name: NodeId,
    behaviour: Mutex<Behaviour>,
    mempool: Arc<Mutex<Vec<Arc<Batch>>>>,
}

impl NodeHandle for MockNode {
    fn get_status(&self) -> NodeStatus {
        let Behaviour { height, certified_height, reported_certified_height, .. } =
            *self.behaviour.lock().unwrap();
        let name = self.name;
        NodeStatus {
            name,
            role: name.role,
            state: NodeState::Active,
            term: Term(0),
            leader: name,
            finalized_height: height,
            known_height: height,
            certified_height: reported_certified_height.unwrap_or(certified_height),
        }
    }

    fn submit_batch(&self, batch: Arc<Batch>) -> SubmissionFuture<'_> {
        let mut behaviour = self.behaviour.lock().unwrap();
        behaviour.refused_count += usize::from(behaviour.refusal.is_some());
        if behaviour.refusal.is_none() && !behaviour.is_censoring {
            behaviour.accepted_count += 1;
            self.mempool.lock().unwrap().push(batch);
        }
        Box::pin(std::future::ready(behaviour.refusal.clone().map_or(Ok(()), Err)))
    }

    fn encode_metrics(&self) -> String {
        String::new()
    }
}

struct Server {
    node: Arc<MockNode>,
    api: Api,
    recorder: IdentityRecorder,
    /// It stays bound while the server is stopped, so that no other test gets its port.
    listener: TcpListener,
    task: Mutex<Option<JoinHandle<()>>>,
}

struct Replica {
    ledger: Ledger,
    store: Store,
    /// Added to the chain's clock.
    skipped_time: Duration,
    is_stalled: bool,
}

pub struct Cluster {
    pub fixture: Fixture,
    pub options: ClientOptions,
    servers: BTreeMap<NodeId, Server>,
    mempool: Arc<Mutex<Vec<Arc<Batch>>>>,
    replica: Mutex<Replica>,
    start_time: Timestamp,
    _directory: tempfile::TempDir,
}

impl Cluster {
    pub fn start() -> Arc<Self> {
        Self::start_with(Timestamp::now(), |_| ApiConfig::default())
    }

    /// Starts 7 producers and 4 validators. The chain's clock reads `genesis_time` now.
    pub fn start_with(
        genesis_time: Timestamp,
        configure: impl Fn(NodeId) -> ApiConfig,
    ) -> Arc<Self> {
        let parameters = Parameters { block_interval_ms: BLOCK_INTERVAL_MS, ..Default::default() };
        let config =
            FixtureConfig { producer_count: 7, genesis_time, parameters, ..Default::default() };
        Self::start_chain(&config, configure)
    }

    pub fn start_chain(
        config: &FixtureConfig,
        configure: impl Fn(NodeId) -> ApiConfig,
    ) -> Arc<Self> {
        let start_time = Timestamp::now();
        let fixture = Fixture::new(config);
        let chain = fixture.chain.clone();
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(directory.path(), chain.id(), get_producer(0)).unwrap();
        let ledger = match config.archive_count {
            0 => Ledger::new(chain.clone(), Arc::new(MemoryIndex::default())),
            _ => Ledger::new(chain.clone(), Arc::new(UnprunedIndex::<MemoryIndex>::default())),
        };
        let mut options = ClientOptions::default();
        let mut servers = BTreeMap::new();
        options.read_timeout = Duration::from_secs(60);
        let mempool = Arc::<Mutex<_>>::default();
        let roles = [Role::Producer, Role::Validator, Role::Archive];
        for name in roles.into_iter().flat_map(|role| chain.iter_node_ids(role)) {
            let node =
                Arc::new(MockNode { name, behaviour: Mutex::default(), mempool: mempool.clone() });
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let config = configure(name);
            let scheme = if config.tls.is_some() { "https" } else { "http" };
            options
                .endpoints
                .insert(name, format!("{scheme}://{}", listener.local_addr().unwrap()));
            listener.set_nonblocking(true).unwrap();
            let api = Api::new(EpochRegistry::new(chain.clone()), node.clone(), config).unwrap();
            api.restore(store.create_reader(), ledger.get_view());
            let recorder = api.create_recorder(&directory.path().join(name.to_string()));
            servers.insert(name, Server { node, api, recorder, listener, task: Mutex::default() });
        }
        let replica =
            Mutex::new(Replica { ledger, store, skipped_time: Duration::ZERO, is_stalled: false });
        let _directory = directory;
        let cluster =
            Arc::new(Self { fixture, options, servers, mempool, replica, start_time, _directory });
        cluster.iter_nodes().for_each(|node| cluster.start_node(node));
        tokio::spawn(cluster.clone().produce_blocks());
        cluster
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.servers.keys().copied()
    }

    pub fn create_client(&self, name: &str) -> Client {
        self.create_client_with(name, self.options.clone())
    }

    pub fn create_client_with(&self, name: &str, options: ClientOptions) -> Client {
        let name = parse_name(name);
        let key = self.fixture.member_keys[&name].clone();
        Client::new(self.fixture.chain.clone(), name, key, options).unwrap()
    }

    pub fn create_trade(&self, trade_id: &str) -> Trade {
        self.fixture.create_trade(trade_id, 0, 1)
    }

    pub fn lock_behaviour(&self, node: NodeId) -> MutexGuard<'_, Behaviour> {
        self.servers[&node].node.behaviour.lock().unwrap()
    }

    pub fn start_node(&self, node: NodeId) {
        let api = self.servers[&node].api.clone();
        self.replace_task(node, |listener| Some(tokio::spawn(api.serve(listener))));
    }

    /// Closes the node's connections, and every new one at once.
    pub fn kill_node(&self, node: NodeId) {
        let reject =
            async |listener: tokio::net::TcpListener| while listener.accept().await.is_ok() {};
        self.replace_task(node, |listener| Some(tokio::spawn(reject(listener))));
    }

    /// Closes the node's connections. New ones are established and get no answer.
    pub fn silence_node(&self, node: NodeId) {
        self.replace_task(node, |_| None);
    }

    pub fn stall_chain(&self) {
        self.replica.lock().unwrap().is_stalled = true;
    }

    /// Resumes as if the stall had lasted `skipped_time` longer and every queue had been lost.
    pub fn resume_chain(&self, skipped_time: Duration) {
        let mut replica = self.replica.lock().unwrap();
        replica.is_stalled = false;
        replica.skipped_time = skipped_time;
        self.mempool.lock().unwrap().clear();
    }

    /// Resumes with a block of the queued batches and then a block of `batch`. On a runtime with one
    /// thread, no request is served between them.
    pub fn resume_chain_with(&self, batch: Batch) {
        let produce_next_block = || {
            let mut replica = self.replica.lock().unwrap();
            replica.is_stalled = false;
            replica.skipped_time += Duration::from_millis(BLOCK_INTERVAL_MS);
            drop(replica);
            self.produce_block();
        };
        produce_next_block();
        self.queue_batch(batch);
        produce_next_block();
    }

    pub fn queue_batch(&self, batch: Batch) {
        self.mempool.lock().unwrap().push(batch.into());
    }

    pub fn count_queued_batches(&self) -> usize {
        self.mempool.lock().unwrap().len()
    }

    pub fn count_accepted_batches(&self) -> usize {
        self.iter_nodes().map(|node| self.lock_behaviour(node).accepted_count).sum()
    }

    pub fn get_height(&self) -> Height {
        self.replica.lock().unwrap().ledger.get_view().block().height
    }

    pub async fn wait_until(&self, condition: impl Fn(&Self) -> bool) {
        wait_for(async {
            while !condition(self) {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        })
        .await;
    }

    fn replace_task(
        &self,
        node: NodeId,
        spawn: impl FnOnce(tokio::net::TcpListener) -> Option<JoinHandle<()>>,
    ) {
        let Server { listener, task, .. } = &self.servers[&node];
        let listener = tokio::net::TcpListener::from_std(listener.try_clone().unwrap()).unwrap();
        std::mem::replace(&mut *task.lock().unwrap(), spawn(listener)).inspect(JoinHandle::abort);
    }

    async fn produce_blocks(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Duration::from_micros(100)).await;
            self.produce_block();
        }
    }

    fn produce_block(&self) {
        let Replica { ledger, store, skipped_time, is_stalled } =
            &mut *self.replica.lock().unwrap();
        let chain = &self.fixture.chain;
        let parent = ledger.get_view().block();
        let elapsed = Timestamp::now().duration_since(self.start_time) + *skipped_time;
        let slot = chain.get_slot_at(chain.genesis().genesis_time_ms + elapsed);
        if *is_stalled || slot <= parent.slot {
            return;
        }
        let producer = chain.get_producer(slot, 0);
        let is_censoring = self.lock_behaviour(producer.into()).is_censoring;
        let batches =
            if is_censoring { vec![] } else { std::mem::take(&mut *self.mempool.lock().unwrap()) };
        let template = BlockTemplate { parent, slot, producer, attempt: 0, size_limit: 6_000 };
        let key = self.fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let block = ledger.build_block(&template, &batches, key).unwrap();
        let finalization = ledger.finalize_block(block.id());
        let proof = self.fixture.prove_finality(&block);
        let finalized =
            FinalizedBlock { block, results: finalization.tree.results().clone(), proof };
        store.append_finalized(&finalized).unwrap();
        store.sync().unwrap();
        let sealed_unix_us = Timestamp::now().0 * 1000;
        let timing = BlockTiming {
            sealed_unix_us,
            finalized_unix_us: sealed_unix_us + 1500,
            ..Default::default()
        };
        for (&node, Server { api, recorder, .. }) in &self.servers {
            self.lock_behaviour(node).certified_height = parent.height.next();
            if !self.lock_behaviour(node).is_stale {
                api.publish_block(
                    finalized.clone(),
                    finalization.tree.clone(),
                    finalization.view.clone(),
                    (node == producer.into()).then_some(timing),
                );
                self.lock_behaviour(node).height = parent.height.next();
                // Until time is skipped, the trade index answers every lookup of ids.
                while !skipped_time.is_zero() && recorder.run_step().unwrap() {}
            }
        }
    }
}
