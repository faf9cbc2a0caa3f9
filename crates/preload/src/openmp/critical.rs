//! `critical`. One that only counts progress does not publish its thread's work, which may be a whole image each time.
//!
//! A [blind](super::blind) section leaves that as a *debt*, in a word that its lock guards. The next section that is not blind, or that
//! changes another word, has all threads' writes collected before it begins.
//!
//! Why it is safe. A thread cannot tell which blind sections came before its own, so a program that is free of races cannot rely on their
//! order. It can tell that an ordinary section has, by what that has stored. So the first blind section after one begins a new *generation*,
//! and each thread is shown all news when it first meets that.

use super::blind;
use super::exports::exports;
use super::locks::{self, named};
use crate::atomics::foresight::{Caller, show_caller};
use crate::base::commons::{Place, Record};
use crate::base::context::{Solo, is_alone, me};
use crate::base::single_thread;
use crate::synchronisation::{self, insist};
use libc::c_void;
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use rustc_hash::{FxHashMap, FxHashSet};

/// A lock whose sections keep changing their kind has only ordinary ones after so many generations, since each costs a collection.
const MOST_GENERATIONS: u64 = 64;
const ADDRESS_BITS: u32 = 48;

/// The lock of sections that have no name. This library lies at the same address in every worker.
static UNNAMED: u64 = 0;
// SAFETY: zeroes are a lock with no debts.
static UNNAMED_DEBT: Record<Debt> = unsafe { Record::at(Place::Debts) };
static KNOWN: Solo<Known> = Solo::new();

/// The generation, above the address of the word that its sections change. That is 0 once they have been collected.
#[derive(Clone, Copy)]
#[repr(transparent)]
struct Debt(u64);

impl Debt {
    fn new(generation: u64, word: u64) -> Self {
        Self(generation << ADDRESS_BITS | word)
    }

    fn generation(self) -> u64 {
        self.0 >> ADDRESS_BITS
    }

    fn word(self) -> u64 {
        self.0 % (1 << ADDRESS_BITS)
    }
}

#[derive(Default)]
struct Known {
    /// The places whose sections have been found not to be blind.
    ordinary: FxHashSet<usize>,
    /// For each lock, the generation of this thread's last blind section.
    generations: FxHashMap<LockId, u64>,
}

/// A lock, and the word that it keeps its debt in.
#[derive(Clone, Copy)]
struct Critical(*const c_void, *mut Debt);

impl Critical {
    fn begin(self, caller: &Caller) {
        if !runtime::welcome().job.runs_ahead() || !runtime::is_shared(self.1.addr()) || !self.1.is_aligned()
        {
            return locks::set(self.0);
        }
        if !self.word_if_blind(caller).is_some_and(|word| self.begin_blind(caller, word)) {
            locks::set(self.0);
            self.collect();
        }
    }

    fn word_if_blind(self, caller: &Caller) -> Option<u64> {
        let is_hopeless = KNOWN.with(|known| {
            known.ordinary.contains(&caller.next)
                || known.generations.get(&named(self.0)) == Some(&MOST_GENERATIONS)
        });
        if is_hopeless
            || is_alone()
            || single_thread::is_single()
            || runtime::ordering::has_begun()
            || runtime::inspect(|it| it.held().count()) > 0
        {
            return None;
        }
        let word = blind::word_of(caller);
        if word.is_none() {
            KNOWN.with(|known| known.ordinary.insert(caller.next));
        }
        Some(word?.start)
    }

    /// False, with the lock not held, if the section proves to be an ordinary one after all.
    fn begin_blind(self, caller: &Caller, word: u64) -> bool {
        let pages = [Address(word).page(), Address(self.1.addr() as u64).page()].into_iter().collect();
        synchronisation::instead_of_publishing(Call::Count(named(self.0), pages));
        locks::set_unpublished(self.0);
        if self.debt().word() != word && self.debt().generation() < MOST_GENERATIONS {
            self.collect();
            self.set_debt(Debt::new(self.debt().generation() + 1, word));
        }
        let debt = self.debt();
        if KNOWN.with(|known| known.generations.insert(named(self.0), debt.generation()))
            != Some(debt.generation())
        {
            _ = runtime::call(Call::Alive(me()));
        }
        let is_blind = debt.word() == word && blind::word_of(caller).is_some_and(|it| it.start == word);
        if !is_blind {
            locks::unset(self.0);
        }
        is_blind
    }

    fn collect(self) {
        if self.debt().word() != 0 {
            insist(Call::Collect);
            self.set_debt(Debt::new(self.debt().generation(), 0));
        }
    }

    fn debt(self) -> Debt {
        // SAFETY: the word is this lock's, which is held.
        unsafe { self.1.read_volatile() }
    }

    fn set_debt(self, debt: Debt) {
        // SAFETY: likewise.
        unsafe { self.1.write_volatile(debt) }
    }
}

#[unsafe(naked)]
extern "C" fn begin_unnamed() {
    extern "C" fn begin(caller: &Caller) {
        Critical((&raw const UNNAMED).cast(), UNNAMED_DEBT.pointer()).begin(caller);
    }
    show_caller!(begin)
}

extern "C" fn end_unnamed() {
    locks::unset((&raw const UNNAMED).cast());
}

/// The compiler gives each name a word of zeroes, for the runtime's use.
#[unsafe(naked)]
pub extern "C" fn begin_named(_: *mut c_void) {
    extern "C" fn begin(caller: &Caller, name: *mut c_void) {
        Critical(name, name.cast()).begin(caller);
    }
    show_caller!(begin)
}

exports! {
    begin_unnamed: GOMP_critical_start;
    end_unnamed: GOMP_critical_end;
    begin_named: GOMP_critical_name_start;
    locks::unset: GOMP_critical_name_end;
}
