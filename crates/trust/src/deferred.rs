//! The states of writers that did not get the lock of a trust file. Each has a file of its own, so a
//! paused process neither blocks another one nor makes it lose its evidence.

use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use hinterland_types::resolve_symbolic_links;

use crate::TrustState;
use crate::file::{encode_state, write_state};

pub(crate) struct DeferredStates {
    directory: PathBuf,
}

impl DeferredStates {
    pub fn new(trust_path: &Path) -> Self {
        Self { directory: resolve_symbolic_links(trust_path).with_added_extension("deferred") }
    }

    pub fn list_paths(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.directory).into_iter().flatten().flatten();
        let paths = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_file()));
        let mut paths = Vec::from_iter(paths.map(|entry| entry.path()));
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "json"));
        paths.sort_unstable();
        paths
    }

    /// Lists the files again if a writer has replaced one meanwhile.
    pub fn read_files(&self) -> io::Result<Vec<(PathBuf, Vec<u8>)>> {
        loop {
            let read_file = |path: PathBuf| fs::read(&path).map(|bytes| (path, bytes));
            match self.list_paths().into_iter().map(read_file).collect::<io::Result<_>>() {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => return result,
            }
        }
    }

    /// Durably stores `state`, which covers the files at `covered_paths`, and removes those.
    pub fn replace_files(&self, covered_paths: &[PathBuf], state: &TrustState) -> io::Result<()> {
        write_state(&self.create_path("json")?, state)?;
        File::open(self.directory.with_file_name("."))?.sync_all()?;
        remove_files(covered_paths);
        Ok(())
    }

    /// Fails if [`Self::replace_files`] would. It leaves no file.
    pub fn probe_directory(&self, state: &TrustState) -> io::Result<()> {
        let path = self.create_path("tmp")?;
        let result = fs::write(&path, encode_state(state));
        remove_files(&[path]);
        result
    }

    /// Creates the directory, and returns an unused path in it. Process ids repeat across containers.
    fn create_path(&self, extension: &str) -> io::Result<PathBuf> {
        match DirBuilder::new().mode(0o700).create(&self.directory) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let name = RandomState::new().hash_one((std::process::id(), SystemTime::now()));
        Ok(self.directory.join(format!("{name:016x}.{extension}")))
    }
}

/// Another writer may have removed a file already. One that remains is only merged again.
pub(crate) fn remove_files(paths: &[PathBuf]) {
    paths.iter().for_each(|path| drop(fs::remove_file(path)));
}
