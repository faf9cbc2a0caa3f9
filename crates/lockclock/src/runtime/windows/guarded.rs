//! A copy of bytes that gives up at a fault, for a thread that has the driver and so could not serve one.

use libc::{REG_RAX, REG_RIP, ucontext_t};
use std::arch::naked_asm;

/// Copies bytes, or gives false at a fault.
///
/// # Safety
/// The program must be free to make those loads and stores.
#[unsafe(naked)]
pub(super) unsafe extern "C" fn try_copy(to: *mut u8, from: *const u8, length: usize) -> bool {
    naked_asm!("mov rcx, rdx", "mov al, 1", "jmp {}", sym move_bytes)
}

#[unsafe(naked)]
unsafe extern "C" fn move_bytes() {
    naked_asm!("rep movsb", "ret")
}

/// If a fault is that copy's, has it give up when the handler returns, and gives true.
pub(super) fn recover(context: &mut ucontext_t) -> bool {
    const REP_MOVSB_BYTES: i64 = 2;
    let registers = &mut context.uc_mcontext.gregs;
    let is_copying = registers[REG_RIP as usize] as usize == (move_bytes as *const ()).addr();
    if is_copying {
        registers[REG_RIP as usize] += REP_MOVSB_BYTES;
        registers[REG_RAX as usize] = 0;
    }
    is_copying
}
