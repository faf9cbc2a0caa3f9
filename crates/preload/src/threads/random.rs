//! `rand`, `drand48` and their kin: one sequence for the whole program, not the same one in every worker.
//!
//! Each number is handed out once. A worker's first draws take them one by one; as it goes on it takes them
//! in growing batches, since a lock for each would make a simulation thousands of times slower.

use super::base::commons::{Place, Record};
use super::base::context::{Solo, is_alone, program_or_libc};
use libc::{c_char, c_double, c_int, c_long, c_uint, c_ushort};
use std::collections::VecDeque;

/// Draws that a worker makes for each number in its batch.
const DRAWS_PER_GROWTH: usize = 64;
const MAX_BATCH: usize = 1 << 16;
/// POSIX's linear congruential generator.
const MULTIPLIER: u64 = 0x5_DEEC_E66D;
const INCREMENT: u64 = 0xB;
const STATE_BITS: u32 = 48;
const SEED_SUFFIX: u64 = 0x330E;

/// glibc's `struct random_data`, and the state that it starts with.
#[repr(C)]
struct Additive {
    data: [usize; 6],
    first_state: [c_char; 128],
}

unsafe extern "C" {
    fn initstate_r(seed: c_uint, state: *mut c_char, size: usize, data: *mut Additive) -> c_int;
    fn srandom_r(seed: c_uint, data: *mut Additive) -> c_int;
    fn random_r(data: *mut Additive, result: *mut i32) -> c_int;
}

impl Additive {
    fn ready(&mut self) -> *mut Self {
        if self.data[0] == 0 {
            // SAFETY: the state lasts as long as the job.
            unsafe { initstate_r(1, self.first_state.as_mut_ptr(), self.first_state.len(), self) };
        }
        self
    }
}

/// A generator of the job, and the numbers that this worker has taken from it.
pub struct Sequence<T> {
    /// Which of the [`SEEDINGS`] are its own.
    index: usize,
    state: Record<T>,
    step: fn(&mut T) -> u64,
    taken: Solo<Taken>,
}

struct Taken {
    numbers: VecDeque<u64>,
    draws: usize,
    /// How many seedings had come before they were taken.
    seedings: u64,
}

impl Taken {
    const fn after(seedings: u64) -> Self {
        Self { numbers: VecDeque::new(), draws: 0, seedings }
    }
}

/// How often each generator has been seeded. It is apart from their states, which change far more often.
// SAFETY: zeroes are counts.
static SEEDINGS: Record<[u64; 3]> = unsafe { Record::at(Place::Seedings) };

impl<T> Sequence<T> {
    pub const fn new(index: usize, state: Record<T>, step: fn(&mut T) -> u64) -> Self {
        Self { index, state, step, taken: Solo::new(Taken::after(0)) }
    }

    pub fn draw(&self) -> u64 {
        if is_alone() {
            return self.state.with(self.step);
        }
        let seedings = SEEDINGS.glance_at(|counts| &counts[self.index]);
        self.taken.with(|taken| {
            if taken.seedings != seedings {
                *taken = Taken::after(seedings);
            }
            taken.draws += 1;
            if taken.numbers.is_empty() {
                let batch = (taken.draws / DRAWS_PER_GROWTH).pow(2).clamp(1, MAX_BATCH);
                self.state.with(|state| taken.numbers.extend((0..batch).map(|_| (self.step)(state))));
            }
            taken.numbers.pop_front().expect("a batch is never empty")
        })
    }

    pub fn seed<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        SEEDINGS.with(|counts| counts[self.index] += 1);
        self.state.with(change)
    }
}

// SAFETY: both are plain numbers, and the additive one is set up on first use.
static ADDITIVE: Sequence<Additive> = Sequence::new(0, unsafe { Record::at(Place::Random) }, |state| {
    let mut result = 0;
    // SAFETY: both pointers are good.
    unsafe { random_r(state.ready(), &mut result) };
    result as u64
});
// SAFETY: as above.
static CONGRUENTIAL: Sequence<u64> = Sequence::new(1, unsafe { Record::at(Place::Rand48) }, |state| {
    *state = state.wrapping_mul(MULTIPLIER).wrapping_add(INCREMENT) % (1 << STATE_BITS);
    *state
});

macro_rules! generators {
    ($(fn $name:ident($($parameter:ident: $type:ty),*) $(-> $result:ty)? = $body:expr;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($parameter: $type),*) $(-> $result)? {
            program_or_libc!($name($($parameter: $type),*) $(-> $result)?);
            $body
        }
    )*};
}

generators! {
    fn rand() -> c_int = ADDITIVE.draw() as c_int;
    fn random() -> c_long = ADDITIVE.draw() as c_long;
    fn srand(seed: c_uint) = seed_additive(seed);
    fn srandom(seed: c_uint) = seed_additive(seed);
    fn initstate(seed: c_uint, room: *mut c_char, size: usize) -> *mut c_char = ADDITIVE.seed(|state| {
        // SAFETY: the caller gives up that room to the generator.
        let failed = unsafe { initstate_r(seed, room, size, state.ready()) } != 0;
        if failed { std::ptr::null_mut() } else { state.first_state.as_mut_ptr() }
    });
    fn drand48() -> c_double = CONGRUENTIAL.draw() as c_double / (1u64 << STATE_BITS) as c_double;
    fn lrand48() -> c_long = (CONGRUENTIAL.draw() >> 17) as c_long;
    fn mrand48() -> c_long = ((CONGRUENTIAL.draw() >> 16) as i32).into();
    fn srand48(seed: c_long) = CONGRUENTIAL.seed(|state| *state = u64::from(seed as u32) << 16 | SEED_SUFFIX);
    fn seed48(seed: &[c_ushort; 3]) -> *mut u64 = {
        static PREVIOUS: Solo<u64> = Solo::new(0);
        let seed = seed.iter().rev().fold(0, |high, &part| high << 16 | u64::from(part));
        let previous = CONGRUENTIAL.seed(|state| std::mem::replace(state, seed));
        PREVIOUS.with(|kept| {
            *kept = previous;
            std::ptr::from_mut(kept)
        })
    };
}

fn seed_additive(seed: c_uint) {
    // SAFETY: the state is set up.
    ADDITIVE.seed(|state| unsafe { srandom_r(seed, state.ready()) });
}
