//! Release stores between ranks. They are plain moves, so a rank that waits for one has [all its stores ordered](runtime::ordering).
//!
//! The sign is a loop in the executable that [polls](super::polls) by way of a pointer, since a rank's globals are its own. All ranks have the
//! same executable, so all of them then take interrupts. Each shows its stores before any call, before a system call that may wait, and by a timer.
//!
//! That needs a rank with one thread, since no other would stand still for a writer. It ends when a second is created.
//! Stores within the program's sections are left as they are, and go with the unlock.

use super::ordering::is_chosen;
use super::ticks;
use crate::base::context::{Flag, ProcessWide};
use lockclock::runtime::{self, ordering};
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// A rank that is in no known loop shows its stores after so many ticks.
const TICKS_PER_SHOWING: u32 = 16;

/// The code of the loops that poll.
static LOOPS: ProcessWide<Vec<Range<usize>>> = ProcessWide::new(Vec::new());
static IS_WANTED: Flag = Flag::new();
static HAS_TIMER: Flag = Flag::new();

/// To be told of the executable's loops. Tells whether stores are to be ordered.
pub(super) fn choose(loops: Vec<Range<usize>>) -> bool {
    IS_WANTED.set(lockclock::ranks() > 1 && is_chosen(!loops.is_empty()));
    LOOPS.with(|known| *known = loops);
    IS_WANTED.get()
}

pub(super) fn are_wanted() -> bool {
    IS_WANTED.get()
}

/// Whether the rank has a timer of the runtime's, which a checkpoint need not keep.
pub fn has_timer() -> bool {
    HAS_TIMER.get()
}

fn start_timer() -> bool {
    HAS_TIMER.set(IS_WANTED.get() && !runtime::may_be_several() && ticks::start());
    HAS_TIMER.get()
}

/// For the thread that takes the interrupts, once its system calls are trapped.
pub fn begin() {
    if start_timer() {
        ordering::begin();
    }
}

/// For a copy of the process.
pub(super) fn restart() {
    if HAS_TIMER.get() && !start_timer() {
        ordering::end();
    }
}

/// To be told of each tick, with the thread's place in the code and its stack pointer.
pub(super) fn tick(place: usize, stack: usize) {
    static TICKS: AtomicU32 = AtomicU32::new(0);
    if !ordering::is_on() || runtime::pause::is_busy() {
        return;
    }
    runtime::note_programs_stack(stack);
    ordering::give_way();
    let is_due = TICKS.fetch_add(1, Relaxed).is_multiple_of(TICKS_PER_SHOWING);
    if is_due || LOOPS.with(|loops| loops.iter().any(|code| code.contains(&place))) {
        ordering::show_in_passing();
    }
}
