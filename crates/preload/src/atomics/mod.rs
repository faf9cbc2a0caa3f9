//! Atomic read-modify-write instructions, fences and futexes on shared memory.
//!
//! Compilers inline atomics, so there is no function to stand in for. Once a program has a second thread, [`scan`]
//! finds those instructions in its code, [`sites`] makes each of them trap, and the handler here has [`execute`] do
//! the work. On shared memory that is done under a lock of the job's, named after the word. Plain loads and stores cannot be
//! found so, and [`spinning`] does what can be done for threads that poll with them. If any does, all stores get an [`ordering`]. An OpenMP program's floating-point
//! updates come in [`runs`].
//!
//! Why it is safe. The lock puts the changes of a word in one order, and shows each its predecessor's result. Before
//! the change, the thread publishes and then interrupts all others, which give up their stale pages. So whoever sees the
//! new value sees all that came before, even by a plain load.
//! All others stand still while the change is published, so they agree on the order of the changes of different words too.
//! That publication also means that the thread goes on only when the new value is there for all, and that it sees what
//! others published until then. So each such instruction is a full fence, as it is on one x86-64 machine.

pub mod asymmetric;
mod code;
mod crawling;
mod doubtful;
mod execute;
pub mod flags;
pub mod foresight;
pub mod futex;
pub mod kept;
mod libraries;
pub mod ordering;
mod polls;
pub mod ranks;
pub mod runs;
mod scan;
mod sites;
pub mod spinning;
mod ticks;
pub mod unblocking;

pub use sites::Found;

use crate::base::context::{in_program, is_child, me};
use crate::base::stack::is_still_private;
use crate::base::{commons, iostreams, layout, single_thread};
use crate::heap;
use crate::services::{output, thread_locals};
use crate::synchronisation::{self, insist, locked};
use execute::{Effect, Registers};
use iced_x86::{Instruction, Register};
use libc::{REG_RIP, ucontext_t};
use lockclock::runtime;
use lockclock_memory::Address;
use lockclock_protocol::LockId;
use lockclock_protocol::call::Call;
use scan::Kind;

/// The widest operand. Atomics of different widths that overlap must take the same lock.
const WIDEST: usize = 16;
/// So much larger than the header of a queue that hardly any header lies in two.
const NEIGHBOURHOOD: usize = 64 << 10;
/// More than nearly any function keeps on its stack.
const FRAME_BYTES: usize = 64 << 10;

/// Makes the atomic instructions of all loaded files trap. Gives what a new thread is to [`adopt`].
pub fn watch() -> Vec<Found> {
    if !sites::are_any() {
        spinning::start();
    }
    output::note_libraries();
    sites::watch()
}

/// Follows this thread's creator in that, and in its choice of locks.
pub fn adopt(files: &[Found], has_one_lock: bool) {
    spinning::start();
    output::note_libraries();
    sites::adopt(files);
    runs::HAS_ONE_LOCK.set(has_one_lock);
}

/// Does the work of the instruction that has trapped, and steps over it. False if the trap is none of ours.
pub fn serve(context: &mut ucontext_t) -> bool {
    let address = context.uc_mcontext.gregs[REG_RIP as usize] as usize;
    let Some((instruction, kind)) = sites::instruction_at(address) else { return false };
    match kind {
        Kind::Fence if is_worker() && !single_thread::is_single() => {
            spinning::around_fence(context, order_writes)
        }
        Kind::Fence => {}
        Kind::Store => store(&instruction, context),
        _ => perform(&instruction, kind, &mut Registers(&mut context.uc_mcontext.gregs)),
    }
    context.uc_mcontext.gregs[REG_RIP as usize] = instruction.next_ip() as i64;
    true
}

/// Makes a store that a fence follows, and so will publish.
fn store(instruction: &Instruction, context: &mut ucontext_t) {
    let word = Registers(&mut context.uc_mcontext.gregs).word_of(instruction);
    // SAFETY: the program was about to do just this.
    let mut store = || unsafe { execute::store(instruction, word, context) };
    if !is_jobs(word) || single_thread::is_single() {
        return store();
    }
    runtime::holding_handlers(|| {
        order_writes();
        insist(Call::Lock(lock_of(word)));
        store();
        unlock(lock_of(word), true);
    });
}

fn perform(instruction: &Instruction, kind: Kind, registers: &mut Registers) {
    let word = registers.word_of(instruction);
    if let Some(count) = is_worker().then(|| iostreams::stand_in_for_count(word)).flatten() {
        let mut stand_in = [count; WIDEST / size_of::<i32>()];
        // SAFETY: it is private, and as wide as any operand.
        unsafe { registers.execute(instruction, stand_in.as_mut_ptr().expose_provenance()) };
        return;
    }
    if is_jobs(word) && !single_thread::is_single() {
        let mut perform = || perform_on_shared(instruction, kind, registers, word);
        // Where stores are ordered, the holder of a page must be able to cede it.
        let perform =
            || if runtime::ordering::has_begun() { perform() } else { runtime::interrupts::after(perform) };
        let perform = || runtime::holding_handlers(perform);
        return crawling::time(instruction.ip() as usize, perform);
    }
    // SAFETY: the program was about to do just this.
    unsafe { registers.execute(instruction, word) };
    if is_handwritten_fence(instruction, registers, word) && is_worker() && !single_thread::is_single() {
        order_writes();
    }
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

/// Whether other threads may use this word.
fn is_jobs(word: usize) -> bool {
    if layout::LIBRARIES.contains(&word) && !runtime::is_shared(word) {
        // If another thread has loaded the library, this fault loads it here, and shares its globals.
        // SAFETY: the program was about to use the word.
        unsafe { (word as *const u8).read_volatile() };
    }
    is_worker() && runtime::is_shared(word) && !is_still_private(word)
}

/// The address is odd, so that it is not the name of a mutex that lies beside the word.
fn lock_of(word: usize) -> LockId {
    if runs::have_one_lock() {
        return runs::lock();
    }
    LockId(Address((word / WIDEST * WIDEST + 1) as u64))
}

/// A lock that the two ends of a queue have in common.
fn lock_around(word: usize) -> LockId {
    LockId(Address((word / NEIGHBOURHOOD * NEIGHBOURHOOD + 3) as u64))
}

fn perform_on_shared(
    instruction: &Instruction,
    kind: Kind,
    registers: &mut Registers,
    word: usize,
) -> Effect {
    runs::end_gap();
    let is_in_run = kind == Kind::FloatingUpdate && runs::have_one_lock();
    let claims_a_slot = registers.claims_a_slot(instruction) && !runs::have_one_lock();
    let lock = if claims_a_slot { lock_around(word) } else { lock_of(word) };
    let previous = kept::take(lock, |effect| match effect {
        _ if runs::is_unordered() && !is_in_run => false,
        Effect::Failed => true,
        _ if is_in_run => !runs::is_too_long(),
        // A thread that has finished with a spin lock or a slot lets others have their turn before its next.
        // SAFETY: the program was about to read the word.
        _ => !claims_a_slot && unsafe { execute::value_of(instruction, word) } != 0,
    });
    if is_in_run && previous.is_some_and(|effect| effect != Effect::Failed || runs::is_unordered()) {
        runs::go_on();
    } else {
        // A swap that is tried again has been ordered already, and others are waiting for its lock.
        if previous != Some(Effect::Failed) || runtime::ordering::has_private_stores() {
            order_writes();
        }
        runs::begin();
    }
    if previous.is_none() {
        await_word(instruction, word);
        insist(Call::Lock(lock));
    }

    if claims_a_slot {
        insist(Call::Lock(lock_of(word)));
    }
    // SAFETY: the program was about to do just this.
    let (effect, mut is_unshown) = unsafe {
        let before = execute::value_of(instruction, word);
        (registers.execute(instruction, word), execute::value_of(instruction, word) != before)
    };
    if claims_a_slot {
        unlock(lock_of(word), std::mem::take(&mut is_unshown));
    }
    if is_in_run && is_unshown && must_hold() {
        runs::go_on();
    }
    let has_spun = spinning::has_tried_in_vain(instruction.ip(), word, effect);
    let is_worth_keeping = match effect {
        // A thread that keeps failing is waiting for another to change the word.
        Effect::Failed => previous != Some(Effect::Failed),
        _ if is_in_run => runs::goes_on_after(instruction.ip()),
        Effect::Seized => true,
        Effect::Unchanged | Effect::Other => false,
    };
    if is_worth_keeping && spinning::is_watched() && kept::is_possible() {
        if effect == Effect::Seized && !is_in_run {
            if is_unshown && must_hold() {
                let is_outlived = runtime::welcome().job.outlives(me());
                show_at_once(&[if is_outlived { Call::PublishSection(lock) } else { Call::Publish }]);
            }
            publish();
        }
        kept::keep(lock, effect);
    } else {
        runs::time_ending(|| {
            if !runs::end_if_unordered() {
                unlock(lock, is_unshown);
            }
            publish();
        });
    }
    if has_spun {
        ordering::note_polling();
    }
    if is_in_run {
        runs::begin_gap(instruction.ip());
    }
    effect
}

/// Waits for a word that another worker holds back. That one may need the word's lock before it can unlock, so this comes first.
fn await_word(instruction: &Instruction, word: usize) {
    let page = Address(word as u64).page();
    if runtime::welcome().job.outlives_workers()
        && runtime::inspect(move |worker| worker.has_held_back_bytes(page))
    {
        // SAFETY: the program was about to read the word.
        unsafe { execute::value_of(instruction, word) };
    }
}

/// Gives up the lock of a word, which `has_changed` or not.
fn unlock(lock: LockId, has_changed: bool) {
    if has_changed && must_hold() {
        show_at_once(&[Call::UnlockOwn(lock), Call::Publish]);
    } else {
        insist(Call::UnlockOwn(lock));
    }
}

/// Whether a change must be [shown at once](show_at_once). Where stores are ordered, any call does that.
fn must_hold() -> bool {
    !runtime::ordering::is_on() || runtime::in_handler()
}

/// Makes the calls that pass a change on while all other threads stand still. Otherwise two that read two words by plain loads could
/// see their changes in opposite orders.
fn show_at_once(calls: &[Call]) {
    calls.iter().for_each(heap::before);
    let make = |call: &Call| _ = runtime::call(call.clone()).expect("the word's lock is held");
    runtime::interrupts::holding_others(|| calls.iter().for_each(make));
}

/// Publishes, and runs `work` under the lock of a shared word. Handlers use atomics too, so none runs meanwhile.
fn with_word<T>(word: usize, work: impl FnOnce() -> T) -> T {
    runtime::holding_handlers(|| {
        publish();
        locked(lock_of(word), work)
    })
}

/// Passes on what this thread has written, and shows it what others have passed on.
fn publish() {
    kept::give_up();
    // The lock of a word is named by an odd address.
    let word = runtime::inspect(|worker| worker.held().filter(|lock| !lock.0.0.is_multiple_of(2)).last());
    word.map_or_else(synchronisation::publish, synchronisation::publish_with);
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

/// Whether a word's lock may be kept. Its release saves what is written meanwhile, which may be part of the program's section.
fn may_save() -> bool {
    !(runtime::welcome().job.outlives_workers()
        && runtime::inspect(|worker| worker.held().any(commons::is_programs)))
}
