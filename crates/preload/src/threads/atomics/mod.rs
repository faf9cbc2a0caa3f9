//! Atomic read-modify-write instructions, fences and futexes on shared memory.
//!
//! Compilers inline atomics, so there is no function to stand in for. Once a program has a second thread, [`scan`]
//! finds those instructions in its code, [`sites`] makes each of them trap, and the handler here has [`execute`] do
//! the work. On shared memory that is done under a lock of the job's, named after the word. A site that keeps meeting
//! private memory gets a [`trampoline`] in place of its trap. Plain loads and stores cannot be found so, and [`spinning`]
//! does what can be done for threads that poll with them.
//!
//! Why it is safe. The lock puts the changes of a word in one order, and shows each its predecessor's result. The
//! publication before it means that whoever sees the new value, even by a plain load, can see all that came before.
//! The one after it means that the thread goes on only when the new value is there for all, and that it sees what
//! others published until then. So each such instruction is a full fence, as it is on one x86-64 machine.

mod execute;
pub mod futex;
mod libraries;
pub mod retry;
mod scan;
mod sites;
pub mod spinning;
mod trampoline;

pub use sites::{Found, adopt, watch};

use super::{commons, in_program, is_still_private, reach, solitude, trap};
use crate::synchronise;
use execute::Registers;
use iced_x86::Instruction;
use libc::{REG_RIP, ucontext_t};
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;

/// The widest operand. Atomics of different widths that overlap must take the same lock.
const WIDEST: usize = 16;

/// Does the work of the instruction that has trapped, and steps over it. False if the trap is none of ours.
pub fn serve(context: &mut ucontext_t) -> bool {
    let registers = &mut context.uc_mcontext.gregs;
    let Some(instruction) = sites::instruction_at(registers[REG_RIP as usize] as usize) else { return false };
    perform(&instruction, &mut Registers(registers));
    registers[REG_RIP as usize] = instruction.next_ip() as i64;
    true
}

fn perform(instruction: &Instruction, registers: &mut Registers) {
    if scan::is_fence(instruction) {
        if is_worker() {
            publish();
        }
        return;
    }
    let word = registers.word_of(instruction);
    let mut execute = || {
        // SAFETY: the program was about to do just this.
        unsafe { registers.execute(instruction, word) };
        registers.has_failed(instruction)
    };
    if is_jobs(word) {
        return if solitude::is_solitary() { _ = execute() } else { change(word, execute) };
    }
    execute();
    if is_worker() {
        trampoline::note_private(word);
        sites::note_private(instruction);
    }
}

/// A library's own threads run the same code, and so does a forked child.
pub fn is_worker() -> bool {
    in_program() && !trap::child::is_child()
}

/// Whether other threads may use this word.
fn is_jobs(word: usize) -> bool {
    reach(word);
    is_worker() && runtime::is_shared(word) && !is_still_private(word)
}

/// The address is odd, so that it is not the name of a mutex that lies beside the word.
fn lock_of(word: usize) -> LockId {
    LockId(Address((word / WIDEST * WIDEST + 1) as u64))
}

/// Runs `attempt` as one atomic step on a shared word. It gives true for a compare-and-swap that has failed.
fn change(word: usize, attempt: impl FnOnce() -> bool) {
    let lock = lock_of(word);
    runtime::holding_handlers(|| {
        let is_retry = retry::take(lock);
        if is_retry {
            publish()
        } else {
            enter(lock)
        }
        if !(attempt() && !is_retry && retry::keep(lock)) {
            leave(lock);
            publish();
        }
    });
}

/// Publishes, and runs `work` under the lock of a shared word. Handlers use atomics too, so none runs meanwhile.
fn with_word<T>(word: usize, work: impl FnOnce(LockId) -> T) -> T {
    let lock = lock_of(word);
    runtime::holding_handlers(|| {
        enter(lock);
        let result = work(lock);
        leave(lock);
        result
    })
}

fn enter(lock: LockId) {
    spinning::note_atomic();
    publish();
    synchronise(Call::Lock(lock)).expect("no handler can find it held by its own worker");
}

fn leave(lock: LockId) {
    synchronise(Call::UnlockOwn(lock)).expect("it was entered");
}

/// Passes on what this thread has written, and shows it what others have passed on.
///
/// A publication saves the open sections so far, which a job that outlives its workers must never do unasked.
fn publish() {
    if !(runtime::welcome().outlives_workers && commons::is_in_programs_section()) {
        synchronise(Call::Publish).expect("a publication is never refused");
    }
    refresh();
}

/// Shows this thread what others have published. Its own publication may not, since it may have nothing to send.
fn refresh() {
    let _ = runtime::call(Call::Alive(super::me()));
}
