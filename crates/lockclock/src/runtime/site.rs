//! Where in the program a call was made, so that `lockclock top` and `--profile` can name its line.

use super::marks::Origin;
use super::pause;
use super::state::may_fault;
use lockclock_protocol::call::{Call, Question};
use lockclock_sys::caller::Code;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// The program's entry point. Counting from it, a place is the same wherever the program is loaded.
// SAFETY: it only reads the list that the kernel gave this process.
static ENTRY: LazyLock<usize> = LazyLock::new(|| unsafe { libc::getauxval(libc::AT_ENTRY) } as usize);
/// Where the next call will return to, or zero if nobody has said.
static CALLER: AtomicUsize = AtomicUsize::new(0);
/// Whether the job is profiled.
static IS_WANTED: AtomicBool = AtomicBool::new(false);
/// Whether the stack is being unwound. If that faults, it must not be unwound again.
static IS_UNWINDING: AtomicBool = AtomicBool::new(false);

/// Notes the address to which the next call will return. That spares a profile the search for it.
pub fn called_from(address: usize) {
    CALLER.store(address, Relaxed);
}

/// The caller that was noted, counted from the entry point, or zero.
pub(super) fn take() -> i32 {
    let caller = CALLER.load(Relaxed);
    CALLER.store(0, Relaxed);
    if caller == 0 { 0 } else { (caller.wrapping_sub(*ENTRY) as isize).try_into().unwrap_or(0) }
}

pub(super) fn set_wanted(is_wanted: bool) {
    IS_WANTED.store(is_wanted, Relaxed);
}

pub(super) fn is_wanted() -> bool {
    IS_WANTED.load(Relaxed)
}

/// Where a call that is about to be made comes from. Calls that end a section or take no time need no place.
pub(super) fn origin_of(call: &Call) -> Option<Origin> {
    match call {
        _ if !is_wanted() => None,
        Call::Ask(Question::Leave { .. } | Question::End { .. } | Question::Frontier) => None,
        Call::Touch { .. } | Call::Unlock(_) | Call::UnlockOwn(_) | Call::Alive(_) | Call::Stay => None,
        _ => Some(Origin { code: locate(CALLER.load(Relaxed).saturating_sub(1)) }),
    }
}

/// The program's instruction at `guess`, or else the one that has called into a runtime.
pub(super) fn locate(guess: usize) -> Option<Code> {
    // A checkpoint must not find the loader's lock held.
    let guessed = if guess == 0 { None } else { pause::forbidden(|| Code::at(guess)) };
    guessed.or_else(|| callers::<1>()[0])
}

/// The program's innermost frames.
pub(super) fn callers<const N: usize>() -> [Option<Code>; N] {
    if !may_fault() || IS_UNWINDING.swap(true, Relaxed) {
        return [None; N];
    }
    let found = pause::forbidden(Code::callers);
    IS_UNWINDING.store(false, Relaxed);
    found
}
