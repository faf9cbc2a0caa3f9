//! Limits that count the addresses which a worker reserves, though those take no memory. A thread reserves some 50 TB.

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous, munmap};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// With `ulimit`'s letters.
const LIMITS: [(Resource, char); 2] = [(Resource::As, 'v'), (Resource::Data, 'd')];
/// Somewhat more than a thread's process reserves, in pieces that fit between whatever is loaded.
const PIECES: usize = 56;
const PIECE_BYTES: usize = 1 << 40;

/// Raises this process's soft limits to the hard ones.
pub fn lift_limits() {
    for (resource, _) in LIMITS {
        let maximum = getrlimit(resource).maximum;
        _ = setrlimit(resource, Rlimit { current: maximum, maximum });
    }
}

/// Whether this process could reserve as much as a thread's does.
pub fn has_room_for_thread() -> bool {
    let (access, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
    // SAFETY: the kernel picks free addresses, and nothing uses them.
    unsafe {
        let reserve = |_| mmap_anonymous(std::ptr::null_mut(), PIECE_BYTES, access, flags).ok();
        let pieces = Vec::from_iter((0..PIECES).map_while(reserve));
        pieces.iter().for_each(|&piece| _ = munmap(piece, PIECE_BYTES));
        pieces.len() == PIECES
    }
}

/// What keeps addresses from being reserved, and the remedy, as the end of a sentence. It is empty if nothing does.
pub fn obstacle() -> String {
    let is_strict = || std::fs::read("/proc/sys/vm/overcommit_memory").is_ok_and(|mode| mode == b"2\n");
    match LIMITS.into_iter().find(|&(resource, _)| getrlimit(resource).current.is_some()) {
        Some((_, letter)) => format!(
            "; `ulimit -{letter}` counts addresses that are only reserved, so lift it, or have the scheduler limit resident memory instead"
        ),
        None if is_strict() => {
            "; reserved addresses count as memory here, so ask for vm.overcommit_memory=0".into()
        }
        None => String::new(),
    }
}
