//! The HTTP server of a node. `docs/reference/api.md` specifies the routes.
//!
//! A node creates an [`Api`] and runs [`Api::serve`] as soon as it starts. Reads get status 503
//! until it has called [`Api::restore`] and its state allows them. It then passes every durable
//! final block to [`Api::publish_block`].

mod blocks;
mod budget;
mod config;
mod error;
mod extract;
mod fault;
mod node_handle;
mod panics;
mod permanent_record;
mod recent_blocks;
mod routes;
mod scan;
mod server;
mod state;
pub mod static_files;
mod tls;

use std::path::Path;
use std::sync::Arc;
use std::thread;

use hinterland_api_types::BlockTiming;
use hinterland_ledger::LedgerView;
use hinterland_storage::{StorageError, StoreReader};
use hinterland_types::{Directory, EpochRegistry, FinalizedBlock, Height, ResultTree, Timestamp};
use tokio::net::TcpListener;

pub use crate::blocks::MemberIndexer;
pub use crate::config::{ApiConfig, Limits, Rate, TlsFiles};
pub use crate::node_handle::{NodeHandle, SubmissionFuture};
pub use crate::panics::{ContainedPanic, contain_panic, install_panic_policy};
pub use crate::permanent_record::IdentityRecorder;
pub use crate::routes::openapi::adapt_for_generators;
use crate::state::ServerState;
pub use crate::tls::{TlsError, TlsServer};

/// A handle to the server. It is cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Api {
    state: Arc<ServerState>,
    tls: Option<Arc<TlsServer>>,
}

impl Api {
    /// Reads the TLS files, if any. It needs no runtime.
    pub fn new(
        epochs: EpochRegistry,
        node: Arc<dyn NodeHandle>,
        config: ApiConfig,
    ) -> Result<Self, TlsError> {
        let tls = config.tls.as_ref().map(TlsServer::new).transpose()?.map(Arc::new);
        Ok(Self { state: Arc::new(ServerState::new(epochs, node, config)), tls })
    }

    /// Serves HTTP/1.1 on `listener`. Dropping the future closes every connection.
    pub async fn serve(self, listener: TcpListener) {
        server::accept_connections(listener, self.tls, self.state).await;
    }

    /// Returns the latest published directory, or that of genesis before [`Api::restore`].
    pub fn get_directory(&self) -> Arc<Directory> {
        self.state.blocks.get_directory()
    }

    /// Returns when the certificate that new connections get expires, or `None` without TLS.
    pub fn get_certificate_expiry(&self) -> Option<Timestamp> {
        self.tls.as_ref().map(|tls| tls.get_expiry())
    }

    /// Waits until `height` is published, and returns the latest state.
    pub async fn wait_for_height(&self, height: Height) -> LedgerView {
        self.state.wait_for_height(height).await
    }

    /// Returns the start of the latest published block's slot.
    pub fn get_block_timestamp(&self) -> Timestamp {
        self.state.get_block_timestamp()
    }

    /// Provides the restored state, once. `store` holds the block of `view`, unless it is genesis.
    pub fn restore(&self, store: StoreReader, view: LedgerView) {
        self.state.restore(store, view);
    }

    /// Opens the member index in `directory`, once, after [`Api::restore`]. Without it, statements
    /// and feeds read whole blocks.
    pub fn open_indexer(
        &self,
        directory: &Path,
        uploads_parts: bool,
    ) -> Result<MemberIndexer, StorageError> {
        MemberIndexer::open(self.state.clone(), directory, uploads_parts)
    }

    /// Limits the CPU time of all scans, and of the feeds of old blocks, together. Only the first call counts.
    pub fn limit_history_reads(&self, cpu_time_us: Rate) {
        self.state.blocks.limit_history_reads(cpu_time_us);
    }

    /// Returns what maintains the identity record in `directory`. A server has at most one.
    pub fn create_recorder(&self, directory: &Path) -> IdentityRecorder {
        IdentityRecorder::new(self.state.clone(), directory.into())
    }

    /// Starts to prepare the proofs of an executed block, so that the feeds need not once it is
    /// final. It does nothing if the block is small or no feed is open.
    pub fn prepare_proofs(&self, tree: &Arc<ResultTree>) {
        if tree.leaf_count() > blocks::MAX_INLINE_LEAF_COUNT && self.state.has_open_feed() {
            let tree = tree.clone();
            let builder = thread::Builder::new().name("proofs".into());
            // Without the thread, the first feed prepares them.
            let _ = builder.spawn(move || contain_panic(|| tree.prepare_proofs()));
        }
    }

    /// Makes a durable final block readable and wakes the feeds, without blocking. It follows
    /// [`Api::restore`], in increasing order of height. `timing` is for a producer's own block.
    pub fn publish_block(
        &self,
        finalized: FinalizedBlock,
        tree: Arc<ResultTree>,
        view: LedgerView,
        timing: Option<BlockTiming>,
    ) {
        self.state.publish_block(finalized, tree, view, timing);
    }
}
