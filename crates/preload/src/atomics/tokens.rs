//! Atomic accesses by the protocol's tokens: a call, or for a word that the thread keeps using, a [shortcut](shortcuts).
//!
//! An update is a release, so a call is preceded by the thread's [duties](crate::duties). A shortcut has no time for them. So they
//! are left out in a run of updates, for as long as none of the services shows that it holds anything back.

use super::{crawling, is_contested, is_worker, off_shared_stack};
use crate::base::context::Solo;
use crate::base::{iostreams, layout};
use crate::services::mappings::unseen;
use crate::services::{output, settings, streams};
use crate::synchronisation;
use crate::trust::strict;
use lockclock::runtime::{self, shortcuts};
use lockclock_memory::Address;
use lockclock_protocol::call::{Access, Answer, Atomic, Call, Operation};
use lockclock_protocol::posted::Update;
use lockclock_sys::word::Word;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Updates with no other synchronisation between, after which a shortcut is worth its system calls.
const RUN: u32 = 8;

/// How many there have been, up to that.
static UPDATES: AtomicU32 = AtomicU32::new(0);

/// The thread's last update by a call, if that left its word as it was.
static UNCHANGED: Solo<Option<(usize, Operation)>> = Solo::new();

/// Whether an update repeats that one, as the tries of a spin lock do. It should then begin with a load, for which all can have tokens.
pub fn is_retry(word: Word, operation: Operation) -> bool {
    UNCHANGED.with(move |unchanged| *unchanged == Some((word.address(), operation)))
}

/// To be told of each other call by which the program synchronises.
pub fn end_run() {
    UPDATES.store(0, Relaxed);
}

#[inline(always)]
fn has_duties() -> bool {
    output::may_hold_back() | settings::may_have_changed() | streams::may_have_any() | unseen::are_any()
}

/// Makes an access by a shortcut that the thread already has.
#[inline(always)]
pub fn take_shortcut(word: Word, operation: Operation) -> Option<u128> {
    if operation.access() == Access::Write && has_duties() {
        return None;
    }
    let found = shortcuts::take(word, operation)?;
    if found.has_acquired {
        note_acquire();
    }
    Some(found.value)
}

/// The thread follows all settings at once. Its proxies end only when a stream is next used, since it may be in the middle of that.
#[inline(never)]
fn note_acquire() {
    streams::note_news();
    settings::note_interrupt();
    off_shared_stack(synchronisation::after_acquire);
}

/// Makes an access to a word that other threads may use. `None` if this job or this word has no tokens.
pub fn access(word: Word, operation: Operation, site: usize) -> Option<u128> {
    let atomic = Atomic::new(Address(word.address() as u64), word.range().len() as u8, operation);
    if !atomic.is_valid() || runtime::welcome().job.outlives_workers() {
        return None;
    } else if runtime::ordering::has_begun() {
        strict::await_turn();
        return None;
    }
    let needs_no_duties = operation == Operation::Load || UPDATES.load(Relaxed) >= RUN && !has_duties();
    if needs_no_duties
        && shortcuts::seek(word, operation.access())
        && let Some(found) = take_shortcut(word, operation)
    {
        return Some(found);
    }
    if needs_touch(word.address()) {
        word.load();
    }
    off_shared_stack(move || {
        strict::unless_ordered(|| crawling::time(site, || call(atomic, needs_no_duties)))
    })
}

/// A mapped file's page is filled at its first fault, and a wild pointer must crash.
fn needs_touch(address: usize) -> bool {
    layout::is_windows(address) || !runtime::is_dealt(address)
}

/// Makes some updates of one block as a batch. False if this job or any of these words needs another way.
pub fn make_batch(updates: &[Update]) -> bool {
    let is_ordinary = |page: &[Update]| {
        let first = page[0].address.0 as usize;
        let is_real = |it: &Update| iostreams::stand_in_for_count(it.address.0 as usize, is_worker).is_none();
        is_contested(first) && !needs_touch(first) && page.iter().all(is_real)
    };
    let make = move || {
        synchronisation::insist(Call::Batch(updates.to_vec()));
        note_acquire();
    };
    !runtime::welcome().job.outlives_workers()
        && !runtime::ordering::has_begun()
        && updates.chunk_by(|one, next| one.address.page() == next.address.page()).all(is_ordinary)
        && off_shared_stack(move || strict::unless_ordered(make)).is_some()
}

/// Gives what it has found, and whether it has changed that.
fn call(atomic: Atomic, needs_no_duties: bool) -> (u128, bool) {
    let outcome = if needs_no_duties {
        runtime::call(Call::Atomic(atomic))
    } else {
        let updates = UPDATES.load(Relaxed);
        let outcome = synchronisation::synchronise(Call::Atomic(atomic));
        UPDATES.store(RUN.min(updates + 1), Relaxed);
        outcome
    };
    let Ok(Answer::Found(found)) = outcome else { unreachable!("an atomic access is never refused") };
    note_acquire();
    let Atomic { address, operation, .. } = atomic;
    let has_changed = operation.apply(found).is_some_and(|new| new != found);
    if operation != Operation::Load {
        super::spinning::note_progress();
        UNCHANGED
            .with(move |unchanged| *unchanged = (!has_changed).then_some((address.0 as usize, operation)));
    }
    (found, has_changed)
}
