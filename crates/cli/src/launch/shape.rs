//! The file that takes a job's output, as a stand-in for it must look.

use lockclock_sys::spool::PIECE_BYTES;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// How the output's file is when a job begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub length: u64,
    /// It is only appended to, and perhaps by others too.
    pub is_log: bool,
    /// It is that only until the program seeks.
    pub is_made_log: bool,
    /// What it has of its last piece, if that is known. The program may overwrite it.
    pub tail: Option<ByteBuf>,
}

impl Shape {
    /// That of a machine which does not run `main`, and so knows no offsets.
    pub const ELSEWHERE: Self = Self { length: 0, is_log: true, is_made_log: false, tail: None };

    /// That of this process's standard output, if it is a file that is written at its end.
    pub fn own() -> Option<Self> {
        let length = std::fs::metadata("/proc/self/fd/1").ok().filter(|it| it.is_file())?.len();
        let is_log = rustix::fs::fcntl_getfl(io::stdout()).ok()?.contains(OFlags::APPEND);
        (is_log || rustix::fs::tell(io::stdout()).ok()? >= length).then_some(Self {
            length,
            is_log,
            is_made_log: false,
            tail: None,
        })
    }

    /// The same with its tail, unless it is a log or cannot be read.
    pub fn own_with_tail() -> Option<Self> {
        let shape = Self::own()?;
        let read = || {
            let mut tail = vec![0; (shape.length % PIECE_BYTES) as usize];
            if !tail.is_empty() {
                let start = shape.length - tail.len() as u64;
                File::open("/proc/self/fd/1").ok()?.read_exact_at(&mut tail, start).ok()?;
            }
            Some(tail.into())
        };
        Some(Self { tail: if shape.is_log { None } else { read() }, ..shape })
    }
}

/// Whether standard output and standard error are one terminal, pipe or file.
pub fn is_one_place() -> bool {
    let place = |stat: rustix::fs::Stat| (stat.st_dev, stat.st_ino);
    rustix::fs::fstat(io::stdout()).map(place) == rustix::fs::fstat(io::stderr()).map(place)
}
