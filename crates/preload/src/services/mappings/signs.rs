//! Any call that another program can notice may be its *sign* to read a mapped file: output, a change to another file, a lock.
//!
//! So does the program's own next run, after a kill, go by its file of progress. Copies are therefore written back before each sign.
//! They catch up after a call by which the program may have been given one.
//!
//! A write-back looks only at the blocks whose [tripwires](lockclock_sys::image::Tripwires) say that they may have changed since this thread's last.
//! If there are none, it makes no call. Catching up is a pass over the whole file, so for large ones it has a [`Budget`],
//! beyond which it is done only if the file [may have changed](super::stamps).

use super::contents::{Occasion, Writer, publish_stores};
use super::outsiders::{ALL, HEAD_BYTES, SMALL_BYTES, beside_watch};
use super::publish_quietly;
use super::runs::clamp;
use super::windows::{Window, for_each};
use crate::base::context::{Flag, Solo, in_program, is_alone, is_child, me};
use crate::base::halting::IS_HALTED;
use crate::base::neighbours::neighbours;
use crate::remote::mapped::{self, MAPPED, Mapped, Slots};
use crate::synchronisation::{self, HAS_HEARD};
use crate::{remote, restart};
use lockclock::runtime;
use lockclock_memory::Block;
use lockclock_protocol::WorkerId;
use lockclock_sys::clock;
use lockclock_sys::image::Seen;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A thread earns time for passes at this fraction of the time that it spends otherwise.
const WORK_PER_PASS: u32 = 2;
/// It begins with so much, and saves no more than that or the cost of so many passes.
const FIRST_CREDIT: Duration = Duration::from_secs(2);
const PASSES_SAVED: u32 = 8;
/// It searches for other programs' mappings again after so many times as long as the last search took.
const RESTS_PER_SEARCH: u32 = 10;

/// One thread's time for passes over large copies.
#[derive(Default)]
struct Budget {
    /// What it has spent and not yet earned, as of `since`.
    debt: Duration,
    since: Duration,
    last_cost: Duration,
    next_search: Duration,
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

/// The copies, as of this thread's last write-back.
#[derive(Default)]
struct Written {
    /// The version of their list, and whether a child may have been running.
    circumstances: Option<(u64, bool)>,
    /// The runs that another program could be using, by their starts.
    runs: BTreeMap<usize, Seen>,
    /// With `--cache`, a look at one block may evict another, and so trip it. So threads are asked which they have stored to.
    stored: Option<BTreeSet<Block>>,
    /// The number of each one's last answer, and the first thread that did not exist then.
    askings: BTreeMap<WorkerId, u64>,
    unborn: WorkerId,
    /// How many interrupts and signals it had had at its last sign, and how often it had been brought back.
    news: (u32, u64, u64),
}

impl Written {
    fn is_current(&mut self, may_have_children: bool) -> bool {
        let wires = runtime::tripwires();
        let circumstances = (MAPPED.glance_at(Slots::version), may_have_children);
        let is_same = self.circumstances == Some(circumstances) && !IS_OWED.get();
        if is_same && self.runs.values_mut().all(|run| run.is_current(wires)) {
            return true;
        } else if !is_same {
            self.askings.clear();
        }
        self.stored = runtime::welcome().job.cache.and_then(|_| self.ask_threads());
        self.stored.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// The blocks with stores that may have come before this sign, and not before the last. `None` if a thread has come or gone.
    fn ask_threads(&mut self) -> Option<BTreeSet<Block>> {
        let hull = MAPPED.glance_at(|list| {
            let copies = list.followed().filter(|it| it.is_copy()).map(Mapped::range);
            copies.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end))
        })?;
        let mut is_whole = true;
        let mut threads = BTreeSet::from([me()]);
        if !is_alone() && self.may_have_heard() {
            let unborn = remote::first_unborn();
            threads.extend(remote::others());
            is_whole =
                std::mem::replace(&mut self.unborn, unborn) == unborn && self.askings.keys().eq(&threads);
            self.askings.retain(|thread, _| threads.contains(thread));
        }
        let (mut stored, ask) = (BTreeSet::new(), |(asking, hull)| runtime::stored_since(asking, hull));
        for thread in threads {
            let earlier = self.askings.remove(&thread);
            let answer = remote::try_ask(thread, ask, (earlier.unwrap_or(u64::MAX), hull.clone()));
            is_whole &= earlier.is_some() && answer.is_some();
            if let Some((blocks, asking)) = answer {
                stored.extend(blocks);
                self.askings.insert(thread, asking);
            }
        }
        is_whole.then_some(stored)
    }

    /// Whether this thread may have heard from another since it last asked. In a strict job any load may bring a flag.
    fn may_have_heard(&mut self) -> bool {
        let news =
            (runtime::interrupts::latest(), runtime::signals_relayed(), restart::REVIVALS.load(Relaxed));
        if news.2 != self.news.2 {
            // On a new image nobody has noted any stores.
            self.askings.clear();
        }
        HAS_HEARD.replace(false)
            | (std::mem::replace(&mut self.news, news) != news)
            | runtime::ordering::is_on()
    }

    fn renew(&mut self, may_have_children: bool) {
        synchronisation::before_rpc();
        publish_stores();
        IS_OWED.set(false);
        let mut earlier = std::mem::take(&mut self.runs);
        MAPPED.with(|list| {
            self.circumstances = Some((list.version(), may_have_children));
            for listed in list.followed().filter(|it| it.is_copy()) {
                let give = |window: &mut Window| self.give(window, &mut earlier, may_have_children);
                beside_watch(Window::of(listed), |window| window.locked(give));
            }
        });
    }

    /// Writes a locked window back.
    fn give(&mut self, window: &mut Window, earlier: &mut BTreeMap<usize, Seen>, may_have_children: bool) {
        if window.state.watcher.is_some() {
            // A write-back that a child has been spared stays so until that has answered. It may be opening the file just now.
            return IS_OWED.set(true);
        } else if window.trail.get().is_of_removed() && !may_have_children {
            return;
        }
        let (wires, mut parts) = (runtime::tripwires(), Vec::new());
        let is_wanted = |block| self.stored.as_ref().is_none_or(|it| it.contains(&block));
        for run in window.runs.shown(&window.range) {
            let known = earlier.remove(&run.start).filter(|it| *it.range() == run);
            parts.extend(
                self.runs.entry(run.start).or_insert(known.unwrap_or(Seen::new(run))).renew(wires, is_wanted),
            );
        }
        let changed = Vec::from_iter(parts.iter().flat_map(|part| window.changed(part)));
        if changed.is_empty() || !window.can_write() {
            return;
        }
        for part in parts.iter().filter(|_| may_have_children) {
            // This stops the job if a child has changed the same byte, which may have been later.
            window.catch_up(&(window.offset_of(part.start)..window.offset_of(part.end)), Writer::Other);
        }
        for offsets in [HEAD_BYTES..u64::MAX, 0..HEAD_BYTES] {
            let within = changed.iter().map(|piece| clamp(piece, &window.showing(&offsets)));
            window.write_parts(&Vec::from_iter(within.filter(|it| !it.is_empty())), Occasion::Reading);
        }
    }
}

static BUDGET: Solo<Budget> = Solo::new();
static WRITTEN: Solo<Written> = Solo::new();
static IS_OWED: Flag = Flag::new();

/// Whether there is any copy, and this thread is at a place where it can pass over that. No handler runs during a pass.
pub fn apply() -> bool {
    let may_adjourn = runtime::in_handler() && runtime::handlers::may_call();
    in_program()
        && (!runtime::in_handler() || is_alone() || may_adjourn)
        && mapped::are_any_copies()
        && !(is_child() || IS_HALTED.get())
        && (may_adjourn || !runtime::is_in_call())
}

/// To be called before the program gives a sign. It may be in the middle of a function on a stream.
pub fn before_giving() {
    if !apply() {
        return;
    }
    let may_have_children = (neighbours().may_have_children)();
    WRITTEN.with(|written| {
        if !written.is_current(may_have_children) {
            written.renew(may_have_children);
        }
    });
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
        catch_up();
        publish_quietly();
    }
}

/// Has each copy catch up that another program could be using.
fn catch_up() {
    synchronisation::before_rpc();
    let may_have_children = (neighbours().may_have_children)();
    let permits = BUDGET.with(|budget| budget.permits(clock::now()));
    let searches = !permits && BUDGET.with(|budget| clock::now() >= budget.next_search);
    let (mut room, mut has_large, mut searching) = (SMALL_BYTES, false, Duration::ZERO);
    let mut may_have_changed = |window: &mut Window| {
        let began = clock::now();
        let may = window.may_have_changed(searches);
        searching += clock::now().saturating_sub(began);
        may
    };
    let visit = |window: &mut Window| {
        let (bytes, trail, watcher) = window.locked(|it| (it.runs.bytes(), it.trail.get(), it.state.watcher));
        if trail.is_of_removed() && !may_have_children {
            return;
        }
        if let Some(rest) = room.checked_sub(bytes) {
            room = rest;
            beside_watch(window, Window::catch_up_with_others);
        } else if watcher.is_none() && (window.locked(&mut may_have_changed) || permits) {
            has_large = true;
            let pass = |it: &mut Window| it.stamping(|it| it.catch_up(&ALL, Writer::Other));
            beside_watch(window, |window| (window.settle(), window.locked(pass)).1);
        }
    };
    runtime::privately(|| for_each(Mapped::is_copy, visit));
    if searches {
        BUDGET.with(|budget| budget.next_search = clock::now() + searching * RESTS_PER_SEARCH);
    }
    if has_large {
        BUDGET.with(|budget| budget.charge(clock::now()));
    }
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
