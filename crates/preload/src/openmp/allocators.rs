//! OpenMP's allocators, on `malloc`. The runtimes' own keep pools in their globals, of which each thread has a copy.
//!
//! All kinds of memory are the shared heap, so only the traits for alignment, the pool's size and the fallback count.

use super::exports::{exports, is_llvms};
use super::{variables, with_task};
use crate::base::commons::{self, Place, Record};
use crate::base::context::in_program;
use crate::base::program::first_variable;
use crate::base::stop;
use crate::heap::malloc::{allocate_aligned, release};
use libc::{c_int, c_void};
use lockclock::runtime;
use std::ptr::null_mut;
use std::sync::OnceLock;

/// What `malloc` gives.
const ALIGNMENT: usize = 16;
/// The predefined allocators have numbers below this.
const FIRST_ADDRESS: usize = 4096;
/// The kinds of memory, in the order of those numbers. The first five are spaces too.
const KINDS: [&str; 8] = ["default", "large_cap", "const", "high_bw", "low_lat", "cgroup", "pteam", "thread"];

/// The allocator whose traits `OMP_ALLOCATOR` gives. Each thread reads those itself, so only the count of bytes is kept here.
// SAFETY: zeroes count no bytes, and the rest is never read.
static DESCRIBED: Record<Allocator> = unsafe { Record::at(Place::Allocators) };

/// An `omp_alloctrait_t`.
#[repr(C)]
struct Trait {
    key: c_int,
    value: usize,
}

// Keys, and the fallbacks that are not the default memory.
const ALIGNED_TO: c_int = 2;
const POOL_SIZE: c_int = 4;
const FALLBACK: c_int = 5;
const FALLBACK_ALLOCATOR: c_int = 6;
const TO_NULL: usize = 12;
const TO_ABORT: usize = 13;
const TO_ALLOCATOR: usize = 14;

#[derive(Clone, Copy)]
struct Allocator {
    alignment: usize,
    pool_bytes: Option<usize>,
    /// Changed under the lock of [`Place::Allocators`].
    used_bytes: usize,
    fallback: usize,
    fallback_allocator: Handle,
}

/// An `omp_allocator_handle_t`.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub struct Handle(*mut Allocator);

/// What lies before each block.
#[derive(Clone, Copy)]
struct Header {
    start: *mut c_void,
    bytes: usize,
    allocator: Handle,
}

/// What a block takes of a pool.
fn cost(bytes: usize) -> isize {
    (bytes + size_of::<Header>()) as isize
}

fn from_heap(alignment: usize, bytes: usize) -> *mut c_void {
    allocate_aligned(alignment, bytes, (from_heap as *const ()).addr())
}

/// Those of a text such as `omp_default_mem_space:alignment=64,pool_size=4096`.
fn described_traits(text: &str) -> Option<Vec<Trait>> {
    let (space, traits) = text.split_once(':').unwrap_or((text, ""));
    KINDS[..5].iter().find(|kind| space == format!("omp_{kind}_mem_space"))?;
    let parse = |text: &str| {
        let (key, value) = match text.split_once('=')? {
            ("alignment", bytes) => {
                (ALIGNED_TO, bytes.parse().ok().filter(|it: &usize| it.is_power_of_two())?)
            }
            ("pool_size", bytes) => (POOL_SIZE, bytes.parse().ok()?),
            ("fallback", "null_fb") => (FALLBACK, TO_NULL),
            ("fallback", "abort_fb") => (FALLBACK, TO_ABORT),
            ("fallback", "default_mem_fb") | ("sync_hint" | "access" | "pinned" | "partition", _) => (0, 0),
            _ => return None,
        };
        Some(Trait { key, value })
    };
    traits.split_terminator(',').map(parse).collect()
}

impl Allocator {
    fn with(traits: &[Trait]) -> Self {
        // The last number stands for a trait's default.
        let value =
            |key| traits.iter().rfind(|it| it.key == key).map(|it| it.value).filter(|&it| it != usize::MAX);
        Self {
            alignment: value(ALIGNED_TO).unwrap_or(1),
            pool_bytes: value(POOL_SIZE),
            used_bytes: 0,
            fallback: value(FALLBACK).unwrap_or(0),
            fallback_allocator: value(FALLBACK_ALLOCATOR)
                .map_or(Handle::DEFAULT_MEMORY, |it| Handle(it as _)),
        }
    }
}

impl Handle {
    pub const DEFAULT_MEMORY: Self = Self(std::ptr::without_provenance_mut(1));

    /// That for a value of `OMP_ALLOCATOR`. libomp has no special kinds of memory, and takes the default for each.
    pub fn named(text: &str) -> Option<Self> {
        match KINDS.iter().position(|kind| text == format!("omp_{kind}_mem_alloc")) {
            Some(_) if is_llvms() => Some(Self::DEFAULT_MEMORY),
            Some(index) => Some(Self(std::ptr::without_provenance_mut(index + 1))),
            None => described_traits(text).map(|_| Self(DESCRIBED.pointer())),
        }
    }

    fn traits(self) -> Option<Allocator> {
        if self.0 == DESCRIBED.pointer() {
            static TRAITS: OnceLock<Option<Vec<Trait>>> = OnceLock::new();
            let read =
                || described_traits(&variables::normalised(first_variable(b"OMP_ALLOCATOR")?.to_str().ok()?));
            return runtime::privately(|| TRAITS.get_or_init(read)).as_deref().map(Allocator::with);
        }
        // SAFETY: the program has not destroyed it.
        (self.0.addr() >= FIRST_ADDRESS).then(|| unsafe { self.0.read() })
    }

    /// Counts bytes that its pool gives or gets back, unless that has too few.
    fn charge(self, bytes: isize) -> bool {
        let Some(pool_bytes) = self.traits().and_then(|it| it.pool_bytes) else { return true };
        commons::locked(Place::Allocators.lock().0.0 as usize, || {
            // SAFETY: as above, and we hold the lock.
            let used = unsafe { &mut (*self.0).used_bytes };
            used.checked_add_signed(bytes).filter(|&sum| sum <= pool_bytes).map(|sum| *used = sum).is_some()
        })
    }

    fn take(self, alignment: usize, bytes: usize) -> Option<*mut c_void> {
        let offset = size_of::<Header>().next_multiple_of(alignment);
        let start = from_heap(alignment, bytes.saturating_add(offset));
        // SAFETY: the block is ours, and has room for its header.
        unsafe {
            if start.is_null() || !self.charge(cost(bytes)) {
                release(start);
                return None;
            }
            let block = start.byte_add(offset);
            block.cast::<Header>().sub(1).write(Header { start, bytes, allocator: self });
            Some(block)
        }
    }
}

extern "C" fn aligned(alignment: usize, bytes: usize, allocator: Handle) -> *mut c_void {
    let allocator = if allocator.0.is_null() { default() } else { allocator };
    let traits = allocator.traits();
    let alignment = alignment.max(traits.map_or(0, |it| it.alignment)).max(ALIGNMENT);
    if bytes == 0 {
        return null_mut();
    }
    allocator.take(alignment, bytes).unwrap_or_else(|| match traits {
        None | Some(Allocator { fallback: TO_NULL, .. }) => null_mut(),
        Some(Allocator { fallback: TO_ABORT, .. }) => exhausted(bytes),
        Some(it @ Allocator { fallback: TO_ALLOCATOR, .. }) => {
            aligned(alignment, bytes, it.fallback_allocator)
        }
        Some(_) => aligned(alignment, bytes, Handle::DEFAULT_MEMORY),
    })
}

fn exhausted(bytes: usize) -> ! {
    if in_program() {
        stop(format_args!(
            "got no {bytes} bytes from an OpenMP allocator; raise its pool's size, or --memory"
        ));
    }
    std::process::abort()
}

extern "C" fn plain(bytes: usize, allocator: Handle) -> *mut c_void {
    aligned(0, bytes, allocator)
}

extern "C" fn aligned_zeroes(alignment: usize, count: usize, each: usize, allocator: Handle) -> *mut c_void {
    let block = aligned(alignment, count.saturating_mul(each), allocator);
    if !block.is_null() {
        // SAFETY: it has that length.
        unsafe { block.write_bytes(0, count * each) };
    }
    block
}

extern "C" fn zeroes(count: usize, each: usize, allocator: Handle) -> *mut c_void {
    aligned_zeroes(0, count, each, allocator)
}

/// # Safety
/// The block must be null, or one of these functions' that has not been freed. The same holds for those below.
unsafe fn header_of(block: *mut c_void) -> Option<Header> {
    // SAFETY: the caller's promise.
    (!block.is_null()).then(|| unsafe { block.cast::<Header>().sub(1).read() })
}

unsafe extern "C" fn give_back(block: *mut c_void) {
    // SAFETY: the caller's promise.
    unsafe {
        if let Some(Header { start, bytes, allocator }) = header_of(block) {
            allocator.charge(-cost(bytes));
            release(start);
        }
    }
}

unsafe extern "C" fn resize(block: *mut c_void, bytes: usize, allocator: Handle) -> *mut c_void {
    // SAFETY: the caller's promise, and both blocks have the bytes that are copied.
    unsafe {
        let Some(old) = header_of(block) else { return plain(bytes, allocator) };
        // The pool need not have room for both.
        old.allocator.charge(-cost(old.bytes));
        let moved = plain(bytes, if allocator.0.is_null() { old.allocator } else { allocator });
        if !moved.is_null() {
            moved.copy_from_nonoverlapping(block, bytes.min(old.bytes));
        } else if bytes > 0 {
            let is_charged = old.allocator.charge(cost(old.bytes));
            let allocator = if is_charged { old.allocator } else { Handle::DEFAULT_MEMORY };
            block.cast::<Header>().sub(1).write(Header { allocator, ..old });
            return moved;
        }
        release(old.start);
        moved
    }
}

unsafe extern "C" fn create(_space: usize, count: c_int, traits: *const Trait) -> Handle {
    // SAFETY: the program has given so many.
    let traits = (count > 0).then(|| unsafe { std::slice::from_raw_parts(traits, count as usize) });
    let allocator = Allocator::with(traits.unwrap_or_default());
    let place = allocator.alignment.is_power_of_two().then(|| from_heap(ALIGNMENT, size_of::<Allocator>()));
    let place = place.unwrap_or(null_mut()).cast::<Allocator>();
    if !place.is_null() {
        // SAFETY: it has room for one.
        unsafe { place.write(allocator) };
    }
    Handle(place)
}

unsafe extern "C" fn destroy(allocator: Handle) {
    if allocator.traits().is_some() && allocator.0 != DESCRIBED.pointer() {
        // SAFETY: `create` allocated it.
        unsafe { release(allocator.0.cast()) };
    }
}

extern "C" fn default() -> Handle {
    if in_program() { with_task(|task| task.settings.allocator) } else { Handle::DEFAULT_MEMORY }
}

extern "C" fn set_default(allocator: Handle) {
    if in_program() && !allocator.0.is_null() {
        with_task(|task| task.settings.allocator = allocator);
    }
}

/// Defines and exports functions that only arrange their arguments for one of those above.
macro_rules! forms {
    ($($($name:ident),+ = |$($parameter:ident: $type:ty),*| $(-> $result:ty)? $body:block)*) => {$(
        const _: () = {
            #[allow(unused_unsafe, clippy::macro_metavars_in_unsafe, reason = "some are unsafe code")]
            unsafe extern "C" fn form($($parameter: $type),*) $(-> $result)? {
                // SAFETY: our caller has promised what the runtime's function asks.
                unsafe { $body }
            }
            exports! { also in children; form: $($name),+; }
        };
    )*};
}

forms! {
    omp_init_allocator_ = |space: &usize, count: &c_int, traits: *const Trait| -> Handle { create(*space, *count, traits) }
    omp_init_allocator_8_ = |space: &usize, count: &i64, traits: *const Trait| -> Handle { create(*space, *count as c_int, traits) }
    omp_destroy_allocator_ = |allocator: &Handle| { destroy(*allocator) }
    omp_set_default_allocator_ = |allocator: &Handle| { set_default(*allocator) }
    GOMP_alloc = |alignment: usize, bytes: usize, allocator: Handle| -> *mut c_void {
        Some(aligned(alignment, bytes, allocator)).filter(|it| !it.is_null() || bytes == 0).unwrap_or_else(|| exhausted(bytes))
    }
    __kmpc_alloc = |_thread: c_int, bytes: usize, allocator: Handle| -> *mut c_void { plain(bytes, allocator) }
    __kmpc_aligned_alloc = |_thread: c_int, alignment: usize, bytes: usize, allocator: Handle| -> *mut c_void {
        aligned(alignment, bytes, allocator)
    }
    __kmpc_free = |_thread: c_int, block: *mut c_void| { give_back(block) }
    __kmpc_init_allocator = |_thread: c_int, space: usize, count: c_int, traits: *const Trait| -> Handle { create(space, count, traits) }
    __kmpc_destroy_allocator = |_thread: c_int, allocator: Handle| { destroy(allocator) }
    kmp_malloc, kmpc_malloc = |bytes: usize| -> *mut c_void { plain(bytes, Handle::DEFAULT_MEMORY) }
    kmp_calloc, kmpc_calloc = |count: usize, each: usize| -> *mut c_void { zeroes(count, each, Handle::DEFAULT_MEMORY) }
    kmp_realloc, kmpc_realloc = |block: *mut c_void, bytes: usize| -> *mut c_void { resize(block, bytes, Handle::DEFAULT_MEMORY) }
    kmp_aligned_malloc, kmpc_aligned_malloc = |bytes: usize, alignment: usize| -> *mut c_void {
        if alignment.is_power_of_two() { aligned(alignment, bytes, Handle::DEFAULT_MEMORY) } else { null_mut() }
    }
}

// A child has its parent's blocks.
exports! {
    also in children;
    plain: omp_alloc;
    aligned: omp_aligned_alloc;
    zeroes: omp_calloc;
    aligned_zeroes: omp_aligned_calloc;
    resize: omp_realloc;
    give_back: omp_free, GOMP_free, kmp_free, kmpc_free;
    create: omp_init_allocator;
    destroy: omp_destroy_allocator;
    default: omp_get_default_allocator, omp_get_default_allocator_;
    set_default: omp_set_default_allocator;
}
