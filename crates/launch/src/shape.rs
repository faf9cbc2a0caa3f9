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
    /// It is open for appending.
    pub appends: bool,
    /// Its offsets are not the file's, so nothing but appending can be passed on.
    pub is_elsewhere: bool,
    /// What it has of its last piece, if that is known. The program may overwrite it.
    pub tail: Option<ByteBuf>,
}

impl Shape {
    /// That of a machine which does not run `main`, and so knows no offsets. It is not empty, so that it shows being emptied.
    pub fn elsewhere() -> Self {
        const FILLER: &[u8] = b"\x01the output of other machines\n";
        Self {
            length: FILLER.len() as u64,
            appends: true,
            is_elsewhere: true,
            tail: Some(FILLER.to_vec().into()),
        }
    }

    /// That of this process's standard output, if it is a file that is written at its end.
    pub fn own() -> Option<Self> {
        let length = std::fs::metadata("/proc/self/fd/1").ok().filter(|it| it.is_file())?.len();
        let appends = rustix::fs::fcntl_getfl(io::stdout()).ok()?.contains(OFlags::APPEND);
        let read_tail = || {
            let mut tail = vec![0; (length % PIECE_BYTES) as usize];
            if !tail.is_empty() {
                let start = length - tail.len() as u64;
                File::open("/proc/self/fd/1").ok()?.read_exact_at(&mut tail, start).ok()?;
            }
            Some(tail.into())
        };
        let is_at_end = appends || rustix::fs::tell(io::stdout()).ok()? >= length;
        is_at_end.then(|| Self { length, appends, is_elsewhere: false, tail: read_tail() })
    }
}

/// Whether standard output and standard error are one terminal, pipe or file.
pub fn is_one_place() -> bool {
    let place = |stat: rustix::fs::Stat| (stat.st_dev, stat.st_ino);
    rustix::fs::fstat(io::stdout()).map(place) == rustix::fs::fstat(io::stderr()).map(place)
}
