//! The stores that need not have their page [exclusively](super::ordering).
//!
//! A worker that has a page must be able to cede it, and cannot while it sleeps in a call, in a trapped system call or in an RPC. So it
//! cedes all before those, and takes none until they are over. What the runtime stores there is no atomic of the program's,
//! and is merged by bytes. So is what a library's own thread stores, or a signal's handler: one that waited for a page would have to cede the
//! one that its thread had just got, and under a fast timer that thread would never use any.

use super::inside::{EXEMPTION, Exemption};
use super::state::{on_private_stack, with_driver};
use std::cell::Cell;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};

thread_local! {
    /// Whether a copy may have been made writable under an exemption.
    static HAS_UNGUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work` with its stores exempt.
pub(super) fn during<T>(work: impl FnOnce() -> T) -> T {
    with(Exemption::Runtime, work)
}

fn with<T>(exemption: Exemption, work: impl FnOnce() -> T) -> T {
    let before = EXEMPTION.replace(exemption);
    compiler_fence(SeqCst);
    let result = work();
    compiler_fence(SeqCst);
    restore(before);
    result
}

/// Runs one of the program's handlers, which may never return.
pub(super) fn in_handler<T>(work: impl FnOnce() -> T) -> T {
    with(Exemption::Handler, work)
}

/// To be told of each fault, and whether its thread was on the handlers' stack. If not, it has left any handler by a jump.
pub(super) fn note_fault(was_on_handlers_stack: bool) {
    match EXEMPTION.get() {
        Exemption::None => {}
        Exemption::Handler if !was_on_handlers_stack => restore(Exemption::None),
        _ => HAS_UNGUARDED.set(true),
    }
}

/// The thread has been found to have left its handler by a jump.
pub(super) fn leave_handler() {
    if EXEMPTION.get() == Exemption::Handler {
        restore(Exemption::None);
    }
}

fn restore(exemption: Exemption) {
    EXEMPTION.set(exemption);
    compiler_fence(SeqCst);
    if exemption == Exemption::None && HAS_UNGUARDED.replace(false) {
        on_private_stack(|| with_driver(|driver| driver.guard_copies()));
    }
}
