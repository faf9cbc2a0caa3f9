//! Whether this thread waits for the bytes that other workers hold back.

use std::cell::Cell;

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
