//! Mutexes whose holder ended without unlocking them.
//!
//! A robust one is unlocked for it, and its next holder gets `EOWNERDEAD`. With any other the job does as at a death: the
//! section is discarded, and the lock is granted again. In one process that mutex would stay locked, and a program can tell
//! so without hanging: by trying it, or unlocking it.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{MAIN, Solo, in_program, me};
use crate::base::{stack, stop};
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question};
use std::collections::BTreeSet;

const MAX_STALLED: usize = 1 << 24;
/// What a robust mutex has in its first word. The first word of a lock of any other kind is a count.
pub const ROBUST: u32 = 0xF0B5_7001;
/// Beyond it lie the names of readers' seats, which are no addresses.
const ADDRESS_END: u64 = 1 << 47;
/// The words of a mutex that are zero once it has been set up by assignment. The third has its kind.
const BLANK_WORDS: [usize; 4] = [4, 3, 1, 0];
const LEFT_LOCKED: u64 = 0x1EF7_10C4_ED00_0001;

/// One of those words, and what it holds in a mutex that stays locked. So another mutex in its place can be told from it.
#[derive(Clone, Copy, PartialEq)]
struct Mark(usize, u64);

/// The locks that this thread holds as POSIX mutexes. Other kinds have no room for a mark.
static MUTEXES: Solo<BTreeSet<LockId>> = Solo::new();

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It has no mark if it is of another kind, or its memory has gone with its thread.
    Locked(Option<Mark>),
    OwnerDead,
    /// It was unlocked before it had been made consistent.
    Unrecoverable,
}

// SAFETY: zeroes are an empty list.
static STALLED: Record<List<(LockId, State), MAX_STALLED>> = unsafe { Record::at(Place::Stalled) };

fn is_robust(LockId(address): LockId) -> bool {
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
    for &(lock, is_robust) in &held {
        let fate = if me() == MAIN {
            "that lock is granted again"
        } else if runtime::ordering::is_on() {
            "that lock is granted again, and its next holder may see part of the section"
        } else {
            "what it wrote under that lock is discarded"
        };
        if !is_robust {
            let name = runtime::welcome().job.name_of(me());
            runtime::warn(format_args!(
                "{name} ended while it held the lock at {:#x}, so {fate}; unlock it first",
                lock.0.0
            ));
        }
        let is_mutex = MUTEXES.with(|mutexes| mutexes.contains(&lock)) && !stack::is_own(lock.0.0 as usize);
        // A mark is saved with the list, though the section around that is discarded.
        set_with(lock, move || {
            Some(if is_robust { State::OwnerDead } else { State::Locked(is_mutex.then(|| mark(lock))) })
        });
    }
    call(Call::PublishAroundSections);
    call(Call::Ask(Question::Orphan));
    held.into_iter()
        .filter(|&(_, is_robust)| is_robust || me() == MAIN)
        .for_each(|(lock, _)| call(Call::Unlock(lock)));
}

fn word_of(LockId(address): LockId, index: usize) -> *mut u64 {
    (address.0 as *mut u64).wrapping_add(index)
}

/// Anything but zero will do. So nothing is overwritten, should the memory have been put to another use.
fn mark(mutex: LockId) -> Mark {
    // SAFETY: as in `is_robust`.
    let mut found =
        BLANK_WORDS.map(|index| Mark(index, unsafe { word_of(mutex, index).read_volatile() })).into_iter();
    found.find(|&Mark(_, value)| value != 0).unwrap_or_else(|| {
        // SAFETY: as above.
        unsafe { word_of(mutex, BLANK_WORDS[0]).write_volatile(LEFT_LOCKED) };
        Mark(BLANK_WORDS[0], LEFT_LOCKED)
    })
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
    let Some(State::Locked(Some(Mark(index, value)))) = state_of(lock) else { return false };
    // SAFETY: the caller has been given it as a mutex.
    unsafe { word_of(lock, index).read_volatile() == value }
}

/// Makes a mutex an ordinary one again. False if it was one already.
pub fn revive(lock: LockId) -> bool {
    state_of(lock).inspect(|_| set(lock, None)).is_some()
}

/// What to tell a thread that has just taken this mutex.
pub fn after_lock(lock: LockId) -> Result<(), c_int> {
    if in_program() {
        MUTEXES.with(|mutexes| mutexes.insert(lock));
    }
    match state_of(lock) {
        None => {}
        Some(State::Locked(_)) => set(lock, None),
        // The memory has been used again, for a mutex that was set up by assignment.
        Some(_) if !is_robust(lock) => set(lock, None),
        Some(State::OwnerDead) => return Err(libc::EOWNERDEAD),
        Some(State::Unrecoverable) => return Err(libc::ENOTRECOVERABLE),
    }
    Ok(())
}

/// Its holder is about to unlock this mutex.
pub fn before_unlock(lock: LockId) {
    if in_program() {
        MUTEXES.with(|mutexes| mutexes.remove(&lock));
    }
    if state_of(lock) == Some(State::OwnerDead) && runtime::inspect(move |worker| worker.holds(lock)) {
        set(lock, Some(State::Unrecoverable));
    }
}

/// `pthread_mutex_consistent`.
pub fn make_consistent(lock: LockId) -> c_int {
    if state_of(lock) == Some(State::OwnerDead) && revive(lock) { 0 } else { libc::EINVAL }
}
