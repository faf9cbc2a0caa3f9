//! A thread that synchronises within `flockfile(stdout)` must send its text so far, since others may print after that.
//! It first takes the *floor*. What other threads print then waits in `main`'s process until it has sent the rest.
//!
//! They do not wait themselves. Natively their text may have been buffered long before, and the holder may be waiting for them.

use crate::base::context::ProcessWide;
use std::cell::Cell;

/// With so much waiting, the job stops.
const MAX_BYTES: usize = 256 << 20;

/// What waits, while any thread has the floor.
static WAITING: ProcessWide<Option<Vec<u8>>> = ProcessWide::new(None);

thread_local! {
    /// Whether this is that thread, or its deputy.
    static IS_HOLDER: Cell<bool> = const { Cell::new(false) };
}

/// False if another has it.
pub fn take() -> bool {
    let is_free = WAITING.with(|waiting| waiting.is_none() && waiting.insert(Vec::new()).is_empty());
    IS_HOLDER.set(is_free);
    is_free
}

pub fn is_holder() -> bool {
    IS_HOLDER.get()
}

/// Frees it, and gives what has waited.
pub fn free() -> Vec<u8> {
    IS_HOLDER.set(false);
    WAITING.with(Option::take).unwrap_or_default()
}

/// Keeps a text if it must wait, and tells whether it has.
pub fn keeps(text: &[u8]) -> bool {
    let keep = |waiting: &mut Vec<u8>| (waiting.extend_from_slice(text), waiting.len()).1;
    let length = if is_holder() { None } else { WAITING.with(|waiting| waiting.as_mut().map(keep)) };
    if length > Some(MAX_BYTES) {
        lockclock::runtime::fatal(format_args!(
            "threads have printed over {} MB while another had stdout locked with flockfile; print under a mutex instead",
            MAX_BYTES >> 20
        ));
    }
    length.is_some()
}
