//! Atomic operations, fences and futexes on shared memory.
//!
//! Marked code makes each atomic access one of libatomic's [`calls`], which come to four [`operations`]. Other code has them inline,
//! and so has assembly. Once a program has a second thread, [`scan`] finds the locked instructions and fences, [`sites`] makes each of them
//! trap, and the handler here has [`execute`] do the work. Either way a shared word is changed as [`threads`] or [`ranks`] says.
//!
//! Inline loads and stores cannot be found so. A job that may have some gives all its stores an order, and [`spinning`] sees to the
//! threads that poll with them.

pub mod asymmetric;
mod calls;
mod code;
mod crawling;
mod cxx_tables;
mod doubtful;
pub mod execs;
mod execute;
pub mod foresight;
pub mod futex;
pub mod generated;
pub mod kept;
mod kmp;
mod libraries;
mod operations;
pub mod posted;
pub mod ranks;
pub mod runs;
mod scan;
mod scan_cache;
mod sites;
mod source;
pub mod spinning;
mod thread_status;
mod threads;
mod ticks;
pub mod unblocking;
mod word;

pub use calls::{atomic_thread_fence, exchange};
pub use sites::{Found, is_libatomics, system_call_at};

use crate::base::context::{in_program, is_child, me};
use crate::base::stack::is_still_private;
use crate::base::{commons, cuts, iostreams, layout, single_thread};
use crate::heap::fresh;
use crate::services::stacks;
use crate::services::{output, thread_locals};
use crate::synchronisation;
use execute::Registers;
use iced_x86::{Instruction, Register};
use libc::{REG_RIP, ucontext_t};
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use scan::Kind;
use word::Word;

/// More than nearly any function keeps on its stack.
const FRAME_BYTES: usize = 64 << 10;

/// Makes the atomic instructions of all loaded files trap. Gives what a new thread is to [`adopt`].
pub fn watch() -> Vec<Found> {
    if !sites::are_any() {
        spinning::ensure();
    }
    output::note_libraries();
    posted::note_libraries();
    sites::watch()
}

/// Follows this thread's creator in that, and in its choice of locks.
pub fn adopt(files: &[Found], has_one_lock: bool) {
    spinning::start();
    output::note_libraries();
    posted::note_libraries();
    sites::adopt(files);
    runs::HAS_ONE_LOCK.set(has_one_lock);
}

/// Does the work of the instruction that has trapped, and steps over it. False if the trap is none of ours.
pub fn serve(context: &mut ucontext_t) -> bool {
    let address = context.uc_mcontext.gregs[REG_RIP as usize] as usize;
    let generated = generated::instruction_at(address);
    let Some((instruction, kind)) = generated.or_else(|| sites::instruction_at(address)) else {
        return false;
    };
    let registers = &mut Registers(&mut context.uc_mcontext.gregs);
    match kind {
        _ if generated.is_some() && generated::is_count(&instruction) => count(&instruction, registers),
        Kind::Fence if has_company() => spinning::around_trapped_fence(context, order_writes),
        Kind::Fence => {}
        _ => perform(&instruction, kind, registers),
    }
    context.uc_mcontext.gregs[REG_RIP as usize] = instruction.next_ip() as i64;
    true
}

/// Changes a count of references of Numba's, for which its shortcut has found no proof.
fn count(instruction: &Instruction, registers: &mut Registers) {
    runtime::holding_handlers(|| {
        single_thread::note_if_single();
        fresh::IS_COUNTING.during(|| perform(instruction, Kind::Other, registers));
    });
}

fn perform(instruction: &Instruction, kind: Kind, registers: &mut Registers) {
    // SAFETY: the program was about to execute it.
    let word = unsafe { registers.word_of(instruction) };
    if let Some(count) = stand_in_for_count(word) {
        let mut stand_in = [count; Word::WIDEST / size_of::<i32>()];
        // SAFETY: it is private, and as wide as any operand.
        unsafe { registers.execute(instruction, stand_in.as_mut_ptr().expose_provenance()) };
        return;
    }
    // SAFETY: the program was about to do just this.
    let mut execute = || unsafe { registers.execute(instruction, word.address()) };
    if !fresh::begins_at(word.address()) && is_contested(word.address()) {
        return threads::update(word, instruction.ip() as usize, kind == Kind::FloatingUpdate, &mut execute);
    }
    execute();
    if is_handwritten_fence(instruction, registers, word.address()) && has_company() {
        order_writes();
    }
}

fn stand_in_for_count(word: Word) -> Option<i32> {
    is_worker().then(|| iostreams::stand_in_for_count(word.address())).flatten()
}

/// A locked instruction on a private variable of the function's own can have no other purpose.
fn is_handwritten_fence(instruction: &Instruction, registers: &Registers, word: usize) -> bool {
    instruction.has_lock_prefix()
        && matches!(instruction.memory_base(), Register::RSP | Register::RBP)
        && word.abs_diff(registers.get(Register::RSP) as usize) < FRAME_BYTES
}

/// A library's own threads run the same code, and so does a forked child.
pub fn is_worker() -> bool {
    in_program() && !is_child()
}

/// Whether the caller is a thread of the program's, and others may be running.
fn has_company() -> bool {
    is_worker() && !is_single()
}

/// Whether one of those may use this word.
fn is_contested(word: usize) -> bool {
    is_jobs(word) && !is_single()
}

/// A thread that sleeps may wake, and take any atomic for a flag. So the services first give up what they hold back.
fn is_single() -> bool {
    if single_thread::RELIES.get() {
        synchronisation::before_joining_run();
    }
    single_thread::is_single()
}

/// Whether other threads may use this word.
fn is_jobs(word: usize) -> bool {
    if (layout::LIBRARIES.contains(&word) || layout::VIEWS.contains(&word)) && !runtime::is_shared(word) {
        // If another thread has loaded the library or made the mapping writable, this fault shares it here too.
        // SAFETY: the program was about to use the word.
        unsafe { (word as *const u8).read_volatile() };
    }
    stacks::reach(word);
    let stays_private = || {
        stacks::pin();
        is_still_private(word)
    };
    is_worker() && runtime::is_shared(word) && !(is_still_private(word) && stays_private())
}

/// Atomics of different widths that overlap take the same lock. Its address is odd, so that it is not the name of a mutex that lies beside the word.
fn lock_of(word: usize) -> LockId {
    if runs::have_one_lock() {
        return runs::lock();
    }
    LockId(Address((word / Word::WIDEST * Word::WIDEST + 1) as u64))
}

/// Runs `work` for one of the program's calls. Frames on a shared stack would count as written under a word's lock.
fn off_shared_stack<T>(work: impl FnOnce() -> T) -> T {
    runtime::holding_handlers(move || runtime::on_private_stack(work))
}

/// Ends all that the thread has put off: the lock that it has kept, and its posted updates.
pub fn finish() {
    kept::give_up();
    posted::settle_in_order();
}

/// The same for a thread that may be in the middle of using a stream, and is about to wait or to make a system call.
pub fn finish_quietly() {
    kept::give_up_quietly();
    if is_worker() {
        posted::before_system_call();
    }
}

/// Passes on what this thread has written, and shows it what others have passed on.
fn publish() {
    finish();
    // The lock of a word is named by an odd address.
    let word = runtime::inspect(|worker| worker.held().filter(|lock| !lock.0.0.is_multiple_of(2)).last());
    let saved = word.filter(|&lock| !cuts::leave_to_section(lock));
    saved.map_or_else(synchronisation::publish, synchronisation::publish_with);
    refresh();
}

/// Makes sure that no other thread sees a later store of this one's, and then misses an earlier.
fn order_writes() {
    publish();
    // Where all stores are ordered, a publication has done that. In a handler it may not have.
    if !runtime::ordering::is_on() || runtime::in_handler() {
        runtime::interrupts::send();
    }
}

/// Shows this thread what others have published. Its own publication may not, since it may have nothing to send.
fn refresh() {
    thread_locals::give_back();
    let _ = runtime::call(Call::Alive(me()));
}

/// Whether the caller is in a section of the program's, no part of which may outlive its death.
fn is_in_discardable_section() -> bool {
    let held = || runtime::inspect(|worker| Vec::from_iter(worker.held()));
    let is_callers = |lock| commons::is_programs(lock) && runtime::is_own(lock);
    runtime::welcome().job.outlives(me()) && runtime::privately(|| held().into_iter().any(is_callers))
}
