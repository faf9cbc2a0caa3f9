//! The values that a library's globals had when it was loaded.

use super::catalogue::Stored;
use crate::base::image::Object;
use crate::synchronisation::insist;
use lockclock::runtime;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Call;
use lockclock_protocol::job::Consistency;
use std::ops::Range;

/// Each stretch of the globals, with its first bytes. The rest of it is zeroes.
type Stretches = Vec<(Range<usize>, Stored)>;

/// Encoded [`Stretches`], which any worker can read.
#[derive(Clone, Copy)]
pub struct FirstValues(Stored);

impl FirstValues {
    pub fn of(file: &Object) -> Self {
        let mut stretches = Stretches::new();
        for globals in file.globals(|_| false) {
            let (mut start, end) = (globals.pages.start, globals.pages.end);
            for private in globals.private_parts.into_iter().chain(std::iter::once(end..end)) {
                if start < private.start {
                    let length = globals.initialised_end.clamp(start, private.start) - start;
                    // SAFETY: they are part of the file.
                    let bytes = unsafe { std::slice::from_raw_parts(start as *const u8, length) };
                    stretches.push((start..private.start, Stored::copy_of(bytes)));
                }
                start = start.max(private.end);
            }
        }
        Self(Stored::copy_of(&postcard::to_stdvec(&stretches).expect("it can be encoded")))
    }

    /// Nobody may have the library open.
    pub fn restore(self) {
        let stretches: Stretches = postcard::from_bytes(self.0.bytes()).expect("the same library wrote it");
        stretches.into_iter().for_each(|(stretch, bytes)| restore(stretch, bytes.bytes()));
    }
}

/// Leaves the pages that are right already unwritten.
fn restore(stretch: Range<usize>, first: &[u8]) {
    let job = &runtime::welcome().job;
    let locks_keep_bytes = job.consistency != Consistency::Release || job.outlives_workers();
    if locks_keep_bytes && runtime::overlaps_shared(stretch.start, stretch.len()) {
        // The library's own locks may still carry bytes of its last life.
        insist(Call::Renew(Address(stretch.start as u64)..Address(stretch.end as u64)));
    }
    // SAFETY: they are globals of a library that nobody has open.
    let (data, zeroes) = unsafe {
        std::slice::from_raw_parts_mut(stretch.start as *mut u8, stretch.len()).split_at_mut(first.len())
    };
    let changed = data.chunks_mut(PAGE_SIZE).zip(first.chunks(PAGE_SIZE)).filter(|(now, first)| now != first);
    changed.for_each(|(now, first)| now.copy_from_slice(first));
    zeroes.chunks_mut(PAGE_SIZE).filter(|it| it.iter().any(|&byte| byte != 0)).for_each(|it| it.fill(0));
}
