//! Responses that read many blocks. Each runs on its own thread of low priority, so that it delays
//! no vote, and streams its output, so that it holds one block at a time.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::thread;

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use hinterland_types::api::ErrorCode;
use tokio::sync::mpsc;

use crate::error::{ApiError, ApiResult};
use crate::extract::Caller;
use crate::state::ServerState;

const CHUNK_BYTES: usize = 64 * 1024;
const QUEUED_CHUNK_COUNT: usize = 4;

#[derive(Clone)]
pub struct ChunkSender(mpsc::Sender<ApiResult<Bytes>>);

pub type ScanOutput = BufWriter<ChunkSender>;

impl ChunkSender {
    /// Fails once the client has disconnected, which ends a scan that has nothing to write.
    pub fn check_connected(&self) -> io::Result<()> {
        if self.0.is_closed() { Err(io::ErrorKind::BrokenPipe.into()) } else { Ok(()) }
    }
}

impl Write for ChunkSender {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        let sent = self.0.blocking_send(Ok(Bytes::copy_from_slice(chunk)));
        sent.map(|()| chunk.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Answers with what `scan` writes. An error before the first chunk becomes the response. A later
/// one aborts the chunked body, so a client never takes a part for the whole.
pub async fn stream_scan(
    state: Arc<ServerState>,
    caller: &Caller,
    media_type: &'static str,
    scan: impl FnOnce(&ServerState, &mut ScanOutput) -> ApiResult<()> + Send + 'static,
) -> ApiResult<Response> {
    let permits = state.scan_limit.acquire_permits(caller.subject()).await?;
    let (sender, mut receiver) = mpsc::channel(QUEUED_CHUNK_COUNT);
    let run_scan = move || {
        let _permits = permits;
        hinterland_storage::lower_thread_priority();
        let mut output = BufWriter::with_capacity(CHUNK_BYTES, ChunkSender(sender));
        if let Err(error) = scan(&state, &mut output).and_then(|()| Ok(output.flush()?)) {
            let (ChunkSender(sender), _unsent_bytes) = output.into_parts();
            let _ = sender.blocking_send(Err(error));
        }
    };
    let spawned = thread::Builder::new().name("scan".into()).spawn(run_scan);
    spawned.map_err(|error| ApiError::new(ErrorCode::Overloaded, error))?;

    let first_chunk = receiver.recv().await.transpose()?;
    let later_chunks = stream::poll_fn(move |context| receiver.poll_recv(context));
    let chunks = stream::iter(first_chunk.map(Ok)).chain(later_chunks);
    let body = Body::from_stream(chunks.map_err(|_| io::Error::other("the scan failed")));
    Ok(([(header::CONTENT_TYPE, media_type)], body).into_response())
}
