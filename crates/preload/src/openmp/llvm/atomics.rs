//! The atomic updates for which Intel's compilers call the runtime. clang makes its own.

use super::{Source, Thread};
use crate::atomics::{self, Word};
use crate::base::context::in_program;
use crate::openmp::exports::call_site;
use crate::openmp::locks;
use crate::openmp::originals::Original;
use lockclock_protocol::call::Operation;

#[derive(Clone, Copy)]
#[repr(C)]
struct Complex<T>(T, T);

/// # Safety
/// The program must have asked for this update.
unsafe fn update<T: Copy>(place: *mut T, change: impl Fn(T) -> T) {
    if size_of::<T>() > size_of::<u64>() || !place.addr().is_multiple_of(size_of::<T>()) {
        locks::begin_atomic();
        // SAFETY: the caller's promise, and every update of this value takes that lock.
        unsafe { place.write_unaligned(change(place.read_unaligned())) };
        return locks::end_atomic();
    }
    // SAFETY: the caller's promise.
    let word = unsafe { Word::new(place.addr(), size_of::<T>()) };
    let mut old = word.load() as u64;
    loop {
        let mut new = old;
        // SAFETY: a `T` fits, and any bits are one.
        unsafe { (&raw mut new).cast::<T>().write(change((&raw const old).cast::<T>().read())) };
        let swap = Operation::CompareSwap { expected: old.into(), new: new.into() };
        let found = atomics::relaxed(word, call_site().max(1), swap);
        if std::mem::replace(&mut old, found) == found {
            return;
        }
    }
}

/// They are not [`exports`](crate::openmp::exports), which would lose their floating-point arguments.
macro_rules! updates {
    ($($kinds:tt => $operators:tt)*) => { $(updates!(@kinds $kinds $operators);)* };
    (@kinds [$($kind:literal: $type:ty),*] $operators:tt) => { $(updates!(@each $kind $type, $operators);)* };
    (@each $kind:literal $type:ty, {$($operator:literal: $combine:expr,)*}) => {$(
        const _: () = {
            #[unsafe(export_name = concat!("__kmpc_atomic_", $kind, "_", $operator))]
            unsafe extern "C" fn entry(source: Source, thread: Thread, place: *mut $type, operand: $type) {
                type Entry = unsafe extern "C" fn(Source, Thread, *mut $type, $type);
                static ORIGINAL: Original = Original::new(concat!("__kmpc_atomic_", $kind, "_", $operator, "\0"));
                let combine: fn($type, $type) -> $type = $combine;
                // SAFETY: the program asks for this update, and the original has the same type.
                unsafe {
                    if in_program() {
                        update(place, |old| combine(old, operand))
                    } else {
                        std::mem::transmute::<*mut _, Entry>(ORIGINAL.in_runtime(true))(source, thread, place, operand)
                    }
                }
            }
        };
    )*};
}

updates! {
    ["fixed4": i32, "fixed8": i64] => {
        "add": |old, it| old.wrapping_add(it),
        "sub": |old, it| old.wrapping_sub(it),
        "mul": |old, it| old.wrapping_mul(it),
        "andb": |old, it| old & it,
        "orb": |old, it| old | it,
        "xor": |old, it| old ^ it,
    }
    ["float4": f32, "float8": f64] => {
        "add": |old, it| old + it,
        "sub": |old, it| old - it,
        "mul": |old, it| old * it,
        "div": |old, it| old / it,
    }
    ["fixed4": i32, "fixed8": i64, "float4": f32, "float8": f64] => {
        "min": |old, it| if it < old { it } else { old },
        "max": |old, it| if it > old { it } else { old },
    }
    ["cmplx4": Complex<f32>, "cmplx8": Complex<f64>] => {
        "add": |old, it| Complex(old.0 + it.0, old.1 + it.1),
        "sub": |old, it| Complex(old.0 - it.0, old.1 - it.1),
    }
}
