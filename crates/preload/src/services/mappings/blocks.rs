//! Anonymous mappings.
//!
//! Each is a block of the shared heap, with a page that describes it, its contents, and a mark for each page that is unmapped.

use super::bytes;
use super::runs::clamp;
use crate::base::{commons, layout};
use crate::heap;
use lockclock_memory::PAGE_SIZE;
use rustix::io::Errno;
use std::ops::Range;

/// Tells a mapping's first page from that of a block that is free.
const MAGIC: u64 = u64::from_le_bytes(*b"mapping\0");

/// What is mapped.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    PrivateZeroes,
    SharedZeroes,
}

#[repr(C)]
pub struct Block {
    magic: u64,
    /// In whole pages.
    length: usize,
    unmapped_pages: usize,
    pub kind: Kind,
}

const _: () = assert!(size_of::<Block>() <= PAGE_SIZE);

fn marks_bytes(length: usize) -> usize {
    (length / PAGE_SIZE).next_multiple_of(PAGE_SIZE)
}

impl Block {
    /// The mapping that holds `address`.
    pub fn around(address: usize) -> Option<&'static mut Self> {
        if !layout::is_heap(address) || heap::is_mallocs(address) {
            return None;
        }
        let block = heap::block_around(address)?.start as *mut Self;
        // SAFETY: the block is longer than a word, and only a mapping starts with that one.
        unsafe { (block.cast::<u64>().read() == MAGIC).then(|| &mut *block) }
    }

    pub fn make(length: usize, kind: Kind) -> Result<&'static mut Self, Errno> {
        let length = length.checked_next_multiple_of(PAGE_SIZE).ok_or(Errno::NOMEM)?;
        let start = heap::allocate_mapping(length.saturating_add(PAGE_SIZE + marks_bytes(length)));
        // SAFETY: the block is ours, and zeroed.
        let block = unsafe { &mut *(start.ok_or(Errno::NOMEM)? as *mut Self) };
        (block.magic, block.length, block.kind) = (MAGIC, length, kind);
        Ok(block)
    }

    /// For a mapping that grows from `old` bytes to `new`, in whole pages. If memory allows, unmapped pages follow it.
    pub fn make_to_grow(old: usize, new: usize, kind: Kind) -> Result<&'static mut Self, Errno> {
        let block = Self::make(heap::with_room_to_grow(old, new), kind).or_else(|_| Self::make(new, kind))?;
        block.mark(&(block.range().start + new..block.range().end), true);
        Ok(block)
    }

    /// Takes back the freed block that holds `address`, as a mapping of which no page is mapped.
    pub fn make_again(address: usize, kind: Kind) -> Option<&'static mut Self> {
        let room = heap::allocate_again(address)?;
        let left = room.len() - PAGE_SIZE;
        let lengths = (left - marks_bytes(left)..left).step_by(PAGE_SIZE);
        let length = lengths.take_while(|&it| it + marks_bytes(it) <= left).last().expect("the first fits");
        // SAFETY: the block is ours, and zeroed.
        let block = unsafe { &mut *(room.start as *mut Self) };
        (block.magic, block.length, block.kind) = (MAGIC, length, kind);
        block.mark(&block.range(), true);
        Some(block)
    }

    pub fn range(&self) -> Range<usize> {
        let start = std::ptr::from_ref(self).addr() + PAGE_SIZE;
        start..start + self.length
    }

    /// Runs `work` under the block's own lock, which guards the marks.
    fn locked<R>(&mut self, work: impl FnOnce(&mut Self) -> R) -> R {
        let name = std::ptr::from_mut(self).addr();
        commons::locked(name, || lockclock::runtime::without_waiting(|| work(std::hint::black_box(self))))
    }

    fn marks(&mut self, part: &Range<usize>) -> &mut [u8] {
        let (all, part) = (self.range(), clamp(part, &self.range()));
        let at = |address: usize| all.end + (address - all.start) / PAGE_SIZE;
        // SAFETY: the marks are in the block.
        unsafe { bytes(at(part.start)..at(part.end)) }
    }

    /// True if that leaves none of the whole mapped.
    fn mark(&mut self, part: &Range<usize>, is_unmapped: bool) -> bool {
        let marks = self.marks(part);
        let (before, after) =
            (marks.iter().filter(|&&mark| mark != 0).count(), marks.len() * usize::from(is_unmapped));
        marks.fill(is_unmapped.into());
        self.unmapped_pages = self.unmapped_pages + after - before;
        self.unmapped_pages == self.length / PAGE_SIZE
    }

    /// Notes that something else is mapped over a part. False if it is in use, and the program has not asked to replace that.
    pub fn patch(&mut self, part: &Range<usize>, may_replace: bool) -> bool {
        self.locked(|block| {
            let is_free = may_replace || !block.marks(part).contains(&0);
            if is_free {
                block.mark(part, false);
            }
            is_free
        })
    }

    /// The block is freed once all of it has been unmapped, at once or piece by piece.
    pub fn unmap(&mut self, part: &Range<usize>) {
        if clamp(part, &self.range()) == self.range() || self.locked(|block| block.mark(part, true)) {
            self.magic = 0;
            heap::free(std::ptr::from_mut(self).addr());
        }
    }
}
