//! `rand`, `drand48` and their kin: one sequence for the whole program, not the same one in every worker.
//!
//! A round trip for each number would make a simulation thousands of times slower. So a thread that draws many *borrows* the
//! generator, and steps a copy in its own process until it synchronises or another thread recalls it.
//!
//! Why it is safe. The record names the one borrower, and whoever takes its lock first has that borrower end the
//! loan and send the state. So there is one state at any time, and no number is passed over or drawn twice. A borrower that dies
//! takes with it only draws since it last synchronised, of which nothing was saved.
//!
//! A recall takes several round trips, in which nobody draws. So the others leave the generator where it is, and draw from it as *guests*, for
//! one round trip each and all at once. A guest borrows it only if it draws faster than that, and the borrower does not.
//!
//! A borrower's death would take its guests' draws along, which may have been saved. So where workers are outlived there are none. There a
//! thread that has lost the generator in the midst of its draws leaves it with the others for a while, as long as they go on drawing.

mod additive;

use crate::base::commons::{Place, Record};
use crate::base::context::{ProcessWide, Solo, in_program, is_alone, is_child, me};
use crate::base::interposers::interposers;
use crate::base::registrations;
use crate::remote::{self, Carried};
use additive::{Additive, Contents};
use libc::{c_char, c_double, c_long, c_uint, c_ushort};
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
/// Park and Miller's generator.
const FORTRANS_MULTIPLIER: u64 = 16807;
pub const FORTRANS_MODULUS: u64 = (1 << 31) - 1;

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

/// The state of a generator, as it lies in the job's record.
pub trait Generator: 'static {
    /// The same state, apart from shared memory.
    type Copy: Carried + Clone;

    fn step(&mut self) -> u64;
    fn step_copy(copy: &mut Self::Copy) -> u64;
    fn copy(&mut self) -> Self::Copy;
    fn restore(&mut self, copy: Self::Copy);

    /// A thread is about to use it, perhaps in a section that its death would discard.
    fn begin_use(&mut self, _is_discardable: bool) {}

    /// What the program's memory is to show of it.
    fn contents(&self) -> Option<Contents> {
        None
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
    guest: Solo<Option<Guest>>,
}

/// What a thread knows of the borrower from whom it has last drawn.
#[derive(Clone, Copy)]
struct Guest {
    host: WorkerId,
    /// How many numbers that had drawn itself, and when this thread heard so.
    hosts_draws: u64,
    heard: Duration,
    /// Whether the generator would give more numbers here than there.
    wants_loan: bool,
}

#[repr(C)]
struct Lendable<T> {
    state: T,
    /// One more than the number of the worker that has borrowed it, or 0.
    borrower: u32,
}

impl<T> Lendable<T> {
    fn borrower(&self) -> Option<WorkerId> {
        self.borrower.checked_sub(1).map(WorkerId)
    }
}

/// What a thread asks of the borrower. Only one that holds the record's lock may ask for the state.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Wish {
    Number,
    State,
    /// A number, unless the borrower has no more use for the state.
    Either,
}

#[derive(Serialize, Deserialize)]
enum Served<C> {
    /// With the count of the borrower's own draws.
    Number(u64, u64),
    /// The loan is over.
    State(C),
}

/// It stays once it is over, since the thread that has recalled it may die before it has saved the state.
struct Loan<C> {
    state: C,
    draws: u64,
    /// Its thread is about to give it back.
    is_spent: bool,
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
        Self { record, loan: ProcessWide::new(None), draws: AtomicUsize::new(0), guest: Solo::new() }
    }

    pub fn draw(&'static self) -> u64 {
        if is_alone() {
            return self.seed(T::step);
        }
        self.with_loan(T::step_copy).unwrap_or_else(|| {
            let began = clock::now();
            let number = if is_child() || runtime::welcome().job.outlives_workers() {
                let (turn, asked) = (self.await_turn(), clock::now());
                self.with_record(|record| self.step(record, asked, turn, false))
            } else {
                self.draw_with_others()
            };
            note_wait(clock::now().saturating_sub(began));
            number
        })
    }

    /// Draws as a guest, unless nobody has a use for the generator, or this thread is to take it from its last host.
    fn draw_with_others(&'static self) -> u64 {
        let guest = self.guest.with(|guest| *guest);
        if let Some(Guest { host, wants_loan: false, .. }) = guest
            && let Some(Served::Number(number, _)) = self.ask(host, Wish::Number)
        {
            return number;
        }
        let (idle_host, asked) = (guest.filter(|it| it.wants_loan).map(|it| it.host), clock::now());
        self.guest.with(Option::take);
        self.record.with(|record| {
            let wish = if record.borrower() == idle_host { Wish::State } else { Wish::Either };
            record.state.begin_use(false);
            self.recall(record, wish).unwrap_or_else(|| {
                let number = self.step(record, asked, Duration::ZERO, guest.is_some());
                record.state.contents().into_iter().for_each(Contents::store);
                number
            })
        })
    }

    /// Asks a borrower, and notes what a guest learns by that. `None` if it has nothing to give.
    fn ask(&'static self, host: WorkerId, wish: Wish) -> Option<Served<T::Copy>> {
        let (asked, address) = (clock::now(), std::ptr::from_ref(self).expose_provenance());
        let served = remote::ask_briefly(host, Self::serve, (address, me(), wish))??;
        if let Served::Number(_, hosts_draws) = served {
            let heard = clock::now();
            let is_eager = move |last: Guest| asked.saturating_sub(last.heard) < heard.saturating_sub(asked);
            let is_idle = move |last: Guest| last.host == host && hosts_draws <= last.hosts_draws + 1;
            self.guest.with(move |guest| {
                let wants_loan = guest.is_some_and(|last| is_idle(last) && is_eager(last));
                *guest = Some(Guest { host, hosts_draws, heard, wants_loan });
            });
        }
        Some(served)
    }

    /// For the borrower's process.
    fn serve((address, asker, wish): (usize, WorkerId, Wish)) -> Option<Served<T::Copy>> {
        // SAFETY: it is a static of this library, which lies at one address in every worker.
        unsafe { &*(address as *const Self) }.loan.with(|loan| {
            let loan = loan.as_mut()?;
            match wish {
                Wish::Number | Wish::Either if loan.end.is_none() && !loan.is_spent => {
                    Some(Served::Number(T::step_copy(&mut loan.state), loan.draws))
                }
                Wish::Number => None,
                Wish::Either | Wish::State => {
                    loan.end = Some((clock::now(), asker));
                    Some(Served::State(loan.state.clone()))
                }
            }
        })
    }

    /// Draws from the record, and borrows the generator if that is wanted, or this thread has drawn often.
    fn step(&self, record: &mut Lendable<T>, asked: Duration, turn: Duration, borrows: bool) -> u64 {
        let number = record.state.step();
        if borrows {
            self.draws.fetch_max(SINGLE_DRAWS, Relaxed);
        }
        if self.draws.fetch_add(1, Relaxed) >= SINGLE_DRAWS && !is_child() {
            let (state, cost) = (record.state.copy(), clock::now().saturating_sub(asked));
            self.loan.with(move |loan| {
                *loan = Some(Loan { state, draws: 0, is_spent: false, end: None, cost, turn })
            });
            record.borrower = me().0 + 1;
        }
        number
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
    ///
    /// The record's unlock saves all that is written under it. So in a section that may yet be discarded, the program's memory is
    /// written after that.
    fn with_record<R>(&'static self, work: impl FnOnce(&mut Lendable<T>) -> R) -> R {
        let (is_discardable, mut put_off) = (is_in_discardable_section(), None);
        let result = self.record.with(|record| {
            record.state.begin_use(is_discardable);
            self.recall(record, Wish::State);
            let result = work(record);
            match record.state.contents() {
                Some(contents) if is_discardable => put_off = Some(contents),
                Some(contents) => contents.store(),
                None => {}
            }
            result
        });
        put_off.into_iter().for_each(Contents::store);
        result
    }

    /// Ends any loan, or else gives the number that its borrower has drawn for this thread.
    fn recall(&'static self, record: &mut Lendable<T>, wish: Wish) -> Option<u64> {
        // A child's parent has given its own loan back, and no other can be recalled from there.
        match record.borrower().filter(|_| !is_child()).and_then(|borrower| self.ask(borrower, wish)) {
            Some(Served::Number(number, _)) => return Some(number),
            Some(Served::State(state)) => record.state.restore(state),
            None => {}
        }
        record.borrower = 0;
        None
    }

    /// Takes the record's lock even if the loan is over, or this process could end while another is still saving the state.
    fn give_back(&'static self) {
        if self.draws.swap(0, Relaxed) > SINGLE_DRAWS {
            self.loan.with(|loan| loan.iter_mut().for_each(|it| it.is_spent = true));
            self.with_record(|_| ());
        }
    }
}

fn is_in_discardable_section() -> bool {
    !is_alone()
        && !is_child()
        && runtime::welcome().job.outlives(me())
        && runtime::inspect(|worker| worker.held().next().is_some())
}

/// Has `random` change its array, and gives the one before.
fn switch(change: impl FnOnce(&mut Additive) -> additive::Switch) -> *mut c_char {
    let is_discardable = is_in_discardable_section();
    let (before, put_off) = ADDITIVE.seed(|state| {
        let (before, mut stores) = change(state);
        state.note_writer(is_discardable);
        if !is_discardable {
            stores.drain(..).for_each(Contents::store);
        }
        (before, stores)
    });
    put_off.into_iter().for_each(Contents::store);
    before
}

/// Warns, once, when this thread has waited long for its numbers.
fn note_wait(wait: Duration) {
    static WAITED: Solo<Duration> = Solo::new();
    let before = WAITED.with(|waited| std::mem::replace(waited, *waited + wait));
    if before < PATIENCE && before + wait >= PATIENCE && !is_child() {
        runtime::warn(format_args!(
            "{} has waited {PATIENCE:?} for rand or its kin, which are one sequence, so that all threads but one need a round trip for each number; give each its own \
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
    fn [srand, srandom](seed: c_uint) where is_programs() => ADDITIVE.seed(|state| state.seed(seed));
    fn [initstate](seed: c_uint, array: *mut c_char, size: usize) -> *mut c_char where is_programs()
        => switch(|state| state.set_up(seed, array, size));
    fn [setstate](array: *mut c_char) -> *mut c_char where is_programs() => switch(|state| state.take_up(array));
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
