//! The functions of LLVM's and Intel's OpenMP for `omp atomic` updates. Intel's compilers call them, and so MKL does.

use super::calls::with_site;
use super::operations::{self, Order};
use super::word::Word;
use lockclock_memory::Operation::{self, *};

/// # Safety
/// The program must have asked for it.
unsafe fn update(word: usize, bytes: usize, operation: Operation, operand: u64, site: usize) {
    let change = move |old| {
        Some((operation.apply(bytes, old as u64, operand.into()) & u64::MAX >> (64 - 8 * bytes)).into())
    };
    // SAFETY: the caller's promise.
    operations::update(unsafe { Word::new(word, bytes) }, Order::RELAXED, site, change);
}

/// Defines those of each type. The register is the one after its arguments, of which the first two are not needed.
macro_rules! updates {
    ($($($name:literal $type:ty),+ => $register:literal $operations:tt)*) => {$($(updates!(@one $name $type, $register $operations);)+)*};
    (@one $name:literal $type:ty, $register:literal { $($suffix:literal $operation:ident),+ }) => {$(
        with_site!(concat!("__kmpc_atomic_", $name, $suffix), $register, |_source: usize, _thread: i32, word: usize, value: $type; site| -> () {
            let mut bits = [0; 8];
            bits[..size_of::<$type>()].copy_from_slice(&value.to_le_bytes());
            update(word, size_of::<$type>(), $operation, u64::from_le_bytes(bits), site)
        });
    )+};
}

updates! {
    "fixed1" i8, "fixed2" i16, "fixed4" i32, "fixed8" i64 => "r8" {
        "_add" Add, "_sub" Subtract, "_mul" Multiply, "_andb" And, "_orb" Or, "_xor" Xor, "_min" Min, "_max" Max
    }
    "float4" f32, "float8" f64 => "rcx" {
        "_add" FloatAdd, "_sub" FloatSubtract, "_mul" FloatMultiply, "_min" FloatMinOrOld, "_max" FloatMaxOrOld
    }
}

// The parts of a sum are independent, and no function that could see one without the other is served.
with_site!("__kmpc_atomic_cmplx4_add", "rcx", |_source: usize, _thread: i32, word: usize, both: f64; site| -> () {
    update(word, 4, FloatAdd, both.to_bits(), site);
    update(word + 4, 4, FloatAdd, both.to_bits() >> 32, site)
});
with_site!("__kmpc_atomic_cmplx8_add", "rcx", |_source: usize, _thread: i32, word: usize, real: f64, imaginary: f64; site| -> () {
    update(word, 8, FloatAdd, real.to_bits(), site);
    update(word + 8, 8, FloatAdd, imaginary.to_bits(), site)
});
