//! OpenMP's allocators. Every memory space is the shared heap, and the only trait that matters there is the alignment.

use super::exports::{exports, nothing};
use super::with_task;
use crate::heap;
use libc::{c_int, c_void};
use std::ptr::null_mut;

/// The predefined allocators, whose handles count from 1.
const NAMES: [&str; 8] = ["default", "large_cap", "const", "high_bw", "low_lat", "cgroup", "pteam", "thread"];
/// Any other's handle is its alignment, shifted past all that a runtime predefines.
const ALIGNMENT_SHIFT: u32 = 12;
const LEAST_ALIGNMENT: usize = align_of::<u128>();
const ALIGNMENT_KEY: c_int = 2;

#[repr(C)]
struct Trait {
    key: c_int,
    value: usize,
}

unsafe extern "C" fn create(_space: usize, count: c_int, traits: *const Trait) -> usize {
    // SAFETY: the caller has given so many.
    let mut traits = (0..count as usize).map(|index| unsafe { &*traits.add(index) });
    let alignment =
        traits.rfind(|it| it.key == ALIGNMENT_KEY && it.value != usize::MAX).map_or(1, |it| it.value);
    if alignment.is_power_of_two() { alignment << ALIGNMENT_SHIFT } else { 0 }
}

extern "C" fn set_default(allocator: usize) {
    with_task(|task| task.settings.allocator = Some(allocator).filter(|&it| it != 0));
}

extern "C" fn default() -> usize {
    with_task(|task| task.settings.allocator).unwrap_or_else(|| {
        let named = std::env::var("OMP_ALLOCATOR").unwrap_or_default();
        1 + NAMES.iter().position(|it| named.trim() == format!("omp_{it}_mem_alloc")).unwrap_or(0)
    })
}

fn block(alignment: usize, bytes: usize, allocator: usize, is_zeroed: bool) -> *mut c_void {
    if bytes == 0 || !alignment.is_power_of_two() {
        return null_mut();
    }
    let allocator =
        Some(allocator).filter(|&it| it != 0).or_else(|| with_task(|task| task.settings.allocator));
    let alignment = alignment.max(allocator.unwrap_or(0) >> ALIGNMENT_SHIFT).max(LEAST_ALIGNMENT);
    heap::allocate(bytes, alignment, is_zeroed).unwrap_or(0) as _
}

extern "C" fn allocate_aligned(alignment: usize, bytes: usize, allocator: usize) -> *mut c_void {
    block(alignment, bytes, allocator, false)
}

extern "C" fn allocate(bytes: usize, allocator: usize) -> *mut c_void {
    allocate_aligned(1, bytes, allocator)
}

extern "C" fn zeroes_aligned(alignment: usize, count: usize, size: usize, allocator: usize) -> *mut c_void {
    block(alignment, count.saturating_mul(size), allocator, true)
}

extern "C" fn zeroes(count: usize, size: usize, allocator: usize) -> *mut c_void {
    zeroes_aligned(1, count, size, allocator)
}

/// Without an allocator, the new block is aligned as well as the old one can have been asked to be.
unsafe extern "C" fn resize(old: *mut c_void, bytes: usize, allocator: usize) -> *mut c_void {
    let Some(room) = heap::block_around(old.addr()).filter(|_| !old.is_null()).map(|it| it.len()) else {
        return allocate(bytes, allocator);
    };
    let kept = if allocator == 0 { 1 << (old.addr() | room).trailing_zeros() } else { 1 };
    let new = allocate_aligned(kept, bytes, allocator);
    if !new.is_null() {
        // SAFETY: both blocks are that long.
        unsafe { new.copy_from_nonoverlapping(old, bytes.min(room)) };
    }
    if !new.is_null() || bytes == 0 {
        free(old);
    }
    new
}

extern "C" fn free(block: *mut c_void) {
    if !block.is_null() {
        super::free(block);
    }
}

type Block = *mut c_void;

exports! {
    as omp_init_allocator_, omp_init_allocator_8_ = |_: &usize, count: &c_int, traits: *const Trait| -> usize { create(0, *count, traits) }
    as omp_set_default_allocator_ = |allocator: &usize| -> () { set_default(*allocator) }
    as __kmpc_init_allocator = |_: c_int, _: usize, count: c_int, traits: *const Trait| -> usize { create(0, count, traits) }
    as __kmpc_alloc = |_: c_int, bytes: usize, allocator: usize| -> Block { allocate(bytes, allocator) }
    as __kmpc_aligned_alloc = |_: c_int, to: usize, bytes: usize, allocator: usize| -> Block { allocate_aligned(to, bytes, allocator) }
    as __kmpc_free = |_: c_int, block: Block| -> () { free(block) }
    as kmp_malloc = |bytes: usize| -> Block { allocate(bytes, 1) }
    as kmp_aligned_malloc = |bytes: usize, to: usize| -> Block { allocate_aligned(to, bytes, 1) }
    as kmp_calloc = |count: usize, size: usize| -> Block { zeroes(count, size, 1) }
    as kmp_realloc = |old: Block, bytes: usize| -> Block { resize(old, bytes, 1) }
}

exports! {
    create: omp_init_allocator;
    nothing: omp_destroy_allocator, omp_destroy_allocator_, __kmpc_destroy_allocator;
    set_default: omp_set_default_allocator;
    default: omp_get_default_allocator, omp_get_default_allocator_;
    allocate: omp_alloc;
    allocate_aligned: omp_aligned_alloc, GOMP_alloc;
    zeroes: omp_calloc;
    zeroes_aligned: omp_aligned_calloc;
    resize: omp_realloc;
    free: omp_free, GOMP_free, kmp_free;
}
