//! Keeps the text of one `flockfile(stdout)` together, though its thread synchronises in the middle.
//!
//! Its first part must be out before another thread can go on from that. Natively such a thread's `printf` would then wait for the
//! stream's lock. Here its text waits instead, in `main`'s process, until the last part has come. The lock is the job's, so it has one holder.

use super::{TURNS, write_all};
use crate::base::context::{Flag, MAIN, ProcessWide, me};
use crate::remote;
use lockclock::runtime;
use lockclock_protocol::WorkerId;

/// In `main`'s process: the holder, and what other threads have printed since its first part.
static RESERVED: ProcessWide<Option<(WorkerId, Vec<u8>)>> = ProcessWide::new(None);
static IS_HOLDER: Flag = Flag::new();

fn in_main(work: fn(WorkerId)) {
    // If `main` is gone, so is the job.
    runtime::privately(|| remote::try_ask(MAIN, work, me()));
}

/// To be called before the first part is sent.
pub fn begin() {
    if !IS_HOLDER.replace(true) {
        in_main(|holder| RESERVED.with(|reserved| *reserved = Some((holder, Vec::new()))));
    }
}

/// Whether this thread has begun one.
pub fn is_held() -> bool {
    IS_HOLDER.get()
}

/// To be called once the last part has been sent.
pub fn end() {
    if IS_HOLDER.replace(false) {
        in_main(|_| print_waiting());
    }
}

/// For `main`'s process. The threads that printed the text have gone on, so none can be told of an error.
pub fn print_waiting() {
    if RESERVED.with(|reserved| reserved.is_none()) {
        return;
    }
    runtime::pause::forbidden(|| {
        let _turn = TURNS[0].lock().expect("never poisoned");
        if let Some((_, text)) = RESERVED.with(Option::take) {
            _ = write_all(0, &text);
        }
    });
}

/// Takes a thread's text if it must wait, and tells whether it has.
pub fn keeps(writer: WorkerId, text: &[u8]) -> bool {
    RESERVED.with(|reserved| {
        let others = reserved.as_mut().filter(|(holder, _)| *holder != writer);
        others.map(|(_, waiting)| waiting.extend_from_slice(text)).is_some()
    })
}
