//! The [stubs](super::stubs) for a `clone` whose child has something to do before it runs the program's code.

use super::{child_ids, inheritance, stubs};
use crate::restart::watched;
use std::arch::naked_asm;
use std::sync::atomic::AtomicU64;

/// The most places from which processes are started. libc has four.
const STUBS: usize = 64;
const STUB_BYTES: usize = 16;

/// For each stub, the address to go back to.
static ROUTES: [AtomicU64; STUBS] = [const { AtomicU64::new(0) }; STUBS];

/// The stub for the call that is made by the instruction that ends at `site`.
pub fn find(site: u64) -> usize {
    (clones as *const ()).addr() + STUB_BYTES * stubs::claim(&ROUTES, site)
}

extern "C" fn after_clone(result: isize) {
    child_ids::after_clone(result == 0);
    inheritance::after_clone(result == 0);
    if result == 0 {
        watched::join();
    }
}

/// Keeps the stack's red zone, and the general and SSE registers that a system call keeps.
#[unsafe(naked)]
unsafe extern "C" fn clones() {
    naked_asm!(
        "2:",
        ".set .Lclone, 0",
        ".rept {stubs}",
        ".org 2b + {bytes} * .Lclone, 0xCC",
        "syscall",
        "mov rcx, [rip + {routes} + 8 * .Lclone]",
        "jmp {sequel}",
        ".set .Lclone, .Lclone + 1",
        ".endr",
        stubs = const STUBS,
        bytes = const STUB_BYTES,
        routes = sym ROUTES,
        sequel = sym sequel,
    )
}

#[unsafe(naked)]
unsafe extern "C" fn sequel() {
    naked_asm!(
        "lea rsp, [rsp - 128]",
        ".irp register, rcx, rax, rdi, rsi, rdx, r8, r9, r10, rbp",
        "push \\register",
        ".endr",
        "mov rbp, rsp",
        "sub rsp, 512",
        "and rsp, -16",
        "fxsave64 [rsp]",
        "mov rdi, rax",
        "call {after}",
        "fxrstor64 [rsp]",
        "mov rsp, rbp",
        ".irp register, rbp, r10, r9, r8, rdx, rsi, rdi, rax, rcx",
        "pop \\register",
        ".endr",
        "lea rsp, [rsp + 128]",
        "mov r11b, 0",
        "jmp rcx",
        after = sym after_clone,
    )
}
