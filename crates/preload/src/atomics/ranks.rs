//! Atomic operations of a rank, on its regions.
//!
//! They are called or trap as a [thread's](super::threads) do, and are safe for the same reason. Nothing is kept from one to the next.
//! A rank that polls with plain loads is interrupted once more, after the change.

use super::execute::Registers;
use super::word::Word;
use super::{execs, sites, unrecorded};
use crate::base::context::{Flag, ProcessWide};
use crate::base::signal_set::Signals;
use crate::base::{actions, cuts, layout, signals, stop};
use crate::synchronisation::insist;
use libc::{REG_RIP, c_int, siginfo_t, ucontext_t};
use lockclock::{ledger, runtime};
use lockclock_memory::{Address, PAGE_SIZE};
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question};
use lockclock_protocol::worker::Worker;
use lockclock_sys::channel::INTERRUPT_SIGNAL;
use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

type Handler = extern "C" fn(c_int, &siginfo_t, &mut ucontext_t);

/// Its name is odd, like that of a word's lock.
const ALL_WORDS: LockId = LockId(Address(layout::COMMONS.start as u64 + 7));

const TRIES_OF_A_LOAD: u32 = 16;

/// Whether a section has been entered in the ledger since this rank last let its own changes stand.
static MAY_BE_TAKEN_BACK: Flag = Flag::new();
static IS_LISTENING: Flag = Flag::new();
/// libc's handler of the interrupts' signal, by which it cancels threads.
static LIBCS: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);

thread_local! {
    static IS_LISTENER: Cell<bool> = const { Cell::new(false) };
    /// The start and end of the lock whose [books](keeping_books) this thread is keeping.
    static BOOKS: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

/// Whether the calling thread takes the rank's interrupts.
pub fn is_listener() -> bool {
    IS_LISTENER.get()
}

/// Sets the traps in all that is loaded now.
pub fn watch() {
    if sites::watch_in_rank() && !IS_LISTENING.replace(true) {
        listen();
        if rustix::thread::gettid() != rustix::process::getpid() {
            hand_on_at_end();
        }
    }
}

/// The thread that listens may have been made only to set the rank up.
fn hand_on_at_end() {
    unsafe extern "C" fn at_end(_: *mut libc::c_void) {
        if runtime::joined() {
            IS_LISTENER.set(false);
            runtime::interrupts::leave_to_first_thread();
        }
    }
    let mut key = 0;
    // SAFETY: the value is never followed. It only has to be other than null, for the destructor to run.
    let is_set = unsafe {
        libc::pthread_key_create(&mut key, Some(at_end)) == 0
            && libc::pthread_setspecific(key, std::ptr::dangling()) == 0
    };
    if !is_set {
        stop(format_args!("has no thread-specific key left; call lockclock_region in its first thread"));
    }
}

/// For a copy of the process.
pub fn restart() {
    if IS_LISTENING.get() {
        listen();
    }
}

fn listen() {
    IS_LISTENER.set(true);
    take_signal();
    runtime::interrupts::on_exec(execs::ignore_interrupts);
    // A sheltered call has the signal blocked, but any handler reopens that.
    runtime::handlers::begin(|| {});
    runtime::interrupts::accept(refresh);
}

/// Has `cancel` cancel a thread at a time when its signal is not ignored.
pub fn between_execs(cancel: impl FnOnce() -> c_int) -> c_int {
    if IS_LISTENING.get() && runtime::joined() { execs::between(cancel) } else { cancel() }
}

/// To be called after each `pthread_cancel`. The first installs libc's handler, which may have swallowed an interrupt since.
pub fn after_cancelling() {
    if IS_LISTENING.get() && runtime::joined() && take_signal() {
        runtime::interrupts::signal_again();
    }
}

/// Puts the handler of interrupts in front of libc's, unless it is in place. Tells whether it has.
fn take_signal() -> bool {
    static TAKING: ProcessWide<()> = ProcessWide::new(());
    let take = |(): &mut ()| {
        let before = actions::action_of(INTERRUPT_SIGNAL).handler;
        let is_libcs = before != interrupted as Handler as usize;
        if is_libcs {
            LIBCS.store(before, SeqCst);
            actions::keep_signal(INTERRUPT_SIGNAL, interrupted, libc::SA_RESTART);
            // A handler of the program's that began on top of this one could jump out of it.
            actions::change_action(INTERRUPT_SIGNAL, |it| it.blocked = Signals::ALL_BUT_TRAPS.0);
        }
        is_libcs
    };
    TAKING.with(take)
}

extern "C" fn interrupted(signal: c_int, info: &siginfo_t, context: &mut ucontext_t) {
    let libcs = LIBCS.load(SeqCst);
    // SAFETY: that is set for a signal with this code.
    let is_cancellation =
        info.si_code == libc::SI_TKILL && unsafe { info.si_pid() } == signals::own_process();
    if !is_cancellation {
        runtime::interrupts::handle();
    } else if ![libc::SIG_DFL, libc::SIG_IGN].contains(&libcs) {
        // SAFETY: libc has installed it, with `SA_SIGINFO`.
        unsafe { std::mem::transmute::<usize, Handler>(libcs)(signal, info, context) };
    }
}

fn refresh() {
    insist(Call::Alive(runtime::welcome().worker));
}

/// A worker awaits one answer by mail at a time, so its threads take turns here too.
static SENDING: ProcessWide<()> = ProcessWide::new(());

/// Publishes, and has all other ranks give up their stale pages.
pub(super) fn pass_on() {
    static HAS_TOLD: Flag = Flag::new();
    // Those that wait for this rank go on at its death, which so must not be announced before all that it has saved is written back.
    if runtime::welcome().job.outlives_workers() && !HAS_TOLD.get() {
        insist(Call::Ask(Question::HoldsBack));
        HAS_TOLD.set(true);
    }
    insist(Call::Publish);
    SENDING.with(|()| runtime::interrupts::send());
}

/// An atomic load. This rank may act on what it sees, so no job that resumes may take that back.
pub(super) fn load(word: Word) -> u128 {
    let value = load_whole(word);
    if runtime::welcome().run == 0 {
    } else if runtime::is_another_threads_turn() || runtime::in_handler() {
        runtime::holding_handlers(|| runtime::before_calls(before_call));
        unrecorded::note(word.range());
    } else {
        record_load(word.range());
    }
    value
}

/// To be called before anything is saved that may follow from a load of these bytes.
pub(super) fn record_load(bytes: Range<usize>) {
    if let Some(ledger) = ledger::open().filter(|ledger| ledger.is_in_doubt(&bytes)) {
        atomically(&[], || ledger.let_stand(&bytes, u64::MAX));
    }
}

/// What a call saves or hands over may follow from the rank's loads, and from the changes of the sections that it leaves open.
fn before_call(call: &Call) {
    let saved = match *call {
        Call::Unlock(lock) | Call::UnlockOwn(lock) | Call::PublishSection(lock) | Call::Wait { lock, .. } => {
            Some(lock)
        }
        Call::Ask(Question::Barrier(_)) => None,
        _ => return,
    };
    if saved.is_some_and(|lock| lock == ALL_WORDS || ledger::has_lock(lock))
        || runtime::inside()
        || runtime::is_another_threads_turn()
    {
        return;
    }
    unrecorded::take().for_each(record_load);
    let leaves_cut = move |worker: &Worker| {
        let cut = worker.cut_sections().next();
        worker.held().map(Some).take_while(|&lock| lock != saved).any(|lock| lock == cut)
    };
    if MAY_BE_TAKEN_BACK.get()
        && runtime::inspect(leaves_cut)
        && saved.is_none_or(has_written_under)
        && let Some(ledger) = ledger::open()
    {
        MAY_BE_TAKEN_BACK.set(false);
        atomically(&[], || ledger.let_own_stand());
    }
}

fn has_written_under(lock: LockId) -> bool {
    // That finds the latest writes.
    insist(Call::PublishAroundSections);
    let (start, end) = BOOKS.get();
    runtime::inspect(move |worker| {
        worker.written_under(lock).any(|run| run.start.0 < start || end < run.end.0)
    })
}

/// Runs a call on a lock that saves these bytes of its own. They follow from nothing that the program has changed.
pub fn keeping_books<T>(bytes: Range<u64>, call: impl FnOnce() -> T) -> T {
    if !MAY_BE_TAKEN_BACK.get() {
        return call();
    }
    let outer = BOOKS.replace((bytes.start, bytes.end));
    let result = call();
    BOOKS.set(outer);
    result
}

/// A thread that does not stand still for other ranks' changes must load between two of them, or else under their lock.
fn load_whole(word: Word) -> u128 {
    loop {
        if let Some(value) = (0..TRIES_OF_A_LOAD).find_map(|_| runtime::interrupts::between(|| word.load())) {
            return value;
        }
        // The thread whose turn it is may be waiting for what this one will do next.
        if !runtime::is_another_threads_turn() {
            return atomically(&[word.range()], || word.load());
        }
    }
}

/// Has `work` make an update of a word.
pub(super) fn update<T>(word: Word, work: impl FnOnce() -> T) -> T {
    cuts::before_saving();
    change(&[word.range()], work)
}

/// Whether a store must be [made](change) though the word has its value already: a job that resumes this one might take that back.
pub(super) fn is_in_doubt(word: Word) -> bool {
    ledger::open().is_some_and(|ledger| ledger.is_in_doubt(&word.range()))
}

/// As [`atomically`], where `work` may store to the first operand.
pub(super) fn change<T>(operands: &[Range<usize>], work: impl FnOnce() -> T) -> T {
    let Some(ledger) = ledger::open() else {
        if runtime::welcome().run != 0 && cuts::is_in_section() {
            stop(format_args!(
                "used an atomic or an initialiser within a critical section, and --data needs 324 KB to keep track of that; raise --memory"
            ));
        }
        return atomically(operands, work);
    };
    runtime::holding_handlers(|| {
        unrecorded::take().for_each(record_load);
        let section = cuts::section_around(None);
        if section.is_some() {
            runtime::before_calls(before_call);
            MAY_BE_TAKEN_BACK.set(true);
        }
        // SAFETY: the operand is in a region, and this runs under `ALL_WORDS`.
        let (result, write_receipts) =
            atomically(operands, || unsafe { ledger.note(operands[0].clone(), section, work) });
        write_receipts();
        result
    })
}

/// To be called before the program writes under a lock of the runtime's, whose unlock will cut the caller's section, if it has one.
/// The receipts that this writes must be left to that section.
pub fn enter_sections() {
    if runtime::welcome().run != 0 && cuts::is_in_section() {
        change(&[Range::default()], || {});
    }
}

/// Does something to an object in a region as one step, in order with all the rank's other accesses. `work` uses no shared bytes but `operands`.
///
/// The other ranks stand still while the change is published, or two of them could see two changes in opposite orders.
/// Their other threads do not, so changes are made one at a time.
pub(super) fn atomically<T>(operands: &[Range<usize>], work: impl FnOnce() -> T) -> T {
    runtime::holding_handlers(|| {
        pass_on();
        lock_all_words(operands);
        // What is held back from now on was stored in a race with this change.
        let result = runtime::without_waiting(work);
        // The lock keeps the rank's turn, so no other thread's call can wait for one that stands still.
        SENDING.with(|()| runtime::interrupts::holding_others(|| insist(Call::PublishSection(ALL_WORDS))));
        insist(Call::UnlockOwn(ALL_WORDS));
        refresh();
        result
    })
}

/// Takes that lock once none of these bytes is held back. To wait under it would keep their holder from its next atomic, and so from its unlock.
fn lock_all_words(operands: &[Range<usize>]) {
    runtime::never_wait_under(ALL_WORDS);
    loop {
        for byte in operands.iter().filter(|it| is_held_back(it)).cloned().flatten() {
            // SAFETY: the program was about to use it.
            unsafe { (byte as *const u8).read_volatile() };
        }
        insist(Call::Lock(ALL_WORDS));
        if !operands.iter().any(is_held_back) {
            return;
        }
        insist(Call::UnlockOwn(ALL_WORDS));
    }
}

fn is_held_back(bytes: &Range<usize>) -> bool {
    bytes
        .clone()
        .step_by(PAGE_SIZE)
        .any(|start| runtime::is_held_back(&(start..bytes.end.min(start + PAGE_SIZE))))
}

/// Makes the atomic instruction that has trapped. False for any other trap.
pub fn serve(context: &mut ucontext_t) -> bool {
    let address = context.uc_mcontext.gregs[REG_RIP as usize] as usize;
    let Some((instruction, _)) = sites::instruction_at(address) else { return false };
    let mut registers = Registers(&mut context.uc_mcontext.gregs);
    // SAFETY: the program was about to execute it.
    let word = unsafe { registers.word_of(&instruction) };
    // SAFETY: as above.
    let mut execute = || _ = unsafe { registers.execute(&instruction, word.address()) };
    if runtime::is_shared(word.address()) {
        update(word, execute);
    } else {
        execute();
    }
    context.uc_mcontext.gregs[REG_RIP as usize] = instruction.next_ip() as i64;
    true
}
