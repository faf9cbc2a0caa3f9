//! A count of the children that other threads could not otherwise know of: those of `system` and `popen`, whose ids libc keeps
//! to itself, and any that is just being started. Such a child may share a mapped file.
//!
//! A count that is too high, as after a thread's death, only costs time.

use super::commons::{Place, Record};
use super::context::{in_program, is_alone};
use lockclock::runtime;

// SAFETY: zeroes are a count of none.
static COUNT: Record<usize> = unsafe { Record::at(Place::UnlistedChildren) };

fn change(by: isize) {
    if in_program() && (!runtime::in_handler() || is_alone() || runtime::handlers::may_call()) {
        COUNT.announce(|count| *count = count.saturating_add_signed(by));
    }
}

/// To be called before mappings are written back for the child.
pub fn add() {
    change(1);
}

/// Keeps `errno`.
pub fn remove() {
    let error = super::errors::last_error();
    change(-1);
    lockclock::interpose::fail(error);
}

/// Counts a child for as long as `work` runs.
pub fn counting<R>(work: impl FnOnce() -> R) -> R {
    add();
    let result = work();
    remove();
    result
}

/// As of what has been published to this worker.
pub fn are_any() -> bool {
    COUNT.glance_at(|&count| count > 0)
}
