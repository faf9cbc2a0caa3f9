//! `malloc` and its relatives. Who calls them decides which heap serves, and an address tells which heap it is of.

use super::{ALIGNMENT, class, handed, labels, libcs, sealed};
use crate::base::context::{Flag, in_program, is_deputy};
use crate::base::image;
use crate::base::interposers::with_caller;
use crate::base::layout::{self, Arena};
use libc::{c_int, c_void};
use lockclock::interpose::{Next, fail, in_libc};
use lockclock::{next, runtime};
use lockclock_memory::PAGE_SIZE;
use std::cell::Cell;
use std::ffi::CStr;
use std::ops::Range;
use std::ptr::null_mut;
use std::sync::OnceLock;

type Block = *mut c_void;

unsafe extern "C" {
    safe fn __libc_malloc(size: usize) -> Block;
    safe fn __libc_calloc(count: usize, size: usize) -> Block;
    safe fn __libc_memalign(alignment: usize, size: usize) -> Block;
    fn __libc_realloc(block: Block, size: usize) -> Block;
    fn __libc_free(block: Block);
}

#[derive(Clone, Copy, PartialEq)]
enum Heap {
    Shared,
    /// Ours for libc's use.
    Libcs,
    /// The one that the process would have without us.
    Native,
    /// Either of those two, for what has passed the executable's wrappers by.
    Sealed,
}

/// The shared heap, for a process that is no worker.
pub trait Lender: Sync {
    /// The block is all zeroes.
    fn allocate(&self, size: usize, alignment: usize) -> Option<usize>;
    fn free(&self, block: usize);
}

/// Whose allocations are not the program's.
struct Callers {
    libc: Range<usize>,
    loader: Range<usize>,
}

static CALLERS: OnceLock<Callers> = OnceLock::new();
static IS_UNSHARED: Flag = Flag::new();
/// In a child of `vfork`, whose stores are its parent's: where it gets blocks that the parent has too.
pub static LENDER: OnceLock<&dyn Lender> = OnceLock::new();
/// Whether the executable has [wrappers](super::wrappers) of these functions.
pub static IS_WRAPPED: Flag = Flag::new();
/// If so, `realloc` as a library of the program's would call it.
pub static PROGRAMS_RESIZE: OnceLock<unsafe extern "C" fn(Block, usize) -> Block> = OnceLock::new();

thread_local! {
    /// Whether libc has called a wrapper, and that has yet to call ours. What it allocates would be taken for the program's otherwise.
    pub static IS_FOR_LIBC: Cell<bool> = const { Cell::new(false) };
}

/// Runs a function of a library's so that what it allocates is private to the process.
pub fn unshared<R>(work: impl FnOnce() -> R) -> R {
    if in_program() { IS_UNSHARED.during(work) } else { work() }
}

pub fn start() {
    libcs::start();
    CALLERS.get_or_init(|| Callers {
        libc: image::code_around(next!(fn gnu_get_libc_version() -> Block) as usize),
        loader: image::loaders_code(),
    });
}

/// Whether code is libc's or the loader's. Until the heap has started, all is.
pub fn is_libcs_code(address: usize) -> bool {
    CALLERS.get().is_none_or(|callers| callers.libc.contains(&address) || callers.loader.contains(&address))
}

impl Heap {
    fn for_caller(caller: usize) -> Self {
        let caller = match CALLERS.get() {
            Some(callers) if IS_WRAPPED.get() && !callers.loader.contains(&caller) && IS_FOR_LIBC.take() => {
                callers.libc.start
            }
            _ => caller,
        };
        match CALLERS.get() {
            // The loader comes first: it may be making room for the thread-local data that the rest looks at.
            Some(callers) if !callers.loader.contains(&caller) && in_program() && !IS_UNSHARED.get() => {
                if callers.libc.contains(&caller) && !handed::IS_HANDING.get() {
                    Self::Libcs
                } else {
                    Self::Shared
                }
            }
            Some(callers) if !callers.loader.contains(&caller) && LENDER.get().is_some() => Self::Shared,
            Some(callers) if callers.libc.contains(&caller) && is_deputy() => Self::Libcs,
            _ => Self::Native,
        }
    }

    fn of(block: Block) -> Self {
        match layout::arena_use(block.addr()) {
            _ if IS_WRAPPED.get() && sealed::size_of(block).is_some() => Self::Sealed,
            _ if CALLERS.get().is_none() => Self::Native,
            _ if layout::is_heap(block.addr()) => Self::Shared,
            Some(Arena::Libc) => Self::Libcs,
            _ if layout::ATTACHMENTS.contains(&block.addr()) => Self::Libcs,
            _ => Self::Native,
        }
    }

    fn allocate(self, size: usize, alignment: usize, zeroed: bool, caller: usize) -> Block {
        let ours = match self {
            Self::Shared => {
                return allocate_shared(size, alignment, zeroed, caller)
                    .map_or_else(exhausted, |block| block as _);
            }
            Self::Libcs => libcs::allocate(size.max(alignment)),
            Self::Native | Self::Sealed => None,
        };
        match ours {
            Some(block) if zeroed => {
                // SAFETY: the block is ours, and at least that long.
                unsafe { libc::memset(block as _, 0, size) }
            }
            Some(block) => block as _,
            None if zeroed => __libc_calloc(1, size),
            None if alignment > ALIGNMENT => __libc_memalign(alignment, size),
            None => __libc_malloc(size),
        }
    }
}

fn allocate_shared(size: usize, alignment: usize, zeroed: bool, caller: usize) -> Option<usize> {
    match LENDER.get() {
        None => super::allocate(size, alignment, zeroed).inspect(|&block| labels::note(block, size, caller)),
        Some(lender) => lender.allocate(size, alignment),
    }
}

fn exhausted() -> Block {
    fail(libc::ENOMEM);
    null_mut()
}

with_caller! {
    fn malloc(usize) -> Block = allocate, "rsi";
    fn calloc(usize, usize) -> Block = allocate_zeroed, "rdx";
    fn realloc(Block, usize) -> Block = resize, "rdx";
    fn reallocarray(Block, usize, usize) -> Block = resize_array, "rcx";
    fn memalign(usize, usize) -> Block = allocate_aligned, "rdx";
    fn aligned_alloc(usize, usize) -> Block = allocate_aligned, "rdx";
    fn posix_memalign(*mut Block, usize, usize) -> c_int = allocate_into, "rcx";
    fn valloc(usize) -> Block = allocate_pages, "rsi";
    fn pvalloc(usize) -> Block = allocate_pages, "rsi";
}

extern "C" fn allocate(size: usize, caller: usize) -> Block {
    Heap::for_caller(caller).allocate(size, ALIGNMENT, false, caller)
}

extern "C" fn allocate_zeroed(count: usize, size: usize, caller: usize) -> Block {
    Heap::for_caller(caller).allocate(count.saturating_mul(size), ALIGNMENT, true, caller)
}

pub extern "C" fn allocate_aligned(alignment: usize, size: usize, caller: usize) -> Block {
    let alignment = alignment.max(ALIGNMENT).checked_next_power_of_two();
    alignment
        .map_or_else(exhausted, |alignment| Heap::for_caller(caller).allocate(size, alignment, false, caller))
}

extern "C" fn allocate_pages(size: usize, caller: usize) -> Block {
    allocate_aligned(PAGE_SIZE, size.checked_next_multiple_of(PAGE_SIZE).unwrap_or(size), caller)
}

unsafe extern "C" fn allocate_into(place: *mut Block, alignment: usize, size: usize, caller: usize) -> c_int {
    if !alignment.is_power_of_two() || alignment < size_of::<usize>() {
        return libc::EINVAL;
    }
    let block = allocate_aligned(alignment, size, caller);
    if block.is_null() {
        return libc::ENOMEM;
    }
    // SAFETY: the caller's pointer is good.
    unsafe { place.write(block) };
    0
}

/// libc's calls `realloc` by its name, so an executable that wraps that need not wrap this.
unsafe extern "C" fn resize_array(block: Block, count: usize, size: usize, caller: usize) -> Block {
    let Some(size) = count.checked_mul(size) else { return exhausted() };
    // SAFETY: they ask the same of their caller.
    unsafe { PROGRAMS_RESIZE.get().map_or_else(|| resize(block, size, caller), |resize| resize(block, size)) }
}

/// A shared block stays shared, and one that the program resizes becomes so.
unsafe extern "C" fn resize(block: Block, size: usize, caller: usize) -> Block {
    let (from, wanted) = (Heap::of(block), Heap::for_caller(caller));
    let to = if from == Heap::Shared && wanted == Heap::Libcs { from } else { wanted };
    // SAFETY: the caller's block is null or good, and the new one is at least `size` long.
    unsafe {
        if block.is_null() {
            return to.allocate(size, ALIGNMENT, false, caller);
        } else if from == Heap::Native && to != Heap::Shared {
            return __libc_realloc(block, size);
        } else if size == 0 {
            release(block);
            return null_mut();
        }
        let room = usable_size(block);
        if from == to && (room / 2..=room).contains(&size) {
            return block;
        }
        // A class leaves room to grow by itself.
        let is_vast = to == Heap::Shared && size > room.max(class::LARGEST);
        let roomy =
            is_vast.then(|| allocate_shared(super::with_room_to_grow(room, size), ALIGNMENT, false, caller));
        let moved =
            roomy.flatten().map_or_else(|| to.allocate(size, ALIGNMENT, false, caller), |block| block as _);
        if !moved.is_null() {
            moved.copy_from_nonoverlapping(block, room.min(size));
            release(block);
        }
        moved
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn free(block: Block) {
    // SAFETY: it asks the same of its caller.
    unsafe { release(block) }
}

/// Our `free`. A call by that name would go to the executable's, if it has one.
///
/// # Safety
/// The block must be null or good.
pub unsafe fn release(block: Block) {
    match Heap::of(block) {
        // SAFETY: the caller's promise.
        Heap::Sealed => unsafe { release(sealed::open(block)) },
        // SAFETY: the caller's block is null or good.
        Heap::Native => unsafe { __libc_free(block) },
        Heap::Shared if in_program() => super::free(block.addr()),
        Heap::Shared if let Some(lender) = LENDER.get() => lender.free(block.addr()),
        Heap::Libcs if in_program() || is_deputy() => libcs::free(block.addr()),
        // The caller is a child on its way to `exec`, or a worker on its way out.
        _ => {}
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn malloc_usable_size(block: Block) -> usize {
    // SAFETY: it asks the same of its caller.
    unsafe { usable_size(block) }
}

/// Likewise our `malloc_usable_size`.
///
/// # Safety
/// The block must be null or good.
pub unsafe fn usable_size(block: Block) -> usize {
    match Heap::of(block) {
        Heap::Sealed => sealed::size_of(block).unwrap_or(0),
        Heap::Shared => super::block_around(block.addr()).map_or(0, |block| block.len()),
        Heap::Libcs => libcs::size_of(block.addr()),
        // SAFETY: the caller's block is null or good.
        Heap::Native => unsafe { natives_usable_size()(block) },
    }
}

/// That of the allocator which serves `__libc_malloc`. Another may come between this library and that.
fn natives_usable_size() -> unsafe extern "C" fn(Block) -> usize {
    static FUNCTION: Next = Next::new("malloc_usable_size\0");
    let find = |name: &CStr| {
        let allocator = image::around((__libc_malloc as *const ()).addr());
        allocator.and_then(|it| it.symbol(name)).map(|address| address as Block)
    };
    let address =
        FUNCTION.found_by(|name| runtime::privately(|| find(name)).unwrap_or_else(|| in_libc(name)));
    // SAFETY: that is its type.
    unsafe { std::mem::transmute::<Block, unsafe extern "C" fn(Block) -> usize>(address) }
}

/// Whether a block lies in our heap for libc's use.
pub fn is_libcs(block: Block) -> bool {
    Heap::of(block) == Heap::Libcs || IS_WRAPPED.get() && sealed::original_of(block).is_some()
}
