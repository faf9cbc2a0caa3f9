//! The calls by which a child changes a file through a descriptor, and how long each can leave that.

use crate::files::sight;
use libc::*;
use lockclock_sys::watcher::{Call, Rule};
use std::os::fd::RawFd;
use std::path::PathBuf;

/// Each with the index of its descriptor.
const WRITES: [(i64, usize); 10] = [
    (SYS_write, 0),
    (SYS_writev, 0),
    (SYS_pwrite64, 0),
    (SYS_pwritev, 0),
    (SYS_pwritev2, 0),
    (SYS_ftruncate, 0),
    (SYS_fallocate, 0),
    (SYS_sendfile, 0),
    (SYS_splice, 2),
    (SYS_copy_file_range, 2),
];
const CLONINGS: [u32; 2] = [FICLONE as u32, FICLONERANGE as u32];

/// A change that none of these reports passes for another program's, and so can only stop a job.
pub fn rules() -> impl Iterator<Item = Rule> {
    let with = |all: Vec<c_int>, bit| Vec::from_iter(all.into_iter().flat_map(|it| [it, it | bit]));
    let sharings =
        [MAP_PRIVATE, MAP_FIXED, MAP_POPULATE, MAP_NORESERVE].into_iter().fold(vec![MAP_SHARED], with);
    let mappings = sharings.into_iter().map(|it| Rule::When(SYS_mmap, 3, it as u32));
    WRITES
        .map(|it| Rule::Always(it.0))
        .into_iter()
        .chain(CLONINGS.map(|it| Rule::When(SYS_ioctl, 1, it)))
        .chain(mappings)
}

/// The descriptor through which a call changes a file.
pub fn descriptor(call: &Call) -> Option<RawFd> {
    let index = match call.number? {
        libc::SYS_mmap => 4,
        libc::SYS_ioctl => 0,
        libc::SYS_utimensat if call.arguments[1] == 0 => 0,
        number => WRITES.iter().find(|it| it.0 == number)?.1,
    };
    Some(call.arguments[index] as RawFd)
}

/// Such a call.
pub struct Write {
    pub path: PathBuf,
    /// Whether it maps the file, which can then change without a call.
    pub maps: bool,
    /// Where it begins, unless it appends. And whether that is at the descriptor's offset.
    start: Option<(u64, bool)>,
    /// The most that it writes, if that is known.
    count: Option<u64>,
}

impl Write {
    /// None if the call is no such one, or its file `matters` not.
    pub fn by(call: &Call, matters: impl FnOnce(&PathBuf) -> bool) -> Option<Self> {
        let file = descriptor(call)?;
        let path = std::fs::read_link(format!("/proc/{}/fd/{file}", call.thread)).ok().filter(matters)?;
        let (offset, flags) = sight::offset_and_flags(call.thread, file)?;
        let [_, address, count, place, ..] = call.arguments;
        let (start, count) = match call.number? {
            libc::SYS_mmap if flags & O_ACCMODE != O_RDWR => return None,
            libc::SYS_mmap => ((0, false), Some(0)),
            libc::SYS_write => ((offset, true), Some(count)),
            libc::SYS_writev => ((offset, true), total(call, address, count)),
            libc::SYS_pwrite64 => ((place, false), Some(count)),
            _ => ((offset, true), None),
        };
        Some(Self {
            path,
            maps: call.number == Some(SYS_mmap),
            start: (flags & O_APPEND == 0).then_some(start),
            count,
        })
    }

    /// The greatest length of a file that has at most this `length` without it. Another call that `is_under_way` may move the offset.
    pub fn length_after(&self, length: u64, is_under_way: bool) -> Option<u64> {
        let start = self
            .start
            .map_or(length, |(start, moves)| if moves && is_under_way { start.max(length) } else { start });
        Some(start.checked_add(self.count?)?.max(length))
    }
}

/// The bytes in so many `iovec`s.
fn total(call: &Call, address: u64, count: u64) -> Option<u64> {
    let mut parts = vec![[[0; size_of::<u64>()]; 2]; count.min(UIO_MAXIOV as u64) as usize];
    call.read(address, parts.as_flattened_mut().as_flattened_mut()).ok()?;
    parts.iter().try_fold(0_u64, |sum, [_, length]| sum.checked_add(u64::from_ne_bytes(*length)))
}
