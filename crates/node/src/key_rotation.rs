//! A node's keys across epochs. The operator stages new keys in `<key_file>.next`. The node uses
//! them from the epoch that lists them, and erases the old ones once that epoch is durable.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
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

    /// Reads `key_file` and the staged file, as far as they are readable.
    pub fn read_all_keys(&self) -> impl Iterator<Item = NodeKeys> + use<> {
        let paths = [self.key_file.clone(), self.get_staged_path()];
        paths.into_iter().filter_map(|path| read_json(&path).ok())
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

    /// Erases the signing keys that the epoch of `chain`, which must be durable, has retired. A former
    /// node keeps `network_key`, with which it serves data. `loaded_keys` are those in memory.
    pub fn update_key_file(&self, chain: &Chain, loaded_keys: &NodeKeys) {
        if let Err(error) = self.replace_key_file(chain, loaded_keys) {
            tracing::error!(key_file = %self.key_file.display(), %error, "cannot erase retired keys");
        }
    }

    fn replace_key_file(&self, chain: &Chain, loaded_keys: &NodeKeys) -> io::Result<()> {
        erase_previous_file(&self.key_file)?;
        if self.read_listed_keys(chain, &self.get_staged_path()).is_some() {
            // The erasure would destroy the listed keys if one path is a link to the other.
            if get_inode(&self.key_file)? == get_inode(&self.get_staged_path())? {
                return Ok(());
            }
            return replace_and_erase(&self.key_file, &self.get_staged_path());
        }
        let stored_keys: NodeKeys = read_json(&self.key_file).map_err(io::Error::other)?;
        // A node that catches up erases its keys at its removal, before it learns of a later return.
        let has_returned = self.are_listed(chain, loaded_keys)
            && stored_keys.network_key.public_key() == loaded_keys.network_key.public_key();
        let remaining = if has_returned {
            loaded_keys.clone()
        } else {
            remove_retired_keys(chain, stored_keys.clone())
        };
        if remaining.matches(&stored_keys.public_keys()) {
            return Ok(());
        }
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

/// Returns the device and the inode, which are equal for all paths to one file.
fn get_inode(path: &Path) -> io::Result<(u64, u64)> {
    fs::metadata(path).map(|file| (file.dev(), file.ino()))
}

fn remove_retired_keys(chain: &Chain, mut keys: NodeKeys) -> NodeKeys {
    keys.voting_key.take_if(|key| is_retired(chain, key.public_key(), |keys| keys.voting_key));
    keys.producer_key.take_if(|key| is_retired(chain, key.public_key(), |keys| keys.producer_key));
    keys.leader_key.take_if(|key| is_retired(chain, key.public_key(), |keys| keys.leader_key));
    keys
}

/// Returns whether only epochs before that of `chain` list `key`, in the field that `get_key` reads.
fn is_retired<K: PartialEq>(
    chain: &Chain,
    key: K,
    get_key: impl Fn(&NodePublicKeys) -> Option<K>,
) -> bool {
    let lists_key = |chain: &Chain| {
        chain.nodes().iter().any(|(_, node)| get_key(&node.keys).as_ref() == Some(&key))
    };
    !lists_key(chain) && chain.iter_epochs().any(|earlier| lists_key(&earlier))
}

/// Durably renames `source` to `path`, and then overwrites the previous content of `path`.
fn replace_and_erase(path: &Path, source: &Path) -> io::Result<()> {
    // A file that the node may not overwrite stays in place.
    File::options().write(true).open(path)?;
    // The link keeps the content reachable after a crash.
    fs::hard_link(path, get_previous_path(path))?;
    hinterland_storage::commit_file(&File::open(source)?, source, path)?;
    erase_previous_file(path)
}

fn get_previous_path(path: &Path) -> PathBuf {
    path.with_added_extension("erasing")
}

/// Overwrites and deletes the file that [`replace_and_erase`] has replaced at `path`, if there is one.
fn erase_previous_file(path: &Path) -> io::Result<()> {
    let previous_path = get_previous_path(path);
    if !previous_path.try_exists()? {
        return Ok(());
    }
    let mut previous = File::options().write(true).open(&previous_path)?;
    let [metadata, current] = [previous.metadata()?, fs::metadata(path)?];
    // After a crash before the rename, both names refer to the current keys.
    if (metadata.dev(), metadata.ino()) != (current.dev(), current.ino()) {
        // A killed process may not have synced its rename.
        hinterland_storage::sync_parent(path)?;
        previous.write_all(&vec![0; metadata.len() as usize])?;
        previous.sync_all()?;
    }
    fs::remove_file(previous_path)
}
