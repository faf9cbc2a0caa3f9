//! Atomic read-modify-write instructions, fences and futexes on shared memory.
//!
//! Compilers inline atomics, so there is no function to stand in for. Once a program has a second thread, [`scan`]
//! finds those instructions in its code, [`sites`] makes each of them trap, and the handler here has [`execute`] do
//! the work. On shared memory that is done under a lock of the job's, named after the word. A site that keeps meeting
//! private memory gets a [`trampoline`] in place of its trap. Plain loads and stores cannot be found so, and [`spinning`]
//! does what can be done for threads that poll with them. An OpenMP program's atomics share one lock, and come in [`runs`].
//! Two loads that nearly every C++ program relies on are found by what follows them: see [`quick_paths`].
//!
//! Why it is safe. The lock puts the changes of a word in one order, and shows each its predecessor's result. The
//! publication before it means that whoever sees the new value can see all that came before, though one who saw it
//! by a plain load must first fence, to be rid of its stale pages.
//! The one after it means that the thread goes on only when the new value is there for all, and that it sees what
//! others published until then. So each such instruction is a full fence, as it is on one x86-64 machine.

mod execute;
pub mod futex;
pub mod kept;
mod libraries;
mod quick_paths;
pub mod runs;
mod scan;
mod sites;
pub mod spinning;
mod trampoline;

pub use sites::{Found, adopt, watch};

use crate::base::context::{in_program, is_child, me};
use crate::base::stack::is_still_private;
use crate::base::{layout, solitude};
use crate::libraries::reach;
use crate::synchronisation::synchronise;
use execute::{Effect, Registers};
use iced_x86::Instruction;
use libc::{REG_RIP, ucontext_t};
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use quick_paths::Path;

/// The widest operand. Atomics of different widths that overlap must take the same lock.
const WIDEST: usize = 16;
/// So much larger than the header of a queue that hardly any header lies in two.
const NEIGHBOURHOOD: usize = 64 << 10;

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
            runtime::holding_handlers(runs::forbid);
            publish();
        }
        return;
    }
    if quick_paths::is_test(instruction) {
        return match quick_paths::perform(instruction, registers) {
            Path::Quick if is_worker() && !solitude::is_solitary() => refresh(),
            Path::Quick | Path::Slow => {}
            Path::Neither => sites::remove_trap(instruction),
        };
    }
    let word = registers.word_of(instruction);
    let is_jobs = is_jobs(word);
    if is_jobs && !solitude::is_solitary() {
        return runtime::holding_handlers(|| perform_on_shared(instruction, registers, word));
    }
    // SAFETY: the program was about to do just this.
    unsafe { registers.execute(instruction, word) };
    if is_worker() && !is_jobs {
        trampoline::note_private(word);
        sites::note_private(instruction);
    }
}

/// A library's own threads run the same code, and so does a forked child.
pub fn is_worker() -> bool {
    in_program() && !is_child()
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

/// A lock that the two ends of a queue have in common.
fn lock_around(word: usize) -> LockId {
    LockId(Address((word / NEIGHBOURHOOD * NEIGHBOURHOOD + 3) as u64))
}

fn perform_on_shared(instruction: &Instruction, registers: &mut Registers, word: usize) {
    runs::end_gap();
    let queue = registers.claims_a_slot(instruction).then(|| lock_around(word));
    let in_run = kept::take(runs::lock(), |effect| effect == Effect::Failed || !runs::is_too_long());
    let (lock, previous) = if in_run.is_some() || runs::begin() {
        (runs::lock(), in_run)
    } else {
        // A thread that has finished with a spin lock or a slot lets others have their turn before its next.
        // SAFETY: the program was about to read the word.
        let is_unfinished = || queue.is_none() && !unsafe { execute::is_zero(instruction, word) };
        let lock = queue.unwrap_or(lock_of(word));
        let previous = kept::take(lock, |effect| effect == Effect::Failed || is_unfinished());
        if previous.is_some() {
            publish()
        } else {
            enter(lock)
        }
        (lock, previous)
    };

    // SAFETY: the program was about to do just this.
    let mut execute = || unsafe { registers.execute(instruction, word) };
    let effect = if queue == Some(lock) { locked(lock_of(word), execute) } else { execute() };
    if !kept::keep(lock, instruction.ip(), effect, previous) {
        runs::time_ending(|| {
            leave(lock);
            publish();
        });
    }
    runs::begin_gap(instruction.ip());
}

/// Publishes, and runs `work` under the lock of a shared word. Handlers use atomics too, so none runs meanwhile.
fn with_word<T>(word: usize, work: impl FnOnce(LockId) -> T) -> T {
    runtime::holding_handlers(|| {
        let lock = if runs::begin() {
            runs::lock()
        } else {
            enter(lock_of(word));
            lock_of(word)
        };
        let result = work(lock);
        leave(lock);
        result
    })
}

fn locked<T>(lock: LockId, work: impl FnOnce() -> T) -> T {
    acquire(lock);
    let result = work();
    leave(lock);
    result
}

fn enter(lock: LockId) {
    publish();
    acquire(lock);
}

fn acquire(lock: LockId) {
    spinning::note_atomic();
    synchronise(Call::Lock(lock)).expect("no handler can find it held by its own worker");
}

fn leave(lock: LockId) {
    synchronise(Call::UnlockOwn(lock)).expect("it was entered");
}

/// Passes on what this thread has written, and shows it what others have passed on.
fn publish() {
    let call = if may_save() { Call::Publish } else { Call::PublishAroundSections };
    synchronise(call).expect("a publication is never refused");
    refresh();
}

/// Shows this thread what others have published. Its own publication may not, since it may have nothing to send.
fn refresh() {
    let _ = runtime::call(Call::Alive(me()));
}

/// Whether the program's open sections may be saved so far. A job that outlives its workers must never do that unasked.
fn may_save() -> bool {
    let is_programs =
        |LockId(Address(name))| name.is_multiple_of(2) && !layout::COMMONS.contains(&(name as usize));
    !(runtime::welcome().outlives_workers && runtime::inspect(move |worker| worker.held().any(is_programs)))
}
