//! The file that a rename must replace, so that a symbolic link to it stays.

use std::fs;
use std::path::{Path, PathBuf};

/// The limit of Linux for one path.
const MAX_SYMBOLIC_LINK_COUNT: usize = 40;

/// Unlike `fs::canonicalize`, it also follows a link whose target does not exist yet.
pub fn resolve_symbolic_links(path: &Path) -> PathBuf {
    let follow_link = |link: &PathBuf| Some(link.parent()?.join(fs::read_link(link).ok()?));
    let paths = std::iter::successors(Some(path.to_owned()), follow_link);
    paths.take(MAX_SYMBOLIC_LINK_COUNT).last().expect("the first element is path")
}
