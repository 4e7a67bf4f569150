//! A server with a real ledger and store whose blocks the test finalizes, and an HTTP client.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, Request, Response, header, request};
use hinterland_api::{Api, ApiConfig, Limits, NodeHandle, SubmissionFuture};
use hinterland_api_types::*;
use hinterland_ledger::{BlockTemplate, Finalization, Ledger, MemoryIndex};
use hinterland_storage::Store;
use hinterland_types::EpochRegistry;
use hinterland_types::testing::{Fixture, parse_name};
use hinterland_types::*;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

pub const EXPIRY_SLOT: Slot = Slot(100);
pub const SHORT_TIMEOUT: Duration = Duration::from_millis(50);
pub const METRICS: &str = "# EOF\n";
pub const TIMING: BlockTiming = BlockTiming {
    sealed_unix_us: 1,
    built_unix_us: 2,
    proposed_unix_us: 3,
    certified_unix_us: 4,
    finalized_unix_us: 5,
    published_unix_us: 6,
};

pub struct MockNode {
    pub status: Mutex<NodeStatus>,
    pub refusal: Mutex<Option<SubmissionError>>,
    pub corrected_time: Mutex<Option<Timestamp>>,
    /// Makes `encode_metrics` panic.
    pub has_defect: AtomicBool,
    pub is_first_scrub_pending: AtomicBool,
    accepted_batches: mpsc::UnboundedSender<Arc<Batch>>,
}

impl NodeHandle for MockNode {
    fn get_status(&self) -> NodeStatus {
        self.status.lock().unwrap().clone()
    }

    fn submit_batch(&self, batch: Arc<Batch>) -> SubmissionFuture<'_> {
        Box::pin(async {
            self.refusal.lock().unwrap().clone().map_or(Ok(()), Err)?;
            self.accepted_batches.send(batch).unwrap();
            Ok(())
        })
    }

    fn encode_metrics(&self) -> String {
        assert!(!self.has_defect.load(Ordering::Relaxed), "has_defect is set");
        METRICS.to_owned()
    }

    fn is_first_scrub_pending(&self) -> bool {
        self.is_first_scrub_pending.load(Ordering::Relaxed)
    }

    fn read_time(&self) -> Timestamp {
        self.corrected_time.lock().unwrap().unwrap_or_else(Timestamp::now)
    }
}

pub struct TestServer {
    pub fixture: Fixture,
    pub node: Arc<MockNode>,
    pub accepted_batches: mpsc::UnboundedReceiver<Arc<Batch>>,
    pub address: SocketAddr,
    pub store: Store,
    /// The earliest slot of the next block.
    pub min_slot: Slot,
    pub api: Api,
    pub ledger: Ledger,
    pub directory: tempfile::TempDir,
}

/// Returns a configuration whose timeouts do not pass on a busy machine, changed by `adjust`.
pub fn create_config(adjust: impl FnOnce(&mut Limits)) -> ApiConfig {
    let timeout = Duration::from_secs(60);
    let mut limits = Limits { read_timeout: timeout, batch_timeout: timeout, ..Limits::default() };
    adjust(&mut limits);
    ApiConfig { limits, ..ApiConfig::default() }
}

impl TestServer {
    pub async fn start() -> Self {
        Self::start_with(create_config(|_| {})).await
    }

    pub async fn start_with(config: ApiConfig) -> Self {
        let server = Self::start_unrestored(config).await;
        server.restore();
        server
    }

    pub async fn start_unrestored(config: ApiConfig) -> Self {
        Self::start_on_fixture(Fixture::default(), config).await
    }

    /// Starts a server that is not restored yet.
    pub async fn start_on_fixture(fixture: Fixture, config: ApiConfig) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let chain = fixture.chain.clone();
        let name = NodeId::new(Role::Producer, 0);
        let status = Mutex::new(NodeStatus {
            name,
            role: name.role,
            state: NodeState::Recovering,
            term: Term(0),
            leader: chain.get_leader(Term(0)),
            finalized_height: Height(0),
            known_height: Height(0),
            certified_height: Height(0),
        });
        let (sender, accepted_batches) = mpsc::unbounded_channel();
        let node = Arc::new(MockNode {
            status,
            refusal: Mutex::default(),
            corrected_time: Mutex::default(),
            has_defect: false.into(),
            is_first_scrub_pending: false.into(),
            accepted_batches: sender,
        });
        let api = Api::new(EpochRegistry::new(chain.clone()), node.clone(), config).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(api.clone().serve(listener));
        let (store, _) = Store::open(directory.path(), chain.id(), name).unwrap();
        let ledger = Ledger::new(chain, Arc::new(MemoryIndex::default()));
        Self {
            fixture,
            node,
            accepted_batches,
            address,
            store,
            min_slot: Slot(0),
            api,
            ledger,
            directory,
        }
    }

    pub fn restore(&self) {
        self.api.restore(self.store.create_reader(), self.ledger.get_view());
        self.set_state(NodeState::Active);
    }

    pub fn set_state(&self, state: NodeState) {
        self.node.status.lock().unwrap().state = state;
    }

    /// Finalizes a block in the ledger only. The node's own producer is `producer-0`.
    pub fn execute_block(&mut self, batches: &[Arc<Batch>]) -> (FinalizedBlock, Finalization) {
        let parent = self.ledger.get_view().block();
        let producer = ProducerIndex(0);
        let template = BlockTemplate {
            parent,
            slot: parent.slot.next().max(self.min_slot),
            producer,
            attempt: 0,
            size_limit: 6_000,
        };
        let key = self.fixture.node_keys[&producer.into()].producer_key.as_ref().unwrap();
        let block = self.ledger.build_block(&template, batches, key).unwrap();
        assert_eq!(block.batches(), batches);
        let finalization = self.ledger.finalize_block(block.id());
        let proof = self.fixture.prove_finality(&block);
        (
            FinalizedBlock { block, results: finalization.tree.results().clone(), proof },
            finalization,
        )
    }

    /// Finalizes, stores and publishes a block. Those at even heights have a timing.
    pub fn finalize_block(&mut self, batches: &[Arc<Batch>]) -> Arc<Block> {
        let (finalized, Finalization { block, tree, view, .. }) = self.execute_block(batches);
        self.store.append_finalized(&finalized).unwrap();
        self.store.sync().unwrap();
        let timing = block.header().height.0.is_multiple_of(2).then_some(TIMING);
        self.api.publish_block(finalized, tree, view, timing);
        block
    }

    /// Marks the blocks below a gap as linked, as a backfill or a declaration of lost blocks does.
    pub fn link_blocks(&mut self) {
        let blocks = self.store.create_reader().get_block_map();
        let link = blocks.create_link(Height(1)..=blocks.get_greatest_height());
        self.store.link_blocks(&link).unwrap();
    }

    pub fn sign_batch(&self, signer: &str, trades: Vec<Trade>) -> Arc<Batch> {
        self.fixture.sign_batch(parse_name(signer), EXPIRY_SLOT, trades)
    }

    /// Finalizes a block in which `signer` confirms a trade between `utility-000` and `utility-001`.
    pub fn confirm_trade(&mut self, signer: &str, trade_id: &str) -> Arc<Block> {
        self.finalize_block(&[
            self.sign_batch(signer, vec![self.fixture.create_trade(trade_id, 0, 1)])
        ])
    }

    /// Returns the latest expiry that the server accepts at present.
    pub fn get_token_expiry(&self) -> Timestamp {
        let slot = self.ledger.get_view().block().slot;
        Timestamp::now().max(self.fixture.chain.get_slot_start(slot)) + MAX_TOKEN_LIFETIME
    }

    pub fn sign_token(&self, subject: &str, expiry: Timestamp) -> Token {
        let subject = parse_name(subject);
        Token::sign(&self.fixture.chain, &self.fixture.member_keys[&subject], subject, expiry)
    }

    /// Starts a request, with a token of `subject` unless that is empty.
    pub fn create_request(&self, method: &str, path: &str, subject: &str) -> request::Builder {
        let builder = Request::builder().method(method).uri(path);
        if subject.is_empty() {
            return builder;
        }
        let token = self.sign_token(subject, self.get_token_expiry());
        builder.header(header::AUTHORIZATION, format!("Bearer {token}"))
    }

    /// Sends the request in the background, so that the test can finalize blocks meanwhile.
    pub fn send<B: Into<Body>>(
        &self,
        builder: request::Builder,
        body: B,
    ) -> impl Future<Output = Answer> + use<B> {
        let address = self.address;
        let request = builder.body(body.into()).unwrap();
        let task = tokio::spawn(async move {
            let stream = TcpStream::connect(address).await.unwrap();
            Answer::read(send_request(stream, request).await).await
        });
        async { task.await.unwrap() }
    }

    pub fn get(&self, path: &str, subject: &str) -> impl Future<Output = Answer> + use<> {
        self.send(self.create_request("GET", path, subject), Body::empty())
    }

    pub fn post(
        &self,
        path: &str,
        subject: &str,
        body: serde_json::Value,
    ) -> impl Future<Output = Answer> + use<> {
        self.send(self.create_request("POST", path, subject), body.to_string())
    }
}

pub fn to_json(batch: &Batch) -> serde_json::Value {
    serde_json::to_value(BatchRequest::from(batch)).unwrap()
}

pub async fn send_request(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    request: Request<Body>,
) -> Response<Incoming> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.unwrap();
    tokio::spawn(connection);
    sender.send_request(request).await.unwrap()
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Answer {
    pub async fn read(response: Response<Incoming>) -> Self {
        let (parts, body) = response.into_parts();
        let body = body.collect().await.unwrap().to_bytes();
        Self { status: parts.status.as_u16(), headers: parts.headers, body }
    }

    #[track_caller]
    pub fn parse<T: DeserializeOwned>(&self) -> T {
        assert_eq!(self.status, 200, "{self:?}");
        serde_json::from_slice(&self.body).unwrap()
    }

    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str, message_part: &str) {
        let error: serde_json::Value = serde_json::from_slice(&self.body).unwrap();
        assert_eq!((self.status, error["code"].as_str()), (status, Some(code)), "{self:?}");
        assert!(error["message"].as_str().unwrap().contains(message_part), "{self:?}");
        assert_eq!(self.headers[header::CONTENT_TYPE], "application/json");
        assert_eq!(self.headers.contains_key(header::RETRY_AFTER), matches!(status, 429 | 503));
    }
}
