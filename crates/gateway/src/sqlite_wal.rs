//! Keeps a SQLite file together with its own write-ahead log (WAL).
//!
//! SQLite applies whichever WAL lies beside a file. If a backup has replaced the file, the WAL's pages
//! then describe rows that the backup lacks. So each commit increments `user_version`, and the file's
//! value must lie in the range of the WAL's. The formats are those of <https://sqlite.org/fileformat.html>.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rusqlite::Transaction;

use crate::sqlite::open_database;

/// A stop waits this long for another program's read.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(1);
const WAL_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const MAX_PAGE_BYTES: usize = 64 << 10;
/// Offsets in the first page.
const WRITE_VERSION_OFFSET: usize = 18;
const USER_VERSION_OFFSET: usize = 60;
/// The write version of a file in WAL mode.
const WAL_WRITE_VERSION: u8 = 2;

pub fn count_commit(transaction: &Transaction) -> rusqlite::Result<()> {
    let count: i32 = transaction.pragma_query_value(None, "user_version", |row| row.get(0))?;
    transaction.pragma_update(None, "user_version", count.wrapping_add(1))
}

/// Moves the content of the WAL into the file at `path`.
pub fn truncate_wal(path: &Path) -> Result<()> {
    let connection = open_database(path)?;
    connection.busy_timeout(CHECKPOINT_TIMEOUT)?;
    let is_busy: bool =
        connection.query_one("PRAGMA wal_checkpoint(TRUNCATE)", (), |row| row.get(0))?;
    ensure!(!is_busy, "another connection uses it");
    Ok(())
}

/// Fails if the WAL beside `path` belongs to another state of that file. The process must not have a
/// connection to the file, because closing any descriptor releases SQLite's locks.
pub fn check_wal(path: &Path) -> Result<()> {
    let wal_path = path.with_extension("sqlite-wal");
    let read_error = |path: &Path| format!("cannot read {}", path.display());
    let mut page = [0; USER_VERSION_OFFSET + 4];
    let has_page = ignore_absence(File::open(path).and_then(|mut file| file.read_exact(&mut page)));
    let has_page = has_page.with_context(|| read_error(path))?;
    let mut counts = Vec::new();
    ignore_absence(read_commit_counts(&wal_path, &mut counts))
        .with_context(|| read_error(&wal_path))?;
    // SQLite deletes the WAL of an empty file.
    let (true, Some(first), Some(last)) = (has_page, counts.first(), counts.last()) else {
        return Ok(());
    };
    let base = first.wrapping_sub(1);
    let is_in_range =
        read_integer(&page, USER_VERSION_OFFSET).wrapping_sub(base) <= last.wrapping_sub(base);
    // `VACUUM INTO` keeps the count, moves the rows to other pages, and leaves WAL mode.
    ensure!(
        is_in_range && page[WRITE_VERSION_OFFSET] == WAL_WRITE_VERSION,
        "{} belongs to another state of {}. If a backup has replaced that file, delete the WAL. \
         Otherwise delete both, and the gateway rebuilds the tables",
        wal_path.display(),
        path.display()
    );
    Ok(())
}

/// Returns `false` if a file is absent or has ended.
fn ignore_absence(result: io::Result<()>) -> io::Result<bool> {
    match result {
        Err(error)
            if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) =>
        {
            Ok(false)
        }
        result => result.map(|()| true),
    }
}

/// Appends the `user_version` of each copy of the first page, up to the first frame that SQLite ignores.
fn read_commit_counts(wal_path: &Path, counts: &mut Vec<u32>) -> io::Result<()> {
    let (mut wal, mut header) = (BufReader::new(File::open(wal_path)?), [0; WAL_HEADER_BYTES]);
    wal.read_exact(&mut header)?;
    let page_bytes = (read_integer(&header, 8) as usize).min(MAX_PAGE_BYTES);
    let mut frame = vec![0; FRAME_HEADER_BYTES + page_bytes];
    // The last bit of the magic number is the byte order of the checksummed words.
    let read_word = if header[3] & 1 == 1 { u32::from_be_bytes } else { u32::from_le_bytes };
    let mut checksum = [24, 28].map(|offset| read_integer(&header, offset));
    loop {
        wal.read_exact(&mut frame)?;
        let (frame_header, page) = frame.split_at(FRAME_HEADER_BYTES);
        for [first, second] in
            [&frame_header[..8], page].iter().flat_map(|bytes| bytes.as_chunks().0.as_chunks().0)
        {
            checksum[0] = checksum[0].wrapping_add(read_word(*first)).wrapping_add(checksum[1]);
            checksum[1] = checksum[1].wrapping_add(read_word(*second)).wrapping_add(checksum[0]);
        }
        let has_salt = frame_header[8..16] == header[16..24];
        if !has_salt || checksum != [16, 20].map(|offset| read_integer(frame_header, offset)) {
            return Ok(());
        }
        if read_integer(frame_header, 0) == 1 && page.len() >= USER_VERSION_OFFSET + 4 {
            counts.push(read_integer(page, USER_VERSION_OFFSET));
        }
    }
}

fn read_integer(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(*bytes[offset..].first_chunk().expect("the offset is within the header"))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn wal_is_accepted_only_beside_a_state_that_it_continues() {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy_path, vacuum_path] =
            ["a.sqlite", "b.sqlite", "c.sqlite"].map(|name| directory.path().join(name));
        let mut connection = open_database(&path).unwrap();
        connection.execute_batch("CREATE TABLE numbers (number)").unwrap();
        let mut commit_row = |statement: &str| {
            let transaction = connection.transaction().unwrap();
            transaction.execute_batch("INSERT INTO numbers VALUES (1)").unwrap();
            count_commit(&transaction).unwrap();
            transaction.commit().unwrap();
            connection.execute_batch(statement).unwrap();
            (fs::read(&path).unwrap(), fs::read(path.with_extension("sqlite-wal")).unwrap())
        };
        let (old_file, _) = commit_row("PRAGMA wal_checkpoint(TRUNCATE)");
        commit_row("PRAGMA wal_checkpoint(TRUNCATE)");
        let (base_file, _) = commit_row(&format!("VACUUM INTO '{}'", vacuum_path.display()));
        let (checkpointed_file, wal) = commit_row("PRAGMA wal_checkpoint(PASSIVE)");
        let (_, restarted_wal) = commit_row("");
        let (new_file, _) = commit_row("PRAGMA wal_checkpoint(TRUNCATE)");
        let is_accepted = |file: &[u8], wal: &[u8]| {
            fs::write(&copy_path, file).unwrap();
            fs::write(copy_path.with_extension("sqlite-wal"), wal).unwrap();
            check_wal(&copy_path).is_ok()
        };
        // A power loss may leave any prefix.
        for length in (0..wal.len()).step_by(997).chain([wal.len()]) {
            assert!(is_accepted(&base_file, &wal[..length]), "{length}");
        }
        assert!(
            is_accepted(&checkpointed_file, &wal)
                && is_accepted(&checkpointed_file, &restarted_wal)
        );
        assert!(is_accepted(&[], &wal));
        for file in [&old_file, &new_file, &fs::read(vacuum_path).unwrap()] {
            assert!(!is_accepted(file, &wal));
        }
        assert!(!is_accepted(&base_file, &restarted_wal));
    }
}
