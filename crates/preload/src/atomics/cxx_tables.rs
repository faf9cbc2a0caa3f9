//! The tables that libstdc++ has kept in its own globals since GCC 16: the mutexes of `std::osyncstream`, and the counters on which threads
//! wait for an atomic that is no futex word, as in `std::barrier`.
//!
//! Each worker has its own globals of that library, so these interposers use one table in the shared heap. A notifier always wakes, and so no
//! waiters are counted.

use super::operations::{self, Order};
use super::word::Word;
use crate::base::commons::{Place, Record};
use crate::base::context::in_program;
use crate::base::interposers::interposers;
use crate::heap;
use libc::{c_int, pthread_mutex_t, timespec};
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const ENTRIES: usize = 64;
/// The size of a futex word.
const WORD_BYTES: u8 = 4;
/// The flags of a wait that must not block.
const ONLY_SPINS: u32 = 4 | 8;
/// The bit of an [`Outcome`] that says that time has run out.
const TIMED_OUT: u8 = 2;

#[derive(Clone, Copy)]
struct Entry {
    mutex: pthread_mutex_t,
    notifications: u32,
}

const UNUSED: [Entry; ENTRIES] =
    [Entry { mutex: libc::PTHREAD_MUTEX_INITIALIZER, notifications: 0 }; ENTRIES];

/// The table of a process that is no thread of a job's.
static mut OWN: [Entry; ENTRIES] = UNUSED;
// SAFETY: zero means that the job has no table yet.
static JOBS: Record<usize> = unsafe { Record::at(Place::CxxTables) };

fn jobs_table() -> usize {
    static KNOWN: AtomicUsize = AtomicUsize::new(0);
    if KNOWN.load(Relaxed) == 0 {
        let find = |table: &mut usize| {
            if *table == 0 {
                *table = heap::copy_of(&UNUSED).expose_provenance();
            }
            *table
        };
        KNOWN.store(JOBS.with(find), Relaxed);
    }
    KNOWN.load(Relaxed)
}

fn entry_for(object: usize) -> *mut Entry {
    let table: *mut Entry = if in_program() { jobs_table() as _ } else { (&raw mut OWN).cast() };
    table.wrapping_add(FxBuildHasher.hash_one(object) as usize % ENTRIES)
}

fn counter_for(object: usize) -> usize {
    entry_for(object).expose_provenance() + std::mem::offset_of!(Entry, notifications)
}

/// A `std::__detail::__wait_args_base`.
#[repr(C)]
pub struct Wait {
    flags: u32,
    _order: c_int,
    old: u64,
    _state: usize,
    /// The object, or else its counter.
    word: usize,
    bytes: u8,
}

/// A `std::__detail::__wait_result_type`. It never has a value, so the caller loads one.
#[repr(C)]
pub struct Outcome(u64, u8);

impl Wait {
    unsafe fn load(&self) -> u32 {
        // SAFETY: the caller owes a futex word there.
        operations::load(unsafe { Word::new(self.word, WORD_BYTES.into()) }) as u32
    }

    /// Tells whether the wait is on a counter, and notes its value if so. After the first call, `object` is null.
    unsafe fn choose_word(&mut self, object: usize) -> bool {
        if self.word == object {
            if self.bytes == WORD_BYTES {
                return false;
            }
            (self.word, self.bytes) = (counter_for(object), WORD_BYTES);
        }
        // SAFETY: it is a counter.
        self.old = unsafe { self.load() }.into();
        true
    }

    /// Returns once the word has changed, or at a moment on the monotonic clock.
    unsafe fn block(&self, nanoseconds: Option<i64>) -> Outcome {
        let until = nanoseconds
            .map(|it| timespec { tv_sec: it.max(0) / 1_000_000_000, tv_nsec: it.max(0) % 1_000_000_000 });
        // SAFETY: the caller owes a futex word.
        unsafe {
            while self.load() == self.old as u32 {
                if self.flags & ONLY_SPINS == ONLY_SPINS
                    || futex(self.word, libc::FUTEX_WAIT_BITSET, self.old as c_int, until.as_ref())
                        == libc::ETIMEDOUT
                {
                    return Outcome(0, TIMED_OUT);
                }
            }
        }
        Outcome(0, 0)
    }

    unsafe fn notify(&self, object: usize, all: bool) {
        // SAFETY: it is a futex word or a counter.
        unsafe {
            if self.bytes == WORD_BYTES {
                futex(object, libc::FUTEX_WAKE, if all { c_int::MAX } else { 1 }, None);
                return;
            }
            let (counter, site) = (counter_for(object), (Self::notify as *const ()).addr());
            let step = |count| Some((count as u32).wrapping_add(1).into());
            operations::update(Word::new(counter, WORD_BYTES.into()), Order::SEQ_CST, site, step);
            futex(counter, libc::FUTEX_WAKE, c_int::MAX, None);
        }
    }
}

/// Goes by way of libc, as libstdc++'s own call would, and so is trapped. Gives the error or 0, and keeps `errno`.
unsafe fn futex(word: usize, operation: c_int, value: c_int, until: Option<&timespec>) -> c_int {
    let until = until.map_or(std::ptr::null(), std::ptr::from_ref);
    // SAFETY: the caller owes the word.
    unsafe {
        let (errno, operation) = (libc::__errno_location(), operation | libc::FUTEX_PRIVATE_FLAG);
        let before = *errno;
        let result =
            libc::syscall(libc::SYS_futex, word, operation, value, until, 0, libc::FUTEX_BITSET_MATCH_ANY);
        let error = errno.replace(before);
        if result < 0 { error } else { 0 }
    }
}

interposers! {
    fn [_ZSt19__syncbuf_get_mutexPv](buffer: usize) -> *mut pthread_mutex_t => &raw mut (*entry_for(buffer)).mutex;
    fn [_ZNSt8__detail11__wait_args19_M_setup_proxy_waitEPKv](wait: &mut Wait, object: usize) -> bool => wait.choose_word(object);
    fn [_ZNSt8__detail11__wait_implEPKvRNS_16__wait_args_baseE](_object: usize, wait: &Wait) -> Outcome => wait.block(None);
    fn [_ZNSt8__detail17__wait_until_implEPKvRNS_16__wait_args_baseERKNSt6chrono8durationIlSt5ratioILl1ELl1000000000EEEE](
        _object: usize, wait: &Wait, until: &i64
    ) -> Outcome => wait.block(Some(*until));
    fn [_ZNSt8__detail13__notify_implEPKvbRKNS_16__wait_args_baseE](object: usize, all: bool, wait: &Wait) => wait.notify(object, all);
}
