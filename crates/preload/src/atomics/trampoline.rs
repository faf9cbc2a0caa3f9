//! Spares the trap where an atomic instruction keeps meeting private memory.
//!
//! Its site becomes a jump to a *trampoline*, which looks up the operand's page in a small table of those known to be
//! private. If it is there, a copy of the instruction runs. If not, the trampoline traps as the site did.
//!
//! A jump takes five bytes, and most atomics are shorter. Moving the next instruction away would break any branch
//! that leads to it. So its first bytes stay, and serve as the end of the jump too, which settles where the trampoline has
//! to lie. This is *instruction punning* (Chamith and others, PLDI 2017). If there is no room there, the trap stays.

use iced_x86::{Instruction, Register};
use lockclock_memory::PAGE_SIZE;
use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use std::arch::naked_asm;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub const JUMP_BYTES: usize = 5;
pub const HLT: u8 = 0xF4;
const JMP: u8 = 0xE9;
/// The bytes below the stack pointer that a function may use without saying so.
const RED_ZONE: i32 = 128;
/// How far below its site a trampoline is first tried, when the whole of the jump can be chosen.
const FREE_DISTANCE: i32 = -1 << 30;
const PLACES_TRIED: usize = 64;

/// The numbers of some private pages, each at the index that its low byte gives.
static PRIVATE_PAGES: [AtomicUsize; 256] = [const { AtomicUsize::new(0) }; 256];

/// Lets trampolines change private memory around this address.
pub fn note_private(address: usize) {
    PRIVATE_PAGES[address / PAGE_SIZE % PRIVATE_PAGES.len()].store(address / PAGE_SIZE, Relaxed);
}

/// To be called whenever some memory has become shared.
pub fn forget_private() {
    PRIVATE_PAGES.iter().for_each(|page| page.store(0, Relaxed));
}

/// Takes an address in `rcx`, and leaves zero there if its page is in the table. It changes nothing else.
#[unsafe(naked)]
unsafe extern "C" fn look_up() {
    naked_asm!(
        "pushfq", "push rax", "push rdx",
        "shr rcx, {shift}",
        "movzx eax, cl",
        "lea rdx, [rip + {pages}]",
        "sub rcx, [rdx + 8 * rax]",
        "pop rdx", "pop rax", "popfq",
        "ret",
        shift = const PAGE_SIZE.ilog2(),
        pages = sym PRIVATE_PAGES,
    )
}

/// A trampoline that is ready for use.
pub struct Trampoline {
    /// What is to lie at the site. It differs from what does only within the instruction.
    pub jump: [u8; JUMP_BYTES],
    /// Where it traps.
    pub trap: usize,
}

impl Trampoline {
    /// `code` begins with the instruction, whose operand must be no more than registers and a displacement.
    pub fn build(instruction: &Instruction, code: &[u8]) -> Option<Self> {
        let (text, trap) = assemble(instruction, code)?;
        let origin = instruction.ip() as usize + JUMP_BYTES;
        distances(instruction.len(), code).find_map(|distance| {
            let start = origin.checked_add_signed(distance as isize)?;
            place(&text, start)?;
            let [a, b, c, d] = distance.to_le_bytes();
            Some(Self { jump: [JMP, a, b, c, d], trap: start + trap })
        })
    }
}

/// Some distances whose jumps would leave all that follows an instruction of this length as it is.
fn distances(length: usize, code: &[u8]) -> impl Iterator<Item = i32> {
    let kept = std::array::from_fn(|byte| if 1 + byte < length { 0 } else { code[1 + byte] });
    let first = if length < JUMP_BYTES { i32::from_le_bytes(kept) } else { FREE_DISTANCE };
    let choices = 1 << (8 * (length.min(JUMP_BYTES - 1) - 1));
    (0..choices).step_by(2 * PAGE_SIZE).take(PLACES_TRIED).map(move |more| first + more)
}

/// Code that works wherever it lies, and the offset of its trap.
fn assemble(instruction: &Instruction, code: &[u8]) -> Option<(Vec<u8>, usize)> {
    const SAVE: &[u8] = &[0x48, 0x8D, 0x64, 0x24, -RED_ZONE as u8, 0x51]; // lea rsp, [rsp - 128]; push rcx
    const RESTORE: &[u8] = &[0x59, 0x48, 0x8D, 0xA4, 0x24, RED_ZONE as u8, 0, 0, 0]; // pop rcx; lea rsp, [rsp + 128]
    const SKIP_TRAP: &[u8] = &[0xE3, RESTORE.len() as u8 + 1]; // jrcxz
    const GO_ON: &[u8] = &[0xFF, 0x25, 0, 0, 0, 0]; // jmp [rip]

    let targets = [instruction.next_ip(), (look_up as *const ()).addr() as u64].map(u64::to_le_bytes);
    let slow = [SKIP_TRAP, RESTORE, &[HLT]].concat();
    let fast = [RESTORE, &code[..instruction.len()], GO_ON, &targets[0]].concat();
    let call = [0xFF, 0x15, (slow.len() + fast.len()) as u8, 0, 0, 0]; // call [rip + the rest]
    let until_trap = [SAVE, &load_address(instruction)?, &call, &slow].concat();
    Some(([&until_trap, &fast, &targets[1][..]].concat(), until_trap.len() - 1))
}

/// `lea rcx, [base + index * scale + displacement]`, for when the stack pointer has been moved to save `rcx`.
fn load_address(instruction: &Instruction) -> Option<[u8; 8]> {
    const NO_INDEX: u8 = 4;
    let number = |register: Register| register.is_gpr64().then(|| register.number() as u8);
    let base = number(instruction.memory_base())?;
    let index = match instruction.memory_index() {
        Register::None => NO_INDEX,
        index => number(index)?,
    };
    let moved = if instruction.memory_base() == Register::RSP { RED_ZONE + 8 } else { 0 };
    let [a, b, c, d] = (instruction.memory_displacement32() as i32).checked_add(moved)?.to_le_bytes();
    let scale = instruction.memory_index_scale().ilog2() as u8;
    Some([
        0x48 | index >> 3 << 1 | base >> 3,
        0x8D,
        0x8C,
        scale << 6 | (index & 7) << 3 | base & 7,
        a,
        b,
        c,
        d,
    ])
}

/// Puts code at `start`, if nothing is mapped there.
fn place(text: &[u8], start: usize) -> Option<()> {
    let first = start / PAGE_SIZE * PAGE_SIZE;
    let (length, flags) = (start + text.len() - first, MapFlags::PRIVATE | MapFlags::FIXED_NOREPLACE);
    // SAFETY: with this flag the kernel replaces nothing, so the pages are ours.
    unsafe {
        let pages = mmap_anonymous(first as _, length, ProtFlags::READ | ProtFlags::WRITE, flags).ok()?;
        text.as_ptr().copy_to_nonoverlapping(start as *mut u8, text.len());
        mprotect(pages, length, MprotectFlags::READ | MprotectFlags::EXEC).ok()
    }
}
