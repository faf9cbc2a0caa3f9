//! The way into translated code, and the ways out of it.
//!
//! That code has all the program's registers but the stack pointer, which points to a [`Frame`] on the handler's stack. So a signal's
//! frame is never put over the handler's.

use super::views::{View, Views};
use crate::runtime::emulator::{FLAGS, GENERAL, put_back_general};
use iced_x86::Register;
use libc::{REG_EFL, REG_RIP, REG_RSP, siginfo_t, ucontext_t};
use lockclock_protocol::call::Access;
use lockclock_protocol::worker::MOST_WINDOWS;
use std::arch::{asm, naked_asm};
use std::cell::Cell;
use std::mem::offset_of;

/// A stretch ends after so many jumps back with no operand in a window, since the program's own code is quicker.
const IDLE_TURNS: u64 = 128;
/// Only so many such operands begin that count anew, so that a stretch always ends.
const MOST_HITS: u64 = 8192;
/// Added to the size of a store. Where windows are only for loads it stays there, and the operand fits in none.
pub(super) const STORE: u32 = 1 << 16;

thread_local! {
    static IS_IN_STRETCH: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(super) struct Frame {
    /// In the processor's order. The stack pointer is read from here.
    pub general: [u64; 16],
    flags: u64,
    /// The address that [`redirect`] is given and gives back, and the size of its operand.
    pub operand: u64,
    pub size: u64,
    size_mask: u64,
    /// The program's value of the register that stands in for another just now.
    pub spare: u64,
    pub turns_left: u64,
    hits_left: u64,
    /// Where in the code the stretch has ended.
    pub site: u64,
    /// The address of its fault, if it has ended with one.
    pub fault: u64,
    pub has_faulted: u64,
    code: usize,
    pub redirect: usize,
    pub leave: usize,
    views: [View; MOST_WINDOWS],
}

impl Frame {
    pub fn has_jumped_back(&self) -> bool {
        self.turns_left < IDLE_TURNS || self.hits_left < MOST_HITS
    }

    /// Has the thread go on from `next`. That register still stands in for another.
    pub fn put_back(mut self, next: u64, spare: Option<Register>, context: &mut ucontext_t) {
        spare.inspect(|it| self.general[it.number()] = self.spare);
        put_back_general(context, self.general, self.flags, next);
    }
}

/// Runs translated code with a thread's registers. The vectors go straight back into its context, and the rest is given.
///
/// # Safety
/// `code` must be a translation of the thread's next instructions, and the context must have these `parts` as `xsave` stores them.
pub(super) unsafe fn run(code: usize, parts: u32, context: &mut ucontext_t, views: &Views) -> Frame {
    let saved = &context.uc_mcontext.gregs;
    let mut frame = Frame {
        general: GENERAL.map(|slot| saved[slot as usize] as u64),
        flags: saved[REG_EFL as usize] as u64 & FLAGS,
        size_mask: u64::from(if views.allowed == Access::Write { STORE - 1 } else { u32::MAX }),
        turns_left: IDLE_TURNS,
        hits_left: MOST_HITS,
        code,
        redirect: (redirect as *const ()).addr(),
        views: views.all,
        ..Frame::default()
    };
    IS_IN_STRETCH.set(true);
    // SAFETY: the caller's promise. `rbx`, `rbp` and the floating-point modes are put back, and every other register is given up.
    unsafe {
        asm!(
            "push rbx", "push rbp", "sub rsp, 8", "stmxcsr [rsp]", "fnstcw [rsp + 4]",
            "push rsi", "push r8", "push rax", "sub rsp, {bytes}",
            "mov rdi, rsp", "mov ecx, {bytes}", "rep movsb",
            "lea rcx, [rip + 2f]", "mov [rsp + {leave}], rcx",
            "xor edx, edx", "xrstor64 [r8]",
            "push qword ptr [rsp + {flags}]", "popfq",
            "mov rax, [rsp]", "mov rcx, [rsp + 8]", "mov rdx, [rsp + 16]", "mov rbx, [rsp + 24]",
            "mov rbp, [rsp + 40]", "mov rsi, [rsp + 48]", "mov rdi, [rsp + 56]",
            ".irp n, 8, 9, 10, 11, 12, 13, 14, 15", r"mov r\n, [rsp + 8 * \n]", ".endr",
            "jmp [rsp + {code}]",
            "2:",
            "mov [rsp], rax", "mov [rsp + 8], rcx", "mov [rsp + 16], rdx", "mov [rsp + 24], rbx",
            "mov [rsp + 40], rbp", "mov [rsp + 48], rsi", "mov [rsp + 56], rdi",
            ".irp n, 8, 9, 10, 11, 12, 13, 14, 15", r"mov [rsp + 8 * \n], r\n", ".endr",
            "pushfq", "pop qword ptr [rsp + {flags}]", "cld",
            "mov rsi, rsp", "mov rdi, [rsp + {bytes} + 16]", "mov ecx, {bytes}", "rep movsb",
            "add rsp, {bytes}", "pop rax", "pop r8", "pop rsi",
            "xor edx, edx", "xsave64 [r8]",
            // The runtime's own code is slow while the vectors' upper halves are in use.
            "test al, 4", "jz 3f", "vzeroupper", "3:",
            "fninit", "ldmxcsr [rsp]", "fldcw [rsp + 4]", "add rsp, 8", "pop rbp", "pop rbx",
            bytes = const size_of::<Frame>(),
            flags = const offset_of!(Frame, flags),
            code = const offset_of!(Frame, code),
            leave = const offset_of!(Frame, leave),
            in("rsi") &raw mut frame, in("r8") context.uc_mcontext.fpregs, in("eax") parts,
            out("r12") _, out("r13") _, out("r14") _, out("r15") _,
            clobber_abi("C"),
        );
    }
    IS_IN_STRETCH.set(false);
    frame
}

/// Moves the frame's operand to a window's buffer, if all of it lies in that window. It keeps every register and flag.
#[unsafe(naked)]
unsafe extern "C" fn redirect() {
    naked_asm!(
        "push rax", "push rcx", "push rdx", "lahf", "seto al",
        "mov rdx, [rsp + {frame} + {size}]", "and rdx, [rsp + {frame} + {size_mask}]",
        ".set .Lview, {frame} + {views}",
        ".rept {count}",
        "mov rcx, [rsp + {frame} + {operand}]",
        "sub rcx, [rsp + .Lview + {start}]", "jb 2f",
        "add rcx, rdx", "jc 2f",
        "cmp rcx, [rsp + .Lview + {length}]", "ja 2f",
        "mov rcx, [rsp + .Lview + {shift}]", "jmp 3f",
        "2:",
        ".set .Lview, .Lview + {view}",
        ".endr",
        "jmp 4f",
        "3:",
        "add [rsp + {frame} + {operand}], rcx",
        "cmp qword ptr [rsp + {frame} + {hits_left}], 0", "je 4f",
        "dec qword ptr [rsp + {frame} + {hits_left}]",
        "mov qword ptr [rsp + {frame} + {turns_left}], {turns}",
        "4:",
        "add al, 127", "sahf", "pop rdx", "pop rcx", "pop rax", "ret",
        frame = const 4 * size_of::<u64>(),
        size = const offset_of!(Frame, size),
        size_mask = const offset_of!(Frame, size_mask),
        operand = const offset_of!(Frame, operand),
        hits_left = const offset_of!(Frame, hits_left),
        turns_left = const offset_of!(Frame, turns_left),
        views = const offset_of!(Frame, views),
        view = const size_of::<View>(),
        start = const offset_of!(View, start),
        length = const offset_of!(View, length),
        shift = const offset_of!(View, shift),
        count = const MOST_WINDOWS,
        turns = const IDLE_TURNS,
    )
}

/// If a fault is a stretch's, has that end when the handler returns, and gives true.
pub(super) fn recover(info: &siginfo_t, context: &mut ucontext_t) -> bool {
    if !IS_IN_STRETCH.get() {
        return false;
    }
    let registers = &mut context.uc_mcontext.gregs;
    let site = registers[REG_RIP as usize];
    // SAFETY: only the program's instructions can fault there, and they run with the frame on top of the stack. A fault has an address.
    let (frame, address) = unsafe { (&mut *(registers[REG_RSP as usize] as *mut Frame), info.si_addr()) };
    (frame.site, frame.fault, frame.has_faulted) =
        (site as u64 - frame.code as u64, address.addr() as u64, 1);
    registers[REG_RIP as usize] = frame.leave as i64;
    true
}
