//! `threadprivate` variables that the compiler has not made thread-local, as Intel's and clang's `-fnoopenmp-use-tls` do not.
//!
//! `main` uses the variable itself. Another thread's copy is constructed, or else has the bytes that the variable had when any thread first
//! asked for it. That is before `main` can have changed it, since `main` must ask too.

use super::{Source, Thread};
use crate::base::commons::{List, Place, Record};
use crate::base::context::{MAIN, Solo, me};
use crate::base::stop;
use crate::openmp::exports::exports;
use crate::openmp::{allocate, free};
use libc::c_void;
use rustc_hash::FxHashMap;

const MOST_VARIABLES: usize = 1 << 16;
/// What libomp gives its copies.
const ALIGNMENT: usize = 64;

type Constructor = Option<unsafe extern "C" fn(*mut c_void)>;

/// How a variable's copies begin.
#[derive(Clone, Copy)]
struct Origin {
    variable: *mut c_void,
    constructor: Constructor,
    first_bytes: *const u8,
}

// SAFETY: zeroes are an empty list.
static ORIGINS: Record<List<Origin, MOST_VARIABLES>> = unsafe { Record::at(Place::Threadprivate) };
/// This thread's copy of each variable that it has asked for.
static COPIES: Solo<FxHashMap<*mut c_void, *mut c_void>> = Solo::new();

/// The variable's origin. If it has none yet, that is made under the list's lock, and so goes with it.
fn origin_of(variable: *mut c_void, make: impl FnOnce() -> Origin) -> Origin {
    ORIGINS.with(|origins| {
        origins.iter().copied().find(|it| it.variable == variable).unwrap_or_else(|| {
            if origins.is_full() {
                stop(format_args!(
                    "has over {MOST_VARIABLES} `threadprivate` variables; put them in a struct"
                ));
            }
            origins.push(make());
            origins[origins.len() - 1]
        })
    })
}

/// Copies are never destroyed, as they are not natively while their threads live.
extern "C" fn register(_: Source, variable: *mut c_void, constructor: Constructor) {
    if constructor.is_some() {
        origin_of(variable, || Origin { variable, constructor, first_bytes: std::ptr::null() });
    }
}

unsafe extern "C" fn own_copy(_: Source, _: Thread, variable: *mut c_void, bytes: usize) -> *mut c_void {
    if let Some(copy) = COPIES.with(|copies| copies.get(&variable).copied()) {
        return copy;
    }
    // SAFETY: the variable has that length, and so have its first bytes and its copy.
    unsafe {
        let room = allocate(bytes, ALIGNMENT);
        let origin = origin_of(variable, || {
            room.copy_from_nonoverlapping(variable, bytes);
            Origin { variable, constructor: None, first_bytes: room.cast() }
        });
        if origin.first_bytes != room.cast() {
            free(room);
        }
        let copy = if me() == MAIN { variable } else { allocate(bytes, ALIGNMENT) };
        COPIES.with(|copies| copies.insert(variable, copy));
        match origin.constructor {
            _ if copy == variable => {}
            Some(construct) => construct(copy),
            None => copy.copy_from_nonoverlapping(origin.first_bytes.cast(), bytes),
        }
        copy
    }
}

exports! {
    register: __kmpc_threadprivate_register;
    own_copy: __kmpc_threadprivate, __kmpc_threadprivate_cached;
}
