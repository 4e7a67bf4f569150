//! The objects that are found by a listing, and that name all others. A later one replaces an earlier one.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_objects::ObjectClient;
use hinterland_types::Hash;

use crate::envelope::{decode_envelope, encode_envelope};
use crate::error::Result;

/// A root is an envelope, whose name has a sequence number and its SHA-256 digest.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct RootId {
    pub sequence: u64,
    name: String,
    length: u64,
}

impl RootId {
    pub fn compute(directory: &str, sequence: u64, bytes: &[u8]) -> Self {
        let name = format!("{directory}/{sequence:020}-{}", Hash::of_bytes(bytes));
        Self { sequence, name, length: bytes.len() as u64 }
    }

    /// Lists the roots in `directory`, oldest first.
    pub fn list(client: &ObjectClient, directory: &str) -> Result<Vec<Self>> {
        let parse_name = |(name, length): (String, u64)| {
            let sequence = name.split_once('-')?.0.parse().ok()?;
            Some(Self { sequence, name: format!("{directory}/{name}"), length })
        };
        Ok(client.list_objects(directory)?.into_iter().filter_map(parse_name).collect())
    }

    pub fn write_value(
        client: &ObjectClient,
        directory: &str,
        sequence: u64,
        value: &impl BorshSerialize,
    ) -> Result<Self> {
        let bytes = encode_envelope(value);
        let id = Self::compute(directory, sequence, &bytes);
        client.put_object(&id.name, bytes)?;
        Ok(id)
    }

    /// Returns `None` if the object is absent or corrupt.
    pub fn read_value<T: BorshDeserialize>(&self, client: &ObjectClient) -> Result<Option<T>> {
        let bytes = client.read_range(&self.name, 0..self.length)?;
        let bytes = bytes.filter(|bytes| self.name.ends_with(&Hash::of_bytes(bytes).to_string()));
        let value = bytes.map(|bytes| decode_envelope(&bytes, Path::new(&self.name)));
        let value = value.transpose()?.flatten();
        if value.is_none() {
            tracing::warn!(name = self.name, "skipping an absent or corrupt object");
        }
        Ok(value)
    }

    pub fn delete_object(&self, client: &ObjectClient) -> Result<()> {
        Ok(client.delete_object(&self.name)?)
    }
}

/// Returns the latest of `roots` that is intact.
fn read_latest_root<T: BorshDeserialize>(
    client: &ObjectClient,
    roots: &[RootId],
) -> Result<Option<T>> {
    roots.iter().rev().find_map(|root| root.read_value(client).transpose()).transpose()
}

/// The roots in one directory, for a writer that expects no other.
pub struct RootSeries {
    directory: &'static str,
    /// The latest roots in the store.
    ids: Vec<RootId>,
    next_sequence: u64,
}

impl RootSeries {
    /// Also returns the latest intact value.
    pub fn load<T: BorshDeserialize>(
        client: &ObjectClient,
        directory: &'static str,
    ) -> Result<(Self, Option<T>)> {
        let ids = RootId::list(client, directory)?;
        let value = read_latest_root(client, &ids)?;
        let next_sequence = ids.last().map_or(0, |id| id.sequence + 1);
        Ok((Self { directory, ids, next_sequence }, value))
    }

    pub fn write_value(
        &mut self,
        client: &ObjectClient,
        value: &impl BorshSerialize,
    ) -> Result<()> {
        while self.ids.len() > 1 {
            self.ids[0].delete_object(client)?;
            self.ids.remove(0);
        }
        // A write that has failed may still arrive, so its number is not used again.
        self.next_sequence += 1;
        self.ids.push(RootId::write_value(client, self.directory, self.next_sequence - 1, value)?);
        Ok(())
    }
}
