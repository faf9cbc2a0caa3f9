//! Interrupts, by which one worker makes all the others give up their stale pages while their programs run.
//!
//! A worker otherwise hears of stale pages only when it synchronises, and a plain load does not. An interrupt that
//! comes while the thread is in the runtime is served as it leaves, so the program takes no step in between.

use super::state::{on_private_stack, with_driver};
use super::{mail, pause, privately, welcome};
use lockclock_protocol::request::Request;
use std::cell::Cell;
use std::sync::OnceLock;
use std::sync::atomic::{Ordering::SeqCst, compiler_fence};

static SERVE: OnceLock<fn()> = OnceLock::new();

thread_local! {
    static IS_DUE: Cell<bool> = const { Cell::new(false) };
    static IS_SERVING: Cell<bool> = const { Cell::new(false) };
}

/// Has the calling thread run `serve` for each interrupt. Its handler of the signal must be in place, and call [`handle`].
pub fn accept(serve: fn()) {
    SERVE.get_or_init(|| serve);
    on_private_stack(|| with_driver(|driver| driver.interrupt().accept()));
    handle();
}

/// For the signal's handler.
pub fn handle() {
    IS_DUE.set(true);
    take_chance();
}

/// Returns when no other worker's program can take another step before it has served an interrupt.
pub fn send() {
    let exchange = || {
        mail::expect(welcome().worker);
        mail::post(Request::Interrupt);
        while mail::response(None).is_none() {}
    };
    // A checkpoint has no mail in it.
    pause::forbidden(|| privately(exchange));
}

/// To be called whenever the thread may have left the runtime.
pub(super) fn take_chance() {
    compiler_fence(SeqCst);
    while IS_DUE.get() && !pause::is_busy() && !IS_SERVING.replace(true) {
        IS_DUE.set(false);
        pause::forbidden(|| {
            if on_private_stack(|| with_driver(|driver| driver.interrupt().take())) {
                SERVE.get().inspect(|serve| serve());
            }
        });
        IS_SERVING.set(false);
        compiler_fence(SeqCst);
    }
}
