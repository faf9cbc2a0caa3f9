//! Runs one instruction that uses a watched page, under the processor's trap flag.
//!
//! The trap is a `SIGTRAP`, which is otherwise the program's. So the runtime has that signal only for the one instruction,
//! during which all that could be sent from outside are blocked. An action is the whole process's, so the last of a rank's threads
//! to end its step gives it back.

use super::fatal::{fatal, warn};
use super::inside::privately;
use super::mask::{AWAITABLE, set_mask, signal_call};
use super::repeats::Repeat;
use super::space::is_shared;
use super::state::{on_private_stack, runtime, with_driver};
use super::waiting::{BEFORE_WAITING, WAITS};
use super::{borrowing, calls, census, lookahead, operands, probe};
use libc::{REG_EFL, SIGSEGV, SIGTRAP, ucontext_t};
use lockclock_memory::Address;
use lockclock_protocol::call::{Access, Call};
use lockclock_protocol::job::Mode;
use lockclock_sys::futex::Deadline;
use std::cell::Cell;
use std::ops::Range;
use std::ptr::{null, null_mut};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// An inner section with so many steps has lost seconds, and is named.
const CRAWL: u64 = 500_000;
const TRAP_FLAG: i64 = 1 << 8;

/// The kernel's form of a signal's action.
type Action = [usize; 4];

/// How many threads are making a step, and what had been done with `SIGTRAP` before. It is locked only with signals blocked.
static STEPS: Mutex<(usize, Action)> = Mutex::new((0, [0; 4]));

thread_local! {
    /// During a step: the signals that had been blocked.
    static BEFORE: Cell<Option<u64>> = const { Cell::new(None) };
    /// The elements that it is doing, if it is of a string instruction.
    static REPEAT: Cell<Option<Repeat>> = const { Cell::new(None) };
}

/// Whether a thread is to trap after its next instruction, for a step or for a debugger.
pub(super) fn is_stepped(context: &ucontext_t) -> bool {
    context.uc_mcontext.gregs[REG_EFL as usize] & TRAP_FLAG != 0 || REPEAT.get().is_some()
}

/// Has the instruction that has faulted at `address` run once it may, and then trap. Or else it is to fault again, and begin anew.
pub(super) fn begin(address: Address, access: Access, context: &mut ucontext_t) {
    // Another worker has begun to hold bytes back meanwhile.
    if REPEAT.get().is_some() {
        end(context);
        return set_mask(*mask_of(context));
    }
    let mut uses = privately(|| operands::of(context, address, access).unwrap_or_else(|| untold(address)));
    uses.retain(|(range, _)| is_shared(range.start.0 as usize));
    let is_held_back =
        with_driver(|driver| uses.iter().any(|(it, _)| driver.worker().has_held_back_bytes(it.start.page())));
    let repeat = (!is_held_back && !is_stepped(context)).then(|| privately(|| Repeat::of(context))).flatten();
    if let Some(repeat) = repeat {
        privately(|| uses = repeat.uses(context));
        uses.retain(|(range, _)| is_shared(range.start.0 as usize));
    }
    let ranges = privately(|| Vec::from_iter(uses.iter().map(|(range, _)| range.clone())));
    // Beside other threads a step waits for all such bytes of its pages. News of those can come at any moment, even during one.
    let is_last_resort = census::may_be_several() && WAITS.get();
    if is_held_back && is_last_resort && BEFORE.get().is_some() {
        end(context);
        // It is the one that this handler has outside a step.
        set_mask(*mask_of(context));
    }
    if is_held_back && BEFORE.get().is_none() {
        BEFORE_WAITING.get().inspect(|prepare| prepare(&|| would_wait(&ranges)));
        if without_stepping(&uses, &ranges, context) {
            return;
        }
    }
    name_if_crawling();
    // Another thread's store to a page that is present would not be seen.
    if !is_held_back && census::may_be_several() && !is_stepped(context) {
        let times = repeat.map_or(1, |it| it.count());
        if borrowing::run(context, times, &ranges, Vec::new(), WAITS.get()) {
            return;
        }
    }
    let stack = Address(context.uc_mcontext.gregs[libc::REG_RSP as usize] as u64);
    with_driver(|it| it.between_calls().map(|(worker, memory)| worker.note_stack_pointer(stack, memory)));
    // The rank's other threads can use all of a page while it is present, so none of it may be held back then.
    if census::may_be_several() {
        uses.extend(ranges.iter().map(|range| operands::whole_page(range.start)));
    }
    if is_last_resort && !is_held_back {
        if calls::make_from(None, Call::TryWatch(uses), None).is_err() {
            return;
        }
    } else {
        let watch = if WAITS.get() { Call::Watch(uses) } else { Call::Glance(uses) };
        calls::make_from(None, watch, None).expect("a watch without a deadline is never refused");
    }
    if BEFORE.get().is_some() {
        return;
    }
    set_mask(AWAITABLE);
    borrow_signal();
    BEFORE.set(Some(std::mem::replace(mask_of(context), AWAITABLE)));
    REPEAT.set(repeat);
    match repeat {
        Some(repeat) => repeat.begin(context),
        None => context.uc_mcontext.gregs[REG_EFL as usize] |= TRAP_FLAG,
    }
}

/// What a store counts as whose bytes cannot be told. Comparing finds those, unless they may be an outer section's.
fn untold(address: Address) -> Vec<(Range<Address>, Access)> {
    let page = operands::whole_page(address);
    if with_driver(|driver| driver.worker().has_outer_bytes(&page.0)) {
        fatal(format_args!(
            "stored under an inner lock, by an instruction whose bytes lockclock cannot tell, to a page that it had written \
             under an outer one; store to a local variable, and copy that"
        ));
    }
    vec![page]
}

/// Whether another worker holds some of these bytes back, and this thread is to wait for those.
fn would_wait(ranges: &[Range<Address>]) -> bool {
    let borrow = || Call::Borrow { ranges: ranges.into(), overwritten: Vec::new(), waits: true };
    WAITS.get() && calls::make_from(None, borrow(), Some(Deadline::after(Duration::ZERO))).is_err()
}

/// The same for any bytes, which may be private. It takes a call only beside some that are held back.
pub fn is_held_back(bytes: &Range<usize>) -> bool {
    let is_so = |(start, part): (usize, Range<usize>)| {
        let range = Address(start as u64)..Address((start + part.len()) as u64);
        is_shared(start)
            && on_private_stack(|| with_driver(|it| it.worker().has_held_back_bytes(range.start.page())))
            && would_wait(&[range])
    };
    runtime().welcome.job.outlives_workers() && probe::by_page(bytes.start, bytes.len()).any(is_so)
}

fn name_if_crawling() {
    static HAS_WARNED: AtomicBool = AtomicBool::new(false);
    if with_driver(|driver| driver.worker().watched_in_section()) >= CRAWL && !HAS_WARNED.swap(true, Relaxed)
    {
        warn(format_args!(
            "{} has made {CRAWL} stores under an inner lock, on pages that it had written under an outer one. Each takes \
             microseconds, since only the inner lock's may be saved; work in a local variable, and store that once",
            runtime().welcome.job.name_of(runtime().welcome.worker)
        ));
    }
}

/// Does the work of an instruction beside held-back bytes, where a step would wait needlessly or show them. Says whether it has.
fn without_stepping(
    uses: &[(Range<Address>, Access)],
    ranges: &[Range<Address>],
    context: &mut ucontext_t,
) -> bool {
    let waits = WAITS.get();
    let would_wait = || would_wait(ranges);
    if lookahead::may_load_too_much(context) && would_wait() && lookahead::finish_function(context) {
        return true;
    } else if runtime().welcome.job.mode != Mode::Threads {
        return census::may_be_several() && borrowing::run(context, 1, ranges, Vec::new(), waits);
    }
    // A page with holes is neither sifted nor lent as it is. Nor is one of the worker's own stack, which may still be private.
    let has_own_bytes = with_driver(|driver| {
        let memory = driver.memory();
        ranges.iter().any(|it| {
            memory.stack.contains(&(it.start.0 as usize))
                || memory.holes.pages().any(|page| it.start.page() == page)
        })
    });
    let stores = uses.iter().filter(|(_, access)| *access == Access::Write && operands::only_stores(context));
    let stored = privately(|| Vec::from_iter(stores.map(|(range, _)| range.clone())));
    !has_own_bytes && !stored.is_empty() && would_wait() && borrowing::run(context, 1, ranges, stored, waits)
}

/// Ends the step, if this thread is making one.
pub(super) fn end(context: &mut ucontext_t) {
    let Some(mask) = BEFORE.take() else { return };
    context.uc_mcontext.gregs[REG_EFL as usize] &= !TRAP_FLAG;
    REPEAT.take().inspect(|repeat| repeat.end(context));
    *mask_of(context) = mask;
    return_signal();
    calls::make_from(None, Call::Watched, None).expect("it is never refused");
}

fn borrow_signal() {
    let (steps, before) = &mut *STEPS.lock().expect("never poisoned");
    if *steps == 0 {
        let mut for_faults = Action::default();
        // SAFETY: each pointer is null or to a whole value, and the handler of faults knows this signal.
        unsafe {
            signal_call(libc::SYS_rt_sigaction, SIGSEGV, null(), &mut for_faults);
            signal_call(libc::SYS_rt_sigaction, SIGTRAP, &for_faults, before);
        }
    }
    *steps += 1;
}

fn return_signal() {
    let (steps, before) = &mut *STEPS.lock().expect("never poisoned");
    *steps -= 1;
    if *steps == 0 {
        // SAFETY: the action is the one that was there.
        unsafe { signal_call(libc::SYS_rt_sigaction, SIGTRAP, before, null_mut()) };
    }
}

fn mask_of(context: &mut ucontext_t) -> &mut u64 {
    // SAFETY: the kernel's mask is the first word of libc's.
    unsafe { &mut *std::ptr::from_mut(&mut context.uc_sigmask).cast() }
}
