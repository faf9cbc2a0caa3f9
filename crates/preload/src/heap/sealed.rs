//! Blocks of libc's own heap that can be told from those of the program's [wrappers](super::wrappers), by a word that lies before each.
//!
//! Nothing here takes a lock of ours or uses thread-local data, so the loader and a child of `fork` may call it.

use super::ALIGNMENT;
use crate::base::layout;
use lockclock::runtime;
use lockclock_memory::PAGE_SIZE;

type Block = *mut libc::c_void;

unsafe extern "C" {
    safe fn __libc_calloc(count: usize, size: usize) -> Block;
    fn __libc_free(block: Block);
}

const SEAL: usize = usize::from_le_bytes(*b"\xF3by-pas\x9D");

#[repr(C)]
struct Header {
    /// What libc has allocated.
    whole: Block,
    size: usize,
    /// [`SEAL`], mixed with the block's address.
    seal: usize,
}

const HEADER_BYTES: usize = std::mem::size_of::<Header>().next_multiple_of(ALIGNMENT);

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
    unsafe { header_of(block).write(Header { whole, size, seal: SEAL ^ block.addr() }) };
    block
}

/// `None` unless it is such a block. It must be null, or a block of some allocator's.
pub fn size_of(block: Block) -> Option<usize> {
    let address = block.addr();
    let may_be = address.is_multiple_of(ALIGNMENT)
        && !address.is_multiple_of(PAGE_SIZE)
        && !layout::is_heap(address)
        && !layout::ATTACHMENTS.contains(&address)
        && layout::arena_use(address).is_none()
        && !runtime::is_shared(address);
    // SAFETY: the seal is on the block's own page, which is private. If it is right, the rest of a header is there.
    unsafe {
        (may_be && block.cast::<usize>().sub(1).read() == SEAL ^ address).then(|| (*header_of(block)).size)
    }
}

/// # Safety
/// It must be such a block, which nobody uses any more.
pub unsafe fn free(block: Block) {
    // SAFETY: the caller's promise.
    unsafe {
        (&raw mut (*header_of(block)).seal).write_volatile(0);
        __libc_free((*header_of(block)).whole);
    }
}
