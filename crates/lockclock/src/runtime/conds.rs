//! Whether a condition's signal must publish although its worker is in a section.
//!
//! A woken thread takes its mutex again. So if the signalling thread holds that one, its unlock passes everything on in time. Any other
//! section may last for ever. Waiters therefore leave their mutex's name in the variable.
//!
//! Why it is safe. The name is stored under that mutex, before the wait saves the section. So whoever has learnt that a thread waits finds it.
//! A thread that finds no name may yet have a waiter, under a mutex that it has never held. So its signal counts only if the queue is empty.

use super::{inspect, is_another_threads_turn, is_own, out_of_turn, welcome};
use lockclock_memory::Address;
use lockclock_protocol::call::{Call, Outcome, Refusal};
use lockclock_protocol::job::Consistency;
use lockclock_protocol::{CondId, LockId};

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

/// Wakes one waiter or `all`, by way of `call`. It has this thread `publish` first, if it must. Outside sections the signal does that itself.
///
/// # Safety
/// As above.
pub unsafe fn signal(
    (cond, word): (CondId, *const u64),
    all: bool,
    publish: impl FnOnce(),
    call: impl Fn(Call) -> Outcome,
) -> Outcome {
    if signals_publish() && inspect(|worker| worker.held().next().is_some()) {
        // SAFETY: the caller's promise.
        let lock = LockId(Address(unsafe { word.read() }));
        if lock.0.0 == 0 {
            match call(Call::SignalNobody(cond)) {
                Err(Refusal::Busy) => {}
                outcome => return outcome,
            }
        }
        if inspect(move |worker| worker.holds(lock)) && is_own(lock) {
        } else if is_another_threads_turn() {
            // That thread may be waiting for whoever is woken.
            out_of_turn::make(&Call::Publish);
        } else {
            publish();
        }
    }
    call(Call::Signal { cond, all, publishes: true })
}
