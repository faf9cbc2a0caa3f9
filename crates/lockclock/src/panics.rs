//! Tells a panic that began within a section from one that was on its way already, as when a destructor takes a lock.
//!
//! The standard library says only whether there is any. So a hook counts them. `resume_unwind` calls none, so once a section has begun
//! during a panic, the library's calls of the unwinder count too. That needs the unwinder to be in a file of its own, as it usually is.

use crate::interpose::{Next, rebind};
use libc::{c_int, c_void};
use std::cell::Cell;
use std::sync::Once;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{panic, thread};

static HAS_HOOK: AtomicBool = AtomicBool::new(false);

thread_local! {
    static BEGUN: Cell<u64> = const { Cell::new(0) };
}

/// Lives in the hook, and so is dropped if the program replaces that.
struct Counter;

impl Counter {
    fn count(&self) {
        BEGUN.set(BEGUN.get() + 1);
    }
}

impl Drop for Counter {
    fn drop(&mut self) {
        HAS_HOOK.store(false, Relaxed);
    }
}

/// Puts that hook in front of the program's, unless it is there. That cannot be done during a panic.
pub(crate) fn count() {
    if cfg!(panic = "unwind")
        && !HAS_HOOK.load(Relaxed)
        && !thread::panicking()
        && !HAS_HOOK.swap(true, Relaxed)
    {
        let (counter, programs) = (Counter, panic::take_hook());
        panic::set_hook(Box::new(move |panic| {
            counter.count();
            programs(panic);
        }));
    }
}

fn count_unwindings() {
    type Raise = unsafe extern "C-unwind" fn(*mut c_void) -> c_int;
    static RAISE: Next = Next::new("_Unwind_RaiseException\0");
    static ONCE: Once = Once::new();
    unsafe extern "C-unwind" fn raise(exception: *mut c_void) -> c_int {
        BEGUN.set(BEGUN.get() + 1);
        // SAFETY: that is the unwinder's function, for which the argument was meant.
        unsafe { std::mem::transmute::<*mut c_void, Raise>(RAISE.address())(exception) }
    }
    let in_library = (panic::resume_unwind as *const ()).addr();
    ONCE.call_once(|| rebind::in_file_at(in_library, RAISE.name(), (raise as *const ()).addr()));
}

/// A moment in a thread's life. If it was panicking then, this has how many panics it had begun.
pub(crate) struct Moment(Option<u64>);

impl Moment {
    pub fn now() -> Self {
        count();
        Self(thread::panicking().then(|| {
            count_unwindings();
            BEGUN.get()
        }))
    }

    /// Whether the thread may be on the way of a panic that has begun since.
    pub fn is_before_panic(&self) -> bool {
        thread::panicking() && self.0 != Some(BEGUN.get())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    struct OnDrop<F: FnMut()>(F);

    impl<F: FnMut()> Drop for OnDrop<F> {
        fn drop(&mut self) {
            self.0();
        }
    }

    /// Whether a section counts as broken off at its end.
    fn is_broken_off(body: fn()) -> bool {
        let (moment, mut verdict) = (Moment::now(), false);
        _ = catch_unwind(AssertUnwindSafe(|| {
            let _guard = OnDrop(|| verdict = moment.is_before_panic());
            body();
        }));
        verdict
    }

    #[test]
    fn a_second_panic_that_a_destructor_catches_breaks_its_section_off() {
        let bodies: [fn(); 3] = [|| {}, || panic!("the second"), || panic::resume_unwind(Box::new(()))];
        let mut verdicts = bodies.map(is_broken_off).to_vec();
        _ = catch_unwind(AssertUnwindSafe(|| {
            let _destructor = OnDrop(|| verdicts.extend(bodies.map(is_broken_off)));
            panic!("the first");
        }));
        assert_eq!(verdicts, [false, true, true, false, true, true]);
    }
}
