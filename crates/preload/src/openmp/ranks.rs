//! OpenMP's locks in a rank. libgomp's own keep no other rank out, so one that lies in a region is the job's, as a mutex is.
//!
//! The lock under which the compiler makes an update that no instruction can names no address, and mostly guards private memory.
//! So the job's is added to it only if the code that follows [will use a region](Caller::will_use_shared_memory).

use super::exports::original;
use crate::atomics::foresight::{Caller, show_caller};
use crate::base::context::{Flag, ProcessWide};
use crate::base::patience::Patience;
use crate::base::{cuts, layout, stop};
use crate::locks::stalled::{self, Kind};
use crate::synchronisation::{insist, synchronise, synchronise_until};
use libc::{c_int, c_void};
use lockclock::interpose::Next;
use lockclock::runtime::{self, Deadline};
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use std::collections::BTreeMap;
use std::time::Duration;

/// The lock of all such updates. Its name is odd, like that of any atomic's.
const UPDATES: LockId = LockId(Address(layout::COMMONS.start as u64 + 5));
/// How long a thread waits for that at a time, and for how long for another thread's section, which may be waiting for it.
const SLICE: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_secs(1);

/// How often each nestable lock has been set again by the thread that holds it.
static DEPTHS: ProcessWide<BTreeMap<LockId, c_int>> = ProcessWide::new(BTreeMap::new());
/// libgomp's lock guards both.
static HOLDS_UPDATES: Flag = Flag::new();
static IS_WITHIN_SECTION: Flag = Flag::new();

fn named(place: *const c_void) -> LockId {
    LockId(Address(place.addr() as u64))
}

pub extern "C" fn set(lock: *const c_void) {
    if synchronise(Call::Lock(named(lock))).is_err() {
        stop(format_args!("waited for the OpenMP lock at {lock:p}, which it holds already"));
    }
    stalled::admit(named(lock), Kind::Small, Patience::Endless).expect("an endless wait does not give up");
}

pub extern "C" fn test(lock: *const c_void) -> c_int {
    let is_taken = synchronise(Call::TryLock(named(lock))).is_ok();
    (is_taken && stalled::admit(named(lock), Kind::Small, Patience::None).is_ok()).into()
}

pub extern "C" fn set_up(lock: *const c_void) {
    // SAFETY: it is the program's lock, and lies in a region.
    unsafe { runtime::barred::lift(named(lock), 0) };
}

/// Sets a lock again if this thread has it, and gives its new depth.
fn deepen(lock: LockId) -> Option<c_int> {
    let deepen = |depths: &mut BTreeMap<_, _>| *depths.entry(lock).and_modify(|it| *it += 1).or_insert(2);
    runtime::is_own(lock).then(|| DEPTHS.with(deepen))
}

pub extern "C" fn set_nestable(lock: *const c_void) {
    if deepen(named(lock)).is_none() {
        set(lock);
    }
}

pub extern "C" fn test_nestable(lock: *const c_void) -> c_int {
    deepen(named(lock)).unwrap_or_else(|| test(lock))
}

pub extern "C" fn unset(place: *const c_void) {
    let lock = named(place);
    let is_still_set = DEPTHS.with(|depths| {
        let depth = depths.remove(&lock);
        depths.extend(depth.filter(|&depth| depth > 2).map(|depth| (lock, depth - 1)));
        depth.is_some()
    });
    if !is_still_set && synchronise(Call::Unlock(lock)).is_err() {
        stop(format_args!(
            "unset the OpenMP lock at {place:p}, which it does not hold; unset it in the rank that set it"
        ));
    }
}

fn call_libgomp(function: &Next) {
    // SAFETY: neither of its two functions has an argument or a result.
    unsafe { std::mem::transmute::<*mut c_void, extern "C" fn()>(original(function))() }
}

#[unsafe(naked)]
pub unsafe extern "C" fn begin_atomic() {
    extern "C" fn begin(caller: &Caller) {
        static START: Next = Next::new("GOMP_atomic_start\0");
        call_libgomp(&START);
        if !caller.will_use_shared_memory() {
            return;
        }
        if runtime::holding_handlers(take_updates) {
            HOLDS_UPDATES.set(true);
            // It may be sequentially consistent.
            insist(Call::Publish);
        }
    }
    show_caller!(begin)
}

/// A team may run within a section of its leader's, which then has the rank's turn until the team is done. A try needs no turn,
/// except in a job that outlives its workers. There the update is taken for a part of such a section.
fn take_updates() -> bool {
    let may_be_guest = !runtime::welcome().job.outlives_workers();
    let patience = Deadline::after(if IS_WITHIN_SECTION.get() { Duration::ZERO } else { PATIENCE });
    loop {
        let is_taken = match runtime::is_another_threads_turn() {
            true if may_be_guest => synchronise(Call::TryLock(UPDATES)).is_ok(),
            true if patience.has_passed() => {
                IS_WITHIN_SECTION.set(true);
                return false;
            }
            _ => synchronise_until(Call::Lock(UPDATES), Some(Deadline::after(SLICE))).is_ok(),
        };
        if is_taken {
            IS_WITHIN_SECTION.set(false);
            return true;
        }
    }
}

pub extern "C" fn end_atomic() {
    static END: Next = Next::new("GOMP_atomic_end\0");
    if HOLDS_UPDATES.replace(false) {
        cuts::leave_to_section(UPDATES);
        insist(Call::UnlockOwn(UPDATES));
    }
    call_libgomp(&END);
}
