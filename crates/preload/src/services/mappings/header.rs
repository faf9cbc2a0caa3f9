//! How a mapping lies in its block of the shared heap: a page that describes it, its contents, a count for each
//! page of how many times it is mapped, and last a twin, if stores are to reach a file.

use crate::base::{commons, layout};
use crate::heap;
use crate::remote::identity::Identity;
use crate::remote::mapped::{MAPPED, Mapped};
use crate::remote::opened::Holder;
use lockclock_memory::PAGE_SIZE;
use lockclock_protocol::WorkerId;
use rustix::io::Errno;
use std::ops::Range;

/// Tells a mapping's first page from that of any other block.
const MAGIC: u64 = u64::from_le_bytes(*b"mapping\0");
/// Takes its place when the block is freed.
const RELEASED: u64 = u64::from_le_bytes(*b"unmapped");

/// What is mapped.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    PrivateZeroes,
    SharedZeroes,
    PrivateFile,
    /// A private mapping of a file, over parts of which something else has been mapped.
    Patchwork,
    /// A file that is shared, through a descriptor that could or could not write it.
    SharedFile {
        is_writable: bool,
    },
}

#[repr(C)]
pub struct Header {
    magic: u64,
    /// In whole pages.
    length: usize,
    unmapped_pages: usize,
    /// Where its contents lie, if the program has placed them within another mapping. Otherwise 0.
    placed_at: usize,
    /// What is added to each page's count. It is -1 if the block has margins, whose counts then need no writing.
    bias: Count,
    /// Whether something else has been mapped over a part of it.
    is_patched: bool,
    pub kind: Kind,
    pub file: SharedFile,
}

/// Which file a shared mapping shows.
#[repr(C)]
pub struct SharedFile {
    pub offset: u64,
    pub identity: Identity,
    /// The worker that made the mapping.
    pub opener: WorkerId,
    /// The descriptor that is kept for a writable one, and whether that is kept for others than the opener.
    pub kept: Holder,
    pub is_lent: bool,
    /// Whether the file had a name, when the opener last looked.
    pub is_linked: bool,
    /// Whether it is a private mapping to which the program may not store, and which so shows what the program writes to the file.
    pub is_followed: bool,
    /// Whether the opener's process has a [pin](super::pins) on it.
    pub is_pinned: bool,
    /// Whether its file had neither a name nor another user, and so has been let go.
    pub is_forsaken: bool,
    /// Whether it has given its file any stores, and taken any bytes from that, since the [allowance](super::allowance) last asked.
    pub has_given: bool,
    pub has_taken: bool,
    /// For one that is followed: whether its file is in tmpfs.
    pub is_in_memory: bool,
    /// Whether the program has ever asked to store to a part of a shared one.
    pub may_store: bool,
    /// The offset beyond which the mapping has no byte from its file. That may have become shorter since.
    pub extent: u64,
    /// For one that is followed: the file's [`settled_at`](super::access::Facts::settled_at) before it was last read whole.
    pub settled_at: u64,
    /// Its [`Trail`](crate::remote::opened::Trail) then, encoded.
    pub trail: [u8; PAGE_SIZE - 128],
}

const _: () = assert!(size_of::<Header>() <= PAGE_SIZE);

/// How many times a page is mapped, less one, so that a new block needs no writing.
type Count = i32;

/// The count of a page over which something else has been mapped. Only a mapping without a twin can have one, and none of its
/// pages is ever mapped twice.
const PATCHED: Count = 1;

fn counts_bytes(length: usize) -> usize {
    (length / PAGE_SIZE * size_of::<Count>()).next_multiple_of(PAGE_SIZE)
}

/// The start of the block that holds `address`, if its first word is `mark`.
fn marked(address: usize, mark: u64) -> Option<usize> {
    if !layout::is_heap(address) {
        return None;
    }
    let block = heap::block_around(address).filter(|block| block.len() > PAGE_SIZE)?;
    // SAFETY: the block is longer than a word.
    if unsafe { *(block.start as *const u64) } == mark { Some(block.start) } else { None }
}

impl Header {
    /// The mapping that holds `address`.
    pub fn around(address: usize) -> Option<&'static mut Self> {
        // SAFETY: only a header starts with that word.
        marked(address, MAGIC).map(|start| unsafe { &mut *(start as *mut Self) })
    }

    /// Whether `address` was in a mapping that is wholly unmapped, and whose block may be dealt again.
    pub fn was_around(address: usize) -> bool {
        !heap::may_be_mallocs(address) || marked(address, RELEASED).is_some() || heap::is_free(address)
    }

    pub fn make(length: usize, kind: Kind) -> Result<&'static mut Self, Errno> {
        let length = length.checked_next_multiple_of(PAGE_SIZE).ok_or(Errno::NOMEM)?;
        let copies = if kind == (Kind::SharedFile { is_writable: true }) { 2 } else { 1 };
        let bytes = length.saturating_mul(copies).saturating_add(PAGE_SIZE + counts_bytes(length));
        let block = heap::allocate_mapping(bytes).ok_or(Errno::NOMEM)?;
        // SAFETY: the block is ours, and zeroed.
        let header = unsafe { &mut *(block as *mut Self) };
        (header.magic, header.length, header.kind) = (MAGIC, length, kind);
        Ok(header)
    }

    /// For a writable mapping of a file with [margins](super::margins). None of its pages is mapped yet.
    pub fn make_unmapped(length: usize) -> Result<&'static mut Self, Errno> {
        let header = Self::make(length, Kind::SharedFile { is_writable: true })?;
        (header.bias, header.unmapped_pages) = (-1, header.length / PAGE_SIZE);
        Ok(header)
    }

    pub fn has_margins(&self) -> bool {
        self.bias < 0
    }

    /// Takes back the freed block that holds `address`, as a mapping of which no page is mapped.
    pub fn make_again(address: usize, kind: Kind) -> Option<&'static mut Self> {
        let block = heap::allocate_again(address)?;
        let length = block.len() - PAGE_SIZE - counts_bytes(block.len());
        // SAFETY: the block is ours, and zeroed.
        let header = unsafe { &mut *(block.start as *mut Self) };
        (header.magic, header.length, header.kind) = (MAGIC, length, kind);
        header.recount(header.range(), |_| -1);
        Some(header)
    }

    /// For a mapping that cannot be written, and whose contents lie in the block of another.
    pub fn make_placed(range: Range<usize>) -> Result<&'static mut Self, Errno> {
        let block =
            heap::allocate(PAGE_SIZE + counts_bytes(range.len()), PAGE_SIZE, true).ok_or(Errno::NOMEM)?;
        // SAFETY: the block is ours, and zeroed.
        let header = unsafe { &mut *(block as *mut Self) };
        (header.magic, header.length, header.placed_at) = (MAGIC, range.len(), range.start);
        header.kind = Kind::SharedFile { is_writable: false };
        Ok(header)
    }

    pub fn is_placed(&self) -> bool {
        self.placed_at != 0
    }

    /// The address by which it is listed, which is within its own block.
    pub fn name(&self) -> usize {
        std::ptr::from_ref(self).addr() + PAGE_SIZE
    }

    pub fn range(&self) -> Range<usize> {
        let start = if self.is_placed() { self.placed_at } else { self.name() };
        start..start + self.length
    }

    /// As much of `range` as lies in the mapping.
    pub fn clamp(&self, range: Range<usize>) -> Range<usize> {
        let Range { start, end } = self.range();
        range.start.clamp(start, end)..range.end.clamp(start, end)
    }

    /// What a part of the mapping held when it last agreed with its file, if stores are to reach that.
    pub fn twin_of(&self, part: Range<usize>) -> Option<Range<usize>> {
        let distance = self.length + counts_bytes(self.length);
        (self.kind == Kind::SharedFile { is_writable: true })
            .then(|| part.start + distance..part.end + distance)
    }

    /// Runs `work` under the mapping's own lock, which guards the header, the counts and the twin.
    pub fn locked<R>(&mut self, work: impl FnOnce(&mut Self) -> R) -> R {
        let name = std::ptr::from_mut(self).addr();
        commons::locked(name, || lockclock::runtime::without_waiting(|| work(std::hint::black_box(self))))
    }

    fn count_of(&self, address: usize) -> *mut Count {
        let counts = if self.is_placed() { self.name() } else { self.range().end };
        (counts as *mut Count).wrapping_add((address - self.range().start) / PAGE_SIZE)
    }

    pub fn is_mapped(&self, address: usize) -> bool {
        // SAFETY: the counts are in the block.
        unsafe { *self.count_of(address) + self.bias >= 0 }
    }

    /// Notes that something else is mapped over a part.
    pub fn patch(&mut self, part: Range<usize>) {
        self.recount(part, |_| PATCHED);
        self.is_patched = true;
    }

    /// Whether some of its pages may be another mapping's.
    pub fn has_gaps(&self) -> bool {
        self.is_patched || self.is_placed()
    }

    pub fn is_patch(&self, address: usize) -> bool {
        // SAFETY: the counts are in the block.
        self.is_patched && unsafe { *self.count_of(address) } == PATCHED
    }

    pub fn is_any_mapped(&self, part: Range<usize>) -> bool {
        !part.is_empty()
            && (part.start / PAGE_SIZE..part.end.div_ceil(PAGE_SIZE))
                .any(|page| self.is_mapped(page * PAGE_SIZE))
    }

    /// Whether none of it will be mapped once these parts have been unmapped.
    pub fn is_left_by(&self, leaving: &[Range<usize>]) -> bool {
        self.range().step_by(PAGE_SIZE).all(|page| {
            // SAFETY: the counts are in the block.
            let count = unsafe { *self.count_of(page) } + self.bias;
            count < leaving.iter().filter(|part| part.contains(&page)).count() as Count
        })
    }

    /// Takes no lock, since the flag is never cleared.
    pub fn allow_stores(&mut self) {
        if self.twin_of(0..0).is_some() && !self.file.may_store {
            self.file.may_store = true;
        }
    }

    pub fn mapped_bytes(&self) -> usize {
        self.length - self.unmapped_pages * PAGE_SIZE
    }

    /// Whether none of it is mapped, so that its block is about to be freed.
    pub fn is_spent(&self) -> bool {
        self.unmapped_pages == self.length / PAGE_SIZE
    }

    /// Changes the count of each page of a part. True if that leaves none of the whole mapped.
    pub fn recount(&mut self, part: Range<usize>, change: impl Fn(Count) -> Count) -> bool {
        for page in self.clamp(part).step_by(PAGE_SIZE) {
            // SAFETY: the counts are in the block.
            let stored = unsafe { &mut *self.count_of(page) };
            let before = *stored + self.bias;
            let after = change(before).max(-1);
            *stored = after - self.bias;
            self.unmapped_pages = self.unmapped_pages + usize::from(after < 0) - usize::from(before < 0);
        }
        self.is_spent()
    }

    pub fn release(&mut self) {
        self.magic = RELEASED;
        heap::free(std::ptr::from_mut(self).addr());
    }
}

/// Runs `work` on each listed mapping that is `wanted`. Holding the list's lock keeps it from being released meanwhile.
pub(super) fn for_each(wanted: impl Fn(&Mapped) -> bool, work: impl Fn(&mut Header)) {
    MAPPED.with(|list| {
        let starts = list.iter().filter(|mapped| wanted(mapped)).map(|mapped| mapped.start);
        starts.filter_map(Header::around).for_each(&work);
    });
}
