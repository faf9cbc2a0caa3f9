//! Reaching the stack of a thread that is no ancestor, as a pool's workers do that hand each other tasks.
//!
//! A [stack] is private until its thread creates another. The first stranger to touch it before that has the owner's deputy *withdraw* it,
//! and writes its frames to shared memory. The owner takes no part, so it may be computing or asleep anywhere. It maps the shared pages
//! at its next fault there. A stack that no stranger touches costs nothing.
//!
//! Why it is safe. The frames are copied after the owner has lost the right to store to them. Nobody maps the shared pages but under
//! the lock that they were written and published under, or after the creation by which the owner has published them. In a strict job any
//! store may be a flag, so a stranger also waits until the owner has shown its earlier stores.
//!
//! Where a copy would not be right, the stack is *pinned*, and a stranger's access stops the job: after an atomic access to it, which has
//! published nothing; in a job that may discard the owner's sections; after a `fork`, whose child reads the private pages; and where an
//! earlier stack may have left its bytes. A stack is shared at once if strangers have reached an earlier one there, since they would take no fault.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{Flag, IS_PROGRAMS, MAIN, ProcessWide, is_alone, is_child, me};
use crate::base::layout::{self, Arena, THREAD_ARENAS};
use crate::base::{arenas, stack};
use crate::remote;
use lockclock::runtime::{self, ordering};
use lockclock_protocol::call::Call;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use serde::{Deserialize, Serialize};
use std::ops::Range;

enum State {
    Pinned,
    Private(Range<usize>),
    /// Nothing is mapped in its place.
    Withdrawn(Range<usize>),
    /// The owner has shared it, and is about to publish it.
    BeingLent,
    Shared(Range<usize>),
}

/// What a stranger is told.
#[derive(Serialize, Deserialize)]
enum Reply {
    Refused,
    Later,
    /// It may map these pages. The bulk, if there is any, is to be written at their end.
    Granted(Range<usize>),
}

/// This thread's. The program's thread must take it on another stack, since it could not serve a fault meanwhile.
static STATE: ProcessWide<State> = ProcessWide::new(State::Pinned);
/// False once the program's thread knows that its stack stays as it is.
static MAY_BE_WITHDRAWN: Flag = Flag::new();
/// The last byte of each stack that a stranger has mapped.
// SAFETY: zeroes are an empty list.
static REACHED: Record<List<usize, { 2 * THREAD_ARENAS }>> = unsafe { Record::at(Place::Stacks) };

fn with_state<R>(work: impl FnOnce(&mut State) -> R) -> R {
    runtime::privately(|| runtime::on_private_stack(move || STATE.with(work)))
}

/// To be called before this thread's first frame.
pub fn start() {
    let (arena, own) = (arenas::own(), stack::own().0);
    if arena.may_be_inherited {
        if REACHED.with(|all| all.iter().any(|it| arena.stack_area().contains(it))) {
            lend_during(drop);
        }
    } else if me() != MAIN && !runtime::welcome().job.outlives(me()) {
        MAY_BE_WITHDRAWN.set(true);
        with_state(move |state| *state = State::Private(own));
    }
}

/// Keeps this thread's stack from being withdrawn, or maps it if that is too late.
#[inline]
pub fn pin() {
    if MAY_BE_WITHDRAWN.get() {
        settle(State::Pinned);
    }
}

fn settle(next: State) {
    let is_withdrawn = with_state(move |state| {
        if matches!(state, State::Private(_) | State::Pinned) {
            *state = next;
        }
        matches!(state, State::Withdrawn(_))
    });
    if is_withdrawn {
        runtime::on_private_stack(map_own);
    }
    MAY_BE_WITHDRAWN.set(false);
}

/// [Lends](stack::lend) this thread's stack, for a creation that publishes it.
pub fn lend_during<R>(create: impl FnOnce(Vec<Range<usize>>) -> R) -> R {
    settle(State::BeingLent);
    let (result, own) = (create(stack::lend()), stack::own().0);
    with_state(move |state| *state = State::Shared(own));
    result
}

/// Serves a fault on this thread's stack, if that has been withdrawn.
pub fn recover(address: usize) -> bool {
    let is_served = runtime::is_withdrawn(address) && IS_PROGRAMS.get() && runtime::may_fault();
    if is_served {
        runtime::on_private_stack(map_own);
    }
    is_served
}

fn map_own() {
    REACHED.with(|_| {
        STATE.with(|state| {
            if let State::Withdrawn(pages) = state {
                // SAFETY: nothing is there.
                unsafe { runtime::share(pages.clone()) };
                stack::note_shared();
                *state = State::Shared(pages.clone());
            }
        })
    });
}

/// Makes another thread's frames at `address` reachable, if they are not yet. False if it has not done so.
#[inline]
pub fn reach(address: usize) -> bool {
    matches!(layout::arena_use(address), Some(Arena::Stack))
        && !runtime::is_shared(address)
        && IS_PROGRAMS.get()
        && !arenas::own().stack_area().contains(&address)
        && !(is_alone() || is_child())
        && runtime::may_fault()
        // This thread's own stack may be withdrawn meanwhile, and cannot be mapped while it has the lock.
        && runtime::on_private_stack(move || runtime::without_unwinding(|| borrow(address)))
}

fn borrow(address: usize) -> bool {
    let owner = arenas::tenant_at(address);
    loop {
        let reply = REACHED.with(|reached| {
            let (reply, frames) = remote::ask_with(owner, give, address, &[], || false)?;
            if let Reply::Granted(pages) = &reply {
                map(pages, &frames);
                if !reached.contains(&(pages.end - 1)) {
                    reached.push(pages.end - 1);
                }
            }
            Some(reply)
        });
        match reply {
            None | Some(Reply::Refused) => return false,
            Some(Reply::Later) => {}
            Some(Reply::Granted(_)) => break,
        }
    }
    if ordering::has_begun() {
        remote::try_ask(owner, |()| ordering::await_showing(), ());
    }
    true
}

fn map(pages: &Range<usize>, frames: &[u8]) {
    // This worker may have a part already, from before the stack grew or changed hands.
    let mut missing = rangemap::RangeSet::from_iter([pages.clone()]);
    runtime::shared_ranges().filter(|it| !it.is_empty()).for_each(|it| missing.remove(it));
    // SAFETY: they lie in another worker's arena, where this one has nothing. Nobody uses them before the frames are there.
    unsafe {
        missing.into_iter().for_each(|part| runtime::share(part));
        frames.as_ptr().copy_to((pages.end - frames.len()) as *mut u8, frames.len());
    }
    if !frames.is_empty() {
        runtime::call(Call::PublishSection(Place::Stacks.lock())).expect("the record's lock is held");
    }
}

/// For the owner's deputy.
fn give(address: usize, frames: &mut Vec<u8>) -> Reply {
    STATE.with(|state| match state {
        State::Private(pages) if pages.contains(&address) => {
            let pages = pages.clone();
            *frames = withdraw(&pages);
            *state = State::Withdrawn(pages.clone());
            Reply::Granted(pages)
        }
        State::Withdrawn(pages) | State::Shared(pages) if pages.contains(&address) => {
            Reply::Granted(pages.clone())
        }
        State::BeingLent => Reply::Later,
        _ => Reply::Refused,
    })
}

/// Takes the private pages away from the program's thread, and gives what their end held.
fn withdraw(pages: &Range<usize>) -> Vec<u8> {
    let (start, flags) = (pages.start as *mut _, MapFlags::PRIVATE | MapFlags::NORESERVE | MapFlags::FIXED);
    runtime::withdraw(pages);
    // SAFETY: a fault there waits for the stranger's lock, and is then served.
    unsafe {
        mprotect(start, pages.len(), MprotectFlags::READ).expect("the stack is mapped");
        let lowest = stack::lowest_used(pages, None);
        let frames = std::slice::from_raw_parts(lowest as *const u8, pages.end - lowest).to_vec();
        mmap_anonymous(start, pages.len(), ProtFlags::empty(), flags).expect("a mapping can be replaced");
        frames
    }
}
