//! The quick way to post: a few instructions append the update to a short list, which joins a log later.
//!
//! A call of Rust from compiled code must save every vector register, and costs five times what the native atomic does.
//!
//! Why it is safe. The pen takes only updates of pages that it has been [opened](open) for, from the program's thread, while that has the
//! rounding that it had then. A section's pen takes no atomic's update, which only a handler could make.
//! Whoever uses a log [drains](drain) and closes the pen first. A signal's handler may do that between any two instructions. So the routine
//! marks the pen as busy, which keeps handlers from writing there, and an entry counts only once one instruction has found the pen still so.
//! No handler opens it.

use super::own_thread::{CONTROLS, controls, rounding_of};
use crate::base::context::Solo;
use lockclock_memory::{Address, PAGE_SIZE, Page, Posting};
use lockclock_protocol::posted::{Kind, Log, Update};
use std::arch::{asm, naked_asm};
use std::mem::offset_of;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed, compiler_fence};

const ENTRIES: usize = 1024;
const PLACES: usize = 4096;
/// An entry is the address, with the lower half of its [`Posting`] above that, and then the operand.
const POSTING_SHIFT: u32 = 48;
const ENTRY_BYTES: u64 = size_of::<[u64; 2]>() as u64;
const BUSY: u64 = 1;
const CLOSED: u64 = 2;

#[repr(C)]
struct Pen {
    /// The bytes of its entries, with [`BUSY`] or [`CLOSED`].
    state: AtomicU64,
    /// The program's thread's own pointer.
    owner: AtomicU64,
    /// The thread's, and one more if it is a section's pen.
    controls: AtomicU32,
    /// The number of each page that it takes, at the place that its low bits give.
    pages: [AtomicU64; PLACES],
    entries: [[AtomicU64; 2]; ENTRIES],
}

static PEN: Pen = Pen {
    state: AtomicU64::new(0),
    owner: AtomicU64::new(0),
    controls: AtomicU32::new(0),
    pages: [const { AtomicU64::new(0) }; PLACES],
    entries: [const { [const { AtomicU64::new(0) }; 2] }; ENTRIES],
};
/// The places of those pages.
static PLACES_USED: Solo<Vec<usize>> = Solo::new();

/// Is given a [`Posting`] in `ecx`. Above the return address lie the operand, and 64 bytes further the word's address. It leaves zero in
/// `rcx` if it has not taken the update, and keeps all other registers and the flags.
#[unsafe(naked)]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn __lockclock_post_quickly() {
    naked_asm!(
        ".cfi_startproc",
        "push rax; .cfi_adjust_cfa_offset 8",
        "lahf; seto al",
        "push rax; push rdx; push rsi; push rdi; .cfi_adjust_cfa_offset 32",
        "lea rsi, [rip + {pen}]",
        "mov rax, fs:[0]; cmp rax, [rsi + {owner}]; jne 2f",
        "stmxcsr [rsp - 4]; mov eax, [rsp - 4]; and eax, {controls_mask}",
        "bt ecx, {section_bit}; adc eax, 0; cmp eax, [rsi + {controls}]; jne 2f",
        "mov rdi, [rsp + 48 + 64]",
        "movzx eax, ch; and eax, 15; dec eax; test eax, edi; jnz 2f",
        "mov rax, [rsi + {state}]; test al, {unusable}; jnz 2f; cmp eax, {full}; jae 2f",
        "lea rdx, [rax + {busy}]; cmpxchg [rsi + {state}], rdx; jne 2f",
        "shl rcx, {posting_shift}; or rcx, rdi; mov [rsi + rax + {entries}], rcx",
        "mov rcx, [rsp + 48]; mov [rsi + rax + {entries} + 8], rcx",
        "shr rdi, {page_shift}; mov ecx, edi; and ecx, {place_mask}; cmp rdi, [rsi + 8 * rcx + {pages}]",
        "lea rcx, [rax + {entry_bytes}]; cmovne rcx, rax; mov rdi, rax",
        "mov rax, rdx; cmpxchg [rsi + {state}], rcx; jne 2f",
        "sub rcx, rdi",
        "jmp 3f",
        "2: xor ecx, ecx",
        "3: pop rdi; pop rsi; pop rdx; pop rax; .cfi_adjust_cfa_offset -32",
        "add al, 127; sahf",
        "pop rax; .cfi_adjust_cfa_offset -8",
        "ret",
        ".cfi_endproc",
        pen = sym PEN,
        state = const offset_of!(Pen, state),
        owner = const offset_of!(Pen, owner),
        controls = const offset_of!(Pen, controls),
        pages = const offset_of!(Pen, pages),
        entries = const offset_of!(Pen, entries),
        controls_mask = const CONTROLS,
        section_bit = const Posting::SECTION_BIT,
        unusable = const BUSY | CLOSED,
        busy = const BUSY,
        full = const ENTRIES as u64 * ENTRY_BYTES,
        entry_bytes = const ENTRY_BYTES,
        posting_shift = const POSTING_SHIFT,
        page_shift = const PAGE_SIZE.ilog2(),
        place_mask = const PLACES - 1,
    )
}

/// Has the pen take the updates of one more page, and of those that it has taken since it last [forgot](forget_pages) them. It must be
/// empty, and the caller no handler.
pub fn open(page: Page, is_sections: bool) {
    let (place, owner) = (page.0 as usize % PLACES, thread_pointer());
    if PEN.pages[place].swap(page.0, Relaxed) == 0 {
        PLACES_USED.with(|places| places.push(place));
    }
    PEN.owner.store(owner, Relaxed);
    PEN.controls.store(controls() + u32::from(is_sections), Relaxed);
    compiler_fence(std::sync::atomic::Ordering::SeqCst);
    PEN.state.store(0, Relaxed);
}

fn thread_pointer() -> u64 {
    let pointer;
    // SAFETY: every thread has it there.
    unsafe { asm!("mov {}, fs:[0]", out(reg) pointer, options(nostack, readonly, preserves_flags)) };
    pointer
}

/// For when some of its pages must no longer be taken. It must be closed.
pub fn forget_pages() {
    PLACES_USED.with(|places| places.drain(..).for_each(|place| PEN.pages[place].store(0, Relaxed)));
}

/// Closes it, and moves its updates to a log. The program's handlers must be held off.
#[inline]
pub fn drain(log: &mut Log) {
    let count = (PEN.state.load(Relaxed) / ENTRY_BYTES) as usize;
    PEN.state.store(CLOSED, Relaxed);
    if count > 0 {
        move_to(log, &PEN.entries[..count]);
    }
}

fn move_to(log: &mut Log, mut entries: &[[AtomicU64; 2]]) {
    let rounding = rounding_of(PEN.controls.load(Relaxed)).unwrap_or_default();
    while let [[head, _], rest @ ..] = entries {
        let head = head.load(Relaxed);
        let posting =
            Posting::decode((head >> POSTING_SHIFT) as u32).expect("the slow way has taken its like");
        let (address, bytes) = (Address(head % (1 << POSTING_SHIFT)), posting.bytes as u64);
        let in_page = &rest[..rest.len().min((PAGE_SIZE - 1 - address.offset()) / posting.bytes)];
        let heads = (1..).map(|index| head + index * bytes);
        let more =
            in_page.iter().zip(heads).take_while(|(entry, head)| entry[0].load(Relaxed) == *head).count();
        let row = entries.split_off(..=more).expect("they have been counted");
        let (kind, is_associative) =
            (Kind::new(posting.operation, posting.bytes, rounding), posting.is_associative);
        let operands = row.iter().map(|entry| entry[1].load(Relaxed));
        log.post_row(&Update { address, kind, operand: 0, is_associative }, operands);
    }
}
