//! The atomic instructions of code that a [trusted compiler](crate::libraries) has put in shared memory. They trap, as a file's do.
//!
//! Nearly all count the references to an array, in two tiny functions. Those first jump to a *shortcut*, which makes the update itself if
//! `main` is single, or if the count lies in a [fresh](crate::heap::fresh) block.

use super::code::bytes;
use super::scan::{self, Kind};
use super::sites::{HLT, LONGEST_INSTRUCTION};
use crate::base::layout::{GENERATED, GENERATED_ORIGINALS, GENERATED_SHORTCUTS};
use crate::base::single_thread::WAS_FOUND_SINGLE;
use crate::heap::fresh;
use iced_x86::{Decoder, DecoderOptions, Instruction};
use std::arch::naked_asm;
use std::ops::Range;

/// `test rdi, rdi`, and the first byte of `je`. Its distance follows, and then one of the updates.
const NULL_TEST: [u8; 4] = [0x48, 0x85, 0xFF, 0x74];
const NULL_TEST_BYTES: usize = NULL_TEST.len() + 1;
/// `lock inc` and `lock dec` of `qword ptr [rdi]`.
const UPDATES: [[u8; 4]; 2] = [[0xF0, 0x48, 0xFF, 0x07], [0xF0, 0x48, 0xFF, 0x0F]];
const JMP: &[u8] = &[0xE9];
const JE: &[u8] = &[0x0F, 0x84];
const JNE: &[u8] = &[0x0F, 0x85];

/// Where the first byte of an instruction is kept once it traps.
fn original_of(site: usize) -> *mut u8 {
    (site - GENERATED.start + GENERATED_ORIGINALS.start) as *mut u8
}

/// Sets the traps in some pages. False if they do not read as code.
///
/// # Safety
/// They must be the compiler's, and none of their code may have run.
pub unsafe fn set_traps(code: Range<usize>) -> bool {
    // SAFETY: the caller's promise.
    let Some(sites) = scan::atomics_in_generated(unsafe { bytes(code.clone()) }) else { return false };
    // They lie at the same offsets in their own area, so no later code shares their pages.
    let mut shortcuts = code.start - GENERATED.start + GENERATED_SHORTCUTS.start;
    let end = shortcuts + code.len();
    for site in sites {
        // SAFETY: as above. Nothing but this function writes the other two areas.
        unsafe {
            let start = site.saturating_sub(NULL_TEST_BYTES).max(code.start);
            if let Some(shortcut) = shortcut_for(bytes(start..code.end), start, shortcuts)
                && shortcuts + shortcut.len() <= end
            {
                let mut entry = Vec::new();
                add_jump(&mut entry, start, JMP, shortcuts);
                (shortcuts as *mut u8).copy_from(shortcut.as_ptr(), shortcut.len());
                (start as *mut u8).copy_from(entry.as_ptr(), entry.len());
                shortcuts += shortcut.len();
            }
            original_of(site).write((site as *mut u8).replace(HLT));
        }
    }
    true
}

/// Adds a jump to `code`, which is to lie at `place`.
fn add_jump(code: &mut Vec<u8>, place: usize, opcode: &[u8], target: usize) {
    code.extend(opcode);
    let next = place + code.len() + size_of::<i32>();
    code.extend(i32::try_from(target.wrapping_sub(next) as isize).expect("the areas are near").to_le_bytes());
}

/// What is to lie at `place`, if the `code` at `start` begins with a test for null, and an update.
fn shortcut_for(code: &[u8], start: usize, place: usize) -> Option<Vec<u8>> {
    const BELOW_RED_ZONE: [u8; 5] = [0x48, 0x8D, 0x64, 0x24, 0x80];
    const BACK_ABOVE: [u8; 8] = [0x48, 0x8D, 0xA4, 0x24, 0x80, 0, 0, 0];
    /// `call [rip + 2]`, and a jump over the address that follows.
    const CALL: [u8; 8] = [0xFF, 0x15, 2, 0, 0, 0, 0xEB, 8];
    let (&distance, rest) = code.strip_prefix(&NULL_TEST)?.split_first()?;
    let (update, site) = (UPDATES.iter().find(|it| rest.starts_with(*it))?, start + NULL_TEST_BYTES);
    let mut shortcut = NULL_TEST[..NULL_TEST.len() - 1].to_vec();
    add_jump(&mut shortcut, place, JE, site.wrapping_add_signed((distance as i8).into()));
    let test = (is_uncontested as *const ()).addr().to_le_bytes();
    shortcut.extend([&BELOW_RED_ZONE[..], &CALL, &test, &BACK_ABOVE].concat());
    add_jump(&mut shortcut, place, JNE, site);
    shortcut.extend(update);
    add_jump(&mut shortcut, place, JMP, site + update.len());
    Some(shortcut)
}

/// Sets the zero flag if no other thread can use the word at `rdi`. It keeps all registers.
#[unsafe(naked)]
unsafe extern "C" fn is_uncontested() {
    naked_asm!(
        "cmp byte ptr [rip + {single}], 1; je 2f",
        "push rax; push rcx",
        "imul eax, edi, {multiplier}; shr eax, {shift}",
        "lea rcx, [rip + {blocks}]; cmp rdi, [rcx + 8 * rax]",
        "pop rcx; pop rax",
        "2: ret",
        single = sym WAS_FOUND_SINGLE,
        blocks = sym fresh::BLOCKS,
        multiplier = const fresh::MULTIPLIER,
        shift = const fresh::SHIFT,
    )
}

/// Whether one that traps has a shortcut.
pub(super) fn is_count(instruction: &Instruction) -> bool {
    let site = instruction.ip() as usize;
    let start = site.saturating_sub(NULL_TEST_BYTES).max(GENERATED.start);
    // SAFETY: it lies in that area, which is shared.
    let [opcode, distance @ ..] = unsafe { (start as *const [u8; NULL_TEST_BYTES]).read() };
    let target = site.wrapping_add_signed(i32::from_le_bytes(distance) as isize);
    [opcode] == JMP && GENERATED_SHORTCUTS.contains(&target)
}

/// The instruction in whose place there is a trap at `site`.
pub(super) fn instruction_at(site: usize) -> Option<(Instruction, Kind)> {
    if !GENERATED.contains(&site) {
        return None;
    }
    let mut code = [0; LONGEST_INSTRUCTION];
    // SAFETY: both areas are shared, since code has run there.
    unsafe {
        code.copy_from_slice(bytes(site..site + LONGEST_INSTRUCTION));
        code[0] = Some(original_of(site).read()).filter(|&byte| byte != 0)?;
    }
    let decode = move || Decoder::with_ip(64, &code, site as u64, DecoderOptions::NONE).decode();
    let instruction = lockclock::runtime::privately(decode);
    Some((instruction, if scan::is_fence(&instruction) { Kind::Fence } else { Kind::Other }))
}
