//! Where in the program a call was made, so that `lockclock top` and `--profile` can name its line.

use super::hints::{caller, is_profiled};
use super::marks::Origin;
use super::notes::note_at;
use super::pause;
use super::space::is_stack_withdrawn;
use super::state::may_fault;
use lockclock_protocol::call::{Call, Question};
use lockclock_sys::caller::Code;
use lockclock_sys::channel::Note;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Smaller allocations are not named in a profile, since finding their line would cost more than making them.
const LEAST_NAMED_BYTES: usize = 16 << 10;
/// Set while the stack is being unwound, since that may fault, and during [`without_unwinding`].
static MUST_NOT_UNWIND: AtomicBool = AtomicBool::new(false);

/// Tells a profile that this thread begins the OpenMP region whose body is the function at that address.
pub fn note_region(body: usize, is_leader: bool) {
    if is_profiled() {
        note_at([locate(body)], move |[site]| Note::Region { site, is_leader });
    }
}

/// Tells a profile that the program is being given these bytes, so that it can name them by the line that asked.
pub fn note_allocation(Range { start, end }: Range<usize>) {
    if is_profiled() && end - start >= LEAST_NAMED_BYTES {
        note_at(callers(), move |sites| Note::Allocation { sites, range: start as u64..end as u64 });
    }
}

thread_local! {
    static IS_RECYCLING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Has a profile count the calls of `work` as giving freed memory back, since the program has taken no lock.
pub fn recycling<T>(work: impl FnOnce() -> T) -> T {
    let before = IS_RECYCLING.replace(true);
    let result = work();
    IS_RECYCLING.set(before);
    result
}

/// Where a call that is about to be made comes from. Calls that end a section or take no time need no place.
pub(super) fn origin_of(call: &Call) -> Option<Origin> {
    let here = || Some(origin_at(caller().saturating_sub(1)));
    match call {
        _ if !is_profiled() => None,
        _ if IS_RECYCLING.get() => here(),
        Call::Ask(Question::Leave { .. } | Question::End { .. } | Question::Frontier) => None,
        Call::Watch(_)
        | Call::TryWatch(_)
        | Call::Glance(_)
        | Call::Borrow { .. }
        | Call::Handed(_)
        | Call::Watched => None,
        Call::Touch { .. } | Call::Unlock(_) | Call::UnlockOwn(_) | Call::Alive(_) | Call::Stay => None,
        Call::Renew(_) | Call::SaveOuter(_) | Call::Hops => None,
        _ => here(),
    }
}

pub(super) fn origin_at(guess: usize) -> Origin {
    Origin { code: locate(guess), is_recycling: IS_RECYCLING.get() }
}

/// The program's instruction at `guess`, or else the one that has called into a runtime.
pub(super) fn locate(guess: usize) -> Option<Code> {
    // A checkpoint must not find the loader's lock held.
    let guessed = if guess == 0 { None } else { pause::forbidden(|| Code::at(guess)) };
    guessed.or_else(|| callers::<1>()[0])
}

/// The program's innermost frames.
pub(super) fn callers<const N: usize>() -> [Option<Code>; N] {
    // A fault on a withdrawn stack is served by calls, which would come here again.
    if !may_fault() || MUST_NOT_UNWIND.load(Relaxed) || is_stack_withdrawn() {
        return [None; N];
    }
    without_unwinding(|| pause::forbidden(Code::callers))
}

/// Runs `work`, whose calls and faults do not look for their place on the stack.
pub fn without_unwinding<R>(work: impl FnOnce() -> R) -> R {
    let before = MUST_NOT_UNWIND.swap(true, Relaxed);
    let result = work();
    MUST_NOT_UNWIND.store(before, Relaxed);
    result
}
