//! Runs of floating-point updates in an OpenMP program, each of which costs one critical section in all.
//!
//! Such updates add to a sum, or scatter a source over a grid. They come close together, and a barrier follows. So all the
//! program's atomics take one lock. It is [kept](super::kept) after such an update if, at that place in the program, the next
//! one or a call has lately been quick to come. Nothing is published meanwhile.
//!
//! Why it is safe. The first update is ordered after the thread's earlier writes, as any atomic instruction is. The others
//! are not, and nothing in the code tells whether they asked to be. So a run of several is [published](end_if_unordered)
//! while all other threads stand still. Even a plain load then sees all of it or none.

use crate::base::commons::Place;
use crate::base::context::{Flag, Solo, is_alone};
use crate::heap;
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use lockclock_sys::clock;
use smart_default::SmartDefault;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

/// Other threads wait while one keeps the lock from one atomic instruction to the next. So that gap counts as short only
/// up to the time that ending a run has lately taken, divided by this, and clamped to [`SHORT_GAP`].
const GAP_SHARE: u32 = 8;
const SHORT_GAP: RangeInclusive<Duration> = Duration::from_micros(100)..=Duration::from_millis(1);
/// A long gap must be made up for by this many short ones. One is forgiven, since a thread can always be preempted.
const PROBATION: u8 = 16;
/// After so many instructions, others have their turn.
const LONGEST_RUN: u32 = 256;

pub(super) static HAS_ONE_LOCK: Flag = Flag::new();
/// False only if no gap is being timed. Every call and system call asks.
static IS_IN_GAP: Flag = Flag::new();
static IS_UNORDERED: Flag = Flag::new();

#[derive(SmartDefault)]
struct Pace {
    /// By place in the program, the short gaps that must still come.
    owed: BTreeMap<u64, u8>,
    /// The latest instruction's place, and when it ended.
    latest: (u64, Duration),
    length: u32,
    #[default(*SHORT_GAP.start())]
    short_gap: Duration,
}

static PACE: Solo<Pace> = Solo::new();

/// To be called before a team's thread is started, or one that a team may follow. If it is the program's first, the program's atomics have one lock.
pub fn choose_one_lock() {
    HAS_ONE_LOCK.set(have_one_lock() || is_alone());
}

/// Whether the program's atomics have one lock. That never changes once it has a second thread.
pub fn have_one_lock() -> bool {
    HAS_ONE_LOCK.get()
}

/// Its name is odd, like that of a word's lock.
pub(super) fn lock() -> LockId {
    LockId(Address(Place::Atomics.lock().0.0 + 1))
}

/// An instruction follows that is ordered after all the thread's writes. A run may begin with it.
pub(super) fn begin() {
    PACE.with(|pace| pace.length = 0);
}

/// One follows that is not.
pub(super) fn go_on() {
    IS_UNORDERED.set(true);
}

/// Whether the section of the one lock has such an update.
pub(super) fn is_unordered() -> bool {
    IS_UNORDERED.get()
}

/// If so, gives the lock up, publishes, and says that it has. A thread that stands still may hold a stream, so this flushes none.
pub(super) fn end_if_unordered() -> bool {
    let end = || {
        for call in [Call::UnlockOwn(lock()), Call::Publish] {
            runtime::call(call).expect("the lock is held, and a publication is never refused");
        }
    };
    let is_unordered = IS_UNORDERED.replace(false);
    if is_unordered {
        heap::before(&Call::UnlockOwn(lock()));
        runtime::interrupts::holding_others(end);
    }
    is_unordered
}

/// Counts an instruction of the run, and tells whether the run must end before it.
pub(super) fn is_too_long() -> bool {
    PACE.with(|pace| {
        pace.length += 1;
        pace.length >= LONGEST_RUN
    })
}

/// Whether the instruction at `site` will probably be followed soon, by another or by a call.
pub(super) fn goes_on_after(site: u64) -> bool {
    PACE.with(|pace| pace.owed.get(&site).is_some_and(|&owed| owed <= PROBATION))
}

/// Runs what ends a run, and notes how long that takes.
pub(super) fn time_ending(end: impl FnOnce()) {
    let began = clock::now();
    end();
    PACE.with(|pace| {
        pace.short_gap =
            (clock::now().saturating_sub(began) / GAP_SHARE).clamp(*SHORT_GAP.start(), *SHORT_GAP.end())
    });
}

/// The program goes on from the instruction at `site`.
pub(super) fn begin_gap(site: u64) {
    PACE.with(|pace| pace.latest = (site, runtime::own_time()));
    IS_IN_GAP.set(true);
}

/// The program has come to an atomic instruction or a call.
pub(super) fn end_gap() {
    if IS_IN_GAP.get() && super::is_worker() {
        IS_IN_GAP.set(false);
        PACE.with(|Pace { owed, latest: (site, ended), short_gap, .. }| {
            let is_short = runtime::own_time().saturating_sub(*ended) < *short_gap;
            let owed = owed.entry(*site).or_insert(PROBATION);
            *owed = if is_short { owed.saturating_sub(1) } else { (*owed + PROBATION).min(2 * PROBATION) };
        });
    }
}
