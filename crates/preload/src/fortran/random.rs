//! Fortran's random numbers. Left alone, each process's library would think that its thread was the first.
//!
//! `RANDOM_NUMBER` gives each thread a stream of its own, which is split from the program's seed at its first use. So a
//! thread takes the stream that `main`'s library gives to its deputy. GNU's `RAND` is one sequence, as C's is.

use super::is_thread;
use super::items::Array;
use super::library::{Function, Real, Reference, function, procedures};
use crate::base::context::{Flag, MAIN, in_program};
use crate::remote;
use crate::services::random::{FORTRANS as RAND, FORTRANS_MODULUS};
use libc::c_int;

/// The seed that GNU Fortran puts in the place of 0.
const DEFAULT_SEED: u64 = 123_459_876;
/// The type of a seed's elements.
const INTEGER: u8 = 1;
/// The bits of an `IRAND` that a `RAND` keeps.
const FRACTION_MASK: u32 = !0 << 9;

/// More than any version's `RANDOM_SEED` uses.
type Seed = [u64; 32];

static HAS_STREAM: Flag = Flag::new();

/// Calls `RANDOM_SEED` with the seed as one of its arguments: 1 for `PUT`, or 2 for `GET`.
fn random_seed(function: Real, argument: usize, mut seed: Seed) -> Seed {
    let (array, mut given) = (Array::of(seed.as_mut_ptr().cast(), INTEGER, 8, seed.len()), [0; 3]);
    given[argument] = (&raw const array).expose_provenance();
    // SAFETY: the seed has room, and one that is put is what the same library gave.
    unsafe { function(given[0], given[1], given[2], 0) };
    seed
}

fn take_stream() {
    if !HAS_STREAM.get() && is_thread() {
        HAS_STREAM.set(true);
        let split = |function: Reference| Some(random_seed(function.find()?, 2, Seed::default()));
        let function = function!(_gfortran_random_seed_i8);
        if let Some(seed) = remote::try_ask(MAIN, split, function.reference()).flatten() {
            random_seed(function.get(), 1, seed);
        }
    }
}

/// A thread has just seeded its stream, and with it the program, whose later streams `main`'s library splits off.
fn share_seed() {
    if is_thread() {
        let put = |(function, seed): (Reference, Seed)| {
            function.find().map(|function| _ = random_seed(function, 1, seed))
        };
        let function = function!(_gfortran_random_seed_i8);
        remote::try_ask(MAIN, put, (function.reference(), random_seed(function.get(), 2, Seed::default())));
    }
}

fn seed_rand(seed: c_int) {
    RAND.seed(|kept| *kept = if seed == 0 { DEFAULT_SEED } else { seed as u64 } - 1);
}

fn draw(flag: Option<&c_int>) -> u64 {
    match flag.copied().unwrap_or(0) {
        0 => {}
        1 => seed_rand(0),
        seed => seed_rand(seed),
    }
    RAND.draw()
}

/// # Safety
/// `flag` must be zero, or the address of an integer.
unsafe fn irand(flag: usize) -> usize {
    // SAFETY: the caller's promise.
    unsafe {
        if in_program() {
            draw((flag as *const c_int).as_ref()) as usize
        } else {
            function!(_gfortran_irand).get()(flag, 0, 0, 0)
        }
    }
}

procedures! {
    [
        _gfortran_random_r4, _gfortran_random_r8, _gfortran_random_r10, _gfortran_random_r16, _gfortran_arandom_r4,
        _gfortran_arandom_r8, _gfortran_arandom_r10, _gfortran_arandom_r16,
    ] -> usize = |real, [first, second, third, fourth]| {
        take_stream();
        real.get()(first, second, third, fourth)
    };
    [_gfortran_random_seed_i4, _gfortran_random_seed_i8] -> () = |real, [size, put, get, _]| {
        take_stream();
        real.get()(size, put, get, 0);
        if put != 0 {
            share_seed();
        }
    };
    [_gfortran_random_init] -> () = |real, [first, second, third, fourth]| {
        take_stream();
        real.get()(first, second, third, fourth);
        share_seed();
    };
    [_gfortran_srand] -> () = |real, [seed, ..]| if in_program() { seed_rand(*(seed as *const c_int)) } else { real.get()(seed, 0, 0, 0); };
    [_gfortran_irand] -> usize = |_, [flag, ..]| irand(flag);
    [_gfortran_rand] -> f32 = |_, [flag, ..]| {
        let number = irand(flag) as u32;
        (number.wrapping_sub(1) & FRACTION_MASK) as f32 / (FORTRANS_MODULUS - 1) as f32
    };
}
