//! Which locks' sections may be posted: those of which no thread has ever begun one that is not additive.
//!
//! Why it is safe. Before a thread first takes a lock in earnest, it marks the name as *taken*. Whoever has heard that it is in that
//! section therefore finds the mark, and takes the lock too. Sections that were posted before then are applied under the lock.
//! A thread that is settling may be just too early for the mark. But it has marked the name as *posted*. Each of the two publishes its
//! mark, takes a lock and then looks for the other's, so one at least finds it. If the taker does, it waits for the lock of all atomics.

use super::{Commons, Thread, get, set};
use crate::LockId;
use crate::types::call::Call;
use lockclock_memory::Address;

/// Names share their marks, which only has more of them taken in earnest.
const MARKS: u64 = 127;
const MARK_BYTES: u64 = size_of::<u64>() as u64;

/// The marks, in shared memory that begins as zeroes at this address.
#[derive(Clone, Copy)]
pub struct Names(pub Address);

impl Names {
    /// How much that is.
    pub const BYTES: usize = (2 * MARKS * MARK_BYTES) as usize;

    fn mark(self, name: LockId, is_posted: bool) -> Address {
        Address(self.0.0 + (name.0.0 / MARK_BYTES % MARKS * 2 + u64::from(is_posted)) * MARK_BYTES)
    }

    /// Whether this lock's sections must take it.
    pub async fn is_taken(self, name: LockId, thread: &mut impl Thread) -> bool {
        get(thread, self.mark(name, false)).await != 0
    }

    pub(super) async fn mark_posted(self, name: LockId, thread: &mut impl Thread) {
        set(thread, self.mark(name, true), 1).await;
    }

    /// For a thread that is about to publish, and to take this lock for its first time.
    pub async fn before_first_section(self, name: LockId, thread: &mut impl Thread) {
        planted::bug!(TakenNameUnmarked => return);
        set(thread, self.mark(name, false), 1).await;
    }
}

impl Commons {
    /// For the same thread, once it has that lock.
    pub async fn begin_first_section(self, name: LockId, thread: &mut impl Thread) {
        planted::bug!(SectionBesideSettling => return);
        if get(thread, self.names.mark(name, true)).await != 0 {
            thread.call(Call::Lock(self.lock)).await;
            thread.call(Call::UnlockOwn(self.lock)).await;
        }
    }
}
