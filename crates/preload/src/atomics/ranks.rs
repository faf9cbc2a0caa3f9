//! Atomic operations of a rank, on its regions.
//!
//! They are called or trap as a [thread's](super::threads) do, and are safe for the same reason. Nothing is kept from one to the next.
//! A rank that polls with plain loads is interrupted once more, after the change.

use super::execute::Registers;
use super::scan::Kind;
use super::word::Word;
use super::{execs, sites};
use crate::base::context::{Flag, ProcessWide};
use crate::base::signal_set::Signals;
use crate::base::{actions, cuts, layout, signals, stop};
use crate::synchronisation::insist;
use libc::{REG_RIP, c_int, siginfo_t, ucontext_t};
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::{Call, Question};
use lockclock_sys::channel::INTERRUPT_SIGNAL;
use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

type Handler = extern "C" fn(c_int, &siginfo_t, &mut ucontext_t);

/// Its name is odd, like that of a word's lock.
const ALL_WORDS: LockId = LockId(Address(layout::COMMONS.start as u64 + 7));

const TRIES_OF_A_LOAD: u32 = 16;

static IS_LISTENING: Flag = Flag::new();
/// libc's handler of the interrupts' signal, by which it cancels threads.
static LIBCS: AtomicUsize = AtomicUsize::new(libc::SIG_DFL);

thread_local! {
    static IS_LISTENER: Cell<bool> = const { Cell::new(false) };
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

/// An atomic load. A thread that does not stand still for other ranks' changes must load between two of them, or else under their lock.
pub(super) fn load(word: Word) -> u128 {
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

/// Does something to an object in a region as one step, in order with all the rank's other accesses. `work` uses no shared bytes but
/// `operands`, and only reads those.
pub(super) fn atomically<T>(operands: &[Range<usize>], work: impl FnOnce() -> T) -> T {
    under_lock(operands, work, || false)
}

/// The same where `work` may store to the first operand.
pub(super) fn update<T>(operands: &[Range<usize>], work: impl FnOnce() -> T) -> T {
    under_lock(operands, work, || cuts::leave_word_to_section(ALL_WORDS))
}

/// The other ranks stand still while a change is published, or two of them could see two changes in opposite orders. Their other
/// threads do not, so changes are made one at a time. One that `is_held_back` needs them only to know of that.
fn under_lock<T>(operands: &[Range<usize>], work: impl FnOnce() -> T, is_held_back: fn() -> bool) -> T {
    runtime::holding_handlers(|| {
        pass_on();
        runtime::never_wait_under(ALL_WORDS);
        cuts::lock_when_free(operands, ALL_WORDS, insist);
        // What is held back from now on was stored in a race with this change.
        let result = runtime::without_waiting(work);
        // The lock keeps the rank's turn, so no other thread's call can wait for one that stands still.
        if is_held_back() {
            SENDING.with(|()| runtime::interrupts::send());
        } else {
            SENDING
                .with(|()| runtime::interrupts::holding_others(|| insist(Call::PublishSection(ALL_WORDS))));
        }
        insist(Call::UnlockOwn(ALL_WORDS));
        refresh();
        result
    })
}

/// Makes the atomic instruction that has trapped. False for any other trap.
pub fn serve(context: &mut ucontext_t) -> bool {
    let address = context.uc_mcontext.gregs[REG_RIP as usize] as usize;
    let atomic = sites::instruction_at(address).filter(|it| it.1 != Kind::SystemCall);
    let Some((instruction, _)) = atomic else { return false };
    let mut registers = Registers(&mut context.uc_mcontext.gregs);
    // SAFETY: the program was about to execute it.
    let word = unsafe { registers.word_of(&instruction) };
    // SAFETY: as above.
    let mut execute = || _ = unsafe { registers.execute(&instruction, word.address()) };
    if runtime::is_shared(word.address()) {
        update(&[word.range()], execute);
    } else {
        execute();
    }
    context.uc_mcontext.gregs[REG_RIP as usize] = instruction.next_ip() as i64;
    true
}
