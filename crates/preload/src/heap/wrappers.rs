//! An executable's own `malloc`, `calloc`, `realloc` and `free`. They come before ours, and usually count or mark a block and call ours.
//!
//! They are the program's code, which may use its globals and its locks. So only the program's thread may run them, and never within the
//! runtime. The loader and the private libraries therefore call stubs, which pass a wrapper by at any other time. So do they for a
//! `FILE`, which must begin its page.
//!
//! What libc allocates for itself must be private, but a wrapper may link its blocks in a list that every thread uses. So it makes a
//! shared block as for the program, and libc is given a private *stand-in*. The two are freed together.
//!
//! Why it is safe. A wrapper is given back only its own blocks: any other is [sealed], or lies among the streams. One of its own that
//! is freed at a wrong time waits for the program's next `free` within a library. Nor is the program given a stand-in: libc's results
//! are [handed] or [moved](super::results), and a program that could get one in another way has none.

use super::malloc::{self, IS_FOR_LIBC, IS_WRAPPED};
use super::{handed, libcs, pages, sealed};
use crate::base::context::{Flag, ProcessWide, in_program, is_child};
use crate::base::image::{self, Definition, Object};
use crate::base::layout;
use libc::c_void;
use lockclock::runtime;
use std::cell::Cell;
use std::ffi::CStr;
use std::mem::transmute;
use std::sync::OnceLock;

type Block = *mut c_void;

/// In the order of [`Functions`].
const NAMES: [&CStr; 4] = image::ALLOCATOR;

/// Parts of the names of libc's functions whose results the program may free, though they are not always handed or moved.
const UNSEEN_RESULTS: [&str; 13] = [
    "argz_",
    "envz_",
    "re_compile_",
    "re_search",
    "re_match",
    "memstream",
    "wscanf",
    "xdr_",
    "getifaddrs",
    "__sched_cpualloc",
    "__getcwd_chk",
    "__backtrace_symbols",
    "_IO_str",
];
/// And whole names. The old `scanf` allocates for `%as`.
const OLD_FUNCTIONS: [&CStr; 7] =
    [c"scanf", c"fscanf", c"sscanf", c"vscanf", c"vfscanf", c"vsscanf", c"__asprintf"];

/// Who calls a stub.
const LOADER: u8 = 0;
const LIBC: u8 = 1;
const OTHER: u8 = 2;

/// Those that the program calls. Any that the executable lacks is ours.
#[repr(C)]
struct Functions {
    malloc: unsafe extern "C" fn(usize) -> Block,
    calloc: unsafe extern "C" fn(usize, usize) -> Block,
    realloc: unsafe extern "C" fn(Block, usize) -> Block,
    free: unsafe extern "C" fn(Block),
}

static FUNCTIONS: OnceLock<Functions> = OnceLock::new();
/// The wrappers' blocks that have been freed while those could not be called.
static UNFREED: ProcessWide<Vec<usize>> = ProcessWide::new(Vec::new());
static HAS_UNFREED: Flag = Flag::new();
static HAS_UNSEEN_RESULTS: Flag = Flag::new();

thread_local! {
    /// Whether a wrapper is running [for a library](for_library).
    static IS_WITHIN: Cell<bool> = const { Cell::new(false) };
    static OWES_INTERRUPT: Cell<bool> = const { Cell::new(false) };
}

/// Puts the stubs in place, if they are needed. The process must have only this thread.
pub fn start<'a>(private: impl Iterator<Item = &'a Object>) {
    let files = image::objects();
    let wrappers = NAMES.map(|name| files[0].symbol(name));
    if wrappers.iter().all(Option::is_none) {
        return;
    }
    let ours = files.iter().find(|it| it.is_this_library()).expect("this code is loaded");
    let addresses: [usize; 4] =
        std::array::from_fn(|it| wrappers[it].or(ours.symbol(NAMES[it])).expect("this library has it"));
    // SAFETY: each is the function of its name.
    FUNCTIONS.get_or_init(|| unsafe { transmute::<[usize; 4], Functions>(addresses) });
    IS_WRAPPED.set(true);
    malloc::PROGRAMS_RESIZE.get_or_init(|| resize::<OTHER>);
    let loader = image::around(image::loaders_code().start);
    private.for_each(bind);
    // SAFETY: each stub does what its function does, and the loader keeps those addresses only to call them.
    loader.inspect(|loader| unsafe { loader.replace_pointers(&addresses, &stubs::<LOADER>()) });
}

/// To be told of each file of the program's, before it runs.
pub fn note_programs(file: &Object) {
    let is_unseen = |name: &CStr| {
        OLD_FUNCTIONS.contains(&name)
            || UNSEEN_RESULTS.iter().any(|part| name.to_string_lossy().contains(part))
    };
    if IS_WRAPPED.get() && file.names().any(|(name, kind)| kind == Definition::None && is_unseen(name)) {
        HAS_UNSEEN_RESULTS.set(true);
    }
}

/// Has a private library call the stubs, if there are any.
pub fn bind(library: &Object) {
    let stubs = match image::stem(library.file_name()) {
        _ if !IS_WRAPPED.get() => return,
        b"ld" => stubs::<LOADER>(),
        b"libc" => stubs::<LIBC>(),
        _ => stubs::<OTHER>(),
    };
    // SAFETY: each stub does what the function of its name does.
    unsafe { library.rebind(|name| Some(stubs[NAMES.iter().position(|&it| it == name)?])) };
}

/// Does so for the modules that libc has loaded for `iconv`. A deputy runs their code when it closes a converter.
pub fn bind_converters() {
    if IS_WRAPPED.get() {
        let is_module = |file: &&Object| file.path().parent().is_some_and(|folder| folder.ends_with("gconv"));
        runtime::privately(|| image::objects().iter().filter(is_module).for_each(bind));
    }
}

fn stubs<const CALLER: u8>() -> [usize; 4] {
    [allocate::<CALLER> as *const (), allocate_zeroed::<CALLER> as _, resize::<CALLER> as _, free as _]
        .map(|stub| stub.addr())
}

fn functions() -> &'static Functions {
    FUNCTIONS.get().expect("the stubs are bound only then")
}

fn may_call() -> bool {
    in_program() || is_child() && !runtime::inside()
}

fn has_passed_by(block: Block) -> bool {
    pages::holds(block.addr()) || sealed::size_of(block).is_some()
}

fn call<const CALLER: u8>(wrapper: impl FnOnce(&Functions) -> Block) -> Block {
    let before = IS_FOR_LIBC.replace(CALLER == LIBC);
    let block = for_library(wrapper);
    IS_FOR_LIBC.set(before);
    block
}

/// Runs a wrapper in the middle of a private library's function.
fn for_library<T>(wrapper: impl FnOnce(&Functions) -> T) -> T {
    let was_within = IS_WITHIN.replace(true);
    let result = wrapper(functions());
    IS_WITHIN.set(was_within);
    if !was_within && OWES_INTERRUPT.take() {
        runtime::interrupts::serve_soon();
    }
    result
}

/// If the caller is in such a wrapper, has an interrupt served as that returns, and says so.
pub fn interrupt_afterwards() -> bool {
    OWES_INTERRUPT.set(IS_WITHIN.get());
    IS_WITHIN.get()
}

/// Room for a stand-in, if a new block of that size is to have one.
fn room_for<const CALLER: u8>(size: usize) -> Option<Block> {
    let is_for_itself =
        CALLER == LIBC && in_program() && !handed::IS_HANDING.get() && !HAS_UNSEEN_RESULTS.get();
    let whole = is_for_itself
        .then(|| libcs::allocate_in_arena(size.max(1).saturating_add(sealed::HEADER_BYTES)))??;
    Some(whole as Block)
}

/// The same as [`call`], for a wrapper that gives a block of that size.
fn make<const CALLER: u8>(size: usize, wrapper: impl FnOnce(&Functions) -> Block) -> Block {
    let Some(whole) = room_for::<CALLER>(size) else { return call::<CALLER>(wrapper) };
    let original = call::<OTHER>(wrapper);
    if original.is_null() {
        libcs::free(whole.addr());
        return original;
    }
    // SAFETY: it was allocated for this.
    unsafe { sealed::stand_in(whole, size, original) }
}

/// A block of zeroes, if no wrapper is to make it. The loader comes first: it may be making room for the thread-local data that the rest
/// looks at.
fn pass_by<const CALLER: u8>(size: usize) -> Option<Block> {
    if CALLER == LOADER {
        return Some(sealed::allocate(size));
    } else if let Some(page) = (CALLER == LIBC).then(|| pages::take_place(size)).flatten() {
        // SAFETY: the page is ours, and at least that long.
        return Some(unsafe { libc::memset(page as _, 0, size) });
    }
    (!may_call()).then(|| sealed::allocate(size))
}

extern "C" fn allocate<const CALLER: u8>(size: usize) -> Block {
    // SAFETY: it takes no pointer.
    pass_by::<CALLER>(size).unwrap_or_else(|| make::<CALLER>(size, |it| unsafe { (it.malloc)(size) }))
}

extern "C" fn allocate_zeroed<const CALLER: u8>(count: usize, size: usize) -> Block {
    let bytes = count.saturating_mul(size);
    // SAFETY: it takes no pointer.
    let by_wrapper = || make::<CALLER>(bytes, |it| unsafe { (it.calloc)(count, size) });
    pass_by::<CALLER>(bytes).unwrap_or_else(by_wrapper)
}

/// Only a wrapper knows the size of its block, so it is asked to move that whoever calls.
unsafe extern "C" fn resize<const CALLER: u8>(block: Block, size: usize) -> Block {
    // SAFETY: the caller's block is null or good, and the new one is at least `size` long.
    unsafe {
        if !block.is_null() && !has_passed_by(block) {
            let resize = |it: &Functions| (it.realloc)(block, size);
            // A shared block stays shared, also if the wrapper moves it by `malloc`.
            return if layout::is_heap(block.addr()) {
                call::<OTHER>(resize)
            } else {
                call::<CALLER>(resize)
            };
        }
        let from_nothing = || make::<CALLER>(size, |it| (it.realloc)(std::ptr::null_mut(), size));
        let moved = pass_by::<CALLER>(size).unwrap_or_else(from_nothing);
        if !block.is_null() && !moved.is_null() {
            moved.copy_from_nonoverlapping(block, malloc::usable_size(block).min(size));
            free(block);
        }
        moved
    }
}

/// `free`, as the program would call it.
///
/// # Safety
/// The block must be null or good.
pub unsafe extern "C" fn free(block: Block) {
    // SAFETY: the caller's promise, now or when it left a block unfreed.
    unsafe {
        if !IS_WRAPPED.get() {
            malloc::release(block);
        } else if has_passed_by(block) {
            let original = sealed::original_of(block);
            malloc::release(block);
            original.inspect(|&original| free(original));
        } else if may_call() {
            for_library(|it| (it.free)(block));
            if !is_child() && HAS_UNFREED.get() && HAS_UNFREED.replace(false) {
                UNFREED
                    .with(std::mem::take)
                    .into_iter()
                    .for_each(|block| for_library(|it| (it.free)(block as _)));
            }
        } else if !block.is_null() && !is_child() {
            let block = block.expose_provenance();
            UNFREED.with(move |blocks| blocks.push(block));
            HAS_UNFREED.set(true);
        }
    }
}

/// A block of the shared heap that the program can free, or null. The caller must be the program's thread.
pub fn allocate_for_program(size: usize) -> Block {
    match IS_WRAPPED.get() {
        true => allocate::<OTHER>(size),
        false => super::allocate(size, super::ALIGNMENT, false).unwrap_or(0) as _,
    }
}
