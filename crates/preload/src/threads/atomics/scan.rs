//! Finds the atomic instructions in a loaded file.
//!
//! Only the functions that the unwind tables list are decoded. Hand-written code keeps tables of constants between
//! its functions, and some of those bytes would pass for atomics.

use crate::threads::base::image::Object;
use gimli::{BaseAddresses, CieOrFde, EhFrame, EhFrameHdr, LittleEndian, UnwindSection};
use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, OpKind, Register};
use std::ops::Range;

/// The addresses of all that have to trap.
pub fn atomics_in(object: &Object) -> Vec<usize> {
    let code = object.span(libc::PF_X);
    let functions = functions(object).unwrap_or_default().into_iter();
    functions.filter(|it| code.start <= it.start && it.end <= code.end).flat_map(atomics_within).collect()
}

fn functions(object: &Object) -> Option<Vec<Range<usize>>> {
    let (_, index) = object.segments(libc::PT_GNU_EH_FRAME).next()?;
    let bases = BaseAddresses::default().set_eh_frame_hdr(index.start as u64);
    // SAFETY: the index lies in a loaded segment.
    let index = EhFrameHdr::new(unsafe { bytes(index) }, LittleEndian);
    let start = index.parse(&bases, size_of::<usize>() as u8).ok()?.eh_frame_ptr().direct().ok()? as usize;
    // Nothing that is loaded says how long the tables are, but they end with a mark.
    let (_, segment) = object.segments(libc::PT_LOAD).find(|(_, range)| range.contains(&start))?;
    // SAFETY: the segment is loaded.
    let tables = EhFrame::new(unsafe { bytes(start..segment.end) }, LittleEndian);

    let bases = bases.set_eh_frame(start as u64);
    let (mut entries, mut functions) = (tables.entries(&bases), Vec::new());
    while let Ok(Some(entry)) = entries.next() {
        if let CieOrFde::Fde(entry) = entry
            && let Ok(function) = entry.parse(EhFrame::cie_from_offset)
        {
            functions.push(function.initial_address() as usize..function.end_address() as usize);
        }
    }
    Some(functions)
}

/// A function with bytes that are no instruction holds data, so nothing found in it can be trusted.
fn atomics_within(function: Range<usize>) -> Vec<usize> {
    // SAFETY: the function lies in the file's code.
    let code = unsafe { bytes(function.clone()) };
    let mut found = Vec::new();
    for instruction in Decoder::with_ip(64, code, function.start as u64, DecoderOptions::NONE) {
        if instruction.is_invalid() {
            return Vec::new();
        } else if is_fence(&instruction) || is_read_modify_write(&instruction) {
            found.push(instruction.ip() as usize);
        }
    }
    found
}

/// Compilers write a fence as `mfence`, or as a locked `or` of zero on the stack.
pub fn is_fence(instruction: &Instruction) -> bool {
    instruction.mnemonic() == Mnemonic::Mfence
        || instruction.has_lock_prefix()
            && instruction.mnemonic() == Mnemonic::Or
            && instruction.memory_base() == Register::RSP
            && instruction.try_immediate(1).is_ok_and(|value| value == 0)
}

/// One on thread-local data does not count, since that is never shared.
fn is_read_modify_write(instruction: &Instruction) -> bool {
    (instruction.has_lock_prefix() || instruction.mnemonic() == Mnemonic::Xchg)
        && instruction.op0_kind() == OpKind::Memory
        && !matches!(instruction.segment_prefix(), Register::FS | Register::GS)
}

/// # Safety
/// The range must be readable for as long as the result is used.
pub unsafe fn bytes(range: Range<usize>) -> &'static [u8] {
    // SAFETY: the caller's promise.
    unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) }
}
