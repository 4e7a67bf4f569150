//! One file with many receipts, in which the results of a block share their proofs.
//!
//! It has [`MAGIC`], a `u32` format version and the chain id, and then records, each a `u32` length
//! and a [`Record`]. All values are Borsh.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_client::ResultHandle;
use hinterland_provisioning::files::SECRET_MODE;
use hinterland_storage::sync_parent;
use hinterland_types::{
    ChainId, Epoch, EpochProof, ProofError, ProvenResults, VerifiedResults, encode,
};

use hinterland_receipts::ReceiptVerifier;

const MAGIC: [u8; 19] = *b"hinterland-receipts";
const FORMAT_VERSION: u32 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    /// Precedes the first results of the epoch that it starts.
    Epoch(Arc<EpochProof>),
    Results(Box<ProvenResults>),
}

/// Dropping it deletes a file without a receipt.
pub struct BundleWriter {
    path: PathBuf,
    file: File,
    /// The epoch that the written proofs reach, or `None` before the first receipt.
    epoch: Option<Epoch>,
}

impl BundleWriter {
    /// Fails if `path` exists, because it may hold the only copy of other receipts.
    pub fn create(path: &Path, chain_id: ChainId) -> Result<Self> {
        let file = File::options().append(true).create_new(true).mode(SECRET_MODE).open(path);
        let describe = || format!("cannot create {}; each run needs a new file", path.display());
        let mut writer =
            Self { path: path.into(), file: file.with_context(describe)?, epoch: None };
        writer.append_bytes(&encode(&(MAGIC, FORMAT_VERSION, chain_id)))?;
        sync_parent(path).with_context(describe)?;
        Ok(writer)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Durably appends the receipts of `results`.
    pub fn append_results<'a>(
        &mut self,
        results: impl Iterator<Item = &'a ResultHandle>,
    ) -> Result<()> {
        let mut groups = BTreeMap::new();
        for result in results {
            let (source, index) = result.get_source();
            let key = (result.height(), Arc::as_ptr(source));
            groups.entry(key).or_insert_with(|| (source, Vec::new())).1.push(index);
        }
        let mut bytes = Vec::new();
        let mut epoch = self.epoch;
        for (source, indexes) in groups.into_values() {
            let written_epoch = epoch.unwrap_or(Epoch(0));
            let proofs = source
                .epoch_proofs()
                .iter()
                .filter(|p| p.get_next_epoch() > written_epoch)
                .cloned();
            let results = Record::Results(Box::new(source.select_results(indexes)));
            for record in proofs.map(Record::Epoch).chain([results]) {
                encode(&record).serialize(&mut bytes)?;
            }
            epoch = Some(written_epoch.max(source.header().epoch));
        }
        self.append_bytes(&bytes)?;
        self.epoch = epoch;
        Ok(())
    }

    /// Appends all of `bytes` or none, so that the earlier and later records stay readable.
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let length = self.file.metadata()?.len();
        let result = self.file.write_all(bytes).and_then(|()| self.file.sync_data());
        (result.or_else(|error| self.file.set_len(length).and(Err(error))))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

impl Drop for BundleWriter {
    fn drop(&mut self) {
        if self.epoch.is_none() {
            // A file that remains is only reported as invalid.
            fs::remove_file(&self.path).ok();
        }
    }
}

/// Returns whether `path` is a regular file that starts like a bundle.
pub fn is_bundle(path: &Path) -> bool {
    let read_magic = |mut file| <[u8; MAGIC.len()]>::deserialize_reader(&mut file);
    path.is_file() && File::open(path).and_then(read_magic).is_ok_and(|magic| magic == MAGIC)
}

/// Iterates over the results of each record. It continues after a proof that fails, and ends after
/// a record that it cannot decode.
pub struct BundleReader<'a> {
    reader: BufReader<File>,
    verifier: &'a ReceiptVerifier,
    has_record: bool,
    has_failed: bool,
}

impl<'a> BundleReader<'a> {
    pub fn open(path: &Path, verifier: &'a ReceiptVerifier) -> Result<Self> {
        let mut reader = BufReader::new(File::open(path)?);
        let (_magic, format_version, chain_id): ([u8; MAGIC.len()], u32, ChainId) =
            BorshDeserialize::deserialize_reader(&mut reader)?;
        ProofError::check_field("format_version", format_version, FORMAT_VERSION)?;
        ProofError::check_field("chain_id", chain_id, verifier.get_chain().id())?;
        Ok(Self { reader, verifier, has_record: false, has_failed: false })
    }

    /// Returns the unverified epoch proofs. An iteration reports the file's errors.
    pub fn read_epoch_proofs(mut self) -> Vec<Arc<EpochProof>> {
        let records = std::iter::from_fn(|| self.read_record().ok());
        let get_proof = |record| if let Record::Epoch(proof) = record { Some(proof) } else { None };
        records.filter_map(get_proof).collect()
    }

    fn read_results(&mut self) -> Result<Option<VerifiedResults>> {
        let mut needs_results = !std::mem::replace(&mut self.has_record, true);
        while !self.reader.fill_buf()?.is_empty() {
            match self.read_record().context("a record is damaged or incomplete")? {
                Record::Epoch(proof) => self.verifier.add_epoch(&proof)?,
                Record::Results(proven) => {
                    ensure!(proven.summary.is_none(), "a record has a summary");
                    let verified = proven.verify(&self.verifier.get_chain())?;
                    self.verifier.check_header(verified.header())?;
                    return Ok(Some(verified));
                }
            }
            needs_results = true;
        }
        ensure!(!needs_results, "it ends before a receipt");
        Ok(None)
    }

    /// A false length takes no more memory than the file has bytes.
    fn read_record(&mut self) -> io::Result<Record> {
        let length = u32::deserialize_reader(&mut self.reader)?;
        let mut bytes = Vec::new();
        if self.reader.by_ref().take(length.into()).read_to_end(&mut bytes)? < length as usize {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        borsh::from_slice(&bytes)
    }
}

impl Iterator for BundleReader<'_> {
    type Item = Result<VerifiedResults>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.has_failed {
            return None;
        }
        let result = self.read_results().transpose()?;
        // After a damaged length or a failed read, the position of the next record is unknown.
        self.has_failed = result.as_ref().is_err_and(|error| error.is::<io::Error>());
        Some(result)
    }
}
