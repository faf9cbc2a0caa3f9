//! `threadprivate` variables that the compiler has left to the runtime. clang mostly makes them thread-local instead.
//!
//! `main` uses the variable itself, and any other thread a copy in the shared heap. The cache that the compiler offers is a global, which
//! all threads would write, so each keeps its own.

use super::{Source, Thread};
use crate::base::commons::{Place, Record};
use crate::base::context::{MAIN, Solo, me};
use crate::openmp::exports::exports;
use crate::openmp::{allocate, free};
use libc::c_void;
use rustc_hash::FxHashMap;

/// A copy is aligned as the variable happens to be, up to this.
const MOST_ALIGNMENT: usize = 4096;

type Constructor = Option<unsafe extern "C" fn(*mut c_void)>;

/// How a variable's copies begin. The bytes that it had before any thread used it follow.
struct Origin {
    next: *const Origin,
    variable: *mut c_void,
    constructor: Constructor,
}

// SAFETY: null is an empty list.
static ORIGINS: Record<*const Origin> = unsafe { Record::at(Place::ThreadPrivates) };
static COPIES: Solo<FxHashMap<*mut c_void, *mut c_void>> = Solo::new();

/// Runs `work` on the variable's origin, which is made now if it has none.
///
/// # Safety
/// The variable must have so many bytes.
unsafe fn with_origin<R>(
    variable: *mut c_void,
    bytes: usize,
    constructor: Constructor,
    work: impl FnOnce(*const Origin) -> R,
) -> R {
    let spare = allocate(size_of::<Origin>() + bytes, align_of::<Origin>()).cast::<Origin>();
    // SAFETY: the list is used only under its lock. No thread has been given the variable's address before it is listed.
    let (origin, result) = ORIGINS.with(|first| unsafe {
        let mut origin = *first;
        while origin.as_ref().is_some_and(|it| it.variable != variable) {
            origin = (*origin).next;
        }
        if origin.is_null() {
            spare.write(Origin { next: *first, variable, constructor });
            spare.add(1).cast::<c_void>().copy_from(variable, bytes);
            (*first, origin) = (spare, spare);
        }
        (origin, work(origin))
    });
    if origin != spare {
        free(spare.cast());
    }
    result
}

unsafe extern "C" fn register(_: Source, variable: *mut c_void, constructor: Constructor) {
    if constructor.is_some() {
        // SAFETY: none of its bytes are read.
        unsafe { with_origin(variable, 0, constructor, |_| ()) }
    }
}

unsafe extern "C" fn own_copy(_: Source, _: Thread, variable: *mut c_void, bytes: usize) -> *mut c_void {
    if let Some(copy) = COPIES.with(|copies| copies.get(&variable).copied()) {
        return copy;
    }
    let is_copied = me() != MAIN;
    let alignment = 1 << (variable.addr() | MOST_ALIGNMENT).trailing_zeros();
    let copy = if is_copied { allocate(bytes, alignment) } else { variable };
    COPIES.with(|copies| copies.insert(variable, copy));
    // SAFETY: the compiler has given its size, and its constructor.
    unsafe {
        let constructor = with_origin(variable, bytes, None, |origin| {
            if is_copied && (*origin).constructor.is_none() {
                copy.copy_from(origin.add(1).cast(), bytes);
            }
            (*origin).constructor
        });
        constructor.filter(|_| is_copied).inspect(|construct| construct(copy));
    }
    copy
}

exports! {
    register: __kmpc_threadprivate_register;
    own_copy: __kmpc_threadprivate, __kmpc_threadprivate_cached;
}
