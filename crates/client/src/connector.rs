//! Opens the TCP connections of the transport, through the proxy that `HTTPS_PROXY` names if it applies.

#[cfg(test)]
mod tests;

use std::env;
use std::error::Error;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::BoxFuture;
use hinterland_process_local::ProcessLocal;
use hinterland_resolver::{connect_any, describe_lookup_failures, resolve_address};
use hyper::Uri;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use hyper_util::rt::TokioIo;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tower::{Service, ServiceExt, service_fn};

/// Each request has a shorter timeout of its own.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
/// Keeps a firewall from discarding the state of a pooled connection.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// Why the latest attempt has no tunnel. `None` once a tunnel has been opened after it.
static PROXY_FAILURE: ProcessLocal<Mutex<Option<String>>> = ProcessLocal::new(Mutex::default);

pub(crate) type ConnectError = Box<dyn Error + Send + Sync>;

/// Describes the failures of DNS and of the proxy in this process. A request reports only a timeout
/// if either does not answer.
pub fn list_connection_failures() -> Vec<String> {
    let proxy_failure = PROXY_FAILURE.get().lock().unwrap_or_else(PoisonError::into_inner).clone();
    describe_lookup_failures().into_iter().chain(proxy_failure).collect()
}

fn record_proxy_failure(failure: Option<String>) {
    *PROXY_FAILURE.get().lock().unwrap_or_else(PoisonError::into_inner) = failure;
}

#[derive(Debug, thiserror::Error)]
#[error("cannot connect through the proxy {proxy} of HTTPS_PROXY")]
struct ProxyError {
    /// It has no credentials.
    proxy: Uri,
    source: ConnectError,
}

#[derive(Clone)]
pub(crate) struct Connector {
    /// `None` if `HTTPS_PROXY` is malformed, which matters only to the URLs that it applies to.
    proxies: Option<Arc<Matcher>>,
}

impl Connector {
    pub fn from_environment() -> Self {
        let read_variable =
            |name: &str| env::var(name.to_lowercase()).or(env::var(name)).unwrap_or_default();
        Self::new(&read_variable("HTTPS_PROXY"), &read_variable("NO_PROXY"))
    }

    fn new(https_proxy: &str, no_proxy: &str) -> Self {
        let proxies = Matcher::builder().https(https_proxy).no(no_proxy).build_strict();
        Self { proxies: proxies.ok().map(Arc::new) }
    }

    /// Completes once the first host on the way to `url` has addresses, or its lookup has failed.
    pub async fn wait_for_lookup(&self, url: Uri) {
        let proxy = self.find_proxy(&url).ok().flatten();
        let _ = resolve_url(proxy.as_ref().map_or(&url, Intercept::uri)).await;
    }

    /// A proxy could read the tokens in plain HTTP, and has another loopback interface.
    fn find_proxy(&self, url: &Uri) -> Result<Option<Intercept>, ConnectError> {
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
        let is_loopback =
            host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        if is_loopback || url.scheme_str() != Some("https") {
            return Ok(None);
        }
        let proxies = self.proxies.as_ref().ok_or("HTTPS_PROXY is not the URL of a proxy")?;
        Ok(proxies.intercept(url))
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = ConnectError;
    type Future = BoxFuture<'static, Result<Self::Response, ConnectError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), ConnectError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, url: Uri) -> Self::Future {
        let proxy = self.find_proxy(&url);
        Box::pin(async {
            match proxy? {
                Some(proxy) => connect_through_proxy(proxy, url).await,
                None => connect_directly(url).await,
            }
        })
    }
}

async fn resolve_url(url: &Uri) -> Result<Vec<SocketAddr>, ConnectError> {
    let host = url.host().ok_or("the URL has no host")?;
    let port = url.port_u16().unwrap_or(if url.scheme_str() == Some("https") { 443 } else { 80 });
    Ok(resolve_address(&format!("{host}:{port}")).await?)
}

async fn connect_directly(url: Uri) -> Result<TokioIo<TcpStream>, ConnectError> {
    let stream = connect_any(&resolve_url(&url).await?, CONNECT_TIMEOUT).await?;
    stream.set_nodelay(true)?;
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    Ok(TokioIo::new(stream))
}

async fn connect_through_proxy(
    proxy: Intercept,
    url: Uri,
) -> Result<TokioIo<TcpStream>, ConnectError> {
    let create_error = |source| ProxyError { proxy: proxy.uri().clone(), source };
    record_proxy_failure(Some(describe_causes(&create_error("it has not answered".into()))));
    let result = open_tunnel(&proxy, url).await.map_err(create_error);
    record_proxy_failure(result.as_ref().err().map(|error| describe_causes(error)));
    Ok(result?)
}

async fn open_tunnel(proxy: &Intercept, url: Uri) -> Result<TokioIo<TcpStream>, ConnectError> {
    if proxy.uri().scheme_str() != Some("http") {
        return Err("its URL must start with http://".into());
    }
    let mut tunnel = Tunnel::new(proxy.uri().clone(), service_fn(connect_directly));
    if let Some(credentials) = proxy.basic_auth() {
        tunnel = tunnel.with_auth(credentials.clone());
    }
    Ok(tunnel.oneshot(url).await?)
}

/// Joins the messages of `error` and its sources.
pub(crate) fn describe_causes(error: &dyn Error) -> String {
    let causes = std::iter::successors(Some(error), |&cause| cause.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
