//! `pthread_rwlock_t` in shared memory, made of mutexes: a *gate*, and a *seat* for each reader.
//!
//! Why it is safe. A reader takes a seat while it holds the gate, and so has seen what writers wrote. A writer
//! holds the gate for its whole section, and begins by taking and leaving each seat: so no reader is left,
//! and it has seen what readers wrote, which it publishes. Since all of these are ordinary locks, a dead worker's are re-granted,
//! and its writes discarded. The lock's own bytes hold its kind, the number of its seats, and its [`Writers`].

use super::inherited::by_libc;
use super::mutex::{acquire, acquire_as};
use super::stalled::{self, Kind};
use super::{is_shared, name_of, waits};
use crate::base::context::{ACTIVE, ProcessWide};
use crate::base::errors::status;
use crate::base::interposers::interposers;
use crate::base::patience::Patience;
use crate::base::single_thread;
use crate::base::stores::settle;
use crate::restart::owners::leaving;
use crate::synchronisation::{self, synchronise};
use libc::{c_int, pthread_rwlock_t, pthread_rwlockattr_t};
use lockclock::runtime::barred::{self, ADDRESS_BITS, SEATS_MARK};
use lockclock::runtime::{self, Deadline};
use lockclock_memory::Address;
use lockclock_protocol::call::{Answer, Call};
use lockclock_protocol::job::Consistency;
use lockclock_protocol::{LockId, WorkerId};
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_SEATS: u32 = (1 << (u64::BITS - ADDRESS_BITS)) - 1;
/// Seats that a reader tries before it adds one.
const SEATS_TRIED: u32 = 3;
/// How long a writer keeps new readers out while it waits for an old one, who may be waiting for them.
/// It doubles each time, so that readers whose sections overlap cannot keep it out for ever.
const WRITERS_TURN: Duration = Duration::from_millis(100);
/// Where glibc keeps a lock's kind, and the kind whose writers keep new readers out for as long as they wait.
const KIND_OFFSET: u64 = 48;
const PREFERS_WRITERS: u32 = 2;
/// As many as fit before the mark of a barred lock.
const NAMED_WRITERS: usize = 6;
/// How long a reader that is not to block waits at the gate, where other readers pass, before it asks whether there is a writer.
const READERS_PASSING: Duration = Duration::from_millis(50);
/// How long a reader waits for other readers to pass, however near its deadline is.
const READERS_LEAST_WAIT: Duration = Duration::from_millis(500);

struct Reading {
    /// The seat and the depth for each lock that this worker is reading under, and each of a rank's threads that does.
    held: BTreeMap<(Address, u32), (u32, usize)>,
    /// The seat that it last had, whose token its node may still have.
    last_seat: Option<u32>,
}

static READING: ProcessWide<Reading> = ProcessWide::new(Reading { held: BTreeMap::new(), last_seat: None });

fn seat(lock: Address, number: u32) -> LockId {
    LockId(Address(lock.0 | u64::from(number + 1) << ADDRESS_BITS))
}

fn seats(lock: Address) -> *mut u32 {
    lock.0 as *mut u32
}

fn kind(lock: Address) -> *mut u32 {
    (lock.0 + KIND_OFFSET) as *mut u32
}

/// The thread that has a lock's gate for writing, and some of those that wait for it.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Writers {
    unused: u16,
    /// The run of the job that they are of. A region may outlive that, with its bytes but not its holders.
    run: u16,
    /// Each is a worker's number plus one, or 0. The first place is taken only with the gate.
    named: [u32; NAMED_WRITERS],
}

const _: () = assert!(size_of::<u32>() + size_of::<Writers>() <= stalled::MARK_OF_RWLOCK * size_of::<u64>());
const _: () = assert!(SEATS_MARK as usize == stalled::MARK_OF_RWLOCK * size_of::<u64>());

fn writers(lock: Address) -> *mut Writers {
    seats(lock).wrapping_add(1).cast()
}

/// Its name is that of a seat which no reader takes. Nobody waits while holding it.
fn writers_lock(lock: Address) -> LockId {
    seat(lock, MAX_SEATS - 1)
}

fn with_writers<R>(lock: Address, work: impl FnOnce(&mut Writers) -> R) -> R {
    runtime::holding_handlers(|| {
        // SAFETY: they are in the caller's lock.
        synchronisation::locked(writers_lock(lock), || unsafe {
            let mut now = read_writers(lock);
            let result = work(&mut now);
            settle_writers(lock, now);
            result
        })
    })
}

/// # Safety
/// The lock must be the caller's.
unsafe fn read_writers(lock: Address) -> Writers {
    // SAFETY: the caller's promise.
    let (found, run) = (unsafe { writers(lock).read_volatile() }, runtime::welcome().run as u16);
    if found.run == run { found } else { Writers { run, ..Writers::default() } }
}

/// # Safety
/// The lock must be the caller's.
unsafe fn settle_writers(lock: Address, Writers { run, named, .. }: Writers) {
    for (index, word) in std::iter::once(u32::from(run) << u16::BITS).chain(named).enumerate() {
        // SAFETY: the caller's promise.
        unsafe { settle(writers(lock).cast::<u32>().add(index), word) };
    }
}

fn own_name() -> u32 {
    runtime::welcome().worker.0 + 1
}

/// Names the caller before it waits, which spares the gate that time. False if there is no room.
fn add_waiter(lock: Address) -> bool {
    with_writers(lock, |writers| {
        writers.named[1..].iter_mut().find(|name| **name == 0).map(|free| *free = own_name()).is_some()
    })
}

/// Names a caller that has the gate.
fn add_holder(lock: Address) {
    with_writers(lock, |writers| writers.named[0] = own_name());
}

fn remove_writer(lock: Address) {
    with_writers(lock, |writers| {
        writers.named.iter_mut().find(|name| **name == own_name()).map(std::mem::take)
    });
}

/// Whether there is one that has not died, or the lock is barred. It is assumed if that cannot be learnt by the deadline.
/// To strike the dead off may take any time, so only a caller without a deadline does.
fn has_writer(lock: Address, deadline: Option<Deadline>) -> bool {
    let look = || {
        synchronisation::synchronise_until(Call::Lock(writers_lock(lock)), deadline).ok()?;
        // SAFETY: they are in the caller's lock.
        let now = unsafe { read_writers(lock) };
        synchronisation::insist(Call::UnlockOwn(writers_lock(lock)));
        Some(now)
    };
    let Some(Writers { named, .. }) = runtime::holding_handlers(look) else { return true };
    let may_ask = runtime::welcome().job.outlives_workers();
    let lives = |name: u32| {
        let is_dead = may_ask && runtime::call(Call::Alive(WorkerId(name - 1))) == Ok(Answer::Alive(false));
        if is_dead && deadline.is_none() {
            with_writers(lock, |writers| {
                writers.named = writers.named.map(|it| if it == name { 0 } else { it })
            });
        }
        !is_dead
    };
    named.into_iter().any(|name| name != 0 && lives(name)) || stalled::is_barred(LockId(lock), Kind::Writer)
}

/// Takes the gate for a reader that is not to block, unless there is a writer or the deadline passes.
fn pass_readers(lock: Address, deadline: Option<Deadline>) -> Result<(), c_int> {
    let mut wait = READERS_PASSING;
    while acquire_as(Kind::Writer, LockId(lock), Patience::Until(Deadline::after(wait))).is_err() {
        if deadline.is_some_and(|it| it.has_passed()) || has_writer(lock, deadline) {
            return Err(libc::EBUSY);
        }
        wait = deadline.map_or(wait * 2, |it| it.left());
    }
    Ok(())
}

fn leave(lock: LockId) {
    synchronise(Call::Unlock(lock)).expect("it was taken");
}

/// A refusal for one who may not wait, or the error for one who would wait for ever.
fn own_way(patience: Patience) -> c_int {
    if matches!(patience, Patience::None) { libc::EBUSY } else { libc::EDEADLK }
}

fn is_writing(lock: Address) -> bool {
    single_thread::holds(LockId(lock))
}

fn own(lock: Address) -> (Address, u32) {
    (lock, runtime::thread_number())
}

fn is_reading(lock: Address) -> bool {
    READING.with(|reading| reading.held.contains_key(&own(lock)))
}

/// Gives up what the caller holds of an earlier lock at this address, which was never unlocked.
fn forget_earlier(lock: Address) {
    if let Some((number, _)) = READING.with(|reading| reading.held.remove(&own(lock))) {
        leave(seat(lock, number));
    } else if is_writing(lock) {
        stalled::note_kind(LockId(lock), None);
        leave(LockId(lock));
    }
}

/// Does so if a thread's lock shows no trace of its hold, and so has been set up anew by assignment.
fn forget_if_replaced(lock: Address) {
    // SAFETY: both are in the caller's lock.
    let is_replaced = || unsafe {
        is_reading(lock) && seats(lock).read_volatile() == 0
            || is_writing(lock) && !read_writers(lock).named.contains(&own_name())
    };
    if ACTIVE.get() && is_replaced() {
        forget_earlier(lock);
    }
}

fn read(lock: Address, patience: Patience) -> Result<(), c_int> {
    forget_if_replaced(lock);
    if is_reading(lock) {
        READING.with(|reading| reading.held.get_mut(&own(lock)).map(|(_, depth)| *depth += 1));
        return Ok(());
    } else if is_writing(lock) {
        return Err(own_way(patience));
    }
    let least = Deadline::after(READERS_LEAST_WAIT);
    acquire_as(Kind::Writer, LockId(lock), patience).or_else(|error| match patience {
        _ if runtime::is_another_threads_turn() => Err(error),
        Patience::None => pass_readers(lock, None),
        // A deadline counts only if the lock cannot be had at once, and other readers do not stand in the way of that.
        Patience::Until(_) | Patience::Invalid if !least.has_passed() => {
            let deadline = Some(least);
            if has_writer(lock, deadline) { Err(error) } else { pass_readers(lock, deadline).or(Err(error)) }
        }
        _ => Err(error),
    })?;
    let number = find_seat(lock);
    leave(LockId(lock));
    let number = number.ok_or(libc::EAGAIN)?;
    if !ACTIVE.get() {
        // SAFETY: it is a seat of the caller's lock. One that is barred keeps only writers out, but its exit must know of it.
        unsafe { barred::is_barred(seat(lock, number)) };
    }
    READING.with(|reading| {
        reading.held.insert(own(lock), (number, 1));
        reading.last_seat = Some(number);
    });
    Ok(())
}

/// Takes a seat. The gate is held.
fn find_seat(lock: Address) -> Option<u32> {
    // SAFETY: the count is in the caller's lock.
    let count = unsafe { seats(lock).read_volatile() };
    let first = READING.with(|reading| reading.last_seat).unwrap_or(runtime::welcome().worker.0);
    let tried = (0..SEATS_TRIED.min(count)).map(|step| first.wrapping_add(step) % count);
    let number = tried
        .chain(count..MAX_SEATS - 1)
        .find(|&number| acquire(seat(lock, number), Patience::None).is_ok())?;
    if number >= count {
        // SAFETY: as above.
        unsafe { seats(lock).write_volatile(number + 1) };
    }
    Some(number)
}

fn write(lock: Address, patience: Patience) -> Result<(), c_int> {
    forget_if_replaced(lock);
    if is_writing(lock) || is_reading(lock) {
        return Err(own_way(patience));
    }
    // That takes a lock and a save, which have no deadline.
    let is_named = matches!(patience, Patience::Endless) && add_waiter(lock);
    drive_readers_out(lock, patience, is_named)
}

/// Takes the gate, at a moment when no seat is occupied. The caller is named from then on, unless it `is_named` already.
fn drive_readers_out(lock: Address, patience: Patience, is_named: bool) -> Result<(), c_int> {
    let mut turn = WRITERS_TURN;
    // A try that fails never counts as a writer that waits.
    let is_try = matches!(patience, Patience::None | Patience::Invalid);
    let is_named_at_gate = !is_named && !is_try;
    loop {
        acquire_as(Kind::Writer, LockId(lock), patience)?;
        if is_named_at_gate {
            add_holder(lock);
        }
        let Some(occupied) = first_occupied(lock, patience, turn) else {
            // SAFETY: as in `read`. Any seat stands for all.
            if !ACTIVE.get() && unsafe { barred::is_barred(seat(lock, 0)) } {
                return Err(stalled::turn_away(LockId(lock), patience));
            }
            if is_try {
                add_holder(lock);
            }
            pass_on_seats(lock);
            stalled::note_kind(LockId(lock), Some(Kind::Writer));
            return Ok(());
        };
        if is_named_at_gate {
            remove_writer(lock);
        }
        leave(LockId(lock));
        acquire(occupied, patience)?;
        leave(occupied);
        turn *= 2;
    }
}

/// A later reader takes only one seat, and must see what this writer has found in all. Under `release` the gate sees to that.
fn pass_on_seats(lock: Address) {
    // SAFETY: the count is in the caller's lock.
    let has_seats = unsafe { seats(lock).read_volatile() } > 0;
    if has_seats && runtime::welcome().job.consistency != Consistency::Release && !single_thread::is_single()
    {
        synchronise(Call::PublishAroundSections).expect("a publication is never refused");
    }
}

/// Visits the seats, until one is not given up in time. The gate is held.
fn first_occupied(lock: Address, patience: Patience, turn: Duration) -> Option<LockId> {
    // SAFETY: the kind is in the caller's lock.
    let is_preferred = unsafe { kind(lock).read_volatile() } == PREFERS_WRITERS;
    let turn = || match patience {
        Patience::None | Patience::Invalid => Patience::None,
        Patience::Until(deadline) if deadline.left() < turn => patience,
        _ if is_preferred => patience,
        Patience::Until(_) | Patience::Endless => Patience::Until(Deadline::after(turn)),
    };
    // SAFETY: the count is in the caller's lock.
    let count = unsafe { seats(lock).read_volatile() }.min(MAX_SEATS - 1);
    (0..count)
        .map(|number| seat(lock, number))
        .find(|&seat| acquire(seat, turn()).map(|()| leave(seat)).is_err())
}

fn unlock(lock: Address) -> c_int {
    let given_up = READING.with(|reading| {
        // One thread of a rank may unlock for another.
        let any = reading.held.range((lock, 0)..=(lock, u32::MAX)).next().map(|(&key, _)| key);
        let key = any.filter(|_| !reading.held.contains_key(&own(lock))).unwrap_or(own(lock));
        match reading.held.remove(&key) {
            None => Some(LockId(lock)),
            Some((number, 1)) => Some(seat(lock, number)),
            Some((number, depth)) => reading.held.insert(key, (number, depth - 1)).and(None),
        }
    });
    // Once the gate is given up, its next holder may free the lock's memory.
    if given_up == Some(LockId(lock)) && is_writing(lock) {
        stalled::note_kind(LockId(lock), None);
        remove_writer(lock);
    }
    given_up.map_or(0, |lock| status(synchronise(Call::Unlock(lock))))
}

type Lock = pthread_rwlock_t;

waits!(Lock, |_| true => read, [pthread_rwlock_rdlock], pthread_rwlock_tryrdlock, pthread_rwlock_timedrdlock, pthread_rwlock_clockrdlock);
waits!(Lock, |_| true => write, [pthread_rwlock_wrlock], pthread_rwlock_trywrlock, pthread_rwlock_timedwrlock, pthread_rwlock_clockwrlock);

interposers! {
    fn [pthread_rwlock_init](lock: *mut Lock, attributes: *const pthread_rwlockattr_t) -> c_int where is_shared(lock) => {
        stalled::revive(LockId(name_of(lock)));
        forget_earlier(name_of(lock));
        settle(seats(name_of(lock)), 0);
        settle_writers(name_of(lock), Writers::default());
        if !ACTIVE.get() {
            barred::lift(seat(name_of(lock), 0), 0);
        }
        // glibc's attributes begin with the kind.
        settle(kind(name_of(lock)), if attributes.is_null() { 0 } else { attributes.cast::<u32>().read() });
        0
    };
    fn [pthread_rwlock_destroy](lock: *mut Lock) -> c_int where is_shared(lock) => 0;
    fn [pthread_rwlock_unlock](lock: *mut Lock) -> c_int as real
        => if is_shared(lock) { unlock(name_of(lock)) } else { leaving(true, || by_libc(lock, || real(lock))) };
}
