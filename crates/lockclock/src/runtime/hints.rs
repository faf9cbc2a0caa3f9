//! What the program has said of its next call's place, and whether a profile wants the places of all.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// The program's entry point. Counting from it, a place is the same wherever the program is loaded.
// SAFETY: it only reads the list that the kernel gave this process.
static ENTRY: LazyLock<usize> = LazyLock::new(|| unsafe { libc::getauxval(libc::AT_ENTRY) } as usize);
/// Where the next call will return to, or zero if nobody has said.
static CALLER: AtomicUsize = AtomicUsize::new(0);
/// Whether the job is profiled.
static IS_PROFILED: AtomicBool = AtomicBool::new(false);

/// Notes the address to which the next call will return. That spares a profile the search for it.
pub fn called_from(address: usize) {
    CALLER.store(address, Relaxed);
}

pub(super) fn caller() -> usize {
    CALLER.load(Relaxed)
}

/// The caller that was noted, counted from the entry point, or zero.
pub(super) fn take_site() -> i32 {
    let caller = CALLER.load(Relaxed);
    CALLER.store(0, Relaxed);
    if caller == 0 { 0 } else { (caller.wrapping_sub(*ENTRY) as isize).try_into().unwrap_or(0) }
}

pub(super) fn set_profiled(is_profiled: bool) {
    IS_PROFILED.store(is_profiled, Relaxed);
}

pub(super) fn is_profiled() -> bool {
    IS_PROFILED.load(Relaxed)
}
