//! The streams of a thread that has ended. They are flushed then, and after each write that another thread makes.

use super::*;
use crate::base::context::{Flag, ProcessWide};
use crate::base::errors::last_error;
use crate::base::neighbours::neighbours;
use crate::remote::descriptors::regular;
use std::collections::BTreeMap;

static IS_RETIRED: Flag = Flag::new();
/// The errors of flushes that the program did not ask for. libc has dropped those bytes, so its own flush would succeed.
static OWED: ProcessWide<BTreeMap<usize, c_int>> = ProcessWide::new(BTreeMap::new());

/// To be called as this process's thread ends.
pub fn retire() {
    IS_RETIRED.set(true);
    (neighbours().around_unseen_writes)(&unflushed_files(), &mut || flush_own(owe));
}

/// The descriptors of the regular files for which this process's streams have output. No trap sees [`flush_own`] write that.
pub(super) fn unflushed_files() -> Vec<c_int> {
    let mut files = Vec::new();
    pages::for_each(|stream| {
        // SAFETY: it is open for as long as it has its page, and these words are only read.
        let (descriptor, pending) = unsafe { (fields(stream.addr()).descriptor, count_pending(stream)) };
        if pending > 0 && descriptor >= 0 && regular(descriptor).is_some() {
            files.push(descriptor);
        }
    });
    files
}

/// Flushes the streams that this process has opened, but for those that some thread is using.
pub(super) fn flush_own(mut on_error: impl FnMut(usize, c_int)) {
    pages::for_each(|stream| {
        // SAFETY: it is open for as long as it has its page.
        unsafe {
            if ftrylockfile(stream) == 0 {
                if let Err(error) = flush_pending(stream) {
                    on_error(stream.addr(), error);
                }
                funlockfile(stream);
            }
        }
    });
}

/// To follow a deputy's write.
///
/// # Safety
/// The stream must be open, and locked.
pub(super) unsafe fn write_through(stream: *mut FILE) {
    // SAFETY: the caller's promise.
    if let Some(Err(error)) = IS_RETIRED.get().then(|| unsafe { flush_pending(stream) }) {
        owe(stream.addr(), error);
    }
}

unsafe fn flush_pending(stream: *mut FILE) -> Result<(), c_int> {
    // SAFETY: the caller has it open, and locked.
    if unsafe { count_pending(stream) == 0 || libc::fflush(stream) == 0 } {
        Ok(())
    } else {
        Err(last_error())
    }
}

fn owe(stream: usize, error: c_int) {
    OWED.with(|owed| _ = owed.entry(stream).or_insert(error));
}

/// The error that the program's own flush of a stream would have met, or of any stream for 0.
pub(super) fn take_owed(stream: usize) -> Result<(), c_int> {
    let take = |owed: &mut BTreeMap<_, _>| match stream {
        0 => std::mem::take(owed).into_values().next(),
        _ => owed.remove(&stream),
    };
    OWED.with(take).map_or(Ok(()), Err)
}
