//! Locks whose holder ended without unlocking them.
//!
//! A robust mutex is unlocked for it, and its next holder gets `EOWNERDEAD`. With any other the job does as at a death if it
//! can: the section is discarded, and the lock is granted again. In one process that mutex would stay locked, and a program can tell
//! so without hanging: by trying it, or unlocking it.
//!
//! A section that has been saved in part, as any is in a strict job, cannot be discarded. Nor is any under `release`. Nobody may then be granted
//! its lock, which is *barred*: whoever takes it gives it up again and waits, until it is unlocked or set up anew.
//! A rank's is [barred] by a mark alone, and a rank that would wait for it for ever is stopped.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{ACTIVE, MAIN, Solo, in_program, is_posix, me};
use crate::base::patience::Patience;
use crate::base::{single_thread, stack, stop};
use crate::restart::owners::kind_of;
use crate::synchronisation::{self, synchronise_until};
use libc::c_int;
use lockclock::runtime::{self, barred};
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::{CondId, LockId};
use std::collections::BTreeMap;

const MAX_STALLED: usize = 1 << 24;
/// What a robust mutex has in its first word. The first word of a lock of any other kind is a count.
pub const ROBUST: u32 = 0xF0B5_7001;
/// The bit of a kind that `PTHREAD_MUTEX_ROBUST` sets.
pub const ROBUST_KIND: c_int = 16;
/// Beyond it lie the names of readers' seats, which are no addresses.
const ADDRESS_END: u64 = 1 << 47;
/// The words of a mutex that are zero once it has been set up by assignment. The third has its kind.
const BLANK_WORDS: [usize; 4] = [4, 3, 1, 0];
/// The one word of a read-write lock that is kept for this. Those before it have its seats and its writers.
pub const MARK_OF_RWLOCK: usize = 4;
const LEFT_LOCKED: u64 = 0x1EF7_10C4_ED00_0001;

/// One of those words, and what it holds in a mutex that stays locked. So another mutex in its place can be told from it.
#[derive(Clone, Copy, PartialEq)]
struct Mark(usize, u64);

/// What a lock is to the program.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Mutex,
    /// A read-write lock that is held for writing.
    Writer,
    /// A spin lock, or one of OpenMP's. It has no room for a mark, and is only ever set up by a call.
    Small,
}

/// The locks that this thread holds as one of those.
static KINDS: Solo<BTreeMap<LockId, Kind>> = Solo::new();

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It has no mark if it is of another kind, or its memory has gone with its thread.
    Locked(Option<Mark>),
    /// It has no mark if it is [small](Kind::Small).
    Barred(Option<Mark>),
    OwnerDead,
    /// It was unlocked before it had been made consistent.
    Unrecoverable,
}

// SAFETY: zeroes are an empty list.
static STALLED: Record<List<(LockId, State), MAX_STALLED>> = unsafe { Record::at(Place::Stalled) };

pub fn is_robust(LockId(address): LockId) -> bool {
    // SAFETY: a lock with such a name is an object of the program's, which it must not free while it holds the lock.
    address.0 < ADDRESS_END
        && address.0.is_multiple_of(8)
        && unsafe { (address.0 as *const u32).read_volatile() } == ROBUST
}

/// Records the locks that this thread holds as it ends. `main`'s worker stays, and so must give them all up itself.
pub fn note_held() {
    let held = runtime::inspect(|worker| worker.held().collect::<Vec<_>>());
    if held.is_empty() {
        return;
    }
    let call = |call| _ = runtime::call(call).expect("it holds the lock, and the others are never refused");
    let held = Vec::from_iter(held.into_iter().rev().map(|lock| (lock, is_robust(lock))));
    call(Call::PublishAroundSections);
    // Only an answer of the node's tells of a cut.
    if runtime::inspect(|worker| worker.may_be_cut()) {
        call(Call::Alive(me()));
    }
    // The unlock of one lock saves what was written under the others too.
    let are_saved = me() == MAIN
        || is_posix()
        || held.iter().any(|&(_, is_robust)| is_robust)
        || runtime::inspect(|worker| {
            worker.has_partly_saved_section() || worker.cut_sections().next().is_some()
        });
    // What `main` wrote while it was alone is in no section.
    let has_written = |lock| me() == MAIN || runtime::inspect(move |worker| worker.has_written_under(lock));
    let held = held.into_iter().map(|(lock, is_robust)| (lock, is_robust, are_saved && has_written(lock)));
    let mut unlocked = Vec::new();
    for (lock, is_robust, is_saved) in Vec::from_iter(held) {
        let kind =
            KINDS.with(|kinds| kinds.get(&lock).copied()).filter(|_| !stack::is_own(lock.0.0 as usize));
        let is_barred = is_saved && kind.is_some();
        if !is_robust {
            let fate = match (is_barred, are_saved) {
                (true, _) => "that stays locked",
                (_, true) => "that lock is granted again",
                _ => "what it wrote under that lock is discarded",
            };
            let name = runtime::welcome().job.name_of(me());
            runtime::warn(format_args!(
                "{name} ended while it held the lock at {:#x}, so {fate}; unlock it first",
                lock.0.0
            ));
        }
        // A mark is saved with the list, though the section around that is discarded.
        set_with(lock, move || {
            Some(match kind {
                _ if is_robust => {
                    set_repaired(lock, false);
                    State::OwnerDead
                }
                Some(Kind::Mutex) if is_barred => State::Barred(Some(mark(lock, &BLANK_WORDS))),
                Some(Kind::Writer) if is_barred => State::Barred(Some(mark(lock, &[MARK_OF_RWLOCK]))),
                Some(Kind::Small) if is_barred => State::Barred(None),
                Some(Kind::Mutex) => State::Locked(Some(mark(lock, &BLANK_WORDS))),
                _ => State::Locked(None),
            })
        });
        unlocked.extend((is_robust || is_barred || me() == MAIN).then_some(lock));
    }
    call(Call::PublishAroundSections);
    call(Call::Ask(Question::Orphan));
    unlocked.into_iter().for_each(|lock| call(Call::Unlock(lock)));
}

/// A robust mutex's second word says whether it has been made consistent since it was listed. So that is part of the repair's section.
fn is_repaired(lock: LockId) -> bool {
    // SAFETY: as in `is_robust`.
    unsafe { word_of(lock, 0).cast::<u32>().add(1).read_volatile() != 0 }
}

fn set_repaired(lock: LockId, is_repaired: bool) {
    // SAFETY: as in `is_robust`.
    unsafe { word_of(lock, 0).cast::<u32>().add(1).write_volatile(is_repaired.into()) }
}

fn word_of(LockId(address): LockId, index: usize) -> *mut u64 {
    (address.0 as *mut u64).wrapping_add(index)
}

/// Anything but zero will do. So nothing is overwritten, should the memory have been put to another use.
fn mark(lock: LockId, words: &[usize]) -> Mark {
    // SAFETY: as in `is_robust`.
    let mut found = words.iter().map(|&index| Mark(index, unsafe { word_of(lock, index).read_volatile() }));
    found.find(|&Mark(_, value)| value != 0).unwrap_or_else(|| {
        // SAFETY: as above.
        unsafe { word_of(lock, words[0]).write_volatile(LEFT_LOCKED) };
        Mark(words[0], LEFT_LOCKED)
    })
}

/// Whether a lock of this kind is still the one that was marked, and no other in its place.
fn has_mark(lock: LockId, kind: Kind, mark: Option<Mark>) -> bool {
    match (kind, mark) {
        (Kind::Small, mark) => mark.is_none(),
        // SAFETY: the caller has been given it as a lock that is large enough.
        (_, Some(Mark(index, value))) => unsafe { word_of(lock, index).read_volatile() == value },
        (_, None) => false,
    }
}

fn set(lock: LockId, state: Option<State>) {
    set_with(lock, move || state);
}

fn set_with(lock: LockId, state: impl FnOnce() -> Option<State>) {
    let fits = STALLED.with(move |stalled| {
        stalled.retain(|&mut (other, _)| other != lock);
        state().is_none_or(|state| stalled.try_push((lock, state)).is_ok())
    });
    if !fits {
        stop(format_args!("cannot note more than {MAX_STALLED} mutexes whose holders have ended"));
    }
}

/// Takes no lock unless that mutex has been listed.
fn state_of(lock: LockId) -> Option<State> {
    let find = move |stalled: &List<_, MAX_STALLED>| {
        stalled.iter().find(|(other, _)| *other == lock).map(|&(_, state)| state)
    };
    if !(in_program() && runtime::inspect(|worker| worker.has_orphans())) {
        return None;
    }
    STALLED.glance_at(find).and_then(|_| STALLED.with(|stalled| find(stalled)))
}

/// Whether a mutex was left locked, and has not been replaced by another.
pub fn is_stalled(lock: LockId) -> bool {
    matches!(state_of(lock), Some(State::Locked(mark) | State::Barred(mark)) if has_mark(lock, Kind::Mutex, mark))
}

/// Whether a lock of this kind is barred.
pub fn is_barred(lock: LockId, kind: Kind) -> bool {
    matches!(state_of(lock), Some(State::Barred(mark)) if has_mark(lock, kind, mark))
}

/// Makes a lock an ordinary one again. False if it was one already.
pub fn revive(lock: LockId) -> bool {
    match state_of(lock) {
        None => return false,
        // Its waiters look at the list while they hold it, so none misses this.
        Some(State::Barred(_)) => synchronisation::locked(lock, || {
            set(lock, None);
            synchronisation::signal(CondId(lock.0), true);
        }),
        Some(_) => set(lock, None),
    }
    true
}

/// For a thread that has just taken a lock: waits for as long as that is barred. After an error it no longer holds it.
pub fn admit(lock: LockId, kind: Kind, patience: Patience) -> Result<(), c_int> {
    if !ACTIVE.get() {
        return admit_rank(lock, kind, patience);
    }
    while is_barred(lock, kind) {
        let wait = |deadline| {
            synchronise_until(Call::Wait { cond: CondId(lock.0), lock, publishes: false }, deadline)
        };
        let error = match patience {
            Patience::None => libc::EBUSY,
            Patience::Invalid => libc::EINVAL,
            Patience::Until(deadline) if deadline.has_passed() => libc::ETIMEDOUT,
            Patience::Until(deadline) => {
                _ = wait(Some(deadline));
                continue;
            }
            Patience::Endless => {
                _ = wait(None);
                continue;
            }
        };
        synchronisation::insist(Call::UnlockOwn(lock));
        return Err(error);
    }
    if let Some(State::Barred(_)) = state_of(lock) {
        set(lock, None);
    }
    Ok(())
}

fn admit_rank(lock: LockId, kind: Kind, patience: Patience) -> Result<(), c_int> {
    // SAFETY: the caller has been given it as a lock of that kind.
    if unsafe { !barred::is_barred(lock) || kind == Kind::Mutex && has_robust_kind(lock) } {
        return Ok(());
    }
    Err(turn_away(lock, patience))
}

/// Has a rank give up a lock that it has found barred, and gives the error.
pub fn turn_away(lock: LockId, patience: Patience) -> c_int {
    synchronisation::insist(Call::UnlockOwn(lock));
    match patience {
        Patience::None => libc::EBUSY,
        Patience::Invalid => libc::EINVAL,
        Patience::Until(deadline) => {
            deadline.sleep();
            libc::ETIMEDOUT
        }
        Patience::Endless => barred::refuse(lock),
    }
}

/// # Safety
/// The lock must be a mutex of the program's.
unsafe fn has_robust_kind(LockId(address): LockId) -> bool {
    // SAFETY: the caller's promise.
    unsafe { kind_of(address.0 as *mut libc::pthread_mutex_t).read() & ROBUST_KIND != 0 }
}

/// To be told when the program has taken a lock, and with no kind when it gives that up.
pub fn note_kind(lock: LockId, kind: Option<Kind>) {
    if in_program() {
        KINDS.with(|kinds| match kind {
            Some(kind) => kinds.insert(lock, kind),
            None => kinds.remove(&lock),
        });
    }
}

/// What to tell a thread that has just taken this mutex.
pub fn after_lock(lock: LockId) -> Result<(), c_int> {
    // SAFETY: it is a mutex. A rank has been admitted to one that is barred only if that is robust.
    if !ACTIVE.get() && unsafe { barred::is_barred(lock) } {
        return Err(libc::EOWNERDEAD);
    }
    note_kind(lock, Some(Kind::Mutex));
    match state_of(lock) {
        None => {}
        Some(State::Locked(_) | State::Barred(_)) => set(lock, None),
        // The memory has been used again, for a mutex that was set up by assignment.
        Some(_) if !is_robust(lock) => set(lock, None),
        Some(State::OwnerDead) if is_repaired(lock) => set(lock, None),
        Some(State::OwnerDead) => return Err(libc::EOWNERDEAD),
        Some(State::Unrecoverable) => return Err(libc::ENOTRECOVERABLE),
    }
    Ok(())
}

/// Its holder is about to unlock this mutex.
pub fn before_unlock(lock: LockId) {
    note_kind(lock, None);
    if holds_unrepaired(lock) {
        set(lock, Some(State::Unrecoverable));
    }
}

/// `pthread_mutex_consistent`.
pub fn make_consistent(lock: LockId) -> c_int {
    // SAFETY: it is a mutex.
    if !ACTIVE.get() && unsafe { has_robust_kind(lock) && barred::lift(lock, ROBUST) } {
        return 0;
    }
    if holds_unrepaired(lock) {
        set_repaired(lock, true);
        return 0;
    }
    libc::EINVAL
}

fn holds_unrepaired(lock: LockId) -> bool {
    state_of(lock) == Some(State::OwnerDead) && single_thread::holds(lock) && !is_repaired(lock)
}
