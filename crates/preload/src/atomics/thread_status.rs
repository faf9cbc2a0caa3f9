//! What `/proc` says of this process's threads.

use std::path::{Path, PathBuf};

pub(super) struct ThreadStatus(String);

impl ThreadStatus {
    /// One for each thread. Without `/proc` they cannot be found.
    pub fn folders() -> impl Iterator<Item = PathBuf> {
        std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten().map(|thread| thread.path())
    }

    /// `None` if the thread has ended.
    pub fn of(folder: &Path) -> Option<Self> {
        Some(Self(String::from_utf8_lossy(&std::fs::read(folder.join("status")).ok()?).into_owned()))
    }

    /// The last word of the line that begins so.
    pub fn field(&self, name: &str) -> Option<&str> {
        self.0.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().last())
    }

    pub fn signals(&self, name: &str) -> Option<u64> {
        u64::from_str_radix(self.field(name)?, 16).ok()
    }

    /// The thread's number in its own namespace.
    pub fn number(&self) -> Option<usize> {
        self.field("NSpid:").or(self.field("Pid:"))?.parse().ok()
    }
}
