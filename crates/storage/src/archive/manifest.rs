//! What the objects hold. The store has the latest two manifests, and the data directory a copy of the latest.

use std::io;
use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_objects::ObjectClient;
use hinterland_types::{BlockRef, Chain, ChainId, Epoch, encode};
use rangemap::RangeSet;

use super::objects::{ContentId, Objects};
use super::root::RootId;
use super::tree::HeightTree;
use crate::abandoned::is_abandoned;
use crate::envelope::{encode_envelope, read_envelope};
use crate::error::Result;
use crate::files;

pub const MANIFEST_DIRECTORY: &str = "manifests";
const COPY_FILE_NAME: &str = "object-manifest";

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub chain_id: ChainId,
    pub sequence: u64,
    pub packs: HeightTree,
    /// The heights of `packs` whose objects were absent or corrupt at their last read. They stay in
    /// `packs`, because an operator may put the object back.
    #[borsh(serialize_with = "serialize_ranges", deserialize_with = "deserialize_ranges")]
    pub damaged: RangeSet<u64>,
    /// The block at the greatest height of `packs`.
    pub last_block: Option<(Epoch, BlockRef)>,
    /// A page for each epoch proof, in order.
    pub epoch_proofs: Vec<ContentId>,
}

impl Manifest {
    pub fn new(chain_id: ChainId) -> Self {
        let (sequence, packs, damaged, last_block, epoch_proofs) = Default::default();
        Self { chain_id, sequence, packs, damaged, last_block, epoch_proofs }
    }

    pub fn get_intact_heights(&self) -> RangeSet<u64> {
        let mut heights = self.packs.get_heights();
        self.damaged.iter().for_each(|range| heights.remove(range.clone()));
        heights
    }

    /// Adds the packs of `copy` at the heights that this manifest lacks, as damaged until they have been
    /// read. It replaces no pack, because `copy` may be of another store, and adds none of another epoch,
    /// because a restore may lie between the two.
    pub fn add_unconfirmed_packs(&mut self, copy: &Self) {
        self.sequence = self.sequence.max(copy.sequence);
        let Some((copy_epoch, copy_block)) = copy.last_block else { return };
        if self.last_block.is_some_and(|(epoch, _)| epoch != copy_epoch) {
            return;
        }
        self.damaged.extend(self.packs.fill_gaps(&copy.packs));
        if self.last_block.is_none_or(|(_, block)| block.height < copy_block.height) {
            self.last_block = copy.last_block;
        }
    }

    pub fn has_abandoned_block(&self, chain: &Chain) -> bool {
        self.last_block.is_some_and(|(epoch, block)| is_abandoned(chain, epoch, block))
    }

    /// Returns whether no block is of the epoch of the latest restore, or of a later one.
    pub fn precedes_restore(&self, chain: &Chain) -> bool {
        self.last_block.map_or(Epoch(0), |(epoch, _)| epoch) < chain.get_restore_epoch()
    }

    /// Names the epoch proofs of `chain`, and writes those that it did not name.
    pub fn upload_epoch_proofs(&mut self, objects: &Objects, chain: &Chain) -> Result<()> {
        let proofs = chain.list_epoch_proofs(chain.epoch());
        let is_stored = |index: usize| {
            self.epoch_proofs.get(index) == Some(&ContentId::compute(&encode(&proofs[index])))
        };
        let stored_count = (0..proofs.len()).rfind(|&index| is_stored(index)).map_or(0, |i| i + 1);
        self.epoch_proofs.truncate(stored_count);
        for proof in &proofs[stored_count..] {
            self.epoch_proofs.push(objects.write_page(proof)?);
        }
        Ok(())
    }

    /// Keeps the manifest where no archive reads or deletes it.
    pub fn set_aside(&self, client: &ObjectClient) -> Result<()> {
        RootId::write_value(client, "abandoned", self.sequence, self).map(drop)
    }

    pub fn compute_id(&self) -> RootId {
        RootId::compute(MANIFEST_DIRECTORY, self.sequence, &encode_envelope(self))
    }

    pub fn read_copy(data_directory: &Path) -> Result<Option<Self>> {
        read_envelope(&data_directory.join(COPY_FILE_NAME))
    }

    /// The copy follows the object, so a copy that is ahead of the store shows that the store has lost data.
    pub fn write_object_and_copy(
        &self,
        client: &ObjectClient,
        data_directory: &Path,
    ) -> Result<()> {
        RootId::write_value(client, MANIFEST_DIRECTORY, self.sequence, self)?;
        let path = data_directory.join(COPY_FILE_NAME);
        files::replace_file(&path.with_added_extension("tmp"), &path, &encode_envelope(self))
    }
}

fn serialize_ranges(ranges: &RangeSet<u64>, writer: &mut impl io::Write) -> io::Result<()> {
    Vec::from_iter(ranges.iter()).serialize(writer)
}

fn deserialize_ranges(reader: &mut impl io::Read) -> io::Result<RangeSet<u64>> {
    let ranges = Vec::<Range<u64>>::deserialize_reader(reader)?;
    Ok(ranges.into_iter().filter(|range| !range.is_empty()).collect())
}
