//! How the runtimes' names come to us. Outside a threads program, such as in ranks, they go on to the [original](super::originals).

use super::originals::Original;
use crate::base::context::{ACTIVE, in_program, is_child};
use lockclock::runtime;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Gives functions their names in a runtime's interface: `exports! { barrier: GOMP_barrier, GOMP_loop_end; }`.
/// A second function may serve the calls of a rank whose first argument passes a test. A line that begins with `as` defines its
/// function too, as unsafe code that may rely on what the interface asks of its caller.
macro_rules! exports {
    ($(as $($name:ident),+ = |$($parameter:tt: $type:ty),*| -> $result:ty { $call:expr })+) => {$(
        const _: () = {
            #[allow(unused_unsafe, clippy::macro_metavars_in_unsafe, reason = "a line uses what it needs")]
            unsafe extern "C" fn serve($($parameter: $type),*) -> $result {
                // SAFETY: our caller has promised what the interface asks.
                unsafe { $call }
            }
            exports! { serve: $($name),+; }
        };
    )+};
    (also in ranks where $test:expr; $($ours:path, $ranks:path: $($name:ident),+;)*) => {$($(
        $crate::base::interposers::routed! {
            $name = |first, caller| {
                static ORIGINAL: $crate::openmp::originals::Original =
                    $crate::openmp::originals::Original::new(concat!(stringify!($name), "\0"));
                let test: fn(usize) -> bool = $test;
                if $crate::openmp::exports::is_in_rank() && test(first) {
                    return ($ranks as *const ()).addr();
                }
                $crate::openmp::exports::choose(&ORIGINAL, $ours as *const (), caller)
            };
        }
    )+)*};
    ($($ours:path: $($name:ident),+;)*) => {$($(
        $crate::base::interposers::routed! {
            $name = |_, caller| {
                static ORIGINAL: $crate::openmp::originals::Original =
                    $crate::openmp::originals::Original::new(concat!(stringify!($name), "\0"));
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

pub fn is_in_rank() -> bool {
    !ACTIVE.get() && !is_child() && runtime::joined()
}

/// Where a call of the interface is to go.
pub fn choose(function: &Original, ours: *const (), caller: usize) -> usize {
    if !in_program() {
        return function.for_caller(caller).addr();
    }
    set_call_site(caller);
    ours.addr()
}

/// For a function that has nothing to do. It tells the forms that can be cancelled that they have not been.
pub extern "C" fn nothing() -> libc::c_int {
    0
}
