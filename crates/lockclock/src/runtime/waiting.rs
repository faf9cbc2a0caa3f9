//! Whether this thread waits for the bytes that other workers hold back.

use lockclock_protocol::LockId;
use std::cell::Cell;
use std::sync::OnceLock;

/// It is given a test of whether the instruction really has to wait, which takes a call.
type Preparation = fn(&dyn Fn() -> bool);

pub(super) static BEFORE_WAITING: OnceLock<Preparation> = OnceLock::new();
pub(super) static NEVER_UNDER: OnceLock<LockId> = OnceLock::new();

thread_local! {
    pub(super) static WAITS: Cell<bool> = const { Cell::new(true) };
}

/// Runs `work`, which passes over the program's data for the runtime's own ends. Where another worker holds writes back, it
/// finds the bytes from before those. To wait could be a deadlock that the program does not have.
pub fn without_waiting<T>(work: impl FnOnce() -> T) -> T {
    let waited = WAITS.replace(false);
    let result = work();
    WAITS.set(waited);
    result
}

/// Has `prepare` run before each instruction that may have to wait for such bytes.
pub fn before_waiting(prepare: Preparation) {
    BEFORE_WAITING.get_or_init(|| prepare);
}

/// Has a rank's threads begin no such wait while one of them holds `lock`. That one must do its work [`without_waiting`].
pub fn never_wait_under(lock: LockId) {
    NEVER_UNDER.get_or_init(|| lock);
}
