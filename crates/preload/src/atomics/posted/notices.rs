//! What threads tell each other so that updates are not posted: the locks that are taken in earnest, and the words that are polled.
//!
//! Only speed depends on the second. A thread that polls a word would wait long for each posted update, so it lists that word.
//! One that polls in another way can only say that it does.

use super::own_thread::{OwnThread, run};
use crate::atomics::{self, off_shared_stack, runs};
use crate::base::commons::{List, Place, Record};
use crate::base::context::{Flag, Solo};
use crate::base::single_thread;
use crate::synchronisation;
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_protocol::posted::{COUNTERS, Commons, Names, Thread};
use std::collections::BTreeSet;
use std::mem::offset_of;

/// Further ones are not listed.
const MOST_POLLED: usize = 128;
/// A thread polls a word if it is found loading it twice within so many samples.
const SAMPLES_KEPT: usize = 4;

#[repr(C)]
struct Notices {
    names: [u8; Names::BYTES],
    polled: List<Address, MOST_POLLED>,
    has_poller: bool,
    counters: Counters,
}

/// Their page is withheld from a thread that has updates for them, so it has nothing else.
#[repr(C, align(4096))]
struct Counters([u64; COUNTERS]);

// SAFETY: zeroes are no marks, and an empty list.
static NOTICES: Record<Notices> = unsafe { Record::at(Place::Posted) };
/// Whether the thread's next atomic load is to be looked at.
static WANTS_SAMPLE: Flag = Flag::new();
static OWN: Solo<Own> = Solo::new();

#[derive(Default)]
struct Own {
    samples: [usize; SAMPLES_KEPT],
    /// The locks that this thread has taken in earnest.
    taken: BTreeSet<LockId>,
}

pub fn commons() -> Commons {
    Commons { lock: runs::lock(), names: Names(Address(NOTICES.pointer().addr() as u64)) }
}

/// The word that counts a name's [reading sections](lockclock_protocol::posted::Arbiter).
pub(super) fn counter(index: usize) -> Address {
    Address((NOTICES.pointer().addr() + offset_of!(Notices, counters) + index * size_of::<u64>()) as u64)
}

/// Notes that the thread takes this lock in earnest, and tells whether that is its first time.
pub(super) fn is_first_section(name: LockId) -> bool {
    OWN.with(|own| own.taken.insert(name))
}

/// If so, this must follow once it has the lock.
pub fn begin_first_section(name: LockId) {
    if atomics::has_company() {
        off_shared_stack(move || run(commons().begin_first_section(name, &mut OwnThread)));
    }
}

/// Whether a thread has taken this lock in earnest.
pub fn is_taken(name: LockId) -> bool {
    run(commons().names.is_taken(name, &mut OwnThread))
}

pub(super) fn polled_words() -> List<Address, MOST_POLLED> {
    NOTICES.glance_at(|notices| notices.polled.clone())
}

/// Whether a word is polled, and whether any of its page is.
pub(super) fn polled(word: Address) -> (bool, bool) {
    NOTICES.glance_at(|it| (it.polled.contains(&word), it.polled.iter().any(|it| it.page() == word.page())))
}

/// Whether any thread has ever been found polling, for whatever it was.
pub(super) fn has_poller() -> bool {
    NOTICES.glance_at(|notices| notices.has_poller)
}

/// For a thread that has been found so, and is about to pass on its stores.
pub fn note_poller() {
    let may_store = || {
        !single_thread::is_single()
            && !runtime::in_handler()
            && !runtime::ordering::has_begun()
            && runtime::inspect(|worker| worker.held().next().is_none())
    };
    if runs::have_one_lock() && atomics::is_worker() && may_store() && !has_poller() {
        // SAFETY: it is the runtime's own byte, and all store the same value.
        unsafe { (&raw mut (*NOTICES.pointer()).has_poller).write_volatile(true) };
    }
}

pub(super) fn ask_for_sample() {
    WANTS_SAMPLE.set(runs::have_one_lock());
}

#[inline(always)]
pub(super) fn wants_sample() -> bool {
    WANTS_SAMPLE.get()
}

/// Looks at an atomic load of a shared word, if a sample is wanted.
pub(super) fn sample(word: usize) {
    if !WANTS_SAMPLE.replace(false) || !atomics::has_company() || runtime::in_handler() {
        return;
    }
    let is_again = OWN.with(|own| {
        let is_again = own.samples.contains(&word);
        own.samples.rotate_right(1);
        own.samples[0] = word;
        is_again
    });
    if is_again && runtime::inspect(|worker| worker.held().next().is_none()) {
        list(Address(word as u64));
    }
}

/// Lists a word as polled, and tells whether it has.
fn list(word: Address) -> bool {
    let is_wanted = move |notices: &Notices| !notices.polled.is_full() && !notices.polled.contains(&word);
    let may = NOTICES.glance_at(is_wanted);
    if may {
        off_shared_stack(move || {
            NOTICES.with(|notices| notices.polled.extend(is_wanted(notices).then_some(word)));
            synchronisation::publish();
        });
    }
    may
}

/// The same, and has all other threads see that at once.
pub(super) fn demand(word: Address) {
    if list(word) {
        off_shared_stack(|| runtime::privately(|| run(OwnThread.call_unseen(vec![Call::Publish]))));
    }
}
