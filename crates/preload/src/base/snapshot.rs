//! A copy of a thread's frames, which is renewed again and again. Of large frames only the pages that have been written are copied anew.

use lockclock_memory::PAGE_SIZE;
use lockclock_sys::pages::Changes;
use std::ops::Range;

/// Frames of this size are copied in about the time that it takes to ask which pages have changed. That is done after so many copies.
const LARGE_BYTES: usize = 256 << 10;
const LARGE_COPIES: u32 = 16;
/// So much above the stack pointer changes all the time, and is always copied.
const BUSY_BYTES: usize = 4 * PAGE_SIZE;

#[derive(Default)]
pub struct Snapshot {
    /// Its end stands for the stack's. Each page that the kernel takes for unwritten is as it is there.
    bytes: Vec<u8>,
    /// How many of the last of those are the frames.
    depth: usize,
    large_copies: u32,
    changes: Option<Changes>,
}

impl Snapshot {
    /// Copies a stack's frames from `pointer` up.
    ///
    /// # Safety
    /// The stack must be mapped and private, and be the same at each call. The pointer must lie within it, or at its end.
    pub unsafe fn renew(&mut self, stack: Range<usize>, pointer: usize) {
        self.depth = stack.end - pointer;
        if self.depth >= LARGE_BYTES {
            self.large_copies = self.large_copies.saturating_add(1);
            if self.large_copies == LARGE_COPIES {
                // Without that, all is copied each time.
                self.changes = Changes::of(&stack).ok();
            }
        }
        let has_grown = self.depth > self.bytes.len();
        if has_grown {
            self.bytes = vec![0; (self.depth + self.depth / 4).min(stack.len())];
        }
        let (start, bytes) = (stack.end - self.bytes.len(), self.bytes.as_mut_ptr());
        // SAFETY: the part is mapped, and there is room for it.
        let copy = |part: Range<usize>| unsafe {
            bytes.add(part.start - start).copy_from(part.start as *const u8, part.len())
        };
        let quiet = (pointer + BUSY_BYTES).next_multiple_of(PAGE_SIZE);
        match self.changes.as_ref().filter(|_| self.depth >= LARGE_BYTES && !has_grown) {
            Some(changes) if changes.take(quiet..stack.end, copy).is_ok() => copy(pointer..quiet),
            _ => copy(pointer..stack.end),
        }
    }

    /// Gives the frames as they last were, and keeps no copy. It is empty if they are not known.
    pub fn take(&mut self) -> Vec<u8> {
        let mut bytes = std::mem::take(&mut self.bytes);
        bytes.drain(..bytes.len() - std::mem::take(&mut self.depth));
        bytes
    }
}
