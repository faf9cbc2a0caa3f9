//! `critical`, the `omp_` locks, and the lock with which the compiler merges reductions. Each is named by its address.
//!
//! OpenMP's locks pass on all that a thread has written, while the job's carry only what is written under them.
//! So a thread publishes before it takes one, which others need not wait for. What it writes inside then goes
//! with the lock. Only if it has taken another lock meanwhile must it publish again before it unlocks.

use super::exports::{call_site, exports, nothing};
use super::{ranks, with_task};
use crate::atomics::posted;
use crate::base::context::{Flag, MAIN, Solo};
use crate::base::patience::Patience;
use crate::base::single_thread;
use crate::base::stop;
use crate::locks::stalled::{self, Kind};
use crate::synchronisation::{insist, synchronise};
use libc::{c_int, c_uint, c_void};
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;

/// The locks that have no place in the program. This library lies at the same address in every worker.
static UNNAMED: [u64; 2] = [0; 2];
/// Whether the section that `main` is about to begin by itself is additive, and no thread can begin or wake within it. It then need not
/// stop the posting of others.
static IS_ADDITIVE: Flag = Flag::new();
const READS: c_uint = 4;
static HELD: Solo<Vec<Held>> = Solo::new();

struct Held {
    lock: LockId,
    /// The task that has set it, and how many times, if it is nestable.
    owner: u64,
    depth: c_int,
    has_had_inner: bool,
}

fn named<T>(place: *const T) -> LockId {
    LockId(Address(place.addr() as u64))
}

fn acquire(lock: LockId, how: fn(LockId) -> Call) -> bool {
    insist(Call::Publish);
    runtime::called_from(call_site());
    let patience = if how(lock) == Call::Lock(lock) { Patience::Endless } else { Patience::None };
    let taken = synchronise(how(lock)).is_ok() && stalled::admit(lock, Kind::Small, patience).is_ok();
    if taken {
        stalled::note_kind(lock, Some(Kind::Small));
        let owner = with_task(|task| task.serial);
        HELD.with(|held| {
            held.iter_mut().for_each(|outer| outer.has_had_inner = true);
            held.push(Held { lock, owner, depth: 1, has_had_inner: false });
        });
    }
    taken
}

/// Sets a nestable lock again if this task has it, and gives its new depth.
fn deepen(lock: LockId) -> Option<c_int> {
    let owner = with_task(|task| task.serial);
    HELD.with(|held| {
        let held = held.iter_mut().find(|held| (held.lock, held.owner) == (lock, owner))?;
        held.depth += 1;
        Some(held.depth)
    })
}

pub extern "C" fn set(lock: *const c_void) {
    if !acquire(named(lock), Call::Lock) {
        stop(format_args!("waited for the OpenMP lock at {lock:p}, which it holds already"));
    }
}

pub extern "C" fn test(lock: *const c_void) -> c_int {
    acquire(named(lock), Call::TryLock).into()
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
    let Some(index) = HELD.with(|held| held.iter().rposition(|held| held.lock == lock)) else {
        stop(format_args!(
            "unset the OpenMP lock at {place:p}, which it does not hold; unset it in the thread that set it"
        ));
    };
    let released = HELD.with(|held| {
        held[index].depth -= 1;
        (held[index].depth == 0).then(|| held.remove(index))
    });
    if let Some(Held { has_had_inner, .. }) = released {
        if has_had_inner {
            insist(Call::Publish);
        }
        stalled::note_kind(lock, None);
        insist(Call::UnlockOwn(lock));
    }
}

pub extern "C" fn set_up(lock: *const c_void) {
    stalled::revive(named(lock));
}

/// Takes a lock whose additive sections other threads may have [posted](posted::sections).
pub extern "C" fn begin_section(lock: *const c_void) {
    let is_first = !IS_ADDITIVE.replace(false) && posted::before_first_section(named(lock));
    set(lock);
    if is_first {
        posted::begin_first_section(named(lock));
    }
}

pub extern "C" fn end_section(lock: *const c_void) {
    if posted::sections::is_open() {
        posted::sections::end(named(lock), lock == unnamed(1), lockclock_sys::stack::pointer())
    } else {
        unset(lock)
    }
}

fn unnamed(index: usize) -> *const c_void {
    (&raw const UNNAMED[index]).cast()
}

/// Marked code asks this before an additive section. If it gives 0, the section is begun as any other. `kind` is that of a `critical`,
/// of a merge, or else says that it has a name. It has [`READS`] too if the section loads shared memory.
#[unsafe(no_mangle)]
extern "C" fn __lockclock_post_section(name: *const c_void, kind: c_uint) -> usize {
    let (reads, kind) = (kind & READS != 0, kind & !READS);
    let lock = if (kind as usize) < UNNAMED.len() { unnamed(kind as usize) } else { name };
    if single_thread::has_nobody_to_wake() {
        IS_ADDITIVE.set(true);
    }
    if lock == unnamed(1) && !reads {
        return posted::sections::begin_merge(named(lock), super::reduction::merge).into();
    } else if !reads {
        return posted::sections::begin(named(lock)).into();
    }
    let (team, depth) = with_task(|task| (task.team, task.lineage.active_level));
    let is_outermost = !team.is_alone() && team.leader == MAIN && depth == 1;
    let phase = is_outermost.then(|| (team.instance, team.history(|history| history.meetings)));
    phase.and_then(|phase| posted::sections::begin_reading(named(lock), phase)).unwrap_or(0)
}

extern "C" fn begin_critical() {
    begin_section(unnamed(0));
}

extern "C" fn end_critical() {
    end_section(unnamed(0));
}

/// Guards an update that no instruction can make, such as that of several reductions. A user's combiner may follow
/// pointers to anything that the other threads have written, and may have a reduction of its own.
pub extern "C" fn begin_atomic() {
    let deepen = |held: &mut Vec<Held>| {
        held.iter_mut().find(|it| it.lock == named(unnamed(1))).map(|it| it.depth += 1)
    };
    match HELD.with(deepen) {
        Some(()) => IS_ADDITIVE.set(false),
        None => begin_section(unnamed(1)),
    }
}

pub extern "C" fn end_atomic() {
    end_section(unnamed(1));
}

// A lock's bytes are never looked at.
exports! {
    begin_critical: GOMP_critical_start;
    end_critical: GOMP_critical_end;
    begin_section: GOMP_critical_name_start;
    end_section: GOMP_critical_name_end;
}

exports! {
    also in ranks where |_| true;
    begin_atomic, ranks::begin_atomic: GOMP_atomic_start;
    end_atomic, ranks::end_atomic: GOMP_atomic_end;
}

exports! {
    also in ranks where runtime::is_shared;
    set, ranks::set: omp_set_lock, omp_set_lock_;
    test, ranks::test: omp_test_lock, omp_test_lock_;
    set_nestable, ranks::set_nestable: omp_set_nest_lock, omp_set_nest_lock_;
    test_nestable, ranks::test_nestable: omp_test_nest_lock, omp_test_nest_lock_;
    unset, ranks::unset: omp_unset_lock, omp_unset_lock_, omp_unset_nest_lock, omp_unset_nest_lock_;
    set_up, ranks::set_up: omp_init_lock, omp_init_lock_, omp_init_lock_with_hint, omp_init_lock_with_hint_,
        omp_init_nest_lock, omp_init_nest_lock_, omp_init_nest_lock_with_hint, omp_init_nest_lock_with_hint_;
    nothing, nothing: omp_destroy_lock, omp_destroy_lock_, omp_destroy_nest_lock, omp_destroy_nest_lock_;
}
