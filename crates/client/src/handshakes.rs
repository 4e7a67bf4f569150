//! Adds TLS to the connections. A handshake outlives a cancelled request, and the next one continues it.
//!
//! Otherwise a node whose handshakes take longer than the clients' timeouts would complete none.

#[cfg(test)]
mod tests;

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::{BoxFuture, ready};
use hyper::Uri;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep_until};
use tower::{Service, service_fn};

use crate::connector::{ConnectError, Connector};

/// From its start. It is below the 30 s after which a node ends a handshake.
const MAX_HANDSHAKE_AGE: Duration = Duration::from_secs(15);
/// Covers the producers, and bounds the descriptors after a read that has asked every validator.
const MAX_SUSPENDED_COUNT: usize = 8;

type Stream = MaybeHttpsStream<TokioIo<TcpStream>>;
type Suspended = Mutex<Vec<Handshake>>;

struct Handshake {
    url: Uri,
    future: BoxFuture<'static, Result<Stream, ConnectError>>,
    expires_at: Instant,
}

#[derive(Clone)]
pub(crate) struct TlsConnector {
    connector: Connector,
    config: Arc<ClientConfig>,
    suspended: Arc<Suspended>,
}

fn lock_handshakes(suspended: &Suspended) -> MutexGuard<'_, Vec<Handshake>> {
    suspended.lock().expect("no holder of the handshakes panics")
}

impl TlsConnector {
    pub fn new(connector: Connector, config: ClientConfig) -> Self {
        Self { connector, config: config.into(), suspended: Arc::default() }
    }

    async fn connect(mut self, url: Uri) -> Result<Stream, ConnectError> {
        // The node may have restarted since, so a failure is no answer yet.
        if let Some(handshake) = self.take_suspended(&url)
            && let Ok(stream) = self.finish_handshake(handshake).await
        {
            return Ok(stream);
        }
        // An unanswered TCP connection is not kept, because its retransmissions become rare.
        let mut stream = Some(self.connector.call(url.clone()).await?);
        let take_stream = service_fn(move |_| ready(stream.take().ok_or("the stream is taken")));
        let future = HttpsConnector::from((take_stream, self.config.clone())).call(url.clone());
        let expires_at = Instant::now() + MAX_HANDSHAKE_AGE;
        self.finish_handshake(Handshake { url, future, expires_at }).await
    }

    fn take_suspended(&self, url: &Uri) -> Option<Handshake> {
        let mut suspended = lock_handshakes(&self.suspended);
        let index = suspended.iter().position(|handshake| handshake.url == *url)?;
        Some(suspended.remove(index))
    }

    async fn finish_handshake(&self, handshake: Handshake) -> Result<Stream, ConnectError> {
        let suspended = Arc::downgrade(&self.suspended);
        let mut guard = SuspensionGuard { handshake: Some(handshake), suspended };
        let result = guard.handshake.as_mut().expect("it is set above").future.as_mut().await;
        guard.handshake = None;
        result
    }
}

/// Suspends an unfinished handshake when its request is cancelled.
struct SuspensionGuard {
    handshake: Option<Handshake>,
    suspended: Weak<Suspended>,
}

impl Drop for SuspensionGuard {
    fn drop(&mut self) {
        let (Some(handshake), Some(suspended), Ok(runtime)) =
            (self.handshake.take(), self.suspended.upgrade(), Handle::try_current())
        else {
            return;
        };
        let (expires_at, weak) = (handshake.expires_at, self.suspended.clone());
        let mut handshakes = lock_handshakes(&suspended);
        if handshakes.len() == MAX_SUSPENDED_COUNT {
            return;
        }
        handshakes.push(handshake);
        runtime.spawn(async move {
            sleep_until(expires_at).await;
            if let Some(suspended) = weak.upgrade() {
                lock_handshakes(&suspended).retain(|handshake| handshake.expires_at > expires_at);
            }
        });
    }
}

impl Service<Uri> for TlsConnector {
    type Response = Stream;
    type Error = ConnectError;
    type Future = BoxFuture<'static, Result<Stream, ConnectError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), ConnectError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, url: Uri) -> Self::Future {
        Box::pin(self.clone().connect(url))
    }
}
