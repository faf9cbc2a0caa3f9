//! The middle of a [pause](super::pause), from which a copy of the process joins a new job as the same worker.

use super::calls;
use super::driver::take_line;
use super::fatal::fatal;
use super::state::{runtime, with_driver};
use lockclock_protocol::call::Call;
use lockclock_protocol::worker::Redo;
use std::ops::Range;

/// Runs `wait`, which is given the shared ranges, while no thread can use the line. The worker must have [settled](super::pause::settle).
///
/// If the process is a copy by the time that `wait` returns, that must give the description of its new line. The worker
/// then joins that job, and takes its locks and makes its unsent writes again. After `await_others`, it is back in the
/// call that it was blocked in.
pub fn freeze(wait: impl FnOnce(Vec<Range<usize>>) -> Option<String>, await_others: impl FnOnce()) {
    let resumption = with_driver(|driver| {
        let (resumption, ranges) = driver.prepare();
        let joined = take_line(&wait(ranges)?).and_then(|(line, image, welcome)| {
            runtime().move_to(&line, &image);
            driver.rejoin(line, image, &welcome)
        });
        if let Err(error) = joined {
            fatal(format_args!("cannot join the job again: {error}"));
        }
        Some(resumption)
    });
    let Some(resumption) = resumption else { return };
    // The program's frames are among the stores, so until all are made the stack cannot be followed.
    super::turns::keeping_holders(|| {
        super::site::without_unwinding(|| resumption.logic.steps.iter().for_each(redo))
    });
    await_others();
    with_driver(|driver| driver.resume(resumption));
}

fn redo(step: &Redo) {
    match step {
        &Redo::Lock(lock) => _ = calls::make(Call::Lock(lock), None).expect("no other worker held it"),
        Redo::Store(page, diff) => diff.runs().for_each(|(offset, bytes)| {
            // SAFETY: the program stored these bytes there, and the page faults in as it did then.
            unsafe {
                (page.start().0 as *mut u8).add(offset).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len())
            }
        }),
    }
}
