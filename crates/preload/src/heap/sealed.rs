//! Private blocks that can be told from those of the program's [wrappers](super::wrappers), by a word that lies before each.
//!
//! Nothing here takes a lock of ours or uses thread-local data, so the loader and a child of `fork` may call it.

use super::ALIGNMENT;
use crate::base::{arenas, layout};
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;

type Block = *mut libc::c_void;

unsafe extern "C" {
    safe fn __libc_calloc(count: usize, size: usize) -> Block;
}

const SEAL: usize = usize::from_le_bytes(*b"\xF3by-pas\x9D");

#[repr(C)]
struct Header {
    /// What has been allocated.
    whole: Block,
    size: usize,
    /// The wrapper's block that it stands in for, or null.
    original: Block,
    /// [`SEAL`], mixed with the block's address.
    seal: usize,
}

pub const HEADER_BYTES: usize = std::mem::size_of::<Header>().next_multiple_of(ALIGNMENT);

fn header_of(block: Block) -> *mut Header {
    block.cast::<Header>().wrapping_sub(1)
}

/// A block of zeroes, or null. It never begins a page, since what lies before another's block that does may be unmapped.
pub fn allocate(size: usize) -> Block {
    let whole = __libc_calloc(1, size.saturating_add(HEADER_BYTES + ALIGNMENT));
    if whole.is_null() {
        return whole;
    }
    let begins_page = (whole.addr() + HEADER_BYTES).is_multiple_of(PAGE_SIZE);
    let block = whole.wrapping_byte_add(HEADER_BYTES + if begins_page { ALIGNMENT } else { 0 });
    // SAFETY: there is room for it.
    unsafe { seal(block, whole, size, std::ptr::null_mut()) }
}

/// Makes a block of zeroes that stands in for a wrapper's `original`.
///
/// # Safety
/// `whole` must be a block of this worker's [heap for libc](super::libcs), with room for `size` bytes and a header.
pub unsafe fn stand_in(whole: Block, size: usize, original: Block) -> Block {
    // SAFETY: the caller's promise. Such a block is aligned to its size, so this one begins no page.
    unsafe { seal(libc::memset(whole.byte_add(HEADER_BYTES), 0, size), whole, size, original) }
}

/// # Safety
/// There must be room for a header before the block.
unsafe fn seal(block: Block, whole: Block, size: usize, original: Block) -> Block {
    // SAFETY: the caller's promise.
    unsafe { header_of(block).write(Header { whole, size, original, seal: SEAL ^ block.addr() }) };
    block
}

/// The wrapper's block for which this one stands in, if there is one.
pub fn original_of(block: Block) -> Option<Block> {
    // SAFETY: it has a header.
    size_of(block).map(|_| unsafe { (*header_of(block)).original }).filter(|it| !it.is_null())
}

/// `None` unless it is such a block. It must be null, or a block of some allocator's.
pub fn size_of(block: Block) -> Option<usize> {
    let address = block.addr();
    let may_be = address.is_multiple_of(ALIGNMENT)
        && !address.is_multiple_of(PAGE_SIZE)
        && !layout::is_heap(address)
        && !layout::ATTACHMENTS.contains(&address)
        && (layout::arena_use(address).is_none() || arenas::own().libc_area().contains(&address))
        && !runtime::is_shared(address);
    // SAFETY: the seal is on the block's own page, which is private. If it is right, the rest of a header is there.
    unsafe {
        (may_be && block.cast::<usize>().sub(1).read() == SEAL ^ address).then(|| (*header_of(block)).size)
    }
}

/// Gives the whole of which it is a part, for the caller to free.
///
/// # Safety
/// It must be such a block, which nobody uses any more.
pub unsafe fn open(block: Block) -> Block {
    // SAFETY: the caller's promise.
    unsafe {
        (&raw mut (*header_of(block)).seal).write_volatile(0);
        (*header_of(block)).whole
    }
}
