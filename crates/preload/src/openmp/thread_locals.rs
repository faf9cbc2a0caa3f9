//! `copyin` and `copyprivate` of `threadprivate` data, which have the team read the leader's own copy.
//!
//! That lies in the leader's process alone, and the compiler does not say when it is needed. But it always puts a
//! barrier after the copying, where the leader waits without changing anything. So a member that faults on the
//! leader's data goes to that barrier early, and asks. The leader passes a copy round, and the member maps it at
//! the same address until it comes to the barrier in earnest.

use super::team::Team;
use super::{allocate, with_task};
use crate::base::context::Solo;
use libc::c_void;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};
use std::ptr::null_mut;

/// The pages that hold one thread's thread-local data.
#[derive(Clone, Copy, Default)]
pub struct ThreadLocals {
    start: usize,
    bytes: usize,
}

/// Where in the shared heap this thread puts a copy of its own, once it has been asked.
static COPY: Solo<*mut c_void> = Solo::new(null_mut());
static BORROWED: Solo<Option<ThreadLocals>> = Solo::new(None);

pub fn own() -> ThreadLocals {
    let pages = crate::base::stack::thread_local_pages();
    ThreadLocals { start: pages.start, bytes: pages.len() }
}

/// Every member calls this once one has asked. It gives a copy of the leader's data.
pub fn pass_round(team: Team) -> *mut c_void {
    team.broadcast(|| {
        let ThreadLocals { start, bytes } = own();
        let kept = Some(COPY.with(|copy| *copy)).filter(|copy| !copy.is_null());
        let copy = kept.unwrap_or_else(|| allocate(bytes, align_of::<u128>()));
        COPY.with(|kept| *kept = copy);
        // SAFETY: both are that long, and nobody reads the last copy once all have met again.
        unsafe { copy.copy_from_nonoverlapping(start as _, bytes) };
        copy
    })
}

/// Serves a fault at `address`, if it is the first on the leader's thread-local data. A store faults again.
pub fn borrow_leaders(address: usize) -> bool {
    let (team, leaders) = with_task(|task| (task.team, task.lineage.thread_locals));
    let ThreadLocals { start, bytes } = leaders;
    if team.is_leader() || !(start..start + bytes).contains(&address) {
        return false;
    }
    let flags = MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE;
    // SAFETY: with this flag the kernel replaces nothing, and the copy is as long as the new mapping.
    unsafe {
        let Ok(place) = mmap_anonymous(start as _, bytes, ProtFlags::READ | ProtFlags::WRITE, flags) else {
            return false;
        };
        team.meet(true);
        place.copy_from_nonoverlapping(pass_round(team), bytes);
        mprotect(place, bytes, MprotectFlags::READ).expect("it has just been mapped");
    }
    BORROWED.with(|borrowed| *borrowed = Some(leaders));
    true
}

/// Drops what was borrowed, since the leader may change its data after a barrier.
pub fn give_back() {
    if let Some(ThreadLocals { start, bytes }) = BORROWED.with(Option::take) {
        // SAFETY: `borrow_leaders` mapped it, and another touch only faults again.
        unsafe { munmap(start as _, bytes) }.expect("it is a mapping of whole pages");
    }
}
