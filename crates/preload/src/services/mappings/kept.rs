//! The descriptors by which this process writes [windows](super::windows) back. They follow a file through `rename` and `unlink`.
//!
//! Nothing here touches shared memory, so a deputy can do all of it for another worker.

use super::access::Stores;
use super::scratch;
use super::views::Real;
use crate::base::context::{ProcessWide, me};
use crate::remote::coherence::{self, Want};
use crate::remote::identity::Identity;
use crate::remote::opened::Holder;
use crate::remote::parked;
use lockclock::runtime;
use lockclock_sys::descriptor::FIRST_PRIVATE;
use rustix::fs::{Mode, OFlags, SealFlags, fcntl_get_seals};
use rustix::io::{Errno, fcntl_dupfd_cloexec};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

struct Kept {
    file: OwnedFd,
    /// Whether this process must stay for other workers to use it.
    is_lent: bool,
    /// For a `memfd` that can be sealed: all of the window, and its offset. After `F_SEAL_FUTURE_WRITE` nothing else can store to it.
    mapping: Option<(Real, u64)>,
}

/// By the start of the window.
static KEPT: ProcessWide<BTreeMap<usize, Kept>> = ProcessWide::new(BTreeMap::new());

#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Manner {
    /// A duplicate, which like a mapping keeps the program's `flock` after that has closed its own.
    First,
    /// The same, for a worker that may not open the file itself.
    Lent,
    /// The window may outlast this thread's mapping, so this one must keep no `flock`.
    Further,
}

/// Another descriptor of a file, which shares nothing with this one.
pub fn open_again(file: BorrowedFd, access: OFlags) -> Result<OwnedFd, Errno> {
    let link = format!("/proc/self/fd/{}", file.as_raw_fd());
    let open = move || rustix::fs::open(link, access | OFlags::CLOEXEC, Mode::empty());
    parked::take(Identity::of(file)?, access).map_or_else(|| runtime::on_private_stack(open), Ok)
}

/// A descriptor of the runtime's for the same open file.
pub fn duplicate(file: BorrowedFd) -> Result<OwnedFd, Errno> {
    let copy = || fcntl_dupfd_cloexec(file, FIRST_PRIVATE).or_else(|_| fcntl_dupfd_cloexec(file, 0));
    parked::take(Identity::of(file)?, OFlags::RDWR).map_or_else(copy, Ok)
}

fn unrelated(file: BorrowedFd) -> Result<OwnedFd, Errno> {
    open_again(file, OFlags::RDWR).and_then(|opened| (duplicate(opened.as_fd()), parked::close(opened)).0)
}

/// Keeps a descriptor for a window, which begins at this offset. Gives its number.
pub fn keep(file: BorrowedFd, (window, offset, manner): (Range<usize>, u64, Manner)) -> Result<RawFd, Errno> {
    if let Some(number) = number_of(window.start) {
        return Ok(number);
    }
    let can_be_sealed = fcntl_get_seals(file).is_ok_and(|seals| !seals.contains(SealFlags::SEAL));
    let map = || {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks a free address.
        let start =
            unsafe { mmap(std::ptr::null_mut(), window.len(), access, MapFlags::SHARED, file, offset) };
        start.ok().map(|start| (Real(start.addr()..start.expose_provenance() + window.len()), offset))
    };
    let mapping = (can_be_sealed && manner != Manner::Further).then(map).flatten();
    let own = (manner == Manner::Further).then(|| unrelated(file).ok()).flatten();
    let kept =
        Kept { file: own.map_or_else(|| duplicate(file), Ok)?, is_lent: manner == Manner::Lent, mapping };
    let number = kept.file.as_raw_fd();
    // Another machine must not remove the file from under this descriptor.
    coherence::using(kept.file.as_fd(), Want::Read, || ());
    KEPT.with(move |all| all.insert(window.start, kept));
    Ok(number)
}

/// It is good for as long as the window is listed.
pub fn number_of(window: usize) -> Option<RawFd> {
    KEPT.with(move |all| all.get(&window).map(|kept| kept.file.as_raw_fd()))
}

pub fn windows() -> Vec<usize> {
    KEPT.with(|all| all.keys().copied().collect())
}

pub fn close(window: usize) {
    KEPT.with(move |all| all.remove(&window)).into_iter().for_each(|kept| parked::close(kept.file));
}

/// Has the descriptor keep no `flock` of the program's, where that drops no record lock.
pub fn free_flock(window: usize) {
    KEPT.with(move |all| {
        let Some(kept) = all.get_mut(&window).filter(|it| parked::keeps_only_own_lock(&it.file)) else {
            return;
        };
        if let Ok(other) = open_again(kept.file.as_fd(), OFlags::RDWR) {
            rustix::io::dup3(other, &mut kept.file, rustix::io::DupFlags::CLOEXEC).expect("both are open");
        }
    });
}

/// Whether its file has neither a name nor any other user.
pub fn is_last_use(window: usize) -> bool {
    KEPT.with(move |all| all.get_mut(&window).is_some_and(|kept| scratch::is_last_use(&mut kept.file)))
}

/// Has this process stay until the window is released.
pub fn lend(window: usize) -> Option<Holder> {
    KEPT.with(move |all| {
        let kept = all.get_mut(&window)?;
        kept.is_lent = true;
        Some(Holder {
            worker: me(),
            descriptor: kept.file.as_raw_fd(),
            identity: Identity::of(kept.file.as_fd()).ok()?,
        })
    })
}

pub fn are_any_lent() -> bool {
    KEPT.with(|all| all.values().any(|kept| kept.is_lent))
}

/// Makes stores, which lie within the file, to a `memfd` that is sealed. False if this process cannot.
pub fn store_to_sealed((window, pages): (usize, Vec<Stores>)) -> bool {
    KEPT.with(move |all| {
        let Some((Real(real), first)) = all.get(&window).and_then(|it| it.mapping.as_ref()) else {
            return false;
        };
        for (offset, stores) in pages {
            for (at, byte) in stores {
                // SAFETY: it is within a page of the window.
                unsafe {
                    ((real.start + (offset - first) as usize) as *mut u8).add(at.into()).write_volatile(byte)
                };
            }
        }
        true
    })
}

/// Gives up the means for that, since the kernel would refuse `F_SEAL_WRITE`.
pub fn allow_sealing(window: usize) {
    KEPT.with(move |all| all.get_mut(&window).map(|kept| kept.mapping = None));
}
