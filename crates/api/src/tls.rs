//! The server's certificate, which follows its files.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use hinterland_types::Timestamp;
use parking_lot::RwLock;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;
use x509_parser::parse_x509_certificate;

use crate::TlsFiles;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("cannot read {field} {path}: {source}")]
    UnreadableFile { field: &'static str, path: PathBuf, source: pem::Error },
    #[error("certificate_file and private_key_file are not a usable pair: {0}")]
    UnusableKey(#[from] rustls::Error),
    #[error("certificate_file does not start with an X.509 certificate")]
    MalformedCertificate,
}

struct Identity {
    certificates: Vec<CertificateDer<'static>>,
    acceptor: TlsAcceptor,
    expiry: Timestamp,
}

fn describe_failure(field: &'static str, path: &Path) -> impl FnOnce(pem::Error) -> TlsError {
    move |source| TlsError::UnreadableFile { field, path: path.into(), source }
}

fn read_certificates(files: &TlsFiles) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    CertificateDer::pem_file_iter(&files.certificate_file)
        .and_then(Iterator::collect)
        .map_err(describe_failure("certificate_file", &files.certificate_file))
}

impl Identity {
    fn load(files: &TlsFiles) -> Result<Self, TlsError> {
        let certificates = read_certificates(files)?;
        let private_key = PrivateKeyDer::from_pem_file(&files.private_key_file)
            .map_err(describe_failure("private_key_file", &files.private_key_file))?;
        let leaf = certificates.first().and_then(|der| parse_x509_certificate(der).ok());
        let expiry_s =
            leaf.ok_or(TlsError::MalformedCertificate)?.1.validity().not_after.timestamp();
        let expiry = Timestamp(0) + Duration::from_secs(expiry_s.try_into().unwrap_or(0));
        #[expect(deprecated, reason = "the ring provider has no post-quantum key exchange")]
        let mut provider = rustls::crypto::ring::default_provider();
        // rustls would choose P-384 whenever a client offers it, which takes over 1 ms on each side.
        provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
        let mut config = rustls::ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(certificates.clone(), private_key)?;
        // Without tickets, only the latest 256 sessions can resume, and each other one costs a signature.
        config.ticketer = rustls::crypto::ring::Ticketer::new()?;
        Ok(Self { certificates, acceptor: Arc::new(config).into(), expiry })
    }
}

pub struct TlsServer {
    files: TlsFiles,
    identity: RwLock<Identity>,
}

impl TlsServer {
    pub fn new(files: &TlsFiles) -> Result<Self, TlsError> {
        Ok(Self { identity: Identity::load(files)?.into(), files: files.clone() })
    }

    pub fn get_acceptor(&self) -> TlsAcceptor {
        self.identity.read().acceptor.clone()
    }

    pub fn get_expiry(&self) -> Timestamp {
        self.identity.read().expiry
    }

    /// Gives new connections a renewed certificate. The old one remains while the files are not a
    /// usable pair, as between the two writes of a renewal.
    pub async fn watch_files(self: Arc<Self>) -> Infallible {
        let mut previous_error = None;
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let server = self.clone();
            let Ok(result) = tokio::task::spawn_blocking(move || server.reload_files()).await
            else {
                continue;
            };
            let error = result.err().map(|error| error.to_string());
            if let Some(error) = error.as_ref().filter(|_| error != previous_error) {
                tracing::warn!(%error, "cannot reload the API certificate");
            }
            previous_error = error;
        }
    }

    fn reload_files(&self) -> Result<(), TlsError> {
        let certificates = read_certificates(&self.files)?;
        if certificates != self.identity.read().certificates {
            let identity = Identity::load(&self.files)?;
            tracing::info!(expiry_ms = identity.expiry.0, "reloaded the API certificate");
            *self.identity.write() = identity;
        }
        Ok(())
    }
}
