//! Pipes by which a program's threads wake each other, as Python's `ThreadPool` has one. A copy of the process makes them anew.
//!
//! Such a pipe is empty, and this process has one descriptor for each end. Both close on `exec`, so no child has inherited either.

use crate::base::system_call::borrow;
use crate::restart::inherited::identity;
use rustix::fs::{OFlags, Stat, fcntl_getfl, fcntl_setfl};
use rustix::io::{FdFlags, fcntl_getfd, ioctl_fionread};
use rustix::pipe::{PipeFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with};
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};

pub struct PipeEnd {
    inode: u64,
    flags: OFlags,
    capacity: usize,
}

/// The ends that have been made along with their others, by their old pipes' inodes.
pub type SpareEnds = BTreeMap<u64, OwnedFd>;

impl PipeEnd {
    /// Nothing, unless the unnamed pipe with this `status` is one, among all the process's `files`.
    pub fn capture(number: RawFd, status: &Stat, files: &[(RawFd, Stat)]) -> Option<Self> {
        let ends = files.iter().filter(|it| identity(&it.1) == identity(status)).map(|it| borrow(it.0));
        let [one, other] = Vec::from_iter(ends)[..] else { return None };
        let access = |end| fcntl_getfl(end).ok().map(|it| it & OFlags::ACCMODE);
        let is_own = access(one)? ^ access(other)? == OFlags::WRONLY
            && [one, other].iter().all(|end| fcntl_getfd(end) == Ok(FdFlags::CLOEXEC));
        let (flags, capacity) = (fcntl_getfl(borrow(number)).ok()?, fcntl_getpipe_size(one).ok()?);
        (is_own && ioctl_fionread(one) == Ok(0)).then_some(Self { inode: status.st_ino, flags, capacity })
    }

    /// `aside` copies a descriptor to a number that the program does not need.
    pub fn restore(
        &self,
        spare: &mut SpareEnds,
        aside: impl Fn(BorrowedFd) -> rustix::io::Result<OwnedFd>,
    ) -> io::Result<OwnedFd> {
        let end = match spare.remove(&self.inode) {
            Some(end) => end,
            None => {
                let (reader, writer) = pipe_with(PipeFlags::CLOEXEC)?;
                if fcntl_getpipe_size(&reader)? != self.capacity {
                    fcntl_setpipe_size(&reader, self.capacity)?;
                }
                let (end, other) =
                    if self.flags.contains(OFlags::WRONLY) { (writer, reader) } else { (reader, writer) };
                spare.insert(self.inode, aside(other.as_fd())?);
                aside(end.as_fd())?
            }
        };
        fcntl_setfl(&end, self.flags)?;
        Ok(end)
    }
}
