//! Private copies of a system call's buffers.
//!
//! The kernel's accesses do not fault as the program's do: at an absent or closed page a call fails with
//! `EFAULT`, or stops short. Touching the pages first would not do, since one fault may evict another's page.

use crate::runtime::{fatal, is_beyond_kernel, privately};
use libc::{iovec, pollfd};
use lockclock_memory::PAGE_SIZE;
use std::alloc::{Layout, alloc, dealloc};
use std::mem::offset_of;
use std::ops::Range;

/// The most that Linux moves in one call. No more than this is ever copied for one buffer.
const MAX_TRANSFER: usize = 0x7FFF_F000;
/// Buffers in whole sectors are aligned to a page, as `O_DIRECT` needs them.
const SECTOR: usize = 512;

/// What a function does with a pointer.
#[derive(Clone, Copy)]
pub enum Use {
    /// Reads a C string.
    Text,
    /// Reads so many bytes.
    Reads(usize),
    /// Writes at most so many bytes, and returns how many.
    Fills(usize),
    /// May read and write so many bytes.
    Updates(usize, Written),
    /// Reads the buffers of so many `iovec`s.
    Gathers(usize),
    /// Writes the buffers of so many `iovec`s in turn, and returns how many bytes.
    Scatters(usize),
}

/// Which bytes of a buffer that it updates a function is sure to write. They are stored even if they seem unchanged: what they held may be
/// an outer section's, which an inner one's unlock would not save. Of the others, only those are stored that have changed.
#[derive(Clone, Copy)]
pub enum Written {
    /// None.
    Nothing,
    /// All, unless it fails.
    Whole,
    /// The first so many, unless it fails.
    First(usize),
    /// The last so many, unless it fails.
    Last(usize),
    /// All, if its result is above zero.
    IfAny,
    /// All, unless its result is zero.
    IfCutShort,
    /// Elements of this size, as many as its result says, after so many bytes.
    Counted(usize, usize),
    /// As many as it says in the `socklen_t` at this address, which is lent later if at all.
    Measured(*const u32),
    /// The `revents` of each `pollfd`, unless it fails.
    Events,
}

impl Written {
    /// Their offsets in a buffer of this length.
    ///
    /// # Safety
    /// A pointer must be null or good.
    unsafe fn ranges(self, length: usize, result: isize) -> impl Iterator<Item = Range<usize>> {
        let (first, period) = match self {
            Self::IfCutShort if result != 0 => (0..length, length),
            _ if result < 0 => (0..0, length),
            Self::Whole => (0..length, length),
            Self::IfAny if result > 0 => (0..length, length),
            Self::First(count) => (0..count, length),
            Self::Last(count) => (length.saturating_sub(count)..length, length),
            Self::Counted(size, header) => (0..header + size * result as usize, length),
            // SAFETY: the caller's promise.
            Self::Measured(at) if !at.is_null() => (0..unsafe { at.read_unaligned() } as usize, length),
            Self::Events => (offset_of!(pollfd, revents)..size_of::<pollfd>(), size_of::<pollfd>()),
            _ => (0..0, length),
        };
        (0..length).step_by(period).map(move |at| at + first.start..length.min(at + first.end))
    }
}

/// The copies made for one call. It costs nothing while all that it is shown is private.
#[derive(Default)]
pub struct Stage {
    copies: Vec<PrivateCopy>,
    /// The room in all buffers so far that the call fills in turn.
    room: usize,
}

struct PrivateCopy {
    original: *mut u8,
    copy: *mut u8,
    layout: Layout,
    back: Back,
}

/// What is copied back.
enum Back {
    Nothing,
    /// The bytes that the call wrote or changed, given what the buffer held before.
    Changes(Vec<u8>, Written),
    /// What the call filled, given that the buffers before this one take so many bytes.
    Filled {
        after: usize,
    },
}

impl Stage {
    /// A pointer that the kernel can follow in place of `pointer`, until [`Stage::finish`].
    ///
    /// # Safety
    /// `pointer` must be null, or good for that use until then.
    #[inline]
    pub unsafe fn lend(&mut self, pointer: *mut u8, usage: Use) -> *mut u8 {
        // SAFETY: the caller's promise.
        unsafe {
            match usage {
                Use::Text if is_beyond_kernel(pointer.addr(), 1) => {
                    self.copy(pointer, libc::strlen(pointer.cast()) + 1, Back::Nothing)
                }
                Use::Text => pointer,
                Use::Reads(length) => self.copy_if_shared(pointer, length, Back::Nothing),
                Use::Updates(length, written) => {
                    self.copy_if_shared(pointer, length, Back::Changes(Vec::new(), written))
                }
                Use::Fills(length) => {
                    let after = self.room;
                    self.room = after.saturating_add(length);
                    self.copy_if_shared(pointer, length, Back::Filled { after })
                }
                Use::Gathers(count) => self.lend_vectors(pointer.cast(), count, Use::Reads),
                Use::Scatters(count) => self.lend_vectors(pointer.cast(), count, Use::Fills),
            }
        }
    }

    unsafe fn lend_vectors(&mut self, vectors: *mut iovec, count: usize, usage: fn(usize) -> Use) -> *mut u8 {
        if !crate::runtime::joined() || vectors.is_null() || count == 0 || count > libc::UIO_MAXIOV as usize {
            return vectors.cast();
        }
        // SAFETY: the caller's promise covers the vectors and their buffers.
        unsafe {
            let copy = self.copy(vectors.cast(), count * size_of::<iovec>(), Back::Nothing);
            for vector in std::slice::from_raw_parts_mut(copy.cast::<iovec>(), count) {
                vector.iov_base = self.lend(vector.iov_base.cast(), usage(vector.iov_len)).cast();
            }
            copy
        }
    }

    #[inline]
    unsafe fn copy_if_shared(&mut self, pointer: *mut u8, length: usize, back: Back) -> *mut u8 {
        let length = length.min(MAX_TRANSFER);
        if is_beyond_kernel(pointer.addr(), length) {
            // SAFETY: the caller's promise.
            unsafe { self.copy(pointer, length, back) }
        } else {
            pointer
        }
    }

    /// `length` is not zero.
    unsafe fn copy(&mut self, original: *mut u8, length: usize, mut back: Back) -> *mut u8 {
        let alignment = if length.is_multiple_of(SECTOR) { PAGE_SIZE } else { align_of::<u128>() };
        let layout = Layout::from_size_align(length, alignment).expect("it is below the limit of a transfer");
        // SAFETY: the size is not zero.
        let copy = privately(|| unsafe { alloc(layout) });
        if copy.is_null() {
            fatal(format_args!(
                "no memory for a private copy of {length} bytes; use smaller reads and writes"
            ));
        }
        if !matches!(back, Back::Filled { .. }) {
            // SAFETY: the caller's promise, and the copy is as long.
            unsafe { copy.copy_from_nonoverlapping(original, length) };
        }
        if let Back::Changes(before, _) = &mut back {
            // SAFETY: the copy has just been filled.
            privately(|| before.extend_from_slice(unsafe { std::slice::from_raw_parts(copy, length) }));
        }
        privately(|| self.copies.push(PrivateCopy { original, copy, layout, back }));
        copy
    }

    /// Says that the call has written the first `count` bytes of a buffer that it updates, if `lent` is a copy.
    pub(super) fn note_written(&mut self, lent: *mut u8, count: usize) {
        for it in self.copies.iter_mut().filter(|it| it.copy == lent) {
            if let Back::Changes(_, written) = &mut it.back {
                *written = Written::First(count);
            }
        }
    }

    /// Copies back what the call wrote, given what it returned. Keeps `errno`.
    ///
    /// # Safety
    /// As for [`Stage::lend`].
    #[inline]
    pub unsafe fn finish(self, result: isize) {
        // Buffers are filled in turn, and may overlap. But a length that measures another buffer is lent after that.
        let is_filled = |it: &&PrivateCopy| matches!(it.back, Back::Filled { .. });
        let in_order =
            self.copies.iter().filter(is_filled).chain(self.copies.iter().rev().filter(|it| !is_filled(it)));
        for PrivateCopy { original, copy, layout, back } in in_order {
            // SAFETY: the caller's promise, and the copy was allocated with that layout.
            unsafe {
                match back {
                    Back::Nothing => {}
                    Back::Changes(before, written) => {
                        let mut next = 0;
                        for sure in written
                            .ranges(before.len(), result)
                            .chain(std::iter::once(before.len()..before.len()))
                        {
                            let changed =
                                (next..sure.start).filter(|&index| *copy.add(index) != before[index]);
                            changed.for_each(|index| *original.add(index) = *copy.add(index));
                            original
                                .add(sure.start)
                                .copy_from_nonoverlapping(copy.add(sure.start), sure.len());
                            next = sure.end;
                        }
                    }
                    Back::Filled { after } => {
                        let length = (result.max(0) as usize).saturating_sub(*after).min(layout.size());
                        original.copy_from_nonoverlapping(*copy, length);
                    }
                }
                privately(|| dealloc(*copy, *layout));
            }
        }
        if !self.copies.is_empty() {
            privately(|| drop(self));
        }
    }
}
