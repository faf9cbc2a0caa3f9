//! The file that takes a job's output, as a stand-in for it must look.

use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use std::io;

/// How the output's file is when a job begins.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub length: u64,
    /// It is only appended to, and perhaps by others too.
    pub is_log: bool,
}

impl Shape {
    /// That of a machine which does not run `main`, and so knows no offsets.
    pub const ELSEWHERE: Self = Self { length: 0, is_log: true };

    /// That of this process's standard output, if it is a file that is written at its end.
    pub fn own() -> Option<Self> {
        let length = std::fs::metadata("/proc/self/fd/1").ok().filter(|it| it.is_file())?.len();
        let is_log = rustix::fs::fcntl_getfl(io::stdout()).ok()?.contains(OFlags::APPEND);
        (is_log || rustix::fs::tell(io::stdout()).ok()? >= length).then_some(Self { length, is_log })
    }
}

/// Whether standard output and standard error are one terminal, pipe or file.
pub fn is_one_place() -> bool {
    let place = |stat: rustix::fs::Stat| (stat.st_dev, stat.st_ino);
    rustix::fs::fstat(io::stdout()).map(place) == rustix::fs::fstat(io::stderr()).map(place)
}
