//! The object with consecutive final blocks. Its head has their finality proofs and the digests of its
//! chunks, so the head's digest names the whole object, and one chunk can be read and verified alone.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_objects::{Bytes, ObjectClient};
use hinterland_types::{FinalityProof, Height, append_encoding, encode};
use rangemap::RangeSet;

use super::intersect_ranges;
use super::listing::ListedPack;
use super::objects::{ContentId, Objects, Source};
use super::tree::{Leaf, format_group_name};
use crate::error::Result;

pub const PACK_DIRECTORY: &str = "blocks";
/// A chunk ends with the block that brings it to this length.
const MIN_CHUNK_LENGTH: usize = 128 << 10;
/// A pack ends with the block that reaches one of these limits.
const MAX_BODY_LENGTH: usize = 16 << 20;
pub const MAX_BLOCK_COUNT: u64 = 256;

/// The payloads of a final block's records in the log.
pub(crate) struct EncodedBlock {
    pub proof: Bytes,
    pub results: Bytes,
    /// The block's encoding, followed by the payload of its record.
    pub block: Bytes,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Chunk {
    first: Height,
    last: Height,
    /// From the end of the head.
    offset: u64,
    content: ContentId,
}

/// Returns whether the store has a pack of the first heights.
pub fn has_first_packs(client: &ObjectClient) -> Result<bool> {
    Ok(!client.list_objects(&format_group_name(PACK_DIRECTORY, Height(1)))?.is_empty())
}

/// The head and each chunk are sequences of byte strings.
fn append_item(output: &mut Vec<u8>, item: &[u8]) {
    append_encoding(output, &item);
}

fn get_item(bytes: &Bytes, index: u64) -> Bytes {
    let mut rest = &bytes[..];
    let mut items = std::iter::from_fn(|| {
        let length = u32::deserialize(&mut rest).ok()?;
        rest.split_off(..length as usize)
    });
    bytes.slice_ref(items.nth(index as usize).expect("the digest has verified the bytes"))
}

pub struct PackBuilder {
    first: Height,
    next_height: Height,
    proofs: Vec<u8>,
    chunks: Vec<Chunk>,
    body: Vec<u8>,
}

impl PackBuilder {
    pub fn new(first: Height) -> Self {
        Self { first, next_height: first, proofs: Vec::new(), chunks: Vec::new(), body: Vec::new() }
    }

    pub fn is_full(&self) -> bool {
        self.body.len() >= MAX_BODY_LENGTH || self.next_height.0 - self.first.0 >= MAX_BLOCK_COUNT
    }

    pub fn append_block(&mut self, block: &EncodedBlock) {
        append_item(&mut self.proofs, &block.proof);
        append_item(&mut self.body, &block.results);
        append_item(&mut self.body, &block.block);
        self.next_height = self.next_height.next();
        if self.body.len() - self.get_chunk_start().1 as usize >= MIN_CHUNK_LENGTH {
            self.finish_chunk();
        }
    }

    /// Returns the first height and the offset of the unfinished chunk.
    fn get_chunk_start(&self) -> (Height, u64) {
        let get_end =
            |chunk: &Chunk| (chunk.last.next(), chunk.content.get_range(chunk.offset).end);
        self.chunks.last().map_or((self.first, 0), get_end)
    }

    fn finish_chunk(&mut self) {
        let (first, offset) = self.get_chunk_start();
        if first < self.next_height {
            let content = ContentId::compute(&self.body[offset as usize..]);
            self.chunks.push(Chunk {
                first,
                last: Height(self.next_height.0 - 1),
                offset,
                content,
            });
        }
    }

    /// Requires at least one block.
    pub fn write_object(mut self, objects: &Objects) -> Result<Leaf> {
        self.finish_chunk();
        let mut head = Vec::new();
        append_item(&mut head, &encode(&self.chunks));
        head.append(&mut self.proofs);
        let last = Height(self.next_height.0 - 1);
        let leaf = Leaf { first: self.first, last, content: ContentId::compute(&head) };
        self.body.splice(..0, head);
        objects.client.put_object(&leaf.format_name(PACK_DIRECTORY), self.body)?;
        Ok(leaf)
    }
}

/// A pack whose head is verified.
pub struct Pack {
    leaf: Leaf,
    /// The heights for which the manifest uses this pack.
    heights: Range<u64>,
    head: Bytes,
}

impl Pack {
    /// Returns `None` if the head is damaged.
    pub fn open(
        objects: &Objects,
        leaf: Leaf,
        heights: Range<u64>,
        source: Source,
    ) -> Result<Option<Self>> {
        let head =
            objects.read_content(&leaf.format_name(PACK_DIRECTORY), 0, leaf.content, source)?;
        Ok(head.map(|head| Self { leaf, heights, head }))
    }

    pub fn get_proof(&self, height: Height) -> Bytes {
        get_item(&self.head, 1 + height.0 - self.leaf.first.0)
    }

    fn list_chunks(&self) -> Vec<Chunk> {
        borsh::from_slice(&get_item(&self.head, 0)).expect("the digest has verified the head")
    }

    fn find_chunk(&self, height: Height) -> Chunk {
        let chunk = self.list_chunks().into_iter().find(|chunk| height <= chunk.last);
        chunk.expect("the pack has the height")
    }

    pub fn get_chunk_heights(&self, height: Height) -> Range<u64> {
        self.select_heights(&self.find_chunk(height))
    }

    fn select_heights(&self, chunk: &Chunk) -> Range<u64> {
        intersect_ranges(&self.heights, &(chunk.first.0..chunk.last.next().0))
    }

    fn read_chunk(
        &self,
        objects: &Objects,
        chunk: &Chunk,
        source: Source,
    ) -> Result<Option<Bytes>> {
        let offset = self.head.len() as u64 + chunk.offset;
        objects.read_content(&self.leaf.format_name(PACK_DIRECTORY), offset, chunk.content, source)
    }

    /// Returns `None` if the chunk is damaged.
    pub fn read_block(&self, objects: &Objects, height: Height) -> Result<Option<EncodedBlock>> {
        let chunk = self.find_chunk(height);
        let index = 2 * (height.0 - chunk.first.0);
        Ok(self.read_chunk(objects, &chunk, Source::Cache)?.map(|bytes| EncodedBlock {
            proof: self.get_proof(height),
            results: get_item(&bytes, index),
            block: get_item(&bytes, index + 1),
        }))
    }

    /// Reads the whole pack. Returns its length, and the heights of each chunk with whether that is intact.
    pub fn verify_chunks(&self, objects: &Objects) -> Result<(u64, Vec<ChunkVerdict>)> {
        let (mut chunks, start) = (self.list_chunks(), self.head.len() as u64);
        let end =
            chunks.last().map_or(start, |last| last.content.get_range(start + last.offset).end);
        let body = objects.client.read_range(&self.leaf.format_name(PACK_DIRECTORY), start..end)?;
        chunks.retain(|chunk| !self.select_heights(chunk).is_empty());
        let verify_chunk = |chunk: &Chunk| {
            let Range { start, end } = chunk.content.get_range(chunk.offset);
            let is_intact = match &body {
                Some(body) => chunk.content.matches(&body[start as usize..end as usize]),
                // A truncated object may still have its first chunks.
                None => self.read_chunk(objects, chunk, Source::Store)?.is_some(),
            };
            Ok(ChunkVerdict { heights: self.select_heights(chunk), is_intact })
        };
        Ok((end, chunks.iter().map(verify_chunk).collect::<Result<_>>()?))
    }
}

pub struct ChunkVerdict {
    pub heights: Range<u64>,
    pub is_intact: bool,
}

/// A pack that is known only from a listing, and has been read in full.
pub struct FoundPack {
    pub leaf: Leaf,
    /// One for each height of `leaf`.
    pub proofs: Vec<FinalityProof>,
    pub intact_heights: RangeSet<u64>,
}

impl FoundPack {
    /// Returns `None` if the head is damaged.
    pub fn read(objects: &Objects, listed: ListedPack) -> Result<Option<Self>> {
        let ListedPack { first, last, head_hash: hash, length } = listed;
        let leaf = Leaf { first, last, content: ContentId { hash, length: 0 } };
        let bytes = objects.client.read_range(&leaf.format_name(PACK_DIRECTORY), 0..length)?;
        Ok(bytes.and_then(|bytes| Self::parse(leaf, &bytes)))
    }

    /// `leaf` lacks the length of the head.
    fn parse(mut leaf: Leaf, bytes: &[u8]) -> Option<Self> {
        let (heights, mut body) = (leaf.first.0..leaf.last.next().0, bytes);
        let mut take_item = || {
            let length = u32::deserialize(&mut body).ok()?;
            body.split_off(..length as usize)
        };
        let chunks = take_item()?;
        let proofs: Vec<_> = heights.clone().map(|_| take_item()).collect::<Option<_>>()?;
        let head = ContentId::compute(&bytes[..bytes.len() - body.len()]);
        leaf.content = Some(head).filter(|head| head.hash == leaf.content.hash)?;

        let decode_proof = |(bytes, height)| {
            let proof = borsh::from_slice::<FinalityProof>(bytes).ok()?;
            (proof.headers.last()?.height == Height(height)).then_some(proof)
        };
        let proofs = proofs.into_iter().zip(heights.clone()).map(decode_proof);
        let find_intact_heights = |chunk: Chunk| {
            let content =
                body.get(chunk.offset as usize..)?.get(..chunk.content.length as usize)?;
            let heights =
                intersect_ranges(&heights, &(chunk.first.0..chunk.last.0.checked_add(1)?));
            (chunk.content.matches(content) && !heights.is_empty()).then_some(heights)
        };
        let chunks = borsh::from_slice::<Vec<Chunk>>(chunks).ok()?.into_iter();
        let intact_heights = chunks.filter_map(find_intact_heights).collect();
        Some(Self { leaf, proofs: proofs.collect::<Option<_>>()?, intact_heights })
    }
}
