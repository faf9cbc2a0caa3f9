//! Locks that a rank has left in the middle of a section, after part of that had been saved.
//!
//! Where the job ends with any of its workers, an atomic's change is saved at once, and a post or a barrier saves the open sections so far.
//! Where it outlives them, a section is [cut](Call::LeaveToOuter) if another has long waited for its atomic. An exit cannot discard such
//! sections whole, so it saves the rest, and nobody may be granted their locks: all as on one machine. Such a lock is *barred*, in
//! the jobs that resume this one too.
//!
//! Why it is safe. The rank leaves a mark in the lock's first word, and has every node told that there are marks, before it
//! gives the lock up. Only then does anybody look at that word. Whatever sets the lock up anew overwrites it.

use super::fatal::fatal;
use super::state::{on_private_stack, runtime, with_driver};
use super::{calls, host};
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::Mode;

/// No lock of any kind begins with it otherwise.
const MARK: u32 = 0xBA77_ED01;

/// A reader's seat is named by the address of its read-write lock, with its number in the bits from this one up.
pub const ADDRESS_BITS: u32 = 47;
/// Where in such a lock all its seats have their mark.
pub const SEATS_MARK: u64 = 32;

fn first_word(LockId(Address(name)): LockId) -> *mut u32 {
    let address = name % (1 << ADDRESS_BITS);
    (if address == name { address } else { address + SEATS_MARK }) as *mut u32
}

/// For a rank that has just taken one of the program's locks: tells whether that is barred.
///
/// # Safety
/// The lock must be an object in a region, of four bytes or more, whose first word is not the program's data. Or it is a seat of one.
pub unsafe fn is_barred(lock: LockId) -> bool {
    let may_be = host::find().map_or_else(|| super::note_held(lock), |host| host.note_held(lock));
    // SAFETY: the caller's promise.
    may_be && unsafe { first_word(lock).read_unaligned() } == MARK
}

/// Leaves the mark in a lock. Nobody looks for it before a [`Question::Orphan`].
///
/// # Safety
/// As for [`is_barred`].
pub unsafe fn mark(lock: LockId) {
    // SAFETY: the caller's promise.
    unsafe { first_word(lock).write_unaligned(MARK) };
}

/// Makes a barred lock an ordinary one, which begins with `word`. False if it was one already.
///
/// # Safety
/// As for [`is_barred`], but the lock need not be held.
pub unsafe fn lift(lock: LockId, word: u32) -> bool {
    // SAFETY: the caller's promise.
    unsafe { is_barred(lock).then(|| first_word(lock).write_unaligned(word)).is_some() }
}

/// Ends a rank that would wait for a barred lock for ever.
pub fn refuse(LockId(Address(address)): LockId) -> ! {
    if super::welcome().run > 1 {
        fatal(format_args!(
            "a rank waits for the lock at {address:#x}, but its holder, in this job or an earlier one, ended when part of its section \
             had been saved; repair what it guards, and set the lock up anew"
        ))
    }
    fatal(format_args!(
        "a rank waits for the lock at {address:#x}, but another has exited while it held that, and part of its section had been \
         saved; unlock before the exit"
    ))
}

/// Whether this job's locks can be barred.
pub(super) fn is_possible() -> bool {
    runtime().welcome.job.mode != Mode::Threads
}

/// Whether an exit would have to bar any now.
pub(super) fn is_due() -> bool {
    if !is_possible() {
        return false;
    }
    // Only an answer of the node's tells of a cut.
    if on_private_stack(|| with_driver(|it| it.worker().may_be_cut() && !it.is_in_call())) {
        calls::make_from(None, Call::Alive(runtime().welcome.worker), None).expect("it is never refused");
    }
    on_private_stack(|| with_driver(|driver| driver.worker().cut_sections().next().is_some()))
}

/// Saves the open sections so far and bars their locks, if that is due. It is for the thread that is ending the rank. The others may never
/// give up their turn, so it takes none.
pub(super) fn bar_open_sections() {
    if !is_due() {
        return;
    }
    let call = |call| _ = calls::make_from(None, call, None).expect("none of these is refused");
    // That finds the latest writes.
    call(Call::PublishAroundSections);
    let (cut, begun): (Vec<_>, Vec<_>) = on_private_stack(|| {
        with_driver(|it| (it.worker().cut_sections().collect(), it.worker().begun_sections().collect()))
    });
    // An inner section that is still whole is to be discarded, unless the node would keep its lock too, or earlier writes would go with it.
    let is_outlived = runtime().welcome.job.outlives_workers();
    let follows_unsaved =
        |&inner: &LockId| on_private_stack(|| with_driver(|it| it.worker().has_unsaved_outside(inner)));
    let saves_rest = is_outlived || begun.iter().find(|lock| !cut.contains(lock)).is_none_or(follows_unsaved);
    let locks = if saves_rest { begun } else { cut };
    for &lock in &locks {
        // An inner section saves the mark alone. No object has this address, and no atomic's lock.
        let inner = LockId(Address(lock.0.0 + 2));
        call(Call::Lock(inner));
        // SAFETY: it was given to `is_barred`, and is still held.
        unsafe { mark(lock) };
        call(Call::UnlockOwn(inner));
    }
    let saved = locks.first().copied().filter(|_| saves_rest);
    call(saved.map_or(Call::PublishAroundSections, Call::PublishSection));
    call(Call::Ask(Question::Orphan));
    if is_outlived {
        locks.into_iter().rev().map(Call::UnlockOwn).for_each(call);
    }
}
