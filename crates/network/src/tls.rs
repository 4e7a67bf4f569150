//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250) that are pinned to the nodes of the epoch.

use std::collections::BTreeMap;
use std::sync::Arc;

use hinterland_types::{NodeId, PublicKey, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The DER that precedes the 32 bytes of an Ed25519 key (RFC 8410, sections 4 and 7).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A node's own key.
pub(crate) struct Identity(Arc<CertifiedKey>);

impl Identity {
    pub fn new(key: &SigningKey) -> Self {
        let encoded_key = zeroize::Zeroizing::new([PRIVATE_KEY_PREFIX, &key.seed()].concat());
        let private_key = PrivatePkcs8KeyDer::from(encoded_key.as_slice());
        let signer = ring::sign::any_eddsa_type(&private_key).expect("every seed is a valid key");
        let public_key = [PUBLIC_KEY_PREFIX, &key.public_key().0].concat();
        Self(Arc::new(CertifiedKey::new(vec![public_key.into()], signer)))
    }

    pub fn create_connector(&self, server: PinnedKeys) -> TlsConnector {
        let mut config = ClientConfig::builder_with_provider(server.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(server))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.0.clone(),
            )));
        config.resumption = Resumption::disabled();
        Arc::new(config).into()
    }

    pub fn create_acceptor(&self, clients: Arc<PinnedKeys>) -> TlsAcceptor {
        let mut config = ServerConfig::builder_with_provider(clients.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring supports TLS 1.3")
            .with_client_cert_verifier(clients)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.0.clone())));
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config).into()
    }
}

/// Accepts only the `network_key` of one of a set of nodes.
#[derive(Debug)]
pub(crate) struct PinnedKeys {
    nodes_by_key: BTreeMap<Vec<u8>, NodeId>,
    provider: Arc<CryptoProvider>,
}

impl PinnedKeys {
    pub fn new(nodes: impl IntoIterator<Item = (NodeId, PublicKey)>) -> Self {
        let entries =
            nodes.into_iter().map(|(node, key)| ([PUBLIC_KEY_PREFIX, &key.0].concat(), node));
        #[expect(deprecated, reason = "ring has no post-quantum key exchange")]
        let mut provider = ring::default_provider();
        // The default group, P-384, takes over 1 ms on each side of a handshake.
        provider.kx_groups = vec![ring::kx_group::X25519];
        let provider = Arc::new(provider);
        Self { nodes_by_key: entries.collect(), provider }
    }

    pub fn find_node(&self, key: &CertificateDer<'_>) -> Result<NodeId, Error> {
        let node = self.nodes_by_key.get(key.as_ref());
        node.copied().ok_or(CertificateError::ApplicationVerificationFailure.into())
    }
}

/// The methods that the two verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeys {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.find_node(key).map(|_| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for PinnedKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find_node(key).map(|_| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}
