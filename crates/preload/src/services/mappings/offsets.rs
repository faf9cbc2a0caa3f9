//! Calls that use a descriptor's own offset, which other threads' calls may move at any moment.
//!
//! Why it is safe. Before its call a thread lists its length here, and under the same lock writes back as many bytes from the
//! present offset as are listed for that file. Every call that is made before the next thread has done so is on the list, so
//! all stay within those bytes, in whatever order the kernel takes them. No lock is held during a call.
//!
//! What a call has written lies between the offsets before and after it, or between the sizes if it has appended.

use crate::base::commons::{List, Place, Record};
use crate::base::context::me;
use crate::base::stop;
use crate::remote::identity::Identity;
use lockclock_protocol::WorkerId;
use std::ops::Range;

/// A thread has one for each file of its present call.
const MAX_CALLS: usize = 1 << 24;

struct Entry {
    file: Identity,
    caller: WorkerId,
    length: u64,
}

// SAFETY: zeroes are an empty list.
static UNDER_WAY: Record<List<Entry, MAX_CALLS>> = unsafe { Record::at(Place::FileOffsets) };

/// Keeps this thread's call on the list. One that stays there after a death or a `siglongjmp` only costs time.
pub struct UnderWay(Identity);

impl UnderWay {
    /// Lists a call, and tells `write_back` how far all such calls can move an offset.
    pub fn begin<R>(file: Identity, length: u64, write_back: impl FnOnce(u64) -> R) -> (Self, R) {
        let result = UNDER_WAY.with(|calls| {
            calls.retain(|call| (call.file, call.caller) != (file, me()));
            if calls.try_push(Entry { file, caller: me(), length }).is_err() {
                stop(format_args!("made one of more than {MAX_CALLS} calls on mapped files at once"));
            }
            let lengths = calls.iter().filter(|call| call.file == file).map(|call| call.length);
            write_back(lengths.fold(0, u64::saturating_add))
        });
        (Self(file), result)
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        UNDER_WAY.with(|calls| calls.retain(|call| (call.file, call.caller) != (self.0, me())));
    }
}

/// Where `count` bytes have been written, given an offset or a size from `before` the call and from `after` it. If another thread
/// has moved that back, they may be anywhere.
pub fn passed(before: u64, after: u64, count: u64) -> Range<u64> {
    if after >= before.saturating_add(count) { before..after } else { 0..u64::MAX }
}
