//! The staged binaries of a host, and the replacement of the process by one.
//!
//! Every release keeps this interface: the path of a staged binary, and that `run` with `--check`
//! prints the binary's release.

use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Permissions};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, io};

use hinterland_storage::{commit_file, sync_parent};
use hinterland_types::{Chain, Release};

use crate::{NodeConfig, NodeError};

/// Set for a process that has replaced another. Its value is a [`Predecessor`].
const PREDECESSOR_VARIABLE: &str = "_HINTERLAND_PREDECESSOR";
/// The path of the installed binary, while a staged one runs.
const INSTALLED_VARIABLE: &str = "_HINTERLAND_INSTALLED_BINARY";
/// Names the latest release that has stored a final block in the data directory.
const MARKER_FILE_NAME: &str = "release";
/// Names the latest release that has done so although no epoch has a release, as after a common restart.
const UNSCHEDULED_MARKER_FILE_NAME: &str = "release-unscheduled";
/// Only the owner may change a staged binary or its directory, whatever the umask and the mode of the
/// source are. The nodes may run as another user.
const STAGED_MODE: u32 = 0o755;
const CHECK_TIMEOUT: Duration = Duration::from_secs(30);
/// A check is repeated after this time, because the configuration may have changed.
const CHECK_LIFETIME: Duration = Duration::from_secs(30);

/// The state of the process that this one has replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Predecessor {
    Starting,
    Running,
}

impl Predecessor {
    fn get_name(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Running => "running",
        }
    }

    pub fn find() -> Option<Self> {
        let value = env::var_os(PREDECESSOR_VARIABLE)?;
        [Self::Starting, Self::Running].into_iter().find(|state| value == state.get_name())
    }
}

#[derive(Clone, PartialEq, Eq)]
pub struct ReleaseDirectory(pub PathBuf);

impl ReleaseDirectory {
    pub fn get_binary_path(&self, release: Release) -> PathBuf {
        self.0.join(release.to_string()).join("hinterland")
    }

    pub(crate) fn list_releases(&self) -> Vec<Release> {
        let entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let mut releases =
            Vec::from_iter(names.filter(|&name| self.get_binary_path(name).is_file()));
        releases.sort_unstable();
        releases
    }

    /// Durably and atomically makes a copy of `binary` the staged binary of `release`.
    pub fn stage_binary(&self, binary: &Path, release: Release) -> Result<PathBuf, NodeError> {
        let path = self.get_binary_path(release);
        let directory = path.parent().expect("the path has the release's directory");
        let temporary_path = path.with_added_extension(format!("{}.tmp", std::process::id()));
        let copy_binary = || {
            DirBuilder::new().recursive(true).mode(STAGED_MODE).create(directory)?;
            check_write_permission(&self.0)?;
            let mode = fs::metadata(&self.0)?.mode();
            if mode & 0o555 != 0o555 {
                fs::set_permissions(&self.0, Permissions::from_mode(mode | 0o555))?;
            }
            fs::set_permissions(directory, Permissions::from_mode(STAGED_MODE))?;
            let _ = fs::remove_file(&temporary_path);
            let mut file =
                File::options().write(true).create_new(true).mode(0o700).open(&temporary_path)?;
            io::copy(&mut File::open(binary)?, &mut file)?;
            file.set_permissions(Permissions::from_mode(STAGED_MODE))?;
            // A node cannot execute a file that is open for writing.
            drop(file);
            commit_file(&File::open(&temporary_path)?, &temporary_path, &path)?;
            sync_parent(directory)?;
            sync_parent(&self.0)
        };
        copy_binary().map_err(|cause| {
            let _ = fs::remove_file(&temporary_path);
            NodeError::File { path: path.clone(), cause }
        })?;
        Ok(path)
    }

    /// Replaces this process with the staged binary of `release`, with the same arguments. It returns
    /// if there is none, and the process must end after an error.
    pub(crate) fn execute_binary(
        &self,
        release: Release,
        predecessor: Predecessor,
    ) -> Result<(), NodeError> {
        let Ok(path) = fs::canonicalize(self.get_binary_path(release)) else { return Ok(()) };
        // The file is a binary of another release than its path names.
        if env::current_exe().is_ok_and(|own_path| own_path == path) {
            return Ok(());
        }
        let mut command = Command::new(&path);
        command.args(env::args_os().skip(1)).env(PREDECESSOR_VARIABLE, predecessor.get_name());
        if let (None, Ok(own_path)) = (Predecessor::find(), env::current_exe()) {
            command.env(INSTALLED_VARIABLE, own_path);
        }
        Err(NodeError::StagedBinary { cause: command.exec(), path })
    }
}

/// Fails if every user may write to `path`, and so could choose the code that a node executes.
fn check_write_permission(path: &Path) -> io::Result<()> {
    if fs::metadata(path)?.mode() & 0o002 != 0 {
        let message = format!("every user may write to {0}; run `chmod o-w {0}`", path.display());
        return Err(io::Error::other(message));
    }
    Ok(())
}

/// Reopens the data directory to earlier releases, because a restore has undone this one and its blocks are
/// set aside. It then replaces this staged binary with the installed one, and returns only a failure.
pub(crate) fn undo_release(data_directory: &Path) -> NodeError {
    let marker_path = data_directory.join(MARKER_FILE_NAME);
    if let Err(cause) = fs::remove_file(&marker_path)
        && cause.kind() != io::ErrorKind::NotFound
    {
        return NodeError::File { path: marker_path, cause };
    }
    let mut command = Command::new(env::var_os(INSTALLED_VARIABLE).unwrap_or_default());
    command
        .args(env::args_os().skip(1))
        .env_remove(PREDECESSOR_VARIABLE)
        .env_remove(INSTALLED_VARIABLE);
    NodeError::ReleaseUndone { cause: command.exec() }
}

/// Returns the release whose binary must open the data directory: that of the epoch of `chain`, unless a
/// later one has stored blocks there.
pub(crate) fn select_release(config: &NodeConfig, chain: &Chain) -> Option<Release> {
    let stored_release = read_marker(&config.data_directory.join(MARKER_FILE_NAME));
    let is_undone = stored_release > chain.release()
        && (stored_release > Some(Release::OWN) || Predecessor::find().is_some());
    (if is_undone { stored_release } else { chain.release() })
        .filter(|&release| release != Release::OWN)
}

/// Has `binary` check the node that `run_arguments` would start, and returns the binary's release.
pub async fn run_check(binary: &Path, run_arguments: Vec<OsString>) -> Result<Release, String> {
    let mut command = tokio::process::Command::new(binary);
    command.args(run_arguments).arg("--check").stdin(Stdio::null()).kill_on_drop(true);
    let name = binary.display();
    let output = (tokio::time::timeout(CHECK_TIMEOUT, command.output()).await)
        .map_err(|_| format!("the check of {name} has not ended within {CHECK_TIMEOUT:?}"))?
        .map_err(|error| format!("cannot run {name}: {error}"))?;
    if !output.status.success() {
        let message = String::from_utf8_lossy(&output.stderr);
        let first_line = String::from_iter(message.lines().next().unwrap_or("").chars().take(500));
        return Err(format!("the check of {name} has failed with {}: {first_line}", output.status));
    }
    let release = String::from_utf8_lossy(&output.stdout).trim().parse();
    release.map_err(|_| format!("{name} is no Hinterland binary: its check names no release"))
}

/// The latest successful check: the file's inode and time of change, and when it passed.
#[derive(Default)]
pub(crate) struct StagedCheck(Option<((u64, i64, i64), Instant)>);

impl StagedCheck {
    /// Returns why this node could not switch to `release`, unless it could.
    pub async fn check_binary(
        &mut self,
        directory: &ReleaseDirectory,
        release: Release,
    ) -> Result<(), String> {
        if release == Release::OWN {
            return Ok(());
        }
        let path = directory.get_binary_path(release);
        let metadata = (tokio::fs::metadata(&path).await)
            .map_err(|error| format!("{release} is not staged: {}: {error}", path.display()))?;
        let mut paths = path.ancestors().take(3);
        paths.try_for_each(check_write_permission).map_err(|error| error.to_string())?;
        let version = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        if self
            .0
            .is_some_and(|(checked, time)| checked == version && time.elapsed() < CHECK_LIFETIME)
        {
            return Ok(());
        }
        let actual = run_check(&path, env::args_os().skip(1).collect()).await?;
        if actual != release {
            return Err(format!("{} is a binary of {actual}; expected {release}", path.display()));
        }
        self.0 = Some((version, Instant::now()));
        Ok(())
    }
}

/// Fails if a later release than that of this binary may have changed the data directory.
pub(crate) fn check_data_release(config: &NodeConfig) -> Result<(), NodeError> {
    match read_marker(&config.data_directory.join(MARKER_FILE_NAME)) {
        Some(release) if release > Release::OWN => {
            let path = config.get_release_directory().get_binary_path(release);
            Err(NodeError::LaterRelease { release, path })
        }
        _ => Ok(()),
    }
}

/// Returns whether a restore has returned `chain` to an earlier release than this binary's. A release that
/// no epoch has started leaves no trace in the epochs, so for it an earlier restore shows nothing.
pub(crate) fn is_release_undone(data_directory: &Path, chain: &Chain) -> bool {
    chain.release() < Some(Release::OWN)
        && chain.iter_restores().next().is_some()
        && read_marker(&data_directory.join(UNSCHEDULED_MARKER_FILE_NAME)) != Some(Release::OWN)
}

fn read_marker(path: &Path) -> Option<Release> {
    fs::read_to_string(path).ok()?.trim().parse().ok()
}

/// Closes the data directory to earlier releases. A release changes no stored format before this.
pub(crate) fn store_data_release(data_directory: &Path, is_scheduled: bool) -> io::Result<()> {
    if !is_scheduled {
        store_marker(&data_directory.join(UNSCHEDULED_MARKER_FILE_NAME))?;
    }
    store_marker(&data_directory.join(MARKER_FILE_NAME))
}

fn store_marker(path: &Path) -> io::Result<()> {
    if read_marker(path) == Some(Release::OWN) {
        return Ok(());
    }
    let temporary_path = path.with_added_extension("tmp");
    fs::write(&temporary_path, format!("{}\n", Release::OWN))?;
    commit_file(&File::open(&temporary_path)?, &temporary_path, path)
}

#[cfg(test)]
mod tests {
    use hinterland_types::Epoch;
    use hinterland_types::testing::Fixture;

    use super::*;

    #[test]
    fn restore_does_not_undo_a_release_that_a_common_restart_has_started() {
        let (directory, fixture) = (tempfile::tempdir().unwrap(), Fixture::default());
        let chain = fixture.restore(fixture.chain.genesis_block(), Epoch(100)).chain;
        for is_scheduled in [true, false] {
            store_data_release(directory.path(), is_scheduled).unwrap();
            assert_eq!(is_release_undone(directory.path(), &chain), is_scheduled);
        }
    }

    #[test]
    fn only_the_owner_can_change_a_staged_binary_and_its_directories() {
        let root = tempfile::tempdir().unwrap();
        let releases = ReleaseDirectory(root.path().join("releases"));
        let binary = root.path().join("hinterland-next");
        fs::write(&binary, "content").unwrap();
        for mode in [0o777, 0o700] {
            fs::set_permissions(&binary, Permissions::from_mode(mode)).unwrap();
            let path = releases.stage_binary(&binary, Release::OWN).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), "content");
            for path in path.ancestors().take(3) {
                assert_eq!(fs::metadata(path).unwrap().mode() & 0o777, 0o755, "{path:?}");
            }
        }
        fs::set_permissions(&releases.0, Permissions::from_mode(0o777)).unwrap();
        let error = releases.stage_binary(&binary, Release::OWN).unwrap_err();
        assert!(format!("{error:?}").contains("every user may write to"), "{error:?}");
    }
}
