//! Fortran's random numbers. Left alone, each process's library would think that its thread was the first.
//!
//! `RANDOM_NUMBER` gives each thread a stream of its own, which is split from the program's seed at its first use. So a
//! thread takes the stream that `main`'s library gives to its deputy. GNU's `RAND` is one sequence, as C's is.

use super::is_thread;
use super::library::{self, Function};
use crate::base::context::{MAIN, in_program};
use crate::remote::{self, Errand};
use crate::services::random::{FORTRANS as RAND, FORTRANS_MODULUS};
use libc::c_int;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The seed that GNU Fortran puts in the place of 0.
const DEFAULT_SEED: u64 = 123_459_876;
/// The bits of an `IRAND` that a `RAND` keeps.
const FRACTION_MASK: u32 = !0 << 9;

/// More than any version's `RANDOM_SEED` uses.
type Seed = [u64; 32];

static RANDOM_SEED: Function = Function::named("_gfortran_random_seed_i8");
static HAS_STREAM: AtomicBool = AtomicBool::new(false);

/// gfortran's descriptor of a seed: its address, offset, element's size, rank and type, span, stride and bounds.
fn describe(seed: &mut Seed) -> [usize; 8] {
    const RANK_ONE_OF_INTEGERS: usize = 1 << 32 | 1 << 40;
    [seed.as_mut_ptr().addr(), usize::MAX, 8, RANK_ONE_OF_INTEGERS, 8, 1, 1, seed.len()]
}

#[derive(Serialize, Deserialize)]
struct SplitStream;

impl Errand for SplitStream {
    type Outcome = Option<Seed>;

    fn run(self) -> Option<Seed> {
        let mut seed = Seed::default();
        // SAFETY: that is `GET`, and the seed has room.
        unsafe { library::find(RANDOM_SEED.name)?(0, 0, describe(&mut seed).as_ptr().addr(), 0) };
        Some(seed)
    }
}

fn take_stream() {
    if !HAS_STREAM.load(Relaxed) && is_thread() {
        HAS_STREAM.store(true, Relaxed);
        if let Some(mut seed) = remote::try_ask(MAIN, &SplitStream).flatten() {
            // SAFETY: that is `PUT`, of what the same library gave.
            unsafe { RANDOM_SEED.get()(0, describe(&mut seed).as_ptr().addr(), 0, 0) };
        }
    }
}

macro_rules! after_taking_a_stream {
    ($($name:ident),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(first: usize, second: usize, third: usize, fourth: usize) -> usize {
            static REAL: Function = Function::named(stringify!($name));
            take_stream();
            // SAFETY: our caller has promised what libgfortran's function asks.
            unsafe { REAL.get()(first, second, third, fourth) }
        }
    )*};
}

after_taking_a_stream!(_gfortran_random_r4, _gfortran_random_r8, _gfortran_random_r10, _gfortran_random_r16);
after_taking_a_stream!(
    _gfortran_arandom_r4,
    _gfortran_arandom_r8,
    _gfortran_arandom_r10,
    _gfortran_arandom_r16
);
after_taking_a_stream!(_gfortran_random_seed_i4, _gfortran_random_seed_i8, _gfortran_random_init);

fn seed_rand(seed: c_int) {
    RAND.seed(|state| *state = if seed == 0 { DEFAULT_SEED } else { seed as u64 });
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _gfortran_srand(seed: &c_int) {
    static REAL: Function = Function::named("_gfortran_srand");
    if in_program() {
        return seed_rand(*seed);
    }
    // SAFETY: it takes that one pointer.
    unsafe { REAL.get()(std::ptr::from_ref(seed).addr(), 0, 0, 0) };
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _gfortran_irand(flag: Option<&c_int>) -> c_int {
    static REAL: Function = Function::named("_gfortran_irand");
    match flag.copied().unwrap_or(0) {
        // SAFETY: it takes that one pointer.
        flag if !in_program() => return unsafe { REAL.get()((&raw const flag).addr(), 0, 0, 0) } as c_int,
        0 => {}
        1 => seed_rand(0),
        seed => seed_rand(seed),
    }
    RAND.draw() as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn _gfortran_rand(flag: Option<&c_int>) -> f32 {
    // SAFETY: it asks the same of its caller.
    let number = unsafe { _gfortran_irand(flag) };
    (number.wrapping_sub(1) as u32 & FRACTION_MASK) as f32 / (FORTRANS_MODULUS - 1) as f32
}
