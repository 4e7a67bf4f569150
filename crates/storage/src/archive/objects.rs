//! Reads that are verified against a hash, and their cache.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use hashlink::LruCache;
use hinterland_objects::{Bytes, ObjectClient};
use hinterland_types::{Hash, encode};
use parking_lot::Mutex;

use crate::error::Result;

/// The log is the cache of recent blocks. This one only serves consecutive reads of old ones.
const MAX_CACHED_BYTES: usize = 16 << 20;
const BYTES_PER_CACHE_ENTRY: usize = 128;

/// Identifies some bytes by their SHA-256 digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContentId {
    pub hash: Hash,
    pub length: u32,
}

impl ContentId {
    pub fn compute(bytes: &[u8]) -> Self {
        Self { hash: Hash::of_bytes(bytes), length: bytes.len() as u32 }
    }

    pub fn get_range(&self, offset: u64) -> Range<u64> {
        offset..offset + u64::from(self.length)
    }

    pub fn matches(&self, bytes: &[u8]) -> bool {
        Self::compute(bytes) == *self
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// For a read that a client or a peer waits for. It fails at once during an outage.
    Cache,
    /// For a read that checks the object.
    Store,
}

pub struct Objects {
    pub client: ObjectClient,
    /// With the sum of the entries' sizes.
    cache: Mutex<(LruCache<Hash, Bytes>, usize)>,
}

impl Objects {
    pub fn new(client: ObjectClient) -> Self {
        Self { client, cache: Mutex::new((LruCache::new_unbounded(), 0)) }
    }

    /// Returns `None` unless the object `name` has the bytes of `id` at `offset`.
    pub fn read_content(
        &self,
        name: &str,
        offset: u64,
        id: ContentId,
        source: Source,
    ) -> Result<Option<Bytes>> {
        Ok(self.read_contents(&[(name.into(), offset, id)], source)?.remove(0))
    }

    /// Does [`Self::read_content`] for all `requests`, several at a time.
    pub fn read_contents(
        &self,
        requests: &[(String, u64, ContentId)],
        source: Source,
    ) -> Result<Vec<Option<Bytes>>> {
        let find_cached = |id: &ContentId| match source {
            Source::Cache => self.cache.lock().0.get(&id.hash).cloned(),
            Source::Store => None,
        };
        let cached = Vec::from_iter(requests.iter().map(|(.., id)| find_cached(id)));
        let absent = requests.iter().zip(&cached).filter(|(_, bytes)| bytes.is_none());
        let ranges = Vec::from_iter(
            absent.map(|((name, offset, id), _)| (name.clone(), id.get_range(*offset))),
        );
        if source == Source::Cache && !ranges.is_empty() {
            self.client.check_availability()?;
        }
        let mut fetched = self.client.read_ranges(&ranges)?.into_iter();
        let mut verify_next = |id: &ContentId| {
            let bytes = fetched.next().flatten().filter(|bytes| id.matches(bytes))?;
            if source == Source::Cache {
                // A slice of a network buffer would keep all of that buffer.
                self.insert_cached(id.hash, Bytes::copy_from_slice(&bytes));
            }
            Some(bytes)
        };
        Ok(requests
            .iter()
            .zip(cached)
            .map(|((.., id), bytes)| bytes.or_else(|| verify_next(id)))
            .collect())
    }

    fn insert_cached(&self, hash: Hash, bytes: Bytes) {
        let count_bytes = |bytes: &Bytes| bytes.len() + BYTES_PER_CACHE_ENTRY;
        let (entries, byte_count) = &mut *self.cache.lock();
        *byte_count += count_bytes(&bytes);
        *byte_count -= entries.insert(hash, bytes).as_ref().map_or(0, count_bytes);
        while *byte_count > MAX_CACHED_BYTES {
            *byte_count -= count_bytes(&entries.remove_lru().expect("an entry is counted").1);
        }
    }

    /// Stores a small value twice, because its loss would hide many intact objects.
    pub fn write_page(&self, value: &impl BorshSerialize) -> Result<ContentId> {
        let bytes = Bytes::from(encode(value));
        let id = ContentId::compute(&bytes);
        for name in format_page_names(id) {
            self.client.put_object(&name, bytes.clone())?;
        }
        Ok(id)
    }

    /// Returns `None` if both copies are damaged. From [`Source::Store`], it repairs one that is.
    pub fn read_page<T: BorshDeserialize>(
        &self,
        id: ContentId,
        source: Source,
    ) -> Result<Option<T>> {
        let (mut intact, mut damaged_name) = (None, None);
        for name in format_page_names(id) {
            match self.read_content(&name, 0, id, source)? {
                Some(bytes) => intact = Some(bytes),
                None => damaged_name = Some(name),
            }
            if intact.is_some() && source == Source::Cache {
                break;
            }
        }
        if let (Some(bytes), Some(name), Source::Store) = (&intact, damaged_name, source)
            && self.client.check_writes("write", &name).is_ok()
        {
            tracing::warn!(name, "replacing an absent or corrupt object with its copy");
            self.client.put_object(&name, bytes.clone())?;
        }
        Ok(intact.and_then(|bytes| borsh::from_slice(&bytes).ok()))
    }

    /// Returns each intact page of the store that decodes as `T`, once.
    pub fn read_all_pages<T: BorshDeserialize>(&self) -> Result<Vec<T>> {
        let locate_page = |(name, length): (String, u64)| {
            let hash = name.split_once('/')?.1.parse().ok()?;
            Some((format!("pages/{name}"), 0, ContentId { hash, length: length.try_into().ok()? }))
        };
        let pages = self.client.list_objects("pages")?.into_iter().filter_map(locate_page);
        let (mut values, mut known_pages) = (Vec::new(), BTreeSet::new());
        for requests in Vec::from_iter(pages).chunks(1_000) {
            for bytes in self.read_contents(requests, Source::Store)?.into_iter().flatten() {
                let value = borsh::from_slice(&bytes).ok();
                values.extend(value.filter(|_| known_pages.insert(Hash::of_bytes(&bytes))));
            }
        }
        Ok(values)
    }
}

fn format_page_names(id: ContentId) -> [String; 2] {
    ["a", "b"].map(|copy| format!("pages/{copy}/{}", id.hash))
}
