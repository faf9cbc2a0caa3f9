//! A copy of a thread's registers, and one instruction run with those.

use super::room;
use iced_x86::Register;
use libc::*;

/// Where the kernel keeps each general register, in the processor's order.
pub const GENERAL: [c_int; 16] = [
    REG_RAX, REG_RCX, REG_RDX, REG_RBX, REG_RSP, REG_RBP, REG_RSI, REG_RDI, REG_R8, REG_R9, REG_R10, REG_R11,
    REG_R12, REG_R13, REG_R14, REG_R15,
];
/// The arithmetic flags, and the direction.
pub const FLAGS: u64 = 0xCD5;
const RETURN: u8 = 0xC3;

/// In what `xsave` stores: the masks of floating-point exceptions. Those of x87 are in the first word.
const MXCSR: usize = 24;
/// Where the kernel says that it has used `xsave`, for which parts, and how long those are.
const MARK: (usize, u32) = (464, 0x4650_5853);
const PARTS: usize = 472;
const LENGTH: usize = 480;
/// The parts of x87, SSE, AVX and AVX-512.
const VECTOR_PARTS: u32 = 0xE7;

/// Has a thread go on from `next`, with these general registers and [`FLAGS`].
pub fn put_back_general(context: &mut ucontext_t, general: [u64; 16], flags: u64, next: u64) {
    let saved = &mut context.uc_mcontext.gregs;
    GENERAL.into_iter().zip(general).for_each(|(slot, value)| saved[slot as usize] = value as greg_t);
    saved[REG_EFL as usize] = (saved[REG_EFL as usize] as u64 & !FLAGS | flags & FLAGS) as greg_t;
    saved[REG_RIP as usize] = next as greg_t;
}

/// The parts that `xsave` has stored of a thread's vectors. `None` if there is no `xsave`, or if it has asked for floating-point exceptions.
pub fn vector_parts(context: &ucontext_t) -> Option<u32> {
    let area = context.uc_mcontext.fpregs.cast::<u8>();
    // SAFETY: the kernel gives a handler at least the first 512 bytes.
    let word = |offset: usize| unsafe { area.add(offset).cast::<u32>().read() };
    (!area.is_null() && word(MARK.0) == MARK.1 && word(0) & 0x3F == 0x3F && word(MXCSR) >> 7 & 0x3F == 0x3F)
        .then(|| word(PARTS) & VECTOR_PARTS)
}

/// Aligned for any instruction.
#[derive(Clone, Copy, PartialEq)]
#[repr(C, align(64))]
pub struct Line(pub [u8; 64]);

#[derive(Clone, PartialEq)]
#[repr(C)]
pub struct Registers {
    general: [u64; 16],
    pub flags: u64,
    pub next: u64,
    /// As `xsave` stores them.
    vectors: Vec<Line>,
}

impl Registers {
    /// Those of a thread that has been interrupted, if it has [`vector_parts`].
    pub fn of(context: &ucontext_t) -> Option<Self> {
        let (saved, area) = (&context.uc_mcontext.gregs, context.uc_mcontext.fpregs.cast::<u8>());
        vector_parts(context)?;
        // SAFETY: it has been stored by `xsave`.
        let length = unsafe { area.add(LENGTH).cast::<u32>().read() } as usize;
        let mut vectors = vec![Line([0; 64]); length.div_ceil(size_of::<Line>())];
        // SAFETY: both are that long.
        unsafe { area.copy_to_nonoverlapping(vectors.as_mut_ptr().cast(), length) };
        Some(Self {
            general: GENERAL.map(|slot| saved[slot as usize] as u64),
            flags: saved[REG_EFL as usize] as u64 & FLAGS,
            next: saved[REG_RIP as usize] as u64,
            vectors,
        })
    }

    /// Has the thread from which they were copied go on with them.
    pub fn put_back(&self, context: &mut ucontext_t) {
        put_back_general(context, self.general, self.flags, self.next);
        let vectors = &self.vector_bytes()[..self.word(LENGTH) as usize];
        // SAFETY: that is the length of the area that they came from.
        unsafe { vectors.as_ptr().copy_to_nonoverlapping(context.uc_mcontext.fpregs.cast(), vectors.len()) };
    }

    /// All 64 bits of the general register that this is a part of.
    pub fn get(&self, register: Register) -> u64 {
        self.general[register.full_register().number()]
    }

    pub fn set(&mut self, register: Register, value: u64) {
        self.general[register.full_register().number()] = value;
    }

    fn vector_bytes(&self) -> &[u8] {
        // SAFETY: lines are bytes, with nothing between them.
        unsafe { std::slice::from_raw_parts(self.vectors.as_ptr().cast(), size_of_val(&*self.vectors)) }
    }

    fn word(&self, offset: usize) -> u32 {
        u32::from_ne_bytes(*self.vector_bytes()[offset..].first_chunk().expect("it lies in the first part"))
    }

    /// Has the processor run one instruction with them. `None` if the system gives no page for that.
    ///
    /// # Safety
    /// It must not jump, fault or name the stack pointer, nor change anything but these registers and memory of the caller's.
    pub unsafe fn run(&mut self, instruction: &[u8]) -> Option<()> {
        room::with_page(|page| {
            let code = page as *mut u8;
            // SAFETY: the page is ours meanwhile, and the rest is the caller's promise.
            unsafe {
                code.copy_from_nonoverlapping(instruction.as_ptr(), instruction.len());
                code.add(instruction.len()).write(RETURN);
                self.call(code);
            }
        })
    }

    /// # Safety
    /// As above, for the function at `code`.
    pub unsafe fn call(&mut self, code: *const u8) {
        let (parts, area) = (self.word(PARTS) & VECTOR_PARTS, self.vectors.as_mut_ptr());
        // SAFETY: the caller's promise. The area is one that the kernel or this code has stored. `rbx`, `rbp` and the
        // floating-point modes are put back, and every other register is given up.
        unsafe {
            std::arch::asm!(
                "push rbx", "push rbp", "sub rsp, 8", "stmxcsr [rsp]", "fnstcw [rsp + 4]",
                "push rdi", "push rsi", "push rax", "push rcx",
                "xor edx, edx", "xrstor64 [rsi]",
                "push qword ptr [rdi + 128]", "popfq",
                "mov rax, [rdi]", "mov rcx, [rdi + 8]", "mov rdx, [rdi + 16]", "mov rbx, [rdi + 24]",
                "mov rbp, [rdi + 40]", "mov rsi, [rdi + 48]",
                ".irp n, 8, 9, 10, 11, 12, 13, 14, 15", r"mov r\n, [rdi + 8 * \n]", ".endr",
                "mov rdi, [rdi + 56]",
                "call qword ptr [rsp]",
                "xchg rdi, [rsp + 24]",
                "mov [rdi], rax", "mov [rdi + 8], rcx", "mov [rdi + 16], rdx", "mov [rdi + 24], rbx",
                "mov [rdi + 40], rbp", "mov [rdi + 48], rsi",
                ".irp n, 8, 9, 10, 11, 12, 13, 14, 15", r"mov [rdi + 8 * \n], r\n", ".endr",
                "pushfq", "pop qword ptr [rdi + 128]", "cld",
                "pop rcx", "pop rax", "pop rsi", "pop qword ptr [rdi + 56]",
                "xor edx, edx", "xsave64 [rsi]",
                "fninit", "ldmxcsr [rsp]", "fldcw [rsp + 4]", "add rsp, 8", "pop rbp", "pop rbx",
                in("rdi") std::ptr::from_mut(self), in("rsi") area, in("eax") parts, in("rcx") code,
                out("r12") _, out("r13") _, out("r14") _, out("r15") _,
                clobber_abi("C"),
            );
        }
    }
}
