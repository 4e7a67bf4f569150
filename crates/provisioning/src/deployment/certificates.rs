//! The API certificates of a test network.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256,
};

use crate::files::{PUBLIC_MODE, SECRET_MODE, create_file};

/// A handshake with the default curve, P-384, takes about ten times as long on both sides.
fn generate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

/// A root whose private key is never stored.
pub(super) struct TestAuthority(CertifiedIssuer<'static, KeyPair>);

impl TestAuthority {
    /// Appends the new root to `root_file`, so that hosts can be added without an earlier root's key.
    pub fn generate(root_file: &Path) -> Result<Self> {
        let mut parameters = CertificateParams::default();
        let name = format!("Hinterland test root {:08x}", rand::random::<u32>());
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let issuer = CertifiedIssuer::self_signed(parameters, generate_key()?)?;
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
        let key = generate_key()?;
        let mut parameters = CertificateParams::new([address.to_owned()])?;
        // Strict verifiers, such as that of Python 3.13, require this and the root's `key_usages`.
        parameters.use_authority_key_identifier_extension = true;
        let certificate = parameters.signed_by(&key, &self.0)?;
        create_file(key_file, &key.serialize_pem(), SECRET_MODE)?;
        create_file(certificate_file, &certificate.pem(), PUBLIC_MODE)
    }
}

#[cfg(test)]
mod tests {
    use x509_parser::oid_registry::OID_X509_EXT_AUTHORITY_KEY_IDENTIFIER;
    use x509_parser::pem::parse_x509_pem;

    use super::*;

    #[test]
    fn certificates_have_the_extensions_that_rfc_5280_requires() {
        let directory = tempfile::tempdir().unwrap();
        let [root_file, leaf_file, key_file] =
            ["root", "leaf", "key"].map(|name| directory.path().join(name));
        let authority = TestAuthority::generate(&root_file).unwrap();
        authority.issue_certificate("127.0.0.1", &leaf_file, &key_file).unwrap();
        let [root, leaf] = [root_file, leaf_file]
            .map(|path| parse_x509_pem(&std::fs::read(path).unwrap()).unwrap().1);
        let [root, leaf] = [&root, &leaf].map(|pem| pem.parse_x509().unwrap());
        assert!(root.key_usage().unwrap().is_some_and(|usage| usage.value.key_cert_sign()));
        assert!(
            leaf.get_extension_unique(&OID_X509_EXT_AUTHORITY_KEY_IDENTIFIER).unwrap().is_some()
        );
    }
}
