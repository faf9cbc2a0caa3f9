//! The files in and below some folders, nearest first.

use std::collections::{BTreeSet, VecDeque};
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A walk ends after so many names, or so long. One folder's names may not use up all of that.
const MAX_NAMES: usize = 20_000;
const MAX_NAMES_PER_FOLDER: usize = 10_000;
const PATIENCE: Duration = Duration::from_secs(1);

/// It stays on the file systems of `roots`, and out of hidden folders and that of `--data`. It follows links only to files.
pub fn files(roots: impl IntoIterator<Item = PathBuf>, data: Option<&Path>) -> Vec<(PathBuf, Metadata)> {
    let identity = |status: &Metadata| (status.dev(), status.ino());
    let data = data.and_then(|it| fs::metadata(it).ok()).map(|it| identity(&it));
    let (mut folders, mut seen) = (VecDeque::from_iter(roots), BTreeSet::new());
    let (start, mut names, mut found) = (Instant::now(), 0, Vec::new());
    while let Some(folder) = folders.pop_front() {
        let Some(own) = fs::metadata(&folder).ok().filter(|it| seen.insert(identity(it))) else { continue };
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten().take(MAX_NAMES_PER_FOLDER) {
            names += 1;
            if names > MAX_NAMES || start.elapsed() > PATIENCE {
                return found;
            }
            let Ok(status) = fs::metadata(entry.path()) else { continue };
            if status.is_file() {
                found.push((entry.path(), status));
            } else if entry.file_type().is_ok_and(|it| it.is_dir())
                && status.dev() == own.dev()
                // The user's files may lie beside the machines' folders.
                && Some(identity(&own)) != data
                && !entry.file_name().as_encoded_bytes().starts_with(b".")
            {
                folders.push_back(entry.path());
            }
        }
    }
    found
}
