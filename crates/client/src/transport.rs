//! HTTP requests to the nodes. No redirect is followed.

#[cfg(test)]
mod limit_tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use hinterland_api_types::{BINARY_MEDIA_TYPE, CursorMismatch, ErrorCode, ErrorResponse};
use hinterland_client_core::limits::{JsonResponse, MAX_SMALL_BODY_BYTES};
use hinterland_trust::Contradiction;
use hinterland_types::{Confirmation, EpochRegistry, Height, NodeId, ProofError, Role, Token};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{ACCEPT, AUTHORIZATION, CONNECTION, CONTENT_TYPE};
use hyper::{Method, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{NamedGroup, RootCertStore};

use crate::connector::{Connector, describe_causes};
use crate::descriptors::{DescriptorShare, record_connection_error};
use crate::handshakes::TlsConnector;
use crate::received_bytes::record_received_bytes;
use crate::{ClientOptions, ConfigError};

/// Below the 30 s after which a node closes an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Why one node gave no verified answer.
#[derive(Debug, thiserror::Error)]
pub(crate) enum NodeError {
    #[error("the request failed: {0}")]
    Transport(String),
    #[error("the request timed out")]
    Timeout,
    #[error("status {}: {}", .0.code.get_http_status(), .0)]
    Refused(ErrorResponse),
    #[error("the response is malformed: {0}")]
    Malformed(String),
    #[error("the response exceeds {max_bytes} bytes")]
    TooLong { max_bytes: usize },
    #[error("the response does not verify: {0}")]
    Proof(#[from] ProofError),
    #[error(transparent)]
    CursorMismatch(#[from] CursorMismatch),
    #[error(transparent)]
    Contradiction(#[from] Contradiction),
    /// With the terms, if the validators must agree on them.
    #[error("the trade is pending")]
    Pending(Option<Box<Confirmation>>),
    #[error("the identity has neither a pending confirmation nor a retained result")]
    NoCurrentTrade,
    #[error(
        "the result cannot be determined: no archive has an index of old results, and the search \
         of the blocks timed out at height {0}"
    )]
    IncompleteSearch(Height),
    #[error("the node may lack the latest block")]
    MayBeStale,
    #[error("{0}, so the current height is unknown")]
    UnknownHeight(String),
    /// A negative answer that f + 1 validators have not given.
    #[error("{0} (unconfirmed)")]
    Unconfirmed(Box<NodeError>),
}

impl NodeError {
    pub fn from_transport(error: impl Into<Box<dyn std::error::Error>>) -> Self {
        Self::Transport(describe_causes(&*error.into()))
    }

    pub fn from_malformed(error: impl ToString) -> Self {
        Self::Malformed(error.to_string())
    }

    /// A node that has left, or is entering an epoch, refuses reads, a restore voids heights, and a
    /// receipt grows with each epoch.
    pub fn may_follow_epoch_change(&self) -> bool {
        match self {
            Self::Proof(ProofError::UnknownEpoch { .. }) | Self::TooLong { .. } => true,
            Self::Refused(refusal) => {
                matches!(refusal.code, ErrorCode::Syncing | ErrorCode::CursorMismatch)
            }
            _ => false,
        }
    }

    /// The refusal of a key has a `height`, and that of a token's expiry has none.
    pub fn is_caused_by_expiry(&self) -> bool {
        matches!(self, Self::Refused(e) if e.code == ErrorCode::Unauthenticated && e.height.is_none())
    }

    pub fn is_pruned(&self) -> bool {
        matches!(self, Self::Refused(response) if response.code == ErrorCode::Pruned)
    }
}

pub(crate) enum Payload {
    None,
    /// A `GET` request for a binary response.
    AcceptBinary,
    Binary(Bytes),
    /// A JSON request for a binary response.
    Json(Bytes),
}

pub(crate) struct Transport {
    client: Client<TlsConnector, Full<Bytes>>,
    connector: Connector,
    epochs: EpochRegistry,
    /// Replaces the `api_url` of a node.
    endpoints: BTreeMap<NodeId, String>,
    descriptors: DescriptorShare,
}

impl Transport {
    pub fn new(epochs: EpochRegistry, options: &ClientOptions) -> Result<Self, ConfigError> {
        let chain = epochs.get_chain();
        for node in Role::ALL.into_iter().flat_map(|role| chain.iter_node_ids(role)) {
            let default_url = &chain.get_node(node).expect("the node exists").api_url;
            let url = options.endpoints.get(&node).unwrap_or(default_url);
            if url.is_empty() && node.role != Role::Producer {
                continue;
            }
            if !url.parse().is_ok_and(|uri: Uri| matches!(uri.scheme_str(), Some("http" | "https")))
            {
                return Err(ConfigError::InvalidEndpoint { node, url: url.clone() });
            }
        }

        #[allow(deprecated, reason = "the nodes use ring, which has no post-quantum key exchange")]
        let mut provider = rustls::crypto::ring::default_provider();
        // The first message has a key of the first group. Nodes do not accept the default one, P-384.
        provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
        let tls_config = rustls::ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .with_root_certificates(load_roots(options.tls_roots_pem.as_deref())?)
            .with_no_client_auth();
        let connector = Connector::from_environment();
        let tls_connector = TlsConnector::new(connector.clone(), tls_config);
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .build(tls_connector);
        Ok(Self {
            client,
            connector,
            epochs,
            endpoints: options.endpoints.clone(),
            descriptors: DescriptorShare::new(),
        })
    }

    /// A node that has left keeps the URL of its last epoch, since it still serves epoch proofs.
    pub fn find_base_url(&self, node: NodeId) -> Option<String> {
        let latest = self.epochs.get_chain();
        let mut chains = latest.iter_epochs().rev();
        let url = self.endpoints.get(&node).cloned();
        let url =
            url.or_else(|| chains.find_map(|chain| Some(chain.get_node(node)?.api_url.clone())));
        normalize_url(&url?)
    }

    /// Lists the endpoints of all nodes of all known epochs, including those that a later epoch replaced.
    pub fn list_known_urls(&self) -> BTreeSet<String> {
        let latest = self.epochs.get_chain();
        let mut urls =
            BTreeSet::from_iter(self.endpoints.values().filter_map(|u| normalize_url(u)));
        for chain in latest.iter_epochs() {
            let nodes = Role::ALL.into_iter().flat_map(|role| chain.iter_node_ids(role));
            let nodes = nodes.filter(|node| !self.endpoints.contains_key(node));
            urls.extend(nodes.filter_map(|node| normalize_url(&chain.get_node(node)?.api_url)));
        }
        urls
    }

    pub async fn wait_for_lookups(&self) {
        let urls = self.list_known_urls().into_iter().filter_map(|url| url.parse().ok());
        join_all(urls.map(|url| self.connector.wait_for_lookup(url))).await;
    }

    /// Lists the nodes of the latest epoch that have an endpoint, role by role. Each role starts at the index `offset`.
    /// Nodes of one role that share an endpoint are listed once, so that one server is no quorum.
    pub fn list_nodes(&self, roles: &[Role], offset: usize) -> Vec<NodeId> {
        let list_role = |&role: &Role| {
            let mut nodes = Vec::from_iter(self.epochs.get_chain().iter_node_ids(role));
            let mut urls = BTreeSet::new();
            nodes.retain(|&node| self.find_base_url(node).is_some_and(|url| urls.insert(url)));
            let rotation = offset.checked_rem(nodes.len()).unwrap_or(0);
            nodes.rotate_left(rotation);
            nodes
        };
        roles.iter().flat_map(list_role).collect()
    }

    /// Returns the body of a successful response.
    pub async fn send_request(
        &self,
        node: NodeId,
        path: &str,
        token: Option<&Token>,
        payload: Payload,
    ) -> Result<Incoming, NodeError> {
        // A former node's operator could read the member's data from other nodes with the token.
        if token.is_some() && self.epochs.get_chain().get_node(node).is_none() {
            return Err(NodeError::Transport(format!("{node} is not a node of the latest epoch")));
        }
        let url = format!("{}{path}", self.get_base_url(node)?);
        self.send_to_url(&url, node.role == Role::Producer, token, payload).await
    }

    /// Returns false if only the connections to producers stay open.
    pub fn keeps_all_connections(&self) -> bool {
        self.descriptors.covers_nodes(self.epochs.get_chain().count_nodes(Role::Validator))
    }

    pub fn get_base_url(&self, node: NodeId) -> Result<String, NodeError> {
        self.find_base_url(node)
            .ok_or_else(|| NodeError::Transport(format!("{node} has no api_url")))
    }

    pub async fn send_to_url(
        &self,
        url: &str,
        is_producer: bool,
        token: Option<&Token>,
        payload: Payload,
    ) -> Result<Incoming, NodeError> {
        let mut request = hyper::Request::builder().uri(url);
        if !is_producer && !self.keeps_all_connections() {
            request = request.header(CONNECTION, "close");
        }
        if let Some(token) = token {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let request = match payload {
            Payload::None => request.body(Full::default()),
            Payload::AcceptBinary => {
                request.header(ACCEPT, BINARY_MEDIA_TYPE).body(Full::default())
            }
            Payload::Binary(body) => request
                .method(Method::POST)
                .header(CONTENT_TYPE, BINARY_MEDIA_TYPE)
                .body(body.into()),
            Payload::Json(body) => {
                let request = request.method(Method::POST).header(ACCEPT, BINARY_MEDIA_TYPE);
                request.header(CONTENT_TYPE, "application/json").body(body.into())
            }
        };
        let request = request.map_err(NodeError::from_transport)?;
        let response = self.client.request(request).await;
        let response = response
            .inspect_err(|error| record_connection_error(error))
            .map_err(NodeError::from_transport)?;
        let status = response.status();
        if status.is_success() {
            return Ok(response.into_body());
        }
        let body = read_body(response.into_body(), MAX_SMALL_BODY_BYTES).await?;
        let error = serde_json::from_slice(&body);
        Err(error
            .map_or_else(|_| NodeError::Transport(format!("status {status}")), NodeError::Refused))
    }

    pub async fn get_json<T: JsonResponse>(
        &self,
        node: NodeId,
        path: &str,
        token: Option<&Token>,
    ) -> Result<T, NodeError> {
        self.decode_json(self.send_request(node, path, token, Payload::None).await?).await
    }

    pub async fn decode_json<T: JsonResponse>(&self, body: Incoming) -> Result<T, NodeError> {
        let bytes = read_body(body, T::get_max_bytes(&self.epochs.get_chain())).await?;
        if let Some(max_count) = T::MAX_VALUE_COUNT
            && bytes.split(|&byte| byte == b',').count() > max_count
        {
            return Err(NodeError::Malformed(format!("it has more than {max_count} values")));
        }
        serde_json::from_slice(&bytes).map_err(NodeError::from_malformed)
    }
}

fn normalize_url(url: &str) -> Option<String> {
    (!url.is_empty()).then(|| url.trim_end_matches('/').to_owned())
}

pub(crate) async fn read_body(mut body: Incoming, max_bytes: usize) -> Result<Vec<u8>, NodeError> {
    let mut bytes = Vec::new();
    append_body(&mut body, &mut bytes, max_bytes).await.map(|()| bytes)
}

/// Appends the rest of `body` to `bytes`. After [`NodeError::TooLong`], a call with a greater
/// `max_bytes` continues.
pub(crate) async fn append_body(
    body: &mut Incoming,
    bytes: &mut Vec<u8>,
    max_bytes: usize,
) -> Result<(), NodeError> {
    while bytes.len() <= max_bytes {
        let Some(frame) = body.frame().await else { return Ok(()) };
        if let Some(data) = frame.map_err(NodeError::from_transport)?.data_ref() {
            record_received_bytes(data.len());
            bytes.extend_from_slice(data);
        }
    }
    Err(NodeError::TooLong { max_bytes })
}

fn load_roots(pem: Option<&[u8]>) -> Result<RootCertStore, ConfigError> {
    let Some(pem) = pem else {
        return Ok(webpki_roots::TLS_SERVER_ROOTS.iter().cloned().collect());
    };
    let create_error = |reason: String| ConfigError::InvalidTlsRoots { reason };
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        let certificate = certificate.map_err(|error| create_error(error.to_string()))?;
        roots.add(certificate).map_err(|error| create_error(error.to_string()))?;
    }
    if roots.is_empty() {
        return Err(create_error("it holds no certificate".to_owned()));
    }
    Ok(roots)
}
