//! Pipes of which the process has both ends, as one by which a pool of threads or a signal's handler wakes a loop.
//!
//! Why it is safe. No other program has such a pipe, since a running child puts checkpoints off, and one that the command was given is
//! left out. No call is under way on it while the job stands still. So its bytes, its size and its ends' flags are all its state.

use crate::base::system_call::borrow;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::{Errno, ioctl_fionread, read, write};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, pipe_with, tee};
use std::os::fd::{OwnedFd, RawFd};

/// One of those.
pub struct Pipe {
    /// The numbers of the end for reading and of that for writing, and the flags of each.
    pub ends: [RawFd; 2],
    flags: [OFlags; 2],
    size: usize,
    bytes: Vec<u8>,
}

impl Pipe {
    /// For all the open files that the process has on one pipe, each by its lowest number. Nothing unless those are its two ends.
    pub fn capture(files: &[RawFd]) -> Option<Self> {
        let mut ends: [RawFd; 2] = files.try_into().ok()?;
        ends.sort_by_key(|&it| fcntl_getfl(borrow(it)).is_ok_and(|it| it.contains(OFlags::WRONLY)));
        let flags = [fcntl_getfl(borrow(ends[0])).ok()?, fcntl_getfl(borrow(ends[1])).ok()?];
        // Packets have borders that a copy would lack, and a signal needs an owner.
        if flags.map(|it| it & (OFlags::RWMODE | OFlags::DIRECT | OFlags::ASYNC))
            != [OFlags::RDONLY, OFlags::WRONLY]
        {
            return None;
        }
        let (reader, size) = (borrow(ends[0]), fcntl_getpipe_size(borrow(ends[0])).ok()?);
        let mut bytes = vec![0; ioctl_fionread(reader).ok()? as usize];
        if !bytes.is_empty() {
            let [from, to] = new_pipe(size).ok()?;
            let count = tee(reader, to, bytes.len(), SpliceFlags::NONBLOCK).ok()?;
            (count == bytes.len() && count <= size && read(from, &mut bytes) == Ok(count)).then_some(())?;
        }
        Some(Self { ends, flags, size, bytes })
    }

    /// Gives the two ends of a new one.
    pub fn restore(&self) -> Result<[OwnedFd; 2], Errno> {
        let ends = new_pipe(self.size)?;
        if write(&ends[1], &self.bytes)? < self.bytes.len() {
            return Err(Errno::NOSPC);
        }
        ends.iter().zip(self.flags).try_for_each(|(end, flags)| fcntl_setfl(end, flags))?;
        Ok(ends)
    }
}

fn new_pipe(size: usize) -> Result<[OwnedFd; 2], Errno> {
    let (reader, writer) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
    if fcntl_getpipe_size(&writer)? != size {
        fcntl_setpipe_size(&writer, size)?;
    }
    Ok([reader, writer])
}
