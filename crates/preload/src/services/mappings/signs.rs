//! Any call that another program can notice may be its *sign* to read a mapped file: output, a change to another file, a lock.
//!
//! So does the program's own next run, after a kill, go by its file of progress. Copies are therefore written back before each sign.
//! They catch up after a call by which the program may have been given one.
//!
//! That is a pass over each copy, since no worker knows which pages have been stored to. Small ones always get it. Passes over large ones
//! have a [`Budget`], which only signs in quick succession exhaust. A write-back is then owed, and made at a later sign or wait.

use super::outsiders::{SMALL_BYTES, beside_watch};
use super::publish_quietly;
use super::windows::{Window, for_each, may_fill};
use crate::base::context::{Flag, Solo, in_program, is_child};
use crate::base::halting::IS_HALTED;
use crate::base::neighbours::neighbours;
use crate::remote::mapped::{MAPPED, Mapped};
use crate::synchronisation;
use lockclock::runtime;
use lockclock_sys::clock;
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;
use std::time::Duration;

/// A thread earns time for passes at this fraction of the time that it spends otherwise.
const WORK_PER_PASS: u32 = 2;
/// It begins with so much, and saves no more than that or the cost of so many passes.
const FIRST_CREDIT: Duration = Duration::from_secs(2);
const PASSES_SAVED: u32 = 8;

/// One thread's time for passes over large copies.
#[derive(Default)]
struct Budget {
    /// What it has spent and not yet earned, as of `since`.
    debt: Duration,
    since: Duration,
    last_cost: Duration,
}

impl Budget {
    fn permits(&mut self, now: Duration) -> bool {
        let earned = now.saturating_sub(std::mem::replace(&mut self.since, now)) / WORK_PER_PASS;
        self.debt = self.debt.saturating_sub(earned);
        self.debt < FIRST_CREDIT.max(self.last_cost * PASSES_SAVED)
    }

    fn charge(&mut self, now: Duration) {
        self.last_cost = now.saturating_sub(std::mem::replace(&mut self.since, now));
        self.debt += self.last_cost;
    }
}

static BUDGET: Solo<Budget> = Solo::new();
/// A hash of the copies' files, if the last pass found that none has a name. It spares the locks of later ones.
static NAMELESS: Solo<Option<u64>> = Solo::new();
static IS_OWED: Flag = Flag::new();

fn is_copy(mapped: &Mapped) -> bool {
    mapped.is_writable && !mapped.is_private
}

/// Whether there is any copy, and this thread is at a place where it can pass over that. A section that must stay whole gives no sign.
pub fn apply() -> bool {
    in_program()
        && !runtime::in_handler()
        && MAPPED.glance_at(|list| list.followed().any(is_copy))
        && !(is_child() || IS_HALTED.get() || runtime::is_in_call())
        && may_fill()
}

/// To be called before the program gives a sign. It may be in the middle of a function on a stream.
pub fn before_giving() {
    if !apply() {
        return;
    }
    let may_have_children = (neighbours().may_have_children)();
    let write_back = |window: &mut Window| {
        if window.locked(|it| it.has_stores()) {
            if may_have_children {
                // This stops the job if a child has changed the same byte, which may have been later.
                window.catch_up_with_others();
            }
            window.give_all_stores();
        }
    };
    IS_OWED.set(!pass(write_back));
}

/// To be called before it waits, perhaps for the answer to one.
pub fn before_waiting() {
    if IS_OWED.get() {
        before_giving();
    }
}

/// To be called when it may have been given one.
pub fn after_taking() {
    if apply() {
        pass(Window::catch_up_with_others);
        publish_quietly();
    }
}

/// Runs `work` on each copy that another program could be using. False if any has been left out.
fn pass(work: impl Fn(&mut Window)) -> bool {
    let may_have_children = (neighbours().may_have_children)();
    let files = MAPPED.glance_at(|list| {
        list.followed()
            .filter(|it| is_copy(it))
            .fold(0, |sum, it| FxBuildHasher.hash_one((sum, it.slot, it.file.inode)))
    });
    if !may_have_children && NAMELESS.with(|it| *it == Some(files)) {
        return true;
    }
    synchronisation::before_rpc();
    let mut has_any = false;
    let permits = BUDGET.with(|budget| budget.permits(clock::now()));
    let (mut room, mut has_large, mut is_whole) = (SMALL_BYTES, false, true);
    let visit = |window: &mut Window| {
        let (bytes, trail, watcher) = window.locked(|it| (it.runs.bytes(), it.trail.get(), it.state.watcher));
        if trail.is_of_removed() && !may_have_children {
            return;
        }
        has_any = true;
        if let Some(rest) = room.checked_sub(bytes) {
            room = rest;
        } else if permits && watcher.is_none() {
            has_large = true;
        } else {
            // A write-back that a child has been spared stays so until that has answered. It may be opening the file just now.
            is_whole = false;
            return;
        }
        beside_watch(window, &work);
    };
    runtime::privately(|| for_each(is_copy, visit));
    NAMELESS.with(|it| *it = (!has_any).then_some(files));
    if has_large {
        BUDGET.with(|budget| budget.charge(clock::now()));
    }
    is_whole
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 signs get a pass that takes a second, if so many milliseconds of work come before each.
    fn passes(work: u64) -> usize {
        let (mut budget, mut now) = (Budget::default(), Duration::ZERO);
        let sign = |_: &u32| {
            now += Duration::from_millis(work);
            let permits = budget.permits(now);
            if permits {
                now += Duration::from_secs(1);
                budget.charge(now);
            }
            permits
        };
        (0..1000).filter(sign).count()
    }

    #[test]
    fn only_signs_in_quick_succession_go_without_a_pass() {
        assert_eq!([passes(2000), passes(0)], [1000, 8]);
    }
}
