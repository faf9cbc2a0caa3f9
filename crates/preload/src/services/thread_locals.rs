//! OpenMP's `copyin` and `copyprivate` of `threadprivate` data, which have the team read the leader's own copy.
//!
//! That lies in the leader's process alone, and the compiler does not say when it is needed. So a member that faults on
//! it sends the leader an RPC, and maps what comes back at the same address, for reading.
//!
//! Why it is safe. The member drops that copy whenever it synchronises. A change that the leader makes in between
//! would race with the member's reads.

use crate::base::context::{Flag, Solo, me};
use crate::base::stack;
use crate::remote;
use lockclock::runtime;
use lockclock_protocol::WorkerId;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect, munmap};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The pages that hold one thread's thread-local data.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ThreadLocals {
    owner: u32,
    start: usize,
    bytes: usize,
}

static BORROWED: Solo<Option<ThreadLocals>> = Solo::new();
/// False only if nothing is borrowed. Every call asks.
static HAS_BORROWED: Flag = Flag::new();

pub fn own() -> ThreadLocals {
    let pages = stack::thread_local_pages();
    ThreadLocals { owner: me().0, start: pages.start, bytes: pages.len() }
}

fn copy(ThreadLocals { start, bytes, .. }: ThreadLocals) -> ByteBuf {
    // SAFETY: the pages are this process's, and stay for as long as it does.
    ByteBuf::from(unsafe { std::slice::from_raw_parts(start as *const u8, bytes) })
}

/// Serves a fault at `address`, if it is the first on the leader's thread-local data. A store faults again.
pub fn borrow(leaders: ThreadLocals, address: usize) -> bool {
    let ThreadLocals { owner, start, bytes } = leaders;
    if owner == me().0 || !(start..start + bytes).contains(&address) {
        return false;
    }
    runtime::privately(|| {
        let flags = MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE;
        // SAFETY: with this flag the kernel replaces nothing, and the copy is as long as the new mapping.
        unsafe {
            let Ok(place) = mmap_anonymous(start as _, bytes, ProtFlags::READ | ProtFlags::WRITE, flags)
            else {
                return false;
            };
            let copy = remote::ask(WorkerId(owner), copy, leaders).expect("a leader outlives its region");
            place.copy_from_nonoverlapping(copy.as_ptr().cast(), bytes);
            mprotect(place, bytes, MprotectFlags::READ).expect("it has just been mapped");
        }
        BORROWED.with(|borrowed| *borrowed = Some(leaders));
        HAS_BORROWED.set(true);
        true
    })
}

/// Drops what was borrowed, since the leader may have changed its data.
pub fn give_back() {
    if HAS_BORROWED.get() {
        BORROWED.with(|borrowed| {
            HAS_BORROWED.set(false);
            if let Some(ThreadLocals { start, bytes, .. }) = borrowed.take() {
                // SAFETY: `borrow` mapped it, and another touch only faults again.
                unsafe { munmap(start as _, bytes) }.expect("it is a mapping of whole pages");
            }
        });
    }
}
