//! A rank that replaces itself with another program never leaves the job, so it [hands in](before_exec) its writes first.
//!
//! Some of these functions are variadic. So each is a jump to libc's own, with the caller's arguments as they were.
#![cfg(target_arch = "x86_64")]

use super::Next;
use crate::runtime::{before_exec, interrupts};
use std::arch::naked_asm;
use std::cell::Cell;
use std::ffi::c_void;

thread_local! {
    /// Where the program goes on after [`failed`].
    static CALLER: Cell<Option<usize>> = const { Cell::new(None) };
}

extern "C" fn before(function: &Next, return_address: &mut usize) -> *mut c_void {
    before_exec();
    if CALLER.get().is_none() && interrupts::ignore_for_exec(true) {
        CALLER.set(Some(std::mem::replace(return_address, failed as unsafe extern "C" fn() as usize)));
    }
    function.address()
}

extern "C" fn after() -> usize {
    // SAFETY: it is this thread's own.
    let errno = unsafe { *libc::__errno_location() };
    let caller = CALLER.take().expect("`before` has set it");
    interrupts::ignore_for_exec(false);
    super::fail(errno);
    caller
}

/// Is returned to in place of the program, and goes on there once it has called [`after`].
#[unsafe(naked)]
unsafe extern "C" fn failed() {
    naked_asm!("push rax", "push rax", "call {}", "mov [rsp + 8], rax", "pop rax", "ret", sym after)
}

/// Calls [`before`] for the function in `r11`, and goes on there.
#[unsafe(naked)]
unsafe extern "C" fn pass_on() {
    naked_asm!(
        ".irp register, rdi, rsi, rdx, rcx, r8, r9, rax",
        "push \\register",
        ".endr",
        "mov rdi, r11",
        "lea rsi, [rsp + 7 * 8]",
        "call {before}",
        "mov r11, rax",
        ".irp register, rax, r9, r8, rcx, rdx, rsi, rdi",
        "pop \\register",
        ".endr",
        "jmp r11",
        before = sym before,
    )
}

macro_rules! replacements {
    ($($name:ident),+) => {
        $(
            mod $name {
                pub static REAL: super::Next = super::Next::new(concat!(stringify!($name), "\0"));
            }
            #[unsafe(naked)]
            #[unsafe(no_mangle)]
            unsafe extern "C" fn $name() {
                naked_asm!("lea r11, [rip + {}]", "jmp {}", sym $name::REAL, sym pass_on)
            }
        )+

        /// They are looked up at the start, since a child of `vfork` must take no lock.
        #[used]
        #[unsafe(link_section = ".init_array")]
        static CONSTRUCTOR: extern "C" fn() = {
            extern "C" fn look_up() {
                $($name::REAL.address();)+
            }
            look_up
        };
    };
}

replacements!(execl, execle, execlp, execv, execve, execvp, execvpe, fexecve);
