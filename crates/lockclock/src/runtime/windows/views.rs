//! The program's memory as a stretch sees it: the windows' buffers, and all else where it is.

use super::guarded;
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::call::Access;
use lockclock_protocol::worker::MOST_WINDOWS;
use std::marker::PhantomData;

/// One window. Its buffer is aligned as its address is.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(super) struct View {
    pub start: usize,
    pub length: usize,
    /// What is added to an address to find its byte in the buffer.
    pub shift: usize,
}

pub(super) struct Views<'a> {
    /// Those that are not needed are empty.
    pub all: [View; MOST_WINDOWS],
    pub allowed: Access,
    buffers: PhantomData<&'a mut [u8]>,
}

/// A run of bytes that lies all in one window or all outside them, and within one page.
#[derive(Clone, Copy)]
pub(super) struct Run {
    pub address: usize,
    /// Where its bytes are.
    pub place: *mut u8,
    pub length: usize,
    access: Access,
}

/// A byte that is in no window, and whose page does not allow that access.
pub(super) type Lack = (Address, Access);

impl<'a> Views<'a> {
    pub fn new(windows: impl Iterator<Item = (Address, &'a mut [u8])>, allowed: Access) -> Self {
        let mut all = [View::default(); MOST_WINDOWS];
        for (view, (Address(start), bytes)) in all.iter_mut().zip(windows) {
            let shift = bytes.as_mut_ptr().expose_provenance().wrapping_sub(start as usize);
            *view = View { start: start as usize, length: bytes.len(), shift };
        }
        Self { all, allowed, buffers: PhantomData }
    }

    pub fn have_page_of(&self, address: usize) -> bool {
        self.all.iter().any(|it| it.length > 0 && it.start / PAGE_SIZE == address / PAGE_SIZE)
    }

    /// The longest run that begins at an address, up to `most` bytes.
    pub fn run_at(&self, address: usize, most: usize, access: Access) -> Run {
        let (mut length, mut shift) = (most.min(PAGE_SIZE - address % PAGE_SIZE), 0);
        for view in self.all.iter().filter(|_| access == Access::Read || self.allowed == Access::Write) {
            if let Some(ahead) = view.start.checked_sub(address).filter(|&it| it > 0) {
                length = length.min(ahead);
            } else if address - view.start < view.length {
                (length, shift) = (length.min(view.length - (address - view.start)), view.shift);
            }
        }
        Run { address, place: address.wrapping_add(shift) as *mut u8, length, access }
    }

    /// Some bytes in runs, each with its place among them.
    pub fn runs(&self, address: usize, length: usize, access: Access) -> impl Iterator<Item = (usize, Run)> {
        let at = move |done| {
            (done < length).then(|| (done, self.run_at(address.wrapping_add(done), length - done, access)))
        };
        std::iter::successors(at(0), move |&(done, run)| at(done + run.length))
    }
}

impl Run {
    pub fn is_in_window(&self) -> bool {
        self.place.addr() != self.address
    }

    pub fn lack(&self) -> Lack {
        (Address(self.address as u64), self.access)
    }

    /// Copies it to or from other bytes, unless its page does not allow that.
    ///
    /// # Safety
    /// One side must be this run, and the other as long, and free of faults. The program must be about to make that access.
    pub unsafe fn copy(&self, from: *const u8, to: *mut u8) -> Result<(), Lack> {
        // SAFETY: the caller's promise.
        unsafe { guarded::try_copy(to, from, self.length) }.then_some(()).ok_or(self.lack())
    }
}
