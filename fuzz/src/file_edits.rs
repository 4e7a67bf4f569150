//! Edits to valid files. Random bytes never pass a checksum, so such edits are the fuzzer's input.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

const EDIT_LENGTH: usize = 6;
const MAX_EDIT_COUNT: usize = 8;

/// The relative path and the content of each file.
pub type Files = Vec<(PathBuf, Vec<u8>)>;

pub fn read_files(directory: &Path) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            let inner_files = read_files(&entry.path()).into_iter();
            files.extend(inner_files.map(|(path, bytes)| (name.join(path), bytes)));
        } else {
            files.push((name, fs::read(entry.path()).unwrap()));
        }
    }
    files.sort();
    files
}

/// Returns a directory with `files` after `edits`.
pub fn write_edited_files(mut files: Files, edits: &[u8]) -> TempDir {
    edits.as_chunks().0.iter().take(MAX_EDIT_COUNT).for_each(|&edit| apply_edit(&mut files, edit));
    let directory = tempfile::tempdir().unwrap();
    for (name, bytes) in files {
        let path = directory.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    directory
}

fn apply_edit(files: &mut Files, edit: [u8; EDIT_LENGTH]) {
    let [kind, file_index, offset_low, offset_high, length, value] = edit;
    let Some(file_index) = usize::from(file_index).checked_rem(files.len()) else { return };
    let other = files[usize::from(value) % files.len()].1.clone();
    let bytes = &mut files[file_index].1;
    let start = usize::from(u16::from_le_bytes([offset_low, offset_high])) % (bytes.len() + 1);
    let range = start..bytes.len().min(start + usize::from(length));
    match kind % 6 {
        0 => bytes[range].iter_mut().for_each(|byte| *byte ^= value),
        1 => bytes[range].fill(value),
        2 => bytes.truncate(start),
        3 => drop(bytes.drain(range)),
        4 => drop(bytes.splice(range, other.into_iter().skip(start))),
        _ => drop(files.remove(file_index)),
    }
}
