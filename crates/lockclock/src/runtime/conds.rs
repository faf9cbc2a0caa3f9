//! Whether a condition's signal must publish although its worker is in a section.
//!
//! A woken thread takes its mutex again. So if the signalling thread holds that one, its unlock passes everything on in time. Any other
//! section may last for ever. Waiters therefore leave their mutex's name in the variable.
//!
//! Why it is safe. The name is stored under that mutex, before the wait saves the section. So whoever has learnt that a thread waits finds it.

use super::{inspect, is_another_threads_turn, is_own, out_of_turn, welcome};
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Consistency;

fn signals_publish() -> bool {
    welcome().job.consistency == Consistency::Release
}

/// Notes that this thread is about to wait with `lock`, unless it does not hold that.
///
/// # Safety
/// `word` must be a word of the variable that has no other use.
pub unsafe fn note_wait(word: *mut u64, lock: LockId) {
    let LockId(Address(name)) = lock;
    // SAFETY: the caller's promise. Only holders of the waiters' mutex store there.
    unsafe {
        if signals_publish() && inspect(move |worker| worker.holds(lock)) && word.read() != name {
            word.write(name);
        }
    }
}

/// Has this thread `publish` before it signals, if it must. Outside sections the signal does that itself.
///
/// # Safety
/// As above.
pub unsafe fn before_signal(word: *const u64, publish: impl FnOnce()) {
    if !signals_publish() || inspect(|worker| worker.held().next().is_none()) {
        return;
    }
    // SAFETY: the caller's promise.
    let lock = LockId(Address(unsafe { word.read() }));
    if lock.0.0 == 0 || inspect(move |worker| worker.holds(lock)) && is_own(lock) {
    } else if is_another_threads_turn() {
        // That thread may be waiting for whoever is woken.
        out_of_turn::make(&Call::Publish);
    } else {
        publish();
    }
}
