//! Any call that another program can notice may be its *sign* to read a mapped file: output, a change to another file, a lock.
//!
//! So does the program's own next run, after a kill, go by its file of progress. Copies are therefore written back before each sign.
//! They catch up after a call by which the program may have been given one.
//!
//! A write-back looks only at the blocks whose [tripwires](lockclock_sys::image::Tripwires) say that they may have changed since this thread's last.
//! If there are none, it makes no call. Catching up is a pass over the whole file, unless a [`Proof`] spares that.
//!
//! A job that is killed loses the stores since its last sign, as if it had been killed just then. So that those are few, each thread
//! also writes its own back [without a sign](super::routine).

use super::contents::{Occasion, Writer, publish_stores};
use super::outsiders::HEAD_BYTES;
use super::passes::{COARSE_TICK, time_of_day};
use super::proofs::{Hearing, Proof};
use super::publish_quietly;
use super::runs::clamp;
use super::windows::Window;
use crate::base::context::{Solo, in_program, is_alone, is_child, me};
use crate::base::halting::IS_HALTED;
use crate::base::neighbours::neighbours;
use crate::remote::mapped::{self, MAPPED, Mapped, Slots};
use crate::synchronisation::{self, HAS_HEARD};
use crate::{remote, restart};
use lockclock::runtime;
use lockclock_memory::Block;
use lockclock_protocol::WorkerId;
use lockclock_sys::image::Seen;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// What this thread knew when it last took a sign.
#[derive(Default)]
struct Heard {
    /// The version of the list of windows, and whether a child may have been running. `None` if a window had no proof.
    circumstances: Option<(u64, bool)>,
    proofs: Vec<Proof>,
    time_of_day: Duration,
}

/// Whether no program but a child can get at a window's file.
fn is_jobs_alone(window: &Window) -> bool {
    window.state.is_scratch && !MAPPED.glance_at(|list| list.has_passed_files)
}

/// The addresses from the first copy to the last.
pub(super) fn hull() -> Option<Range<usize>> {
    MAPPED.glance_at(|list| {
        let copies = list.followed().filter(|it| it.is_copy()).map(Mapped::range);
        copies.reduce(|all, next| all.start.min(next.start)..all.end.max(next.end))
    })
}

/// The copies, as of this thread's last write-back.
#[derive(Default)]
pub(super) struct Written {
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
        let is_same = self.circumstances == Some(circumstances);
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
        let hull = hull()?;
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

    /// Writes back what has changed in these blocks.
    pub(super) fn give_blocks(&mut self, blocks: BTreeSet<Block>) {
        if !blocks.is_empty() {
            self.stored = Some(blocks);
            self.renew((neighbours().may_have_children)());
        }
    }

    fn renew(&mut self, may_have_children: bool) {
        synchronisation::before_rpc();
        publish_stores();
        let mut earlier = std::mem::take(&mut self.runs);
        MAPPED.with(|list| {
            self.circumstances = Some((list.version(), may_have_children));
            for listed in list.followed().filter(|it| it.is_copy()) {
                Window::of(listed).locked(|window| self.give(window, &mut earlier, may_have_children));
            }
        });
    }

    /// Writes a locked window back.
    fn give(&mut self, window: &mut Window, earlier: &mut BTreeMap<usize, Seen>, may_have_children: bool) {
        if is_jobs_alone(window) && !may_have_children {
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

static HEARD: Solo<Heard> = Solo::new();
static WRITTEN: Solo<Written> = Solo::new();

/// Whether any window follows its file, and this thread is at a place where it can pass over that. No handler runs during a pass.
pub fn apply() -> bool {
    let may_adjourn = runtime::in_handler() && runtime::handlers::may_call();
    in_program()
        && (!runtime::in_handler() || is_alone() || may_adjourn)
        && mapped::are_any()
        && !(is_child() || IS_HALTED.get())
        && (may_adjourn || !runtime::is_in_call())
}

pub(super) fn may_have_stores() -> bool {
    apply() && mapped::are_any_copies()
}

/// To be called as a thread begins, for [the copies](super::writers::have_stores_noted) that there are already.
pub fn start() {
    if let Some(hull) = runtime::welcome().job.cache.and_then(|_| hull()) {
        runtime::stored_since(u64::MAX, hull);
    }
}

/// To be called before the program gives a sign. It may be in the middle of a function on a stream.
pub fn before_giving() {
    if !may_have_stores() {
        return;
    }
    let may_have_children = (neighbours().may_have_children)();
    WRITTEN.with(|written| {
        if !written.is_current(may_have_children) {
            written.renew(may_have_children);
        }
    });
}

/// Whether a file with this time of change, in seconds, can hold a sign that this thread has not taken. A server's clock may be slow.
pub fn may_be_new(changed: i64) -> bool {
    const SKEW: Duration = Duration::from_secs(1);
    Duration::from_secs(changed.unsigned_abs()) + COARSE_TICK + SKEW >= HEARD.with(|it| it.time_of_day)
}

/// To be called when it may have been given a sign, perhaps by taking its turn at a lock or a semaphore.
pub fn after_taking(is_turn: bool) {
    if !apply() {
        return;
    }
    let has_passed = HEARD.with(|heard| {
        let hearing = Hearing::new(is_turn);
        heard.time_of_day = time_of_day();
        let circumstances = (MAPPED.glance_at(Slots::version), hearing.may_have_children);
        if heard.circumstances == Some(circumstances) && heard.proofs.iter().all(|it| it.holds(&hearing)) {
            return false;
        }
        synchronisation::before_rpc();
        heard.proofs.clear();
        MAPPED.with(|list| {
            heard.circumstances = Some((list.version(), hearing.may_have_children));
            list.followed().for_each(|listed| Window::of(listed).locked(|it| heard.visit(it, &hearing)));
        });
        heard.circumstances.is_none()
    });
    if has_passed {
        publish_quietly();
    }
}

impl Heard {
    /// Has a locked window catch up. A view shows what its kernel does, but natively a child would be on the same machine.
    fn visit(&mut self, window: &mut Window, hearing: &Hearing) {
        if hearing.may_have_children || !(window.state.is_view || is_jobs_alone(window)) {
            match window.take_news(hearing) {
                Some(proof) => self.proofs.push(proof),
                None => self.circumstances = None,
            }
        }
    }
}
