//! A count of the children that other threads could not otherwise know of: those of `system` and `popen`, whose ids libc keeps
//! to itself, and any that is just being started. Such a child may share a mapped file.
//!
//! A count that is too high, as after a thread's death, only costs time.

use super::commons::{List, Place, Record};
use super::context::{in_program, is_alone, me};
use lockclock::runtime;
use lockclock_protocol::WorkerId;

/// Any more are not listed. Only what they have mapped is then missed.
const MAX_CHILDREN: usize = 1 << 24;

/// The parent of each.
// SAFETY: zeroes are an empty list.
static PARENTS: Record<List<WorkerId, MAX_CHILDREN>> = unsafe { Record::at(Place::UnlistedChildren) };

fn change(work: impl FnOnce(&mut List<WorkerId, MAX_CHILDREN>)) {
    if in_program() && (!runtime::in_handler() || is_alone() || runtime::handlers::may_call()) {
        PARENTS.announce(work);
    }
}

/// To be called before mappings are written back for the child.
pub fn add() {
    change(|parents| _ = parents.try_push(me()));
}

/// Keeps `errno`.
pub fn remove() {
    let error = super::errors::last_error();
    // Another thread's `pclose` cannot tell whose it was, and leaves it unless there is no choice.
    change(|parents| {
        let only = parents.iter().all(|it| Some(it) == parents.first()).then_some(0);
        parents.iter().position(|&it| it == me()).or(only).and_then(|index| parents.swap_pop(index));
    });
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
    !PARENTS.glance_at(List::is_empty)
}

/// Likewise.
pub fn parents() -> Vec<WorkerId> {
    PARENTS.glance_at(|parents| parents.to_vec())
}
