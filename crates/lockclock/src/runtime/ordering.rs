//! Ordered stores: no other worker sees a store of this one's before those that came ahead of it.
//!
//! A release store is a plain move, and cannot be found. So once this has [begun](begin), every store goes to a private copy
//! of its page, and the copies are [shown](show) before each call, while all other workers stand still.
//!
//! Why it is safe. No store reaches the node's image, and so no neighbour or borrower, but in such a publication. Each has all
//! the stores since the last. When the others go on it is complete, and they first give up their stale pages. So what any worker
//! sees of this one's stores is all of them up to some point, and every worker sees the same.

use super::interrupts;
use super::state::{on_private_stack, with_driver};
use lockclock_protocol::call::Call;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A worker with so many copies shows them at its next fault. Each takes two pages of memory.
const MOST_COPIES: usize = 8192;

static IS_ON: AtomicBool = AtomicBool::new(false);
/// Whether the image may have stores from before that.
static HAS_EARLIER: AtomicBool = AtomicBool::new(false);

/// Orders this worker's stores from now on. The job must end if the worker dies, since sections are saved in parts.
pub fn begin() {
    if !IS_ON.swap(true, Relaxed) {
        HAS_EARLIER.store(true, Relaxed);
        on_private_stack(|| with_driver(|driver| driver.keep_stores_private()));
    }
}

/// Whether they are.
pub fn is_on() -> bool {
    IS_ON.load(Relaxed)
}

/// Whether the worker has stores in private copies that it has not passed on. In a section, those are all its stores.
pub fn has_private_stores() -> bool {
    on_private_stack(|| with_driver(|driver| driver.has_private_stores()))
}

/// Shows all workers this one's stores, if those are ordered. A signal's handler cannot while its thread is in a call.
pub fn show() {
    let is_due = || {
        with_driver(|driver| {
            !driver.is_in_call() && (HAS_EARLIER.swap(false, Relaxed) || driver.has_private_stores())
        })
    };
    if is_on() && !interrupts::is_interrupting() && on_private_stack(is_due) {
        let publish = || _ = super::call(Call::Publish).expect("a publication is never refused");
        interrupts::holding_others(publish);
    }
}

/// To be called before each call. Those that pass no store on need nothing.
pub(super) fn before(call: &Call) {
    match call {
        _ if !is_on() => {}
        Call::Alive(_) | Call::Stay => {}
        Call::Touch { .. } if with_driver(|driver| driver.worker().copies() < MOST_COPIES) => {}
        _ => show(),
    }
}
