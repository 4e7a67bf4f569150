//! Responses that read many blocks. Each runs on its own thread of low priority, so that it delays
//! no vote. It waits for its client only between blocks, when it holds no block and no node permit,
//! so a slow client delays only itself.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use hinterland_api_types::ErrorCode;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::timeout;

use crate::Limits;
use crate::blocks::{BlockSource, HistoryPermit};
use crate::budget::{Connection, read_cpu_clock_us};
use crate::error::{ApiError, ApiResult};
use crate::extract::Caller;
use crate::state::ServerState;

pub const CHUNK_BYTES: usize = 32 * 1024;
/// A scan continues only while at most this much of its output is queued.
const MAX_QUEUED_BYTES: usize = CHUNK_BYTES;
/// An estimate of the memory of a scan's stack and buffers.
const THREAD_BYTES: usize = 80 * 1024;
/// A scan keeps its node permit for this long while its client reads.
const TIME_SLICE: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub struct ChunkSender(Arc<Scan>);

struct Scan {
    chunks: mpsc::UnboundedSender<ApiResult<Bytes>>,
    queued_bytes: watch::Sender<usize>,
    connection: Arc<Connection>,
    node_permits: Arc<Semaphore>,
    blocks: Arc<BlockSource>,
    time_slice: Mutex<Option<TimeSlice>>,
    /// The CPU clock of the scan's thread at the end of its previous time slice.
    charged_until_us: AtomicU64,
    runtime: Handle,
}

struct TimeSlice {
    _node_permit: OwnedSemaphorePermit,
    history_permit: Option<HistoryPermit>,
    end: Instant,
}

pub type ScanOutput = BufWriter<ChunkSender>;

impl Scan {
    async fn acquire_node_permit(&self) {
        let _ = self.queued_bytes.subscribe().wait_for(|&bytes| bytes <= MAX_QUEUED_BYTES).await;
        self.connection.get_account().disk_read_bytes.wait_for_balance().await;
        let history_permit = self.blocks.acquire_history_permit().await;
        let node_permit = self.node_permits.clone().acquire_owned().await.ok();
        let end = Instant::now() + TIME_SLICE;
        *self.time_slice.lock() =
            node_permit.map(|_node_permit| TimeSlice { _node_permit, history_permit, end });
    }

    /// Only the scan's thread may call it.
    fn release_node_permit(&self) {
        let start_us = self.charged_until_us.swap(read_cpu_clock_us(), Ordering::Relaxed);
        if let Some(permit) = self.time_slice.lock().take().and_then(|slice| slice.history_permit) {
            permit.charge_cpu_time(start_us);
        }
    }
}

impl ChunkSender {
    /// Precedes each block: lets other scans run, and waits for the client and its disk budget.
    /// Fails once the client has disconnected.
    pub fn wait_for_capacity(&self) -> io::Result<()> {
        let Self(scan) = self;
        let has_time =
            scan.time_slice.lock().as_ref().is_some_and(|slice| Instant::now() < slice.end);
        if has_time && *scan.queued_bytes.borrow() <= MAX_QUEUED_BYTES {
            return Ok(());
        }
        scan.release_node_permit();
        scan.runtime.block_on(async {
            tokio::select! {
                biased;
                () = scan.chunks.closed() => Err(io::ErrorKind::BrokenPipe.into()),
                () = scan.acquire_node_permit() => Ok(()),
            }
        })
    }
}

impl Write for ChunkSender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Self(scan) = self;
        let length = bytes.len().min(CHUNK_BYTES);
        let chunk = scan.connection.reserve_bytes(Bytes::copy_from_slice(&bytes[..length]));
        scan.queued_bytes.send_modify(|bytes| *bytes += length);
        scan.chunks.send(Ok(chunk)).map(|()| length).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Answers with what `write_output` writes. An error before the first chunk becomes the response. A
/// later one aborts the chunked body, so a client never takes a part for the whole.
pub async fn stream_scan(
    state: Arc<ServerState>,
    caller: &Caller,
    media_type: &'static str,
    write_output: impl FnOnce(&ServerState, &mut ScanOutput) -> ApiResult<()> + Send + 'static,
) -> ApiResult<Response> {
    let (chunks, mut receiver) = mpsc::unbounded_channel();
    let connection = Connection::get_current();
    let queued_bytes = watch::Sender::new(0);
    let scan = Arc::new(Scan {
        chunks,
        queued_bytes: queued_bytes.clone(),
        connection: connection.clone(),
        node_permits: state.scan_permits.clone(),
        blocks: state.blocks.clone(),
        time_slice: Mutex::default(),
        charged_until_us: AtomicU64::new(0),
        runtime: Handle::current(),
    });
    let Limits { max_scans, max_scans_per_member, read_timeout, scan_timeout, .. } = state.limits;
    let member = caller.subject();
    let account = connection.get_account();
    timeout(read_timeout, account.disk_read_bytes.wait_for_balance()).await.map_err(|_| {
        ApiError::new(ErrorCode::Overloaded, format_args!("{member} has used up its disk reads"))
    })?;
    let acquisition = async {
        let member_permit = account.scan_permits.clone().acquire_owned().await;
        scan.acquire_node_permit().await;
        member_permit
    };
    let member_permit = timeout(scan_timeout, acquisition).await.map_err(|_| {
        let message = format_args!(
            "the node runs at most {max_scans} scans, and {max_scans_per_member} for {member}"
        );
        ApiError::new(ErrorCode::Overloaded, message)
    })?;
    connection.check_memory()?;
    // A member's unread output counts against its scans, as it does while the thread runs.
    let member_permit = Arc::new(member_permit);
    let thread_resources = (member_permit.clone(), connection.reserve_memory(THREAD_BYTES));
    let run_scan = move || {
        let _resources = thread_resources;
        hinterland_storage::lower_thread_priority();
        let mut output = BufWriter::with_capacity(CHUNK_BYTES, ChunkSender(scan));
        let result = connection
            .run_blocking(|| write_output(&state, &mut output).and_then(|()| Ok(output.flush()?)));
        output.get_ref().0.release_node_permit();
        if let Err(error) = result.unwrap_or_else(|panic| Err(panic.into())) {
            let (ChunkSender(scan), _unsent_bytes) = output.into_parts();
            let _ = scan.chunks.send(Err(error));
        }
    };
    let spawned = thread::Builder::new().name("scan".into()).spawn(run_scan);
    spawned.map_err(|error| ApiError::new(ErrorCode::Overloaded, error))?;

    let first_chunk = receiver.recv().await.transpose()?;
    let later_chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
    let chunks = stream::iter(first_chunk.map(Ok)).chain(later_chunks).inspect_ok(move |chunk| {
        let _permit = &member_permit;
        queued_bytes.send_modify(|bytes| *bytes -= chunk.len());
    });
    let body = Body::from_stream(chunks.or_else(|_| async {
        // The server writes its buffer while the body is pending, and discards it at an error.
        tokio::task::yield_now().await;
        Err(io::Error::other("the scan failed"))
    }));
    Ok(([(header::CONTENT_TYPE, media_type)], crate::routes::NO_PROXY_BUFFERING, body)
        .into_response())
}
