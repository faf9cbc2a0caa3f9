//! The stores that need not have their page [exclusively](super::ordering).
//!
//! A worker that has a page must be able to cede it, and cannot while it sleeps in a call, in a trapped system call or in an RPC. So it
//! cedes all before those, and takes none until they are over. What the runtime stores there is no atomic of the program's,
//! and is merged by bytes. So is what a library's own thread stores. A signal's handler [asks for its pages](end_for_handler) as its thread does.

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
    with(Exemption::Handler { asks_for_pages: false }, work)
}

/// For a handler that can make calls. Its stores may be atomic ones, which must not be mixed with another thread's.
pub(super) fn end_for_handler() {
    restore(Exemption::Handler { asks_for_pages: true });
}

/// To be told of each fault, and whether its thread was on the handlers' stack. If not, it has left any handler by a jump.
pub(super) fn note_fault(was_on_handlers_stack: bool) {
    match EXEMPTION.get() {
        Exemption::Handler { .. } if !was_on_handlers_stack => restore(Exemption::None),
        exemption if exemption.covers_stores() => HAS_UNGUARDED.set(true),
        _ => {}
    }
}

/// The thread has been found to have left its handler by a jump.
pub(super) fn leave_handler() {
    if let Exemption::Handler { .. } = EXEMPTION.get() {
        restore(Exemption::None);
    }
}

fn restore(exemption: Exemption) {
    EXEMPTION.set(exemption);
    compiler_fence(SeqCst);
    if !exemption.covers_stores() && HAS_UNGUARDED.replace(false) {
        on_private_stack(|| with_driver(|driver| driver.guard_copies()));
    }
}
