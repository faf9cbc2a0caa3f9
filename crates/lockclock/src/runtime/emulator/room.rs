//! The runtime's only memory that can be both written and run.

use crate::runtime::inside::privately;
use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};
use std::ops::Range;
use std::sync::Mutex;

/// A page for one instruction, and then the stretches. Only what is used takes memory.
const BYTES: usize = 256 * PAGE_SIZE;

/// Its address, or zero.
static START: Mutex<usize> = Mutex::new(0);

/// The pages on which the runtime runs the program's instructions, once it has any.
pub fn emulators_pages() -> Option<Range<usize>> {
    let start = privately(|| *START.lock().expect("never poisoned"));
    (start != 0).then_some(start..start + BYTES)
}

/// Has `work` use the first page alone. `None` if the system gives no such memory.
pub(super) fn with_page<T>(work: impl FnOnce(usize) -> T) -> Option<T> {
    privately(|| {
        let mut start = START.lock().expect("never poisoned");
        if *start == 0 {
            let access = ProtFlags::READ | ProtFlags::WRITE | ProtFlags::EXEC;
            // SAFETY: the kernel picks a free address.
            *start = unsafe { mmap_anonymous(std::ptr::null_mut(), BYTES, access, MapFlags::PRIVATE) }.ok()?
                as usize;
        }
        Some(work(*start))
    })
}

/// All the rest.
pub(in crate::runtime) fn room_for_stretches() -> Option<Range<usize>> {
    with_page(|start| start + PAGE_SIZE..start + BYTES)
}
