//! `rand`, `drand48` and their kin: one sequence for the whole program, not the same one in every worker.
//!
//! Each number is handed out once. A lock for each would make a simulation thousands of times slower, so a thread that
//! has drawn many takes them in batches. It gives back what it has left before it synchronises. So draws that the program
//! has put in order get the numbers that they would get on one machine.

use crate::base::commons::{List, Place, Record};
use crate::base::context::{Solo, in_program, is_alone};
use crate::base::interposers::interposers;
use libc::{c_char, c_double, c_int, c_long, c_uint, c_ushort};
use smart_default::SmartDefault;
use std::collections::VecDeque;

/// So many of a thread's draws take one number each.
const SINGLE_DRAWS: usize = 128;
const MAX_BATCH: usize = 1 << 16;
/// Room for the rest of every thread's batch.
const MAX_SPARE: usize = MAX_BATCH << 14;
/// POSIX's linear congruential generator.
const MULTIPLIER: u64 = 0x5_DEEC_E66D;
const INCREMENT: u64 = 0xB;
const STATE_BITS: u32 = 48;
const SEED_SUFFIX: u64 = 0x330E;
/// Park and Miller's generator.
const FORTRANS_MULTIPLIER: u64 = 16807;
pub const FORTRANS_MODULUS: u64 = (1 << 31) - 1;

/// glibc's `struct random_data`, and the state that it starts with.
#[repr(C)]
struct Additive {
    data: [usize; 6],
    first_state: [c_char; 128],
    /// The room that is in use.
    room: *mut c_char,
}

/// The generator of `drand48`, with the multiplier and the increment that `lcong48` may have given it.
#[derive(Default)]
#[repr(C)]
struct Congruential {
    state: u64,
    has_own_step: bool,
    step: [u64; 2],
}

impl Congruential {
    /// Gives the state before.
    fn seed(&mut self, state: u64) -> u64 {
        std::mem::replace(self, Self { state, ..Self::default() }).state
    }
}

unsafe extern "C" {
    fn initstate_r(seed: c_uint, state: *mut c_char, size: usize, data: *mut Additive) -> c_int;
    fn setstate_r(state: *mut c_char, data: *mut Additive) -> c_int;
    fn srandom_r(seed: c_uint, data: *mut Additive) -> c_int;
    fn random_r(data: *mut Additive, result: *mut i32) -> c_int;
}

impl Additive {
    fn ready(&mut self) -> *mut Self {
        if self.data[0] == 0 {
            // SAFETY: the state lasts as long as the job.
            unsafe { initstate_r(1, self.first_state.as_mut_ptr(), self.first_state.len(), self) };
            self.room = self.first_state.as_mut_ptr();
        }
        self
    }

    /// Notes that `room` is in use, unless there has been an `error`, and gives the one before.
    fn switch_to(&mut self, room: *mut c_char, error: c_int) -> *mut c_char {
        if error == 0 { std::mem::replace(&mut self.room, room) } else { std::ptr::null_mut() }
    }
}

/// A generator of the job, and the numbers that this worker has taken from it.
pub struct Sequence<T> {
    generator: Record<Generator<T>>,
    step: fn(&mut T) -> u64,
    taken: Solo<Taken>,
}

#[repr(C)]
pub struct Generator<T> {
    state: T,
    /// Numbers that have been given back. The last is the next.
    spare: List<u64, MAX_SPARE>,
}

#[derive(SmartDefault)]
struct Taken {
    numbers: VecDeque<u64>,
    draws: usize,
    /// The size of the next batch. It doubles until the thread synchronises.
    #[default(1)]
    batch: usize,
}

impl<T> Sequence<T> {
    pub const fn new(generator: Record<Generator<T>>, step: fn(&mut T) -> u64) -> Self {
        Self { generator, step, taken: Solo::new() }
    }

    pub fn draw(&self) -> u64 {
        let next =
            |Generator { state, spare }: &mut Generator<T>| spare.pop().unwrap_or_else(|| (self.step)(state));
        if is_alone() {
            return self.generator.with(next);
        }
        self.taken.with(|taken| {
            taken.draws += 1;
            if taken.numbers.is_empty() {
                self.generator
                    .with(|generator| taken.numbers.extend((0..taken.batch).map(|_| next(generator))));
                if taken.draws > SINGLE_DRAWS {
                    taken.batch = MAX_BATCH.min(2 * taken.batch);
                }
            }
            taken.numbers.pop_front().expect("a batch is never empty")
        })
    }

    pub fn seed<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        self.taken.with(|taken| taken.numbers.clear());
        self.generator.with(|Generator { state, spare }| {
            spare.clear();
            change(state)
        })
    }

    fn give_back(&self) {
        self.taken.with(|taken| {
            taken.batch = 1;
            if !taken.numbers.is_empty() {
                let numbers = taken.numbers.drain(..).rev();
                self.generator
                    .with(|generator| numbers.for_each(|number| _ = generator.spare.try_push(number)));
            }
        });
    }
}

/// Gives back the numbers that this thread has taken and not drawn.
pub fn give_back() {
    ADDITIVE.give_back();
    CONGRUENTIAL.give_back();
    FORTRANS.give_back();
}

/// GNU Fortran's `RAND`. Its record holds one less than its state.
// SAFETY: zero stands for the first state, which is 1.
pub static FORTRANS: Sequence<u64> = Sequence::new(unsafe { Record::at(Place::FortransRandom) }, |kept| {
    let state = kept.wrapping_add(1).wrapping_mul(FORTRANS_MULTIPLIER) % FORTRANS_MODULUS;
    *kept = state.wrapping_sub(1);
    state
});
// SAFETY: both are plain numbers, and the additive one is set up on first use.
static ADDITIVE: Sequence<Additive> = Sequence::new(unsafe { Record::at(Place::Random) }, |state| {
    let mut result = 0;
    // SAFETY: both pointers are good.
    unsafe { random_r(state.ready(), &mut result) };
    result as u64
});
// SAFETY: as above.
static CONGRUENTIAL: Sequence<Congruential> = Sequence::new(unsafe { Record::at(Place::Rand48) }, |it| {
    let [multiplier, increment] = if it.has_own_step { it.step } else { [MULTIPLIER, INCREMENT] };
    it.state = it.state.wrapping_mul(multiplier).wrapping_add(increment) % (1 << STATE_BITS);
    it.state
});

/// The number that has these parts, the lowest first.
fn join(parts: &[c_ushort]) -> u64 {
    parts.iter().rev().fold(0, |high, &part| high << 16 | u64::from(part))
}

interposers! {
    fn [rand, random]() -> c_long where in_program() => ADDITIVE.draw() as c_long;
    fn [srand, srandom](seed: c_uint) where in_program() => ADDITIVE.seed(|state| _ = srandom_r(seed, state.ready()));
    /// The caller gives up that room to the generator.
    fn [initstate](seed: c_uint, room: *mut c_char, size: usize) -> *mut c_char where in_program() => ADDITIVE.seed(|state| {
        let error = initstate_r(seed, room, size, state.ready());
        state.switch_to(room, error)
    });
    fn [setstate](room: *mut c_char) -> *mut c_char where in_program() => ADDITIVE.seed(|state| {
        let error = setstate_r(room, state.ready());
        state.switch_to(room, error)
    });
    fn [lcong48](parts: &[c_ushort; 7]) where in_program() => {
        let step = [join(&parts[3..6]), parts[6].into()];
        CONGRUENTIAL.seed(|it| *it = Congruential { state: join(&parts[..3]), has_own_step: true, step })
    };
    fn [drand48]() -> c_double where in_program() => CONGRUENTIAL.draw() as c_double / (1u64 << STATE_BITS) as c_double;
    fn [lrand48]() -> c_long where in_program() => (CONGRUENTIAL.draw() >> 17) as c_long;
    fn [mrand48]() -> c_long where in_program() => ((CONGRUENTIAL.draw() >> 16) as i32).into();
    fn [srand48](seed: c_long) where in_program() => _ = CONGRUENTIAL.seed(|it| it.seed(u64::from(seed as u32) << 16 | SEED_SUFFIX));
    fn [seed48](seed: &[c_ushort; 3]) -> *mut u64 where in_program() => {
        static PREVIOUS: Solo<u64> = Solo::new();
        let previous = CONGRUENTIAL.seed(|it| it.seed(join(seed)));
        PREVIOUS.with(|kept| {
            *kept = previous;
            std::ptr::from_mut(kept)
        })
    };
}
