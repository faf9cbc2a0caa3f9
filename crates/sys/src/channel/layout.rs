//! What lies in the memory that a node and its workers share.

use super::Interrupt;
use super::ring::{OwnCacheLine, Ring};
use crate::futex::Event;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fstat, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, OwnedFd};
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

/// The most workers that one node has at a time. [`super::Switchboard::connect`] refuses another.
pub const MAX_LINES: usize = 16_384;

/// Each file is so much longer than what it holds. A program may carry an older runtime, which compares only that length.
/// It is to be raised with each release that changes what a worker and its node say, or a Rust rank and the library.
pub const VERSION: usize = 4;
/// The section of `liblockclock.so` that holds it.
pub const VERSION_SECTION: &str = ".lockclock_channel";

/// One worker's part.
#[repr(C)]
pub(super) struct Wires {
    /// Something came, or there is room again: for the thread that is in a call.
    pub news: Event,
    /// Something came that cannot wait for the next call.
    pub alarm: Event,
    pub interrupt: Interrupt,
    /// Not zero if the worker's latest call gives up at a deadline. It serves only to describe the worker.
    pub has_deadline: AtomicU32,
    /// Where in the program the latest call was made, if that is known. It too only describes.
    pub site: AtomicU32,
    /// The id of the process that has taken up the line.
    pub process: AtomicU32,
    /// Not zero from when that is about to end well, though it cannot leave the job, until its next call.
    pub is_parting: AtomicU32,
    /// The number of a [`super::Stores`].
    pub stores: AtomicU32,
    pub offer: crate::pinning::Offer,
    /// The [namespace](crate::process::namespace_of_ids) in which that id counts. It is stored last.
    pub namespace: AtomicU64,
    pub to_node: Ring,
    pub to_worker: Ring,
    /// The worker's marks. It is never touched unless the job is traced or profiled.
    pub marks: Ring,
}

/// The part that all of a node's workers share, so that the node need not look at idle lines.
#[repr(C)]
pub(super) struct Board {
    /// Not zero while the node may be asleep. Whoever clears it writes to the eventfd.
    pub asleep: AtomicU32,
    /// How the workers may wait: the number of a [`crate::spin::Manner`].
    pub manner: AtomicU32,
    /// The [`Corner`](crate::corner::Corner) in which they wait: its first core, and its end in the upper half.
    pub corner: AtomicU32,
    /// The same for the cores to which the node may [pin](crate::pinning) those that wait for a lock.
    pub turn_cores: AtomicU32,
    /// The number of a [`super::Wanted`].
    pub wanted_marks: AtomicU32,
    /// What the node has sent and received so far, if it wants marks.
    pub sent: AtomicU64,
    pub received: AtomicU64,
    /// A bit for each line that wants attention. It changes with every request, and waiting workers keep reading the rest.
    pub calling: OwnCacheLine<[AtomicU64; MAX_LINES / 64]>,
}

impl Board {
    /// Says that a line wants attention.
    pub fn call(&self, line: usize) {
        self.calling.0[line / 64].fetch_or(1 << (line % 64), SeqCst);
    }
}

/// A type that can lie in memory which another process writes.
///
/// # Safety
/// Every bit pattern must be valid, and every byte must be inside an atomic or an `UnsafeCell`, or padding.
pub(super) unsafe trait Plain: Sync {}
// SAFETY: events, interrupts and rings consist of atomics and a cell of bytes.
unsafe impl Plain for Wires {}
// SAFETY: only atomics.
unsafe impl Plain for Board {}

/// A mapped memory file that holds one `T`.
pub(super) struct Mapped<T: Plain>(NonNull<T>);

// SAFETY: it gives out only `&T`, and `T` is `Sync`.
unsafe impl<T: Plain> Send for Mapped<T> {}
// SAFETY: as above.
unsafe impl<T: Plain> Sync for Mapped<T> {}

impl<T: Plain> Mapped<T> {
    /// A zeroed `T`, and the descriptor by which another process maps it.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let file = memfd_create(c"lockclock", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, (size_of::<T>() + VERSION) as u64)?;
        // A worker that could shrink the file could kill its node with SIGBUS.
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::SEAL)?;
        Ok((Self::open(&file)?, file))
    }

    /// Fails if the file's maker has another [`VERSION`].
    pub fn check(file: impl AsFd) -> io::Result<()> {
        if fstat(file)?.st_size as usize != size_of::<T>() + VERSION {
            return Err(io::Error::other(
                "the node and the library come from different builds; build the program again",
            ));
        }
        Ok(())
    }

    pub fn open(file: impl AsFd) -> io::Result<Self> {
        Self::check(&file)?;
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks a free address, so nothing is replaced.
        let start = unsafe { mmap(null_mut(), size_of::<T>(), access, MapFlags::SHARED, file, 0) }?;
        Ok(Self(NonNull::new(start.cast()).expect("nothing is mapped at zero")))
    }
}

impl<T: Plain> Deref for Mapped<T> {
    type Target = T;
    fn deref(&self) -> &T {
        // SAFETY: mapped and page-aligned until the drop, and `Plain` allows whatever others write.
        unsafe { self.0.as_ref() }
    }
}

impl<T: Plain> Drop for Mapped<T> {
    fn drop(&mut self) {
        // SAFETY: this is our own mapping, and no borrow of it outlives `self`.
        unsafe { munmap(self.0.as_ptr().cast(), size_of::<T>()) }.expect("it was mapped");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_runtime_without_a_version_finds_another_length() {
        let (_, file) = Mapped::<Board>::create().unwrap();
        assert_ne!(fstat(&file).unwrap().st_size as usize, size_of::<Board>());
    }
}
