//! A file that each new thread's process must load as the first did, though it may have been built or installed again meanwhile.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Holds the file open, so that it outlasts its name.
pub struct Pinned {
    path: PathBuf,
    file: File,
}

impl Pinned {
    /// `None` if it cannot be read, as a program that may only be run.
    pub fn open(path: &Path) -> Option<Self> {
        Some(Self { path: path.into(), file: File::open(path).ok()? })
    }

    /// A name by which this process's children can open it, if its own no longer leads to it.
    pub fn substitute(&self) -> Option<PathBuf> {
        let identity = |status: fs::Metadata| (status.dev(), status.ino());
        if fs::metadata(&self.path).map(identity).ok() == Some(identity(self.file.metadata().ok()?)) {
            return None;
        }
        let name = fs::canonicalize("/proc/self/fd").ok()?.join(self.file.as_raw_fd().to_string());
        // NFS keeps no file that another machine has removed.
        File::open(&name).is_ok().then_some(name)
    }

    /// What a loader must be given in the place of its path, and of its folder if that has gone, which would not be searched.
    pub fn substitutes(&self) -> Vec<(PathBuf, PathBuf)> {
        let Some(name) = self.substitute() else { return Vec::new() };
        let folder = self.path.parent().filter(|it| !it.as_os_str().is_empty() && !it.exists());
        folder.map(|it| (it.into(), "/".into())).into_iter().chain([(self.path.clone(), name)]).collect()
    }
}
