//! The write-backs that no [sign](super::signs) asks for. They bound what a job loses that is killed.
//!
//! A thread writes its own stores back before it waits in the kernel. Otherwise it does so now and then: as it synchronises or ends, and at a
//! tick of its timer. Other threads' stores are left to those, so one that only watches them fetches nothing. But a thread that waits for
//! others or has ended does nothing more. So the stores of one that waits fall to the thread before it that runs, and the stores
//! of one that has ended to the thread that has joined it.

use super::signs::{Written, before_giving, hull, may_have_stores};
use crate::base::commons;
use crate::base::context::{Solo, is_alone};
use crate::base::neighbours::neighbours;
use crate::remote;
use crate::remote::mapped::{MAPPED, Slots};
use lockclock::runtime;
use lockclock_memory::Block;
use lockclock_protocol::call::{Call, Question};
use lockclock_sys::clock;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Each kind of them is due after so long, and after so many times as long as it last took.
const INTERVAL: Duration = Duration::from_secs(10);
const RESTS_PER_WRITE_BACK: u32 = 100;
/// A thread counts as waiting once it has neither synchronised nor had a tick for so long.
const STILLNESS: Duration = Duration::from_secs(1);

/// A tick may come in the middle of a thread's work. So it does not put off the write-back of the finished work at the next barrier.
#[derive(Clone, Copy)]
enum Moment {
    Synchronising,
    Tick,
}

#[derive(Default)]
struct Own {
    written: Written,
    /// The version of the list of copies in which its stores are being noted.
    noted: Option<u64>,
    /// For each [`Moment`].
    is_due_at: [Option<Duration>; 2],
    has_joined: bool,
}

static OWN: Solo<Own> = Solo::new();
/// For other threads' questions: the asking up to which this one has written its stores back, and when it last ran, in milliseconds.
static ASKING: AtomicU64 = AtomicU64::new(u64::MAX);
static RAN_AT: AtomicU64 = AtomicU64::new(0);

impl Own {
    /// From now on its stores to every copy are noted, with those that it has yet to publish.
    fn note_stores(&mut self) {
        let version = MAPPED.glance_at(Slots::version);
        if self.noted.replace(version) != Some(version)
            && let Some(hull) = hull()
        {
            ASKING.fetch_min(runtime::stored_since(u64::MAX, hull).1, Relaxed);
            runtime::tripwires();
        }
    }

    /// Writes its own stores back, and those that `others` have made in these blocks.
    fn write_back(&mut self, others: impl FnOnce(&Range<usize>) -> BTreeSet<Block>) {
        let Some(hull) = hull() else { return };
        self.note_stores();
        let mut blocks = others(&hull);
        runtime::tripwires();
        let (stored, latest) = runtime::stored_since(ASKING.load(Relaxed), hull);
        blocks.extend(stored);
        self.written.give_blocks(blocks);
        ASKING.store(latest, Relaxed);
    }
}

/// To be told of each mapping that becomes a copy.
pub(super) fn note_copy() {
    if is_alone() {
        (neighbours().start_ticks)();
    }
}

/// To be called before the thread waits in the kernel.
pub fn before_waiting() {
    if may_have_stores() {
        OWN.with(|own| own.write_back(|_| BTreeSet::new()));
        // One that only wakes now and then has no ticks.
        if !runtime::in_handler() {
            when_due(Moment::Tick, || {});
        }
    }
}

/// To be told of each call by which it synchronises.
pub fn before(call: &Call) {
    let is_join = matches!(call, Call::Ask(Question::Join { .. }));
    let is_programs = match *call {
        Call::Lock(lock) => commons::is_programs(lock),
        _ => is_join || matches!(call, Call::Ask(Question::Barrier(_) | Question::Leave { .. })),
    };
    if is_programs && !runtime::in_handler() && may_have_stores() {
        when_due(Moment::Synchronising, || {});
        OWN.with(|own| own.has_joined |= is_join);
    }
}

/// To be told of each tick at which the thread may synchronise. It must `prepare` for that.
pub fn tick(prepare: impl FnOnce()) {
    if may_have_stores() {
        when_due(Moment::Tick, prepare);
    }
}

fn when_due(moment: Moment, prepare: impl FnOnce()) {
    let began = clock::now();
    RAN_AT.store(began.as_millis() as u64, Relaxed);
    let is_due_at = OWN.with(|own| {
        own.note_stores();
        *own.is_due_at[moment as usize].get_or_insert(began + INTERVAL)
    });
    if began >= is_due_at && !commons::is_in_programs_section() {
        prepare();
        OWN.with(|own| own.write_back(stores_of_waiters));
        if OWN.with(|own| std::mem::take(&mut own.has_joined)) {
            before_giving();
        }
        let rest = INTERVAL.max(clock::now().saturating_sub(began) * RESTS_PER_WRITE_BACK);
        OWN.with(|own| own.is_due_at[moment as usize] = Some(began + rest));
    }
}

/// The blocks with unwritten stores of the threads that follow this one, as far as those wait.
fn stores_of_waiters(hull: &Range<usize>) -> BTreeSet<Block> {
    let ask = |hull: Range<usize>| {
        let waits = clock::now() >= Duration::from_millis(RAN_AT.load(Relaxed)) + STILLNESS;
        waits.then(|| runtime::stored_since(ASKING.load(Relaxed), hull).0)
    };
    if is_alone() {
        return BTreeSet::new();
    }
    let answers = remote::successors().filter_map(|thread| remote::try_ask(thread, ask, hull.clone()));
    answers.map_while(|blocks| blocks).flatten().collect()
}
