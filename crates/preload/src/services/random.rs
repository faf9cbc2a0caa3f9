//! `rand`, `drand48` and their kin: one sequence for the whole program, not the same one in every worker.
//!
//! A round trip for each number would make a simulation thousands of times slower. So a thread that draws many *borrows* the
//! generator, and steps a copy in its own process until it synchronises or another thread recalls it.
//!
//! Why it is safe. The record names the one borrower, and whoever takes its lock first has that borrower's deputy end the
//! loan and send the state. So there is one state at any time, and no number is passed over or drawn twice. A borrower that dies
//! takes with it only draws since it last synchronised, of which nothing was saved.
//!
//! A recall takes several round trips, in which nobody draws. So a thread that has lost the generator in the midst of its draws leaves it
//! with the others for a while, as long as they go on drawing. That changes only when it asks, and it holds no lock of ours meanwhile.

use crate::base::commons::{Place, Record};
use crate::base::context::{ProcessWide, Solo, in_program, is_alone, is_child, me};
use crate::base::interposers::interposers;
use crate::base::registrations;
use crate::remote::{self, Carried};
use libc::{c_char, c_double, c_int, c_long, c_uint, c_ushort};
use lockclock::next;
use lockclock::runtime::{self, Deadline};
use lockclock_protocol::WorkerId;
use lockclock_sys::clock;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A thread borrows a generator once it has drawn so many numbers since it last synchronised.
const SINGLE_DRAWS: usize = 2;
const PATIENCE: Duration = Duration::from_secs(5);
/// A thread's wait for its turn grows by this factor with each recall that finds it drawing.
const TURNS_GROWTH: u32 = 4;
/// It is at most this many times what getting the loan has taken, and at most this long.
const LONGEST_TURN: (u32, Duration) = (64, Duration::from_secs(2));
/// POSIX's linear congruential generator.
const MULTIPLIER: u64 = 0x5_DEEC_E66D;
const INCREMENT: u64 = 0xB;
const STATE_BITS: u32 = 48;
const SEED_SUFFIX: u64 = 0x330E;
/// That of `random`, if it has room for only one word.
const SMALLEST_MULTIPLIER: u32 = 1_103_515_245;
const SMALLEST_INCREMENT: u32 = 12_345;
/// Park and Miller's generator.
const FORTRANS_MULTIPLIER: u64 = 16807;
pub const FORTRANS_MODULUS: u64 = (1 << 31) - 1;

/// glibc's `struct random_data`, and the state that it starts with.
#[repr(C)]
struct Additive {
    front: *mut u32,
    rear: *mut u32,
    words: *mut u32,
    _kind: c_int,
    /// How many words there are, or 0 for the kind that has one.
    degree: c_int,
    _separation: c_int,
    _end: usize,
    first_state: [c_char; 128],
    /// The room that is in use.
    room: *mut c_char,
}

/// The generator of `drand48`, with the multiplier and the increment that `lcong48` may have given it.
#[derive(Clone, Default, Serialize, Deserialize)]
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
        if self.room.is_null() {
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

/// The state of a generator, as it lies in the job's record.
pub trait Generator: 'static {
    /// The same state, apart from shared memory.
    type Copy: Carried + Clone;

    fn step(&mut self) -> u64;
    fn step_copy(copy: &mut Self::Copy) -> u64;
    fn copy(&mut self) -> Self::Copy;
    fn restore(&mut self, copy: Self::Copy);
}

/// The words of an [`Additive`], and the two places among them that its next step adds.
#[derive(Clone, Serialize, Deserialize)]
struct Table {
    words: Vec<u32>,
    front: usize,
    rear: usize,
}

impl Generator for Additive {
    type Copy = Table;

    fn step(&mut self) -> u64 {
        let mut result = 0;
        // SAFETY: both pointers are good.
        unsafe { random_r(self.ready(), &mut result) };
        result as u64
    }

    fn step_copy(Table { words, front, rear }: &mut Table) -> u64 {
        if let [word] = &mut words[..] {
            *word = word.wrapping_mul(SMALLEST_MULTIPLIER).wrapping_add(SMALLEST_INCREMENT) & i32::MAX as u32;
            return (*word).into();
        }
        let sum = words[*front].wrapping_add(words[*rear]);
        words[*front] = sum;
        (*front, *rear) = ((*front + 1) % words.len(), (*rear + 1) % words.len());
        (sum >> 1).into()
    }

    fn copy(&mut self) -> Table {
        self.ready();
        let index = |place: *mut u32| place.addr().wrapping_sub(self.words.addr()) / size_of::<u32>();
        // SAFETY: the room has that many words.
        let words = unsafe { std::slice::from_raw_parts(self.words, self.degree.max(1) as usize) };
        Table { words: words.to_vec(), front: index(self.front), rear: index(self.rear) }
    }

    fn restore(&mut self, Table { words, front, rear }: Table) {
        // SAFETY: the copy was made of this room, which nothing has changed during the loan.
        unsafe { self.words.copy_from_nonoverlapping(words.as_ptr(), words.len()) };
        (self.front, self.rear) = (self.words.wrapping_add(front), self.words.wrapping_add(rear));
    }
}

/// A generator whose state is plain numbers.
pub trait Plain: Carried + Clone + 'static {
    fn next(&mut self) -> u64;
}

impl<T: Plain> Generator for T {
    type Copy = T;

    fn step(&mut self) -> u64 {
        self.next()
    }

    fn step_copy(copy: &mut T) -> u64 {
        copy.next()
    }

    fn copy(&mut self) -> T {
        self.clone()
    }

    fn restore(&mut self, copy: T) {
        *self = copy;
    }
}

impl Plain for Congruential {
    fn next(&mut self) -> u64 {
        let [multiplier, increment] = if self.has_own_step { self.step } else { [MULTIPLIER, INCREMENT] };
        self.state = self.state.wrapping_mul(multiplier).wrapping_add(increment) % (1 << STATE_BITS);
        self.state
    }
}

/// GNU Fortran's `RAND`. It holds one less than its state.
impl Plain for u64 {
    fn next(&mut self) -> u64 {
        let state = self.wrapping_add(1).wrapping_mul(FORTRANS_MULTIPLIER) % FORTRANS_MODULUS;
        *self = state.wrapping_sub(1);
        state
    }
}

/// A generator of the job, and this worker's loan of it.
pub struct Sequence<T: Generator> {
    record: Record<Lendable<T>>,
    loan: ProcessWide<Option<Loan<T::Copy>>>,
    /// How many numbers this thread has drawn under the record's lock since it last synchronised.
    draws: AtomicUsize,
}

#[repr(C)]
struct Lendable<T> {
    state: T,
    /// One more than the number of the worker that has borrowed it, or 0.
    borrower: u32,
}

/// It stays once it is over, since the thread that has recalled it may die before it has saved the state.
struct Loan<C> {
    state: C,
    draws: u64,
    /// When it was recalled, and by whom.
    end: Option<(Duration, WorkerId)>,
    /// How long it took to get, and how long this thread was ready to wait before it asked.
    cost: Duration,
    turn: Duration,
}

impl<T: Generator> Sequence<T> {
    /// # Safety
    /// Zeroes must be a `T`, and no other record may have this place.
    const unsafe fn at(place: Place) -> Self {
        // SAFETY: the caller's promise.
        let record = unsafe { Record::at(place) };
        Self { record, loan: ProcessWide::new(None), draws: AtomicUsize::new(0) }
    }

    pub fn draw(&'static self) -> u64 {
        if is_alone() {
            return self.record.with(|it| it.state.step());
        }
        self.with_loan(T::step_copy).unwrap_or_else(|| {
            let began = clock::now();
            let turn = self.await_turn();
            let asked = clock::now();
            let number = self.with_record(|Lendable { state, borrower }| {
                let number = state.step();
                if self.draws.fetch_add(1, Relaxed) >= SINGLE_DRAWS && !is_child() {
                    let (state, cost) = (state.copy(), clock::now().saturating_sub(asked));
                    self.loan.with(move |loan| *loan = Some(Loan { state, draws: 0, end: None, cost, turn }));
                    *borrower = me().0 + 1;
                }
                number
            });
            note_wait(clock::now().saturating_sub(began));
            number
        })
    }

    pub fn seed<R>(&'static self, change: impl FnOnce(&mut T) -> R) -> R {
        self.with_record(|it| change(&mut it.state))
    }

    fn with_loan<R>(&self, work: impl FnOnce(&mut T::Copy) -> R) -> Option<R> {
        self.loan.with(move |loan| {
            let loan = loan.as_mut().filter(|it| it.end.is_none())?;
            loan.draws += 1;
            Some(work(&mut loan.state))
        })
    }

    /// Waits while others draw, if this thread is back for more in less time than a loan takes to get. Gives how long it was ready to.
    fn await_turn(&'static self) -> Duration {
        if self.draws.load(Relaxed) <= SINGLE_DRAWS || is_child() || runtime::in_handler() {
            return Duration::ZERO;
        }
        let (now, address) = (clock::now(), std::ptr::from_ref(self).expose_provenance());
        let last = self.loan.with(|loan| loan.as_ref().and_then(|it| Some((it.end?, it.cost, it.turn))));
        let Some(((_, mut borrower), cost, turn)) = last.filter(|&((end, _), cost, _)| now < end + cost)
        else {
            return Duration::ZERO;
        };
        let turn = (turn.max(cost) * TURNS_GROWTH).min(cost * LONGEST_TURN.0).min(LONGEST_TURN.1);
        let mut seen = BTreeMap::new();
        while borrower != me() && clock::now() + cost < now + turn {
            Deadline::after(cost).sleep();
            match remote::try_ask(borrower, Self::progress, address).flatten() {
                Some((draws, heir)) if seen.insert(borrower, draws) != Some(draws) => {
                    borrower = heir.unwrap_or(borrower)
                }
                _ => break,
            }
        }
        turn
    }

    /// For the borrower's deputy: how many numbers its latest loan has given, and who has recalled that.
    fn progress(address: usize) -> Option<(u64, Option<WorkerId>)> {
        // SAFETY: it is a static of this library, which lies at one address in every worker.
        let loan = unsafe { &(*(address as *const Self)).loan };
        loan.with(|loan| loan.as_ref().map(|it| (it.draws, it.end.map(|(_, heir)| heir))))
    }

    /// Runs `work` on the record, once any loan has been recalled.
    fn with_record<R>(&'static self, work: impl FnOnce(&mut Lendable<T>) -> R) -> R {
        self.record.with(|record| {
            let borrower = std::mem::take(&mut record.borrower).checked_sub(1).map(WorkerId);
            let address = std::ptr::from_ref(self).expose_provenance();
            // A child's parent has given its own loan back, and no other can be recalled from there.
            let borrower = borrower.filter(|_| !is_child());
            if let Some(state) = borrower.and_then(|it| remote::ask(it, Self::end_loan, (address, me()))?) {
                record.state.restore(state);
            }
            work(record)
        })
    }

    /// For the borrower's deputy.
    fn end_loan((address, heir): (usize, WorkerId)) -> Option<T::Copy> {
        // SAFETY: it is a static of this library, which lies at one address in every worker.
        unsafe { &*(address as *const Self) }.loan.with(|loan| {
            let loan = loan.as_mut()?;
            loan.end = Some((clock::now(), heir));
            Some(loan.state.clone())
        })
    }

    /// Takes the record's lock even if the loan is over, or this process could end while another is still saving the state.
    fn give_back(&'static self) {
        if self.draws.swap(0, Relaxed) > SINGLE_DRAWS {
            self.with_record(|_| ());
        }
    }
}

/// Warns, once, when this thread has waited long for its numbers.
fn note_wait(wait: Duration) {
    static WAITED: Solo<Duration> = Solo::new();
    let before = WAITED.with(|waited| std::mem::replace(waited, *waited + wait));
    if before < PATIENCE && before + wait >= PATIENCE && !is_child() {
        runtime::warn(format_args!(
            "{} has waited {PATIENCE:?} for rand or its kin, which are one sequence, so that threads take turns; give each its own \
             state, with rand_r or erand48",
            runtime::welcome().job.name_of(me())
        ));
    }
}

/// Gives back the generators that this thread has borrowed.
pub fn give_back() {
    ADDITIVE.give_back();
    CONGRUENTIAL.give_back();
    FORTRANS.give_back();
}

// SAFETY: zero stands for the first state, which is 1.
pub static FORTRANS: Sequence<u64> = unsafe { Sequence::at(Place::FortransRandom) };
// SAFETY: it is set up on first use.
static ADDITIVE: Sequence<Additive> = unsafe { Sequence::at(Place::Random) };
// SAFETY: it is plain numbers.
static CONGRUENTIAL: Sequence<Congruential> = unsafe { Sequence::at(Place::Rand48) };

fn is_programs() -> bool {
    in_program() || is_child()
}

/// Gives the state before, and undoes any `lcong48`.
fn seed_congruential(state: u64) -> u64 {
    let (had_own_step, before) = CONGRUENTIAL.seed(|it| (it.has_own_step, it.seed(state)));
    if had_own_step {
        // SAFETY: it takes three such numbers.
        unsafe { registrations::register_numbers(next!(fn seed48(*const c_ushort)) as usize, &[0; 3]) };
    }
    before
}

/// The number that has these parts, the lowest first.
fn join(parts: &[c_ushort]) -> u64 {
    parts.iter().rev().fold(0, |high, &part| high << 16 | u64::from(part))
}

interposers! {
    fn [rand, random]() -> c_long where is_programs() => ADDITIVE.draw() as c_long;
    fn [srand, srandom](seed: c_uint) where is_programs() => ADDITIVE.seed(|state| _ = srandom_r(seed, state.ready()));
    /// The caller gives up that room to the generator.
    fn [initstate](seed: c_uint, room: *mut c_char, size: usize) -> *mut c_char where is_programs() => ADDITIVE.seed(|state| {
        let error = initstate_r(seed, room, size, state.ready());
        state.switch_to(room, error)
    });
    fn [setstate](room: *mut c_char) -> *mut c_char where is_programs() => ADDITIVE.seed(|state| {
        let error = setstate_r(room, state.ready());
        state.switch_to(room, error)
    });
    /// libc's own `erand48` and its kin take that step too.
    fn [lcong48](parts: &[c_ushort; 7]) as real where is_programs() => {
        registrations::register_numbers(real as usize, parts);
        let step = [join(&parts[3..6]), parts[6].into()];
        CONGRUENTIAL.seed(|it| *it = Congruential { state: join(&parts[..3]), has_own_step: true, step })
    };
    fn [drand48]() -> c_double where is_programs() => CONGRUENTIAL.draw() as c_double / (1u64 << STATE_BITS) as c_double;
    fn [lrand48]() -> c_long where is_programs() => (CONGRUENTIAL.draw() >> 17) as c_long;
    fn [mrand48]() -> c_long where is_programs() => ((CONGRUENTIAL.draw() >> 16) as i32).into();
    fn [srand48](seed: c_long) where is_programs() => _ = seed_congruential(u64::from(seed as u32) << 16 | SEED_SUFFIX);
    fn [seed48](seed: &[c_ushort; 3]) -> *mut u64 where is_programs() => {
        static PREVIOUS: Solo<u64> = Solo::new();
        let previous = seed_congruential(join(seed));
        PREVIOUS.with(|kept| {
            *kept = previous;
            std::ptr::from_mut(kept)
        })
    };
}
