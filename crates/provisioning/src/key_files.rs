//! Key files. A secret file stays with its owner, and a public file goes into the manifest.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use hinterland_types::{NodeKeys, NodePublicKeys, PublicKey, Role, SigningKey};
use serde::{Deserialize, Serialize};

use crate::files::{PUBLIC_MODE, SECRET_MODE, create_directory, create_json, read_json};

/// The secret file of a participant or an auditor.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberSecretFile {
    signing_key: SigningKey,
}

/// The public file of a participant or an auditor.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberPublicFile {
    public_key: PublicKey,
}

/// The paths of the two files of one owner.
#[derive(Debug, Clone)]
pub struct KeyFiles {
    pub secret_file: PathBuf,
    pub public_file: PathBuf,
}

impl KeyFiles {
    /// Names the files `PREFIX.secret.json` and `PREFIX.public.json`.
    pub fn from_prefix(prefix: &Path) -> Self {
        Self {
            secret_file: prefix.with_added_extension("secret.json"),
            public_file: prefix.with_added_extension("public.json"),
        }
    }

    pub fn generate_node_keys(&self, role: Role) -> Result<()> {
        let keys = NodeKeys::generate(role);
        self.create_files(&keys, &keys.public_keys())
    }

    /// Generates the key of a participant or an auditor.
    pub fn generate_member_key(&self) -> Result<()> {
        let signing_key = SigningKey::generate();
        let public_key = signing_key.public_key();
        self.create_files(&MemberSecretFile { signing_key }, &MemberPublicFile { public_key })
    }

    fn create_files(&self, secret: &impl Serialize, public: &impl Serialize) -> Result<()> {
        for path in [&self.secret_file, &self.public_file] {
            ensure!(!path.exists(), "{} exists; a key file is never overwritten", path.display());
        }
        self.secret_file.parent().map(create_directory).transpose()?;
        create_json(&self.secret_file, secret, SECRET_MODE)?;
        create_json(&self.public_file, public, PUBLIC_MODE)
    }
}

/// Only its name tells a node's secret file from its public one, because both have the same fields.
pub fn read_node_public_keys(path: &Path) -> Result<NodePublicKeys> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    ensure!(
        !name.contains(".secret.json"),
        "{} holds secret keys; pass the .public.json file",
        path.display()
    );
    read_json(path)
}

pub fn read_member_secret_key(path: &Path) -> Result<SigningKey> {
    read_json(path).map(|file: MemberSecretFile| file.signing_key)
}

pub fn read_member_public_key(path: &Path) -> Result<PublicKey> {
    read_json(path).map(|file: MemberPublicFile| file.public_key)
}
