//! Counts libc's own locks that bear their holder's id, while they are held or waited for.
//!
//! A thread that is brought back from a checkpoint has another id, and libc would not let it unlock those. So no
//! checkpoint is taken meanwhile.

use libc::{c_int, pthread_mutex_t};
use std::cell::Cell;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

/// Where glibc keeps a mutex's type, and so where its static initialisers put it.
const KIND_OFFSET: usize = 16;
/// The bits of a mutex's kind that are all zero in one that does not look at its holder.
const PARTICULAR: c_int = 0x7F;

/// The most threads whose condition waits are known. The mutex of any other counts as held.
const MAX_WAITERS: usize = 1024;

static COUNT: AtomicIsize = AtomicIsize::new(0);
/// The counted mutexes that threads have given to a condition wait, which lets them go within libc. Free places hold 0.
static LENT: [AtomicUsize; MAX_WAITERS] = [const { AtomicUsize::new(0) }; MAX_WAITERS];

thread_local! {
    static OWN_PLACE: Cell<Option<&'static AtomicUsize>> = const { Cell::new(None) };
}

/// Whether a mutex bears its holder's id. A read-write lock always does, and a semaphore never.
///
/// # Safety
/// The pointer must be good for reads.
pub(crate) unsafe fn knows_holder(mutex: *mut pthread_mutex_t) -> bool {
    // SAFETY: the caller's promise.
    unsafe { kind_of(mutex).read() & PARTICULAR != 0 }
}

pub(crate) fn kind_of(mutex: *mut pthread_mutex_t) -> *mut c_int {
    mutex.wrapping_byte_add(KIND_OFFSET).cast()
}

/// Every other thread must stand still.
pub(crate) fn is_any_held() -> bool {
    // SAFETY: a mutex outlives a wait that uses it, and its first word is 0 while it is free.
    let is_free = |mutex: usize| mutex != 0 && unsafe { (mutex as *const c_int).read_volatile() } == 0;
    COUNT.load(SeqCst) > LENT.iter().filter(|it| is_free(it.load(SeqCst))).count() as isize
}

/// Has libc wait on a private condition variable.
///
/// # Safety
/// The pointer must be good for reads until the wait is over.
pub(crate) unsafe fn waiting(mutex: *mut pthread_mutex_t, wait: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller's promise.
    if super::is_active() && unsafe { knows_holder(mutex) } {
        OWN_PLACE.set(LENT.iter().find(|it| it.compare_exchange(0, mutex as usize, SeqCst, SeqCst).is_ok()));
    }
    let error = wait();
    end_wait();
    error
}

fn end_wait() {
    OWN_PLACE.take().inspect(|place| place.store(0, SeqCst));
}

/// Has libc take a lock.
pub(crate) fn taking(knows_holder: bool, take: impl FnOnce() -> c_int) -> c_int {
    if !(super::is_active() && knows_holder) {
        return take();
    }
    COUNT.fetch_add(1, SeqCst);
    let error = take();
    COUNT.fetch_sub((error != 0 && error != libc::EOWNERDEAD).into(), SeqCst);
    error
}

/// Has libc unlock one.
pub(crate) fn leaving(knows_holder: bool, leave: impl FnOnce() -> c_int) -> c_int {
    // A thread that is cancelled in a wait comes here next.
    end_wait();
    let error = leave();
    if super::is_active() && knows_holder && error == 0 {
        COUNT.fetch_sub(1, SeqCst);
    }
    error
}
