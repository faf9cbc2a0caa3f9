//! Things done once: `pthread_once`, and the guards of C++'s local statics.
//!
//! Each is a word under a lock at its own address. The initialiser runs in that lock's section, so if its
//! worker dies, its writes are discarded and the next caller runs it. A worker may read a fresh word beside
//! stale data, so it trusts only a word that it has itself read under the lock.
//! Where no death is outlived, `pthread_once` only [says in the word](RUNNING) that its initialiser runs, and leaves the section for that time:
//! C++ runs the whole task of `std::async` or `std::packaged_task` as one, and a section's writes are copied, compared and sent.
//! Code that tests a guard inline does so by a plain load, so the byte that it tests is set only before a program's first thread.

use super::{name_of, private_guard};
use crate::base::commons::{Place, Record};
use crate::base::context::{ACTIVE, ProcessWide, in_program, is_alone, is_child, me};
use crate::base::cuts::{self, INITIALISERS};
use crate::base::interposers::{interposers, routed};
use crate::base::{single_thread, stop};
use crate::synchronisation;
use crate::synchronisation::synchronise;
use libc::{c_int, c_void};
use lockclock::{next, runtime};
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::job::{Consistency, Mode};
use lockclock_protocol::{CondId, LockId};
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::arch::naked_asm;
use std::cell::Cell;
use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

/// The bit of the unwinder's actions which says that frames are now being left.
const CLEANUP_PHASE: c_int = 2;
const CONTINUE_UNWIND: c_int = 8;
/// The bits of a worker's own mark that count its marks. The rest name the worker.
const SERIAL_BITS: u32 = 16;
/// Marks from here on come from [`COMMON_MARKS`], for workers that have run out of their own, or have none.
const FIRST_COMMON_MARK: u32 = 1 << 31;
/// No thread's mark, since those count from one. libc takes it for a word that is not yet done, as a child must.
const RUNNING: u32 = 1 << SERIAL_BITS;

// SAFETY: zero means that none has been used.
static COMMON_MARKS: Record<u32> = unsafe { Record::at(Place::OnceMarks) };

struct State {
    /// What each finished word held. It differs if the memory has since been used for another.
    seen: FxHashMap<usize, u32>,
    /// The words of `pthread_once` whose initialisers are running, innermost last, each after [its thread](this_thread).
    running: Vec<(usize, usize)>,
    marks: u32,
}

/// A rank's threads share it.
static STATE: ProcessWide<State> =
    ProcessWide::new(State { seen: FxHashMap::with_hasher(FxBuildHasher), running: Vec::new(), marks: 0 });

/// Some of [`State::seen`], which can be read with no lock: each use of a static that a thread has set up asks.
static LATELY_SEEN: [AtomicU64; 1024] = [const { AtomicU64::new(0) }; _];

thread_local! {
    /// How many of the initialisers' locks this thread has taken.
    static GUARDS: Cell<usize> = const { Cell::new(0) };
}

/// A number that no other living thread of the process has.
fn this_thread() -> usize {
    GUARDS.with(|own| own.as_ptr().addr())
}

fn is_ours<T>(object: *mut T) -> bool {
    super::is_shared(object) && (in_program() || !ACTIVE.get())
}

/// Whether the caller is to run the initialiser. If so it holds the lock, until [`finish`] or [`abandon`].
unsafe fn begin(word: *mut u32) -> bool {
    // SAFETY: the caller's pointer is good.
    let read = || unsafe { word.read_volatile() };
    if has_seen(word.addr(), read()) {
        return false;
    }
    enter(word);
    while is_running(read()) {
        if STATE.with(|state| state.running.contains(&(this_thread(), word.addr()))) {
            stop_at_recursion(word);
        }
        let (cond, lock) = (CondId(name_of(word)), LockId(name_of(word)));
        // A signal's handler may end the wait early.
        _ = synchronise(Call::Wait { cond, lock, publishes: false });
    }
    let mark = read();
    if mark != 0 {
        STATE.with(|state| state.seen.insert(word.addr(), mark));
        leave(word);
    }
    mark == 0
}

fn enter(word: *mut u32) {
    let bytes = word.addr()..word.wrapping_add(1).addr();
    cuts::lock_when_free(&[bytes], LockId(name_of(word)), |call| {
        if synchronise(call).is_err() {
            stop_at_recursion(word);
        }
    });
    INITIALISERS.with(|running| running.push((this_thread(), LockId(name_of(word)))));
    GUARDS.set(GUARDS.get() + 1);
}

fn stop_at_recursion(word: *mut u32) -> ! {
    stop(format_args!("began an initialisation from within itself, at {word:p}"))
}

fn is_running(mark: u32) -> bool {
    mark == RUNNING && ACTIVE.get()
}

/// Whether this worker has read this mark in this word under its lock.
fn has_seen(word: usize, mark: u32) -> bool {
    let place = &LATELY_SEEN[FxBuildHasher.hash_one(word) as usize % LATELY_SEEN.len()];
    let entry = (word as u64) << u32::BITS | u64::from(mark);
    let look_up =
        || STATE.with(|state| state.seen.get(&word) == Some(&mark)).then(|| place.store(entry, Release));
    mark != 0 && (place.load(Acquire) == entry || look_up().is_some())
}

/// A number that no finished word has ever held, so that nobody takes a new word for one that it has seen.
fn new_mark() -> u32 {
    let serial = STATE.with(|state| {
        state.marks = state.marks.saturating_add(1);
        state.marks
    });
    let common = |used: &mut u32| FIRST_COMMON_MARK.checked_add(std::mem::replace(used, *used + 1));
    let mark = match runtime::welcome().job.mode {
        Mode::Ranks(count) => serial.checked_mul(count).and_then(|first| first.checked_add(me().0 + 1)),
        Mode::Threads if serial >> SERIAL_BITS == 0 && me().0 < FIRST_COMMON_MARK >> SERIAL_BITS => {
            Some(me().0 << SERIAL_BITS | serial)
        }
        Mode::Threads => COMMON_MARKS.with(common),
    };
    mark.unwrap_or_else(|| stop(format_args!("ran more initialisations than a job can count")))
}

unsafe fn finish(word: *mut u32) {
    let mark = new_mark();
    STATE.with(|state| state.seen.insert(word.addr(), mark));
    // SAFETY: the caller's pointer is good.
    unsafe { word.write_volatile(mark) };
    hand_over(word);
}

/// Leaves, so that the next caller sees all that this one has written, even within the program's sections.
fn hand_over(word: *mut u32) {
    if !(is_alone() && in_program()) {
        let mark = word.addr()..word.wrapping_add(1).addr();
        synchronisation::publish_initialiser(LockId(name_of(word)), &[mark]);
    }
    leave(word);
}

fn leave(word: *mut u32) {
    let lock = LockId(name_of(word));
    INITIALISERS.with(|running| running.retain(|&(_, guard)| guard != lock));
    GUARDS.set(GUARDS.get() - 1);
    synchronise(Call::UnlockOwn(lock)).expect("`begin` took the lock");
}

/// An initialiser has thrown. What it wrote would otherwise be seen only by the next to run it.
fn abandon(word: *mut u32) {
    hand_over(word);
    if !single_thread::is_single() {
        synchronisation::insist(Call::PublishAroundSections);
    }
}

/// To be called before the program takes a lock. As far as it knows, an initialiser or a library's constructor holds none,
/// so this lock is to pass on what that has written.
pub(super) fn before_programs_lock() {
    let job = &runtime::welcome().job;
    let is_passed_on = job.consistency == Consistency::Release && !job.outlives_workers();
    let may_initialise = if ACTIVE.get() { in_program() } else { GUARDS.get() > 0 };
    if is_passed_on || job.consistency == Consistency::Entry || !may_initialise {
        return;
    }
    if let Some(section) = initialisers_section() {
        synchronisation::insist(Call::PublishSection(section));
    }
}

/// To be told of each call that the program's synchronisation makes. Nor may a post, a barrier or a new thread hold that back.
pub fn before(call: &Call) {
    if matches!(call, Call::Publish | Call::Ask(Question::Barrier(_) | Question::Spawn { .. })) {
        save_so_far();
    }
}

/// A rank has no [duties](crate::duties), so its posts and barriers call this.
pub fn before_ranks_handover() {
    if !ACTIVE.get() && GUARDS.get() > 0 && !is_child() {
        save_so_far();
    }
}

fn save_so_far() {
    if runtime::welcome().job.outlives(me())
        && let Some(section) = initialisers_section()
    {
        runtime::call(Call::PublishSection(section)).expect("the lock is held");
    }
}

/// The outermost lock, if all that are held are those of initialisers and constructors.
fn initialisers_section() -> Option<LockId> {
    let outermost = runtime::inspect(|worker| worker.held().next())?;
    let is_runtimes = |lock| {
        lock == Place::Loading.lock() || INITIALISERS.with(|running| running.contains(&(this_thread(), lock)))
    };
    let are_all = || runtime::inspect(|worker| Vec::from_iter(worker.held())).into_iter().all(is_runtimes);
    (is_runtimes(outermost) && are_all()).then_some(outermost)
}

routed! {
    // SAFETY: the caller's pointer is good.
    pthread_once = |once, _| unsafe { choose(once as _) } as usize;
}

type Once = unsafe extern "C" fn(*mut u32, extern "C" fn()) -> c_int;

/// The function that is to do the rest of a `pthread_once`.
unsafe fn choose(once: *mut u32) -> Once {
    unsafe extern "C" fn done(_: *mut u32, _: extern "C" fn()) -> c_int {
        0
    }
    // SAFETY: the caller's pointer is good. libc would not know its parent's mark.
    if is_child() && unsafe { *once != 0 && !is_running(*once) } {
        return done;
    } else if !is_ours(once) {
        return next!(fn pthread_once(*mut u32, extern "C" fn()) -> c_int);
    }
    // SAFETY: the caller's pointer is good.
    if !unsafe { begin(once) } {
        return done;
    }
    STATE.with(|state| state.running.push((this_thread(), once as usize)));
    if ACTIVE.get() && !runtime::welcome().job.outlives_workers() && !single_thread::is_single() {
        // SAFETY: the caller's pointer is good.
        unsafe { once.write_volatile(RUNNING) };
        leave(once);
    }
    initialise
}

/// In assembly, since the initialiser may throw or call `pthread_exit`: the unwinder then calls [`unwound`].
#[unsafe(naked)]
unsafe extern "C" fn initialise(once: *mut u32, initialiser: extern "C" fn()) -> c_int {
    naked_asm!(
        ".cfi_startproc",
        ".cfi_personality 0x1b, {unwound}",
        "push rax",
        ".cfi_adjust_cfa_offset 8",
        "call rsi",
        "pop rax",
        ".cfi_adjust_cfa_offset -8",
        "jmp {returned}",
        ".cfi_endproc",
        unwound = sym unwound,
        returned = sym returned,
    )
}

/// The word of the initialiser that has just ended. It is zero and its lock is held, as when that began.
fn innermost() -> *mut u32 {
    let take = |State { running, .. }: &mut State| {
        Some(running.remove(running.iter().rposition(|it| it.0 == this_thread())?).1)
    };
    let word = STATE.with(take).expect("an initialiser is running") as *mut u32;
    if !INITIALISERS.with(|running| running.contains(&(this_thread(), LockId(name_of(word))))) {
        enter(word);
        // SAFETY: the pointer is the one that `pthread_once` was given.
        unsafe { word.write_volatile(0) };
        synchronisation::signal(CondId(name_of(word)), true);
    }
    word
}

extern "C" fn returned() -> c_int {
    // SAFETY: the pointer is the one that `pthread_once` was given.
    unsafe { finish(innermost()) };
    0
}

extern "C" fn unwound(_: c_int, actions: c_int, _: u64, _: *mut c_void, _: *mut c_void) -> c_int {
    if actions & CLEANUP_PHASE != 0 {
        abandon(innermost());
    }
    CONTINUE_UNWIND
}

/// Compiled code skips these functions once a guard's first byte is set, so its second half is used instead.
fn word_of(guard: *mut u64) -> *mut u32 {
    guard.cast::<u32>().wrapping_add(1)
}

interposers! {
    fn [__cxa_guard_acquire](guard: *mut u64) -> c_int
        => match guard.cast::<u8>().read_volatile() {
        1.. => 0,
        0 if is_ours(guard) => begin(word_of(guard)).into(),
        0 if is_child() && *word_of(guard) != 0 => 0,
        0 => private_guard::acquire(&*guard.cast()).into(),
    };
    fn [__cxa_guard_release](guard: *mut u64) => {
        if !is_ours(guard) {
            return private_guard::leave(&*guard.cast(), true);
        }
        finish(word_of(guard));
        if is_alone() && in_program() {
            guard.cast::<u8>().write(1);
        }
    };
    fn [__cxa_guard_abort](guard: *mut u64)
        => if is_ours(guard) { abandon(word_of(guard)) } else { private_guard::leave(&*guard.cast(), false) };
}
