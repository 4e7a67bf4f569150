//! The API certificates of a test network.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::files::{PUBLIC_MODE, SECRET_MODE, create_file};

/// A root whose private key is never stored.
pub(super) struct TestAuthority(CertifiedIssuer<'static, KeyPair>);

impl TestAuthority {
    /// Appends the new root to `root_file`, so that hosts can be added without an earlier root's key.
    pub fn generate(root_file: &Path) -> Result<Self> {
        let mut parameters = CertificateParams::default();
        let name = format!("Hinterland test root {:08x}", rand::random::<u32>());
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        let issuer = CertifiedIssuer::self_signed(parameters, KeyPair::generate()?)?;
        let file = File::options().create(true).append(true).mode(PUBLIC_MODE).open(root_file);
        file.and_then(|mut file| file.write_all(issuer.pem().as_bytes()))
            .with_context(|| format!("cannot write {}", root_file.display()))?;
        Ok(Self(issuer))
    }

    /// Writes a new key, and its certificate for the DNS name or IP address `address`.
    pub fn issue_certificate(
        &self,
        address: &str,
        certificate_file: &Path,
        key_file: &Path,
    ) -> Result<()> {
        let key = KeyPair::generate()?;
        let certificate = CertificateParams::new([address.to_owned()])?.signed_by(&key, &self.0)?;
        create_file(key_file, &key.serialize_pem(), SECRET_MODE)?;
        create_file(certificate_file, &certificate.pem(), PUBLIC_MODE)
    }
}
