//! Which bytes of which open file a system call reads, and which it changes.

use super::system_call::SystemCall;
use super::system_calls::{Deed, deeds};
use libc::*;
use std::ffi::CStr;

/// Some bytes of an open file.
#[derive(Clone, Copy)]
pub struct Span {
    pub descriptor: c_int,
    /// `None` for the descriptor's own.
    pub offset: Option<u64>,
    /// The most that there are, or [`TO_END`].
    pub length: u64,
}

pub const TO_END: u64 = u64::MAX;
/// The commands by which `fcntl` takes or gives up a lock.
const LOCKING: [c_int; 4] = [F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW];

fn span(descriptor: usize, offset: Option<u64>, length: u64) -> Option<Span> {
    Some(Span { descriptor: descriptor as c_int, offset, length })
}

impl SystemCall {
    pub fn deed(self) -> Deed {
        let [first, second, ..] = self.arguments.map(|argument| argument as c_int);
        match deeds::of(self.number) {
            Deed::Lock if self.number == SYS_fcntl && !LOCKING.contains(&second) => Deed::Nothing,
            Deed::Close(1) if first == second => Deed::Nothing,
            deed => deed,
        }
    }

    /// The flags with which it opens a file by name.
    pub fn open_flags(self) -> Option<c_int> {
        match self.number {
            SYS_open => Some(self.arguments[1] as c_int),
            SYS_openat => Some(self.arguments[2] as c_int),
            SYS_openat2 => self.words(2).map(|[flags]| flags as c_int),
            SYS_creat => Some(O_WRONLY | O_CREAT | O_TRUNC),
            _ => None,
        }
    }

    /// What it reads, looks at, dates or puts on the disk.
    pub fn source(self) -> Option<Span> {
        let [a, b, c, d, e, _] = self.arguments;
        match self.number {
            SYS_read | SYS_readv | SYS_pread64 | SYS_preadv | SYS_preadv2 => self.transferred(),
            SYS_sendfile => span(b, self.offset_at(2), d as u64),
            SYS_copy_file_range | SYS_splice => span(a, self.offset_at(1), e as u64),
            SYS_fsync | SYS_fdatasync => span(a, Some(0), TO_END),
            SYS_lseek if [SEEK_DATA, SEEK_HOLE].contains(&(c as c_int)) => span(a, Some(b as u64), TO_END),
            SYS_utimensat | SYS_futimesat if b == 0 => span(a, Some(0), TO_END),
            _ => None,
        }
    }

    /// What it changes.
    pub fn target(self) -> Option<Span> {
        let [a, b, c, d, e, _] = self.arguments;
        match self.number {
            SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 => self.transferred(),
            SYS_sendfile => span(a, None, d as u64),
            SYS_copy_file_range | SYS_splice => span(c, self.offset_at(3), e as u64),
            SYS_ftruncate => span(a, Some(b as u64), TO_END),
            SYS_fallocate if b as c_int & !FALLOC_FL_KEEP_SIZE != 0 => span(a, Some(c as u64), TO_END),
            // It may make the file longer.
            SYS_fallocate => span(a, Some(0), 0),
            _ => None,
        }
    }

    /// The folder and the path of a file that it cuts short by name, and the length that it leaves.
    pub fn named_truncation(self) -> Option<(c_int, &'static CStr, u64)> {
        let [a, b, c, ..] = self.arguments;
        let truncates = |flags: usize| flags as c_int & O_TRUNC != 0;
        let (folder, path, length) = match self.number {
            SYS_truncate => (AT_FDCWD, a, b),
            SYS_creat => (AT_FDCWD, a, 0),
            SYS_open if truncates(b) => (AT_FDCWD, a, 0),
            SYS_openat if truncates(c) => (a as c_int, b, 0),
            _ => return None,
        };
        // SAFETY: the call's pointers are null or good.
        (path != 0).then(|| (folder, unsafe { CStr::from_ptr(path as _) }, length as u64))
    }

    /// The folder and the path of a file that it dates by name.
    pub fn named_dating(self) -> Option<(c_int, &'static CStr)> {
        match self.number {
            SYS_utime | SYS_utimes => self.name_at(None, 0),
            SYS_utimensat | SYS_futimesat => self.name_at(Some(0), 1),
            _ => None,
        }
    }

    /// The folder and the path of the name that it gives to a file which had another.
    pub fn new_name(self) -> Option<(c_int, &'static CStr)> {
        match self.number {
            SYS_rename => self.name_at(None, 1),
            SYS_renameat | SYS_renameat2 => self.name_at(Some(2), 3),
            _ => None,
        }
    }

    /// The folder and the path of the name that it takes from whatever file has it now.
    pub fn lost_name(self) -> Option<(c_int, &'static CStr)> {
        match self.number {
            SYS_unlink => self.name_at(None, 0),
            SYS_unlinkat => self.name_at(Some(0), 1),
            _ => self.new_name(),
        }
    }

    /// The folder and the path of a file that it opens.
    pub fn opened_name(self) -> Option<(c_int, &'static CStr)> {
        match self.number {
            SYS_open | SYS_creat => self.name_at(None, 0),
            SYS_openat | SYS_openat2 => self.name_at(Some(0), 1),
            _ => None,
        }
    }

    /// The folder and the path that are its arguments at these indices.
    fn name_at(self, folder: Option<usize>, path: usize) -> Option<(c_int, &'static CStr)> {
        let (folder, path) =
            (folder.map_or(AT_FDCWD, |it| self.arguments[it] as c_int), self.arguments[path]);
        // SAFETY: the call's pointers are null or good.
        (path != 0).then(|| (folder, unsafe { CStr::from_ptr(path as _) }))
    }

    fn offset_at(self, index: usize) -> Option<u64> {
        self.words(index).map(|[offset]| offset)
    }

    fn transferred(self) -> Option<Span> {
        let [descriptor, _, _, offset, ..] = self.arguments;
        let is_positioned =
            ![SYS_read, SYS_readv, SYS_write, SYS_writev].contains(&self.number) && offset as i64 >= 0;
        let length: usize = self.places(1).map(|place| place.len()).sum();
        span(descriptor, if is_positioned { Some(offset as u64) } else { None }, length as u64)
    }
}
