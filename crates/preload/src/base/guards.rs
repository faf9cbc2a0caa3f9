//! The two secrets that libc keeps for a process, and that all its threads have alike: the *canary* of protected frames, and the
//! *pointer guard* with which `setjmp` scrambles addresses. A coroutine that moves to another thread needs both to be the same there.

use lockclock_sys::process::GUARD_BYTES;
use std::arch::asm;

pub fn canary() -> u64 {
    let canary;
    // SAFETY: the ABI puts it there.
    unsafe { asm!("mov {}, fs:0x28", out(reg) canary, options(nostack, readonly)) };
    canary
}

/// # Safety
/// No protected function that this thread is in may return.
pub unsafe fn set_canary(canary: u64) {
    // SAFETY: the caller's promise.
    unsafe { asm!("mov fs:0x28, {}", in(reg) canary, options(nostack)) };
}

pub fn pointer_guard() -> [u8; GUARD_BYTES] {
    let guard: u64;
    // SAFETY: glibc puts it there.
    unsafe { asm!("mov {}, fs:0x30", out(reg) guard, options(nostack, readonly)) };
    guard.to_le_bytes()
}

/// Takes it from the text of [its variable](lockclock_sys::process::GUARD_VARIABLE).
///
/// # Safety
/// libc must not have scrambled any address yet, as it does for each exit handler.
pub unsafe fn adopt_pointer_guard(text: &[u8]) {
    let guard: u64 = str::from_utf8(text).ok().and_then(|it| it.parse().ok()).expect("the node wrote it");
    // SAFETY: the caller's promise.
    unsafe { asm!("mov fs:0x30, {}", in(reg) guard, options(nostack)) };
}
