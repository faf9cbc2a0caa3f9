//! Keeps a lock for a little while after an instruction, in two cases, and for a [run](super::runs).
//!
//! After a compare-and-swap has failed, another nearly always follows. Without the lock, each success would make all
//! the other threads fail again, and a reduction would take a time that grows with the square of their number.
//!
//! A spin lock that has been taken is often given back by a plain store, and a slot of a queue that has been claimed is
//! marked as full by one. The next thread could be shown that store ahead of the writes that it stands for. Under a lock
//! that the next thread takes too, they all arrive together, as a section.
//!
//! Nobody waits long for a thread that does neither. The lock goes at its next atomic instruction, call or system call,
//! before it waits for bytes that another holds back, or else after a tick or two of its timer.

use super::execute::Effect;
use super::{is_worker, may_save, runs};
use crate::base::context::{Flag, Solo};
use crate::heap;
use crate::synchronisation::insist;
use lockclock::runtime;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;

/// The first tick may come at once, so it takes two to be sure of a whole period.
const TICKS: u32 = 2;

struct Kept {
    lock: LockId,
    effect: Effect,
    ticks: u32,
}

static KEPT: Solo<Option<Kept>> = Solo::new();
/// False only if nothing is kept. Every call and system call asks.
static MAY_HAVE_ONE: Flag = Flag::new();

/// Whether a lock can be kept now. A handler may return into a wait, and giving the lock up will save all that is written
/// meanwhile.
pub fn is_possible() -> bool {
    !runtime::in_handler() && may_save()
}

/// Keeps a lock that is held, after an instruction with this effect.
pub fn keep(lock: LockId, effect: Effect) {
    KEPT.with(|kept| *kept = Some(Kept { lock, effect, ticks: 0 }));
    MAY_HAVE_ONE.set(true);
    runtime::before_waiting(|must_wait| {
        if MAY_HAVE_ONE.get() && is_worker() && must_wait() {
            give_up_quietly();
        }
    });
}

/// What this lock was kept after, if it was and `is_wanted`. If so, it is now the caller's.
pub fn take(lock: LockId, is_wanted: impl FnOnce(Effect) -> bool) -> Option<Effect> {
    take_if(|kept| kept.lock == lock && is_wanted(kept.effect)).map(|kept| kept.effect)
}

/// Gives up the lock that is kept, if there is one, as the program's own unlock would. Even before a barrier that is
/// published at once, since another member may be polling for it.
pub fn give_up() {
    runs::end_gap();
    give_up_if(|_| true, insist);
}

/// The same for a thread that may be in the middle of using a stream, which must then not be flushed.
pub fn give_up_quietly() {
    runs::end_gap();
    give_up_if(|_| true, call_quietly);
}

/// To be told of each tick of the thread's timer.
pub fn tick() {
    let is_due = |kept: &mut Kept| {
        kept.ticks += 1;
        kept.ticks >= TICKS
    };
    give_up_if(is_due, call_quietly);
}

fn call_quietly(call: Call) {
    heap::before(&call);
    runtime::call(call).expect("a kept lock is held, and a publication is never refused");
}

fn give_up_if(is_due: impl FnOnce(&mut Kept) -> bool, make: impl Fn(Call)) {
    if MAY_HAVE_ONE.get() && is_worker() {
        runtime::holding_handlers(|| {
            if let Some(Kept { lock, .. }) = take_if(is_due)
                && !runs::end_if_unordered()
            {
                make(Call::UnlockOwn(lock));
                make(Call::Publish);
            }
        });
    }
}

fn take_if(is_wanted: impl FnOnce(&mut Kept) -> bool) -> Option<Kept> {
    let kept = KEPT.with(|kept| kept.take_if(is_wanted))?;
    MAY_HAVE_ONE.set(false);
    Some(kept)
}
