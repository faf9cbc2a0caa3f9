//! Stops a job whose machines cannot agree on a file's length.
//!
//! With FUSE's `writeback_cache`, a kernel trusts its own length for as long as it has the inode. It would append over another machine's
//! bytes, and end a read before them. No call shows that option, so writers say how long they have left a file. Another program may have
//! changed that since, and so the job stops only if the server too contradicts the kernel.

use super::caches::Subject;
use super::messages::{Key, Message};
use super::post::send_to_manager;
use crate::base::file_systems::known_kind;
use crate::base::stop;
use crate::remote::parked;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl, fstat};
use rustix::io::{Errno, pread};
use std::os::fd::{AsRawFd, OwnedFd};

/// To be called by a writer that closes the file, or gives up its token.
pub fn report(key: Key, subject: Subject) {
    if known_kind(key.cache.device) == Some(libc::FUSE_SUPER_MAGIC)
        && !super::holder::IS_OVER.get()
        && let Ok(status) = subject.status()
    {
        send_to_manager(key, Message::Length(status.st_size as u64));
    }
}

/// To be called when a cache has been renewed, with the length that the last writer has reported.
pub fn check(subject: Subject, reported: u64) {
    let length = || subject.status().map_or(reported, |it| it.st_size as u64);
    let cached = length();
    let Some(Ok(file)) = (cached != reported).then(|| subject.open_again()) else { return };
    let is_wrong = has_other_length(&file, cached) == Ok(true);
    let name = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap_or_default();
    parked::close(file);
    if !is_wrong {
        return;
    }
    // Another program may be writing just now.
    subject.renew();
    if length() == cached {
        stop(format_args!(
            "uses {}, which another machine has left with {reported} bytes, but this one's file system keeps to {cached}; \
             mount it without FUSE's writeback_cache, or give each thread a file of its own",
            name.display()
        ));
    }
}

/// Asks the server, by reading across the end. The kernel passes on no read of what it takes for empty, but shows the server's blocks.
fn has_other_length(file: &OwnedFd, length: u64) -> Result<bool, Errno> {
    let Some(last) = length.checked_sub(1) else { return Ok(fstat(file)?.st_blocks > 0) };
    let flags = fcntl_getfl(file)?;
    fcntl_setfl(file, flags | OFlags::DIRECT)?;
    let count = pread(file, &mut [0; 2], last);
    fcntl_setfl(file, flags)?;
    Ok(count? != 1)
}
