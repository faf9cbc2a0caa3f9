//! What `main`'s [spool](lockclock_sys::spool) holds at a checkpoint. A copy of the process is given an empty one.

use crate::remote::parked;
use lockclock_sys::spool::{extents, is_spool, path_of};
use rustix::fs::{Mode, OFlags, SeekFrom, fcntl_getfl, fcntl_setfl, fstat, ftruncate, seek, tell};
use rustix::io::{Errno, pread, pwrite};
use std::os::fd::{BorrowedFd, OwnedFd};

pub struct Spooled {
    flags: OFlags,
    length: u64,
    offset: u64,
    /// What has not been freed, with its offsets.
    parts: Vec<(u64, Vec<u8>)>,
}

impl Spooled {
    pub fn capture(spool: BorrowedFd) -> Result<Self, Errno> {
        let (flags, mut parts) = (fcntl_getfl(spool)?, Vec::new());
        let reader = rustix::fs::open(path_of(spool), OFlags::CLOEXEC, Mode::empty())?;
        let mut read = Vec::new();
        // A piece that is freed meanwhile reads as zeroes, which must not be taken for what it had held.
        while let now = extents(&reader)?
            && now != read
        {
            parts.clear();
            for extent in &now {
                let mut bytes = vec![0; (extent.end - extent.start) as usize];
                pread(&reader, &mut bytes[..], extent.start)?;
                parts.push((extent.start, bytes));
            }
            read = now;
        }
        parked::close(reader);
        Ok(Self { flags, length: fstat(spool)?.st_size as u64, offset: tell(spool)?, parts })
    }

    /// A job that resumes may have another kind of output, which is left as it is.
    pub fn restore(&self, output: BorrowedFd) -> Result<(), Errno> {
        if !is_spool(output) {
            return Ok(());
        }
        fcntl_setfl(output, OFlags::empty())?;
        ftruncate(output, self.length)?;
        for (offset, bytes) in &self.parts {
            (pwrite(output, bytes, *offset)? == bytes.len()).then_some(()).ok_or(Errno::NOSPC)?;
        }
        seek(output, SeekFrom::Start(self.offset))?;
        fcntl_setfl(output, self.flags)
    }
}

/// Opens the job's output by name, as the program had. Any other kind of output has no offsets, so a duplicate will do.
pub fn reopen(output: BorrowedFd, flags: OFlags, offset: u64) -> Result<OwnedFd, Errno> {
    if !is_spool(output) {
        return rustix::io::fcntl_dupfd_cloexec(output, 0);
    }
    let file = rustix::fs::open(path_of(output), flags | OFlags::CLOEXEC, Mode::empty())?;
    seek(&file, SeekFrom::Start(offset)).map(|_| file)
}
