//! Locks that the kernel keeps for the ranks of one machine: those of files, and semaphores and queues outside any region.
//!
//! A program may guard a region with one. So a rank publishes before it gives one up, and looks for news once it has taken one.
//! It does so [out of turn](out_of_turn), whatever its other threads hold or wait for, and for all of them at once.

use super::locked_files;
use crate::next;
use crate::runtime::{self, out_of_turn};
use libc::c_int;
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Mode;
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// For each descriptor, whether a lock has been taken by way of it. The last stands for all higher ones too, and is never cleared.
/// Unlike [`locked_files`], this still holds when a restart has made the file anew.
static HAS_LOCKED: [AtomicBool; 1024] = [const { AtomicBool::new(false) }; _];

thread_local! {
    static IS_APART: Cell<bool> = const { Cell::new(false) };
}

/// To be called by a thread that never takes its rank's pauses.
pub fn keep_apart() {
    IS_APART.set(true);
}

/// Whether the caller is the program of one of several ranks, and may make a call.
pub fn order_memory() -> bool {
    runtime::joined() && has_other_ranks() && out_of_turn::is_possible()
}

pub(super) fn has_other_ranks() -> bool {
    !matches!(runtime::welcome().job.mode, Mode::Threads | Mode::Ranks(1))
}

fn synchronise(call: impl FnOnce() -> Call) {
    if order_memory() {
        out_of_turn::make(&call());
        catch_up();
    }
}

/// Takes a pause that was asked for during a call out of turn.
pub(super) fn catch_up() {
    if !IS_APART.get() {
        runtime::pause::catch_up();
    }
}

/// To be called before such a lock may be given up.
pub fn before_giving() {
    synchronise(|| Call::Publish);
}

/// To be called when one may have been taken.
pub fn after_taking() {
    synchronise(|| Call::Alive(runtime::welcome().worker));
}

/// To be told of a descriptor by which a rank may be about to lock a file.
pub fn note_descriptor(file: c_int) {
    if !runtime::joined() || has_other_ranks() {
        note_lock(file);
    }
}

/// The same for anyone who will ask whether a close [may unlock](may_unlock).
pub fn note_lock(file: c_int) {
    if let Ok(file) = usize::try_from(file) {
        HAS_LOCKED[file.min(HAS_LOCKED.len() - 1)].store(true, Relaxed);
    }
    locked_files::insert(file);
}

/// Whether a descriptor that is about to be closed may give up a lock that any descriptor of its file has taken, and that `matters`.
pub fn may_unlock(descriptor: c_int, matters: impl Fn() -> bool) -> bool {
    let Ok(file) = usize::try_from(descriptor) else { return false };
    let last = HAS_LOCKED.len() - 1;
    if HAS_LOCKED[file.min(last)].load(Relaxed) && matters() {
        HAS_LOCKED[file.min(last)].store(file >= last, Relaxed);
        return true;
    }
    !locked_files::is_empty() && matters() && locked_files::may_contain(descriptor)
}

/// To be called before a rank's descriptor is closed.
pub fn before_close(descriptor: c_int) {
    if may_unlock(descriptor, order_memory) {
        before_giving();
    }
}

/// The same for many.
pub(super) fn before_closing_range() {
    if !locked_files::is_empty() || HAS_LOCKED.iter().any(|has| has.load(Relaxed)) {
        before_giving();
    }
}

/// This is what Rust's `File::lock` calls. `liblockclock.so` has stand-ins for the other functions.
#[unsafe(no_mangle)]
unsafe extern "C" fn flock(file: c_int, operation: c_int) -> c_int {
    note_descriptor(file);
    before_giving();
    // SAFETY: it takes no pointer.
    let result = unsafe { next!(fn flock(c_int, c_int) -> c_int)(file, operation) };
    if result == 0 && operation & libc::LOCK_UN == 0 {
        after_taking();
    }
    result
}
