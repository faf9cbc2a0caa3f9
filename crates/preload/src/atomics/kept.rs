//! Keeps a word's lock for a little while after a compare-and-swap that has failed, and for a [run](super::runs).
//!
//! Another compare-and-swap nearly always follows. Without the lock, each success would make all
//! the other threads fail again, and a reduction would take a time that grows with the square of their number.
//!
//! Nobody waits long for a thread that does something else. The lock goes at its next update, call or system call, when it polls with
//! atomic loads, before it waits for bytes that another holds back, or else after a tick or two of its timer.

use super::{is_in_discardable_section, is_worker, runs};
use crate::base::context::{Flag, Solo};
use crate::heap;
use crate::synchronisation::insist;
use lockclock::runtime;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;

/// The first tick may come at once, so it takes two to be sure of a whole period.
const TICKS: u32 = 2;

/// More atomic loads than a thread makes between two updates, unless it is waiting for another.
const LOADS: u32 = 64;

/// What an update did, as far as that tells what its thread will do next.
#[derive(Clone, Copy, PartialEq)]
pub enum Effect {
    /// It was a compare-and-swap, and found another value.
    Failed,
    /// It left the word as it was, as a try of a spin lock that is taken does.
    Unchanged,
    Changed,
}

struct Kept {
    lock: LockId,
    effect: Effect,
    ticks: u32,
    loads: u32,
}

static KEPT: Solo<Option<Kept>> = Solo::new();
/// False only if nothing is kept. Every call and system call asks.
static MAY_HAVE_ONE: Flag = Flag::new();

/// Whether a lock can be kept now. A handler may return into a wait, and giving the lock up will save all that is written
/// meanwhile.
pub fn is_possible() -> bool {
    !runtime::in_handler() && !is_in_discardable_section()
}

/// Keeps a lock that is held, after an instruction with this effect.
pub fn keep(lock: LockId, effect: Effect) {
    KEPT.with(|kept| *kept = Some(Kept { lock, effect, ticks: 0, loads: 0 }));
    MAY_HAVE_ONE.set(true);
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

/// Whether the program's thread may be keeping one.
pub fn has_one() -> bool {
    MAY_HAVE_ONE.get()
}

/// To be told of each atomic load.
#[inline]
pub fn note_load() {
    #[cold]
    fn count() {
        let is_due = |kept: &mut Kept| {
            kept.loads += 1;
            kept.loads >= LOADS
        };
        super::off_shared_stack(move || give_up_if(is_due, call_quietly));
    }
    if has_one() {
        count();
    }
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
