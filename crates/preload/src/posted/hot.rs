//! The program's thread's posted updates, which its inner loops can reach in a nanosecond.

use lockclock::runtime;
use std::cell::UnsafeCell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The thread pointer of the program's thread, once that has used them, and while it is not doing so.
pub static OWNER: AtomicUsize = AtomicUsize::new(0);

/// Like a [`Solo`](crate::base::context::Solo), but there can be only one. The runtime's own handlers may use it only if they have
/// interrupted the program's code.
pub struct Hot<T> {
    state: UnsafeCell<Option<T>>,
    /// Is shown the state after each [`Self::with`].
    follow: fn(&mut T),
}

// SAFETY: only the program's thread uses the state.
unsafe impl<T> Sync for Hot<T> {}

impl<T: Default> Hot<T> {
    pub const fn new(follow: fn(&mut T)) -> Self {
        Self { state: UnsafeCell::new(None), follow }
    }

    /// For the program's thread. `work` must not use it again.
    pub fn with<R>(&self, work: impl FnOnce(&mut T) -> R) -> R {
        runtime::privately(|| {
            OWNER.store(0, Relaxed);
            // SAFETY: the program's handlers wait meanwhile.
            let state = unsafe { &mut *self.state.get() }.get_or_insert_default();
            let result = work(state);
            (self.follow)(state);
            OWNER.store(thread_pointer(), Relaxed);
            result
        })
    }

    /// For any thread, and gives `None` to all but the program's. `work` must not call the runtime, allocate or fault.
    #[inline(always)]
    pub fn briefly<R>(&self, work: impl FnOnce(&mut T) -> R) -> Option<R> {
        if OWNER.load(Relaxed) != thread_pointer() {
            return None;
        }
        let _brief = runtime::Brief::begin();
        // SAFETY: as above.
        let state = unsafe { &mut *self.state.get() }.as_mut()?;
        Some(work(state))
    }
}

#[inline(always)]
fn thread_pointer() -> usize {
    let pointer;
    // SAFETY: the ABI keeps it there.
    unsafe {
        std::arch::asm!("mov {}, fs:0", out(reg) pointer, options(nostack, readonly, pure, preserves_flags))
    };
    pointer
}
