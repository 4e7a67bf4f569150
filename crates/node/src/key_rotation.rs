//! A node's keys across epochs. The operator stages new keys in `<key_file>.next`. The node uses
//! them from the epoch that lists them, and erases the old ones once that epoch is durable.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use hinterland_types::{Chain, NodeId, NodeKeys, NodePublicKeys};

use crate::config::read_json;

#[derive(Clone)]
pub(crate) struct KeyFiles {
    pub node: NodeId,
    pub key_file: PathBuf,
}

impl KeyFiles {
    fn get_staged_path(&self) -> PathBuf {
        self.key_file.with_added_extension("next")
    }

    /// Returns whether `key_file` or the staged file holds the secrets of `expected`.
    pub fn has_keys(&self, expected: &NodePublicKeys) -> bool {
        let paths = [&self.key_file, &self.get_staged_path()];
        paths
            .iter()
            .any(|path| read_json::<NodeKeys>(path).is_ok_and(|keys| keys.matches(expected)))
    }

    pub fn are_listed(&self, chain: &Chain, keys: &NodeKeys) -> bool {
        chain.get_node(self.node).is_some_and(|member| keys.matches(&member.keys))
    }

    fn read_listed_keys(&self, chain: &Chain, path: &Path) -> Option<NodeKeys> {
        read_json(path).ok().filter(|keys| self.are_listed(chain, keys))
    }

    /// Returns the keys that the epoch of `chain` lists for the node, if a file holds them.
    pub fn find_keys(&self, chain: &Chain) -> Option<NodeKeys> {
        let staged = self.read_listed_keys(chain, &self.get_staged_path());
        staged.or_else(|| self.read_listed_keys(chain, &self.key_file))
    }

    /// Erases the keys that the epoch of `chain`, which must be durable, has retired. A departing
    /// node keeps only `network_key`, with which it serves data.
    pub fn erase_retired_keys(&self, chain: &Chain) {
        if let Err(error) = self.replace_key_file(chain) {
            tracing::error!(key_file = %self.key_file.display(), %error, "cannot erase retired keys");
        }
    }

    fn replace_key_file(&self, chain: &Chain) -> io::Result<()> {
        if self.read_listed_keys(chain, &self.get_staged_path()).is_some() {
            return replace_and_erase(&self.key_file, &self.get_staged_path());
        }
        let removal =
            chain.start_proof().filter(|proof| proof.change.removals.contains(&self.node));
        let previous = removal.and_then(|proof| chain.find_epoch(proof.change.epoch));
        let Some(keys) = previous.and_then(|chain| self.read_listed_keys(&chain, &self.key_file))
        else {
            return Ok(());
        };
        let remaining = NodeKeys { voting_key: None, producer_key: None, leader_key: None, ..keys };
        let temporary_path = self.key_file.with_added_extension("tmp");
        // Permissions are checked on `open`, so a later `chmod` would not revoke another reader.
        let mut options = File::options();
        let options = options.write(true).create(true).truncate(true).mode(0o600);
        let mut file = options.open(&temporary_path)?;
        file.set_permissions(fs::metadata(&self.key_file)?.permissions())?;
        file.write_all(&serde_json::to_vec(&remaining)?)?;
        replace_and_erase(&self.key_file, &temporary_path)
    }
}

/// Durably renames `source` to `path`, and then overwrites the previous content of `path`.
fn replace_and_erase(path: &Path, source: &Path) -> io::Result<()> {
    let mut previous = File::options().write(true).open(path)?;
    hinterland_storage::commit_file(&File::open(source)?, source, path)?;
    previous.write_all(&vec![0; previous.metadata()?.len() as usize])?;
    previous.sync_all()
}
