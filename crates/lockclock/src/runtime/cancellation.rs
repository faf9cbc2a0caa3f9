//! Makes a rank's waits in a region cancellation points. libc must not act within one, where the mutex is not held.
//!
//! Why none is missed. A thread is listed before it asks libc whether it is cancelled, and libc is told before the list is.

use super::census;
use super::inside::privately;
use super::state::runtime;
use libc::{c_int, pthread_t};
use std::collections::BTreeMap;
use std::sync::Mutex;

const ENABLED: c_int = 0;
const DISABLED: c_int = 1;

/// The threads in such waits, and whether each has been cancelled since it began.
static WAITING: Mutex<BTreeMap<pthread_t, bool>> = Mutex::new(BTreeMap::new());

unsafe extern "C" {
    safe fn pthread_self() -> pthread_t;
    safe fn pthread_setcancelstate(state: c_int, old: &mut c_int) -> c_int;
    fn pthread_testcancel();
}

fn waiting<T>(work: impl FnOnce(&mut BTreeMap<pthread_t, bool>) -> T) -> T {
    privately(|| work(&mut WAITING.lock().expect("never poisoned")))
}

/// Runs `work` where libc acts on no cancellation, and tells it whether libc otherwise would.
pub fn put_off<T>(work: impl FnOnce(bool) -> T) -> T {
    let mut state = DISABLED;
    pthread_setcancelstate(DISABLED, &mut state);
    let result = work(state == ENABLED);
    pthread_setcancelstate(state, &mut 0);
    result
}

/// Runs `wait`, which gives 0 or an error. A cancellation ends it as a deadline would, and is acted on unless it has succeeded.
///
/// # Safety
/// The thread may be unwound from here, so no frame of Rust's above may have anything to drop.
pub unsafe fn point(wait: impl FnOnce() -> c_int + Copy) -> c_int {
    if !census::may_be_several() || !put_off(|is_enabled| is_enabled) {
        return wait();
    }
    waiting(|it| it.insert(pthread_self(), false));
    // SAFETY: the caller's promise.
    unsafe { pthread_testcancel() };
    let error = put_off(|_| wait());
    if waiting(|it| it.remove(&pthread_self())) == Some(true) && error != 0 {
        // SAFETY: as above.
        unsafe { pthread_testcancel() };
    }
    error
}

/// To be told when libc has been asked to cancel a thread.
pub fn note(thread: pthread_t) {
    if super::state::joined()
        && waiting(|it| it.get_mut(&thread).map(|is_cancelled| *is_cancelled = true)).is_some()
    {
        runtime().news().wake();
    }
}

/// Whether the calling thread's wait is to end.
pub(super) fn is_wanted() -> bool {
    waiting(|it| it.get(&pthread_self()) == Some(&true))
}
