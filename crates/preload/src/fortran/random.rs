//! Fortran's random numbers. Left alone, each process's library would think that its thread was the first.
//!
//! `RANDOM_NUMBER` gives each thread a stream of its own, which is split from the program's seed at its first use. So a
//! thread takes the stream that `main`'s library gives to its deputy. GNU's `RAND` is one sequence, as C's is.

use super::is_thread;
use super::library::{Function, function, procedures};
use crate::base::context::{Flag, MAIN, in_program};
use crate::remote;
use crate::services::random::{FORTRANS as RAND, FORTRANS_MODULUS};
use libc::c_int;

/// The seed that GNU Fortran puts in the place of 0.
const DEFAULT_SEED: u64 = 123_459_876;
/// The bits of an `IRAND` that a `RAND` keeps.
const FRACTION_MASK: u32 = !0 << 9;

/// More than any version's `RANDOM_SEED` uses.
type Seed = [u64; 32];

static HAS_STREAM: Flag = Flag::new();

/// gfortran's descriptor of a seed: its address, offset, element's size, rank and type, span, stride and bounds.
fn describe(seed: &mut Seed) -> [usize; 8] {
    const RANK_ONE_OF_INTEGERS: usize = 1 << 32 | 1 << 40;
    [seed.as_mut_ptr().addr(), usize::MAX, 8, RANK_ONE_OF_INTEGERS, 8, 1, 1, seed.len()]
}

/// For a deputy.
fn split_stream(_: ()) -> Option<Seed> {
    let mut seed = Seed::default();
    // SAFETY: that is `GET`, and the seed has room.
    unsafe {
        function!(_gfortran_random_seed_i8).reference().find()?(0, 0, describe(&mut seed).as_ptr().addr(), 0)
    };
    Some(seed)
}

fn take_stream() {
    if !HAS_STREAM.get() && is_thread() {
        HAS_STREAM.set(true);
        if let Some(mut seed) = remote::try_ask(MAIN, split_stream, ()).flatten() {
            // SAFETY: that is `PUT`, of what the same library gave.
            unsafe {
                function!(_gfortran_random_seed_i8).get()(0, describe(&mut seed).as_ptr().addr(), 0, 0)
            };
        }
    }
}

fn seed_rand(seed: c_int) {
    RAND.seed(|state| *state = if seed == 0 { DEFAULT_SEED } else { seed as u64 });
}

fn draw(flag: Option<&c_int>) -> u64 {
    match flag.copied().unwrap_or(0) {
        0 => {}
        1 => seed_rand(0),
        seed => seed_rand(seed),
    }
    RAND.draw()
}

procedures! {
    [
        _gfortran_random_r4, _gfortran_random_r8, _gfortran_random_r10, _gfortran_random_r16, _gfortran_arandom_r4,
        _gfortran_arandom_r8, _gfortran_arandom_r10, _gfortran_arandom_r16, _gfortran_random_seed_i4, _gfortran_random_seed_i8,
        _gfortran_random_init,
    ] -> usize = |real, [first, second, third, fourth]| {
        take_stream();
        real.get()(first, second, third, fourth)
    };
    [_gfortran_srand] -> () = |real, [seed, ..]| if in_program() { seed_rand(*(seed as *const c_int)) } else { real.get()(seed, 0, 0, 0); };
    [_gfortran_irand] -> usize
        = |real, [flag, ..]| if in_program() { draw((flag as *const c_int).as_ref()) as usize } else { real.get()(flag, 0, 0, 0) };
    [_gfortran_rand] -> f32 = |_, [flag, ..]| {
        let number = _gfortran_irand(flag, 0, 0, 0) as u32;
        (number.wrapping_sub(1) & FRACTION_MASK) as f32 / (FORTRANS_MODULUS - 1) as f32
    };
}
