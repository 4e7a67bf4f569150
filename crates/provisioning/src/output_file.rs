//! Writes to a path that a user names. It may be a symbolic link, a named pipe or a device, and a
//! rename over one of those would destroy it and deliver nothing.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use hinterland_storage::commit_file;
use tempfile::NamedTempFile;

/// The limit of Linux on the links in one path.
const MAX_LINK_COUNT: usize = 40;

/// What a path leads to.
pub enum OutputTarget {
    /// A regular file, or a name that is free. The path is absolute and contains no link.
    File(PathBuf),
    /// A named pipe, a device, or an open descriptor such as `/dev/stdout`.
    Stream(PathBuf),
}

impl OutputTarget {
    /// Follows the links of `path`, also to a file that does not exist yet.
    pub fn resolve(path: &Path) -> Result<Self> {
        Self::follow_links(path).with_context(|| format!("cannot write {}", path.display()))
    }

    fn follow_links(path: &Path) -> Result<Self> {
        let mut path = std::path::absolute(path)?;
        for _ in 0..MAX_LINK_COUNT {
            let name = path.file_name().filter(|_| !path.to_string_lossy().ends_with('/'));
            let (Some(parent), Some(name)) = (path.parent(), name) else {
                bail!("it is a directory");
            };
            let directory = parent.canonicalize()?;
            let target = directory.join(name);
            // The file behind a descriptor may be a log that other processes append to.
            if directory.starts_with("/proc") || directory == Path::new("/dev/fd") {
                return Ok(Self::Stream(target));
            }
            match fs::symlink_metadata(&target) {
                Ok(entry) if entry.is_symlink() => path = directory.join(target.read_link()?),
                Ok(entry) if entry.is_dir() => bail!("it is a directory"),
                Ok(entry) if !entry.is_file() => return Ok(Self::Stream(target)),
                Err(error) if error.kind() != io::ErrorKind::NotFound => bail!(error),
                _ => return Ok(Self::File(target)),
            }
        }
        bail!("it has a loop of symbolic links")
    }

    /// Returns the directory of a file.
    pub fn get_directory(&self) -> Option<&Path> {
        match self {
            Self::File(path) => path.parent(),
            Self::Stream(_) => None,
        }
    }

    /// Replaces a file atomically and durably with one that only its owner can read, or appends to
    /// a stream. If `write_content` fails, a file keeps its previous content.
    pub fn write<T>(&self, write_content: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<T> {
        let write_file = |file: &File| {
            let mut writer = BufWriter::new(file);
            let value = write_content(&mut writer)?;
            anyhow::Ok(writer.flush().map(|()| value)?)
        };
        let (Self::File(path) | Self::Stream(path)) = self;
        let write_target = || match self.get_directory() {
            Some(directory) => {
                let mut file = NamedTempFile::new_in(directory)?;
                let value = write_file(file.as_file())?;
                commit_file(file.as_file(), file.path(), path)?;
                file.disable_cleanup(true);
                Ok(value)
            }
            None => write_file(&File::options().append(true).open(path)?),
        };
        write_target().with_context(|| format!("cannot write {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::{FileTypeExt, symlink};
    use std::os::unix::net::UnixListener;

    use super::*;

    fn write_text(path: &Path, text: &str) -> Result<()> {
        OutputTarget::resolve(path)?.write(|writer| Ok(writer.write_all(text.as_bytes())?))
    }

    #[test]
    fn links_stay_and_their_target_is_created_or_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let [first, second, target] = ["a", "sub/b", "sub/c"].map(|n| directory.path().join(n));
        fs::create_dir(directory.path().join("sub")).unwrap();
        symlink("sub/b", &first).unwrap();
        symlink("c", &second).unwrap();
        for text in ["created", "new"] {
            write_text(&first, text).unwrap();
            assert_eq!(fs::read_to_string(&target).unwrap(), text);
        }
        assert!(first.is_symlink() && second.is_symlink());
    }

    #[test]
    fn named_pipe_stays_and_its_reader_gets_the_content() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("pipe");
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        let reader = std::thread::spawn({
            let path = path.clone();
            || fs::read_to_string(path)
        });
        write_text(&path, "text").unwrap();
        assert!(path.metadata().unwrap().file_type().is_fifo());
        assert_eq!(reader.join().unwrap().unwrap(), "text");
    }

    #[test]
    fn file_behind_a_descriptor_keeps_its_earlier_content() {
        let mut log = NamedTempFile::new().unwrap();
        log.write_all(b"earlier ").unwrap();
        write_text(Path::new(&format!("/dev/fd/{}", log.as_raw_fd())), "later").unwrap();
        assert_eq!(fs::read_to_string(log.path()).unwrap(), "earlier later");
    }

    #[test]
    fn failure_leaves_the_path_unchanged() {
        let directory = tempfile::tempdir().unwrap();
        let [file, link, socket] = ["file", "loop", "socket"].map(|n| directory.path().join(n));
        write_text(&file, "old").unwrap();
        let write_part = |writer: &mut dyn Write| -> Result<()> {
            writer.write_all(b"part")?;
            bail!("the content is incomplete")
        };
        assert!(OutputTarget::resolve(&file).unwrap().write(write_part).is_err());
        assert_eq!(fs::read_to_string(&file).unwrap(), "old");

        symlink("loop", &link).unwrap();
        let _listener = UnixListener::bind(&socket).unwrap();
        for path in [directory.path(), &directory.path().join("absent/"), &link, &socket] {
            assert!(write_text(path, "text").is_err(), "{path:?}");
        }
        assert!(link.is_symlink() && socket.metadata().unwrap().file_type().is_socket());
        assert_eq!(directory.path().read_dir().unwrap().count(), 3);
    }
}
