//! `pthread_mutex_t` in shared memory.
//!
//! A mutex is named by its address. Reading its bytes could fetch a page, so its type is looked at only
//! when it matters: when its holder locks it again.

use super::inherited::by_libc;
use super::stalled::Kind;
use super::{is_shared, name_of, stalled, waits};
use crate::base::context::{ProcessWide, in_program};
use crate::base::errors::{errno, status};
use crate::base::interposers::{interposers, with_caller};
use crate::base::patience::Patience;
use crate::base::single_thread::holds;
use crate::base::stack;
use crate::base::stores::settle;
use crate::restart::owners::{kind_of, knows_holder, leaving, taking};
use crate::synchronisation::{self, synchronise, synchronise_until};
use libc::{c_int, pthread_mutex_t, pthread_mutexattr_t};
use lockclock::next;
use lockclock::runtime::{self, AtThreadEnd, Deadline, barred};
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question};
use std::collections::BTreeMap;

/// The bits of a mutex's kind that give its type.
const TYPE_MASK: c_int = 3;
/// The bit that glibc sets there when `PTHREAD_MUTEX_NORMAL` was asked for, and is not just the default.
const EXPLICITLY_NORMAL: c_int = 512;
/// The mark of a mutex that has been locked by the thread on whose stack it lies.
const HELD: u32 = 1;

/// How many more times than once this worker holds each recursive mutex.
static DEPTHS: ProcessWide<BTreeMap<LockId, u32>> = ProcessWide::new(BTreeMap::new());

/// Takes a lock that this worker does not hold. A free one is taken whatever the time.
pub(crate) fn acquire(lock: LockId, patience: Patience) -> Result<(), c_int> {
    super::once::before_programs_lock();
    let outcome = match patience {
        Patience::Endless => synchronise(Call::Lock(lock)).map_err(errno),
        Patience::None => synchronise(Call::TryLock(lock)).or(Err(libc::EBUSY)),
        Patience::Invalid => synchronise(Call::TryLock(lock)).or(Err(libc::EINVAL)),
        Patience::Until(deadline) => synchronise_until(Call::Lock(lock), Some(deadline)).map_err(errno),
    };
    outcome.map(drop)
}

/// The same for one that an ended thread may have left [barred](stalled).
pub(super) fn acquire_as(kind: Kind, lock: LockId, patience: Patience) -> Result<(), c_int> {
    acquire(lock, patience).and_then(|()| stalled::admit(lock, kind, patience))
}

fn lock(address: Address, patience: Patience) -> Result<(), c_int> {
    let lock = LockId(address);
    match patience {
        // The worker has the lock of an earlier mutex at this address, which was never unlocked.
        _ if holds(lock) && has_lost_mark(lock) => DEPTHS.with(move |depths| _ = depths.remove(&lock)),
        _ if holds(lock) => return lock_again(lock, patience),
        Patience::None if stalled::is_stalled(lock) => return Err(libc::EBUSY),
        _ => acquire_as(Kind::Mutex, lock, patience)?,
    }
    mark(lock, HELD);
    after_lock(lock)
}

/// What to tell a thread that has just taken a mutex. It keeps one that cannot be recovered no longer.
pub(super) fn after_lock(lock: LockId) -> Result<(), c_int> {
    static AT_END: AtThreadEnd = AtThreadEnd::new(leave_robust_mutexes);
    if runtime::may_be_several() && !runtime::welcome().job.outlives_workers() {
        AT_END.arm();
    }
    let outcome = stalled::after_lock(lock);
    if outcome == Err(libc::ENOTRECOVERABLE) {
        synchronise(Call::Unlock(lock)).expect("it has just been taken");
    }
    outcome
}

/// A function may return with a mutex of its frame locked, and its next call makes a new one there. So such a mutex is marked
/// when its own thread locks it, where glibc keeps the owner. The stack's page is being written anyway.
fn place_of_mark(LockId(Address(mutex)): LockId) -> Option<*mut u32> {
    const OWNER_OFFSET: u64 = 8;
    (in_program() && stack::is_own(mutex as usize)).then_some((mutex + OWNER_OFFSET) as *mut u32)
}

fn mark(lock: LockId, value: u32) {
    // SAFETY: the place lies in the caller's mutex.
    place_of_mark(lock).inspect(|&place| unsafe { place.write_volatile(value) });
}

fn has_lost_mark(lock: LockId) -> bool {
    // SAFETY: as above.
    place_of_mark(lock).is_some_and(|place| unsafe { place.read_volatile() } != HELD)
}

#[cold]
fn lock_again(lock: LockId, patience: Patience) -> Result<(), c_int> {
    // SAFETY: the lock's name is the address of the caller's mutex.
    let kind = unsafe { kind_of(lock.0.0 as *mut pthread_mutex_t).read() };
    match (kind & TYPE_MASK, patience) {
        (libc::PTHREAD_MUTEX_RECURSIVE, _) => DEPTHS.with(move |depths| {
            let depth = depths.entry(lock).or_default();
            depth.checked_add(1).map(|deeper| *depth = deeper).ok_or(libc::EAGAIN)
        }),
        (_, Patience::None) => Err(libc::EBUSY),
        (libc::PTHREAD_MUTEX_ERRORCHECK, _) => Err(libc::EDEADLK),
        (_, Patience::Invalid) => Err(libc::EINVAL),
        (_, Patience::Until(deadline)) => {
            deadline.sleep();
            Err(libc::ETIMEDOUT)
        }
        (_, Patience::Endless) => {
            runtime::warn(format_args!(
                "a worker locked the mutex at {:#x}, which it holds already",
                lock.0.0
            ));
            // POSIX wants a deadlock of a normal mutex, and leaves a default one to us.
            if kind & EXPLICITLY_NORMAL != 0 {
                Deadline::Monotonic(std::time::Duration::MAX).sleep();
            }
            Err(libc::EDEADLK)
        }
    }
}

/// Whether a rank's thread must be refused a mutex that it does not hold, though another of its rank's may.
pub(super) fn refuses_stranger(lock: LockId) -> bool {
    // SAFETY: the lock's name is the address of the caller's mutex.
    runtime::may_be_several()
        && !runtime::is_own(lock)
        && unsafe { knows_holder(lock.0.0 as *mut pthread_mutex_t) }
}

fn unlock(lock: LockId) -> c_int {
    if refuses_stranger(lock) {
        return libc::EPERM;
    }
    let still_held = DEPTHS.with(move |depths| match depths.remove(&lock) {
        None => false,
        Some(1) => true,
        Some(depth) => depths.insert(lock, depth - 1).is_none(),
    });
    if still_held {
        return 0;
    }
    stalled::before_unlock(lock);
    match synchronise(Call::Unlock(lock)) {
        Err(_) if stalled::is_stalled(lock) && stalled::revive(lock) => 0,
        outcome => status(outcome),
    }
}

/// For a rank's thread that is ending: unlocks its robust mutexes, each with the mark that its next holder is told of.
fn leave_robust_mutexes() {
    if !runtime::joined() {
        return;
    }
    let held = runtime::inspect(|worker| worker.held().collect::<Vec<_>>());
    for lock in held.into_iter().rev().filter(|&lock| runtime::is_own(lock) && stalled::is_robust(lock)) {
        // SAFETY: it is a mutex, and is held.
        unsafe { barred::mark(lock) };
        synchronisation::insist(Call::Ask(Question::Orphan));
        give_up(lock);
    }
}

/// Unlocks a mutex, however many times it is held.
fn give_up(lock: LockId) {
    DEPTHS.with(move |depths| depths.remove(&lock));
    synchronise(Call::Unlock(lock)).expect("it is held");
}

unsafe extern "C" fn lock_from(mutex: *mut pthread_mutex_t, caller: usize) -> c_int {
    if !is_shared(mutex) {
        // SAFETY: our caller has promised what libc's function asks.
        return unsafe {
            taking(knows_holder(mutex), || {
                by_libc(mutex, || next!(fn pthread_mutex_lock(*mut pthread_mutex_t) -> c_int)(mutex))
            })
        };
    }
    runtime::called_from(caller);
    lock(name_of(mutex), Patience::Endless).err().unwrap_or(0)
}

with_caller! {
    fn pthread_mutex_lock(*mut pthread_mutex_t) -> c_int = lock_from, "rsi";
}

waits!(pthread_mutex_t, knows_holder => lock, [], pthread_mutex_trylock, pthread_mutex_timedlock, pthread_mutex_clocklock);

interposers! {
    fn [pthread_mutex_init](mutex: *mut pthread_mutex_t, attributes: *const pthread_mutexattr_t) -> c_int as real
        where is_shared(mutex) => {
        let lock = LockId(name_of(mutex));
        stalled::revive(lock);
        // The memory has been used again without an unlock.
        if holds(lock) {
            give_up(lock);
        }
        let mut model = libc::PTHREAD_MUTEX_INITIALIZER;
        let error = real(&mut model, attributes);
        if error == 0 {
            let kind = kind_of(&mut model).read();
            settle(kind_of(mutex), kind);
            settle(mutex.cast(), if kind & stalled::ROBUST_KIND != 0 { stalled::ROBUST } else { 0 });
        }
        error
    };
    fn [pthread_mutex_consistent](mutex: *mut pthread_mutex_t) -> c_int where is_shared(mutex)
        => stalled::make_consistent(LockId(name_of(mutex)));
    fn [pthread_mutex_destroy](mutex: *mut pthread_mutex_t) -> c_int as real => match is_shared(mutex) {
        true => if holds(LockId(name_of(mutex))) { libc::EBUSY } else { 0 },
        false => by_libc(mutex, || real(mutex)),
    };
    fn [pthread_mutex_unlock](mutex: *mut pthread_mutex_t) -> c_int as real
        => if is_shared(mutex) { unlock(LockId(name_of(mutex))) } else { leaving(knows_holder(mutex), || real(mutex)) };
}
