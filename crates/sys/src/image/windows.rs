//! Windows: parts of the image that a process maps for its own use, wherever the kernel likes.
//!
//! Copying a page through one costs a tenth of a system call, but making it costs several. So a part gets a window
//! once it has been used often in a short while, or when a store needs one.

use lockclock_memory::Address;
use rustc_hash::FxHashMap;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::io;
use std::os::fd::AsFd;
use std::ptr::{NonNull, null_mut};

/// Bytes of the file that are mapped together.
const WINDOW_BYTES: u64 = 256 << 10;
/// With so many windows, all are closed.
const MAX_WINDOWS: usize = 2048;
/// Parts without a window whose uses are being counted, and the uses that earn one.
const CANDIDATES: usize = 64;
const FREQUENT: u8 = 8;

pub(super) struct Window {
    pub start: NonNull<u8>,
    length: usize,
}

// SAFETY: the mapping belongs to the whole process, and others change its bytes anyway.
unsafe impl Send for Window {}

impl Window {
    pub fn map(file: impl AsFd, offset: u64, length: usize, is_writable: bool) -> io::Result<Self> {
        let access = if is_writable { ProtFlags::READ | ProtFlags::WRITE } else { ProtFlags::READ };
        // SAFETY: the kernel picks a free address, so nothing is replaced.
        let start = unsafe { mmap(null_mut(), length, access, MapFlags::SHARED, file, offset) }?;
        Ok(Self { start: NonNull::new(start.cast()).expect("nothing is mapped at zero"), length })
    }

    fn at(&self, Address(address): Address) -> *mut u8 {
        self.start.as_ptr().wrapping_add((address % WINDOW_BYTES) as usize)
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        // SAFETY: this is our own mapping, and no borrow of it outlives `self`.
        unsafe { munmap(self.start.as_ptr().cast(), self.length) }.expect("it was mapped");
    }
}

/// Each pointer that it gives is good to the end of its page, until the next call.
pub(super) struct Windows {
    open: FxHashMap<u64, Window>,
    /// Parts by their numbers, each with its uses. One displaces another that has the same place here.
    candidates: [(u64, u8); CANDIDATES],
    pub are_writable: bool,
}

impl Default for Windows {
    fn default() -> Self {
        Self { open: FxHashMap::default(), candidates: [(0, 0); CANDIDATES], are_writable: true }
    }
}

impl Windows {
    pub fn read_only() -> Self {
        Self { are_writable: false, ..Self::default() }
    }

    /// Where a byte of the file is mapped.
    pub fn on(&mut self, file: impl AsFd, address: Address) -> *mut u8 {
        let number = address.0 / WINDOW_BYTES;
        if self.open.len() >= MAX_WINDOWS && !self.open.contains_key(&number) {
            self.open.clear();
        }
        let map = || {
            Window::map(file, number * WINDOW_BYTES, WINDOW_BYTES as usize, self.are_writable)
                .expect("cannot map the image")
        };
        self.open.entry(number).or_insert_with(map).at(address)
    }

    /// The same, if that pays.
    pub fn if_frequent(&mut self, file: impl AsFd, address: Address) -> Option<*mut u8> {
        let number = address.0 / WINDOW_BYTES;
        if let Some(window) = self.open.get(&number) {
            return Some(window.at(address));
        }
        let candidate = &mut self.candidates[number as usize % CANDIDATES];
        let uses = if candidate.0 == number { candidate.1 + 1 } else { 1 };
        *candidate = (number, uses % FREQUENT);
        (uses == FREQUENT).then(|| self.on(file, address))
    }
}
