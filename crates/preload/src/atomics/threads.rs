//! Changes a shared word for a thread, under a lock of the job's that is named after the word.
//!
//! Why it is safe. The lock puts the changes of a word in one order, and shows each its predecessor's result. Before
//! the change, the thread publishes and then interrupts all others, which give up their stale pages. So whoever sees the
//! new value sees all that came before, even by a plain load.
//! All others stand still while the change is published, so they agree on the order of the changes of different words too.
//! That publication also means that the thread goes on only when the new value is there for all, and that it sees what
//! others published until then. So each change is a full fence, as it is on one x86-64 machine.
//!
//! A change that is [left to a section](cuts) is held back instead. Once all have been interrupted nobody can load the old value, and
//! nobody loads the new one before it is in its page.

use super::kept::{self, Effect};
use super::word::Word;
use super::{crawling, lock_of, order_writes, publish, refresh, runs, spinning};
use crate::base::cuts;
use crate::heap;
use crate::remote::sleepers;
use crate::synchronisation::{self, insist};
use crate::trust::strict;
use lockclock::runtime;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;

/// Has `execute` do the work of the instruction or call at `site`. It gives false if that is a compare-and-swap, and has failed.
/// An update that `is_relaxed` may be part of a [run](runs).
pub fn update(word: Word, site: usize, is_relaxed: bool, execute: &mut dyn FnMut() -> bool) {
    let update = || under_lock(word, site as u64, is_relaxed && runs::have_one_lock(), execute);
    crawling::time(site, || runtime::holding_handlers(|| strict::around_update(update)));
    sleepers::after_update();
}

fn under_lock(word: Word, site: u64, is_in_run: bool, execute: &mut dyn FnMut() -> bool) -> Effect {
    runs::end_gap();
    // Any update may be a flag, and a kept lock may be given up where no service can be called. One that has work to do ends the run.
    if kept::has_one() {
        synchronisation::before_joining_run();
    }
    let lock = lock_of(word.address());
    let previous = kept::take(lock, |effect| match effect {
        _ if runs::is_unordered() && !is_in_run => false,
        Effect::Failed => true,
        _ => is_in_run && !runs::is_too_long(),
    });
    if is_in_run && previous.is_some_and(|effect| effect != Effect::Failed || runs::is_unordered()) {
        runs::go_on();
    } else {
        // A swap that is tried again has been ordered already, and others are waiting for its lock.
        if previous != Some(Effect::Failed) || runtime::ordering::has_private_stores() {
            order_writes();
        }
        runs::begin();
    }
    if previous.is_none() {
        cuts::lock_when_free(&[word.range()], lock, insist);
    }

    // This lock's unlock must not save a value that the sections around it may yet discard.
    let (before, is_unsaved) = (word.load(), cuts::are_outer_bytes(word.range()));
    let effect = match execute() {
        false => Effect::Failed,
        true if word.load() == before && !is_unsaved => Effect::Unchanged,
        true => Effect::Changed,
    };
    if effect == Effect::Changed && cuts::leave_word_to_section(lock) {
        runtime::interrupts::send();
        insist(Call::UnlockOwn(lock));
        refresh();
        return effect;
    }
    let is_unshown = effect == Effect::Changed && must_hold();
    if is_in_run && is_unshown {
        runs::go_on();
    }
    let is_worth_keeping = match effect {
        // A thread that keeps failing is waiting for another to change the word.
        Effect::Failed => previous != Some(Effect::Failed),
        _ => is_in_run && runs::goes_on_after(site),
    };
    if is_worth_keeping && spinning::is_watched() && kept::is_possible() {
        kept::keep(lock, effect);
    } else {
        runs::time_ending(|| {
            if !runs::end_if_unordered() {
                unlock(lock, is_unshown);
            }
            publish();
        });
    }
    if is_in_run {
        runs::begin_gap(site);
    }
    effect
}

/// Whether others must be held while a change is passed on. Where stores are ordered, any call does that.
fn must_hold() -> bool {
    !runtime::ordering::is_on() || runtime::in_handler()
}

/// Gives up the lock of a word. If its change `is_unshown`, all other threads stand still until that is published. Otherwise two that read
/// two words by plain loads could see their changes in opposite orders.
fn unlock(lock: LockId, is_unshown: bool) {
    if !is_unshown {
        return insist(Call::UnlockOwn(lock));
    }
    let calls = [Call::UnlockOwn(lock), Call::Publish];
    calls.iter().for_each(heap::before);
    let make = |call| _ = runtime::call(call).expect("the word's lock is held");
    runtime::interrupts::holding_others(|| calls.into_iter().for_each(make));
}
