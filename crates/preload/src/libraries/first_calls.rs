//! Addresses to bind a file's imports to, when something must be done before a thread's first call of each.

use crate::base::context::ProcessWide;
use std::arch::naked_asm;
use std::ffi::{CStr, CString};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// More than MPI, libomp and MKL's transforms have functions.
const STUBS: usize = 4096;
const STUB_BYTES: usize = 5;

/// Is given the function's name, and says where its calls go. The function may take no floating-point argument.
pub type Prepare = fn(&CStr) -> usize;

static FUNCTIONS: ProcessWide<Vec<(CString, Prepare)>> = ProcessWide::new(Vec::new());
static TARGETS: [AtomicUsize; STUBS] = [const { AtomicUsize::new(0) }; STUBS];

/// A stub for this function. It holds only in this process, as the loader's own addresses do.
pub fn stub(name: &CStr, prepare: Prepare) -> usize {
    let index = FUNCTIONS.with(|functions| {
        functions.iter().position(|it| *it.0 == *name).unwrap_or_else(|| {
            functions.push((name.into(), prepare));
            functions.len() - 1
        })
    });
    assert!(index < STUBS, "those libraries have no more functions");
    (stubs as *const ()).addr() + index * STUB_BYTES
}

/// Each is one call, whose return address tells which it was.
#[unsafe(naked)]
#[rustfmt::skip]
extern "C" fn stubs() {
    naked_asm!(
        ".rept {}", "call 2f", ".endr",
        "2:", "pop r11",
        "push rax", "push rdi", "push rsi", "push rdx", "push rcx", "push r8", "push r9",
        "mov rdi, r11", "call {}", "mov r11, rax",
        "pop r9", "pop r8", "pop rcx", "pop rdx", "pop rsi", "pop rdi", "pop rax",
        "jmp r11",
        const STUBS, sym target,
    )
}

extern "C" fn target(after_stub: usize) -> usize {
    let index = (after_stub - (stubs as *const ()).addr()) / STUB_BYTES - 1;
    if TARGETS[index].load(Relaxed) == 0 {
        let (name, prepare) = FUNCTIONS.with(|functions| functions[index].clone());
        TARGETS[index].store(prepare(&name), Relaxed);
    }
    TARGETS[index].load(Relaxed)
}
