//! A *spool* is a file in memory that stands in for the file which takes a job's output, where workers cannot write to that
//! themselves. It has that file's length and offset, but keeps only a few of its pieces.

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

/// How its name begins.
pub const NAME: &str = "spooled-output-";
/// The same for a plainer file, which stands in for one that takes the errors.
pub const ERRORS_NAME: &str = "spooled-errors-";
/// The size of a huge page, so that a freed piece is a hole whatever backs the file.
pub const PIECE_BYTES: u64 = 2 << 20;
/// The most that is kept for a program that seeks.
pub const MAX_KEPT_BYTES: u64 = 256 << 20;
/// The program waits while a spool holds more than this.
pub const MAX_BYTES: u64 = MAX_KEPT_BYTES + (64 << 20);

/// The name under which this process can open one of its files again.
pub fn path_of(file: BorrowedFd) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// Whether a descriptor leads to one.
pub fn is_spool(file: BorrowedFd) -> bool {
    has_name(file, NAME)
}

/// Whether it leads to one for errors.
pub fn is_for_errors(file: BorrowedFd) -> bool {
    has_name(file, ERRORS_NAME)
}

fn has_name(file: BorrowedFd, name: &str) -> bool {
    let is_so = |link: &[u8]| link.strip_prefix(b"/memfd:").is_some_and(|it| it.starts_with(name.as_bytes()));
    rustix::fs::readlink(path_of(file), Vec::new()).is_ok_and(|it| is_so(it.as_bytes()))
}

/// The parts of a file that are no holes. It moves the descriptor's offset.
pub fn extents(file: impl AsFd) -> Result<Vec<Range<u64>>, Errno> {
    let mut extents: Vec<Range<u64>> = Vec::new();
    loop {
        let start = seek(&file, SeekFrom::Data(extents.last().map_or(0, |it| it.end)));
        match start.and_then(|start| Ok(start..seek(&file, SeekFrom::Hole(start))?)) {
            Err(Errno::NXIO) => return Ok(extents),
            extent => extents.push(extent?),
        }
    }
}
