//! The types that may lie in a region.

use std::cell::{Cell, UnsafeCell};
use std::marker::PhantomData;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::num::{NonZero, Saturating, Wrapping};

/// A type that may lie in a region: numbers, arrays, tuples, [`Cell`]s, this crate's locks, and structs of those that derive it.
///
/// ```
/// #![forbid(unsafe_code)]
/// #[derive(lockclock::Shareable)]
/// struct Survey<T> {
///     next: lockclock::Mutex<usize>,
///     progress: [std::cell::Cell<T>; 3],
/// }
/// let _ = || lockclock::shared::<Survey<f32>>("survey");
/// ```
///
/// Atomics are not among them. `rustc` makes their loads and stores plain moves, which would hand nothing to another rank.
///
/// ```compile_fail,E0277
/// let _ = || lockclock::shared::<[std::sync::atomic::AtomicUsize; 2]>("flags");
/// ```
///
/// ```compile_fail,E0277
/// #[derive(lockclock::Shareable)]
/// struct Survey {
///     next: std::sync::atomic::AtomicUsize,
/// }
/// ```
///
/// # Safety
/// Any bytes must be a valid value, and nothing may use them as an atomic.
#[diagnostic::on_unimplemented(
    message = "`{Self}` cannot lie in a region",
    note = "give a struct `#[derive(lockclock::Shareable)]`",
    note = "atomics do not work between ranks: use a `lockclock::Mutex`, or a `Cell` that a lock or a barrier guards"
)]
pub unsafe trait Shareable {}

macro_rules! shareable {
    ($([$($parameter:ident)*] $kind:ty;)*) => {$(
        // SAFETY: it is a number, or has only the bytes of its parameters.
        unsafe impl<$($parameter: Shareable),*> Shareable for $kind {}
    )*};
    ($($integer:ty),*) => { shareable! { $([] $integer; [] Option<NonZero<$integer>>;)* } };
}

shareable! {
    [] f32; [] f64;
    [T] Cell<T>; [T] UnsafeCell<T>; [T] ManuallyDrop<T>; [T] MaybeUninit<T>; [T] Wrapping<T>; [T] Saturating<T>;
    [] (); [A] (A,); [A B] (A, B); [A B C] (A, B, C); [A B C D] (A, B, C, D); [A B C D E] (A, B, C, D, E);
    [A B C D E F] (A, B, C, D, E, F);
}
shareable!(u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize);

// SAFETY: it has only the bytes of its items.
unsafe impl<T: Shareable, const LENGTH: usize> Shareable for [T; LENGTH] {}
// SAFETY: it has no bytes.
unsafe impl<T: ?Sized> Shareable for PhantomData<T> {}
