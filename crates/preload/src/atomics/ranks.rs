//! Atomic instructions of a rank, on its regions.
//!
//! They trap as a thread's do, and are safe for the same reason. Nothing is kept from one to the next, and no timer runs.
//! A rank that polls with plain loads is instead interrupted once more, after the change.

use super::execute::Registers;
use super::{lock_of, sites};
use crate::base::context::{Flag, ProcessWide};
use crate::base::{actions, stop};
use crate::synchronisation::{insist, locked};
use libc::{REG_RIP, c_int, siginfo_t, ucontext_t};
use lockclock::runtime;
use lockclock_protocol::call::Call;
use lockclock_sys::channel::INTERRUPT_SIGNAL;

static IS_LISTENING: Flag = Flag::new();

/// Sets the traps in all that is loaded now.
pub fn watch() {
    runtime::on_trap(serve);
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
    extern "C" fn interrupted(_: c_int, _: &siginfo_t, _: &mut ucontext_t) {
        runtime::interrupts::handle();
    }
    actions::keep_signal(INTERRUPT_SIGNAL, interrupted, libc::SA_RESTART);
    runtime::interrupts::accept(refresh);
}

fn refresh() {
    insist(Call::Alive(runtime::welcome().worker));
}

/// A worker awaits one answer by mail at a time, so its threads take turns here too.
fn pass_on() {
    static SENDING: ProcessWide<()> = ProcessWide::new(());
    insist(Call::Publish);
    SENDING.with(|()| runtime::interrupts::send());
}

/// Does something to an object in a region as one step, in order with all the rank's other accesses.
pub(super) fn atomically<T>(object: usize, work: impl FnOnce() -> T) -> T {
    runtime::holding_handlers(|| {
        pass_on();
        let result = locked(lock_of(object), work);
        pass_on();
        refresh();
        result
    })
}

fn serve(context: &mut ucontext_t) -> bool {
    let address = context.uc_mcontext.gregs[REG_RIP as usize] as usize;
    let Some((instruction, _)) = sites::instruction_at(address) else { return false };
    let mut registers = Registers(&mut context.uc_mcontext.gregs);
    let word = registers.word_of(&instruction);
    // SAFETY: the program was about to do just this.
    let mut execute = || _ = unsafe { registers.execute(&instruction, word) };
    if runtime::is_shared(word) {
        atomically(word, execute);
    } else {
        execute();
    }
    context.uc_mcontext.gregs[REG_RIP as usize] = instruction.next_ip() as i64;
    true
}
