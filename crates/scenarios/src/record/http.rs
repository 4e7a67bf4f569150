//! Plain HTTP requests to one node. Unlike the client library, this neither verifies an answer
//! nor turns to another node, so a wrong answer reaches the history.

use std::time::Duration;

use anyhow::Result;
use hinterland_api_types::{BINARY_MEDIA_TYPE, EpochsResponse, ErrorResponse};
use hinterland_types::{EpochRegistry, NodeId, Token, Trade};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};
use ureq::{Agent, Body, http};

use crate::history::Refusal;

/// Exceeds the 2 s for which a node waits for `min_height`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// An auditor's evidence holds whole blocks in hex.
const MAX_BODY_BYTES: u64 = 1 << 30;

#[derive(Debug, derive_more::Display)]
pub enum RequestError {
    #[display("refused with {:?}", _0.code)]
    Refused(Refusal),
    /// There was no complete answer.
    Failed(String),
}

impl RequestError {
    /// Returns whether a retry would get the same refusal.
    pub fn is_definite(&self) -> bool {
        matches!(self, Self::Refused(refusal) if !refusal.has_retry_after)
    }
}

impl<E: std::error::Error> From<E> for RequestError {
    fn from(error: E) -> Self {
        Self::Failed(error.to_string())
    }
}

pub struct Endpoint {
    pub node: NodeId,
    api_url: String,
    authorization: String,
    agent: Agent,
}

/// Trusts the certificates of `roots_pem`, or else the Mozilla roots.
pub fn create_tls_config(roots_pem: Option<&[u8]>) -> Result<TlsConfig> {
    #[expect(deprecated, reason = "the nodes use ring, which has no post-quantum key exchange")]
    let provider = rustls::crypto::ring::default_provider().into();
    let builder = TlsConfig::builder().unversioned_rustls_crypto_provider(provider);
    let Some(roots_pem) = roots_pem else { return Ok(builder.build()) };
    let mut certificates = Vec::new();
    for item in parse_pem(roots_pem) {
        if let PemItem::Certificate(certificate) = item? {
            certificates.push(certificate);
        }
    }
    Ok(builder.root_certs(RootCerts::new_with_certs(&certificates)).build())
}

impl Endpoint {
    pub fn new(node: NodeId, api_url: &str, token: &Token, tls: TlsConfig) -> Self {
        let config = Agent::config_builder().proxy(None).max_redirects(0).tls_config(tls);
        let config = config.http_status_as_error(false).timeout_global(Some(REQUEST_TIMEOUT));
        Self {
            node,
            api_url: api_url.trim_end_matches('/').to_owned(),
            authorization: format!("Bearer {token}"),
            agent: config.build().into(),
        }
    }

    pub fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, RequestError> {
        let request = self.agent.get(format!("{}{path}", self.api_url));
        let response = request.header("authorization", &self.authorization).call()?;
        Ok(serde_json::from_slice(&read_body(response)?)?)
    }

    /// Adds the epochs that the node knows to `epochs`, which verifies their proofs.
    pub fn fetch_epochs(&self, epochs: &EpochRegistry) -> Result<(), RequestError> {
        loop {
            let first_epoch = epochs.get_chain().epoch();
            let path = format!("/v1/epochs?first_epoch={first_epoch}");
            for proof in self.get_json::<EpochsResponse>(&path)?.epoch_proofs {
                epochs.add_epoch(&proof)?;
            }
            if epochs.get_chain().epoch() == first_epoch {
                return Ok(());
            }
        }
    }

    /// Returns the body of the response, which is binary where the route has such a form.
    pub fn post_json(&self, path: &str, body: &impl Serialize) -> Result<Vec<u8>, RequestError> {
        let request = self.agent.post(format!("{}{path}", self.api_url));
        let request = request.header("authorization", &self.authorization);
        let request = request.header("accept", BINARY_MEDIA_TYPE).content_type("application/json");
        read_body(request.send(serde_json::to_vec(body)?)?)
    }
}

pub fn format_trade_path(Trade { buyer, seller, trade_id, .. }: &Trade) -> String {
    let trade_id = utf8_percent_encode(trade_id.as_str(), NON_ALPHANUMERIC);
    format!("/v1/trades/{buyer}/{seller}/{trade_id}")
}

fn read_body(mut response: http::Response<Body>) -> Result<Vec<u8>, RequestError> {
    let body = response.body_mut().with_config().limit(MAX_BODY_BYTES).read_to_vec()?;
    if response.status().is_success() {
        return Ok(body);
    }
    let code = serde_json::from_slice::<ErrorResponse>(&body)?.code;
    let has_retry_after = response.headers().contains_key("retry-after");
    Err(RequestError::Refused(Refusal { code, has_retry_after }))
}
