//! Mutexes whose holder ended without unlocking them.
//!
//! A robust one is unlocked for it, and its next holder gets `EOWNERDEAD`. With any other the job does as at a death: the
//! section is discarded, and the lock is granted again. In one process that mutex would stay locked, and a program can tell
//! so without hanging: by trying it, or unlocking it.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{MAIN, in_program, me};
use crate::base::stop;
use libc::c_int;
use lockclock::runtime;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question};

const MAX_STALLED: usize = 1 << 24;
/// What a robust mutex has in its first word. The first word of a lock of any other kind is a count.
pub const ROBUST: u32 = 0xF0B5_7001;
/// Beyond it lie the names of readers' seats, which are no addresses.
const ADDRESS_END: u64 = 1 << 47;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Locked,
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
        set(lock, Some(if is_robust { State::OwnerDead } else { State::Locked }));
    }
    call(Call::PublishAroundSections);
    call(Call::Ask(Question::Orphan));
    held.into_iter()
        .filter(|&(_, is_robust)| is_robust || me() == MAIN)
        .for_each(|(lock, _)| call(Call::Unlock(lock)));
}

fn set(lock: LockId, state: Option<State>) {
    let fits = STALLED.with(move |stalled| {
        stalled.retain(|&mut (other, _)| other != lock);
        state.is_none_or(|state| stalled.try_push((lock, state)).is_ok())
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

pub fn is_stalled(lock: LockId) -> bool {
    state_of(lock) == Some(State::Locked)
}

/// Makes a mutex an ordinary one again. False if it was one already.
pub fn revive(lock: LockId) -> bool {
    state_of(lock).inspect(|_| set(lock, None)).is_some()
}

/// What to tell a thread that has just taken this mutex.
pub fn after_lock(lock: LockId) -> Result<(), c_int> {
    match state_of(lock) {
        None => {}
        Some(State::Locked) => set(lock, None),
        // The memory has been used again, for a mutex that was set up by assignment.
        Some(_) if !is_robust(lock) => set(lock, None),
        Some(State::OwnerDead) => return Err(libc::EOWNERDEAD),
        Some(State::Unrecoverable) => return Err(libc::ENOTRECOVERABLE),
    }
    Ok(())
}

/// Its holder is about to unlock this mutex.
pub fn before_unlock(lock: LockId) {
    if state_of(lock) == Some(State::OwnerDead) && runtime::inspect(move |worker| worker.holds(lock)) {
        set(lock, Some(State::Unrecoverable));
    }
}

/// `pthread_mutex_consistent`.
pub fn make_consistent(lock: LockId) -> c_int {
    if state_of(lock) == Some(State::OwnerDead) && revive(lock) { 0 } else { libc::EINVAL }
}
