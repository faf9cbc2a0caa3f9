//! How the names of libgomp and libomp come to us. Outside a threads program, such as in ranks, they go on to that runtime itself.

use crate::base::context::{ACTIVE, in_program, is_child};
use crate::base::image;
use libc::c_void;
use lockclock::interpose::Next;
use lockclock::runtime;
use std::ffi::CStr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Gives functions their names in a runtime's interface: `exports! { barrier: GOMP_barrier, GOMP_loop_end; }`.
/// A second function may serve the calls of a rank whose first argument passes a test.
macro_rules! exports {
    (also in ranks where $test:expr; $($ours:path, $ranks:path: $($name:ident),+;)*) => {$($(
        $crate::base::interposers::routed! {
            $name = |first, caller| {
                static ORIGINAL: lockclock::interpose::Next = lockclock::interpose::Next::new(concat!(stringify!($name), "\0"));
                let test: fn(usize) -> bool = $test;
                if $crate::openmp::exports::is_in_rank() && test(first) {
                    return ($ranks as *const ()).addr();
                }
                $crate::openmp::exports::choose(&ORIGINAL, $ours as *const (), caller)
            };
        }
    )+)*};
    (also in children; $($ours:path: $($name:ident),+;)*) => {$($(
        $crate::base::interposers::routed! {
            $name = |_, _| {
                static ORIGINAL: lockclock::interpose::Next = lockclock::interpose::Next::new(concat!(stringify!($name), "\0"));
                let is_ours = $crate::openmp::exports::has_been_thread();
                if is_ours { ($ours as *const ()).addr() } else { $crate::openmp::exports::original(&ORIGINAL).addr() }
            };
        }
    )+)*};
    ($($ours:path: $($name:ident),+;)*) => {$($(
        $crate::base::interposers::routed! {
            $name = |_, caller| {
                static ORIGINAL: lockclock::interpose::Next = lockclock::interpose::Next::new(concat!(stringify!($name), "\0"));
                $crate::openmp::exports::choose(&ORIGINAL, $ours as *const (), caller)
            };
        }
    )+)*};
}
pub(super) use exports;

static CALL_SITE: AtomicUsize = AtomicUsize::new(0);

/// The place in the program from which it last called the interface.
pub fn call_site() -> usize {
    CALL_SITE.load(Relaxed)
}

pub fn set_call_site(return_address: usize) {
    CALL_SITE.store(return_address, Relaxed);
}

/// The function that the program would have called without us. A linker that found every name in this
/// library may have left the runtime out, so it is loaded if need be.
pub fn original(function: &Next) -> *mut c_void {
    // SAFETY: both names are C strings.
    function.found_by(|name| unsafe {
        let find = |library| Some(libc::dlsym(library, name.as_ptr())).filter(|it| !it.is_null());
        let load = |file: &CStr| Some(libc::dlopen(file.as_ptr(), libc::RTLD_NOW)).filter(|it| !it.is_null());
        // A wheel has a copy under another name.
        let copy = || {
            runtime::privately(|| {
                Some(
                    image::objects()
                        .iter()
                        .find(|it| !it.is_this_library() && it.symbol(name).is_some())?
                        .name,
                )
            })
        };
        let usual = || match is_llvms() {
            true => [c"libomp.so.5", c"libomp.so", c"libiomp5.so"].into_iter().find_map(load),
            false => load(c"libgomp.so.1"),
        };
        find(libc::RTLD_NEXT).or_else(|| find(usual().or_else(|| load(copy()?))?)).unwrap_or_else(|| {
            runtime::fatal(format_args!("no OpenMP runtime here has {name:?}; install libgomp or libomp"))
        })
    })
}

/// Whether any loaded file has been compiled for LLVM's interface.
pub fn is_llvms() -> bool {
    runtime::privately(|| image::objects().iter().any(|file| file.imports(c"__kmpc_fork_call")))
}

pub fn is_in_rank() -> bool {
    !ACTIVE.get() && !is_child() && runtime::joined()
}

/// Whether this process is a thread of a job's, or has been forked from one.
pub fn has_been_thread() -> bool {
    ACTIVE.get() || is_child()
}

/// Where a call of the interface is to go.
pub fn choose(function: &Next, ours: *const (), caller: usize) -> usize {
    if !in_program() {
        return original(function).addr();
    }
    set_call_site(caller);
    ours.addr()
}

/// For a function that has nothing to do. It tells the forms that can be cancelled that they have not been.
pub extern "C" fn nothing() -> usize {
    0
}
