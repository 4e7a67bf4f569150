//! What a validator remembers of its latest report for a restore. The file is beside the watermark, so
//! no backup of the data directory has it, and a copy shows by its birth time.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use hinterland_types::{Hash, Timestamp};

use crate::envelope::{encode_envelope, read_envelope};
use crate::error::{IoContext, Result};
use crate::files::{commit_file, sync_parent};
use crate::watermark::{get_birth_time_ns, resolve_symbolic_links};

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportRecord {
    pub report_digest: Hash,
    pub reported_at: Timestamp,
    /// The one plan that the validator signs with that report, once it has started to sign.
    pub plan_digest: Option<Hash>,
}

fn get_record_path(watermark_path: &Path) -> PathBuf {
    resolve_symbolic_links(watermark_path).with_added_extension("report")
}

impl ReportRecord {
    /// Returns `None` if the file is absent, damaged or a copy.
    pub fn load(watermark_path: &Path) -> Result<Option<Self>> {
        let path = get_record_path(watermark_path);
        let Some((birth_time_ns, record)) = read_envelope::<(Option<u128>, Self)>(&path)? else {
            return Ok(None);
        };
        let metadata = fs::metadata(&path).context("inspect", &path)?;
        Ok((birth_time_ns == get_birth_time_ns(&metadata)).then_some(record))
    }

    /// Durably replaces the record.
    pub fn store(&self, watermark_path: &Path) -> Result<()> {
        let path = get_record_path(watermark_path);
        let temporary_path = path.with_added_extension("tmp");
        let write_file = |mut file: File| {
            file.write_all(&encode_envelope(&(get_birth_time_ns(&file.metadata()?), self)))?;
            commit_file(&file, &temporary_path, &path)
        };
        File::create(&temporary_path).and_then(write_file).context("create", &path)
    }

    /// Durably removes the record, if there is one.
    pub fn remove(watermark_path: &Path) -> Result<()> {
        let path = get_record_path(watermark_path);
        if !path.exists() {
            return Ok(());
        }
        fs::remove_file(&path).and_then(|()| sync_parent(&path)).context("remove", &path)
    }
}
